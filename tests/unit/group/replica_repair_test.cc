#include "group/replica_repair.h"

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

namespace rpstore::replication {
namespace {

constexpr int kEventCount = static_cast<int>(RepairEvent::kDiverged) + 1;

using RepairStates = std::map<std::pair<Damage, StatePhase>, ReplicaRepair>;

RepairStates ListReachableStates() {
  RepairStates states;
  std::vector pending = {ReplicaRepair(false), ReplicaRepair(true)};
  while (!pending.empty()) {
    const ReplicaRepair state = pending.back();
    pending.pop_back();
    if (!states.try_emplace({state.damage(), state.phase()}, state).second) continue;
    for (int event = 0; event < kEventCount; ++event) {
      if (state.CanHandle(RepairEvent(event)))
        pending.emplace_back(state).Handle(RepairEvent(event));
    }
  }
  return states;
}

// Each row has the next state for each event, in the order of RepairEvent. '-' is impossible.
TEST(ReplicaRepairTest, EveryStateAndEventFollowsTheTables) {
  const std::string damage_names = "NSUWD";  // S is kUnverified.
  const std::vector<std::string> next_damages = {"NNNNUWNUND", "SSSSUWNUSD", "USUUUWNUSD",
                                                 "WWWWWWNUSD", "DDDDDDDDDD"};
  const std::string phase_names = "IoOcCrR";  // Lower case is in progress.
  const std::vector<std::string> next_phases = {"o--CIIIIII", "-OcCoooooo", "--cCOOOOOO",
                                                "---Ccccccc", "r--CCCCCCC", "-RcCrrrrrr",
                                                "--cCRRRRRR"};
  const RepairStates states = ListReachableStates();
  ASSERT_EQ(states.size(), damage_names.size() * phase_names.size());
  for (const auto& [key, state] : states) {
    for (int event = 0; event < kEventCount; ++event) {
      const auto damage = static_cast<std::size_t>(key.first);
      const auto phase = static_cast<std::size_t>(key.second);
      SCOPED_TRACE(testing::Message() << damage_names[damage] << phase_names[phase] << event);
      ASSERT_EQ(state.CanHandle(RepairEvent(event)), next_phases[phase][event] != '-');
      if (!state.CanHandle(RepairEvent(event))) continue;
      ReplicaRepair next = state;
      next.Handle(RepairEvent(event));
      EXPECT_EQ(phase_names[static_cast<std::size_t>(next.phase())], next_phases[phase][event]);
      EXPECT_EQ(damage_names[static_cast<std::size_t>(next.damage())], next_damages[damage][event]);
    }
  }
}

TEST(ReplicaRepairTest, OnlyAVerificationClearsDamageAndEveryOpenDamagedStateHasANextStep) {
  for (const auto& [key, state] : ListReachableStates()) {
    if (!state.IsDamaged()) continue;
    EXPECT_TRUE(!state.IsOpen() || state.NeedsSnapshot() || state.NeedsVerification());
    EXPECT_FALSE(state.HasDiverged() && (state.CanReopen() || state.NeedsVerification()));
    for (int event = 0; event < kEventCount; ++event) {
      if (!state.CanHandle(RepairEvent(event))) continue;
      ReplicaRepair next = state;
      next.Handle(RepairEvent(event));
      EXPECT_TRUE(next.IsDamaged() || RepairEvent(event) == RepairEvent::kVerificationPassed);
    }
  }
}

}  // namespace
}  // namespace rpstore::replication
