// A replica that knows of a commit retains its copy when a memory snapshot has lost that entry.
#include <gmock/gmock.h>

#include "group/retained_copy_files.h"
#include "storage/wal/witness.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

// With the parameter true, `a` commits two writes with `b`, which is then rolled back. Otherwise
// `a` only logs them. In both cases, `b` and `c` continue without them.
class MemorySnapshotTest : public GroupFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    IsolateNode(c);
    if (GetParam()) {
      ASSERT_NO_FATAL_FAILURE(CommitWritesAndRollBack());
    } else {
      IsolateNode(b);
      for (const char* key : {"key", "later"}) {
        StartWrite(a, key, "new");
        world.RunFor(20ms);
      }
    }
    last_entry_ = a.FindReplica()->GetStatus().last_entry;
    world.network().HealAllLinks();
    IsolateNode(a);
    WaitForLeader(&a);
    ASSERT_TRUE(Write("other", "value"));
    ASSERT_EQ(Read(c, "key"), "old");
  }

  void CommitWritesAndRollBack() {
    SimulatedDisk& disk = b.machine->disk();
    const DiskImage old_image = disk.CopyImage();
    constexpr std::size_t kWitnessBytes = 40 + 16 * Witness::kMaxGroups;
    const std::string witness_path = Witness::GetPath("/run", b.peer.id);
    const std::string old_witness = *disk.MapFile(witness_path, kWitnessBytes).value();
    ASSERT_TRUE(Write("key", "new"));
    ASSERT_TRUE(Write("later", "new"));
    world.RunFor(20ms);
    b.machine->Crash();
    disk.RestoreImage(old_image);
    *disk.MapFile(witness_path, kWitnessBytes).value() = old_witness;
    applied_commands.clear();  // The group applies other commands at these indexes.
    StartNode(b);
  }

  void ExpectCopyOnlyOfCommittedWrites() {
    world.network().HealAllLinks();
    ASSERT_TRUE(WaitUntilConverged());
    world.RunFor(1s);
    const std::vector<RetainedCopy> copies = a.host->ListRetainedCopies();
    ASSERT_THAT(copies, testing::SizeIs(GetParam() ? 1 : 0));
    for (const RetainedCopy& copy : copies) {
      EXPECT_EQ(copy.reason, CopyReason::kDiverged);
      const auto stored =
          replication::ReadCopyCheckpoint(a.machine->runtime().file_system(), "/data", copy.name);
      EXPECT_EQ(stored.value().GetLastPosition(), last_entry_);
    }
  }

  LogPosition last_entry_;
};

TEST_P(MemorySnapshotTest, ReplicaThatReceivesTheConflictingEntry) {
  ExpectCopyOnlyOfCommittedWrites();
}

TEST_P(MemorySnapshotTest, ReplicaThatHasRebooted) {
  RebootNode(a);
  ExpectCopyOnlyOfCommittedWrites();
}

TEST_P(MemorySnapshotTest, ReplicaThatNeedsASnapshot) {
  OverflowLog();
  ExpectCopyOnlyOfCommittedWrites();
  EXPECT_GT(world.GetProbeCount("group.snapshot_replaces_replica"), 0);
}

TEST_P(MemorySnapshotTest, ReplicaThatHasRebootedAndWasReplaced) {
  RebootNode(a);
  ASSERT_TRUE(ReplaceMember(a, d));
  ExpectCopyOnlyOfCommittedWrites();
  EXPECT_EQ(a.FindReplica(), nullptr);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutALoss, MemorySnapshotTest, testing::Bool());

}  // namespace
}  // namespace rpstore
