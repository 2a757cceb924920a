// Damage that no peer can repair, because every replica has it.
#include <gtest/gtest.h>

#include <set>

#include "simulation/harness/scenario_steps.h"
#include "simulation/harness/segment_damage.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class SegmentRebuildTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    puts_ = MakePuts(world_, {.record_count = 100, .value_bytes = 1000});
    for (const Mutation& put : puts_) ASSERT_TRUE(client_.Put(put.key, put.value).ok());
    world_.RunFor(2min);  // A checkpoint moves the records into segment files.
  }

  void VisitSegmentFiles(absl::FunctionRef<void(SimulatedDisk&, const std::string&)> visit) {
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      SimulatedDisk& disk = cluster_.machine(node).disk();
      for (const std::string& path : disk.ListFiles(".seg")) visit(disk, path);
    }
  }
  void FlipBitInEveryFile() {
    VisitSegmentFiles(
        [](SimulatedDisk& disk, const std::string& path) { disk.FlipBit(path, 100); });
  }

  void RestartAllNodes() {
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      cluster_.machine(node).CutPower();
    }
    ASSERT_TRUE(cluster_.HealAll().ok());
  }

  void ExpectRepaired(bool expects_rebuild = true) {
    world_.RunFor(3min);
    EXPECT_EQ(world_.GetProbeCount("group.state_file_rebuilt") > 0, expects_rebuild);
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      for (const Replica* replica : cluster_.node(node)->context().groups.ListReplicas()) {
        EXPECT_FALSE(replica->GetStatus().damaged);
      }
      EXPECT_TRUE(cluster_.machine(node).disk().ListFiles(".rebuilt").empty());
    }
    for (const Mutation& put : puts_) ASSERT_EQ(client_.Get(put.key), put.value);
    EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
  }

  SimCluster cluster_{{.seed = GetParam(), .settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  std::vector<Mutation> puts_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SegmentRebuildTest, testing::Values(1, 2, 3));

TEST_P(SegmentRebuildTest, RepairsDamageThatOnlyTheScrubberFindsEachTime) {
  for (int round = 0; round < 3; ++round) {
    FlipBitInEveryFile();
    ASSERT_NO_FATAL_FAILURE(ExpectRepaired());
  }
}

TEST_P(SegmentRebuildTest, InsertOfAStoredKeyGetsItsAnswerAfterTheRebuild) {
  FlipBitInEveryFile();
  for (const Mutation& put : puts_) {
    ASSERT_EQ(client_.Insert(put.key, "other").code(), StatusCode::kAlreadyExists);
  }
  EXPECT_GT(world_.GetProbeCount("bucket.unreadable_insert_refused"), 0);
  ExpectRepaired();
}

TEST_P(SegmentRebuildTest, RepairsDamageThatWasKnownBeforeARestart) {
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    cluster_.machine(node).disk().InjectErrors({".rebuilt"});
  }
  FlipBitInEveryFile();
  world_.RunFor(3min);
  ASSERT_GE(world_.GetProbeCount("group.damaged_state_reopened"), 3);
  ASSERT_NO_FATAL_FAILURE(RestartAllNodes());
  ExpectRepaired();
}

TEST_P(SegmentRebuildTest, OpenReplicaIsRebuiltOnceItsDiskHasSpace) {
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    cluster_.machine(node).disk().InjectErrors({".rebuilt", FileOperation::kWrite});
  }
  FlipBitInEveryFile();
  world_.RunFor(3min);
  ASSERT_GE(world_.GetProbeCount("group.damaged_state_reopened"), 3);
  ASSERT_TRUE(client_.Put("other", "value").ok());
  ASSERT_TRUE(cluster_.HealAll().ok());
  ExpectRepaired();
  EXPECT_EQ(client_.Get("other"), "value");
}

TEST_P(SegmentRebuildTest, PowerLossDuringTheRebuildLosesNothing) {
  FlipBitInEveryFile();
  ASSERT_TRUE(
      world_.RunUntil([&] { return world_.GetProbeCount("group.state_file_rebuilt") > 0; }, 3min));
  ASSERT_NO_FATAL_FAILURE(RestartAllNodes());
  ExpectRepaired();
}

TEST_P(SegmentRebuildTest, WiderDamageIsReadAgainOnlyAtIntervals) {
  VisitSegmentFiles(
      [](SimulatedDisk& disk, const std::string& path) { FlipBitAndItsParity(disk, path, 100); });
  world_.RunFor(3min);
  std::size_t file_count = 0;
  VisitSegmentFiles([&](SimulatedDisk& /*disk*/, const std::string& /*path*/) { ++file_count; });
  const std::uint64_t earlier_count = world_.GetProbeCount("group.state_file_not_rebuilt");
  ASSERT_GT(earlier_count, 0);
  world_.RunFor(1min);
  EXPECT_LE(world_.GetProbeCount("group.state_file_not_rebuilt") - earlier_count, 5 * file_count);
  EXPECT_EQ(world_.GetProbeCount("group.rebuilt_state_closed"), 0);
  EXPECT_TRUE(cluster_.FindLeader("key")->replica().GetStatus().damaged);
}

TEST_P(SegmentRebuildTest, WiderDamageEndsOnceItsKeysAreErasedAndRestored) {
  // These make the erased part too small for a rewrite of its garbage.
  ASSERT_TRUE(
      PutRecords(client_, {.key_prefix = "other", .record_count = 400, .value_bytes = 1000}).ok());
  world_.RunFor(2min);
  VisitSegmentFiles([](SimulatedDisk& disk, const std::string& path) {
    const auto inode = disk.OpenFile(path, OpenMode::kReadOnly).value();
    const std::size_t offset = inode->Read(0, inode->size()).find("key000000");
    if (offset != std::string::npos) FlipBitAndItsParity(disk, path, offset);
  });
  world_.RunFor(3min);
  ASSERT_FALSE(client_.Get(puts_[0].key));
  ASSERT_TRUE(client_.EraseRange({puts_[0].key, puts_[10].key}).ok());
  for (const Mutation& put : std::span(puts_).first(10)) {
    ASSERT_TRUE(client_.Insert(put.key, put.value).ok());
  }
  ExpectRepaired(/*expects_rebuild=*/false);
}

TEST_P(SegmentRebuildTest, DamageInFilesThatNoCheckpointHasYetEndsWithTheirDeletion) {
  std::set<std::string> older_paths;
  VisitSegmentFiles(
      [&](SimulatedDisk& /*disk*/, const std::string& path) { older_paths.insert(path); });
  // A handoff's target flushes the blocks that it receives without a checkpoint.
  const GroupId source = cluster_.FindLeader("key")->replica().group();
  const auto& groups = cluster_.node(0)->context().membership.groups();
  const auto target =
      std::ranges::find_if(groups, [&](const auto& entry) { return entry.first != source; });
  cluster_.FindLeader("key")->HandOff(KeyRange::All(), SlotMask::All(), target->second,
                                      [](const Status& /*status*/) {});
  world_.RunFor(1s);
  VisitSegmentFiles([&](SimulatedDisk& disk, const std::string& path) {
    if (!older_paths.contains(path)) FlipBitAndItsParity(disk, path, 100);
  });
  for (const Mutation& put : puts_) std::ignore = client_.Get(put.key);
  ExpectRepaired(/*expects_rebuild=*/false);
  EXPECT_GT(world_.GetProbeCount("group.rebuilt_state_closed"), 0);
}

TEST_P(SegmentRebuildTest, ReportOfDamageThatNoFileShowsIsNotDismissed) {
  const GroupId group = cluster_.FindLeader("key")->replica().group();
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    cluster_.node(node)->context().groups.FindReplica(group)->ReportDamagedFile(
        {StatusCode::kCorruption, "block checksum mismatch"});
  }
  world_.RunFor(1min);
  EXPECT_TRUE(cluster_.FindLeader("key")->replica().GetStatus().damaged);
  EXPECT_EQ(world_.GetProbeCount("group.rebuilt_state_closed"), 0);
}

}  // namespace
}  // namespace rpstore
