// New writers of arbitrary keys in a file of many buckets.
//
// The large files print their figures. The larger takes over half an hour and 15 GB:
//   simulation_test --gtest_also_run_disabled_tests --gtest_filter='*LargeFile*'

#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "rpstore/key_codec.h"
#include "simulation/harness/scenario_steps.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// The parameter is the minimum number of buckets.
class ColdClientTest : public testing::TestWithParam<int> {
 protected:
  static constexpr std::chrono::seconds kHistorySpan = 36h;
  static constexpr int kBucketsPerRoute = 20;
  // Further buckets come from explicit splits, which take far less time to simulate.
  static constexpr int kMaxFilledBuckets = 10'000;

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    SimClient& loader = cluster_.AddClient();
    for (int count = 0; CountBuckets() < std::min(GetParam(), kMaxFilledBuckets);) {
      std::vector<Mutation> batch(std::clamp(count / 8, 4, 1000));
      for (Mutation& mutation : batch) {
        mutation = {.key = DrawKey(kHistorySpan), .value = std::string(1400, 'v')};
        ++count;
      }
      for (const Status& status : loader.Write(batch))
        ASSERT_TRUE(status.ok()) << status.ToString();
      world_.RunFor(200ms);
    }
    while (CountBuckets() < GetParam()) {
      std::vector<Mutation> batch(2000);
      for (Mutation& mutation : batch) {
        mutation = {.key = DrawKey(kHistorySpan), .value = std::string(1400, 'v')};
        if (BucketGroup* owner = cluster_.FindLeader(mutation.key)) {
          owner->SplitAt(mutation.key, [](const Status& /*status*/) {});
        }
      }
      for (const Status& status : loader.Write(batch))
        ASSERT_TRUE(status.ok()) << status.ToString();
      world_.RunFor(100ms);
    }
    world_.RunFor(15s);
  }

  std::string DrawKey(std::chrono::seconds max_age) {
    const Timestamp now =
        std::chrono::floor<std::chrono::seconds>(cluster_.machine(0).GetWallTime());
    const std::string route =
        fmt::format("R{}", world_.random()() % (GetParam() / kBucketsPerRoute));
    const std::chrono::seconds age(world_.random()() % max_age.count());
    return EncodeKey(route, now - age, std::to_string(++key_count_)).value();
  }

  // Returns how many of the inserts were forwarded. One in 50 is hours late.
  int InsertRecords(SimClient& writer, int count, std::chrono::seconds max_age) {
    int forwarded_count = 0;
    for (int index = 1; index <= count; ++index) {
      const std::uint64_t previous_forwards = writer.core().GetStats().forwards;
      EXPECT_TRUE(writer.Insert(DrawKey(index % 50 == 0 ? 4h : max_age), "v").ok());
      forwarded_count += writer.core().GetStats().forwards > previous_forwards ? 1 : 0;
    }
    return forwarded_count;
  }

  std::int64_t CountBuckets() const {
    std::size_t count = 0;
    for (const Node* node : cluster_.ListRunningNodes()) {
      for (BucketGroup* group : node->context().buckets.groups()) {
        if (group->replica().IsLeader()) count += group->GetBucketCount();
      }
    }
    return static_cast<std::int64_t>(count);
  }

  SimCluster cluster_{{.node_count = GetParam() > 100'000 ? 60U : 24U,
                       .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}},
                       .configure_node = [](NodeOptions& options) {
                         options.storage = {};
                         options.group_limits = {};
                         options.SetBufferMemory(std::uint64_t{1920} << 20);
                       }}};
  SimulatedWorld& world_ = cluster_.world();
  int key_count_ = 0;
};

using ColdWriterTest = ColdClientTest;
INSTANTIATE_TEST_SUITE_P(, ColdClientTest, testing::Values(400));
INSTANTIATE_TEST_SUITE_P(SmallFile, ColdWriterTest, testing::Values(2500));
INSTANTIATE_TEST_SUITE_P(DISABLED_LargeFile, ColdWriterTest, testing::Values(10'000, 400'000));

TEST_P(ColdWriterTest, AtMostTwoPercentAreForwardedAfterTheFirstHundredInserts) {
  std::vector<std::uint64_t> entry_counts;
  for (const std::chrono::seconds max_age : {2s, kHistorySpan}) {
    SimClient& writer = cluster_.AddClient();
    const int early_count = InsertRecords(writer, 100, max_age);
    const int later_count = InsertRecords(writer, 500, max_age);
    const ClientStats stats = writer.core().GetStats();
    fmt::print(
        "{} buckets, keys up to {} s old: {} of 100 and {} of 500 inserts forwarded; {} messages, "
        "{} bytes, {} entries\n",
        CountBuckets(), max_age.count(), early_count, later_count, stats.messages, stats.wire_bytes,
        stats.image_entries);
    EXPECT_LE(later_count, 10);
    entry_counts.push_back(stats.image_entries);
  }
  EXPECT_LT(entry_counts[0], entry_counts[1] / 2);
}

TEST_P(ColdClientTest, ClientWithTwoRequestsFetchesNothing) {
  const std::uint64_t fetch_count = world_.GetProbeCount("client.routes_fetched");
  for (int round = 0; round < 20; ++round) {
    SimClient& client = cluster_.AddClient();
    InsertRecords(client, 1, kHistorySpan);
    EXPECT_LE(client.core().GetStats().forwards, 2);
    EXPECT_TRUE(client.Scan({.from = DrawKey(kHistorySpan), .limit = 100}));
  }
  EXPECT_EQ(world_.GetProbeCount("client.routes_fetched"), fetch_count);
}

TEST_P(ColdClientTest, WritesAreForwardedWhileBulkLookupsGetNoAnswer) {
  for (const MessageType type :
       {MessageType::kFetchRoutes, MessageType::kFetchSection, MessageType::kFetchPackedPage}) {
    world_.network().SetFrameFilter([type](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
      return FrameFault{.drop = DecodeFrame(bytes).value().header.type == type};
    });
    EXPECT_GT(InsertRecords(cluster_.AddClient(), 30, kHistorySpan), 5);
  }
}

TEST_P(ColdClientTest, FormerOwnerNamesTheNewOneInsteadOfForwarding) {
  SimClient& writer = cluster_.AddClient();
  const std::string key = DrawKey(2s);
  ASSERT_TRUE(writer.Put(key, "old").ok());
  const auto& routes = cluster_.node(0)->context().membership.groups();
  BucketHost& old_leader = cluster_.node(cluster_.FindReplicaNodes(key).at(0))->context().buckets;
  const GroupRoute target = std::ranges::find_if(routes, [&](const auto& entry) {
                              return old_leader.FindGroup(entry.first) == nullptr;
                            })->second;
  ASSERT_TRUE(cluster_.MoveBucket(key, target).ok());
  world_.RunFor(5s);
  const std::uint64_t refusal_count = world_.GetProbeCount("write.moved_key_refused");
  const std::uint64_t forward_count = writer.core().GetStats().forwards;
  ASSERT_TRUE(writer.Put(key, "new").ok());
  EXPECT_EQ(world_.GetProbeCount("write.moved_key_refused"), refusal_count + 1);
  EXPECT_EQ(writer.core().GetStats().forwards, forward_count + 1);
  EXPECT_EQ(writer.Get(key), "new");
}

TEST_P(ColdClientTest, RefreshAfterAFewForwardsTeachesTheOtherMoves) {
  constexpr std::size_t kMoveCount = 60;
  SimClient& writer = cluster_.AddClient();
  InsertRecords(writer, 100, kHistorySpan);
  std::map<std::string, std::string> keys_by_bucket;
  while (keys_by_bucket.size() < kMoveCount) {
    const std::string key = DrawKey(kHistorySpan);
    keys_by_bucket[cluster_.FindLeader(key)->FindBucket(key)->range.low] = key;
  }
  const auto& routes = cluster_.node(0)->context().membership.groups();
  for (const auto& [low, key] : keys_by_bucket) {
    const auto next = routes.upper_bound(cluster_.FindLeader(key)->replica().group());
    const GroupRoute target = (next == routes.end() ? routes.begin() : next)->second;
    ASSERT_EQ(cluster_.MoveBucket(key, target).ToString(), "ok");
    world_.RunFor(100ms);
  }
  const std::uint64_t forward_count = writer.core().GetStats().forwards;
  for (const auto& [low, key] : keys_by_bucket) {
    ASSERT_TRUE(writer.Put(key, "v").ok());
    world_.RunFor(20ms);
  }
  EXPECT_LT(writer.core().GetStats().forwards - forward_count, kMoveCount / 2);
}

TEST_P(ColdClientTest, ReaderThatWasForwardedLearnsOfLaterMovesWhileItReadsOtherKeys) {
  SimClient& reader = cluster_.AddClient();
  const auto count_forwards = [&](const std::string& key) {
    const ScanOptions options{.from = key, .to = key + '\1'};
    return reader.Scan(options).value().stats.forwards;
  };
  const auto move_bucket = [&](const std::string& key) {
    const GroupRoute owner = cluster_.FindLeader(key)->replica().GetRoute();
    const auto& routes = cluster_.node(0)->context().membership.groups();
    const auto target = std::ranges::find_if(
        routes, [&](const auto& entry) { return CountCommonMembers(owner, entry.second) == 0; });
    return cluster_.MoveBucket(key, GroupRoute(target->second)).ToString();
  };
  // A read of the moved bucket would correct the image by itself.
  const auto read_other_keys = [&](const std::string& moved_key) {
    const KeyRange moved_range = cluster_.FindLeader(moved_key)->FindBucket(moved_key)->range;
    for (int count = 0; count < 300; ++count) {
      if (std::string key = DrawKey(kHistorySpan); !moved_range.Contains(key)) reader.Get(key);
      world_.RunFor(20ms);
    }
  };
  // Only fetched sections are refreshed, and the misses of scans fetch them.
  const std::uint64_t fetch_count = world_.GetProbeCount("client.section_fetched");
  for (int count = 0; count < 100; ++count) count_forwards(DrawKey(kHistorySpan));
  world_.RunFor(3s);
  ASSERT_GT(world_.GetProbeCount("client.section_fetched"), fetch_count);
  // A forward or a redirect starts the refreshes. A correction that a node pushes does not.
  const std::uint64_t forward_count = reader.core().GetStats().forwards;
  for (int count = 0; reader.core().GetStats().forwards == forward_count; ++count) {
    ASSERT_LT(count, 20);
    const std::string key = DrawKey(kHistorySpan);
    ASSERT_EQ(move_bucket(key), "ok");
    reader.Get(key);
  }
  for (int round = 0; round < 3; ++round) {
    const std::string key = DrawKey(kHistorySpan);
    ASSERT_EQ(move_bucket(key), "ok");
    read_other_keys(key);
    EXPECT_EQ(count_forwards(key), 0);
  }
}

TEST_P(ColdClientTest, SimultaneousClientsShareTheFetchesOfEachPage) {
  constexpr int kClientCount = 200;
  const std::uint64_t fetch_count = world_.GetProbeCount("index.packed_page_fetched");
  int acknowledged_count = 0;
  for (int index = 0; index < kClientCount; ++index) {
    SimClient& writer = cluster_.AddClient();
    for (int count = 0; count < 5; ++count) {
      writer.StartWrite({{.key = DrawKey(2s), .value = "v"}},
                        [&](const auto& statuses) { acknowledged_count += statuses[0].ok(); });
    }
  }
  ASSERT_TRUE(world_.RunUntil([&] { return acknowledged_count == 5 * kClientCount; }, 1s));
  const std::uint64_t added_count = world_.GetProbeCount("index.packed_page_fetched") - fetch_count;
  EXPECT_GT(added_count, 0);
  EXPECT_LE(added_count,
            cluster_.node_count() * cluster_.node(0)->context().membership.page_bounds().size());
}

}  // namespace
}  // namespace rpstore
