#pragma once

#include <chrono>
#include <ctime>

namespace rpstore {

// CLOCK_BOOTTIME. Unlike std::chrono::steady_clock, it advances while the machine is suspended. A
// lease or a deadline that other machines rely on must expire by this clock.
struct BootClock {
  // NOLINTBEGIN(readability-identifier-naming): the names of the standard's Clock requirements.
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
  // NOLINTEND(readability-identifier-naming)
};

using BootTime = BootClock::time_point;

}  // namespace rpstore
