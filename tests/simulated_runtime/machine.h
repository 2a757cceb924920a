#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "simulated_runtime/cpu.h"
#include "simulated_runtime/disk.h"
#include "simulated_runtime/network_interface.h"

namespace rpstore {

class SimulatedProcess;
class SimulatedWorld;

// A CPU, a disk, three clocks and at most one running process. Every method may be called at any
// time, including from a probe hook or a frame filter.
class SimulatedMachine {
 public:
  SimulatedMachine(SimulatedWorld& world, std::size_t index, std::string name);
  ~SimulatedMachine();

  SimulatedWorld& world() const { return world_; }
  std::size_t index() const { return index_; }
  const std::string& name() const { return name_; }
  // Returns "<name>:7000". A process may listen on any other unused address instead.
  std::string address() const { return name_ + ":7000"; }
  SimulatedCpu& cpu() { return cpu_; }
  SimulatedDisk& disk() { return disk_; }
  SimulatedNetworkInterface& network_interface() { return network_interface_; }

  // Powers the machine on and starts a process. Requires !IsRunning(). The runtime stays valid for
  // the life of the world. Once the process has ended, it runs no callback and has no effect.
  Runtime& StartProcess();
  // Returns the runtime of the most recently started process.
  Runtime& runtime();
  // Destroys `object` when the current process ends, in reverse order of the calls.
  template <typename T>
  T& Own(std::unique_ptr<T> object) {
    T& reference = *object;
    AddOwnedObject(std::move(object));
    return reference;
  }
  // `handler` runs between events whenever a process has ended, after its objects are destroyed.
  // Its argument is the reason passed to Runtime::StopProcess, or ok for an injected fault.
  void SetExitHandler(Callback<const Status&> handler) { exit_handler_ = std::move(handler); }
  bool IsRunning() const;
  bool IsPoweredOn() const { return powered_on_; }

  // Like SIGKILL: resets the connections, and keeps unsynced writes and mapped files.
  void Crash(const Status& reason = Status::Ok());
  // Ends the process without notifying its peers, and applies SimulatedDisk::LosePower.
  void CutPower();
  // Cuts the power during the `count`th write, sync, creation, rename or removal from now. That
  // operation may or may not have taken effect. Zero disarms.
  void CutPowerAtFileOperation(std::uint64_t count) { operations_until_power_loss_ = count; }
  // Counts one such operation and returns whether the power fails during it.
  bool CountFileOperation();
  std::uint64_t file_operation_count() const { return file_operation_count_; }

  // Like SIGSTOP and SIGCONT: events queue up in between.
  void Pause();
  void Resume();
  // Like a suspension to RAM: a pause that only the boot clock and the wall clock count.
  void Suspend();
  void ResumeFromSuspension();

  TimePoint Now() const;
  BootTime GetBootTime() const;
  WallTime GetWallTime() const;
  // `offset` may be negative.
  void JumpWallClock(Duration offset) { wall_offset_ += offset; }
  // Advances all clocks. Pending timers do not fire early.
  void JumpClocksForward(Duration offset) { monotonic_offset_ += offset; }
  // All clocks, and with them all timers, stop until UnfreezeClocks and then lag behind.
  void FreezeClocks();
  void UnfreezeClocks();
  // Of the freezes that have ended, without suspensions.
  Duration total_frozen_time() const { return total_frozen_time_; }

 private:
  void AddOwnedObject(std::shared_ptr<void> object);

  SimulatedWorld& world_;
  const std::size_t index_;
  const std::string name_;
  SimulatedCpu cpu_;
  SimulatedDisk disk_;
  SimulatedNetworkInterface network_interface_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;  // Only the last can be running.
  Callback<const Status&> exit_handler_;
  bool powered_on_ = true;
  std::uint64_t file_operation_count_ = 0;
  std::uint64_t operations_until_power_loss_ = 0;
  Duration monotonic_offset_{};
  Duration wall_offset_{};
  std::optional<TimePoint> frozen_since_;
  Duration total_frozen_time_{};
  Duration total_suspended_time_{};
  bool is_suspended_ = false;
};

}  // namespace rpstore
