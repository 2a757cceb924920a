#include "recovery/plan/disk_confirmation_plan.h"

#include <gmock/gmock.h>

#include "unit/admin/test_fleet.h"

namespace rpstore {
namespace {

// Node 1 stays off, and nodes 2 and 3 have rebooted.
ClusterReport ClassifyOutage(const FleetChange& change) {
  return ClassifyAfter([&](TestFleet& fleet) {
    fleet.StopNodes({1});
    fleet.RebootNodes({2, 3});
    for (const std::uint64_t node : {2, 3}) fleet.GetReplica(node).set_incarnation(100 + node);
    change(fleet);
  });
}

// Node 7 is to replace node 3, and only node 2 has the entry.
void StartJointConfiguration(TestFleet& fleet) {
  wire::ReplicaReport& replica = fleet.GetReplica(2);
  replica.set_last_index(11);
  ToWire(fleet.membership.nodes.at(NodeId{7}).peer, *replica.add_latest_voters());
  for (const std::uint64_t node : {1, 2, 7}) replica.add_incoming_voters(node);
  for (const std::uint64_t node : {1, 2, 3}) replica.add_outgoing_voters(node);
}

TEST(DiskConfirmationPlanTest, DecidesEachCase) {
  struct Case {
    const char* name;
    DiskVerdict verdict;
    std::vector<std::uint64_t> authorized_nodes;
    const char* reason;
    FleetChange change;
  };
  using enum DiskVerdict;
  const std::vector<Case> cases = {
      {"two rebooted", kNeedsAuthorization, {2, 3}, "node1:1 does not answer", [](TestFleet&) {}},
      {"one rebooted",
       kNeedsAuthorization,
       {2, 3},
       "node1:1",
       [](TestFleet& fleet) { fleet.GetReplica(2).set_verified(true); }},
      {"none rebooted",
       kElecting,
       {},
       "node1:1",
       [](TestFleet& fleet) {
         for (const std::uint64_t node : {2, 3}) fleet.GetReplica(node).set_verified(true);
       }},
      {"two stay off",
       kAwaitsVoters,
       {},
       "node2:1 does not answer",
       [](TestFleet& fleet) { fleet.StopNodes({2}); }},
      {"old disk",
       kAwaitsVoters,
       {},
       "node3:1 may have lost writes",
       [](TestFleet& fleet) { fleet.GetReplica(3).set_may_have_lost_entries(true); }},
      {"damaged files",
       kAwaitsVoters,
       {},
       "node3:1 has damaged files",
       [](TestFleet& fleet) { fleet.GetReplica(3).set_damaged(true); }},
      {"no replica",
       kAwaitsVoters,
       {},
       "node3:1 has no replica",
       [](TestFleet& fleet) { fleet.GetReport(3).clear_replicas(); }},
      {"running observer is unchecked",
       kAwaitsRollbackCheck,
       {},
       "node3:1 has not compared",
       [](TestFleet& fleet) { fleet.GetReport(3).add_unchecked_observers(7); }},
      {"absent observer is unchecked",
       kNeedsAuthorization,
       {2, 3},
       "node1:1",
       [](TestFleet& fleet) { fleet.GetReport(3).add_unchecked_observers(1); }},
      {"a rebooted voter is dead",
       kAwaitsForcedRecovery,
       {},
       "node3:1",
       [](TestFleet& fleet) { fleet.SetMode({3}, NodeMode::kDead); }},
      {"nominated",
       kAwaitsForcedRecovery,
       {},
       "forced recovery",
       [](TestFleet& fleet) { fleet.GetReplica(2).set_starts_recovery(true); }},
      {"joint, without a majority of the new half",
       kAwaitsVoters,
       {},
       "node7:1 has no replica",
       StartJointConfiguration},
      {"joint, with both majorities",
       kNeedsAuthorization,
       {2, 3, 7},
       "node1:1",
       [](TestFleet& fleet) {
         *fleet.GetReport(7).add_replicas() = fleet.GetReplica(3);
         fleet.GetReplica(7).set_node(7);
         fleet.GetReplica(7).set_incarnation(107);
         StartJointConfiguration(fleet);
       }},
  };
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    const auto decisions = PlanDiskConfirmation(ClassifyOutage(test_case.change));
    ASSERT_THAT(decisions, testing::ElementsAre(testing::Key(GroupId{1})));
    const DiskDecision& decision = decisions.begin()->second;
    EXPECT_EQ(decision.verdict, test_case.verdict);
    EXPECT_THAT(decision.reason, testing::HasSubstr(test_case.reason));
    std::vector<raft::ReplicaId> expected_voters;
    for (const std::uint64_t node : test_case.authorized_nodes) {
      expected_voters.push_back({NodeId{node}, Incarnation{100 + node}});
    }
    EXPECT_EQ(decision.authorization.voters, expected_voters);
  }
}

TEST(DiskConfirmationPlanTest, AllVotersNeedItOnlyWithoutARestartConfirmation) {
  for (const bool is_suspended : {false, true}) {
    const ClusterReport cluster = ClassifyAfter([&](TestFleet& fleet) {
      fleet.RebootNodes({1, 2, 3});
      for (const std::uint64_t node : {1, 2, 3}) {
        fleet.GetReplica(node).set_is_campaign_suspended(is_suspended);
      }
    });
    EXPECT_EQ(PlanDiskConfirmation(cluster).at(GroupId{1}).verdict,
              is_suspended ? DiskVerdict::kNeedsAuthorization : DiskVerdict::kElecting);
  }
}

TEST(DiskConfirmationPlanTest, GenerationExceedsThatOfTheGossipedRoute) {
  const ClusterReport cluster = ClassifyOutage([](TestFleet& fleet) {
    fleet.membership.routes.at(GroupId{1}).term = raft::GetGenerationEndTerm(4);
  });
  const DiskDecision decision = PlanDiskConfirmation(cluster).at(GroupId{1});
  EXPECT_EQ(raft::GetGeneration(decision.authorization.GetStartTerm()), 5);
}

TEST(DiskConfirmationPlanTest, GroupServesWithTwoVerifiedVotersAndALease) {
  const auto describe_obstacle = [](const FleetChange& change) {
    const ClusterReport cluster = ClassifyAfter([&](TestFleet& fleet) {
      fleet.StopNodes({3});
      change(fleet);
    });
    return DescribeServingObstacle(cluster, cluster.groups.at(GroupId{1}));
  };
  EXPECT_EQ(describe_obstacle([](TestFleet&) {}), "");
  EXPECT_THAT(describe_obstacle([](TestFleet& fleet) { fleet.GetReplica(2).set_verified(false); }),
              testing::HasSubstr("catching up"));
  EXPECT_THAT(describe_obstacle([](TestFleet& fleet) {
                fleet.GetReport(1).set_lease_state(wire::NodeReport::LEASE_EXPIRED);
              }),
              testing::HasSubstr("membership lease"));
}

}  // namespace
}  // namespace rpstore
