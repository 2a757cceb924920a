// New writers of arbitrary keys in a file of many buckets.
//
// The large files print their figures. The larger takes over half an hour and 15 GB:
//   simulation_test --gtest_also_run_disabled_tests --gtest_filter='*LargeFile*'

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "index/page_directory.h"
#include "protocol/frame.h"
#include "rpstore/key_codec.h"
#include "simulation/harness/scenario_steps.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

struct ColdCluster {
  int min_bucket_count = 0;
  bool is_finalized = true;  // If not, clients fetch sections instead of summaries.
};

void PrintTo(const ColdCluster& cluster, std::ostream* output) {
  *output << cluster.min_bucket_count << (cluster.is_finalized ? "" : "_previous_version");
}

class ColdClientTest : public testing::TestWithParam<ColdCluster> {
 protected:
  static constexpr std::chrono::seconds kHistorySpan = 36h;
  static constexpr int kBucketsPerRoute = 20;
  // Further buckets come from explicit splits, which take far less time to simulate.
  static constexpr int kMaxFilledBuckets = 10'000;

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    SimClient& loader = cluster_.AddClient();
    for (int count = 0;
         CountBuckets() < std::min(GetParam().min_bucket_count, kMaxFilledBuckets);) {
      std::vector<Mutation> batch(std::clamp(count / 8, 4, 1000));
      for (Mutation& mutation : batch) {
        mutation = {.key = DrawKey(kHistorySpan), .value = std::string(1400, 'v')};
        ++count;
      }
      for (const Status& status : loader.Write(batch))
        ASSERT_TRUE(status.ok()) << status.ToString();
      world_.RunFor(200ms);
    }
    while (CountBuckets() < GetParam().min_bucket_count) {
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
    ASSERT_EQ(HasSummaries(cluster_.node(0)->context().membership), GetParam().is_finalized);
  }

  std::string DrawKey(std::chrono::seconds max_age) {
    const Timestamp now =
        std::chrono::floor<std::chrono::seconds>(cluster_.machine(0).GetWallTime());
    const std::string route =
        fmt::format("R{}", world_.random()() % (GetParam().min_bucket_count / kBucketsPerRoute));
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

  // Returns how many of the gets of history were forwarded.
  std::uint64_t GetRecords(SimClient& reader, int count) {
    std::uint64_t forwarded_count = 0;
    for (int index = 0; index < count; ++index) {
      const std::uint64_t previous_forwards = reader.core().GetStats().forwards;
      EXPECT_EQ(reader.Get(DrawKey(kHistorySpan)).error().code(), StatusCode::kNotFound);
      forwarded_count += reader.core().GetStats().forwards > previous_forwards ? 1 : 0;
      world_.RunFor(5ms);
    }
    return forwarded_count;
  }

  // Moves the bucket of `key` to a group that shares no member with its owner.
  std::string MoveBucket(const std::string& key) {
    const GroupRoute owner = cluster_.FindLeader(key)->replica().GetRoute();
    const auto& routes = cluster_.node(0)->context().membership.groups();
    const auto target = std::ranges::find_if(
        routes, [&](const auto& entry) { return CountCommonMembers(owner, entry.second) == 0; });
    return cluster_.MoveBucket(key, GroupRoute(target->second)).ToString();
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

  std::uint64_t CountBulkLookups() const {
    return world_.GetProbeCount(GetParam().is_finalized ? "client.summary_fetched"
                                                        : "client.section_fetched");
  }

  SimCluster cluster_{{.node_count = GetParam().min_bucket_count > 100'000 ? 60U : 24U,
                       .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}},
                       .configure_node =
                           [](NodeOptions& options) {
                             options.storage = {};
                             options.group_limits = {};
                             options.SetBufferMemory(std::uint64_t{1920} << 20);
                           },
                       .starts_finalized = GetParam().is_finalized}};
  SimulatedWorld& world_ = cluster_.world();
  int key_count_ = 0;
};

using ColdWriterTest = ColdClientTest;
using IndexSummaryTest = ColdClientTest;
INSTANTIATE_TEST_SUITE_P(, IndexSummaryTest, testing::Values(ColdCluster{500}));
INSTANTIATE_TEST_SUITE_P(, ColdClientTest,
                         testing::Values(ColdCluster{500},
                                         ColdCluster{400, /*is_finalized=*/false}));
INSTANTIATE_TEST_SUITE_P(SmallFile, ColdWriterTest, testing::Values(ColdCluster{2500}));
INSTANTIATE_TEST_SUITE_P(DISABLED_LargeFile, ColdWriterTest,
                         testing::Values(ColdCluster{10'000}, ColdCluster{400'000}));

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

  // The whole index has several times these bytes, and a reader needs it.
  const auto count_index_bytes = [this] {
    double size_bytes = 0;
    for (const Node* node : cluster_.ListRunningNodes())
      size_bytes += ReadCounter(*node, "index_section_sent_bytes_total");
    return size_bytes;
  };
  const double initial_bytes = count_index_bytes();
  EXPECT_LE(InsertRecords(cluster_.AddClient(), 12, kHistorySpan), 2);
  EXPECT_LT(count_index_bytes() - initial_bytes, 20'000);
  SimClient& reader = cluster_.AddClient();
  GetRecords(reader, 50);
  EXPECT_EQ(GetRecords(reader, 300), 0);
}

TEST_P(IndexSummaryTest, IdleClusterFetchesNothing) {
  const auto count_fetches = [this] {
    return world_.GetProbeCount("index.summary_page_fetched") +
           world_.GetProbeCount("index.summary_copied");
  };
  GetRecords(cluster_.AddClient(), 10);
  world_.RunFor(5s);
  const std::uint64_t fetch_count = count_fetches();
  world_.RunFor(70s);
  EXPECT_EQ(count_fetches(), fetch_count);
}

TEST_P(IndexSummaryTest, IsRebuiltAfterAllItsHoldersHaveCrashed) {
  PageDirectory pages(cluster_.node(0)->context().membership);
  const std::span<const NodeId> holders = pages.GetSummaryHolders(pages.FindSummary(""));
  for (const NodeId holder : std::vector(holders.begin(), holders.end()))
    cluster_.machine(*cluster_.FindNodeIndex(holder)).Crash();
  ASSERT_TRUE(cluster_.HealAll().ok());
  InsertRecords(cluster_.AddClient(), 30, kHistorySpan);
  world_.RunFor(70s);
  EXPECT_LE(InsertRecords(cluster_.AddClient(), 100, kHistorySpan), 2);
}

TEST_P(IndexSummaryTest, MoveWhoseReportIsLostAppearsWhileClientsAsk) {
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    return FrameFault{.drop = DecodeFrame(bytes).value().header.type ==
                              MessageType::kInvalidateSummary};
  });
  const std::string key = DrawKey(kHistorySpan);
  ASSERT_EQ(MoveBucket(key), "ok");
  int direct_count = 0;
  for (int round = 0; direct_count < 10; ++round) {
    ASSERT_LT(round, 600);
    SimClient& reader = cluster_.AddClient();
    GetRecords(reader, 5);
    const std::uint64_t forward_count = reader.core().GetStats().forwards;
    reader.Get(key);
    direct_count = reader.core().GetStats().forwards == forward_count ? direct_count + 1 : 0;
    world_.RunFor(500ms);
  }
}

TEST_P(IndexSummaryTest, ReaderFetchesAllOfSeveralSummaries) {
  Membership& membership = cluster_.node(0)->context().membership;
  // The new bound directly follows an existing one, so its page is too full to be merged.
  const std::string page_low =
      *std::next(membership.page_bounds().begin(), std::ssize(membership.page_bounds()) / 2);
  std::string bound = page_low + '0';
  for (int suffix = 1; ComputeChecksum(bound) % 512 != 0; ++suffix)
    bound = page_low + std::to_string(suffix);
  membership.PublishPageBound(bound, true);
  world_.RunFor(20s);
  ASSERT_GT(PageDirectory(membership).GetSummaries().size(), 1);
  SimClient& reader = cluster_.AddClient();
  GetRecords(reader, 20);
  EXPECT_EQ(GetRecords(reader, 200), 0);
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
  const bool has_summaries = GetParam().is_finalized;
  for (const MessageType type :
       {MessageType::kFetchRoutes,
        has_summaries ? MessageType::kFetchSummary : MessageType::kFetchSection,
        has_summaries ? MessageType::kCopySummary : MessageType::kFetchPackedPage}) {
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
  // A read of the moved bucket would correct the image by itself.
  const auto read_other_keys = [&](const std::string& moved_key) {
    const KeyRange moved_range = cluster_.FindLeader(moved_key)->FindBucket(moved_key)->range;
    for (int count = 0; count < 300; ++count) {
      if (std::string key = DrawKey(kHistorySpan); !moved_range.Contains(key)) reader.Get(key);
      world_.RunFor(20ms);
    }
  };
  // Only fetched pages are refreshed, and the misses of scans fetch them.
  const std::uint64_t fetch_count = CountBulkLookups();
  for (int count = 0; count < 100; ++count) count_forwards(DrawKey(kHistorySpan));
  world_.RunFor(3s);
  ASSERT_GT(CountBulkLookups(), fetch_count);
  // A forward or a redirect starts the refreshes. A correction that a node pushes does not.
  const std::uint64_t forward_count = reader.core().GetStats().forwards;
  for (int count = 0; reader.core().GetStats().forwards == forward_count; ++count) {
    ASSERT_LT(count, 20);
    const std::string key = DrawKey(kHistorySpan);
    ASSERT_EQ(MoveBucket(key), "ok");
    reader.Get(key);
  }
  for (int round = 0; round < 3; ++round) {
    const std::string key = DrawKey(kHistorySpan);
    ASSERT_EQ(MoveBucket(key), "ok");
    read_other_keys(key);
    EXPECT_EQ(count_forwards(key), 0);
  }
}

TEST_P(ColdClientTest, SimultaneousClientsShareTheFetchesOfEachPage) {
  constexpr int kClientCount = 200;
  const char* probe =
      GetParam().is_finalized ? "index.summary_copied" : "index.packed_page_fetched";
  const std::uint64_t fetch_count = world_.GetProbeCount(probe);
  int acknowledged_count = 0;
  for (int index = 0; index < kClientCount; ++index) {
    SimClient& writer = cluster_.AddClient();
    for (int count = 0; count < 5; ++count) {
      writer.StartWrite({{.key = DrawKey(2s), .value = "v"}},
                        [&](const auto& statuses) { acknowledged_count += statuses[0].ok(); });
    }
  }
  ASSERT_TRUE(world_.RunUntil([&] { return acknowledged_count == 5 * kClientCount; }, 1s));
  const std::uint64_t added_count = world_.GetProbeCount(probe) - fetch_count;
  EXPECT_GT(added_count, 0);
  const std::size_t page_count = cluster_.node(0)->context().membership.page_bounds().size();
  EXPECT_LE(added_count, cluster_.node_count() * (GetParam().is_finalized ? 1 : page_count));
}

}  // namespace
}  // namespace rpstore
