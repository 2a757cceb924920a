#pragma once

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster_report/cluster_report.h"
#include "simulation/permanent_group_setup.h"

namespace rpstore {

using std::chrono_literals::operator""s;

// Nine nodes, of which `members_` store "old" under kKey. The parameter is the seed.
class SurvivorFixture : public testing::TestWithParam<std::uint64_t> {
 protected:
  using json = nlohmann::json;
  static constexpr const char* kKey = "key";

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, kKey));
    group_ = cluster_.FindLeader(kKey)->replica().group();
    members_ = cluster_.FindReplicaNodes(kKey);
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      if (!absl::c_linear_search(members_, node)) others_.push_back(node);
    }
  }

  Replica* FindReplica(std::size_t node) {
    return cluster_.node(node)->context().groups.FindReplica(group_);
  }

  void StartReplacement(std::size_t member, std::size_t successor) {
    const Peer peer = cluster_.node(successor)->context().membership.self().peer;
    const std::uint64_t swap_count = world_.GetProbeCount("group.swap_proposed");
    Replica& leader = cluster_.FindLeader(kKey)->replica();
    ASSERT_EQ(leader.ReplaceMember(cluster_.node_id(member), peer).ToString(), "ok");
    ASSERT_TRUE(
        world_.RunUntil([&] { return world_.GetProbeCount("group.swap_proposed") > swap_count; }));
  }

  // Leaves `successor` stopped, and a learner in its own log.
  void ReplaceWithStoppedLearner(std::size_t member, std::size_t successor) {
    StartReplacement(member, successor);
    cluster_.machine(successor).Crash();
    world_.RunFor(1s);
  }

  // Returns the id that the node had.
  NodeId WipeNode(std::size_t node) {
    const NodeId id = cluster_.node_id(node);
    cluster_.machine(node).CutPower();
    cluster_.machine(node).disk().Wipe();
    return id;
  }

  json MakeRemoval(const std::vector<std::size_t>& nodes,
                   const std::vector<NodeId>& wiped_ids = {}) {
    json arguments = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
    for (const NodeId id : wiped_ids) arguments["nodes"] += FormatHexId(id);
    for (const std::size_t node : nodes) arguments["nodes"] += FormatHexId(cluster_.node_id(node));
    return arguments;
  }

  Result<json> RemoveDead(const std::vector<std::size_t>& nodes,
                          const std::vector<NodeId>& wiped_ids = {}) {
    return client_.Administer("node-remove", MakeRemoval(nodes, wiped_ids));
  }

  json Repair() { return client_.Administer("repair", {{"accept_data_loss", true}}).value(); }

  SimCluster cluster_{{.seed = GetParam(), .node_count = 9, .settings = {{"replace-after", "1h"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  GroupId group_{};
  std::vector<std::size_t> members_;  // The leader is first.
  std::vector<std::size_t> others_;
};

}  // namespace rpstore
