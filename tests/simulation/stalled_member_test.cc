// Members that answer their leader but do not work are named, and replaced if that loses nothing.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "simulation/harness/route_load.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class StalledMemberTest : public testing::Test {
 protected:
  void StartCluster(std::size_t node_count, const std::string& replace_after = "5s") {
    cluster_.emplace(SimClusterOptions{.node_count = node_count,
                                       .settings = {{"replace-after", replace_after}}});
    ASSERT_TRUE(cluster_->Initialize().ok());
    client_ = &cluster_->AddClient();
    ASSERT_TRUE(client_->Put("key", "value").ok());
    cluster_->world().RunFor(
        2min);  // The record is in a segment file, and the groups are balanced.
    members_ = cluster_->FindReplicaNodes("key");
  }

  SimulatedDisk& GetDisk(std::size_t node) { return cluster_->machine(node).disk(); }

  void WriteFor(std::chrono::seconds duration, std::size_t value_bytes = 10) {
    for (int count = 0; count < duration / 500ms; ++count) {
      ASSERT_EQ(PutRecords(*client_, {.value_bytes = value_bytes}).ToString(), "ok");
      cluster_->world().RunFor(500ms);
    }
  }

  // Returns the message of the problem `kind` in `status`, or an empty string.
  std::string FindProblem(const std::string& kind) {
    const nlohmann::json status = client_->Administer("status").value();
    for (const nlohmann::json& problem : status.at("problems")) {
      if (problem.at("kind") == kind) return problem.at("message");
    }
    return "";
  }

  void ExpectNamed(const std::string& kind, std::size_t node) {
    EXPECT_THAT(FindProblem(kind), HasSubstr(cluster_->machine(node).address()));
  }

  std::optional<SimCluster> cluster_;
  SimClient* client_ = nullptr;
  std::vector<std::size_t> members_;
};

TEST_F(StalledMemberTest, NodeWithAHungDiskLeavesItsIdleGroupsTooAndIsNamed) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(4));
  GetDisk(members_[2]).SetHung(true);
  ASSERT_NO_FATAL_FAILURE(WriteFor(60s));
  for (const auto& [group, route] : cluster_->node(members_[0])->context().membership.groups()) {
    EXPECT_EQ(std::ranges::count(route.members, cluster_->node_id(members_[2]), &Peer::id), 0);
  }
  ExpectNamed("disk_failing", members_[2]);
}

TEST_F(StalledMemberTest, DiskThatRecoversBeforeReplaceAfterKeepsItsReplicas) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(4, "1m"));
  GetDisk(members_[2]).SetHung(true);
  ASSERT_NO_FATAL_FAILURE(WriteFor(30s));
  ExpectNamed("disk_failing", members_[2]);
  GetDisk(members_[2]).SetHung(false);
  ASSERT_NO_FATAL_FAILURE(WriteFor(60s));
  EXPECT_THAT(cluster_->FindReplicaNodes("key"), Contains(members_[2]));
  EXPECT_THAT(client_->Administer("status").value().at("problems"), testing::IsEmpty());
}

TEST_F(StalledMemberTest, LeaderThatCannotFlushFailsNoWriteWithoutASpareNode) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  GetDisk(members_[0]).InjectErrors({".seg", FileOperation::kWrite});
  ASSERT_NO_FATAL_FAILURE(WriteFor(90s, /*value_bytes=*/20'000));
  ExpectNamed("disk_failing", members_[0]);
  GetDisk(members_[0]).ClearErrors();
  EXPECT_EQ(cluster_->WaitUntilFullyReplicated().ToString(), "ok");
}

TEST(HungFlushTest, LeaderFailsNoWrite) {
  // The log needs no further file, whose creation would hang too.
  SimCluster cluster(
      {.settings = {}, .configure_node = [](NodeOptions& options) { options.group_limits = {}; }});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);  // The balancer has finished and moves no leadership.
  SimClient& client = cluster.AddClient();
  cluster.machine(cluster.FindReplicaNodes("key").at(0)).disk().SetBackgroundHung(true);
  std::vector<Status> statuses;
  for (int count = 0; count < 40; ++count) {
    statuses.push_back(PutRecords(client, {.value_bytes = 20'000}));
    cluster.world().RunFor(100ms);
  }
  ASSERT_EQ(statuses.back().ToString(), "ok");
  EXPECT_EQ(FindFirstError(statuses).ToString(), "ok");
}

TEST_F(StalledMemberTest, NodeThatCannotReadIsStillNamedAfterItsReplacement) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(4));
  GetDisk(members_[0]).InjectErrors({".seg", FileOperation::kRead});
  cluster_->world().RunFor(3min);
  EXPECT_THAT(cluster_->FindReplicaNodes("key"), Not(Contains(members_[0])));
  ExpectNamed("disk_failing", members_[0]);
}

TEST_F(StalledMemberTest, TwoMembersThatCannotReadAreBothReplaced) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(5));
  for (const std::size_t node : {members_[0], members_[1]}) {
    GetDisk(node).InjectErrors({".seg", FileOperation::kRead});
  }
  cluster_->world().RunFor(3min);
  EXPECT_THAT(cluster_->FindReplicaNodes("key"),
              Not(Contains(testing::AnyOf(members_[0], members_[1]))));
  EXPECT_EQ(client_->Get("key"), "value");
}

TEST_F(StalledMemberTest, NoMemberIsReplacedIfNoneIsIntact) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(4));
  for (const std::size_t node : members_)
    GetDisk(node).InjectErrors({".seg", FileOperation::kRead});
  cluster_->world().RunFor(3min);
  for (const std::size_t node : members_) GetDisk(node).ClearErrors();
  ASSERT_EQ(cluster_->WaitUntilFullyReplicated().ToString(), "ok");
  EXPECT_THAT(cluster_->FindReplicaNodes("key"), testing::UnorderedElementsAreArray(members_));
  EXPECT_EQ(client_->Get("key"), "value");
}

TEST_F(StalledMemberTest, ReplicaThatCannotOpenItsFilesIsNamedAndThenReplaced) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(4, "40s"));
  cluster_->machine(members_[2]).Crash();
  GetDisk(members_[2]).InjectErrors({".seg", FileOperation::kOpen});
  ASSERT_TRUE(cluster_->StartNode(members_[2]).ok());
  ASSERT_NO_FATAL_FAILURE(WriteFor(20s));
  ExpectNamed("replicas_stalled", members_[2]);
  ASSERT_NO_FATAL_FAILURE(WriteFor(60s));
  EXPECT_THAT(cluster_->FindReplicaNodes("key"), Not(Contains(members_[2])));
}

TEST_F(StalledMemberTest, SpareNodeWithAHungDiskBlocksNoRebuildAndIsNamed) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(4));
  cluster_->DestroyNode(members_[2]);
  const std::size_t spare = cluster_->AddNode();
  GetDisk(spare).SetHung(true);
  cluster_->world().RunFor(2min);
  for (const auto& [group, route] : cluster_->node(members_[0])->context().membership.groups()) {
    EXPECT_EQ(std::ranges::count(route.members, cluster_->node_id(members_[2]), &Peer::id), 0);
  }
  ExpectNamed("disk_failing", spare);
}

TEST_F(StalledMemberTest, SpareNodeWithSlowSyncsBlocksNoRebuildUnderSteadyWrites) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  RouteLoad load(*cluster_, /*inserts_per_second=*/40, /*route_count=*/1);
  cluster_->DestroyNode(members_[2]);
  const std::size_t spare = cluster_->AddNode();
  GetDisk(spare).SetLatency(600ms, 700ms);
  cluster_->world().RunFor(90s);
  EXPECT_THAT(cluster_->FindReplicaNodes("key"), Contains(spare));
  load.Stop();
}

TEST_F(StalledMemberTest, HealthyMemberIsNotReplacedByASlowNode) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  RouteLoad load(*cluster_, /*inserts_per_second=*/40, /*route_count=*/1);
  const std::size_t slow_node = cluster_->AddNode();
  GetDisk(slow_node).SetLatency(600ms, 700ms);
  const Peer learner = cluster_->node(slow_node)->context().membership.self().peer;
  Replica& leader = cluster_->FindLeader("key")->replica();
  ASSERT_TRUE(leader.ReplaceMember(cluster_->node_id(members_[2]), learner).ok());
  ASSERT_TRUE(
      cluster_->world().RunUntil([&] { return !leader.GetStatus().changing_members; }, 90s));
  EXPECT_EQ(std::ranges::count(leader.GetRoute().members, learner.id, &Peer::id), 0);
  load.Stop();
}

class SlowJoinerTest : public StalledMemberTest {
 protected:
  void StartWithSlowNode(std::size_t healthy_node_count) {
    ASSERT_NO_FATAL_FAILURE(StartCluster(healthy_node_count));
    initial_groups_ = GetGroups();
    slow_node_ = cluster_->AddNode();
    GetDisk(slow_node_).SetLatency(900ms, 1s);
  }

  const std::map<GroupId, GroupRoute>& GetGroups() const {
    return cluster_->node(members_[0])->context().membership.groups();
  }

  std::set<GroupId> ListGroupsOf(NodeId node) const {
    std::set<GroupId> groups;
    for (const auto& [group, route] : GetGroups()) {
      if (std::ranges::count(route.members, node, &Peer::id) > 0) groups.insert(group);
    }
    return groups;
  }

  bool IsVoterOfInitialGroup(NodeId node) const {
    return std::ranges::any_of(ListGroupsOf(node),
                               [this](GroupId group) { return initial_groups_.contains(group); });
  }

  std::map<GroupId, GroupRoute> initial_groups_;
  std::size_t slow_node_ = 0;
};

TEST_F(SlowJoinerTest, BalancingMovesNoIdleGroupToItUntilItsDiskRecovers) {
  ASSERT_NO_FATAL_FAILURE(StartWithSlowNode(3));
  const auto is_voter = [this] { return IsVoterOfInitialGroup(cluster_->node_id(slow_node_)); };
  EXPECT_FALSE(cluster_->world().RunUntil(is_voter, 3min));
  GetDisk(slow_node_).SetLatency(1ms, 2ms);
  EXPECT_TRUE(cluster_->world().RunUntil(is_voter, 3min));
}

TEST_F(SlowJoinerTest, RepairsPreferTheHealthyNodes) {
  ASSERT_NO_FATAL_FAILURE(StartWithSlowNode(4));
  cluster_->world().RunFor(2min);
  const NodeId lost_node = cluster_->node_id(members_[2]);
  const std::set<GroupId> repaired_groups = ListGroupsOf(lost_node);
  ASSERT_GE(repaired_groups.size(), 4);
  const auto abandoned_count = cluster_->world().GetProbeCount("group.learner_abandoned");
  // The first sync of a simulated node takes no time, so the slow node may have founded groups.
  const std::set<GroupId> founded_groups = ListGroupsOf(cluster_->node_id(slow_node_));

  cluster_->DestroyNode(members_[2]);
  // The held groups include those of learners, so an abandoned attempt counts too.
  std::set<GroupId> attempted_groups;
  const auto is_repaired = [&] {
    for (const GroupId group : cluster_->node(slow_node_)->context().groups.ListHeldGroups()) {
      if (!founded_groups.contains(group)) attempted_groups.insert(group);
    }
    return ListGroupsOf(lost_node).empty();
  };
  ASSERT_TRUE(cluster_->world().RunUntil(is_repaired, 90s));
  EXPECT_EQ(attempted_groups, std::set<GroupId>{});
  EXPECT_EQ(cluster_->world().GetProbeCount("group.learner_abandoned"), abandoned_count);
  EXPECT_EQ(ListGroupsOf(cluster_->node_id(slow_node_)), founded_groups);
  for (const GroupId group : repaired_groups) EXPECT_EQ(GetGroups().at(group).members.size(), 3);
}

TEST_F(StalledMemberTest, VoterThatStaysBehindIsNamed) {
  ASSERT_NO_FATAL_FAILURE(StartCluster(3));
  GetDisk(members_[2]).SetLatency(1s, 1100ms);
  RouteLoad load(*cluster_, /*inserts_per_second=*/40, /*route_count=*/1);
  cluster_->world().RunFor(10s);
  ExpectNamed("groups_under_replicated", members_[2]);
  load.Stop();
}

}  // namespace
}  // namespace rpstore
