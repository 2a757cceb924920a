#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "protocol/frame.h"
#include "routing/wire_conversion.h"
#include "rpstore/limits.h"
#include "unit/client/scan_checks.h"

namespace rpstore {
namespace {

using Exchange = MockCluster::ScanExchange;
using std::chrono::milliseconds;
using testing::HasSubstr;

void FailPiecesWithKey(MockCluster& cluster, const std::string& key, std::uint32_t code) {
  cluster.scan_hook = [key, code](Exchange& exchange) {
    for (int index = 0; index < exchange.reply.pieces_size(); ++index) {
      if (FromWire(exchange.reply.pieces(index).range()).Contains(key)) {
        exchange.FailPiece(index, code);
      }
    }
  };
}

class ClientScanTest : public testing::Test {
 protected:
  ClientScanTest() {
    cluster.AddRecords(300);
    cluster.SpreadRecords(30);
  }

  MockCluster cluster;
};

TEST_F(ClientScanTest, NewClientIsForwardedOnceAndThenGoesDirect) {
  const ScanStats first = cluster.Scan().value().stats;
  EXPECT_GE(first.iams, 1);
  const ScanStats second = cluster.Scan({.from = MakeKey(45)}).value().stats;
  EXPECT_EQ(second.records, 255);
  EXPECT_EQ(second.buckets, 9);
  EXPECT_EQ(second.groups, 6);
  EXPECT_EQ(second.forwards, 0);
  EXPECT_EQ(second.iams, 0);
}

TEST_F(ClientScanTest, SendsOneRequestPerNodeForHundredsOfBuckets) {
  cluster.SpreadRecords(1);
  ExpectExactScan(cluster);
  std::multiset<std::size_t> nodes;
  cluster.scan_hook = [&](Exchange& exchange) { nodes.insert(exchange.node_index); };
  ExpectExactScan(cluster);
  for (const std::size_t node : nodes) EXPECT_EQ(nodes.count(node), 1);
}

TEST_F(ClientScanTest, SmallLimitReadsOnlyTheFirstBucket) {
  ExpectExactScan(cluster);
  int interval_count = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    interval_count += exchange.request.intervals_size();
  };
  ExpectExactScan(cluster, {.limit = 5, .reverse = true});
  EXPECT_EQ(interval_count, 1);
}

TEST_F(ClientScanTest, EmptyRangesAndLimitZeroSendNothing) {
  ExpectExactScan(cluster, {.from = MakeKey(30), .to = MakeKey(30)});
  ExpectExactScan(cluster, {.from = MakeKey(31), .to = MakeKey(30), .reverse = true});
  ExpectExactScan(cluster, {.limit = 0});
  EXPECT_EQ(cluster.client->GetStats().messages, 0);
}

TEST_F(ClientScanTest, BoundsMayBeLongerThanAnyKey) {
  for (const char byte : {'k', '\xff'}) {
    const std::string key(kMaxKeyBytes, byte);
    cluster.records[key] = "longest";
    ExpectExactScan(cluster, {.from = key, .to = key + std::string(5000, byte)});
    ExpectExactScan(cluster, {.from = key + '\0'});
    EXPECT_EQ(cluster.Await<Result<std::string>>([&](auto done) { cluster.client->Get(key, done); })
                  .value(),
              "longest");
  }
}

TEST_F(ClientScanTest, TransientAdjustmentsAreNotKept) {
  cluster.transient = true;
  ExpectExactScan(cluster);
  EXPECT_EQ(cluster.client->GetStats().image_entries, 0);
}

TEST(ClientScanFaultTest, ImageWithGapsAndReorderedDuplicatedAdjustmentsGivesExactResults) {
  std::uint64_t invalidation_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    MockCluster cluster(seed, {.max_image_entries = seed % 2 == 0 ? 3U : 1000U});
    cluster.AddRecords(300);
    std::vector<wire::ImageAdjustment> earlier_adjustments;
    cluster.scan_hook = [&](Exchange& exchange) {
      std::mt19937_64& random = cluster.world.random();
      wire::ImageAdjustment& adjustment = *exchange.reply.mutable_header()->mutable_adjustment();
      earlier_adjustments.push_back(adjustment);
      if (random() % 2 == 0) adjustment.Clear();
      adjustment.MergeFrom(earlier_adjustments[random() % earlier_adjustments.size()]);
      if (random() % 3 == 0) {
        cluster.AssignRange(DrawRange(cluster), 1 + random() % MockCluster::kNodeCount);
      }
    };
    for (int round = 0; round < 50; ++round) ExpectExactScan(cluster, DrawScanOptions(cluster));
    invalidation_count += cluster.world.GetProbeCount("client.image_entry_invalidated");
  }
  EXPECT_GT(invalidation_count, 0);
}

TEST(ClientScanFaultTest, NoErrorCodeAtAnyPieceReadsAsAShortResult) {
  constexpr std::uint32_t kUnknownCode = 256;  // Its low byte is that of ok.
  for (const std::uint32_t code :
       {1U, 2U, 3U, 4U, 5U, 6U, 7U, 8U, 9U, 10U, 11U, 12U, kUnknownCode}) {
    for (int bucket = 0; bucket < 4; ++bucket) {
      SCOPED_TRACE(fmt::format("code {} at bucket {}", code, bucket));
      MockCluster cluster;
      cluster.AddRecords(40);
      cluster.SpreadRecords(10);
      const std::string key = MakeKey(10 * bucket);
      FailPiecesWithKey(cluster, key, code);
      const auto is_explicit_failure =
          testing::AnyOf(StatusCode::kUnavailable, StatusCode::kOverloaded,
                         StatusCode::kInvalidArgument, StatusCode::kPermissionDenied);
      const Result<ScanResult> result = cluster.Scan({.reverse = bucket % 2 == 0});
      ASSERT_FALSE(result);
      EXPECT_THAT(result.error().code(), is_explicit_failure);
      const auto value =
          cluster.Await<Result<std::string>>([&](auto done) { cluster.client->Get(key, done); });
      ASSERT_FALSE(value);
      EXPECT_THAT(value.error().code(), is_explicit_failure);
      RecordList received;
      EXPECT_THAT(StreamRecords(cluster, {}, received).status.code(), is_explicit_failure);
    }
  }
}

TEST_F(ClientScanTest, TimeoutNamesTheMissingInterval) {
  FailPiecesWithKey(cluster, MakeKey(100), ToInteger(StatusCode::kUnavailable));
  EXPECT_THAT(cluster.Scan().error().message(),
              HasSubstr(R"(missing ["key000090", "key000120") )"));
}

TEST_F(ClientScanTest, StopRequestEndsAScanThatGetsNoReply) {
  cluster.scan_hook = [](Exchange& exchange) { exchange.drop_reply = true; };
  std::stop_source stop_source;
  std::optional<Status> status;
  cluster.client->Scan({.timeout = std::chrono::minutes(5), .stop_token = stop_source.get_token()},
                       [&](const Result<ScanResult>& result) { status = result.error(); });
  cluster.world.RunFor(std::chrono::minutes(1));
  ASSERT_FALSE(status);
  stop_source.request_stop();
  cluster.world.RunFor(std::chrono::milliseconds(1));
  EXPECT_THAT(status.value().message(), HasSubstr("was stopped"));
}

TEST_F(ClientScanTest, FailedStreamResumesWithoutGapOrRepeat) {
  for (const bool reverse : {false, true}) {
    const ScanOptions options{.limit = 250, .reverse = reverse};
    FailPiecesWithKey(cluster, MakeKey(100), ToInteger(StatusCode::kIoError));
    RecordList received;
    const ScanEnd failed = StreamRecords(cluster, options, received);
    ASSERT_EQ(failed.status.code(), StatusCode::kUnavailable);
    EXPECT_EQ(received.size(), reverse ? 180 : 90);
    cluster.scan_hook = [](Exchange&) {};
    const ScanEnd resumed = StreamRecords(cluster, failed.resume.value(), received);
    EXPECT_TRUE(resumed.status.ok());
    EXPECT_FALSE(resumed.resume);
    EXPECT_EQ(received, cluster.ListExpectedRecords(options));
  }
}

TEST_F(ClientScanTest, KeysWithoutATimeDoNotCountTowardsTheLimitOfAResumedStream) {
  RecordList expected;
  for (const int index : {10, 80, 150, 220}) {
    expected.emplace_back(EncodeKey(MakeKey(index), Timestamp{}, "id").value(), "value");
    cluster.records.insert(expected.back());
  }
  expected.pop_back();
  FailPiecesWithKey(cluster, MakeKey(100), ToInteger(StatusCode::kIoError));
  RecordList received;
  const ScanEnd failed = StreamRecords(cluster, {.limit = 3, .require_time = true}, received);
  ASSERT_EQ(failed.status.code(), StatusCode::kUnavailable);
  cluster.scan_hook = [](Exchange&) {};
  EXPECT_TRUE(StreamRecords(cluster, failed.resume.value(), received).status.ok());
  EXPECT_EQ(received, expected);
}

TEST(ClientScanFaultTest, DroppedDelayedAndDuplicatedPiecesGiveExactResults) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    MockCluster cluster(seed, {.timeout = std::chrono::seconds(30)});
    cluster.AddRecords(300);
    cluster.SpreadRecords(7);
    cluster.scan_hook = [&](Exchange& exchange) {
      std::mt19937_64& random = cluster.world.random();
      const int index = static_cast<int>(random() % exchange.blocks.size());
      if (random() % 2 == 0) {
        *exchange.reply.add_pieces() = wire::ScanPiece(exchange.reply.pieces(index));
        exchange.blocks.push_back(exchange.blocks[index]);
      }
      if (random() % 3 == 0) {
        exchange.reply.mutable_pieces()->DeleteSubrange(index, 1);
        exchange.blocks.erase(exchange.blocks.begin() + index);
      }
      exchange.drop_reply = random() % 8 == 0;
      if (random() % 4 == 0) exchange.delay = milliseconds(random() % 100);
    };
    for (int round = 0; round < 40; ++round) ExpectExactScan(cluster, DrawScanOptions(cluster));
    for (const char* probe :
         {"client.scan_hedged", "client.duplicate_piece", "client.gap_requested"}) {
      EXPECT_GT(cluster.world.GetProbeCount(probe), 0) << probe;
    }
  }
}

// The records end at key 299, but an empty bucket follows whose owner resets every connection.
TEST_F(ClientScanTest, BrokenConnectionAfterTheLastRecordFailsUnlessTheLimitIsReached) {
  cluster.AssignRange({"", MakeKey(300)}, 1);
  cluster.AssignRange({MakeKey(300), GetEndKey()}, 4);
  ExpectExactScan(cluster);
  int reset_count = 0;
  cluster.world.network().SetFrameFilter([&](auto&, auto&, const Slice& bytes) {
    const Frame frame = DecodeFrame(bytes).value();
    wire::ScanReply reply;
    const bool ends_range = frame.header.kind == FrameKind::kReply &&
                            reply.ParseFromString(std::string(frame.body.view())) &&
                            reply.pieces().rbegin()->range().high() == GetEndKey();
    reset_count += ends_range ? 1 : 0;
    return FrameFault{.reset_connection = ends_range};
  });
  EXPECT_EQ(cluster.Scan().error().code(), StatusCode::kUnavailable);
  EXPECT_EQ(cluster.Scan({.limit = 301}).error().code(), StatusCode::kUnavailable);
  ExpectExactScan(cluster, {.limit = 300});
  EXPECT_GT(reset_count, 0);
}

TEST_F(ClientScanTest, TruncatedAttachmentIsRetried) {
  int reply_count = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    if (++reply_count == 1) exchange.blocks.front().clear();
  };
  ExpectExactScan(cluster, {.to = MakeKey(30)});
  EXPECT_EQ(reply_count, 2);
}

TEST_F(ClientScanTest, PausedNodeIsHedgedOnceAndThenAvoided) {
  ExpectExactScan(cluster);
  cluster.world.machine(2).Pause();
  for (int round = 0; round < 50; ++round) ExpectExactScan(cluster);
  EXPECT_EQ(cluster.client->GetStats().hedges, 1);
}

TEST(ClientLeaderReadTest, LateTermCheckEndsTheSuspicionOfItsFollower) {
  MockCluster cluster;
  cluster.AddRecords(10);
  ExpectExactScan(cluster);
  for (const int follower : {1, 2}) cluster.world.machine(follower).Pause();
  ExpectExactScan(cluster);
  ASSERT_GT(cluster.client->GetStats().hedges, 0);
  for (const int follower : {1, 2}) cluster.world.machine(follower).Resume();
  cluster.world.RunFor(milliseconds(50));
  cluster.scan_hook = [](Exchange& exchange) {
    EXPECT_EQ(exchange.request.header().unresponsive_nodes_size(), 0);
  };
  ExpectExactScan(cluster);
}

TEST_F(ClientScanTest, ReplyForTwoGroupsIsDiscardedUnlessBothTermsAreConfirmed) {
  cluster.ElectLeader(2, 2);  // Node 2 also leads group 3.
  cluster.SpreadRecords(10);
  for (int round = 0; round < 8; ++round) ExpectExactScan(cluster);
  std::map<std::uint64_t, int> read_counts;  // By group.
  int claim_count = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    claim_count += exchange.request.term_claims_size();
    std::set<std::uint64_t> groups;
    for (const wire::ScanPiece& piece : exchange.reply.pieces()) groups.insert(piece.group());
    for (const std::uint64_t group : groups) ++read_counts[group];
  };
  ExpectExactScan(cluster);
  EXPECT_EQ(claim_count, 2 * 6);
  for (const std::uint64_t group : {2, 3}) {
    cluster.ElectLeader(group, 2);
    read_counts.clear();
    ExpectExactScan(cluster);
    EXPECT_EQ(read_counts,
              (std::map<std::uint64_t, int>{{1, 1}, {2, 2}, {3, 2}, {4, 1}, {5, 1}, {6, 1}}));
  }
}

TEST_F(ClientScanTest, LeaderReplyIsDiscardedIfTheFollowersMayHaveCommittedMore) {
  const ScanOptions options{.to = MakeKey(5)};
  for (int round = 0; round < 8; ++round) ExpectExactScan(cluster, options);
  int request_count = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    ++request_count;
    for (wire::ScanPiece& piece : *exchange.reply.mutable_pieces()) piece.set_applied_index(7);
  };
  cluster.min_applied_index = 7;
  ExpectExactScan(cluster, options);
  EXPECT_EQ(std::exchange(request_count, 0), 1);
  cluster.min_applied_index = 8;
  ExpectExactScan(cluster, options);
  EXPECT_EQ(request_count, 2);
}

TEST_F(ClientScanTest, HedgesToAnOverloadedGroupStayWithinTheBudget) {
  constexpr int kRoundCount = 300;
  constexpr int kFastScansPerRound = 5;
  ExpectExactScan(cluster);
  cluster.scan_hook = [](Exchange& exchange) {
    if (exchange.request.intervals(0).low().empty()) exchange.delay = milliseconds(60);
  };
  for (int round = 0; round < kRoundCount; ++round) {
    ExpectExactScan(cluster, {.to = MakeKey(30)});
    for (int index = 0; index < kFastScansPerRound; ++index) {
      ExpectExactScan(cluster, {MakeKey(90), MakeKey(120)});
    }
  }
  EXPECT_THAT(cluster.client->GetStats().hedges,
              testing::AllOf(testing::Gt(0), testing::Lt(kRoundCount * kFastScansPerRound / 10)));
}

TEST_F(ClientScanTest, SuccessfulHedgesDoNotExhaustTheBudget) {
  const ScanOptions options{.to = MakeKey(5)};
  for (int round = 0; round < 8; ++round) ExpectExactScan(cluster, options);
  bool delays_next_reply = false;
  cluster.scan_hook = [&](Exchange& exchange) {
    if (std::exchange(delays_next_reply, false)) exchange.delay = milliseconds(200);
  };
  constexpr int kRoundCount = 100;
  for (int round = 0; round < kRoundCount; ++round) {
    delays_next_reply = true;
    for (int index = 0; index < 8; ++index) ExpectExactScan(cluster, options);
  }
  EXPECT_EQ(cluster.client->GetStats().hedges, kRoundCount);
}

TEST(ClientLargeScanTest, StripesAndLaterScansAvoidABusyLeader) {
  MockCluster cluster;
  cluster.AddRecords(5000, 1000);
  ExpectExactScan(cluster, {.limit = 1});
  std::map<std::size_t, int> request_counts;
  cluster.scan_hook = [&](Exchange& exchange) {
    ++request_counts[exchange.node_index];
    if (exchange.node_index == 0) exchange.reply.mutable_header()->set_busy_percent(90);
  };
  ExpectExactScan(cluster);
  EXPECT_NEAR(request_counts[1], request_counts[2], 1);
  ExpectExactScan(cluster);
  EXPECT_EQ(request_counts[0], 1);
}

TEST(ClientLargeScanTest, OneBucketIsStripedOverItsThreeReplicas) {
  for (const bool reverse : {false, true}) {
    MockCluster cluster;
    cluster.AddRecords(5000, 1000);
    ExpectExactScan(cluster, {.limit = 1});
    std::set<std::size_t> nodes;
    cluster.scan_hook = [&](Exchange& exchange) { nodes.insert(exchange.node_index); };
    ExpectExactScan(cluster, {.reverse = reverse});
    EXPECT_THAT(nodes, testing::ElementsAre(0, 1, 2));
    ExpectExactScan(cluster, {.limit = 3333, .reverse = reverse});
  }
}

TEST(ClientLargeScanTest, CutKeysOfAHedgedRequestAreUsed) {
  MockCluster cluster;
  cluster.AddRecords(3000, 1000);
  for (int round = 0; round < 3; ++round) ExpectExactScan(cluster);
  int first_request_count = 0;
  cluster.scan_hook = [&](Exchange& exchange) {
    if (exchange.request.stripe_bytes() == 0) return;
    ++first_request_count;
    exchange.delay = milliseconds(15);
  };
  const ScanStats stats = cluster.Scan().value().stats;
  EXPECT_EQ(first_request_count, 2);
  EXPECT_EQ(stats.retries, 0);
  EXPECT_LT(stats.elapsed, milliseconds(25));
}

TEST(ClientLargeScanTest, PausedFollowerDelaysNoScanOfAnEstablishedClient) {
  for (const int follower : {1, 2}) {
    MockCluster cluster;
    cluster.AddRecords(3000, 1000);
    for (int round = 0; round < 8; ++round) ExpectExactScan(cluster, {.limit = 1});
    cluster.world.machine(follower).Pause();
    ExpectExactScan(cluster, {.limit = 10});
    ExpectExactScan(cluster);
    EXPECT_EQ(cluster.client->GetStats().hedges, 0);
  }
}

TEST(ClientLargeScanTest, StripesDoNotWaitForASilentFollowerThatSeemsLeastBusy) {
  MockCluster cluster;
  cluster.AddRecords(5000, 1000);
  for (int round = 0; round < 10; ++round) ExpectExactScan(cluster, {.limit = 1});
  cluster.world.machine(2).Pause();
  cluster.term_check_busy_percent = 90;
  cluster.scan_hook = [](Exchange& exchange) {
    exchange.reply.mutable_header()->set_busy_percent(90);
  };
  const TimePoint start_time = cluster.world.Now();
  ExpectExactScan(cluster);
  EXPECT_LT(cluster.world.Now() - start_time, milliseconds(500));
}

// The first 60 bytes include the header's keys, by which the client skips blocks.
TEST(ClientLargeScanTest, CorruptBlockIsReportedAndReadFromAnotherReplica) {
  MockCluster cluster;
  cluster.AddRecords(600, 1000);
  ExpectExactScan(cluster);
  for (std::size_t offset = 0; offset < 60; ++offset) {
    for (const std::size_t block_index : {7, 8, 9}) {
      std::optional<std::size_t> corrupt_node;
      cluster.scan_hook = [&](Exchange& exchange) {
        EXPECT_NE(corrupt_node, exchange.node_index);
        if (corrupt_node) return;
        corrupt_node = exchange.node_index;
        std::string bytes(exchange.blocks[0].at(block_index).view());
        bytes[offset] = static_cast<char>(bytes[offset] ^ (offset % 2 == 0 ? 0x40 : 0x10));
        exchange.blocks[0][block_index] = Slice(std::move(bytes));
      };
      const auto earlier_counts = cluster.world.probe_counts();
      ExpectExactScan(cluster);
      cluster.world.RunFor(milliseconds(5));
      const std::string probe = fmt::format("corruption_reported_to_machine{}", *corrupt_node);
      EXPECT_GT(cluster.world.GetProbeCount(probe),
                earlier_counts.contains(probe) ? earlier_counts.at(probe) : 0);
    }
  }
}

TEST(ClientLargeScanTest, StalledConsumerBoundsPrefetchAndDoesNotTimeOut) {
  MockCluster cluster;
  cluster.AddRecords(1500, 100'000);
  Callback<bool> resume_scan;
  std::size_t delivered_count = 0;
  std::optional<ScanEnd> end;
  cluster.client->ScanStream(
      {},
      [&](const ScanResult& batch, Callback<bool> resume) {
        delivered_count += batch.records.size();
        resume_scan = std::move(resume);
      },
      [&](ScanEnd result) { end = std::move(result); });
  cluster.world.RunFor(std::chrono::minutes(1));
  ASSERT_FALSE(end);
  EXPECT_LT(cluster.client->GetStats().wire_bytes, 50'000'000);

  resume_scan(false);
  ASSERT_TRUE(cluster.world.RunUntil([&] { return end.has_value(); }));
  EXPECT_TRUE(end->status.ok());
  EXPECT_EQ(cluster.records.lower_bound(end->resume.value().from)->first, MakeKey(delivered_count));
}

void ExpectConcurrentWideScansComplete(const ClientOptions& options,
                                       std::size_t min_delayed_count) {
  constexpr std::size_t kScanCount = 20;
  MockCluster cluster(1, options);
  cluster.AddRecords(1000);
  cluster.SpreadRecords(2);
  ASSERT_TRUE(cluster.Scan());
  std::vector<Result<ScanResult>> results;
  for (std::size_t index = 0; index < kScanCount; ++index) {
    cluster.client->Scan({},
                         [&](Result<ScanResult> result) { results.push_back(std::move(result)); });
  }
  EXPECT_GE(cluster.world.GetProbeCount("client.scan_delayed"), min_delayed_count);
  ASSERT_TRUE(cluster.world.RunUntil([&] { return results.size() == kScanCount; }));
  for (const auto& result : results)
    EXPECT_EQ(CopyRecords(result.value()), cluster.ListExpectedRecords({}));
}

TEST(ClientLargeScanTest, ConcurrentWideScansCompleteWithTheDefaultBudget) {
  ExpectConcurrentWideScansComplete({}, /*min_delayed_count=*/0);
}

TEST(ClientLargeScanTest, ConcurrentWideScansWaitForTheBudgetAndAllComplete) {
  ExpectConcurrentWideScansComplete({.read_budget_bytes = 2 << 20}, /*min_delayed_count=*/11);
}

}  // namespace
}  // namespace rpstore
