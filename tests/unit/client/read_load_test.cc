// What bounds the load that reads cause: the read budget, hedge tokens, pings and limits.

#include <gtest/gtest.h>

#include <set>

#include "routing/wire_conversion.h"
#include "unit/client/scan_checks.h"

namespace rpstore {
namespace {

using Exchange = MockCluster::ScanExchange;
using std::chrono::milliseconds;
using std::chrono::seconds;

// A whole scan has 2 MB, which is also the budget for large scans. Every reply takes 5 ms.
class ReadBudgetTest : public testing::Test {
 protected:
  ReadBudgetTest() {
    cluster.AddRecords(200, 10'000);
    ExpectExactScan(cluster);
    cluster.scan_hook = [](Exchange& exchange) { exchange.delay = milliseconds(5); };
  }

  void StartScans(int count, const ScanOptions& options = {}) {
    for (pending_count += count; count > 0; --count) {
      cluster.client->Scan(options, [this](const Result<ScanResult>& result) {
        --pending_count;
        ++counts_by_code[result ? StatusCode::kOk : result.error().code()];
        EXPECT_TRUE(!result || result->records.size() == 200);
      });
    }
  }

  MockCluster cluster{1, {.timeout = seconds(1), .read_budget_bytes = 4 << 20}};
  int pending_count = 0;
  std::map<StatusCode, int> counts_by_code;
};

TEST_F(ReadBudgetTest, BurstOfLargeScansHoldsFewResultsAndDelaysNoSmallScan) {
  std::int64_t stripe_bytes = 0;
  std::int64_t max_undelivered_bytes = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    exchange.delay = milliseconds(5);
    if (exchange.request.stripe_bytes() != 0) return;
    for (const Slice& block : exchange.blocks.front())
      stripe_bytes += static_cast<std::int64_t>(block.size());
    max_undelivered_bytes =
        std::max(max_undelivered_bytes,
                 stripe_bytes - std::int64_t{2'000'000} * counts_by_code[StatusCode::kOk]);
  };
  StartScans(60);
  cluster.world.RunFor(milliseconds(20));
  EXPECT_LT(cluster.Scan({.to = MakeKey(3)}).value().stats.elapsed, milliseconds(10));
  EXPECT_GT(pending_count, 40);
  ASSERT_TRUE(cluster.world.RunUntil([&] { return pending_count == 0; }));
  EXPECT_EQ(counts_by_code[StatusCode::kOk], 60);
  EXPECT_LT(max_undelivered_bytes, 10'000'000);
}

TEST_F(ReadBudgetTest, LastingOverloadRefusesTheExcessAndKeepsTheThroughput) {
  std::vector<int> success_counts;  // Of each half second.
  for (int step = 1; step <= 100; ++step) {
    StartScans(20);
    cluster.world.RunFor(milliseconds(20));
    if (step % 25 == 0) success_counts.push_back(std::exchange(counts_by_code[StatusCode::kOk], 0));
  }
  EXPECT_GE(success_counts.back(), success_counts.front() * 9 / 10);
  EXPECT_GT(counts_by_code[StatusCode::kOverloaded], 500);
  EXPECT_EQ(counts_by_code[StatusCode::kUnavailable], 0);
}

TEST_F(ReadBudgetTest, BurstBeyondTheCapacityFailsNoScanThatStartsAfterItsTimeout) {
  // Each call lasts one timeout, and returns how many of its 25 large scans and the earlier ones
  // succeeded.
  const auto run_steady_load = [&] {
    for (int step = 0; step < 25; ++step) {
      StartScans(1);
      const TimePoint start_time = cluster.world.Now();
      EXPECT_TRUE(cluster.Scan({.to = MakeKey(3)}).has_value());
      cluster.world.RunFor(start_time + milliseconds(40) - cluster.world.Now());
    }
    return std::exchange(counts_by_code[StatusCode::kOk], 0);
  };
  ASSERT_EQ(run_steady_load(), 25);
  StartScans(1500);
  EXPECT_GT(run_steady_load(), 50);
  const int refused_count = counts_by_code[StatusCode::kOverloaded];
  EXPECT_GT(refused_count, 1000);
  EXPECT_GE(run_steady_load(), 25);
  EXPECT_EQ(pending_count, 0);
  EXPECT_EQ(counts_by_code[StatusCode::kOverloaded], refused_count);
  EXPECT_EQ(counts_by_code[StatusCode::kUnavailable], 0);
}

// A reply takes longer than the sixteenth of the timeout that an admitted scan has at least.
TEST_F(ReadBudgetTest, ScanThatIsAdmittedTooLateIsOverloaded) {
  cluster.scan_hook = [](Exchange& exchange) { exchange.delay = milliseconds(80); };
  StartScans(100);
  ASSERT_TRUE(cluster.world.RunUntil([&] { return pending_count == 0; }));
  EXPECT_GT(counts_by_code[StatusCode::kOk], 0);
  EXPECT_GT(counts_by_code[StatusCode::kOverloaded], 0);
  EXPECT_EQ(counts_by_code[StatusCode::kUnavailable], 0);
}

TEST_F(ReadBudgetTest, ScansOfAnUnreachableRangeLeaveTheBudgetToOthers) {
  cluster.AssignRange({MakeKey(100), GetEndKey()}, 4);
  ExpectExactScan(cluster);
  for (const int node : {3, 4, 5}) cluster.world.machine(node).Pause();
  StartScans(200, {.from = MakeKey(100)});
  cluster.world.RunFor(milliseconds(900));
  EXPECT_LT(cluster.Scan({.to = MakeKey(3)}).value().stats.elapsed, milliseconds(10));
}

TEST(SmallReadBudgetTest, OneRoundOfAWideScanStaysWithinTheBudget) {
  constexpr std::size_t kBudgetBytes = 1 << 20;
  MockCluster cluster(1, {.read_budget_bytes = kBudgetBytes});
  cluster.AddRecords(1200, 10'000);
  cluster.SpreadRecords(/*bucket_records=*/200);
  std::map<std::int64_t, std::size_t> requested_bytes;  // By the 5 ms in which they arrive.
  cluster.scan_hook = [&](Exchange& exchange) {
    exchange.delay = milliseconds(5);
    requested_bytes[cluster.world.Now().time_since_epoch() / milliseconds(5)] +=
        exchange.request.max_bytes();
  };
  for (int count = 0; count < 2; ++count) ExpectExactScan(cluster);
  for (const auto& [time, size_bytes] : requested_bytes) EXPECT_LE(size_bytes, kBudgetBytes);
}

// Each reply has one whole record, whatever its request's `max_bytes`.
TEST(SmallReadBudgetTest, RepliesWithLargeRecordsStayWithinTheBudget) {
  constexpr std::size_t kBudgetBytes = 1 << 20;
  MockCluster cluster(1, {.read_budget_bytes = kBudgetBytes});
  cluster.AddRecords(12, 500'000);
  cluster.SpreadRecords(/*bucket_records=*/1);
  ExpectExactScan(cluster);
  std::size_t pending_bytes = 0;  // Of the replies that are in flight.
  std::size_t max_pending_bytes = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    exchange.delay = milliseconds(5);
    std::size_t reply_bytes = 0;
    for (const std::vector<Slice>& blocks : exchange.blocks) {
      for (const Slice& block : blocks) reply_bytes += block.size();
    }
    pending_bytes += reply_bytes;
    max_pending_bytes = std::max(max_pending_bytes, pending_bytes);
    cluster.world.ScheduleAction(exchange.delay,
                                 [&, reply_bytes] { pending_bytes -= reply_bytes; });
  };
  ASSERT_EQ(cluster.Scan().value().stats.records, 12);
  EXPECT_LE(max_pending_bytes, kBudgetBytes);
}

TEST(HedgeBudgetTest, HedgesOfRequestsThatAreNeverAnsweredCostNothing) {
  MockCluster cluster;
  cluster.AddRecords(10);
  for (int round = 0; round < 10; ++round) ExpectExactScan(cluster);
  int request_count = 0;
  cluster.scan_hook = [&](Exchange& exchange) { exchange.drop_reply = request_count++ % 2 == 0; };
  for (int round = 0; round < 100; ++round)
    ASSERT_LT(cluster.Scan().value().stats.elapsed, milliseconds(15));
  EXPECT_EQ(cluster.client->GetStats().hedges, 100);
}

// The results take 2.9 s on the link.
TEST(HedgeBudgetTest, RepliesThatQueueOnTheClientsLinkAreNotRetried) {
  constexpr int kScanCount = 12;
  MockCluster cluster;
  cluster.AddRecords(300, 10'000);
  for (int round = 0; round < 10; ++round) ExpectExactScan(cluster);
  cluster.world.machine(MockCluster::kNodeCount).network_interface().SetBandwidth(100);
  int finished_count = 0;
  for (int index = 0; index < kScanCount; ++index) {
    cluster.client->Scan({}, [&](const Result<ScanResult>& result) {
      ++finished_count;
      EXPECT_TRUE(result) << result.error().ToString();
    });
  }
  ASSERT_TRUE(cluster.world.RunUntil([&] { return finished_count == kScanCount; }));
  EXPECT_EQ(cluster.client->GetStats().retries, 0);
}

TEST(HedgeBudgetTest, RetryWithoutATokenDoesNotWaitLongerWithALongTimeout) {
  MockCluster cluster(1, {.timeout = std::chrono::hours(1)});
  cluster.AddRecords(10);
  for (int round = 0; round < 10; ++round) ExpectExactScan(cluster);
  const TimePoint recovery_time = cluster.world.Now() + seconds(10);
  cluster.scan_hook = [&](Exchange& exchange) {
    exchange.drop_reply = cluster.world.Now() < recovery_time;
  };
  const ScanStats stats = cluster.Scan().value().stats;
  EXPECT_GT(stats.retries, 0);
  EXPECT_LT(stats.elapsed, seconds(11));
}

TEST(ReplicaChoiceTest, GetsTryTheOtherFollowerOnlyIfTheUsualOneIsBusy) {
  for (const std::uint32_t busy_percent : {0, 90}) {
    MockCluster cluster;
    cluster.AddRecords(10);
    cluster.term_check_busy_percent = busy_percent;
    std::set<std::uint64_t> followers;
    cluster.scan_hook = [&](Exchange& exchange) {
      for (const auto& claim : exchange.request.term_claims()) followers.insert(claim.follower());
    };
    for (int round = 0; round < 10; ++round)
      ExpectExactScan(cluster, {MakeKey(1), MakeKey(1) + '\0'});
    EXPECT_EQ(followers.size(), busy_percent == 0 ? 1 : 2);
  }
}

// The first reply to a new client names the owner of only the first bucket. It refuses the rest
// as one range, and has the bounds of the index pages as cut keys.
class NewClientScanTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kPageCount = 4;
  static constexpr int kRecordsPerPage = 100;
  static constexpr milliseconds kReplyDelay{5};

  NewClientScanTest() {
    cluster.AddRecords(kPageCount * kRecordsPerPage);
    cluster.SpreadRecords(1);
    cluster.scan_hook = [this](Exchange& exchange) {
      exchange.delay = kReplyDelay;
      if (exchange.request.header().epoch() != 0) return;
      miss_times.push_back(cluster.world.Now());
      miss_max_bytes.push_back(exchange.request.max_bytes());
      if (miss_times.size() == 1) RefuseAfterFirstPiece(exchange);
    };
    ExpectExactScan(cluster, {.reverse = GetParam()});
  }

  static void RefuseAfterFirstPiece(Exchange& exchange) {
    auto& pieces = *exchange.reply.mutable_pieces();
    pieces.DeleteSubrange(2, pieces.size() - 2);
    exchange.blocks.resize(2);
    auto& buckets = *exchange.reply.mutable_header()->mutable_adjustment()->mutable_buckets();
    buckets.DeleteSubrange(1, buckets.size() - 1);
    const KeyRange first = FromWire(pieces[0].range());
    ToWire(GetParam() ? KeyRange{"", first.low} : KeyRange{first.high, GetEndKey()},
           *pieces[1].mutable_range());
    exchange.FailPiece(1, ToInteger(StatusCode::kMisdirected));
    for (int page = 1; page < kPageCount; ++page)
      exchange.reply.add_cut_keys(MakeKey(page * kRecordsPerPage));
  }

  MockCluster cluster;
  std::vector<TimePoint> miss_times;
  std::vector<std::uint64_t> miss_max_bytes;
};

INSTANTIATE_TEST_SUITE_P(, NewClientScanTest, testing::Bool());

TEST_P(NewClientScanTest, IndexPagesOfARefusedRangeAreLookedUpInParallel) {
  EXPECT_LT(miss_times.at(kPageCount) - miss_times.at(1), kReplyDelay);
}

TEST_P(NewClientScanTest, LaterMissesRequestFewerBytes) {
  ASSERT_GT(miss_max_bytes.size(), kPageCount);
  EXPECT_EQ(miss_max_bytes.front(), 768 << 10);
  std::ranges::sort(miss_max_bytes, std::greater());
  for (std::size_t index = 1; index < miss_max_bytes.size(); ++index)
    EXPECT_EQ(miss_max_bytes[index], (64 << 10) / (index + 1));
}

TEST(ConnectionWarmerTest, RepeatedScansPingEachKnownNodeOncePerIntervalAndGetsPingNone) {
  MockCluster cluster;
  cluster.AddRecords(60);
  cluster.SpreadRecords(10);
  ExpectExactScan(cluster);
  const auto count_pings_after = [&](const ScanOptions& options) {
    for (int second = 0; second < 20; ++second) {
      ExpectExactScan(cluster, options);
      cluster.world.RunFor(seconds(1));
    }
    return cluster.world.GetProbeCount("client.node_pinged");
  };
  EXPECT_EQ(count_pings_after({MakeKey(1), MakeKey(1) + '\0'}), 0);
  for (std::size_t round = 1; round <= 5; ++round)
    EXPECT_EQ(count_pings_after({.limit = 1}), round * MockCluster::kNodeCount);
  EXPECT_EQ(cluster.client->GetStats().connections, MockCluster::kNodeCount);
}

TEST(LimitedScanTest, RequestLimitGrowsWhileRepliesHoldOnlyErasedRecords) {
  MockCluster cluster;
  cluster.AddRecords(4000);
  cluster.scan_hook = [](Exchange& exchange) { exchange.FailPiece(0, ToInteger(StatusCode::kOk)); };
  const ScanStats stats = cluster.Scan({.limit = 1}).value().stats;
  EXPECT_EQ(stats.records, 0);
  EXPECT_EQ(stats.requests, 3);
}

}  // namespace
}  // namespace rpstore
