// Scans of ranges whose hash slots belong to several groups.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "client/scan/sibling_merge.h"
#include "routing/wire_conversion.h"
#include "unit/client/scan_checks.h"

namespace rpstore {
namespace {

using Exchange = MockCluster::ScanExchange;

SlotMask GetQuarter(int index) { return SlotMask(std::uint64_t{0xffff} << (16 * index)); }

// Records 100 to 499 of 600 are spread over groups 2 to 5.
class SpreadScanTest : public testing::Test {
 protected:
  SpreadScanTest() {
    cluster.AddRecords(600);
    for (int index = 0; index < 4; ++index)
      cluster.AssignRange({MakeKey(100), MakeKey(500)}, 2 + index, GetQuarter(index));
  }

  void FailPiecesOfGroup(std::uint64_t group) {
    cluster.scan_hook = [group](Exchange& exchange) {
      for (int index = 0; index < exchange.reply.pieces_size(); ++index) {
        if (exchange.reply.pieces(index).group() == group)
          exchange.FailPiece(index, ToInteger(StatusCode::kUnavailable));
      }
    };
  }

  MockCluster cluster;
};

TEST_F(SpreadScanTest, ReplyOfOneSiblingDoesNotCompleteTheRange) {
  for (const bool reverse : {false, true}) ExpectExactScan(cluster, {.reverse = reverse});
  const ScanStats stats = cluster.Scan({MakeKey(200), MakeKey(300)}).value().stats;
  EXPECT_EQ(stats.records, 100);
  EXPECT_EQ(stats.buckets, 4);
  EXPECT_EQ(stats.requests, 4);
  FailPiecesOfGroup(3);
  EXPECT_THAT(cluster.Scan().error().message(),
              testing::HasSubstr(
                  "missing " + KeyRegion{{MakeKey(100), MakeKey(500)}, GetQuarter(1)}.ToString()));
}

TEST_F(SpreadScanTest, OrdinaryBucketAfterSiblingsIsRequestedOnce) {
  ExpectExactScan(cluster);
  for (const bool reverse : {false, true}) {
    int region_count = 0;
    cluster.scan_hook = [&](Exchange& exchange) {
      region_count += exchange.request.intervals_size();
    };
    ExpectExactScan(cluster, {.reverse = reverse});
    EXPECT_EQ(region_count, 6);
  }
}

TEST_F(SpreadScanTest, LimitedScanAsksAllSiblingsAtOnceForTheirShare) {
  ExpectExactScan(cluster);
  cluster.scan_hook = [](Exchange& exchange) {
    EXPECT_LT(exchange.request.limit(), 50);
    exchange.delay = std::chrono::milliseconds(5);
  };
  for (const bool reverse : {false, true}) {
    const ScanOptions options{MakeKey(100), MakeKey(500), 100, reverse};
    const ScanResult result = cluster.Scan(options).value();
    EXPECT_EQ(CopyRecords(result), cluster.ListExpectedRecords(options));
    EXPECT_LT(result.stats.elapsed, std::chrono::milliseconds(10));
  }
}

TEST_F(SpreadScanTest, LimitAndResumeKeyStopWhereTheFirstSlotIsMissing) {
  cluster.AssignRange({MakeKey(250), MakeKey(350)}, 6, SlotMask::ForSlot(40));
  for (const bool reverse : {false, true}) {
    FailPiecesOfGroup(6);
    ExpectExactScan(cluster, {.limit = 250, .reverse = reverse});
    EXPECT_FALSE(cluster.Scan({.limit = 251, .reverse = reverse}));

    const ScanOptions options{.limit = 450, .reverse = reverse};
    RecordList received;
    const ScanOptions resume = StreamRecords(cluster, options, received).resume.value();
    EXPECT_EQ(reverse ? resume.to : resume.from, MakeKey(reverse ? 350 : 250));
    cluster.scan_hook = [](Exchange&) {};
    EXPECT_TRUE(StreamRecords(cluster, resume, received).status.ok());
    EXPECT_EQ(received, cluster.ListExpectedRecords(options));
  }
}

TEST_F(SpreadScanTest, GetNeedsOnlyTheOwnerOfItsSlot) {
  ExpectExactScan(cluster);
  for (int index = 100; index < 120; ++index) {
    const std::string key = MakeKey(index);
    std::vector<KeyRegion> requested;
    cluster.scan_hook = [&](Exchange& exchange) {
      for (const wire::Range& region : exchange.request.intervals())
        requested.push_back(ParseRegion(region));
    };
    EXPECT_EQ(
        cluster.Await<Result<std::string>>([&](auto done) { cluster.client->Get(key, done); }),
        cluster.records.at(key));
    EXPECT_THAT(requested, testing::ElementsAre(KeyRegion::ForKey(key)));
  }
}

TEST_F(SpreadScanTest, LargeSiblingsAreMergedAcrossChunksAndBatches) {
  cluster.AddRecords(600, 40'000);
  for (const bool reverse : {false, true}) {
    ExpectExactScan(cluster, {.reverse = reverse});
    const ScanOptions options{.limit = 444, .reverse = reverse};
    RecordList received;
    EXPECT_TRUE(StreamRecords(cluster, options, received).status.ok());
    EXPECT_TRUE(received == cluster.ListExpectedRecords(options));
  }
}

TEST(SiblingMergeTest, OrdersKeysThatAreShortOrDifferOnlyLate) {
  std::mt19937_64 random(1);
  const std::array<std::string, 4> parts = {std::string(1, '\0'), "\xff", "a", std::string(9, 'a')};
  std::set<std::string> keys;
  while (keys.size() < 5000) {
    std::string key;
    for (std::uint64_t count = 1 + random() % 8; count > 0; --count)
      key += parts[random() % parts.size()];
    keys.insert(key);
  }
  std::vector<Entry> expected;
  expected.reserve(keys.size());
  for (const std::string& key : keys) expected.push_back({key, key});
  for (const bool reverse : {false, true}) {
    if (reverse) std::ranges::reverse(expected);
    for (const std::size_t run_count : {1, 3, kSlotCount}) {
      std::vector<std::vector<Entry>> runs(run_count);
      for (const Entry& entry : expected) runs[random() % run_count].push_back(entry);
      EXPECT_TRUE(client::MergeSiblings({runs.begin(), runs.end()}, {reverse}) == expected);
    }
  }
}

TEST(SpreadScanFaultTest, SlotsThatMoveBetweenDelayedAndDroppedRepliesGiveExactResults) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    MockCluster cluster(seed, {.timeout = std::chrono::seconds(30),
                               .max_image_entries = seed % 4 == 0 ? 5U : 1000U});
    cluster.AddRecords(300);
    std::mt19937_64& random = cluster.world.random();
    cluster.scan_hook = [&](Exchange& exchange) {
      if (random() % 4 == 0) {
        const SlotMask slots = random() % 3 == 0 ? SlotMask::All() : SlotMask(random());
        const KeyRange range = DrawRange(cluster);
        cluster.AssignRange(range, 1 + random() % MockCluster::kNodeCount, slots);
      }
      exchange.drop_reply = random() % 16 == 0;
      if (random() % 4 == 0) exchange.delay = std::chrono::milliseconds(random() % 100);
    };
    for (int round = 0; round < 20; ++round) {
      ExpectExactScan(cluster, DrawScanOptions(cluster));
      const ScanOptions options = DrawScanOptions(cluster);
      RecordList received;
      ASSERT_TRUE(StreamRecords(cluster, options, received).status.ok());
      ASSERT_EQ(received, cluster.ListExpectedRecords(options));
    }
  }
}

}  // namespace
}  // namespace rpstore
