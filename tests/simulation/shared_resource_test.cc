// One client, group or task must not use up a resource that others share with it.
#include <gtest/gtest.h>

#include <absl/algorithm/container.h>
#include <nlohmann/json.hpp>

#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

TEST(SharedResourceTest, FinishedBatchesOfOtherClientsBlockNoWrite) {
  SimCluster cluster({.settings = {{"placement", "scatter"}, {"bucket-capacity", "256MiB"}},
                      .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  // The keys of all batches together are twice as large as a group's deduplication table.
  Status status;
  for (int index = 0; index < 128 && status.ok(); ++index) {
    status = PutRecords(cluster.AddClient(), {.record_count = 256, .key_bytes = 1024});
    cluster.world().RunFor(10ms);
  }
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// Writes `batch` again whenever it has ended, until the world is destroyed.
void RepeatBatch(SimClient& client, const std::vector<Mutation>& batch) {
  client.core().Write(batch, [&](const std::vector<Status>&) { RepeatBatch(client, batch); });
}

// Returns two groups whose only common member leads both.
std::optional<std::pair<GroupRoute, GroupRoute>> FindGroupsOfOneLeader(const Node& node) {
  for (const auto& [first_id, first] : node.context().membership.groups()) {
    for (const auto& [second_id, second] : node.context().membership.groups()) {
      if (first.leader == second.leader && CountCommonMembers(first, second) == 1)
        return std::pair(first, second);
    }
  }
  return std::nullopt;
}

TEST(SharedResourceTest, BatchesForASlowGroupFailNoBatchForAnotherGroupOfItsLeader) {
  std::vector<Mutation> slow_batch;
  SimCluster cluster({.node_count = 12,
                      .settings = {{"placement", "scatter"}, {"bucket-capacity", "256MiB"}},
                      .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(1min);
  const auto groups = FindGroupsOfOneLeader(*cluster.node(0));
  ASSERT_TRUE(groups);
  const auto& [healthy, slow] = *groups;
  ASSERT_TRUE(DivideKeySpace(cluster, "slow", healthy, slow).ok());
  for (const Peer& member : slow.members) {
    if (member.id != slow.leader) GetMemberMachine(cluster, member).disk().SetLatency(100ms, 100ms);
  }
  SimClient& client = cluster.AddClient();
  const RecordShape healthy_shape{"healthy", 20'000, 0, 200};
  ASSERT_EQ(PutRecords(client, healthy_shape).ToString(), "ok");

  slow_batch = MakePuts(cluster.world(), {"slow", 20'000, 0, 200});
  for (int count = 0; count < 4; ++count)
    RepeatBatch(cluster.AddClient({.timeout = 30s}), slow_batch);
  cluster.world().RunFor(2s);
  const TimePoint start_time = cluster.world().Now();
  const Status status = PutRecords(client, healthy_shape);
  EXPECT_TRUE(status.ok()) << status.ToString();
  EXPECT_LT(cluster.world().Now() - start_time, 1s);
}

// With nine nodes, the clients' seed has no replica, and forwards their requests.
class LargeValueScanTest : public testing::TestWithParam</*node_count=*/std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Nodes, LargeValueScanTest, testing::Values(3, 9));

// A node holds what it has read until the reply is sent, which takes 8 s on these links.
TEST_P(LargeValueScanTest, ScansStayNearTheReplyBudget) {
  constexpr std::size_t kClientCount = 48;
  constexpr std::size_t kValueBytes = 1 << 20;
  std::size_t success_count = 0;
  SimCluster cluster({.node_count = GetParam(),
                      .settings = {{"bucket-capacity", "256MiB"}},
                      .configure_node = [](NodeOptions& options) {
                        UseDefaultLimits(options);
                        options.storage.cache_bytes = 256 << 10;
                        options.storage.scrub_interval = 1h;
                        options.max_scan_reply_bytes = 2 * kValueBytes;
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  const RecordShape shape{.record_count = kClientCount, .value_bytes = kValueBytes};
  ASSERT_TRUE(PutRecords(cluster.AddClient({.timeout = 60s}), shape).ok());
  cluster.world().RunFor(2min);  // A checkpoint moves the records into segment files.
  const SimulatedDisk& disk = cluster.machine(cluster.FindReplicaNodes("key").at(0)).disk();
  const std::uint64_t earlier_bytes = disk.read_bytes();
  std::vector<std::string> seeds;
  for (std::size_t index = 0; index < cluster.node_count() && seeds.empty(); ++index) {
    if (std::ranges::count(cluster.FindReplicaNodes("key"), index) == 0)
      seeds.push_back(cluster.machine(index).address());
  }
  for (std::size_t index = 0; index < kClientCount; ++index) {
    SimClient& client = cluster.AddClient({.seeds = seeds, .timeout = 5min});
    client.machine().network_interface().SetBandwidth(/*megabits_per_second=*/1);
    const std::string key = fmt::format("key{:06}", index);
    ScanOptions options = ScanOptions::ForPrefix(key);
    if (!seeds.empty()) options.limit = 1;  // The forwarded reply then carries the record.
    client.StartScan(options, [&](const auto& result) {
      success_count += result && result->records.size() == 1 ? 1 : 0;
    });
  }
  cluster.world().RunFor(200ms);
  const std::uint64_t read_bytes = disk.read_bytes() - earlier_bytes;
  // What an owner passes to a forwarder leaves it at once.
  EXPECT_TRUE(GetParam() > 3 || read_bytes <= 8 * kValueBytes) << read_bytes;
  for (std::size_t index = 0; index < cluster.node_count(); ++index)
    EXPECT_LE(cluster.node(index)->context().runtime.network().GetUnsentBytes(), 4 * kValueBytes);
  EXPECT_TRUE(cluster.world().RunUntil([&] { return success_count == kClientCount; }, 5min));
}

std::size_t CountBuckets(SimCluster& cluster, std::size_t node_index) {
  std::size_t bucket_count = 0;
  for (const BucketGroup* group : cluster.node(node_index)->context().buckets.groups())
    bucket_count += group->GetBucketCount();
  return bucket_count;
}

TEST(SharedResourceTest, BucketsBecomeLargerOnceTheyTakeHalfOfTheirMemory) {
  SimCluster cluster(
      {.settings = {{"bucket-capacity", "4KiB"}},
       .configure_node = [](NodeOptions& options) { options.max_bucket_bytes = 512 << 10; }});
  ASSERT_TRUE(cluster.Initialize().ok());
  const RecordShape shape{.record_count = 4000, .value_bytes = 1000};
  ASSERT_TRUE(PutRecords(cluster.AddClient({.timeout = 60s}), shape).ok());
  cluster.world().RunFor(30s);
  const std::size_t bucket_count = CountBuckets(cluster, 0);
  EXPECT_GT(bucket_count, 90);
  EXPECT_LT(bucket_count, 200);
}

// The parameter is the index of the node with little memory.
class SmallNodeTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.Initialize().ok()); }

  void ShrinkNode() {
    small_address_ = cluster_.machine(GetParam()).address();
    cluster_.machine(GetParam()).Crash();
    cluster_.world().RunFor(5s);
    ASSERT_TRUE(cluster_.StartNode(GetParam()).ok());
    cluster_.world().RunFor(10s);
  }

  void WriteRecords() {
    const RecordShape shape{.record_count = 4000, .value_bytes = 1000};
    ASSERT_TRUE(PutRecords(cluster_.AddClient({.timeout = 60s}), shape).ok());
    cluster_.world().RunFor(30s);
  }

  // Half of the small budget holds about 95 buckets, and all of it 190.
  static constexpr std::size_t kMaxBucketCount = 200;
  std::string small_address_;
  SimCluster cluster_{
      {.settings = {{"bucket-capacity", "4KiB"}}, .configure_node = [this](NodeOptions& options) {
         if (options.listen_address == small_address_) options.max_bucket_bytes = 512 << 10;
       }}};
};

TEST_P(SmallNodeTest, LeadersSplitNoMoreBucketsThanItHolds) {
  ASSERT_NO_FATAL_FAILURE(ShrinkNode());
  ASSERT_NO_FATAL_FAILURE(WriteRecords());
  EXPECT_GT(CountBuckets(cluster_, GetParam()), 90);
  EXPECT_LT(CountBuckets(cluster_, GetParam()), kMaxBucketCount);
}

TEST_P(SmallNodeTest, ExistingBucketsFitItsMemory) {
  ASSERT_NO_FATAL_FAILURE(WriteRecords());
  ASSERT_NO_FATAL_FAILURE(ShrinkNode());
  cluster_.world().RunFor(1min);
  EXPECT_KNOWN_BUG("existing-buckets-exceed-memory",
                   CountBuckets(cluster_, GetParam()) < kMaxBucketCount);
}

INSTANTIATE_TEST_SUITE_P(EachNode, SmallNodeTest, testing::Values(0, 1, 2));

TEST(SharedResourceTest, ScansThatAlsoWaitForALostRangeFailNoHealthyRead) {
  SimCluster cluster(
      {.node_count = 5, .settings = {{"placement", "scatter"}, {"replace-after", "1h"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  std::optional<std::pair<GroupRoute, GroupRoute>> owners;
  const auto& groups = cluster.node(0)->context().membership.groups();
  for (const auto& [first_id, first] : groups) {
    for (const auto& [second_id, second] : groups) {
      if (CountCommonMembers(first, second) == 1) owners.emplace(first, second);
    }
  }
  ASSERT_TRUE(owners);
  const auto& [healthy, lost] = *owners;
  ASSERT_TRUE(DivideKeySpace(cluster, "m", healthy, lost).ok());
  std::string common_address;
  for (const Peer& member : lost.members) {
    if (absl::c_linear_search(healthy.members, member)) {
      common_address = member.address;
    } else {
      GetMemberMachine(cluster, member).Crash();
    }
  }
  cluster.world().RunFor(5s);
  // A client without an image sends the whole range to its seed, which holds both groups.
  const ClientOptions options{.seeds = {common_address}, .timeout = 1min};
  for (int count = 0; count < 2200; ++count)
    cluster.AddClient(options).StartScan({}, [](const auto&) {});
  cluster.world().RunFor(50ms);
  const Result<ScanResult> result = cluster.AddClient(options).Scan({.to = "b"});
  ASSERT_TRUE(result) << result.error().ToString();
  EXPECT_EQ(result->stats.retries, 0);
}

TEST(SharedResourceTest, VerifySucceedsAfterEarlierRunsWereInterrupted) {
  SimCluster cluster({.settings = {{"bucket-capacity", "256MiB"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(
      PutRecords(cluster.AddClient({.timeout = 60s}), {.record_count = 1200, .value_bytes = 10'000})
          .ok());
  cluster.world().RunFor(2min);
  for (const std::size_t index : {0, 1, 2}) cluster.machine(index).disk().SetLatency(300ms, 300ms);
  SimClient& client = cluster.AddClient({.timeout = 1min});
  const auto run_verify = [&] {
    const Result<nlohmann::json> report = client.Administer("verify");
    return report ? report->at("problems").dump() : report.error().ToString();
  };
  ASSERT_EQ(run_verify(), "[]");
  for (int count = 0; count < 24; ++count) {
    SimClient& interrupted = cluster.AddClient({.timeout = 1h});
    interrupted.core().Administer("verify", "{}", [](const auto&) {});
    cluster.world().RunFor(100ms);
    interrupted.machine().Crash();
  }
  EXPECT_EQ(run_verify(), "[]");

  int success_count = 0;
  SimClient& concurrent = cluster.AddClient({.timeout = 1h});
  for (int count = 0; count < 24; ++count) {
    concurrent.core().Administer("verify", "{}", [&](const Result<std::string>& report) {
      if (report && nlohmann::json::parse(*report)["ok"] == true) ++success_count;
    });
    cluster.world().RunFor(100ms);
  }
  EXPECT_TRUE(cluster.world().RunUntil([&] { return success_count == 24; }, 30min));
}

// With a tombstone beside its record, only decoding shows that a bucket has no median.
class UnsplittableBucketTest : public testing::TestWithParam</*has_tombstones=*/bool> {};
INSTANTIATE_TEST_SUITE_P(Tombstones, UnsplittableBucketTest, testing::Bool());

// Decoding takes no simulated time, so the bytes that one event reads stand for the stall.
TEST_P(UnsplittableBucketTest, NewLeaderChecksThemOverSeveralLoopIterations) {
  constexpr std::size_t kRecordCount = 200;
  constexpr std::size_t kValueBytes = 50'000;
  SimCluster cluster({.configure_node = [](NodeOptions& options) {
    UseDefaultLimits(options);
    options.storage.cache_bytes = 256 << 10;
    options.storage.scrub_interval = 1h;
  }});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(PutRecords(client, {.record_count = kRecordCount, .value_bytes = kValueBytes}).ok());
  cluster.world().RunFor(70s);  // A checkpoint moves the records into segment files.
  for (std::size_t index = 0; GetParam() && index < kRecordCount; ++index) {
    const Mutation erasure{Mutation::Kind::kErase, fmt::format("key{:06}.", index)};
    ASSERT_TRUE(client.Write({erasure}).front().ok());
  }
  ASSERT_EQ(cluster.FindLeader("key")->GetBucketCount(), kRecordCount);

  const std::size_t successor = cluster.FindReplicaNodes("key").at(1);
  const SimulatedDisk& disk = cluster.machine(successor).disk();
  cluster.FindLeader("key")->replica().TransferLeadership(cluster.node_id(successor));
  const std::uint64_t election_count = cluster.world().GetProbeCount("group.leader_elected");
  std::uint64_t read_bytes = disk.read_bytes();
  std::uint64_t max_event_bytes = 0;
  const auto record_event = [&] {
    max_event_bytes = std::max(max_event_bytes, disk.read_bytes() - read_bytes);
    read_bytes = disk.read_bytes();
    return false;
  };
  std::ignore = cluster.world().RunUntil(record_event, 5s);
  ASSERT_GT(cluster.world().GetProbeCount("group.leader_elected"), election_count);
  EXPECT_LT(max_event_bytes, kRecordCount * kValueBytes / 2);
}

}  // namespace
}  // namespace rpstore
