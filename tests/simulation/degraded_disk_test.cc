// Disks that are slow, hung, failing, full or damaged, while their nodes keep running.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "protocol/frame.h"
#include "simulation/harness/route_load.h"
#include "simulation/harness/scenario_steps.h"
#include "simulation/harness/segment_damage.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

TEST(DegradedDiskTest, GroupAcceptsWritesIfItsLeaderCannotWriteSegmentFiles) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "5s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);  // The balancer has finished and moves no leadership.
  SimClient& client = cluster.AddClient();
  cluster.machine(cluster.FindReplicaNodes("key").at(0))
      .disk()
      .InjectErrors({".seg", FileOperation::kWrite});
  Status status;
  for (const TimePoint end = cluster.world().Now() + 1min; cluster.world().Now() < end;) {
    status = PutRecords(client, {.value_bytes = 20'000});
    cluster.world().RunFor(500ms);
  }
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// Loses one of four nodes, adds one whose disk `degrade_disk` changes, and returns the number of
// groups that keep the lost voter.
std::ptrdiff_t CountBlockedRebuilds(std::size_t value_bytes,
                                    absl::FunctionRef<void(SimulatedDisk&)> degrade_disk) {
  SimCluster cluster(
      {.node_count = 4,
       .settings = {
           {"replace-after", "5s"}, {"placement", "scatter"}, {"bucket-capacity", "4KiB"}}});
  EXPECT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  EXPECT_TRUE(
      PutRecords(cluster.AddClient(), {.record_count = 400, .value_bytes = value_bytes}).ok());
  cluster.world().RunFor(2min);  // Every group has segment files.
  cluster.DestroyNode(3);
  degrade_disk(cluster.machine(cluster.AddNode()).disk());
  cluster.world().RunFor(2min);
  // Each group of the lost node lacks one of the three working nodes.
  const auto has_lost_voter = [&](const auto& entry) {
    return std::ranges::count(entry.second.members, cluster.node_id(3), &Peer::id) > 0;
  };
  return std::ranges::count_if(cluster.node(0)->context().membership.groups(), has_lost_voter);
}

TEST(DegradedDiskTest, SpareNodeThatCannotReadSegmentFilesBlocksNoRebuild) {
  const auto fail_reads = [](SimulatedDisk& disk) {
    disk.InjectErrors({".seg", FileOperation::kRead});
  };
  EXPECT_EQ(CountBlockedRebuilds(/*value_bytes=*/1000, fail_reads), 0);
}

TEST(DegradedDiskTest, SpareNodeThatIsTooSmallForAnyReplicaBlocksNoRebuild) {
  const auto shrink = [](SimulatedDisk& disk) { disk.SetCapacity(400 << 10); };
  EXPECT_EQ(CountBlockedRebuilds(/*value_bytes=*/8000, shrink), 0);
}

TEST(DegradedDiskTest, WritesSucceedIfAllDisksAreEquallySlow) {
  SimCluster cluster({.settings = {}, .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  for (const std::size_t index : {0, 1, 2}) cluster.machine(index).disk().SetLatency(850ms, 950ms);
  RouteLoad load(cluster, /*inserts_per_second=*/8, /*route_count=*/1);
  cluster.world().RunFor(3min);
  load.Stop();
  EXPECT_EQ(load.failed_count(), 0) << load.last_error().ToString();
}

// Both followers of the only bucket have hung disks, so that its group commits nothing.
class HungFollowersTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(30s);
    nodes_ = cluster_.FindReplicaNodes("key");
    for (const std::size_t position : {1, 2})
      cluster_.machine(nodes_.at(position)).disk().SetHung(true);
    for (int count = 0; count < 6; ++count) ASSERT_FALSE(client_.Put("key", "value").ok());
  }

  SimCluster cluster_{{.settings = {}}};
  SimClient& client_ = cluster_.AddClient();
  std::vector<std::size_t> nodes_;
};

TEST_F(HungFollowersTest, StatusListsAProblem) {
  const Result<nlohmann::json> status = client_.Administer("status");
  ASSERT_TRUE(status) << status.error().ToString();
  EXPECT_TRUE(!status->at("problems").empty());
}

TEST_F(HungFollowersTest, OnlyNodeWithAWorkingDiskIsNotSafeToStop) {
  const Result<nlohmann::json> verdict =
      client_.Administer("node-safe-to-stop", {{"nodes", {cluster_.machine(nodes_[0]).address()}}});
  ASSERT_TRUE(verdict) << verdict.error().ToString();
  EXPECT_TRUE(verdict->at("safe") == false);
}

TEST(DegradedDiskTest, ErasingAllRecordsEndsDiskFullIfTheWalFilledTheDisk) {
  // As with the default limits on a disk of 256 MiB, the WAL may grow to the whole capacity.
  constexpr std::uint64_t kCapacityBytes = 8 << 20;
  SimCluster cluster({.settings = {}, .configure_node = [](NodeOptions& options) {
                        options.storage = {};
                        options.group_limits.initial_wal_file_bytes = kCapacityBytes / 64;
                        options.group_limits.max_wal_bytes = kCapacityBytes;
                      }});
  for (const std::size_t index : {0, 1, 2})
    cluster.machine(index).disk().SetCapacity(kCapacityBytes);
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  Status status;
  for (int count = 0; count < 1000 && status.ok(); ++count) {
    status = PutRecords(client, {.record_count = 10, .value_bytes = 5000});
    cluster.world().RunFor(10ms);
  }
  ASSERT_TRUE(status.ok() || status.code() == StatusCode::kDiskFull) << status.ToString();
  ASSERT_EQ(client.EraseRange({"key", "kez"}).ToString(), "ok");
  cluster.world().RunFor(3min);
  status = client.Put("key", "value");
  EXPECT_TRUE(status.ok()) << status.ToString();
}

TEST(DegradedDiskTest, NodeRestartsOnAFullCopyOnWriteFileSystem) {
  SimCluster cluster({});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(cluster.AddClient().Put("key", "value").ok());
  cluster.world().RunFor(5s);
  cluster.machine(0).Crash();
  cluster.machine(0).disk().SetCopyOnWrite(true);
  cluster.machine(0).disk().SetFull(true);
  const Status status = cluster.StartNode(0);
  ASSERT_TRUE(status.ok()) << status.ToString();
  cluster.world().RunFor(10s);
  cluster.machine(0).disk().SetFull(false);
  EXPECT_EQ(cluster.WaitUntilFullyReplicated().ToString(), "ok");
  EXPECT_EQ(cluster.CheckReplicasAgree().ToString(), "ok");
}

// Flips a bit of the first occurrence of `value` in the files whose path contains `path_substring`.
bool DamageValue(SimulatedDisk& disk, std::string_view path_substring, std::string_view value) {
  for (const std::string& path : disk.ListFiles(path_substring)) {
    const auto inode = disk.OpenFile(path, OpenMode::kReadOnly).value();
    const std::size_t offset = inode->Read(0, inode->size()).find(value);
    if (offset == std::string::npos) continue;
    disk.FlipBit(path, offset);
    return true;
  }
  return false;
}

// Stores the keys of PutRecords, and damages their first block and its parity on all three nodes.
void StoreDamagedRecords(SimCluster& cluster, SimClient& client) {
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(PutRecords(client, {.record_count = 20, .value_bytes = 1000}).ok());
  cluster.world().RunFor(2min);  // A checkpoint moves the records into segment files.
  for (const std::size_t index : {0, 1, 2}) {
    SimulatedDisk& disk = cluster.machine(index).disk();
    for (const std::string& path : disk.ListFiles(".seg")) FlipBitAndItsParity(disk, path, 500);
  }
}

TEST(DegradedDiskTest, InsertThatNeedsABlockThatNoReplicaCanRepairBlocksNoOtherWrite) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient();
  ASSERT_NO_FATAL_FAILURE(StoreDamagedRecords(cluster, client));
  ASSERT_FALSE(client.Insert("key000000", "value").ok());
  cluster.world().RunFor(30s);
  const Status status = client.Put("other", "value");
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// The leader, `nodes[0]`, loses later keys instead.
void DamageFirstKeysExceptOnLeader(SimCluster& cluster, const std::vector<std::size_t>& nodes) {
  // The group would otherwise heal, by moving the followers' damaged ranges.
  cluster.world().network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kMoveDamagedRanges};
  });
  for (const std::size_t node : nodes) {
    SimulatedDisk& disk = cluster.machine(node).disk();
    for (const std::string& path : disk.ListFiles(".seg")) {
      FlipBitAndItsParity(disk, path, node == nodes[0] ? 15'000 : 500);
    }
  }
}

// Only the leader can read the first keys, and it has lost others.
class DamagedLeaderTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.Initialize().ok());
    ASSERT_TRUE(PutRecords(client, {.record_count = 20, .value_bytes = 1000}).ok());
    cluster.world().RunFor(2min);  // A checkpoint moves the records into segment files.
    nodes = cluster.FindReplicaNodes("key");
    DamageFirstKeysExceptOnLeader(cluster, nodes);
    cluster.world().RunFor(3min);  // The scrubber finds the damage.
    cluster.FindLeader("key")->replica().TransferLeadership(cluster.node_id(nodes[0]));
    cluster.world().RunFor(2s);
  }

  SimCluster cluster{{.settings = {}}};
  SimClient& client = cluster.AddClient({.timeout = 30s});
  std::vector<std::size_t> nodes;
};

TEST_F(DamagedLeaderTest, InsertThatOnlyItCanCheckBlocksNoOtherWrite) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(client.Insert("key000000", "value").code(), StatusCode::kAlreadyExists);
  }
  ASSERT_EQ(client.Insert("key000000", client.Get("key000000").value()).ToString(), "ok");
  cluster.machine(nodes[0]).Crash();
  EXPECT_EQ(client.Put("other", "value").ToString(), "ok");
}

TEST_F(DamagedLeaderTest, InsertBehindAnUnappliedErasureStoresItsValue) {
  ASSERT_TRUE(client.Put("z", "old").ok());
  for (const std::size_t node : nodes) cluster.machine(node).disk().SetLatency(50ms, 50ms);
  client.core().EraseRange({{"z", "zz"}}, [](const Status& /*status*/) {});
  cluster.world().RunFor(20ms);
  EXPECT_EQ(client.Insert("z", "new").ToString(), "ok");
  EXPECT_EQ(client.Get("z"), "new");
}

TEST_F(DamagedLeaderTest, LoggedComparisonsHoldAmongConcurrentWrites) {
  std::mt19937_64 random(1);
  std::vector<SimClient*> clients(4);
  for (SimClient*& writer : clients) writer = &cluster.AddClient();
  int pending_count = 0;
  for (int step = 0; step < 600; ++step) {
    const auto kind = static_cast<Mutation::Kind>(
        random() % 2 == 0 ? random() % 3 : ToInteger(Mutation::Kind::kInsert));
    ++pending_count;
    clients[random() % clients.size()]->StartWrite(
        {{kind, fmt::format("z{}", random() % 3),
          kind == Mutation::Kind::kErase ? "" : std::to_string(step)}},
        [&pending_count](const std::vector<Status>& /*statuses*/) { --pending_count; });
    cluster.world().RunFor(random() % 2000 * 1us);
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return pending_count == 0; }));
  EXPECT_GT(cluster.world().GetProbeCount("bucket.logged_comparison_applied"), 0);
  EXPECT_TRUE(cluster.CheckHistory().ok()) << cluster.CheckHistory().ToString();
}

// The leader learns of its damage only after it has logged the insert.
TEST(DegradedDiskTest, InsertBeforeTheLeaderFindsItsDamageBlocksNoOtherWrite) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(PutRecords(client, {.record_count = 20, .value_bytes = 1000}).ok());
  cluster.world().RunFor(2min);
  const std::vector<std::size_t> nodes = cluster.FindReplicaNodes("key");
  DamageFirstKeysExceptOnLeader(cluster, nodes);
  ASSERT_EQ(client.Insert("key000000", "value").code(), StatusCode::kAlreadyExists);
  cluster.world().RunFor(3min);
  cluster.machine(nodes[0]).Crash();
  const Status status = client.Put("other", "value");
  ASSERT_TRUE(status.ok() || status.code() == StatusCode::kUnavailable ||
              status.code() == StatusCode::kOutcomeUnknown)
      << status.ToString();
  EXPECT_KNOWN_BUG("unrepairable-block-stops-writes", status.ok()) << status.ToString();
}

TEST(DegradedDiskTest, InsertIntoABlockThatIsKnownToBeDamagedFailsAlone) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient();
  ASSERT_NO_FATAL_FAILURE(StoreDamagedRecords(cluster, client));
  ASSERT_TRUE(client.Put("stored", "value").ok());
  cluster.world().RunFor(3min);  // The scrubber finds the damage.
  ASSERT_EQ(cluster.world().GetProbeCount("group.damaged_state_reopened"), 3);
  EXPECT_EQ(client.Insert("key000000", "value").code(), StatusCode::kUnavailable);
  EXPECT_EQ(client.Insert("other", "value").ToString(), "ok");
  EXPECT_EQ(client.Insert("stored", "other value").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(client.Get("other"), "value");
}

TEST(DegradedDiskTest, WritesSucceedIfCompactionNeedsABlockThatNoReplicaCanRepair) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient();
  ASSERT_NO_FATAL_FAILURE(StoreDamagedRecords(cluster, client));
  int late_failure_count = 0;
  for (const TimePoint start = cluster.world().Now(); cluster.world().Now() < start + 3min;) {
    const Status status = PutRecords(client, {.record_count = 20, .value_bytes = 1000});
    if (!status.ok() && cluster.world().Now() > start + 1min) ++late_failure_count;
    cluster.world().RunFor(200ms);
  }
  ASSERT_GT(cluster.world().GetProbeCount("storage.compaction_failed"), 0);
  EXPECT_EQ(late_failure_count, 0);
  // Each replica stopped serving only once.
  EXPECT_EQ(cluster.world().GetProbeCount("group.damaged_state_reopened"), 3);
}

TEST(DegradedDiskTest, DamagedWalRecordCountsAsACorruption) {
  SimCluster cluster({.settings = {}, .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  for (const char* value : {"damaged value", "later value", "last value"}) {
    ASSERT_TRUE(client.Put("key", value).ok());
    cluster.world().RunFor(1s);
  }
  cluster.machine(0).Crash();
  ASSERT_TRUE(DamageValue(cluster.machine(0).disk(), ".wal", "damaged value"));
  ASSERT_TRUE(cluster.StartNode(0).ok());
  cluster.world().RunFor(10s);
  ASSERT_GT(cluster.world().GetProbeCount("wal.damage_detected"), 0);
  EXPECT_TRUE(ReadCounter(*cluster.node(0), "replica_corruptions_total") > 0);
}

TEST(DegradedDiskTest, ScrubberReadsAtItsFullRateIfOneGroupHasAllRecords) {
  constexpr std::uint64_t kBytesPerSecond = 16 << 10;
  SimCluster cluster({.settings = {}, .configure_node = [](NodeOptions& options) {
                        UseDefaultLimits(options);
                        options.storage.scrub_bytes_per_second = kBytesPerSecond;
                        options.storage.scrub_interval = 1s;
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(PutRecords(cluster.AddClient(), {.record_count = 100, .value_bytes = 2000}).ok());
  cluster.world().RunFor(2min);  // A checkpoint moves the records into segment files.
  const SimulatedDisk& disk = cluster.machine(0).disk();
  const std::uint64_t earlier_bytes = disk.read_bytes();
  cluster.world().RunFor(200s);
  const std::uint64_t scrubbed_bytes = disk.read_bytes() - earlier_bytes;
  ASSERT_GT(scrubbed_bytes, 0);
  EXPECT_TRUE(scrubbed_bytes >= 120 * kBytesPerSecond) << scrubbed_bytes;
}

}  // namespace
}  // namespace rpstore
