#include "cli/allocator.h"

#include <unistd.h>

#include <fstream>

#include "base/buffer_pool.h"
#include "runtime/allocation_cache.h"

#ifdef RPSTORE_MIMALLOC
#include <mimalloc.h>
#endif

namespace rpstore {
namespace {

void ReleaseFreeMemory() {
  ReleaseIdleBuffers();
  if (AllocationCache* cache = AllocationCache::GetCurrent()) cache->FreeAllBlocks();
#ifdef RPSTORE_MIMALLOC
  mi_collect(/*force=*/true);
#endif
}

}  // namespace

std::uint64_t ReadResidentBytes() {
  std::uint64_t total_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize();
}

void SetMemoryRetention([[maybe_unused]] std::chrono::milliseconds duration) {
#ifdef RPSTORE_MIMALLOC
  const auto delay_ms = duration.count();
  if (mi_option_get(mi_option_decommit_delay) == delay_ms) return;
  mi_option_set(mi_option_decommit_delay, delay_ms);
  mi_option_set(mi_option_segment_decommit_delay, delay_ms);
#endif
}

void EnableHugePages() {
#ifdef RPSTORE_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
  mi_option_set(mi_option_eager_commit_delay, 0);  // Otherwise a thread's first segment is exempt.
#endif
}

void MemoryRetentionPolicy::ReportActivity(TimePoint now, bool has_requests) {
  constexpr Duration kRetentionTime = std::chrono::seconds(30);
  // Bursts without requests, such as many nodes joining, also leave free memory resident.
  constexpr Duration kReleasePeriod = std::chrono::seconds(10);
  // Even a short retention leaves tens of MiB in the heaps of threads that then go idle.
  constexpr std::uint64_t kMinRetentionHeadroomBytes = std::uint64_t{256} << 20;
  constexpr std::chrono::milliseconds kShortRetention{25};
  if (has_requests) retention_end_time_ = now + kRetentionTime;
  const std::uint64_t resident_bytes = ReadResidentBytes();
  const bool is_memory_short = resident_bytes >= memory_limit_bytes_ / 2;
  const bool retains_memory = now < retention_end_time_.load() && !is_memory_short;
  if (is_memory_short && resident_bytes + kMinRetentionHeadroomBytes > memory_limit_bytes_) {
    SetMemoryRetention({});
  } else {
    SetMemoryRetention(retains_memory ? kLongMemoryRetention : kShortRetention);
  }
  if (is_memory_short) return ReleaseFreeMemory();
  if (retains_memory || now < next_release_time_.load()) return;
  next_release_time_ = now + kReleasePeriod;
  ReleaseFreeMemory();
}

}  // namespace rpstore
