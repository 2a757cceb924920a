// Forced recovery from a replica that was joining its group when the other members were lost.
#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "simulation/permanent_group_setup.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKey = "key";

// The last step of the membership change that reached the new member.
enum class JoinStep { kLearnerEntry, kJointEntry };

// The other parameters: whether the replaced member is lost too, and whether all nodes restart.
class NewMemberRecoveryTest : public testing::TestWithParam<std::tuple<JoinStep, bool, bool>> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, kKey));
    group_ = cluster_.FindLeader(kKey)->replica().group();
    members_ = cluster_.FindReplicaNodes(kKey);
    while (absl::c_linear_search(members_, new_member_)) ++new_member_;
  }

  bool IsNewMemberVoterInOwnLog() {
    const Replica* replica = cluster_.node(new_member_)->context().groups.FindReplica(group_);
    return replica != nullptr &&
           absl::c_any_of(replica->GetStatus().members, [&](const MemberStatus& member) {
             return member.peer.id == cluster_.node_id(new_member_) && !member.learner;
           });
  }

  SimCluster cluster_{{.node_count = 7, .settings = {{"replace-after", "1h"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  GroupId group_{};
  std::vector<std::size_t> members_;  // The leader is first, and the last is replaced.
  std::size_t new_member_ = 0;
};

TEST_P(NewMemberRecoveryTest, KeepsTheWritesThatReachedIt) {
  const auto [last_step, is_replaced_member_lost, do_all_nodes_restart] = GetParam();
  const std::uint64_t swap_count = world_.GetProbeCount("group.swap_proposed");
  const Peer replacement = cluster_.node(new_member_)->context().membership.self().peer;
  Replica& leader = cluster_.FindLeader(kKey)->replica();
  ASSERT_TRUE(leader.ReplaceMember(cluster_.node_id(members_[2]), replacement).ok());
  ASSERT_TRUE(world_.RunUntil([&, step = last_step] {
    return step == JoinStep::kJointEntry ? IsNewMemberVoterInOwnLog()
                                         : world_.GetProbeCount("group.swap_proposed") > swap_count;
  }));
  world_.network().IsolateMachine(cluster_.machine(new_member_));
  // The joint entry is already in flight.
  if (last_step == JoinStep::kLearnerEntry) cluster_.machine(new_member_).Pause();
  world_.RunFor(1s);
  ASSERT_EQ(cluster_.node(members_[2])->context().groups.FindReplica(group_), nullptr);

  if (!is_replaced_member_lost) members_.pop_back();
  nlohmann::json arguments = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
  for (const std::size_t node : members_) {
    arguments["nodes"] += cluster_.machine(node).address();
    cluster_.DestroyNode(node);
  }
  std::vector<std::size_t> restarted_nodes;
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    if (node != new_member_ && (!do_all_nodes_restart || cluster_.node(node) == nullptr)) continue;
    cluster_.machine(node).Crash();
    restarted_nodes.push_back(node);
  }
  world_.network().HealAllLinks();
  for (const std::size_t node : restarted_nodes) ASSERT_TRUE(cluster_.StartNode(node).ok());
  world_.RunFor(20s);
  ASSERT_EQ(IsNewMemberVoterInOwnLog(), last_step == JoinStep::kJointEntry);

  ASSERT_TRUE(client_.Administer("node-remove", arguments));
  world_.RunFor(60s);
  EXPECT_EQ(client_.Get(kKey).value_or("failed"), "old");
  EXPECT_EQ(client_.Put(kKey, "new").ToString(), "ok");
  const auto is_running = [&](std::size_t node) { return cluster_.node(node) != nullptr; };
  EXPECT_EQ(absl::c_count_if(cluster_.FindReplicaNodes(kKey), is_running), 3);
}

INSTANTIATE_TEST_SUITE_P(JoinSteps, NewMemberRecoveryTest,
                         testing::Combine(testing::Values(JoinStep::kLearnerEntry,
                                                          JoinStep::kJointEntry),
                                          testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace rpstore
