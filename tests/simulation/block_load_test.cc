// Sorted batches, which real clients send as blocks, on whole clusters.

#include <gmock/gmock.h>

#include "simulation/harness/scenario_steps.h"
#include "simulation/salvage_helpers.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBatchRecords = 120;

std::vector<Mutation> MakeInserts(std::string_view prefix, std::size_t first_number) {
  std::vector<Mutation> inserts;
  for (std::size_t number = first_number; number < first_number + kBatchRecords; ++number) {
    inserts.push_back({Mutation::Kind::kInsert, fmt::format("{}/{:06}", prefix, number),
                       fmt::format("{:x>600}", number)});
  }
  return inserts;
}

RecordMap ScanRecords(SimClient& client) {
  const ScanResult result = client.Scan().value();
  RecordMap records;
  for (const auto& record : result.records) records.emplace(record.key, record.value);
  return records;
}

TEST(BlockLoadTest, BlocksAreSentOnlyAfterTheUpgradeIsFinalized) {
  SimCluster cluster({.starts_finalized = false, .previous_version = ClusterVersion::kRelease06});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  for (const char* prefix : {"a", "b"}) {
    EXPECT_TRUE(FindFirstError(client.Write(MakeInserts(prefix, 0))).ok());
  }
  EXPECT_EQ(cluster.world().GetProbeCount("client.blocks_sent"), 0);
  ASSERT_TRUE(cluster.FinalizeUpgrade().ok());
  cluster.world().RunFor(3s);
  EXPECT_TRUE(FindFirstError(client.Write(MakeInserts("c", 0))).ok());
  EXPECT_GT(cluster.world().GetProbeCount("bucket.blocks_stored"), 0);
  EXPECT_EQ(ScanRecords(client).size(), 3 * kBatchRecords);
}

TEST(BlockLoadTest, ClientStopsEncodingWhileItsBlocksOverlapRecords) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(FindFirstError(client.Write(MakeInserts("a", 0))).ok());
  }
  EXPECT_EQ(cluster.world().GetProbeCount("bucket.blocks_unpacked"), 1);
  cluster.world().RunFor(2s);
  const std::uint64_t admitted_count = cluster.world().GetProbeCount("bucket.blocks_admitted");
  EXPECT_TRUE(FindFirstError(client.Write(MakeInserts("b", 0))).ok());
  EXPECT_GT(cluster.world().GetProbeCount("bucket.blocks_admitted"), admitted_count);
}

TEST(BlockLoadTest, SalvageReplaysLoggedBlocks) {
  SimCluster cluster({.settings = {}, .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(FindFirstError(client.Write(MakeInserts("a", 0))).ok());
  ASSERT_TRUE(client.Erase("a/000007").ok());
  ASSERT_GT(cluster.world().GetProbeCount("bucket.blocks_stored"), 0);
  const RecordMap expected = ScanRecords(client);
  cluster.world().RunFor(1s);
  cluster.machine(0).Crash();
  EXPECT_EQ(SalvagedDisk(cluster.machine(0).disk()).ReadAllRecords(), expected);
}

// Two clients load the same keys in batches that overlap, and repeat each batch until it succeeds.
// The parameter is the seed.
class BlockLoadFaultTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t kBatchCount = 24;

  void LoadBatch(SimClient& client, std::size_t index, std::size_t stride) {
    if (index >= kBatchCount) {
      ++finished_count_;
      return;
    }
    const std::size_t first_number = index * kBatchRecords + (stride > 1 ? kBatchRecords / 2 : 0);
    std::vector<Mutation> inserts = MakeInserts("load", first_number);
    for (const Mutation& insert : inserts) expected_[insert.key] = insert.value;
    client.StartWrite(std::move(inserts), [=, this, &client](const std::vector<Status>& statuses) {
      const std::size_t next_index = FindFirstError(statuses).ok() ? index + stride : index;
      cluster_.world().ScheduleAction(stride * (random_() % 200) * 1ms, [=, this, &client] {
        LoadBatch(client, next_index, stride);
      });
    });
  }

  // Hands off or spreads the bucket that is being loaded, or cuts its leader's power.
  void DisturbTail() {
    const std::string key = expected_.rbegin()->first;
    BucketGroup* leader = cluster_.FindLeader(key);
    if (leader == nullptr) return;
    if (random_() % 12 == 0 && !cluster_.HasStoppedNode()) {
      const std::size_t node_index = cluster_.FindReplicaNodes(key).front();
      cluster_.machine(node_index).CutPower();
      cluster_.world().ScheduleAction(
          1s, [this, node_index] { EXPECT_TRUE(cluster_.StartNode(node_index).ok()); });
      return;
    }
    const std::vector<Node*> nodes = cluster_.ListRunningNodes();
    const auto& groups = nodes[random_() % nodes.size()]->context().buckets.groups();
    if (groups.empty()) return;
    leader->HandOff(
        leader->FindBucket(key)->range, random_() % 3 == 0 ? SlotMask(0xFFFFFFFF) : SlotMask::All(),
        groups[random_() % groups.size()]->replica().GetRoute(), [](const Status& /*status*/) {});
  }

  std::mt19937_64 random_{GetParam()};
  SimCluster cluster_{
      {.seed = GetParam(), .node_count = 5, .settings = {{"bucket-capacity", "256KiB"}}}};
  RecordMap expected_;
  int finished_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BlockLoadFaultTest, testing::Range<std::uint64_t>(1, 7));

TEST_P(BlockLoadFaultTest, StoresEveryRecordThroughSplitsHandoffsSpreadsAndPowerLosses) {
  ASSERT_TRUE(cluster_.Initialize().ok());
  cluster_.world().RunFor(10s);
  LoadBatch(cluster_.AddClient(), 0, 1);
  LoadBatch(cluster_.AddClient(), 1, 5);
  for (int step = 0; finished_count_ < 2; ++step) {
    ASSERT_LT(step, 2000);
    cluster_.world().RunFor(random_() % 100 * 1ms);
    DisturbTail();
  }
  cluster_.world().RunFor(2s);
  ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  EXPECT_EQ(ScanRecords(cluster_.AddClient()), expected_);
  EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
  EXPECT_TRUE(cluster_.CheckHistory().ok());
  EXPECT_GT(cluster_.world().GetProbeCount("bucket.blocks_stored"), 0);
  EXPECT_GT(cluster_.world().GetProbeCount("bucket.split_proposed"), 0);
  EXPECT_GT(cluster_.world().GetProbeCount("handoff.activate_applied"), 0);
}

}  // namespace
}  // namespace rpstore
