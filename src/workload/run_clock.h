#pragma once

#include <chrono>
#include <cstdint>
#include <thread>

namespace rpstore::workload {

inline constexpr std::int64_t kSecondNs = 1'000'000'000;

inline double ToSeconds(std::chrono::duration<double> duration) { return duration.count(); }

inline std::int64_t GetUnixTimeNs() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

// A monotonic clock that reads zero at a given wall-clock time, so that the readings of
// cooperating processes are comparable up to the error of their wall clocks.
class RunClock {
 public:
  explicit RunClock(std::int64_t zero_unix_ns)
      : zero_unix_ns_(zero_unix_ns),
        zero_(std::chrono::steady_clock::now() +
              std::chrono::nanoseconds(zero_unix_ns - GetUnixTimeNs())) {}

  std::int64_t ReadNs() const {
    return std::chrono::nanoseconds(std::chrono::steady_clock::now() - zero_).count();
  }
  std::int64_t ToUnixNs(std::int64_t time_ns) const { return zero_unix_ns_ + time_ns; }
  void SleepUntil(std::int64_t time_ns) const {
    std::this_thread::sleep_until(zero_ + std::chrono::nanoseconds(time_ns));
  }

 private:
  std::int64_t zero_unix_ns_;
  std::chrono::steady_clock::time_point zero_;
};

}  // namespace rpstore::workload
