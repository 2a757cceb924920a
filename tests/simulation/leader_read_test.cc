// Reads for which the client, not the leader, asks a follower for its term.

#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// One record, and a reader that knows its leader.
struct LeaderReadScenario {
  LeaderReadScenario() {
    EXPECT_TRUE(cluster.Initialize().ok());
    world.RunFor(seconds(20));
    EXPECT_TRUE(writer.Put("key", "old").ok());
    EXPECT_EQ(reader.Get("key"), "old");
    replicas = cluster.FindReplicaNodes("key");
  }

  SimCluster cluster{{.seed = 3, .node_count = 3}};
  SimulatedWorld& world = cluster.world();
  SimClient& writer = cluster.AddClient();
  SimClient& reader = cluster.AddClient();
  std::vector<std::size_t> replicas;
};

class LeaderReadTest : public testing::Test, protected LeaderReadScenario {};

TEST_F(LeaderReadTest, NeedsNoMessageBetweenTheReplicas) {
  for (const std::size_t follower : {replicas[1], replicas[2]}) {
    world.network().CutLink(cluster.machine(replicas[0]), cluster.machine(follower));
  }
  const ClientStats start_stats = reader.core().GetStats();
  EXPECT_EQ(reader.Get("key"), "old");
  EXPECT_EQ(reader.core().GetStats().messages - start_stats.messages, 2);
}

TEST_F(LeaderReadTest, ReplyOfADeposedLeaderIsDiscarded) {
  SimulatedMachine& old_leader = cluster.machine(replicas[0]);
  old_leader.Pause();
  for (const std::size_t follower : {replicas[1], replicas[2]}) {
    world.network().CutLink(old_leader, cluster.machine(follower));
  }
  ASSERT_TRUE(writer.Put("key", "new").ok());
  const std::uint64_t claim_count = world.GetProbeCount("group.term_claim_accepted");
  old_leader.Resume();
  EXPECT_EQ(reader.Get("key"), "new");
  EXPECT_GT(world.GetProbeCount("group.term_claim_accepted"), claim_count);
  EXPECT_GT(world.GetProbeCount("client.term_check_failed"), 0);
}

TEST_F(LeaderReadTest, ReplyOfALeaderThatMissedItsFollowersCommitIsDiscarded) {
  SimClient& short_timeout_writer = cluster.AddClient({.timeout = milliseconds(20)});
  ASSERT_TRUE(short_timeout_writer.Put("key", "old").ok());
  SimulatedMachine& leader = cluster.machine(replicas[0]);
  for (const std::size_t follower : {replicas[1], replicas[2]}) {
    world.network().CutOneWayLink(cluster.machine(follower), leader, LinkCutMode::kHold);
  }
  ASSERT_EQ(short_timeout_writer.Put("key", "new").code(), StatusCode::kOutcomeUnknown);
  SimClient& follower_reader = cluster.AddClient();
  world.network().CutLink(follower_reader.machine(), leader);
  ASSERT_EQ(follower_reader.Get("key"), "new");
  ASSERT_GT(world.GetProbeCount("group.log_exchange_started"), 0);
  const std::uint64_t claim_count = world.GetProbeCount("group.term_claim_accepted");
  EXPECT_EQ(reader.Get("key"), "new");
  EXPECT_GT(world.GetProbeCount("group.term_claim_accepted"), claim_count);
  EXPECT_EQ(world.GetProbeCount("client.term_check_failed"), 0);
}

TEST_F(LeaderReadTest, ClaimOfTwoFollowersCountsOnlyIfEachFormsAQuorum) {
  const NodeId first = cluster.node_id(replicas[1]);
  const NodeId second = cluster.node_id(replicas[2]);
  const auto is_accepted = [&](NodeId follower, NodeId alternate) {
    Replica& leader = cluster.FindLeader("key")->replica();
    const std::uint64_t claim_count = world.GetProbeCount("group.term_claim_accepted");
    const BarrierOptions options{seconds(1),
                                 TermClaim{follower, leader.GetRoute().term, alternate}};
    EXPECT_TRUE(AwaitResult<Status>(world, [&](auto done) {
                  leader.StartReadBarrier({KeyRange::All()}, options, done);
                }).ok());
    return world.GetProbeCount("group.term_claim_accepted") > claim_count;
  };
  EXPECT_TRUE(is_accepted(first, second));
  EXPECT_FALSE(is_accepted(first, NodeId{1}));
  EXPECT_FALSE(is_accepted(NodeId{1}, second));
}

// Placement soon moves a bucket that is being read, so each pause starts from the same state.
TEST(LeaderReadPauseTest, EachPausedReplicaCostsAtMostOneHedge) {
  std::uint64_t total_hedge_count = 0;
  for (std::size_t replica_index = 0; replica_index < 3; ++replica_index) {
    LeaderReadScenario scenario;
    // A follower that has not learned of the write's commit can answer only after an election.
    ASSERT_TRUE(scenario.cluster.CheckReplicasAgree().ok());
    scenario.cluster.machine(scenario.replicas.at(replica_index)).Pause();
    for (int round = 0; round < 20; ++round) EXPECT_EQ(scenario.reader.Get("key"), "old");
    const std::uint64_t hedge_count = scenario.reader.core().GetStats().hedges;
    EXPECT_LE(hedge_count, 1);
    total_hedge_count += hedge_count;
  }
  EXPECT_EQ(total_hedge_count, 2);  // For the leader and the checked follower.
}

}  // namespace
}  // namespace rpstore
