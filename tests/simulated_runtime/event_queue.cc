#include "simulated_runtime/event_queue.h"

#include <algorithm>
#include <utility>

namespace rpstore {

bool SimulatedEventQueue::DrawBoolean(double probability) {
  return probability > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
}

Duration SimulatedEventQueue::DrawDuration(Duration minimum, Duration maximum) {
  return minimum + Duration(random_() % ((maximum - minimum).count() + 1));
}

void SimulatedEventQueue::ScheduleAt(TimePoint time, Task task) {
  if (free_slots_.empty()) {
    free_slots_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::size_t slot = free_slots_.back();
  free_slots_.pop_back();
  tasks_[slot] = std::move(task);
  entries_.emplace(std::max(time, now_), next_sequence_++, slot);
}

bool SimulatedEventQueue::RunNextEvent(TimePoint deadline) {
  if (entries_.empty() || std::get<TimePoint>(entries_.top()) > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  const auto [time, sequence, slot] = entries_.top();
  entries_.pop();
  now_ = time;
  Task task = std::exchange(tasks_[slot], nullptr);
  free_slots_.push_back(slot);
  task();
  return true;
}

void SimulatedEventQueue::DiscardEvents() {
  entries_ = {};
  free_slots_.clear();
  const std::vector<Task> discarded = std::exchange(tasks_, {});
}

}  // namespace rpstore
