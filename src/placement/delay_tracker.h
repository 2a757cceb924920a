#pragma once

#include <array>
#include <optional>

#include "runtime/runtime.h"

namespace rpstore::placement {

// Separates the two reasons for which a node's requests wait. *Congestion* is a queue that lasts,
// which less load would remove. A *stall* stops the node whatever its load. Reads no clock.
class DelayTracker {
 public:
  static constexpr Duration kSamplePeriod = std::chrono::milliseconds(50);
  // A stall is remembered for between one and two of these.
  static constexpr Duration kStallWindow = std::chrono::minutes(2);

  struct Sample {
    LoadSignal load;
    Duration timer_delay{};             // How late the sample is.
    bool is_throttling_writes = false;  // The queue is then at the clients.
    std::size_t unsent_bytes = 0;       // Of all connections.
    double mean_busy_fraction = 0;      // Of the cluster.
  };

  // Call kSamplePeriod after the previous call, while the node has requests.
  void RecordSample(TimePoint now, const Sample& sample);
  // Call when the node has no requests.
  void ResetCongestion();

  // Returns nullopt unless most samples show a queue. The time rises while the node is also busier
  // than the mean, and otherwise falls: an overload of the whole cluster identifies no slow
  // machine.
  std::optional<Duration> congestion_time() const { return congestion_time_; }
  Duration GetLongestStall(TimePoint now) const;

 private:
  // The moving average over samples, not over time, so that a stall of any length counts little.
  double queued_fraction_ = 0;
  int consecutive_queued_count_ = 0;
  Duration previous_timer_delay_{};
  std::optional<Duration> congestion_time_;
  struct StallWindow {
    std::int64_t index = 0;  // Its start divided by kStallWindow.
    Duration longest_stall{};
  };
  std::array<StallWindow, 2> stall_windows_;  // By the parity of the index.
};

}  // namespace rpstore::placement
