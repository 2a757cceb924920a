// A node that goes down between a forced recovery and the confirmation of ownership.
#include <gmock/gmock.h>

#include "lease/membership_lease.h"
#include "raft/generation.h"
#include "simulation/forced_recovery_fixture.h"

namespace rpstore {
namespace {

class RemovalRecordTest : public ForcedRecoveryTest {
 protected:
  // Returns the machine of a new node that is in no group.
  SimulatedMachine& AddDrainedNode() {
    SimulatedMachine& machine = cluster_.machine(cluster_.AddNode());
    world_.RunFor(1s);
    EXPECT_TRUE(client_.Administer("node-drain", {{"nodes", {machine.address()}}}));
    world_.RunFor(60s);
    source_ = cluster_.FindLeader("key")->replica().GetRoute();
    return machine;
  }
};

TEST_F(RemovalRecordTest, OneDownNodeWithholdsNoRangeEvenAfterARestartOfTheOthers) {
  SimulatedMachine& silent = AddDrainedNode();
  SelectSurvivor(source_);
  DestroyLostNodes();
  RemoveLostNodes();
  silent.Crash();
  world_.RunFor(15s);
  ASSERT_EQ(CountOwners(), 0);
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    if (&cluster_.machine(node) == &silent) continue;
    cluster_.machine(node).Crash();
    ASSERT_TRUE(cluster_.StartNode(node).ok());
  }
  world_.RunFor(40s);
  EXPECT_EQ(cluster_.AddClient().Get("key").value_or("failed"), "value");
}

// The down node may have granted a lease just before the removal.
TEST_F(RemovalRecordTest, RangeWaitsForTheGrantsOfTheDownNode) {
  SimulatedMachine& silent = AddDrainedNode();
  SelectSurvivor(source_);
  DestroyLostNodes();
  world_.RunFor(kGrantLifetime);
  RemoveLostNodes();
  silent.Crash();
  EXPECT_FALSE(world_.RunUntil([&] { return CountOwners() > 0; }, kLeaseDuration));
  EXPECT_TRUE(world_.RunUntil([&] { return CountOwners() > 0; }, 10s));
}

TEST_F(RemovalRecordTest, RangeWaitsIfTheDownNodeHasTheLastReplicaOfAnUnknownGroup) {
  LoseHandoffAtSource();
  ASSERT_TRUE(client_.Put("key", "new").ok());
  const Peer survivor = SelectSurvivor(cluster_.FindLeader("key")->replica().GetRoute());
  const GroupId hidden_group = cluster_.FindLeader("key")->replica().group();
  DestroyLostNodes();
  // The survivor's other groups are empty, and would keep the range withheld by themselves.
  Membership& membership = cluster_.ListRunningNodes().front()->context().membership;
  for (const auto& [group, route] : std::map(membership.groups())) {
    if (group != hidden_group && absl::c_linear_search(route.members, survivor)) {
      membership.PublishGroupRetired(group, raft::kAllGenerations);
    }
  }
  world_.RunFor(5s);
  RemoveLostNodes();
  GetMachine(survivor).Crash();
  world_.RunFor(5s);
  // A restart of all nodes would also lose the route.
  for (Node* node : cluster_.ListRunningNodes()) {
    Membership& view = node->context().membership;
    if (view.groups().contains(hidden_group)) view.WithdrawGroup(view.groups().at(hidden_group));
  }
  EXPECT_FALSE(world_.RunUntil([&] { return CountOwners() > 0; }, 120s));
  EXPECT_THAT(client_.Administer("status").value()["unavailable_ranges"].dump(),
              testing::HasSubstr("may hold the last replica"));
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(15s);
  RemoveLostNodes();
  EXPECT_EQ(client_.Get("key").value_or("failed"), "new");
}

}  // namespace
}  // namespace rpstore
