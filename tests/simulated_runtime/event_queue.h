#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <random>
#include <tuple>
#include <vector>

#include "runtime/runtime.h"

namespace rpstore {

// The simulated time, the pending events and the source of every random decision.
class SimulatedEventQueue {
 public:
  explicit SimulatedEventQueue(std::uint64_t seed) : random_(seed) {}

  TimePoint Now() const { return now_; }
  std::mt19937_64& random() { return random_; }
  // Returns true with the given probability.
  bool DrawBoolean(double probability);
  // Returns a uniform value in [minimum, maximum].
  Duration DrawDuration(Duration minimum, Duration maximum);

  // Events with equal times run in submission order.
  void ScheduleAt(TimePoint time, Task task);
  // Runs the next event due by `deadline`. If there is none, advances to `deadline` and returns
  // false.
  bool RunNextEvent(TimePoint deadline);
  void DiscardEvents();

 private:
  using Entry = std::tuple<TimePoint, std::uint64_t, std::size_t>;  // Time, sequence, task slot.

  std::mt19937_64 random_;
  TimePoint now_{std::chrono::hours(1)};
  std::uint64_t next_sequence_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Task> tasks_;
  std::vector<std::size_t> free_slots_;
};

}  // namespace rpstore
