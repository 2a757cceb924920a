#pragma once

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "placement/topology.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Eighteen nodes, where `source_` owns every key and `target_` shares no node with it.
class ForcedRecoveryTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(60s);
    ASSERT_TRUE(stale_client_.Put("key", "value").ok());
    source_ = cluster_.FindLeader("key")->replica().GetRoute();
    target_ = FindDisjointGroup({source_});
  }

  // Returns a group that shares no node with `routes`.
  GroupRoute FindDisjointGroup(const std::vector<GroupRoute>& routes) {
    for (const auto& entry : cluster_.node(0)->context().membership.groups()) {
      const std::vector<Peer>& members = entry.second.members;
      if (absl::c_all_of(routes, [&](const GroupRoute& route) {
            return absl::c_find_first_of(members, route.members) == members.end();
          })) {
        return entry.second;
      }
    }
    ADD_FAILURE() << "no disjoint group";
    return {};
  }

  void WaitForProbe(const char* probe) {
    const std::uint64_t count = world_.GetProbeCount(probe);
    ASSERT_TRUE(world_.RunUntil([&] { return world_.GetProbeCount(probe) > count; })) << probe;
  }

  SimulatedMachine& GetMachine(const Peer& peer) {
    return cluster_.machine(*cluster_.FindNodeIndex(peer.id));
  }

  // Selects a follower of `route`, whose disk is the fastest, so it holds every committed entry.
  Peer SelectSurvivor(const GroupRoute& route) {
    Peer survivor = route.members.at(route.members.at(0).id == route.leader ? 1 : 0);
    for (const Peer& member : route.members) {
      if (member == survivor) continue;
      GetMachine(member).disk().SetLatency(5ms, 5ms);
      lost_nodes_.push_back(member);
    }
    return survivor;
  }

  void StartHandoff(const GroupRoute& target) {
    cluster_.FindLeader("key")->HandOff(KeyRange::All(), target, [](const Status& /*status*/) {});
  }

  // Commits all keys to `target_`, isolates `source_` before the confirmation reaches it, and
  // starts their handoff from `target_` to `third`.
  void StartChainedHandoff(const GroupRoute& third) {
    StartHandoff(target_);
    WaitForProbe("handoff.decision_proposed");
    for (const Peer& member : source_.members) world_.network().IsolateMachine(GetMachine(member));
    world_.RunFor(100ms);
    StartHandoff(third);
  }

  void DestroyLostNodes() {
    for (const Peer& node : lost_nodes_) cluster_.DestroyNode(*cluster_.FindNodeIndex(node.id));
    world_.RunFor(1s);
    world_.network().HealAllLinks();
    world_.RunFor(10s);
  }

  void RemoveLostNodes() {
    std::vector<std::string> addresses;
    addresses.reserve(lost_nodes_.size());
    for (const Peer& node : lost_nodes_) addresses.push_back(node.address);
    const Result<nlohmann::json> removal = client_.Administer(
        "node-remove",
        {{"nodes", addresses}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}});
    ASSERT_TRUE(removal) << removal.error().ToString();
    affected_ranges_ = removal->at("affected_ranges");
  }

  // Hands all keys to `target_`, and leaves of `source_` one replica that does not know it.
  void LoseHandoffAtSource() {
    world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
    StartHandoff(target_);
    WaitForProbe("handoff.finish_applied");
    DestroyLostNodes();
  }

  // Two clients, of which one believes that `source_` owns the key, read each other's writes
  // throughout the recovery.
  void ExpectOneOwnerDuringRecovery() {
    SimClient& new_client = cluster_.AddClient({.timeout = 200ms});
    for (int round = 0; round < 150; ++round) {
      std::ignore = new_client.Put("key", fmt::format("new{}", round));
      // Any earlier request would correct the image.
      if (world_.GetProbeCount("group.member_fenced") > 0) {
        std::ignore = stale_client_.Get("key");
        std::ignore = stale_client_.Put("key", fmt::format("stale{}", round));
      }
      std::ignore = new_client.Get("key");
      ASSERT_FALSE(world_.RunUntil([&] { return CountOwners() > 1; }, 100ms));
    }
    EXPECT_EQ(new_client.Get("key"), "stale149");
    EXPECT_TRUE(cluster_.CheckHistory().ok()) << cluster_.CheckHistory().ToString();
    ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    EXPECT_EQ(client_.Administer("verify").value()["problems"], nlohmann::json::array());
  }

  wire::HandoffReply SendHandoffRequest(const GroupRoute& route,
                                        const wire::HandoffRequest& request) {
    const NodeContext& context = cluster_.ListRunningNodes().front()->context();
    const Peer leader = *placement::FindMember(route.members, route.leader);
    const auto incoming = AwaitResult<Result<Incoming>>(world_, [&](auto done) {
      context.transport.Call(leader, MessageType::kHandoff, request, {}, 1s, done);
    });
    wire::HandoffReply reply;
    EXPECT_TRUE(incoming.value().ParseBody(reply));
    return reply;
  }

  void ApplyCommand(const GroupRoute& route, const wire::BucketCommand& command) {
    wire::HandoffRequest request;
    request.set_target(ToInteger(route.group));
    *request.mutable_command() = command;
    const wire::HandoffReply reply = SendHandoffRequest(route, request);
    ASSERT_EQ(reply.code(), 0) << reply.message();
  }

  std::size_t CountOwners() const {
    std::set<GroupId> owners;
    for (const Node* node : cluster_.ListRunningNodes()) {
      for (BucketGroup* group : node->context().buckets.groups()) {
        if (group->replica().IsLeader() && group->FindBucket("key") != nullptr) {
          owners.insert(group->replica().group());
        }
      }
    }
    return owners.size();
  }

  std::string http_address_;           // That each node advertises from its next start on.
  bool uses_membership_lease_ = true;  // Likewise.
  SimCluster cluster_{
      {.node_count = 18, .settings = {}, .configure_node = [this](NodeOptions& options) {
         options.http_address = http_address_;
         options.uses_membership_lease = uses_membership_lease_;
       }}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 120s});
  SimClient& stale_client_ = cluster_.AddClient({.timeout = 200ms});
  GroupRoute source_;
  GroupRoute target_;
  std::vector<Peer> lost_nodes_;
  nlohmann::json affected_ranges_;
};

}  // namespace rpstore
