// Files that are missing or unreadable for a while cost time, but no acknowledged write.

#include <gmock/gmock.h>

#include "simulation/harness/sim_cluster.h"
#include "storage/wal/wal_reader.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// The format versions of `identity`, before and after the node has joined.
constexpr std::uint32_t kReversibleVersion = 4;
constexpr std::uint32_t kFinalizedVersion = 9;

class UnreadableFileTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(client_.Put("key", "old").ok());
    cluster_.world().RunFor(70s);  // A checkpoint moves the record into a segment file.
  }

  void ExpectIntactAfterHealing(const std::string& expected_value) {
    ASSERT_EQ(cluster_.HealAll().ToString(), "ok");
    EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    EXPECT_EQ(client_.Get("key"), expected_value);
    EXPECT_TRUE(cluster_.CheckReplicasAgree().ok());
    EXPECT_THAT(cluster_.former_node_ids(), testing::IsEmpty());
  }

  static void RevertToFirstFormat(SimulatedMachine& machine) {
    FileSystem& file_system = machine.StartProcess().file_system();
    const bool is_finalized =
        ReadCheckedFile(file_system, "/data/identity", kFinalizedVersion).has_value();
    const std::string identity =
        ReadCheckedFile(file_system, "/data/identity",
                        is_finalized ? kFinalizedVersion : kReversibleVersion)
            .value();
    ASSERT_TRUE(WriteCheckedFile(file_system, "/data/identity", 1, identity).ok());
    ASSERT_TRUE(file_system.Remove("/data/inventory").ok());
    machine.Crash();
  }

  // Restarts all nodes, so that no file is open or cached.
  void RestartAllNodes(absl::FunctionRef<void(SimulatedDisk&)> inject_fault) {
    for (const std::size_t index : {0, 1, 2}) {
      cluster_.machine(index).Crash();
      inject_fault(cluster_.machine(index).disk());
      ASSERT_TRUE(cluster_.StartNode(index).ok());
    }
  }

  SimCluster cluster_{{.settings = {{"replace-after", "1h"}}}};
  SimClient& client_ = cluster_.AddClient();
};

// Parameters: a substring of the affected paths; the failing operation, or none for absent files.
class FileFaultAtStartTest
    : public UnreadableFileTest,
      public testing::WithParamInterface<std::tuple<std::string, std::optional<FileOperation>>> {
 protected:
  void RunWithFault(const std::vector<std::size_t>& node_indexes) {
    const auto& [path_substring, operation] = GetParam();
    for (const std::size_t index : node_indexes) {
      SimulatedDisk& disk = cluster_.machine(index).disk();
      operation ? disk.InjectErrors({path_substring, operation}) : disk.HideFiles(path_substring);
      const Status status = cluster_.StartNode(index);
      // A segment file is opened after the start, and affects only its group.
      if (path_substring == ".seg") continue;
      EXPECT_THAT(status.message(), testing::HasSubstr(path_substring));
    }
    cluster_.world().RunFor(1s);
    for (const std::size_t index : node_indexes) {
      cluster_.machine(index).Crash();
      cluster_.machine(index).disk().ClearFaults();
    }
  }
};

TEST_P(FileFaultAtStartTest, OnOneNodeKeepsTheWriteThatItsPeerLacks) {
  cluster_.machine(2).Crash();
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.machine(0).Crash();
  cluster_.machine(1).Crash();
  RunWithFault({0});
  ASSERT_TRUE(cluster_.StartNode(0).ok() && cluster_.StartNode(2).ok());
  cluster_.world().RunFor(10s);
  EXPECT_EQ(client_.Get("key"), "new");
  ExpectIntactAfterHealing("new");
}

TEST_P(FileFaultAtStartTest, OnAllNodesAfterARebootKeepsTheWrite) {
  ASSERT_TRUE(client_.Put("key", "new").ok());
  for (const std::size_t index : {0, 1, 2}) cluster_.machine(index).CutPower();
  RunWithFault({0, 1, 2});
  ExpectIntactAfterHealing("new");
}

INSTANTIATE_TEST_SUITE_P(
    FileKinds, FileFaultAtStartTest,
    testing::Combine(testing::Values("/checkpoint", "/groups", "/wal", ".wal", ".seg", "/identity",
                                     "/inventory", "/membership"),
                     testing::Values(std::nullopt, FileOperation::kOpen, FileOperation::kRead)));

enum class InventoryState : std::uint8_t { kDamaged, kNotYetWritten };

// Parameters: a substring of the paths of the absent files; the state of the inventory.
class UnusableInventoryTest
    : public UnreadableFileTest,
      public testing::WithParamInterface<std::tuple<std::string, InventoryState>> {
 protected:
  // Starts the nodes twice, because the second start must not trust what the first one wrote.
  void RunWithFault(const std::vector<std::size_t>& node_indexes) {
    const auto& [path_substring, state] = GetParam();
    for (const std::size_t index : node_indexes) {
      SimulatedMachine& machine = cluster_.machine(index);
      if (state == InventoryState::kDamaged) {
        ASSERT_TRUE(machine.disk().FlipRandomBit("/inventory"));
      } else {
        RevertToFirstFormat(machine);
      }
      machine.disk().HideFiles(path_substring);
    }
    for (int attempt = 0; attempt < 2; ++attempt) {
      for (const std::size_t index : node_indexes) EXPECT_FALSE(cluster_.StartNode(index).ok());
      cluster_.world().RunFor(1s);
      for (const std::size_t index : node_indexes) cluster_.machine(index).Crash();
    }
    for (const std::size_t index : node_indexes)
      RestoreFilesAndConfirm(cluster_.machine(index).disk());
  }
};

TEST_P(UnusableInventoryTest, OnOneNodeKeepsTheWriteThatItsPeerLacks) {
  cluster_.machine(2).Crash();
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.machine(0).Crash();
  cluster_.machine(1).Crash();
  RunWithFault({0});
  ASSERT_TRUE(cluster_.StartNode(0).ok() && cluster_.StartNode(2).ok());
  cluster_.world().RunFor(10s);
  EXPECT_EQ(client_.Get("key"), "new");
  ExpectIntactAfterHealing("new");
}

TEST_P(UnusableInventoryTest, OnAllNodesAfterARebootKeepsTheWrite) {
  ASSERT_TRUE(client_.Put("key", "new").ok());
  for (const std::size_t index : {0, 1, 2}) cluster_.machine(index).CutPower();
  RunWithFault({0, 1, 2});
  ExpectIntactAfterHealing("new");
  EXPECT_THAT(cluster_.machine(0).disk().ListFiles("rebuild-inventory"), testing::IsEmpty());
  RestartAllNodes([](SimulatedDisk& /*disk*/) {});
  EXPECT_EQ(cluster_.world().GetProbeCount("server.inventory_rebuilt"), 3);
}

INSTANTIATE_TEST_SUITE_P(
    FileKinds, UnusableInventoryTest,
    testing::Combine(testing::Values("/checkpoint", "/groups/", "/groups", ".wal", "/wal"),
                     testing::Values(InventoryState::kDamaged, InventoryState::kNotYetWritten)));

TEST_F(UnreadableFileTest, UpgradeAcceptsAnInterruptedFirstSnapshotWhileTheWitnessIsValid) {
  SimulatedMachine& machine = cluster_.machine(0);
  ASSERT_TRUE(machine.runtime()
                  .file_system()
                  .CreateDirectories("/data/groups/0000000000000002/state-1")
                  .ok());
  machine.Crash();
  RevertToFirstFormat(machine);
  ExpectIntactAfterHealing("old");
}

// The first start after an upgrade and a reboot has neither an inventory nor a witness.
class UpgradeAfterRebootTest : public UnreadableFileTest {
 protected:
  WalFile FindNewestWalFile(std::size_t node_index) {
    FileSystem& file_system = cluster_.machine(node_index).runtime().file_system();
    return ReadWal(file_system, "/data/wal", {}).value().files.back();
  }

  // Overwrites "key" until the log of every node has moved to another file.
  std::string WriteUntilWalFilesChange(std::size_t value_bytes) {
    std::map<std::size_t, std::string> unchanged_paths;
    for (const std::size_t index : {0, 1, 2})
      unchanged_paths[index] = FindNewestWalFile(index).path;
    std::string value;
    for (int count = 0; !unchanged_paths.empty(); ++count) {
      value = fmt::format("{:{}}", count, value_bytes);
      RP_CHECK(client_.Put("key", value).ok());
      cluster_.world().RunFor(200ms);
      std::erase_if(unchanged_paths, [this](const auto& entry) {
        return FindNewestWalFile(entry.first).path != entry.second;
      });
    }
    return value;
  }

  // Returns the start's status. An empty `hidden_path` hides no file.
  Status UpgradeNode(std::size_t node_index, const std::string& hidden_path) {
    SimulatedMachine& machine = cluster_.machine(node_index);
    RevertToFirstFormat(machine);
    if (!hidden_path.empty()) machine.disk().HideFiles(hidden_path);
    return cluster_.StartNode(node_index);
  }

  std::vector<Status> UpgradeWithoutNewestWalFiles() {
    std::vector<std::string> paths;
    for (const std::size_t index : {0, 1, 2}) {
      paths.push_back(FindNewestWalFile(index).path);
      cluster_.machine(index).CutPower();
    }
    return {UpgradeNode(0, paths[0]), UpgradeNode(1, paths[1]), UpgradeNode(2, paths[2])};
  }

  void ExpectRefusalsUntilFilesReturn(const std::string& expected_value) {
    for (const Status& status : UpgradeWithoutNewestWalFiles()) {
      EXPECT_THAT(status.message(), testing::HasSubstr("newest file of /data/wal may be missing"));
    }
    for (const std::size_t index : {0, 1, 2})
      RestoreFilesAndConfirm(cluster_.machine(index).disk());
    ExpectIntactAfterHealing(expected_value);
  }
};

TEST_F(UpgradeAfterRebootTest, LogThatEndsInAFullFileIsRefused) {
  ExpectRefusalsUntilFilesReturn(WriteUntilWalFilesChange(3000));
}

TEST_F(UpgradeAfterRebootTest, AbsentWalFileThatBeginsWithALargeBatchIsNoticed) {
  WriteUntilWalFilesChange(100);
  ASSERT_TRUE(client_.Put("key", std::string(10 << 10, 'v')).ok());
  ASSERT_TRUE(client_.Put("key", "small").ok());
  cluster_.world().RunFor(1s);
  const std::string value = WriteUntilWalFilesChange(24 << 10);
  ExpectRefusalsUntilFilesReturn(value);
}

TEST_F(UpgradeAfterRebootTest, InterruptedFirstSnapshotIsAccepted) {
  SimulatedMachine& machine = cluster_.machine(0);
  FileSystem& file_system = machine.runtime().file_system();
  ASSERT_TRUE(file_system.CreateDirectories("/data/groups/0000000000000002/state-1").ok());
  machine.CutPower();
  const Status status = UpgradeNode(0, "");
  EXPECT_KNOWN_BUG("k30-interrupted-snapshot", status.ok());
  EXPECT_THAT(status.message(), testing::HasSubstr("rebuild-inventory"));
}

TEST_F(UpgradeAfterRebootTest, InterruptedSnapshotOfANodeThatNeverHadAReplicaIsAccepted) {
  const std::size_t index = cluster_.AddNode();
  SimulatedMachine& machine = cluster_.machine(index);
  ASSERT_TRUE(machine.runtime()
                  .file_system()
                  .CreateDirectories("/data/groups/0000000000000002/state-1")
                  .ok());
  machine.CutPower();
  EXPECT_EQ(UpgradeNode(index, "").ToString(), "ok");
  ExpectIntactAfterHealing("old");
}

TEST_F(UpgradeAfterRebootTest, AbsentGroupWithCheckpointedRecordsIsRefused) {
  cluster_.world().RunFor(130s);
  const std::string group_path =
      fmt::format("/groups/{:016x}", ToInteger(cluster_.FindLeader("key")->replica().group()));
  // A start writes a batch, which names no group whose records a checkpoint covers.
  cluster_.machine(0).Crash();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.machine(0).CutPower();
  EXPECT_THAT(UpgradeNode(0, group_path).message(),
              testing::HasSubstr(group_path + "/checkpoint may be missing"));
  RestoreFilesAndConfirm(cluster_.machine(0).disk());
  ExpectIntactAfterHealing("old");
}

TEST_F(UnreadableFileTest, FirstStartAfterAnUpgradeSucceedsOnAFullDisk) {
  SimulatedMachine& machine = cluster_.machine(0);
  machine.Crash();
  RevertToFirstFormat(machine);
  machine.disk().SetFull(true);
  const auto has_identity_version = [&machine](std::uint32_t version) {
    return ReadCheckedFile(machine.runtime().file_system(), "/data/identity", version).has_value();
  };
  for (int start_count = 0; start_count < 2; ++start_count) {
    machine.Crash();
    ASSERT_EQ(cluster_.StartNode(0).ToString(), "ok");
    cluster_.world().RunFor(3s);
    EXPECT_FALSE(has_identity_version(1));  // The release without an inventory must refuse it.
  }
  machine.disk().SetFull(false);
  cluster_.world().RunFor(3s);
  EXPECT_TRUE(has_identity_version(kFinalizedVersion));

  machine.CutPower();
  machine.disk().HideFiles("/membership");
  EXPECT_EQ(cluster_.StartNode(0).code(), StatusCode::kNotFound);
  ExpectIntactAfterHealing("old");
}

TEST_F(UnreadableFileTest, FirstStartAfterAnUpgradeSucceedsOnAFullCopyOnWriteDisk) {
  SimulatedMachine& machine = cluster_.machine(0);
  machine.Crash();
  RevertToFirstFormat(machine);
  machine.disk().SetCopyOnWrite(true);
  machine.disk().SetFull(true);
  ASSERT_EQ(cluster_.StartNode(0).ToString(), "ok");
  cluster_.world().RunFor(3s);
  EXPECT_EQ(client_.Get("key"), "old");
  machine.disk().SetFull(false);
  cluster_.world().RunFor(2s);
  EXPECT_TRUE(
      ReadCheckedFile(machine.runtime().file_system(), "/data/identity", kFinalizedVersion));
  machine.CutPower();
  ExpectIntactAfterHealing("old");
}

TEST_F(UnreadableFileTest, NodeWhoseMigrationIsPendingCreatesNoGroupDirectory) {
  SimulatedMachine& machine = cluster_.machine(0);
  machine.Crash();
  RevertToFirstFormat(machine);
  machine.disk().SetFull(true);
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  const auto list_groups = [&machine] {
    return machine.disk().ListDirectory("/data/groups").value();
  };
  const std::vector<std::string> initial_groups = list_groups();
  std::vector<Peer> members;
  for (const Node* node : cluster_.ListRunningNodes())
    members.push_back(node->context().membership.self().peer);
  for (const std::size_t founder : {0, 1}) {
    cluster_.node(founder)->context().groups.FoundGroup(GroupId{2 + founder}, members,
                                                        [](const Status& /*status*/) {});
  }
  cluster_.world().RunFor(5s);
  EXPECT_EQ(list_groups(), initial_groups);
}

TEST_F(UnreadableFileTest, NodeStartsAfterTwoInterruptedFirstStarts) {
  SimulatedMachine& machine = cluster_.machine(0);
  machine.Crash();
  machine.disk().Wipe();
  for (const FileErrorRule& rule : {FileErrorRule{"/inventory", FileOperation::kWrite},
                                    FileErrorRule{"/groups", FileOperation::kCreateDirectories}}) {
    machine.disk().InjectErrors(rule);
    ASSERT_FALSE(cluster_.StartNode(0).ok());
    machine.Crash();
  }
  machine.disk().ClearErrors();
  EXPECT_EQ(cluster_.StartNode(0).ToString(), "ok");
}

TEST_F(UnreadableFileTest, RebuildAcceptsALostWalOnlyAfterItIsDeclaredLost) {
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.machine(0).Crash();
  SimulatedDisk& disk = cluster_.machine(0).disk();
  ASSERT_TRUE(disk.FlipRandomBit("/inventory"));
  for (const std::string& path : disk.ListFiles(".wal")) disk.Remove(path);
  RestoreFilesAndConfirm(disk);
  const std::string empty_file_path = "/data/wal/0000000000000000.wal";
  EXPECT_THAT(cluster_.StartNode(0).ToString(), testing::HasSubstr(empty_file_path));
  ASSERT_TRUE(disk.OpenFile(empty_file_path, OpenMode::kCreateOrTruncate));
  ExpectIntactAfterHealing("new");
}

// Parameters: a substring of the paths of the lost files; whether the inventory is damaged too.
class DeclaredLossTest : public UnreadableFileTest,
                         public testing::WithParamInterface<std::tuple<std::string, bool>> {};

TEST_P(DeclaredLossTest, NodeFormsNoQuorumWithAStalePeer) {
  const auto& [path_substring, is_inventory_damaged] = GetParam();
  cluster_.machine(2).Crash();
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.machine(0).Crash();
  cluster_.machine(1).Crash();
  SimulatedDisk& disk = cluster_.machine(0).disk();
  std::vector<std::string> paths = disk.ListFiles(path_substring);
  ASSERT_FALSE(paths.empty());
  for (const std::string& path : paths) disk.Remove(path);
  if (is_inventory_damaged) {
    ASSERT_TRUE(disk.FlipRandomBit("/inventory"));
    RestoreFilesAndConfirm(disk);
    if (path_substring == ".wal") paths = {"/data/wal/0000000000000000.wal"};
  }
  for (const std::string& path : paths)
    ASSERT_TRUE(disk.OpenFile(path, OpenMode::kCreateOrTruncate));
  ASSERT_EQ(cluster_.StartNode(0).ToString(), "ok");
  ASSERT_TRUE(cluster_.StartNode(2).ok());
  cluster_.world().RunFor(10s);
  const Result<std::string> value = client_.Get("key");
  ASSERT_FALSE(value.has_value()) << *value;
  EXPECT_EQ(value.error().code(), StatusCode::kUnavailable);
  EXPECT_FALSE(client_.Put("other", "value").ok());
  EXPECT_THAT(cluster_.ListRunningNodes(), testing::SizeIs(2));
  ExpectIntactAfterHealing("new");
}

INSTANTIATE_TEST_SUITE_P(FileKinds, DeclaredLossTest,
                         testing::Combine(testing::Values("/checkpoint", ".wal"), testing::Bool()));

TEST_F(UnreadableFileTest, FailureToOpenSegmentsMarksNoReplicaAsDamaged) {
  RestartAllNodes([](SimulatedDisk& disk) { disk.InjectErrors({".seg", FileOperation::kOpen}); });
  cluster_.world().RunFor(5s);
  EXPECT_EQ(client_.Get("key").error().code(), StatusCode::kUnavailable);
  ExpectIntactAfterHealing("old");
  EXPECT_GT(cluster_.world().GetProbeCount("group.state_unreadable"), 0);
  EXPECT_EQ(cluster_.world().GetProbeCount("group.corruption_reported"), 0);
}

TEST_F(UnreadableFileTest, RepairAttemptsEndWhenMissingSegmentsReturn) {
  RestartAllNodes([](SimulatedDisk& disk) { disk.HideFiles(".seg"); });
  cluster_.world().RunFor(5s);
  EXPECT_EQ(client_.Get("key").error().code(), StatusCode::kUnavailable);
  ExpectIntactAfterHealing("old");
  cluster_.world().RunFor(5s);
  const std::uint64_t attempt_count = cluster_.world().GetProbeCount("group.snapshot_failed");
  cluster_.world().RunFor(10s);
  EXPECT_EQ(cluster_.world().GetProbeCount("group.snapshot_failed"), attempt_count);
}

TEST_F(UnreadableFileTest, NodesWithoutDataDirectoriesAcknowledgeNothing) {
  for (const std::size_t index : {0, 1, 2}) cluster_.machine(index).disk().HideFiles("/data");
  EXPECT_FALSE(client_.Put("other", "value").ok());
  EXPECT_THAT(cluster_.ListRunningNodes(), testing::IsEmpty());
  ExpectIntactAfterHealing("old");
}

TEST_F(UnreadableFileTest, IdleNodeStopsWhenItsCheckpointsDisappear) {
  cluster_.machine(0).disk().HideFiles("/groups");
  cluster_.world().RunFor(2s);
  EXPECT_EQ(cluster_.node(0), nullptr);
  ExpectIntactAfterHealing("old");
}

}  // namespace
}  // namespace rpstore
