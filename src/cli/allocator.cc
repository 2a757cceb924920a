#include "cli/allocator.h"

#include <sys/resource.h>

#include <utility>

#ifdef RPSTORE_MIMALLOC
#include <mimalloc.h>
#endif

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::chrono::seconds kCheckPeriod{3};
constexpr std::clock_t kMaxIdleCpuTime = kCheckPeriod.count() * CLOCKS_PER_SEC / 50;
constexpr std::int64_t kMinFaultsPerRelease = 2048;

void SetMemoryRetention([[maybe_unused]] bool retains_memory) {
#ifdef RPSTORE_MIMALLOC
  // With the short delay, every large scan faults its buffers in again (journal/scan-latency.md).
  const int delay_ms = retains_memory ? 5000 : 1;
  mi_option_set(mi_option_decommit_delay, delay_ms);
  mi_option_set(mi_option_segment_decommit_delay, delay_ms);
  if (!retains_memory) mi_collect(/*force=*/true);
#endif
}

}  // namespace

void ConfigureAllocator() { SetMemoryRetention(true); }

IdleMemoryReleaser::IdleMemoryReleaser(Runtime& runtime)
    : timer_(runtime.ScheduleRepeating(kCheckPeriod, [this] { ReleaseMemoryIfIdle(); })) {}

void IdleMemoryReleaser::ReleaseMemoryIfIdle() {
  rusage usage{};
  RP_CHECK(getrusage(RUSAGE_SELF, &usage) == 0);
  const std::clock_t cpu_time = std::clock();
  const bool is_idle = cpu_time - std::exchange(last_cpu_time_, cpu_time) < kMaxIdleCpuTime;
  const bool releases = is_idle && usage.ru_minflt - fault_count_at_release_ > kMinFaultsPerRelease;
  if (releases) fault_count_at_release_ = usage.ru_minflt;
  SetMemoryRetention(!releases);
}

}  // namespace rpstore
