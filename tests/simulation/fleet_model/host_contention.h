#pragma once

#include "simulation/fleet_model/fleet_options.h"
#include "simulation/harness/sim_cluster.h"
#include "workload/random_stream.h"

namespace rpstore::fleet_model {

// The core of one server: its speed, and what the other tenants of its host take from it.
// journal/fleet-model.md fits the costs and distributions to measurements.
class HostContention {
 public:
  // `options` and `machine` outlive the object. Has no effect until Start.
  HostContention(const FleetOptions& options, SimulatedMachine& machine)
      : options_(options), machine_(machine), random_((options.seed << 32) + machine.index()) {}

  // `slowdown` multiplies the CPU cost of packets and bytes.
  void Start(double slowdown);
  // Pauses may overlap. The server resumes at the end of the last.
  void PauseServer(Duration duration);
  // Takes `fraction` of the core until `end_time`, in short suspensions.
  void StealCpuTime(double fraction, TimePoint end_time);

 private:
  using Seconds = std::chrono::duration<double>;

  void SetCpuCosts(double slowdown);
  // Calls `action` at the times of a Poisson process.
  void ScheduleEvents(double events_per_second, void (HostContention::*action)());
  void StartSuspension();
  void StartLongSuspension();
  void StartSlowPeriod();
  // Log-uniform, from `min` to `max`.
  Seconds DrawDuration(Seconds min, Seconds max);
  void SuspendCore(Seconds duration);

  const FleetOptions& options_;
  SimulatedMachine& machine_;
  // Not the world's generator: two builds must get the same events from one seed.
  workload::RandomStream random_;
  int pause_count_ = 0;
};

}  // namespace rpstore::fleet_model
