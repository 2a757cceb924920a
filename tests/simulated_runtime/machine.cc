#include "simulated_runtime/machine.h"

#include "base/error.h"
#include "simulated_runtime/process.h"
#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

constexpr WallTime kWallTimeOrigin{std::chrono::seconds(1'800'000'000)};

}  // namespace

SimulatedMachine::SimulatedMachine(SimulatedWorld& world, std::size_t index, std::string name)
    : world_(world),
      index_(index),
      name_(std::move(name)),
      cpu_(world.events()),
      disk_(world.events()) {}

SimulatedMachine::~SimulatedMachine() = default;

Runtime& SimulatedMachine::StartProcess() {
  RP_CHECK(!IsRunning());
  powered_on_ = true;
  return *processes_.emplace_back(std::make_unique<SimulatedProcess>(*this));
}

Runtime& SimulatedMachine::runtime() {
  RP_CHECK(!processes_.empty());
  return *processes_.back();
}

void SimulatedMachine::AddOwnedObject(std::shared_ptr<void> object) {
  RP_CHECK(!processes_.empty());
  processes_.back()->AddOwnedObject(std::move(object));
}

bool SimulatedMachine::IsRunning() const {
  return !processes_.empty() && processes_.back()->IsRunning();
}

void SimulatedMachine::Crash(const Status& reason) {
  if (!IsRunning()) return;
  SimulatedProcess& process = *processes_.back();
  process.Terminate();
  disk_.DetachMappings();
  world_.RunBetweenEvents([this, &process, reason] {
    process.DestroyObjects();
    if (exit_handler_) exit_handler_(reason);
  });
}

void SimulatedMachine::CutPower() {
  powered_on_ = false;
  operations_until_power_loss_ = 0;
  disk_.LosePower();
  Crash();
}

bool SimulatedMachine::CountFileOperation() {
  ++file_operation_count_;
  return operations_until_power_loss_ > 0 && --operations_until_power_loss_ == 0;
}

void SimulatedMachine::Pause() {
  if (IsRunning()) processes_.back()->SetPaused(true);
}

void SimulatedMachine::Resume() {
  if (IsRunning()) processes_.back()->SetPaused(false);
}

void SimulatedMachine::Suspend() {
  Pause();
  FreezeClocks();
  is_suspended_ = true;
}

void SimulatedMachine::ResumeFromSuspension() {
  UnfreezeClocks();
  Resume();
}

TimePoint SimulatedMachine::Now() const {
  return frozen_since_.value_or(world_.Now()) + monotonic_offset_;
}

BootTime SimulatedMachine::GetBootTime() const {
  return BootTime(Now().time_since_epoch() + total_suspended_time_);
}

WallTime SimulatedMachine::GetWallTime() const {
  return kWallTimeOrigin + GetBootTime().time_since_epoch() + wall_offset_;
}

void SimulatedMachine::FreezeClocks() {
  if (!frozen_since_) frozen_since_ = world_.Now();
}

void SimulatedMachine::UnfreezeClocks() {
  if (!frozen_since_) return;
  const Duration frozen_time = world_.Now() - *std::exchange(frozen_since_, std::nullopt);
  monotonic_offset_ -= frozen_time;
  (std::exchange(is_suspended_, false) ? total_suspended_time_ : total_frozen_time_) += frozen_time;
}

}  // namespace rpstore
