#include <gmock/gmock.h>

#include "cluster_report/completeness.h"
#include "cluster_report/removal_record.h"
#include "lease/lease_grantor.h"
#include "unit/admin/test_fleet.h"

namespace rpstore {
namespace {

TEST(ClassificationTest, NodeStates) {
  struct Case {
    const char* name;
    NodeState expected;
    FleetChange change;
  };
  const auto forget_node = [](TestFleet& fleet) {
    fleet.StopNodes({7});
    fleet.membership.forgotten_nodes.push_back(fleet.membership.nodes.extract(NodeId{7}).mapped());
  };
  const std::vector<Case> cases = {
      {"answers", NodeState::kResponsive, [](TestFleet&) {}},
      {"answers although removed", NodeState::kResponsive,
       [](TestFleet& fleet) { fleet.SetMode({7}, NodeMode::kRemoved); }},
      {"answers although dead", NodeState::kExiting,
       [](TestFleet& fleet) { fleet.SetMode({7}, NodeMode::kDead); }},
      {"stopped", NodeState::kUnresponsive, [](TestFleet& fleet) { fleet.StopNodes({7}); }},
      {"stopped and removed", NodeState::kRestartable,
       [](TestFleet& fleet) {
         fleet.StopNodes({7});
         fleet.SetMode({7}, NodeMode::kRemoved);
       }},
      {"superseded", NodeState::kRestartable,
       [](TestFleet& fleet) {
         fleet.StopNodes({7});
         fleet.membership.nodes.at(NodeId{7}).peer.address = "node1:1";
       }},
      {"forgotten", NodeState::kRestartable, forget_node},
      {"forgotten and dead", NodeState::kDead,
       [&](TestFleet& fleet) {
         forget_node(fleet);
         fleet.membership.other_node_modes[NodeId{7}] = NodeMode::kDead;
       }},
      {"dead", NodeState::kDead, [](TestFleet& fleet) { fleet.DestroyNodes({7}); }},
  };
  for (const Case& entry : cases) {
    EXPECT_EQ(ClassifyAfter(entry.change).GetNodeState(NodeId{7}), entry.expected) << entry.name;
  }
}

TEST(ClassificationTest, QuorumStates) {
  struct Case {
    const char* name;
    QuorumState expected;
    FleetChange change;
  };
  const std::vector<Case> cases = {
      {"healthy", QuorumState::kAvailable, [](TestFleet&) {}},
      {"follower stopped", QuorumState::kAvailable, [](TestFleet& fleet) { fleet.StopNodes({3}); }},
      {"display text is ignored", QuorumState::kAvailable,
       [](TestFleet& fleet) { fleet.GetReplica(1).set_waiting_for("anything"); }},
      {"leader stopped", QuorumState::kElecting, [](TestFleet& fleet) { fleet.StopNodes({1}); }},
      {"leader is dead", QuorumState::kElecting,
       [](TestFleet& fleet) { fleet.SetMode({1}, NodeMode::kDead); }},
      {"leader has an old term", QuorumState::kElecting,
       [](TestFleet& fleet) {
         fleet.GetReplica(2).mutable_route()->set_term(2);
         fleet.GetReplica(2).mutable_route()->set_leader(3);
       }},
      {"all rebooted", QuorumState::kElecting,
       [](TestFleet& fleet) {
         fleet.RebootNodes({1, 2, 3});
       }},
      {"two rebooted, one stopped", QuorumState::kAwaitsRestartConfirmation,
       [](TestFleet& fleet) {
         fleet.RebootNodes({1, 2});
         fleet.StopNodes({3});
       }},
      {"one rebooted, one stopped", QuorumState::kAwaitsRestartConfirmation,
       [](TestFleet& fleet) {
         fleet.RebootNodes({1});
         fleet.StopNodes({3});
       }},
      {"leader has lost its quorum", QuorumState::kAwaitsVoters,
       [](TestFleet& fleet) {
         fleet.StopNodes({2, 3});
         fleet.RemoveLeader({1});
         fleet.GetReplica(1).set_leader(true);
       }},
      {"all stopped", QuorumState::kAwaitsVoters,
       [](TestFleet& fleet) {
         fleet.StopNodes({1, 2, 3});
       }},
      {"two dead", QuorumState::kAwaitsForcedRecovery,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({1, 2});
       }},
      {"two dead, survivor nominated", QuorumState::kAwaitsVoters,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({1, 2});
         fleet.GetReplica(3).set_starts_recovery(true);
       }},
      {"all dead", QuorumState::kOrphaned,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({1, 2, 3});
       }},
      {"two dead, one without a replica", QuorumState::kOrphaned,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({1, 2});
         fleet.GetReport(3).Clear();
         fleet.GetReport(3).add_absent_groups(1);
       }},
  };
  for (const Case& entry : cases) {
    EXPECT_EQ(GetQuorumStateName(ClassifyAfter(entry.change).groups.at(GroupId{1}).state),
              GetQuorumStateName(entry.expected))
        << entry.name;
  }
}

TEST(ClassificationTest, FormerLeaderIsAcceptedOnlyOnRequestAndBesideAQuorum) {
  TestFleet fleet;
  fleet.membership.routes.at(GroupId{1}).term = Term{2};
  EXPECT_FALSE(fleet.Classify().groups.at(GroupId{1}).IsAvailable());
  const ClusterReport cluster = fleet.Classify(FormerLeaderPolicy::kAccept);
  EXPECT_TRUE(cluster.groups.at(GroupId{1}).IsAvailable());
  EXPECT_EQ(cluster.completeness.keys, KeyCoverage::kComplete);
  fleet.StopNodes({2, 3});
  EXPECT_FALSE(fleet.Classify(FormerLeaderPolicy::kAccept).groups.at(GroupId{1}).IsAvailable());
}

TEST(ClassificationTest, RetirementCoversOnlyItsGenerations) {
  TestFleet fleet;
  fleet.membership.retired_generations[GroupId{1}] = 0;
  EXPECT_FALSE(fleet.Classify().groups.contains(GroupId{1}));
  EXPECT_TRUE(fleet.Classify().retired_groups.contains(GroupId{1}));
  fleet.GetReplica(2).set_last_term(std::uint64_t{1} << 32);
  EXPECT_TRUE(fleet.Classify().groups.contains(GroupId{1}));
  EXPECT_TRUE(fleet.Classify().retired_groups.empty());
}

// Group 2 has no quorum, so that only the hosts can prove the report complete.
void StopElection(TestFleet& fleet) { fleet.RemoveLeader({4, 5, 6}); }

void OpenHandoff(TestFleet& fleet, std::uint64_t target, bool is_aborted) {
  wire::HandoffReport& handoff = *fleet.GetReplica(1).add_open_handoffs();
  handoff.set_target(target);
  handoff.set_aborted(is_aborted);
}

TEST(ClassificationTest, Completeness) {
  using enum KeyCoverage;
  struct Case {
    const char* name;
    HostCoverage hosts;
    KeyCoverage keys;
    const char* error;  // Empty if the report is complete.
    FleetChange change;
  };
  const std::vector<Case> cases = {
      {"healthy", HostCoverage::kComplete, kComplete, "", [](TestFleet&) {}},
      {"two hosts stopped, all keys served", HostCoverage::kHostsUnresponsive, kComplete, "",
       [](TestFleet& fleet) {
         fleet.StopNodes({3, 7});
       }},
      {"two hosts stopped, handoff to an unknown group", HostCoverage::kHostsUnresponsive,
       kUndetermined, "2 current or former nodes",
       [](TestFleet& fleet) {
         fleet.StopNodes({3, 7});
         OpenHandoff(fleet, 9, /*is_aborted=*/false);
       }},
      {"one host stopped", HostCoverage::kComplete, kUndetermined, "",
       [](TestFleet& fleet) {
         StopElection(fleet);
         fleet.StopNodes({7});
       }},
      {"one host stopped, one removed", HostCoverage::kHostsUnresponsive, kUndetermined,
       "2 current or former nodes",
       [](TestFleet& fleet) {
         StopElection(fleet);
         fleet.StopNodes({3, 7});
         fleet.SetMode({7}, NodeMode::kRemoved);
       }},
      {"one host stopped, two dead", HostCoverage::kHostsUnresponsive, kUndetermined,
       "may hold the last replica",
       [](TestFleet& fleet) {
         fleet.DestroyNodes({4, 5});
         fleet.StopNodes({7});
       }},
      {"a node knows other nodes", HostCoverage::kNodeListsDiffer, kUndetermined,
       "knows other nodes",
       [](TestFleet& fleet) {
         StopElection(fleet);
         fleet.GetReport(7).set_node_list_digest(1);
       }},
      {"a node holds an unlisted group", HostCoverage::kComplete, kUndetermined,
       "no voter of group",
       [](TestFleet& fleet) {
         StopElection(fleet);
         fleet.GetReport(7).add_held_groups(9);
       }},
      {"a group is unknown", HostCoverage::kHostsUnresponsive, kOwnerlessKeys,
       "3 current or former nodes", &TestFleet::LoseSecondGroup},
      {"an open handoff may explain the gap", HostCoverage::kHostsUnresponsive, kUndetermined,
       "3 current or former nodes",
       [](TestFleet& fleet) {
         fleet.LoseSecondGroup();
         OpenHandoff(fleet, 0, /*is_aborted=*/false);
       }},
      {"an aborted handoff explains no gap", HostCoverage::kHostsUnresponsive, kOwnerlessKeys,
       "3 current or former nodes",
       [](TestFleet& fleet) {
         fleet.LoseSecondGroup();
         OpenHandoff(fleet, 0, /*is_aborted=*/true);
       }},
  };
  for (const Case& entry : cases) {
    SCOPED_TRACE(entry.name);
    const Completeness actual = ClassifyAfter(entry.change).completeness;
    EXPECT_EQ(actual.hosts, entry.hosts);
    EXPECT_EQ(actual.keys, entry.keys);
    EXPECT_EQ(actual.status.ok(), std::string_view(entry.error).empty());
    EXPECT_THAT(actual.status.message(), testing::HasSubstr(entry.error));
  }
}

TEST(ClassificationTest, OldRemovalRecordExcusesOneHostFromAConfirmation) {
  TestFleet fleet;
  fleet.StopNodes({3, 6});
  fleet.membership.removal_record.bytes =
      MakeRemovalRecord(fleet.Classify(), TestFleet::MakeNodeSet({3, 6})).value();
  fleet.SetMode({3, 6}, NodeMode::kDead);
  EXPECT_TRUE(CheckAllowsConfirmation(fleet.Classify()).ok());
  fleet.StopNodes({7});
  EXPECT_FALSE(CheckAllowsConfirmation(fleet.Classify()).ok());
  fleet.membership.removal_record.age = kGrantLifetime;
  EXPECT_EQ(fleet.Classify().completeness.hosts, HostCoverage::kCompleteByRemovalRecord);
  EXPECT_TRUE(CheckAllowsConfirmation(fleet.Classify()).ok());

  TestFleet with_lease = fleet;
  with_lease.GetReport(2).set_dead_lease_time_ms(1);
  EXPECT_FALSE(CheckAllowsConfirmation(with_lease.Classify()).ok());
  // The record lists both groups, which must be available.
  fleet.RemoveLeader({4, 5});
  EXPECT_EQ(fleet.Classify().completeness.hosts, HostCoverage::kHostsUnresponsive);
}

}  // namespace
}  // namespace rpstore
