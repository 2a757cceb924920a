#include "group/replica_repair.h"

#include <optional>

#include "base/error.h"

namespace rpstore::replication {
namespace {

template <typename State>
struct Transition {
  RepairEvent event;
  State from;
  State to;
};

using Event = RepairEvent;

// Without a row, an event leaves the damage unchanged. So nothing ends kDiverged.
constexpr Transition<Damage> kDamageTransitions[] = {
    // Opening reads few bytes, so it disproves no damage.
    {Event::kOpened, Damage::kUnreadable, Damage::kUnverified},

    {Event::kReadFailed, Damage::kNone, Damage::kUnreadable},
    {Event::kReadFailed, Damage::kUnverified, Damage::kUnreadable},

    {Event::kWrongContentsFound, Damage::kNone, Damage::kWrongContents},
    {Event::kWrongContentsFound, Damage::kUnverified, Damage::kWrongContents},
    {Event::kWrongContentsFound, Damage::kUnreadable, Damage::kWrongContents},

    // The result of a pass replaces what single reads have found while it ran.
    {Event::kVerificationPassed, Damage::kUnverified, Damage::kNone},
    {Event::kVerificationPassed, Damage::kUnreadable, Damage::kNone},
    {Event::kVerificationPassed, Damage::kWrongContents, Damage::kNone},
    {Event::kVerificationUnreadable, Damage::kNone, Damage::kUnreadable},
    {Event::kVerificationUnreadable, Damage::kUnverified, Damage::kUnreadable},
    {Event::kVerificationUnreadable, Damage::kWrongContents, Damage::kUnreadable},

    {Event::kRebuilt, Damage::kUnreadable, Damage::kUnverified},
    {Event::kRebuilt, Damage::kWrongContents, Damage::kUnverified},

    {Event::kDiverged, Damage::kNone, Damage::kDiverged},
    {Event::kDiverged, Damage::kUnverified, Damage::kDiverged},
    {Event::kDiverged, Damage::kUnreadable, Damage::kDiverged},
    {Event::kDiverged, Damage::kWrongContents, Damage::kDiverged},
};

// These three events cannot occur without a row.
constexpr Transition<StatePhase> kPhaseTransitions[] = {
    {Event::kOpenStarted, StatePhase::kInitial, StatePhase::kOpening},
    {Event::kOpenStarted, StatePhase::kClosed, StatePhase::kReopening},

    {Event::kOpened, StatePhase::kOpening, StatePhase::kOpen},
    {Event::kOpened, StatePhase::kReopening, StatePhase::kReopened},

    {Event::kCloseStarted, StatePhase::kOpening, StatePhase::kClosing},
    {Event::kCloseStarted, StatePhase::kOpen, StatePhase::kClosing},
    {Event::kCloseStarted, StatePhase::kReopening, StatePhase::kClosing},
    {Event::kCloseStarted, StatePhase::kReopened, StatePhase::kClosing},
};

template <typename Table, typename State>
std::optional<State> FindNextState(const Table& table, Event event, State state) {
  for (const Transition<State>& transition : table) {
    if (transition.event == event && transition.from == state) return transition.to;
  }
  return std::nullopt;
}

std::optional<StatePhase> FindNextPhase(Event event, StatePhase phase) {
  switch (event) {
    case Event::kOpenStarted:
    case Event::kOpened:
    case Event::kCloseStarted:
      return FindNextState(kPhaseTransitions, event, phase);
    case Event::kClosed:  // A replica is shut down in any phase.
      return StatePhase::kClosed;
    default:
      return phase;
  }
}

}  // namespace

bool ReplicaRepair::CanHandle(RepairEvent event) const {
  return FindNextPhase(event, phase_).has_value();
}

void ReplicaRepair::Handle(RepairEvent event) {
  const std::optional<StatePhase> next_phase = FindNextPhase(event, phase_);
  RP_CHECK(next_phase.has_value());
  phase_ = *next_phase;
  damage_ = FindNextState(kDamageTransitions, event, damage_).value_or(damage_);
}

}  // namespace rpstore::replication
