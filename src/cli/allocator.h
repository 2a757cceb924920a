#pragma once

#include <atomic>

#include "runtime/runtime.h"

namespace rpstore {

std::uint64_t ReadResidentBytes();

// The rest has no effect in a build without mimalloc.

// With this retention, a large scan does not fault its buffers in again (journal/scan-latency.md).
inline constexpr std::chrono::seconds kLongMemoryRetention{5};

// Makes the allocator keep freed memory for `duration` before it returns it to the kernel.
void SetMemoryRetention(std::chrono::milliseconds duration);

// Backs the heaps of threads that start later with transparent huge pages. That saves a tenth of a
// busy load generator's CPU time, but each first touch takes milliseconds in a virtual machine, and
// memory is never returned (journal/load-generator-cost.md).
void EnableHugePages();

// Limits retention to the time in which a server has reads or writes. Each reuse of a freed page
// postpones the release of its whole segment, so heartbeats alone would keep the peak of a burst
// resident forever (journal/allocator.md). It also needs half of the memory limit to be free.
class MemoryRetentionPolicy {
 public:
  explicit MemoryRetentionPolicy(std::uint64_t memory_limit_bytes)
      : memory_limit_bytes_(memory_limit_bytes) {}

  // Every event loop calls this periodically, on its own thread.
  void ReportActivity(TimePoint now, bool has_requests);

 private:
  const std::uint64_t memory_limit_bytes_;
  std::atomic<TimePoint> retention_end_time_{TimePoint::min()};
  std::atomic<TimePoint> next_release_time_{TimePoint::min()};
};

}  // namespace rpstore
