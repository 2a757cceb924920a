#include "simulated_runtime/world.h"

#include <utility>

#include "base/error.h"

namespace rpstore {

SimulatedWorld::~SimulatedWorld() {
  probe_hook_ = nullptr;
  network_.SetFrameFilter(nullptr);
  for (const auto& machine : machines_) machine->SetExitHandler(nullptr);
  for (Task& action : std::exchange(actions_after_event_, {})) action();
  for (const auto& machine : machines_) machine->Crash();
  network_.HealAllLinks();
  events_.DiscardEvents();
}

SimulatedMachine& SimulatedWorld::AddMachine(std::string name) {
  const std::size_t index = machines_.size();
  if (name.empty()) name = fmt::format("machine{}", index);
  return *machines_.emplace_back(std::make_unique<SimulatedMachine>(*this, index, std::move(name)));
}

void SimulatedWorld::RunFor(Duration duration) {
  std::ignore = RunUntil([] { return false; }, duration);
}

bool SimulatedWorld::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  RP_CHECK(!inside_event_);
  const TimePoint deadline = Now() + timeout;
  for (bool has_run_event = true;;) {
    for (Task& action : std::exchange(actions_after_event_, {})) action();
    if (condition()) return true;
    if (!has_run_event) return false;
    inside_event_ = true;
    has_run_event = events_.RunNextEvent(deadline);
    inside_event_ = false;
    running_machine_ = nullptr;
  }
}

void SimulatedWorld::ScheduleAction(Duration delay, Task action) {
  events_.ScheduleAt(Now() + delay, [this, action = std::move(action)]() mutable {
    RunBetweenEvents(std::move(action));
  });
}

void SimulatedWorld::RunBetweenEvents(Task action) {
  if (inside_event_) {
    actions_after_event_.push_back(std::move(action));
  } else {
    action();
  }
}

void SimulatedWorld::RunInsideProcess(absl::FunctionRef<void()> action) {
  const bool was_inside_event = std::exchange(inside_event_, true);
  action();
  inside_event_ = was_inside_event;
}

std::uint64_t SimulatedWorld::GetProbeCount(std::string_view name) const {
  const auto entry = probe_counts_.find(name);
  return entry == probe_counts_.end() ? 0 : entry->second;
}

void SimulatedWorld::SetProbeHook(ProbeHook hook) {
  probe_hook_ = hook ? std::make_shared<ProbeHook>(std::move(hook)) : nullptr;
}

void SimulatedWorld::RecordProbe(SimulatedMachine& machine, std::string_view name) {
  auto entry = probe_counts_.find(name);
  if (entry == probe_counts_.end()) entry = probe_counts_.emplace(name, 0).first;
  ++entry->second;
  if (const auto hook = probe_hook_) RunInsideProcess([&] { (*hook)(machine, name); });
}

}  // namespace rpstore
