// Writes to available ranges that a client or a node still attributes to an unavailable group.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/harness/sim_cluster.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using Kind = Mutation::Kind;

// One group, which shares no node with `target_`, owns more buckets than an IAM names.
class MovedRangeWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(30s);
    for (const char bound : std::string_view("bcdefghijklm")) {
      ASSERT_TRUE(AwaitResult<Status>(world_, [&](auto done) {
                    cluster_.FindLeader("a")->SplitAt({bound}, done);
                  }).ok());
    }
    for (const char* key : {"a", "z"}) ASSERT_TRUE(client_.Put(key, "old").ok());
    source_nodes_ = cluster_.FindReplicaNodes("a");
    for (const auto& [group, route] : cluster_.node(0)->context().membership.groups()) {
      if (std::ranges::none_of(route.members, [this](const Peer& member) {
            return std::ranges::count(source_nodes_, GetIndex(member.id)) > 0;
          })) {
        target_ = route;
      }
    }
    ASSERT_FALSE(target_.members.empty());
  }

  std::size_t GetIndex(NodeId node) const { return cluster_.FindNodeIndex(node).value(); }

  Status HandOffUpperKeys() {
    return AwaitResult<Status>(world_, [&](auto done) {
      cluster_.FindLeader("a")->HandOff({"m", GetEndKey()}, target_, done);
    });
  }

  void LeaveOutdatedSurvivor() {
    world_.network().IsolateMachine(cluster_.machine(source_nodes_[2]));
    ASSERT_EQ(HandOffUpperKeys().ToString(), "ok");
    world_.RunFor(1s);
    for (const std::size_t index : {0, 1}) cluster_.machine(source_nodes_[index]).Crash();
    world_.network().HealAllLinks();
    world_.RunFor(10s);
  }

  SimClient& AddClientOf(std::size_t node) {
    return cluster_.AddClient({.seeds = {cluster_.machine(node).address()}});
  }

  SimCluster cluster_{{.node_count = 9, .settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
  std::vector<std::size_t> source_nodes_;
  GroupRoute target_;
};

TEST_F(MovedRangeWriteTest, MovedKeyBehindAnUnavailableOneIsStored) {
  ASSERT_EQ(HandOffUpperKeys().ToString(), "ok");
  world_.RunFor(1s);
  for (const std::size_t index : {0, 1}) cluster_.machine(source_nodes_[index]).Crash();
  world_.RunFor(5s);
  const std::vector<Status> statuses =
      client_.Write({{Kind::kPut, "a", "new"}, {Kind::kPut, "z", "new"}});
  EXPECT_EQ(statuses.at(0).code(), StatusCode::kUnavailable);
  EXPECT_EQ(statuses.at(1).ToString(), "ok");
}

TEST_F(MovedRangeWriteTest, OutdatedSurvivorLeadsItsClientToTheOwner) {
  ASSERT_NO_FATAL_FAILURE(LeaveOutdatedSurvivor());
  EXPECT_EQ(AddClientOf(source_nodes_[2]).Put("z", "new").ToString(), "ok");
  EXPECT_EQ(AddClientOf(source_nodes_[2]).EraseRange({"x", "zz"}).ToString(), "ok");
}

TEST_F(MovedRangeWriteTest, OutdatedSurvivorDelaysARangeErasureOnlyBriefly) {
  ASSERT_NO_FATAL_FAILURE(LeaveOutdatedSurvivor());
  Duration max_latency{};
  for (int count = 0; count < 16; ++count) {
    const TimePoint start_time = world_.Now();
    const Status status = AddClientOf(source_nodes_[2]).EraseRange({"x", "zz"});
    ASSERT_TRUE(status.ok() || status.code() == StatusCode::kUnavailable) << status.ToString();
    max_latency = std::max(max_latency, world_.Now() - start_time);
  }
  EXPECT_KNOWN_BUG("range-erasure-ignores-owner-check", max_latency < 2s) << max_latency / 1ms;
}

TEST_F(MovedRangeWriteTest, SurvivorOfAPreparedTargetForwardsToTheSource) {
  const std::size_t survivor = GetIndex(target_.leader);
  world_.SetProbeHook([&](SimulatedMachine& machine, std::string_view name) {
    if (name != "handoff.prepare_applied" || &machine != &cluster_.machine(survivor)) return;
    world_.network().IsolateMachine(machine);
    for (const Peer& member : target_.members) {
      SimulatedMachine& other = cluster_.machine(GetIndex(member.id));
      if (&other != &machine) world_.ScheduleAction(0s, [&other] { other.Crash(); });
    }
  });
  ASSERT_FALSE(HandOffUpperKeys().ok());
  ASSERT_GT(world_.GetProbeCount("handoff.prepare_applied"), 0);
  world_.network().HealAllLinks();
  world_.RunFor(10s);
  EXPECT_EQ(AddClientOf(survivor).Put("z", "new").ToString(), "ok");
}

// The third member lacks an entry, so the recipient wins the election.
TEST_F(MovedRangeWriteTest, WriteIsResentOnceItsForwarderIsElected) {
  SimulatedMachine& forwarder = cluster_.machine(source_nodes_[0]);
  SimulatedMachine& leader = cluster_.machine(source_nodes_[1]);
  cluster_.FindLeader("a")->replica().TransferLeadership(cluster_.node_id(source_nodes_[1]));
  world_.RunFor(100ms);
  world_.network().CutLink(leader, cluster_.machine(source_nodes_[2]));
  ASSERT_TRUE(AddClientOf(source_nodes_[1]).Put("z", "new").ok());
  leader.Pause();
  world_.RunFor(120ms);
  const TimePoint start_time = world_.Now();
  EXPECT_EQ(client_.Put("a", "new").ToString(), "ok");
  ASSERT_EQ(&cluster_.machine(cluster_.FindReplicaNodes("a").at(0)), &forwarder);
  EXPECT_LT(world_.Now() - start_time, 1500ms);
  EXPECT_GT(world_.GetProbeCount("client.resent_to_elected_recipient"), 0);
}

}  // namespace
}  // namespace rpstore
