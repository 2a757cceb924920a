// Scans of real nodes while buckets split and move and nodes fail.

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "protocol/frame.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

std::string MakeKey(int index) { return fmt::format("key{:06}", index); }

// Returns the keys from `first` to `last`, inclusive, in either direction.
std::vector<std::string> ListKeys(int first, int last) {
  std::vector<std::string> keys = {MakeKey(first)};
  while (first != last) keys.push_back(MakeKey(first < last ? ++first : --first));
  return keys;
}

std::vector<std::string> ListKeys(const Result<ScanResult>& result) {
  if (!result) return {result.error().ToString()};
  std::vector<std::string> keys;
  for (const Record& record : result->records) keys.emplace_back(record.key);
  return keys;
}

// Buckets are so large that they split and move only when a test says so.
class ScanFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(seconds(10));
    ASSERT_TRUE(cluster.WaitUntilFullyReplicated().ok());
  }

  void InsertRecords(int first, int last, std::size_t value_bytes = 20) {
    for (const std::string& key : ListKeys(first, last)) {
      std::string value(value_bytes, '\0');
      for (char& byte : value) byte = static_cast<char>(cluster.world().random()());
      ASSERT_EQ(writer.Insert(key, std::move(value)).ToString(), "ok");
    }
  }

  // Repeats `change` on the leader of `key` until `is_done` accepts the key's bucket.
  template <typename Predicate, typename Change>
  void ChangeBucket(const std::string& key, Predicate is_done, Change change) {
    for (int attempt = 0; attempt < 200; ++attempt) {
      if (BucketGroup* leader = cluster.FindLeader(key)) {
        const BucketDescriptor bucket = *leader->FindBucket(key);
        if (is_done(bucket)) return;
        const auto start = [&](auto done) { change(*leader, bucket, done); };
        if (AwaitResult<Status>(cluster.world(), start).ok()) continue;
      }
      cluster.world().RunFor(milliseconds(10));
    }
    FAIL() << "the bucket of " << key << " did not change";
  }

  void SplitAt(const std::string& key) {
    ChangeBucket(
        key, [&](const BucketDescriptor& bucket) { return bucket.range.low == key; },
        [&](BucketGroup& leader, const auto&, auto done) { leader.SplitAt(key, done); });
  }

  // Hands the bucket of `key` to a random other group.
  void MoveBucket(const std::string& key) {
    std::optional<GroupId> source;
    ChangeBucket(
        key,
        [&](const BucketDescriptor& bucket) {
          source = source.value_or(bucket.group);
          return bucket.group != source;
        },
        [&](BucketGroup& leader, const BucketDescriptor& bucket, auto done) {
          leader.HandOff(bucket.range, DrawOtherGroup(bucket.group), done);
        });
  }

  GroupRoute DrawOtherGroup(GroupId excluded) {
    std::vector<GroupRoute> routes;
    for (Node* node : cluster.ListRunningNodes()) {
      for (BucketGroup* group : node->context().buckets.groups()) {
        if (group->replica().group() != excluded) routes.push_back(group->replica().GetRoute());
      }
    }
    return routes.at(cluster.world().random()() % routes.size());
  }

  // Gives each of 400 records its own bucket, on a random group, and warms the image of `reader`.
  // Some neighbors merge again.
  void ScatterThreeHundredBuckets() {
    InsertRecords(0, 399, 3000);
    for (int index = 1; index < 400; ++index) {
      SplitAt(MakeKey(index));
      MoveBucket(MakeKey(index - 1));
    }
    cluster.world().RunFor(seconds(2));
    ASSERT_GE(reader.Scan().value().stats.buckets, 300);
  }

  // Returns the longest simulated time of 20 scans of the 300 buckets.
  Duration MeasureSlowestScan() {
    Duration slowest{};
    for (int round = 0; round < 20; ++round) {
      const TimePoint start_time = cluster.world().Now();
      EXPECT_EQ(ListKeys(reader.Scan()), ListKeys(0, 399));
      slowest = std::max(slowest, cluster.world().Now() - start_time);
    }
    return slowest;
  }

  SimCluster cluster{{.seed = 5, .node_count = 6, .settings = {{"bucket-capacity", "256MiB"}}}};
  SimClient& writer = cluster.AddClient();
  SimClient& reader = cluster.AddClient({.timeout = seconds(30)});
};

TEST_F(ScanFaultTest, ScanOfTheLatestWriteDoesNotWaitForAPausedLeader) {
  InsertRecords(0, 9);
  for (int round = 0; round < 10; ++round) ASSERT_TRUE(reader.Scan());
  InsertRecords(10, 19);
  cluster.machine(cluster.FindReplicaNodes(MakeKey(19)).front()).Pause();
  const TimePoint start_time = cluster.world().Now();
  EXPECT_EQ(ListKeys(reader.Scan()), ListKeys(0, 19));
  EXPECT_LT(cluster.world().Now() - start_time, milliseconds(50));
  EXPECT_GT(cluster.world().GetProbeCount("group.log_exchange_started"), 0U);
}

TEST_F(ScanFaultTest, BucketSplitsAndItsPartsMoveBetweenPlanningAndDelivery) {
  for (int part_count = 2; part_count <= 10; ++part_count) {
    const int first = 100 * part_count;
    SplitAt(MakeKey(first));
    InsertRecords(first, first + 39);
    const ScanOptions options{.from = MakeKey(first), .reverse = part_count % 2 == 0};
    const std::vector<std::string> expected = ListKeys(reader.Scan(options));
    ASSERT_EQ(expected.size(), 40);

    cluster.world().network().IsolateMachine(reader.machine(), LinkCutMode::kHold);
    std::optional<Result<ScanResult>> result;
    reader.StartScan(options, [&](Result<ScanResult> value) { result = std::move(value); });
    for (int part = 1; part < part_count; ++part) SplitAt(MakeKey(first + 4 * part));
    for (int part = 0; part < part_count; ++part) MoveBucket(MakeKey(first + 4 * part));
    ASSERT_FALSE(result);
    cluster.world().network().HealAllLinks();
    ASSERT_TRUE(cluster.world().RunUntil([&] { return result.has_value(); }));
    ASSERT_EQ(ListKeys(*result), expected);
    EXPECT_GE((*result)->stats.buckets, part_count);
  }
  EXPECT_TRUE(cluster.CheckHistory().ok());
}

// The result exceeds the client's window, so its end is requested only after the stall.
TEST_F(ScanFaultTest, StalledStreamResumesAfterItsBucketMovedAndTheOldCopyIsDeleted) {
  constexpr int kLastIndex = 47;
  InsertRecords(0, kLastIndex, 1'000'000);
  std::vector<std::string> keys;
  Callback<bool> resume_scan;
  std::optional<ScanEnd> end;
  const auto consume = [&](const ScanResult& batch, Callback<bool> resume) {
    for (const Record& record : batch.records) keys.emplace_back(record.key);
    if (resume_scan) return resume(true);
    resume_scan = std::move(resume);
  };
  reader.core().ScanStream({}, consume, [&](ScanEnd value) { end = std::move(value); });
  cluster.world().RunFor(seconds(5));
  const std::uint64_t prefetched_bytes = reader.core().GetStats().wire_bytes;

  SplitAt(MakeKey(kLastIndex - 1));
  // Each replica of the source deletes its copy when it applies the handoff's last entry.
  const std::uint64_t deletion_count = cluster.world().GetProbeCount("handoff.finish_applied");
  MoveBucket(MakeKey(kLastIndex));
  cluster.world().RunFor(seconds(40));
  ASSERT_GE(cluster.world().GetProbeCount("handoff.finish_applied"), deletion_count + 3);
  ASSERT_FALSE(end);
  resume_scan(true);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return end.has_value(); }));
  EXPECT_EQ(end->status.ToString(), "ok");
  EXPECT_EQ(keys, ListKeys(0, kLastIndex));
  EXPECT_GT(reader.core().GetStats().wire_bytes, prefetched_bytes + 2'000'000);
}

TEST_F(ScanFaultTest, StreamInALongPartitionFailsOneTimeoutAfterItsLastProgress) {
  InsertRecords(0, 47, 1'000'000);
  SimulatedWorld& world = cluster.world();
  TimePoint progress_time;
  const auto consume = [&](const ScanResult& /*batch*/, Callback<bool> resume) {
    world.network().IsolateMachine(reader.machine());
    world.ScheduleAction(seconds(1), [&, resume = std::move(resume)]() mutable {
      progress_time = world.Now();
      resume(true);
    });
  };
  const TimePoint start_time = world.Now();
  const auto end = AwaitResult<ScanEnd>(world, [&](auto done) {
    reader.core().ScanStream({.timeout = seconds(2)}, consume, std::move(done));
  });
  EXPECT_EQ(end.status.code(), StatusCode::kUnavailable);
  EXPECT_GT(world.Now() - start_time, seconds(3));
  EXPECT_LE(world.Now() - progress_time, milliseconds(2100));
}

TEST_F(ScanFaultTest, ReverseScanWithALimitOnAStaleImageWhileTheTailSplits) {
  InsertRecords(0, 19);
  for (int last = 29; last < 200; last += 10) {
    InsertRecords(last - 9, last);
    const std::string split_key = MakeKey(last - 4);
    std::optional<Result<ScanResult>> concurrent;
    const ScanOptions latest{.limit = 12, .reverse = true};
    reader.StartScan(latest, [&](Result<ScanResult> value) { concurrent = std::move(value); });
    SplitAt(split_key);
    ASSERT_TRUE(cluster.world().RunUntil([&] { return concurrent.has_value(); }));
    ASSERT_EQ(ListKeys(*concurrent), ListKeys(last, last - 11));
    MoveBucket(split_key);
    const Result<ScanResult> stale = reader.Scan(latest);
    ASSERT_EQ(ListKeys(stale), ListKeys(last, last - 11));
    EXPECT_GT(stale->stats.iams, 0);

    EXPECT_EQ(ListKeys(reader.Scan({.from = split_key, .limit = 12, .reverse = true})),
              ListKeys(last, last - 4));
    EXPECT_EQ(ListKeys(reader.Scan({.to = split_key, .limit = 10, .reverse = true})),
              ListKeys(last - 5, last - 14));
    EXPECT_TRUE(ListKeys(reader.Scan({.from = split_key, .to = split_key})).empty());
    EXPECT_TRUE(ListKeys(reader.Scan({split_key, MakeKey(0), 1, /*reverse=*/true})).empty());
  }
  EXPECT_TRUE(cluster.CheckHistory().ok());
}

TEST_F(ScanFaultTest, RefusalNamesTheOwnerOfAHalfThatMovedFiveSecondsAgo) {
  // A pushed adjustment would correct the image before any refusal.
  cluster.world().network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    return FrameFault{.drop = DecodeFrame(bytes).value().header.type == MessageType::kAdjustImage};
  });
  InsertRecords(0, 19);
  for (int index = 1; index < 10; ++index) {
    ASSERT_EQ(ListKeys(reader.Scan()), ListKeys(0, 19));
    SplitAt(MakeKey(index));
    MoveBucket(MakeKey(index - 1));
    cluster.world().RunFor(seconds(5));
    EXPECT_EQ(reader.Scan({.from = MakeKey(index - 1)}).value().stats.forwards, 0);
  }
  EXPECT_GT(cluster.world().GetProbeCount("client.piece_refused"), 0);
}

TEST_F(ScanFaultTest, EstablishedReaderOfManyGroupsDiscardsTheReplyOfADeposedLeader) {
  ScatterThreeHundredBuckets();
  // `balanced` moves buckets that are read, and each redirected request would add a claim.
  ASSERT_TRUE(writer.Administer("config-set", {{"placement", "scatter"}}));
  cluster.world().RunFor(seconds(1));
  MeasureSlowestScan();
  SimulatedWorld& world = cluster.world();
  const std::uint64_t claim_count = world.GetProbeCount("group.term_claim_accepted");
  const ScanStats stats = reader.Scan().value().stats;
  EXPECT_EQ(world.GetProbeCount("group.term_claim_accepted") - claim_count, stats.groups);

  const std::size_t leader_index = cluster.FindReplicaNodes(MakeKey(150)).front();
  SimulatedMachine& old_leader = cluster.machine(leader_index);
  old_leader.Pause();
  for (std::size_t index = 0; index < 6; ++index) {
    if (index != leader_index) world.network().CutLink(old_leader, cluster.machine(index));
  }
  ASSERT_TRUE(writer.Put(MakeKey(150), "new").ok());
  old_leader.Resume();
  EXPECT_EQ(reader.Scan().value().records.at(150).value, "new");
  EXPECT_GT(world.GetProbeCount("client.term_check_failed"), 0);
}

TEST_F(ScanFaultTest, EstablishedReaderOfManyGroupsPaysOneDelayForAPausedNode) {
  ScatterThreeHundredBuckets();
  MeasureSlowestScan();
  cluster.machine(cluster.FindReplicaNodes(MakeKey(150)).front()).Pause();
  EXPECT_LT(MeasureSlowestScan(), milliseconds(30));
  EXPECT_GT(reader.core().GetStats().hedges, 0);
}

TEST_F(ScanFaultTest, WideScanPaysOneDelayForAPausedNode) {
  ScatterThreeHundredBuckets();
  cluster.machine(cluster.FindReplicaNodes(MakeKey(150)).front()).Pause();
  EXPECT_LT(MeasureSlowestScan(), milliseconds(30));
  EXPECT_GT(reader.core().GetStats().hedges, 0);
}

TEST_F(ScanFaultTest, WideScanPaysOneDelayForAFailover) {
  ScatterThreeHundredBuckets();
  const std::uint64_t retry_count = reader.core().GetStats().retries;
  cluster.machine(cluster.FindReplicaNodes(MakeKey(150)).front()).Crash();
  EXPECT_LT(MeasureSlowestScan(), milliseconds(30));
  EXPECT_GT(reader.core().GetStats().retries, retry_count);
}

TEST_F(ScanFaultTest, WideScanPaysOneDelayForAStalledDisk) {
  ScatterThreeHundredBuckets();
  // After a reboot the records are on the disk and in no cache.
  const std::size_t node_index = cluster.FindReplicaNodes(MakeKey(150)).front();
  cluster.machine(node_index).CutPower();
  ASSERT_TRUE(cluster.HealAll().ok());
  ASSERT_TRUE(cluster.WaitUntilFullyReplicated().ok());
  // The reader avoids the node for a few seconds after it finds its old connection reset.
  MeasureSlowestScan();
  cluster.world().RunFor(seconds(5));
  // The reader prefers leaders, and the reboot has cost the node its leaderships.
  const auto is_leader = [](BucketGroup* group) { return group->replica().IsLeader(); };
  ASSERT_TRUE(cluster.world().RunUntil([&] {
    return absl::c_any_of(cluster.node(node_index)->context().buckets.groups(), is_leader);
  }));
  const std::uint64_t hedge_count = reader.core().GetStats().hedges;
  cluster.machine(node_index).disk().SetHung(true);
  EXPECT_LT(MeasureSlowestScan(), milliseconds(30));
  EXPECT_GT(reader.core().GetStats().hedges, hedge_count);
}

}  // namespace
}  // namespace rpstore
