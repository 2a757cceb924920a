// Groups return to three working replicas without an operator, whatever their size and history.
#include <absl/strings/match.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster_report/cluster_report.h"
#include "http/node_monitor.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Divides the only bucket into 2^`depth` buckets with bounds of 1 KiB. They make the checkpoint as
// large as records with such keys do at the smallest bucket-capacity.
void SplitIntoBuckets(SimCluster& cluster, int depth) {
  const int bucket_count = 1 << depth;
  for (int step = bucket_count / 2; step > 0; step /= 2) {
    int pending_count = 0;
    for (int index = step; index < bucket_count; index += 2 * step) {
      const std::string key = fmt::format("key{:06}{:.<1000}", index, "");
      ++pending_count;
      cluster.FindLeader(key)->SplitAt(key, [&](const Status&) { --pending_count; });
      if (pending_count == 64) {
        ASSERT_TRUE(cluster.world().RunUntil([&] { return pending_count == 0; }));
      }
    }
    ASSERT_TRUE(cluster.world().RunUntil([&] { return pending_count == 0; }));
  }
}

// Long keys in small buckets give a large checkpoint with few records.
void FillSmallBuckets(SimCluster& cluster, int batch_count) {
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 60s});
  for (int index = 0; index < batch_count; ++index) {
    const RecordShape shape{fmt::format("key{:03}/", index), 500, 1024, 100};
    ASSERT_EQ(PutRecords(client, shape).ToString(), "ok");
  }
  cluster.world().RunFor(70s);  // Includes a periodic checkpoint.
}

// Destroys a follower of the group that owns "key", and returns the machine of a new node.
SimulatedMachine& ReplaceFollowerMachine(SimCluster& cluster) {
  cluster.DestroyNode(cluster.FindReplicaNodes("key").at(2));
  return cluster.machine(cluster.AddNode());
}

const std::map<std::string, std::string> kSmallBucketSettings = {{"bucket-capacity", "4KiB"},
                                                                 {"replace-after", "2s"}};

TEST(ReplicaRebuildTest, GroupWithACheckpointLargerThanAFrameIsRebuilt) {
  SimCluster cluster({.settings = kSmallBucketSettings, .configure_node = [](NodeOptions& options) {
                        UseDefaultLimits(options);
                        options.group_limits.max_wal_bytes =
                            4 << 20;  // Forces a checkpoint near the last split.
                        options.group_limits.initial_wal_file_bytes = 512 << 10;
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_NO_FATAL_FAILURE(SplitIntoBuckets(cluster, /*depth=*/14));
  ReplaceFollowerMachine(cluster);
  const Status status = cluster.WaitUntilFullyReplicated(15s);
  EXPECT_TRUE(status.ok()) << status.ToString();
}

TEST(ReplicaRebuildTest, GroupWhoseManifestTakesSecondsToTransferIsRebuilt) {
  SimCluster cluster({.settings = kSmallBucketSettings, .configure_node = UseDefaultLimits});
  ASSERT_NO_FATAL_FAILURE(FillSmallBuckets(cluster, /*batch_count=*/2));
  ReplaceFollowerMachine(cluster).network_interface().SetBandwidth(/*megabits_per_second=*/4);
  const Status status = cluster.WaitUntilFullyReplicated(2min);
  EXPECT_TRUE(status.ok()) << status.ToString();
}

TEST(ReplicaRebuildTest, ChunkThatTakesOverASecondIsTransferredOnce) {
  constexpr std::size_t kRecordCount = 400;
  constexpr std::size_t kValueBytes = 10000;
  SimCluster cluster({.settings = {{"replace-after", "5s"}}, .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(
      PutRecords(cluster.AddClient(), {.record_count = kRecordCount, .value_bytes = kValueBytes})
          .ok());
  cluster.world().RunFor(2min);  // A checkpoint moves the records into a segment file.
  SimulatedNetworkInterface& link = ReplaceFollowerMachine(cluster).network_interface();
  link.SetBandwidth(/*megabits_per_second=*/6);
  ASSERT_TRUE(cluster.WaitUntilFullyReplicated(2min).ok());
  EXPECT_GT(link.counters().received_bytes, kRecordCount * kValueBytes);
  EXPECT_LT(link.counters().received_bytes, 1.2 * kRecordCount * kValueBytes);
}

TEST(ReplicaRebuildTest, FollowerWithAHungDiskIsReplaced) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "5s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);  // The balancer has finished and replaces no member.
  SimClient& client = cluster.AddClient();
  const std::size_t follower = cluster.FindReplicaNodes("key").at(2);
  cluster.machine(follower).disk().SetHung(true);
  for (int second = 0; second < 60; ++second) {
    ASSERT_EQ(client.Put("key", "value").ToString(), "ok");
    cluster.world().RunFor(1s);
  }
  EXPECT_EQ(std::ranges::count(cluster.FindReplicaNodes("key"), follower), 0);
}

TEST(ReplicaRebuildTest, FollowerThatCannotReadAnySegmentFileIsReplaced) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "5s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(cluster.AddClient().Put("key", "value").ok());
  cluster.world().RunFor(2min);  // A checkpoint moves the record into a segment file.
  const std::size_t follower = cluster.FindReplicaNodes("key").at(2);
  cluster.machine(follower).disk().InjectErrors({".seg", FileOperation::kRead});
  cluster.world().RunFor(3min);
  ASSERT_GT(cluster.world().GetProbeCount("group.corruption_reported"), 0);
  EXPECT_EQ(std::ranges::count(cluster.FindReplicaNodes("key"), follower), 0);
}

// Returns whether both other members of a group that `founder` is founding have its first entry.
bool HasUncommittedFirstEntry(const SimCluster& cluster, const Node& founder) {
  return std::ranges::any_of(founder.context().groups.ListReplicas(), [&](const Replica* replica) {
    return std::ranges::count_if(cluster.ListRunningNodes(), [&](const Node* node) {
             const Replica* member = node->context().groups.FindReplica(replica->group());
             if (member == nullptr) return false;
             const ReplicaStatus status = member->GetStatus();
             return status.has_had_leader && status.applied.term == Term{1} &&
                    member->GetRoute().leader == founder.context().membership.self().peer.id;
           }) == 3;
  });
}

TEST(ReplicaRebuildTest, GroupWhoseFounderIsLostAfterItsFirstElectionRecovers) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "3s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  const std::size_t founder = cluster.AddNode();
  ASSERT_TRUE(cluster.world().RunUntil(
      [&] { return HasUncommittedFirstEntry(cluster, *cluster.node(founder)); }));
  cluster.DestroyNode(founder);
  const Status status = cluster.WaitUntilFullyReplicated(2min);
  EXPECT_TRUE(status.ok()) << status.ToString();
}

TEST(ReplicaRebuildTest, GroupsAreRebuiltIfOneProcessHasMostEventLoops) {
  // Nodes 3 and above are the event loops of one process.
  const auto assign_host = [](NodeOptions& options) {
    if (std::stoi(options.listen_address.substr(4)) >= 3) options.host = HostId{1};
  };
  SimCluster cluster(
      {.node_count = 19, .settings = {{"replace-after", "2s"}}, .configure_node = assign_host});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  ASSERT_EQ(cluster.WaitUntilFullyReplicated().ToString(), "ok");
  cluster.DestroyNode(2);
  const Status status = cluster.WaitUntilFullyReplicated(1min);
  EXPECT_TRUE(status.ok()) << status.ToString();
}

TEST(ReplicaRebuildTest, SurplusGroupsOfASoleSurvivorAreRebuiltOnOneEventLoop) {
  // Nodes 0 to 23 are the event loops of three processes.
  const auto assign_host = [](NodeOptions& options) {
    options.host = HostId{1 + std::stoul(options.listen_address.substr(4)) / 8};
  };
  SimCluster cluster({.node_count = 24, .settings = {}, .configure_node = assign_host});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  SimClient& client = cluster.AddClient({.seeds = {cluster.machine(0).address()}, .timeout = 3min});
  ASSERT_TRUE(client.Put("key", "value").ok());
  cluster.world().RunFor(1s);
  nlohmann::json removal = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
  for (std::size_t index = 8; index < 24; ++index) {
    cluster.DestroyNode(index);
    removal["nodes"] += cluster.machine(index).address();
  }
  cluster.world().RunFor(10s);
  ASSERT_TRUE(client.Administer("node-remove", removal));
  cluster.AddNode();
  EXPECT_EQ(client.Get("key"), "value");
}

TEST(ReplicaRebuildTest, ReplicaWithoutItsEmptyStateDirectoryRecovers) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "5s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);
  SimulatedMachine& machine = cluster.machine(0);
  machine.Crash();
  ASSERT_TRUE(machine.disk().ListFiles("/state-").empty());
  DiskImage image = machine.disk().CopyImage();
  ASSERT_GT(std::erase_if(
                image, [](const auto& entry) { return absl::StrContains(entry.first, "/state-"); }),
            0);
  machine.disk().RestoreImage(image);
  // A refusal to start is correct too, since the other nodes then replace the replicas.
  std::ignore = cluster.StartNode(0);
  cluster.world().RunFor(1min);
  const Status status = cluster.CheckFullyReplicated();
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// A restarted follower needs a snapshot, which takes about a second for 100 records.
class SnapshotCatchUpTest : public testing::Test {
 protected:
  explicit SnapshotCatchUpTest(std::size_t record_count = 200) : record_count_(record_count) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(30s);
    follower_ = cluster_.FindReplicaNodes("key").at(2);
    cluster_.machine(follower_).Crash();
    ASSERT_EQ(
        PutRecords(client_, {.record_count = record_count_, .value_bytes = 10'000}).ToString(),
        "ok");
    cluster_.world().RunFor(70s);  // A checkpoint truncates the log.
    ASSERT_TRUE(cluster_.StartNode(follower_).ok());
  }

  void PauseLeaderDuringTransfer() {
    SimulatedWorld& world = cluster_.world();
    const std::uint64_t chunk_count = world.GetProbeCount("group.snapshot_chunk_received");
    ASSERT_TRUE(world.RunUntil(
        [&] { return world.GetProbeCount("group.snapshot_chunk_received") > chunk_count; }));
    cluster_.machine(cluster_.FindReplicaNodes("key").at(0)).Pause();
  }

  const std::size_t record_count_;
  SimCluster cluster_{{.settings = {{"replace-after", "1h"}, {"placement", "scatter"}},
                       .configure_node = [](NodeOptions& options) {
                         options.group_limits.snapshot_bytes_per_second = 1 << 20;
                       }}};
  SimClient& client_ = cluster_.AddClient();
  std::size_t follower_ = 0;
};

TEST_F(SnapshotCatchUpTest, NodeIsReadyOnlyOnceItsReplicaHasCaughtUp) {
  const Replica& leader = cluster_.FindLeader("key")->replica();
  const GroupId group = leader.group();
  const LogIndex missed_index = leader.GetAppliedIndex();
  // The transfer outlasts the elections of the node's other groups.
  cluster_.machine(follower_).network_interface().SetBandwidth(/*megabits_per_second=*/2);
  const NodeContext& context = cluster_.node(follower_)->context();
  const NodeMonitor& monitor =
      cluster_.machine(follower_).Own(std::make_unique<NodeMonitor>(std::vector{&context}));
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return monitor.CheckReadiness().ok(); }));
  const Replica* replica = context.groups.FindReplica(group);
  EXPECT_TRUE(replica != nullptr && replica->GetAppliedIndex() >= missed_index);
}

TEST_F(SnapshotCatchUpTest, NodeWithADamagedCheckpointIsReadyOnlyOnceItHasTheReplica) {
  ASSERT_TRUE(cluster_.WaitUntilFullyReplicated(2min).ok());
  const GroupId group = cluster_.FindLeader("key")->replica().group();
  SimulatedMachine& machine = cluster_.machine(follower_);
  machine.Crash();
  machine.disk().FlipBit("/data/groups/" + FormatHexId(group) + "/checkpoint", 20);
  machine.network_interface().SetBandwidth(/*megabits_per_second=*/2);
  ASSERT_TRUE(cluster_.StartNode(follower_).ok());
  const NodeContext& context = cluster_.node(follower_)->context();
  const NodeMonitor& monitor = machine.Own(std::make_unique<NodeMonitor>(std::vector{&context}));
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return monitor.CheckReadiness().ok(); }));
  EXPECT_NE(context.groups.FindReplica(group), nullptr);
}

TEST_F(SnapshotCatchUpTest, NodeIsNotReadyBetweenFailedFetches) {
  ASSERT_TRUE(cluster_.WaitUntilFullyReplicated(2min).ok());
  const std::string group = FormatHexId(cluster_.FindLeader("key")->replica().group());
  SimulatedMachine& machine = cluster_.machine(follower_);
  machine.Crash();
  // The directory now resembles a copy from before the node joined the group.
  FileSystem& file_system = machine.StartProcess().file_system();
  const std::string path = "/data/groups/" + group;
  ASSERT_TRUE(FileInventory::Open(file_system, "/data").value()->Remove(path + "/checkpoint").ok());
  ASSERT_TRUE(file_system.Remove(path).ok());
  machine.Crash();
  machine.disk().InjectErrors({group, FileOperation::kWrite});
  ASSERT_TRUE(cluster_.StartNode(follower_).ok());
  const NodeMonitor& monitor =
      machine.Own(std::make_unique<NodeMonitor>(std::vector{&cluster_.node(follower_)->context()}));
  EXPECT_FALSE(cluster_.world().RunUntil([&] { return monitor.CheckReadiness().ok(); }, 30s));
  machine.disk().ClearErrors();
  EXPECT_TRUE(cluster_.world().RunUntil([&] { return monitor.CheckReadiness().ok(); }));
}

TEST_F(SnapshotCatchUpTest, WriteSucceedsIfTheLeaderHangsDuringTheTransfer) {
  ASSERT_NO_FATAL_FAILURE(PauseLeaderDuringTransfer());
  const Status status = client_.Put("key", "value");
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// The transfer takes longer than the default timeout.
class LargeSnapshotCatchUpTest : public SnapshotCatchUpTest {
 protected:
  LargeSnapshotCatchUpTest() : SnapshotCatchUpTest(/*record_count=*/1000) {}
};

TEST_F(LargeSnapshotCatchUpTest, WriteSucceedsIfTheLeaderHangsDuringTheTransfer) {
  ASSERT_NO_FATAL_FAILURE(PauseLeaderDuringTransfer());
  const Status status = client_.Put("key", "value");
  ASSERT_EQ(cluster_.AddClient({.timeout = 60s}).Put("key", "later").ToString(), "ok");
  EXPECT_KNOWN_BUG("snapshot-waits-for-paused-source", status.ok());
}

}  // namespace
}  // namespace rpstore
