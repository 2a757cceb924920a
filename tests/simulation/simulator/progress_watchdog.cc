#include "simulation/simulator/progress_watchdog.h"

#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <string_view>
#include <tuple>
#include <utility>

#include <absl/base/config.h>

#include "base/error.h"

namespace rpstore {
namespace {

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr time_t kSanitizerSlowdown = 10;
#else
constexpr time_t kSanitizerSlowdown = 1;
#endif
constexpr time_t kIntervalCpuSeconds = 60 * kSanitizerSlowdown;
constexpr Duration kMinProgress = std::chrono::seconds(1);

std::atomic<ProgressWatchdog*> current_watchdog = nullptr;

void RestartTimer() {
  const itimerval timer{{kIntervalCpuSeconds, 0}, {kIntervalCpuSeconds, 0}};
  RP_CHECK(setitimer(ITIMER_PROF, &timer, nullptr) == 0);
}

}  // namespace

ProgressWatchdog::ProgressWatchdog(std::function<TimePoint()> get_simulated_time)
    : get_simulated_time_(std::move(get_simulated_time)), previous_time_(get_simulated_time_()) {
  RP_CHECK(std::signal(SIGPROF, CheckProgress) != SIG_ERR);
  RestartTimer();
  current_watchdog = this;
}

ProgressWatchdog::~ProgressWatchdog() {
  RestartTimer();
  current_watchdog = nullptr;
}

void ProgressWatchdog::CheckProgress(int /*signal_number*/) {
  if (ProgressWatchdog* watchdog = current_watchdog) {
    const TimePoint time = watchdog->get_simulated_time_();
    if (time - std::exchange(watchdog->previous_time_, time) >= kMinProgress) return;
  }
  constexpr std::string_view kMessage = "the simulated time has stopped advancing\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  std::abort();
}

}  // namespace rpstore
