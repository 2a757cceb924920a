// The decisions of the node commands and of `repair`, on the cluster of TestFleet.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster_report/lease_quorum.h"
#include "group/retained_copy_files.h"
#include "raft/generation.h"
#include "recovery/plan/copy_check.h"
#include "recovery/plan/drain_plan.h"
#include "recovery/plan/removal_plan.h"
#include "recovery/plan/repair_preconditions.h"
#include "recovery/plan/stop_plan.h"
#include "unit/admin/test_fleet.h"

namespace rpstore::admin {
namespace {

using testing::HasSubstr;

constexpr auto kNodes = TestFleet::MakeNodeSet;

// Lists the effects of `plan` besides the removal of the named nodes.
std::string SummarizePlan(const Result<RemovalPlan>& plan) {
  if (!plan) return plan.error().message();
  std::vector<std::string> parts = {plan->risks_data_loss ? "forced" : "lossless"};
  for (const GroupId group : plan->groups_at_risk)
    parts.push_back(fmt::format("lists group {}", ToInteger(group)));
  for (const NodeInfo& node : plan->departed_nodes)
    parts.push_back("also removes " + node.peer.address);
  for (const auto& [node, request] : plan->recovery.nominations) {
    parts.push_back((request.cancel() ? "cancels " : "nominates ") + node.address);
  }
  if (!plan->recovery.awaited_nodes.empty())
    parts.push_back(fmt::format("awaits {}", plan->recovery.awaited_nodes.size()));
  if (plan->suspends_retention) parts.emplace_back("suspends retention");
  if (!plan->removal_record) parts.emplace_back("no record");
  return fmt::to_string(fmt::join(parts, ", "));
}

TEST(RemovalPlanTest, Decisions) {
  struct Case {
    const char* name;
    NodeSet nodes;
    const char* expected;
    FleetChange change;
  };
  const auto stop_quorum = [](TestFleet& fleet) { fleet.StopNodes({1, 2}); };
  const auto stop_first_and_reboot = [](TestFleet& fleet) {
    fleet.StopNodes({1});
    fleet.RebootNodes({2, 3});
  };
  const std::vector<Case> cases = {
      {"the node answers", kNodes({3}), "node3:1 is up: stop it first, or remove it without --dead",
       [](TestFleet&) {}},
      {"two verified survivors", kNodes({3}), "lossless",
       [](TestFleet& fleet) { fleet.StopNodes({3}); }},
      {"another host is stopped", kNodes({3}), "lossless, no record",
       [](TestFleet& fleet) {
         fleet.StopNodes({3, 7});
       }},
      {"a survivor is damaged", kNodes({3}), "forced, lists group 1, nominates node1:1",
       [](TestFleet& fleet) {
         fleet.StopNodes({3});
         fleet.GetReplica(2).set_damaged(true);
       }},
      {"one survivor", kNodes({1, 2}), "forced, lists group 1, nominates node3:1", stop_quorum},
      {"the only survivor still reports a quorum", kNodes({2, 3}),
       "forced, lists group 1, nominates node1:1",
       [](TestFleet& fleet) {
         fleet.StopNodes({2, 3});
       }},
      {"the longer log is nominated", kNodes({1}), "forced, lists group 1, nominates node2:1",
       [&](TestFleet& fleet) {
         stop_first_and_reboot(fleet);
         fleet.GetReplica(2).set_last_index(11);
       }},
      {"an earlier nomination is cancelled first", kNodes({1}),
       "forced, lists group 1, cancels node3:1, awaits 1",
       [&](TestFleet& fleet) {
         stop_first_and_reboot(fleet);
         fleet.GetReplica(2).set_last_index(11);
         fleet.GetReplica(3).set_starts_recovery(true);
       }},
      {"an unnamed host is stopped", kNodes({1, 2}), "forced, lists group 1, awaits 1, no record",
       [](TestFleet& fleet) {
         fleet.StopNodes({1, 2, 7});
       }},
      {"a removed host is stopped", kNodes({1, 2}),
       "forced, lists group 1, also removes node7:1, nominates node3:1",
       [](TestFleet& fleet) {
         fleet.StopNodes({1, 2, 7});
         fleet.SetMode({7}, NodeMode::kRemoved);
       }},
      {"a superseded voter may return", kNodes({1}), "forced, lists group 1, awaits 1, no record",
       [&](TestFleet& fleet) {
         stop_quorum(fleet);
         fleet.membership.nodes.at(NodeId{2}).peer.address = "node7:1";
       }},
      {"a node installs a replica", kNodes({1, 2}), "forced, lists group 1, awaits 1",
       [&](TestFleet& fleet) {
         stop_quorum(fleet);
         fleet.GetReport(7).add_incoming_groups(1);
       }},
      {"no range is available", kNodes({1, 2, 4, 5}),
       "forced, lists group 1, lists group 2, nominates node3:1, nominates node6:1, suspends "
       "retention",
       [](TestFleet& fleet) {
         fleet.StopNodes({1, 2, 4, 5});
       }},
      {"the node may hold an unknown group", kNodes({4}), "forced",
       [](TestFleet& fleet) {
         fleet.LoseSecondGroup();
         fleet.SetMode({5}, NodeMode::kDead);
         fleet.membership.nodes.erase(NodeId{6});
       }},
  };
  for (const Case& entry : cases) {
    EXPECT_EQ(SummarizePlan(PlanRemoval(ClassifyAfter(entry.change),
                                        {.nodes = entry.nodes,
                                         .accepts_data_loss = true,
                                         .statements = {.are_powered_off = true}})),
              entry.expected)
        << entry.name;
  }
}

TEST(RemovalPlanTest, OutdatedNodeListPreventsOnlyAForcedRecovery) {
  const ClusterReport cluster = ClassifyAfter([](TestFleet& fleet) { fleet.StopNodes({1, 2}); });
  const Status outdated(StatusCode::kUnavailable, "outdated");
  EXPECT_EQ(SummarizePlan(PlanRemoval(cluster, {kNodes({1, 2}), true, outdated})), "outdated");
  const ClusterReport intact = ClassifyAfter([](TestFleet& fleet) { fleet.StopNodes({3}); });
  EXPECT_EQ(SummarizePlan(PlanRemoval(intact, {kNodes({3}), true, outdated})),
            "lossless, no record");
}

void SetLeaseQuorum(TestFleet& fleet, std::uint64_t node, std::uint32_t grant_count,
                    TestFleet::Ids hosts) {
  LeaseQuorum& quorum = fleet.membership.nodes.at(NodeId{node}).lease_quorum = {grant_count};
  for (const std::uint64_t host : hosts) quorum.hosts.push_back(HostId{host});
}

TEST(RemovalPlanTest, NodesThatNoLeaseStopsMustBePoweredOff) {
  struct Case {
    const char* name;
    bool is_refused;
    FleetChange change;
  };
  const auto count_four_hosts = [](TestFleet& fleet) { SetLeaseQuorum(fleet, 1, 2, {2, 3, 4}); };
  const std::vector<Case> cases = {
      {"no published quorum", true, [](TestFleet& /*fleet*/) {}},
      {"two of four", false, count_four_hosts},
      {"two of four, with a silent third", true,
       [&](TestFleet& fleet) {
         count_four_hosts(fleet);
         fleet.StopNodes({4});
       }},
      {"two of four, of which one was removed since", true,
       [&](TestFleet& fleet) {
         count_four_hosts(fleet);
         fleet.SetMode({4}, NodeMode::kRemoved);
       }},
      {"two of four that an earlier command has named", false,
       [&](TestFleet& fleet) {
         count_four_hosts(fleet);
         fleet.SetMode({1, 2}, NodeMode::kDead);
       }},
      {"two of a large cluster", false, [](TestFleet& fleet) { SetLeaseQuorum(fleet, 1, 14, {}); }},
      {"15 of a large cluster", true,
       [](TestFleet& fleet) {
         SetLeaseQuorum(fleet, 1, 14, {});
         for (std::uint64_t node = 100; node < 113; ++node) {
           fleet.membership.nodes[NodeId{node}] = {.peer = {NodeId{node}}, .host = HostId{node}};
         }
       }},
  };
  for (const Case& entry : cases) {
    TestFleet fleet;
    fleet.StopNodes({1, 2});
    SetLeaseQuorum(fleet, 2, 3, {1, 3, 4, 5, 6, 7});
    entry.change(fleet);
    RemovalRequest request{.nodes = kNodes({1, 2}), .accepts_data_loss = true};
    const std::string summary = SummarizePlan(PlanRemoval(fleet.Classify(), request));
    EXPECT_EQ(summary.find("No membership lease stops node1:1:") != std::string::npos,
              entry.is_refused)
        << entry.name << ": " << summary;
    request.statements.are_powered_off = true;
    EXPECT_TRUE(PlanRemoval(fleet.Classify(), request)) << entry.name;
  }
}

TEST(RemovalPlanTest, OneMemberOfAGroupNeedNotBePoweredOff) {
  const ClusterReport cluster = ClassifyAfter([](TestFleet& fleet) {
    fleet.StopNodes({1});
    fleet.RebootNodes({2, 3});
  });
  EXPECT_THAT(SummarizePlan(PlanRemoval(cluster, {kNodes({1}), true})), HasSubstr("nominates"));
}

void AddCopy(TestFleet& fleet, std::uint64_t node, std::uint64_t index) {
  wire::NodeReport& report = fleet.GetReport(node);
  *report.add_retained_copies() = replication::EncodeCopy({.name = fmt::format("copy{}", node),
                                                           .group = GroupId{1},
                                                           .reason = CopyReason::kCutoff,
                                                           .position = {Term{1}, LogIndex{index}}});
  report.set_retained_copy_count(report.retained_copies_size());
}

TEST(CopyCheckTest, NodeWithTheOnlyCopyIsNotReleased) {
  TestFleet fleet;
  fleet.SetMode({7}, NodeMode::kDraining);
  const auto check_copies = [&] { return CheckCopiesRemain(fleet.Classify(), kNodes({7})); };
  EXPECT_TRUE(check_copies().ok());
  AddCopy(fleet, 7, /*index=*/5);
  AddCopy(fleet, 1, /*index=*/4);
  EXPECT_THAT(check_copies().message(), HasSubstr("copy7 on node7:1"));
  AddCopy(fleet, 2, /*index=*/5);
  EXPECT_TRUE(check_copies().ok());
  fleet.GetReport(7).set_retained_copy_count(200);
  EXPECT_THAT(check_copies().message(), HasSubstr("further copies"));
  fleet.GetReport(7).set_retained_copy_count(1);
  fleet.GetReport(7).set_unwritten_copy_count(1);
  EXPECT_THAT(check_copies().message(), HasSubstr("cannot write a copy"));
  fleet.GetReport(7).set_unwritten_copy_count(0);
  fleet.GetReport(2).set_active(false);
  EXPECT_EQ(check_copies().code(), StatusCode::kInvalidArgument);
  fleet.GetReport(7).set_has_discardable_copy(true);
  EXPECT_EQ(check_copies().code(), StatusCode::kUnavailable);
}

TEST(CopyCheckTest, RemovalWaitsForAReplicaThatHasMissedARecovery) {
  TestFleet fleet;
  *fleet.GetReport(7).add_replicas() = fleet.GetReplica(2);
  fleet.GetReplica(7).set_node(7);
  ASSERT_TRUE(CheckCopiesRemain(fleet.Classify(), kNodes({7})).ok());
  fleet.GetReplica(1).set_last_term(ToInteger(raft::GetNextGenerationTerm(Term{1})));
  EXPECT_EQ(CheckCopiesRemain(fleet.Classify(), kNodes({7})).code(), StatusCode::kUnavailable);
}

TEST(StopPlanTest, GroupKeepsAReplicaWithALease) {
  TestFleet fleet;
  fleet.GetReport(2).set_lease_state(wire::NodeReport::LEASE_EXPIRED);
  EXPECT_THAT(PlanStop(fleet.Classify(), kNodes({1})).risks, testing::IsEmpty());
  fleet.GetReport(3).set_lease_state(wire::NodeReport::LEASE_EXPIRED);
  EXPECT_THAT(PlanStop(fleet.Classify(), kNodes({1})).risks,
              testing::ElementsAre(HasSubstr("membership lease")));
}

TEST(LeaseZoneTest, NodesWithoutReplicasDoNotHideTheNeededZone) {
  TestFleet fleet;
  const std::string zones = "aabcccaa";
  fleet.membership.nodes[NodeId{8}] = {.peer = {NodeId{8}, "node8:1"}, .host = HostId{8}};
  for (auto& [id, node] : fleet.membership.nodes) node.zone = zones.substr(ToInteger(id) - 1, 1);
  fleet.GetReport(1).set_lease_state(wire::NodeReport::LEASE_HELD);
  EXPECT_EQ(FindZoneNeededForLeases(fleet.Classify()), "c");
}

// Leaves nodes 1, 2, 3 and 7 active, with group 1 only.
void ShrinkToFourHosts(TestFleet& fleet) {
  fleet.LoseSecondGroup();
  fleet.SetMode({4, 5, 6}, NodeMode::kDead);
}

TEST(DrainPlanTest, Decisions) {
  struct Case {
    const char* name;
    std::uint64_t node;
    const char* expected;
    FleetChange change;
  };
  const auto start_drain = [](TestFleet& fleet) { fleet.SetMode({7}, NodeMode::kDraining); };
  const std::vector<Case> cases = {
      {"active", 1, "start with 1 groups", [](TestFleet&) {}},
      {"draining", 1, "wait with 1 groups",
       [](TestFleet& fleet) { fleet.SetMode({1}, NodeMode::kDraining); }},
      {"empty", 7, "finish with 0 groups", start_drain},
      {"empty, but unaware of its mode", 7, "start with 0 groups",
       [&](TestFleet& fleet) {
         start_drain(fleet);
         fleet.GetReport(7).set_active(true);
       }},
      {"stopped, and a group is unknown", 7, "wait with 0 groups",
       [&](TestFleet& fleet) {
         start_drain(fleet);
         fleet.LoseSecondGroup();
         fleet.StopNodes({7});
       }},
      {"holds a copy of an unavailable group", 7, "wait with 1 groups",
       [&](TestFleet& fleet) {
         start_drain(fleet);
         fleet.RemoveLeader({1, 2, 3});
         fleet.GetReport(7).add_held_groups(1);
       }},
      {"no spare host", 1, "only 2 other nodes",
       [&](TestFleet& fleet) {
         ShrinkToFourHosts(fleet);
         start_drain(fleet);
       }},
      {"the spare host is full", 1, "only 2 other nodes",
       [](TestFleet& fleet) {
         ShrinkToFourHosts(fleet);
         fleet.membership.nodes.at(NodeId{7}).load.disk_pressure = DiskPressure::kFull;
       }},
      {"empty, and another drain needs it", 7, "only 2 other nodes",
       [](TestFleet& fleet) {
         ShrinkToFourHosts(fleet);
         fleet.SetMode({1}, NodeMode::kDraining);
       }},
      {"empty, and no drain needs it", 7, "start with 0 groups",
       [](TestFleet& fleet) {
         ShrinkToFourHosts(fleet);
         fleet.StopNodes({3});
       }},
  };
  for (const Case& entry : cases) {
    const Result<DrainPlan> plan = PlanDrain(ClassifyAfter(entry.change), {NodeId{entry.node}});
    constexpr std::array kActionNames = {"start", "wait", "finish"};
    EXPECT_THAT(plan ? fmt::format("{} with {} groups", kActionNames.at(ToInteger(plan->action)),
                                   plan->group_count)
                     : plan.error().message(),
                testing::StartsWith(entry.expected))
        << entry.name;
  }
}

TEST(DrainPlanTest, StartedDrainYieldsToAConcurrentOne) {
  const ClusterReport cluster = ClassifyAfter(ShrinkToFourHosts);
  const std::set<HostId> all_hosts = {HostId{1}, HostId{2}, HostId{3}, HostId{7}};
  std::map<NodeId, NodeInfo> nodes = cluster.nodes;
  nodes.at(NodeId{1}).mode = NodeMode::kDraining;
  EXPECT_TRUE(CheckStartedDrain(cluster, kNodes({1}), nodes, all_hosts).ok());
  EXPECT_THAT(CheckStartedDrain(cluster, kNodes({1}), nodes, {HostId{1}, HostId{2}}).message(),
              HasSubstr("have not saved"));
  nodes.at(NodeId{7}).mode = NodeMode::kDraining;
  EXPECT_FALSE(CheckStartedDrain(cluster, kNodes({1}), nodes, all_hosts).ok());
  EXPECT_FALSE(CheckStartedDrain(cluster, kNodes({7}), nodes, all_hosts).ok());
}

TEST(StopPlanTest, Risks) {
  struct Case {
    NodeSet nodes;
    const char* expected;
    FleetChange change;
  };
  const std::vector<Case> cases = {
      {kNodes({1, 4}), "", [](TestFleet&) {}},
      {kNodes({1}), "",
       [](TestFleet& fleet) {
         fleet.StopNodes({5, 6});
       }},
      {kNodes({1, 2}), "fewer than two replicas", [](TestFleet&) {}},
      {kNodes({1}), "damaged on node3:1", [](TestFleet& fleet) { fleet.StopNodes({3}); }},
      {kNodes({1}), "damaged on node2:1",
       [](TestFleet& fleet) { fleet.GetReplica(1).add_lagging_members(2); }},
      {kNodes({1}), "is changing its members",
       [](TestFleet& fleet) { fleet.GetReplica(1).set_changing_members(true); }},
      {kNodes({1}), "waits for an election",
       [](TestFleet& fleet) {
         fleet.RemoveLeader({1, 2, 3});
       }},
      {kNodes({4}), "does not answer", &TestFleet::LoseSecondGroup},
  };
  for (const Case& entry : cases) {
    const StopPlan plan = PlanStop(ClassifyAfter(entry.change), entry.nodes);
    if (std::string_view(entry.expected).empty()) {
      EXPECT_THAT(plan.risks, testing::IsEmpty());
      EXPECT_EQ(plan.links.size(), 2 * entry.nodes.size());
    } else {
      EXPECT_THAT(plan.risks, testing::ElementsAre(HasSubstr(entry.expected)));
    }
  }
}

TEST(RepairPreconditionsTest, GroupIsLostOnlyIfNoReplicaCanReturn) {
  struct Case {
    const char* name;
    std::size_t lost_count;
    FleetChange change;
  };
  const std::vector<Case> cases = {
      {"all voters dead", 1,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({4, 5, 6});
       }},
      {"one voter runs", 0,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({4, 5});
       }},
      {"one voter only removed", 0,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({4, 5});
         fleet.StopNodes({6});
         fleet.SetMode({6}, NodeMode::kRemoved);
       }},
      {"another host stopped", 0,
       [](TestFleet& fleet) {
         fleet.DestroyNodes({4, 5, 6});
         fleet.StopNodes({7});
       }},
  };
  for (const Case& entry : cases) {
    const ClusterReport cluster = ClassifyAfter(entry.change);
    const RepairGroups groups = SelectRepairGroups(cluster);
    EXPECT_EQ(groups.lost_routes.size(), entry.lost_count) << entry.name;
    EXPECT_EQ(groups.live.size(), 2 - entry.lost_count) << entry.name;
  }
}

TEST(RepairPreconditionsTest, RunningCopyOfALostGroupIsNamed) {
  TestFleet fleet;
  fleet.DestroyNodes({4, 5, 6});
  const auto find_copy = [&fleet] {
    const ClusterReport cluster = fleet.Classify();
    return FindStoredCopy(cluster, SelectRepairGroups(cluster).live, {}).value_or("");
  };
  EXPECT_EQ(find_copy(), "");
  fleet.GetReport(7).add_held_groups(2);
  EXPECT_THAT(find_copy(), HasSubstr("node7:1 may store records"));
  fleet.membership.retired_generations[GroupId{2}] = 0;
  EXPECT_EQ(find_copy(), "");
}

}  // namespace
}  // namespace rpstore::admin
