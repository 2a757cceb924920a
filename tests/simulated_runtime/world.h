#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/machine.h"
#include "simulated_runtime/network.h"

namespace rpstore {

// Machines, their network and time, in one thread. A run is a pure function of the seed.
//
//   SimulatedWorld world(/*seed=*/7);
//   SimulatedMachine& machine = world.AddMachine();
//   Runtime& runtime = machine.StartProcess();
//   Server& server = machine.Own(std::make_unique<Server>(runtime, machine.address()));
//   ASSERT_TRUE(world.RunUntil([&] { return server.IsReady(); }));
//   machine.CutPower();  // Destroys `server`.
//
// The world must outlive every object that uses one of its runtimes.
class SimulatedWorld {
 public:
  using ProbeCounts = std::map<std::string, std::uint64_t, std::less<>>;
  using ProbeHook = Callback<SimulatedMachine&, std::string_view>;

  explicit SimulatedWorld(std::uint64_t seed) : events_(seed), network_(events_) {}
  ~SimulatedWorld();

  // The machine starts with an empty disk and no process. The default name is "machine<index>".
  SimulatedMachine& AddMachine(std::string name = "");
  SimulatedMachine& machine(std::size_t index) { return *machines_.at(index); }
  std::size_t machine_count() const { return machines_.size(); }

  SimulatedNetwork& network() { return network_; }
  SimulatedEventQueue& events() { return events_; }
  std::mt19937_64& random() { return events_.random(); }
  // The true time, which no clock fault affects.
  TimePoint Now() const { return events_.Now(); }

  void RunFor(Duration duration);
  // Evaluates `condition` after every event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> condition,
                              Duration timeout = std::chrono::seconds(60));
  // Runs `action` after `delay`, outside every process.
  void ScheduleAction(Duration delay, Task action);

  std::uint64_t GetProbeCount(std::string_view name) const;
  const ProbeCounts& probe_counts() const { return probe_counts_; }
  // `hook` runs inside every Runtime::HitProbe and may inject any fault, even into that machine.
  void SetProbeHook(ProbeHook hook);
  void RecordProbe(SimulatedMachine& machine, std::string_view name);

  // The machine whose event loop is running, or null. For log lines.
  const SimulatedMachine* running_machine() const { return running_machine_; }
  void set_running_machine(const SimulatedMachine* machine) { running_machine_ = machine; }

  // Runs `action` at once, or after the current event if one is running.
  void RunBetweenEvents(Task action);
  // Runs `action` while process code is on the stack, so that a crash destroys no object yet.
  void RunInsideProcess(absl::FunctionRef<void()> action);

 private:
  SimulatedEventQueue events_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
  ProbeCounts probe_counts_;
  std::shared_ptr<ProbeHook> probe_hook_;  // Shared, so that a hook can replace itself.
  const SimulatedMachine* running_machine_ = nullptr;
  bool inside_event_ = false;
  std::vector<Task> actions_after_event_;
};

}  // namespace rpstore
