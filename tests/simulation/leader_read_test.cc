// Reads for which the client, not the leader, asks a follower for its term.

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "routing/wire_conversion.h"
#include "simulation/harness/route_load.h"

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

TEST_F(LeaderReadTest, StripesNeedNoMessageBetweenTheReplicas) {
  constexpr int kRecordCount = 30;
  for (int index = 0; index < kRecordCount; ++index) {
    std::string value(100'000, '\0');
    std::ranges::generate(value, std::minstd_rand(index + 1));
    ASSERT_TRUE(writer.Put(fmt::format("key{:02}", index), value).ok());
  }
  world.RunFor(seconds(1));
  ASSERT_TRUE(reader.Scan());
  for (const std::size_t index : {0, 1, 2})
    world.network().CutLink(cluster.machine(index), cluster.machine((index + 1) % 3));
  const std::uint64_t reached_count = world.GetProbeCount("group.read_position_reached");
  const ScanStats stats = reader.Scan().value().stats;
  EXPECT_EQ(stats.records, 1 + kRecordCount);
  EXPECT_EQ(stats.hedges + stats.retries, 0);
  EXPECT_GE(world.GetProbeCount("group.read_position_reached") - reached_count, 6);
}

TEST_F(LeaderReadTest, ReplyOfAFormerLeaderThatRanABarrierIsUsed) {
  const NodeId successor = cluster.node(replicas[1])->context().membership.self().peer.id;
  cluster.FindLeader("key")->replica().TransferLeadership(successor);
  world.RunFor(milliseconds(100));
  ASSERT_EQ(cluster.FindReplicaNodes("key").front(), replicas[1]);
  const ScanStats stats = reader.Scan().value().stats;
  EXPECT_EQ(stats.records, 1);
  EXPECT_EQ(stats.requests, 1);
  EXPECT_GT(world.GetProbeCount("client.term_check_failed"), 0);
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

TEST_F(LeaderReadTest, ClaimOfAClientThatComparesNoVerificationGetsABarrier) {
  const Replica& leader = cluster.FindLeader("key")->replica();
  wire::ScanRequest request;
  request.mutable_header()->set_epoch(1);
  ToWire(KeyRange::ForKey("key"), *request.add_intervals());
  wire::TermClaim& claim = *request.add_term_claims();
  claim.set_group(ToInteger(leader.group()));
  claim.set_follower(ToInteger(cluster.node_id(replicas[1])));
  claim.set_term(ToInteger(leader.GetRoute().term));
  for (const bool compares_verification : {false, true}) {
    claim.set_compares_verification(compares_verification);
    const std::uint64_t claim_count = world.GetProbeCount("group.term_claim_accepted");
    const auto incoming = AwaitResult<Result<Incoming>>(world, [&](auto done) {
      cluster.node(replicas[1])
          ->context()
          .transport.Call(cluster.node(replicas[0])->context().membership.self().peer,
                          MessageType::kScan, request, {}, seconds(1), done);
    });
    wire::ScanReply reply;
    ASSERT_TRUE(incoming && incoming->ParseBody(reply));
    EXPECT_EQ(reply.pieces().at(0).code(), 0);
    EXPECT_EQ(world.GetProbeCount("group.term_claim_accepted") > claim_count,
              compares_verification);
  }
}

// A follower keeps running, cut off from the nodes, while a copy of it deposes the leader. The
// reader still reaches that follower and the deposed leader, which agree on the term.
TEST(LeaderReadCopyTest, ConfirmationOfASupersededFollowerIsDiscarded) {
  std::uint64_t superseded_count = 0;
  for (const std::size_t follower_rank : {1, 2}) {
    LeaderReadScenario scenario;
    SimCluster& cluster = scenario.cluster;
    SimulatedNetwork& network = scenario.world.network();
    SimulatedMachine& leader = cluster.machine(scenario.replicas[0]);
    SimulatedMachine& original = cluster.machine(scenario.replicas[follower_rank]);
    SimulatedMachine& other = cluster.machine(scenario.replicas[3 - follower_rank]);
    const std::size_t copy_index = cluster.AddNode();
    SimulatedMachine& copy = cluster.machine(copy_index);
    copy.CutPower();
    copy.disk().RestoreImage(original.disk().CopyImage());
    for (const auto* peer : {&leader, &other, &copy}) network.CutLink(original, *peer);
    const Replica& replica = cluster.FindLeader("key")->replica();
    const NodeId follower = cluster.node_id(scenario.replicas[follower_rank]);
    const Verification verification = replica.GetVerificationRecord(follower);
    ASSERT_TRUE(cluster.StartNode(copy_index).ok());
    // Seconds later, balancing could have given the leadership to the copy, which leads no group.
    ASSERT_TRUE(scenario.world.RunUntil(
        [&] { return verification.IsSupersededBy(replica.GetVerificationRecord(follower)); }));
    scenario.world.RunFor(milliseconds(200));
    ASSERT_TRUE(replica.IsLeader());

    leader.Pause();
    for (const auto* peer : {&other, &copy}) network.CutLink(leader, *peer);
    ASSERT_TRUE(scenario.writer.Put("key", "new").ok());
    leader.Resume();
    EXPECT_EQ(scenario.reader.Get("key"), "new");
    superseded_count += scenario.world.GetProbeCount("client.confirmation_superseded");
  }
  EXPECT_GT(superseded_count, 0);
}

// Placement soon moves a bucket that is being read, so each pause starts from the same state.
// A read needs that connection as soon as the leader stalls.
TEST(FollowerConnectionTest, LoadedFollowersStayConnectedToEachOther) {
  SimCluster cluster({.seed = 3, .node_count = 30, .settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(seconds(20));
  RouteLoad load(cluster, /*inserts_per_second=*/20, /*route_count=*/1);
  cluster.world().RunFor(seconds(80));
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes("R0/");
  ASSERT_EQ(replicas.size(), 3);
  for (const std::size_t rank : {1, 2}) {
    const Peer other = cluster.node(replicas[3 - rank])->context().membership.self().peer;
    EXPECT_TRUE(cluster.node(replicas[rank])->context().transport.GetHandshakeTime(other)) << rank;
  }
  load.Stop();
}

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
