#include "simulated_runtime/cpu.h"

#include <algorithm>
#include <utility>

namespace rpstore {

Duration SimulatedCpu::ComputeFrameCost(std::size_t size_bytes, bool starts_packet) const {
  return (starts_packet ? costs_.per_packet : Duration{}) + costs_.per_frame +
         costs_.per_byte * static_cast<std::int64_t>(size_bytes);
}

void SimulatedCpu::ChargeTime(Duration cost) {
  if (busy_until_ < events_.Now() && background_queue_.empty()) cost += costs_.per_wake_up;
  busy_until_ = std::max(busy_until_, events_.Now()) + cost;
  busy_time_ += cost;
}

void SimulatedCpu::EnqueueWork(Duration cost, Task done) {
  if (cost == Duration{} && queue_.empty()) return done();
  backlog_ += cost;
  queue_.push_back({cost, std::move(done)});
  if (queue_.size() == 1) StartNextWork();
}

void SimulatedCpu::StartNextWork() {
  ChargeTime(queue_.front().cost);
  events_.ScheduleAt(busy_until_, [this] {
    queue_.front().done();
    backlog_ -= queue_.front().cost;
    queue_.pop_front();
    if (!queue_.empty()) StartNextWork();
  });
}

void SimulatedCpu::EnqueueBackgroundWork(Duration cost, Task done,
                                         std::function<bool()> is_cancelled) {
  if (cost == Duration{}) return done();
  background_queue_.push_back({cost, std::move(done), std::move(is_cancelled)});
  if (background_queue_.size() == 1) StartBackgroundSlice();
}

void SimulatedCpu::StartBackgroundSlice() {
  constexpr Duration kSlice = std::chrono::milliseconds(2);
  const auto measure_elapsed_work = [this] {
    return busy_time_ - std::max(busy_until_ - events_.Now(), Duration{});
  };
  events_.ScheduleAt(events_.Now() + kSlice, [=, this, start_work = measure_elapsed_work()] {
    const Duration idle_time = std::max(kSlice - (measure_elapsed_work() - start_work), Duration{});
    Duration budget = std::max(idle_time, kSlice * 2 / 5);
    if (busy_until_ > events_.Now()) busy_until_ += budget - idle_time;
    for (; !background_queue_.empty(); background_queue_.pop_front()) {
      Work& work = background_queue_.front();
      if (work.is_cancelled()) continue;
      if (work.cost > budget) {
        work.cost -= budget;
        return StartBackgroundSlice();
      }
      budget -= work.cost;
      work.done();
    }
  });
}

}  // namespace rpstore
