// Hedges of reads that are a few milliseconds late, takeovers of stripes, and their budget.

#include <gtest/gtest.h>

#include <vector>

#include "client/context.h"
#include "client/node_health.h"
#include "client/scan/early_hedge_budget.h"
#include "unit/client/scan_checks.h"

namespace rpstore {
namespace {

using Exchange = MockCluster::ScanExchange;
using std::chrono::milliseconds;

// The results of `small_options` and of a whole scan have 5 kB and 3 MB. Node 0 leads.
class EarlyHedgeTest : public testing::Test {
 protected:
  EarlyHedgeTest() {
    cluster.AddRecords(3000, 1000);
    for (int round = 0; round < 40; ++round) ExpectExactScan(cluster, small_options);
    ExpectExactScan(cluster, {.to = MakeKey(100)});  // Shows that the link is fast.
  }

  ScanStats MeasureScan(const ScanOptions& options = {}) {
    const ScanResult result = cluster.Scan(options).value();
    EXPECT_EQ(CopyRecords(result), cluster.ListExpectedRecords(options));
    return result.stats;
  }

  void SetBandwidth(std::size_t machine_index, double megabits_per_second) {
    cluster.world.machine(machine_index).network_interface().SetBandwidth(megabits_per_second);
  }

  const ScanOptions small_options{.to = MakeKey(5)};
  MockCluster cluster;
};

TEST_F(EarlyHedgeTest, ShortStallOfTheLeaderIsHiddenAndNamedToTheFollower) {
  std::uint64_t silent_node = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    if (exchange.node_index == 0) exchange.delay = milliseconds(8);
    silent_node = exchange.request.silent_node();
  };
  const ScanStats stats = MeasureScan(small_options);
  EXPECT_LT(stats.elapsed, milliseconds(4));
  EXPECT_EQ(stats.hedges, 1);
  EXPECT_NE(silent_node, 0);
}

TEST_F(EarlyHedgeTest, FollowerThatWasSlowStillGetsTheTermCheck) {
  const ScanOptions get_options{MakeKey(1), MakeKey(1) + '\0'};
  for (const std::size_t follower : {1, 2}) {
    cluster.world.machine(follower).Pause();
    ExpectExactScan(cluster, get_options);
    int claim_count = 0;
    cluster.scan_hook = [&](Exchange& exchange) {
      claim_count = exchange.request.term_claims_size();
    };
    ExpectExactScan(cluster, small_options);
    EXPECT_EQ(claim_count, 2);
    cluster.scan_hook = [](Exchange&) {};
    cluster.world.machine(follower).Resume();
    cluster.world.RunFor(milliseconds(10));
  }
  EXPECT_GT(cluster.client->GetStats().hedges, 0);
}

TEST_F(EarlyHedgeTest, SaturatedRepliesDrainTheBudgetAndRefusedHedgesAreCounted) {
  cluster.scan_hook = [](Exchange& exchange) {
    exchange.reply.mutable_header()->set_busy_percent(100);
  };
  for (int round = 0; round < 100; ++round) ExpectExactScan(cluster, small_options);
  cluster.world.RunFor(client::NodeHealth::kAvoidanceTime);  // Forgets the load samples.
  cluster.scan_hook = [](Exchange& exchange) { exchange.delay = milliseconds(6); };
  const ScanStats stats = MeasureScan(small_options);
  EXPECT_EQ(stats.hedges, 0);
  EXPECT_EQ(stats.refused_hedges, 1);
  EXPECT_EQ(cluster.client->GetStats().refused_hedges, 1);
}

TEST_F(EarlyHedgeTest, RequestsThatQueueAtASaturatedGroupAreNotRetried) {
  constexpr int kScanCount = 60;
  Duration delay{};
  cluster.term_check_busy_percent = 100;
  cluster.scan_hook = [&](Exchange& exchange) {
    exchange.reply.mutable_header()->set_busy_percent(100);
    exchange.delay = delay;
  };
  for (int round = 0; round < 10; ++round) ExpectExactScan(cluster, small_options);
  delay = milliseconds(800);
  int success_count = 0;
  for (int index = 0; index < kScanCount; ++index) {
    cluster.client->Scan(
        small_options, [&](const Result<ScanResult>& result) { success_count += result ? 1 : 0; });
  }
  cluster.world.RunFor(milliseconds(900));
  EXPECT_EQ(success_count, kScanCount);
  EXPECT_GT(cluster.client->GetStats().refused_hedges, 0);
  EXPECT_EQ(cluster.client->GetStats().retries, 0);
}

TEST_F(EarlyHedgeTest, BusyReplicasGetHedgesLater) {
  cluster.term_check_busy_percent = 75;
  ExpectExactScan(cluster, small_options);
  cluster.scan_hook = [](Exchange& exchange) {
    if (exchange.node_index == 0) exchange.delay = milliseconds(100);
  };
  const ScanStats stats = MeasureScan(small_options);
  EXPECT_GT(stats.elapsed, milliseconds(6));
  EXPECT_LT(stats.elapsed, milliseconds(9));
}

TEST_F(EarlyHedgeTest, HedgeOfAFirstRequestAsksForFewBytesAndItsRemainderFollowsAtOnce) {
  std::vector<std::uint64_t> max_bytes;
  cluster.scan_hook = [&](Exchange& exchange) {
    if (exchange.node_index == 0) exchange.delay = milliseconds(100);
    max_bytes.push_back(exchange.request.max_bytes());
  };
  EXPECT_LT(MeasureScan({.to = MakeKey(300)}).elapsed, milliseconds(6));
  EXPECT_EQ(max_bytes, (std::vector<std::uint64_t>{768 << 10, 64 << 10, 768 << 10}));
}

TEST_F(EarlyHedgeTest, OtherReplicasRepeatTheStripesOfAStalledOne) {
  cluster.scan_hook = [](Exchange& exchange) {
    if (exchange.node_index == 1) exchange.delay = milliseconds(100);
  };
  const ScanStats stats = MeasureScan();
  EXPECT_EQ(stats.hedges, 2);
  EXPECT_LT(stats.elapsed, milliseconds(12));
}

// The slow replica is never silent, and needs 28 ms for each stripe, after 7 ms for the first
// reply.
TEST_F(EarlyHedgeTest, IdleReplicasTakeOverFromOneWithASlowLink) {
  for (const std::size_t node_index : {0, 1, 2}) SetBandwidth(node_index, 1000);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(MeasureScan().hedges, 0);
    cluster.world.RunFor(milliseconds(100));
  }
  SetBandwidth(1, 150);
  const ScanStats stats = MeasureScan();
  EXPECT_GT(cluster.world.GetProbeCount("client.scan_hedged_early"), 0);
  EXPECT_LT(stats.elapsed, milliseconds(28));
}

TEST_F(EarlyHedgeTest, NoStripeIsRepeatedWhileTheClientsLinkIsTheLimit) {
  SetBandwidth(MockCluster::kNodeCount, 700);
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(MeasureScan().hedges, 0);
    cluster.world.RunFor(milliseconds(100));
  }
}

TEST_F(EarlyHedgeTest, StripesNameTheReadPositionOfTheirGroupInsteadOfTermClaims) {
  int stripe_count = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    for (const std::uint64_t group : {2, 1}) {
      wire::ReadPosition& position = *exchange.reply.add_read_positions();
      position.set_group(group);
      position.set_index(100 * group);
    }
    const bool is_stripe = exchange.request.stripe_bytes() == 0;
    stripe_count += is_stripe ? 1 : 0;
    EXPECT_EQ(exchange.request.read_position().index(), is_stripe ? 100 : 0);
    EXPECT_EQ(exchange.request.term_claims().empty(), is_stripe);
  };
  for (int round = 0; round < 2; ++round) ExpectExactScan(cluster);
  EXPECT_GE(stripe_count, 10);
}

// Returns how many hedges 1,000 replies of 400 kB pay for, after earlier ones with spare capacity.
int CountAffordableHedges(std::uint32_t busy_percent, Duration latency) {
  constexpr std::size_t kReplyBytes = 400'000;
  constexpr Duration kInterval = milliseconds(10);
  client::EarlyHedgeBudget budget;
  TimePoint now;
  for (int index = 0; index < 100; ++index, now += kInterval)
    budget.RecordReply(now, now + milliseconds(1), kReplyBytes, 0);
  int hedge_count = 0;
  for (int index = 0; index < 1200; ++index, now += kInterval) {
    budget.RecordReply(now, now + latency, kReplyBytes, busy_percent);
    for (; budget.TryWithdraw(); hedge_count += index < 200 ? 0 : 1)
      budget.ChargeDuplicate(kReplyBytes);
  }
  return hedge_count;
}

TEST(EarlyHedgeBudgetTest, ShareIsAHalfWithSpareCapacityAndZeroAtSaturation) {
  EXPECT_NEAR(CountAffordableHedges(60, milliseconds(2)), 500, 2);
  EXPECT_NEAR(CountAffordableHedges(75, milliseconds(2)), 250, 2);
  EXPECT_EQ(CountAffordableHedges(85, milliseconds(2)), 0);
  EXPECT_EQ(CountAffordableHedges(60, milliseconds(30)), 0);  // The link is never idle.
}

TEST(ReadableLeaderTest, SlowLeaderOfASaturatedGroupIsReadWhileItAnswers) {
  for (const std::uint32_t follower_busy_percent : {50, 98}) {
    SimulatedWorld world(1);
    const ClientOptions options{.seeds = {"seed:7000"}};
    client::Context context(world.AddMachine().StartProcess(), options);
    const GroupRoute route{.group = GroupId{1},
                           .version = 1,
                           .members = {{NodeId{1}, "node1:7000"},
                                       {NodeId{2}, "node2:7000"},
                                       {NodeId{3}, "node3:7000"}},
                           .leader = NodeId{1},
                           .term = Term{1}};
    context.view.MergeRoute(route);
    for (const Peer& member : route.members) {
      wire::ReplyHeader header;
      header.set_busy_percent(member.id == route.leader ? 100 : follower_busy_percent);
      context.reads.replicas.RecordLoad(member.id, header);
    }
    const Peer& leader = route.members[0];
    context.health.SuspectNode(leader, client::Suspicion::kSlow);
    EXPECT_EQ(context.reads.replicas.FindReadableLeader(route.group) != nullptr,
              follower_busy_percent == 98);
    world.RunFor(milliseconds(250));
    EXPECT_EQ(context.reads.replicas.FindReadableLeader(route.group), nullptr);
  }
}

TEST(BackloggedGroupTest, LaterScansOfASaturatedGroupAreNeitherHedgedNorRetried) {
  MockCluster cluster;
  cluster.AddRecords(10);
  Duration delay{};
  int request_count = 0;
  cluster.scan_hook = [&](MockCluster::ScanExchange& exchange) {
    ++request_count;
    exchange.reply.mutable_header()->set_busy_percent(100);
    exchange.delay = delay;
  };
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(cluster.Scan({}));
  delay = milliseconds(2000);
  int success_count = 0;
  const auto start_scan = [&] {
    cluster.client->Scan(
        {}, [&](const Result<ScanResult>& result) { success_count += result ? 1 : 0; });
  };
  start_scan();
  cluster.world.RunFor(milliseconds(700));  // The scan has asked every replica.
  request_count = 0;
  for (int count = 0; count < 5; ++count) start_scan();
  cluster.world.RunFor(milliseconds(1200));
  EXPECT_EQ(request_count, 5);
  cluster.world.RunFor(milliseconds(3000));
  EXPECT_EQ(success_count, 6);
}

TEST(LateAnswerTest, NodeIsAvoidedForLongerAfterEachSeparateStall) {
  SimulatedWorld world(1);
  const Runtime& runtime = world.AddMachine().StartProcess();
  client::NodeHealth health(runtime);
  const Peer peer{NodeId{1}, "node:1"};
  const auto measure_avoidance = [&] {
    const TimePoint send_time = runtime.Now();
    health.SuspectNode(peer, client::Suspicion::kSlow);
    world.RunFor(milliseconds(20));
    for (int request = 0; request < 3; ++request) health.RecordLateAnswer(peer, send_time);
    int avoidance_ms = 0;
    for (; health.GetSuspicion(peer) != client::Suspicion::kNone; avoidance_ms += 10)
      world.RunFor(milliseconds(10));
    return avoidance_ms;
  };
  for (const int expected_ms : {0, 80, 320, 1280, 3000, 3000, 3000})
    EXPECT_NEAR(measure_avoidance(), expected_ms, 10);
  health.RecordPromptAnswer(peer);
  EXPECT_EQ(measure_avoidance(), 0);
}

}  // namespace
}  // namespace rpstore
