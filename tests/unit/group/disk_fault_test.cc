#include <gmock/gmock.h>

#include "storage/wal/wal.h"
#include "storage/wal/wal_reader.h"
#include "support/known_bug.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

using GroupDiskTest = GroupFixture;

TEST_F(GroupDiskTest, CrashedProcessRestartsVerifiedAndFormsAQuorum) {
  a.machine->CutPower();
  b.machine->Crash();
  StartNode(b);
  EXPECT_TRUE(Write("key", "new"));
}

TEST_F(GroupDiskTest, CheckpointsBoundTheWal) {
  for (int count = 0; count < 5; ++count) OverflowLog();
  EXPECT_LE(a.machine->disk().ListFiles("/wal/").size(), 10);
  for (ToyNode* node : {&a, &b, &c}) RebootNode(*node);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(c, "key"), "old");
}

enum class DiskLoss { kOldCopy, kOldCopyWithWitness, kEmpty, kDamagedCheckpoint };

class LostWriteTest : public GroupFixture, public testing::WithParamInterface<DiskLoss> {};

TEST_P(LostWriteTest, ReplicaThatLostAWriteDoesNotHelpToElectALeaderWithoutIt) {
  SimulatedDisk& disk = b.machine->disk();
  const DiskImage old_image = disk.CopyImage();
  IsolateNode(c);
  ASSERT_TRUE(Write("key", "new"));
  b.machine->Crash();
  if (GetParam() == DiskLoss::kDamagedCheckpoint) {
    ASSERT_TRUE(disk.FlipRandomBit("/checkpoint"));
  } else {
    disk.RestoreImage(GetParam() == DiskLoss::kEmpty ? DiskImage{} : old_image);
  }
  if (GetParam() == DiskLoss::kOldCopy) disk.RemoveMappedFiles();
  world.network().HealAllLinks();
  IsolateNode(a);
  StartNode(b);

  world.RunFor(10s);
  EXPECT_EQ(FindLeader(), nullptr);
  EXPECT_EQ(Read(c, "key"), "error: unavailable");
  EXPECT_THAT(c.FindReplica()->GetStatus().waiting_for, testing::HasSubstr(a.peer.address));
  world.network().HealAllLinks();
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(b, "key"), "new");
}

INSTANTIATE_TEST_SUITE_P(DiskLosses, LostWriteTest,
                         testing::Values(DiskLoss::kOldCopy, DiskLoss::kOldCopyWithWitness,
                                         DiskLoss::kEmpty, DiskLoss::kDamagedCheckpoint));

TEST_F(GroupDiskTest, TwoRecreatedReplicasElectNoStaleOneAndAwaitTheirFiles) {
  IsolateNode(c);
  ASSERT_TRUE(Write("key", "new"));
  c.machine->CutPower();
  world.network().HealAllLinks();
  a.machine->CutPower();
  const DiskImage image = a.machine->disk().CopyImage();
  for (ToyNode* node : {&a, &b}) {
    node->machine->CutPower();
    node->machine->disk().Wipe();
  }
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (ToyNode* node : {&a, &b, &c}) RebootNode(*node);
    world.RunFor(10s);
    EXPECT_EQ(Read(c, "key"), "error: unavailable");
  }
  EXPECT_THAT(c.FindReplica()->GetStatus().waiting_for, testing::HasSubstr("the lost replica of"));

  a.machine->CutPower();
  a.machine->disk().RestoreImage(image);
  StartNode(a);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(c, "key"), "new");
}

// Recovery takes this damage for a torn write, with or without a reboot.
TEST(GroupLastBatchTest, DamageToTheLastWalBatchOfOneReplicaLosesNoWrite) {
  for (const bool reboots : {false, true}) {
    ToyCluster cluster;
    ASSERT_TRUE(cluster.FoundGroup().ok());
    cluster.IsolateNode(cluster.c);
    ASSERT_TRUE(cluster.Write("key", "new"));
    SimulatedMachine& machine = *cluster.b.machine;
    const WalContents contents = ReadWal(machine.runtime().file_system(), "/data/wal", {}).value();
    reboots ? machine.CutPower() : machine.Crash();
    machine.disk().FlipBit(contents.files.back().path, contents.newest_batch.value().offset);
    cluster.world.network().HealAllLinks();
    cluster.IsolateNode(cluster.a);
    cluster.StartNode(cluster.b);

    cluster.world.RunFor(10s);
    EXPECT_EQ(cluster.b.GetLocalValue("key"), "");
    EXPECT_EQ(cluster.Read(cluster.c, "key"), "error: unavailable");
    cluster.world.network().HealAllLinks();
    ASSERT_TRUE(cluster.WaitUntilConverged());
    EXPECT_EQ(cluster.Read(cluster.b, "key"), "new");
  }
}

class RestoredWitnessTest : public GroupFixture {
 protected:
  // Rolls back the disk and the witness of `b` to before a write that `c` lacks, and cuts off `a`.
  void RollBackWrite(bool recreates_witness_file) {
    SimulatedDisk& disk = b.machine->disk();
    const DiskImage old_image = disk.CopyImage();
    constexpr std::size_t kWitnessBytes = 40 + 16 * Witness::kMaxGroups;
    const std::string witness_path = Witness::GetPath("/run", b.peer.id);
    const std::string old_witness = *disk.MapFile(witness_path, kWitnessBytes).value();
    IsolateNode(c);
    ASSERT_TRUE(Write("key", "new"));
    b.machine->Crash();
    disk.RestoreImage(old_image);
    if (recreates_witness_file) disk.RemoveMappedFiles();
    *disk.MapFile(witness_path, kWitnessBytes).value() = old_witness;
    world.network().HealAllLinks();
    IsolateNode(a);
    StartNode(b);
    world.RunFor(10s);
  }
};

TEST_F(RestoredWitnessTest, CopyOfTheRuntimeDirectoryIsNotTrusted) {
  ASSERT_NO_FATAL_FAILURE(RollBackWrite(/*recreates_witness_file=*/true));
  EXPECT_EQ(Read(c, "key"), "error: unavailable");
  world.network().HealAllLinks();
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(c, "key"), "new");
}

TEST_F(RestoredWitnessTest, MachineThatResumesFromAMemorySnapshotIsNotTrusted) {
  ASSERT_NO_FATAL_FAILURE(RollBackWrite(/*recreates_witness_file=*/false));
  EXPECT_KNOWN_BUG("k7-restored-witness", Read(c, "key") != "old");
}

TEST(GroupPowerLossTest, SimultaneousPowerLossAtEveryFileOperationLosesNothing) {
  std::uint64_t checkpoint_count = 0;
  for (std::uint64_t operation_count = 1; operation_count <= 120; ++operation_count) {
    SCOPED_TRACE(operation_count);
    ToyCluster cluster(operation_count);
    ASSERT_TRUE(cluster.FoundGroup().ok());
    SimulatedMachine& machine = *cluster.nodes[operation_count % 2].machine;
    machine.CutPowerAtFileOperation(operation_count);
    const std::string value(12 << 10, 'v');
    std::vector<std::string> acknowledged_keys;
    for (int index = 0; machine.IsRunning(); ++index) {
      const auto result = cluster.StartWrite(cluster.a, std::to_string(index), value);
      std::ignore = cluster.world.RunUntil([&] { return !machine.IsRunning(); }, 30ms);
      if (*result && (*result)->ok()) acknowledged_keys.push_back(std::to_string(index));
    }
    checkpoint_count += cluster.world.GetProbeCount("group.checkpoint_written");
    for (ToyNode& node : cluster.nodes) cluster.RebootNode(node);
    ASSERT_TRUE(cluster.WaitUntilConverged());
    for (const std::string& key : acknowledged_keys) ASSERT_EQ(cluster.Read(cluster.c, key), value);
  }
  EXPECT_GT(checkpoint_count, 0);
}

TEST_F(GroupDiskTest, LeaderWithAHungDiskHandsOver) {
  a.machine->disk().SetHung(true);
  EXPECT_TRUE(Await(StartWrite(a, "key", "new")).ok());
  ToyNode& leader = WaitForLeader(&a);
  EXPECT_EQ(Read(leader, "key"), "new");
  a.machine->disk().SetHung(false);
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(GroupDiskTest, ProposalsAreRefusedOnceTheBacklogReachesItsBound) {
  for (ToyNode& node : nodes) node.machine->disk().SetHung(true);
  const Slice command("key=" + std::string(1 << 20, 'v'));
  Result<LogPosition> result;
  for (int count = 0; count < 100 && result; ++count)
    result = a.FindReplica()->Propose(command, Urgency::kHigh);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code(), StatusCode::kOverloaded);
}

TEST_F(GroupDiskTest, ReplicasWhoseCheckpointsLagStopAcceptingEntries) {
  const auto write_filler = [this](int entry_count) {
    for (int count = 0; count < entry_count; ++count) {
      StartWrite(a, "filler", std::string(1 << 20, 'v'));
      world.RunFor(50ms);
    }
  };
  b.state->set_checkpoints_fail(true);
  write_filler(40);
  EXPECT_GT(world.GetProbeCount("group.append_dropped"), 0);
  EXPECT_EQ(Await(StartWrite(a, "key", "new")).code(), StatusCode::kOk);

  a.state->set_checkpoints_fail(true);
  write_filler(20);
  EXPECT_EQ(Await(StartWrite(a, "key", "new")).code(), StatusCode::kOverloaded);
  // The refusals continue, with another code once the leadership has moved.
  for (int count = 20; count < 40; ++count) {
    EXPECT_THAT(Await(StartWrite(a, "filler", std::string(1 << 20, 'v'))).code(),
                testing::AnyOf(StatusCode::kOverloaded, StatusCode::kNotLeader));
    world.RunFor(50ms);
  }
  EXPECT_EQ(&WaitForLeader(&a), &c);  // The only member whose checkpoints work.
  for (ToyNode* node : {&b, &a}) node->state->set_checkpoints_fail(false);
  EXPECT_TRUE(Write("key", "newer"));
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(GroupDiskTest, DamagedCheckpointOfAFormerMemberIsDeletedOnceTwoVotersAnswer) {
  OverflowLog();
  b.machine->Crash();
  ASSERT_TRUE(ReplaceMember(b, d));
  ASSERT_TRUE(Write("key", "new"));
  world.RunFor(1s);
  ASSERT_TRUE(b.machine->disk().FlipRandomBit("/checkpoint"));
  for (ToyNode* node : {&c, &d}) node->machine->Crash();
  StartNode(b);
  world.RunFor(60s);
  EXPECT_THAT(b.host->ListHeldGroups(), testing::ElementsAre(kGroup));
  EXPECT_THAT(b.machine->disk().ListFiles("/state-"), testing::Not(testing::IsEmpty()));

  for (ToyNode* node : {&c, &d}) StartNode(*node);
  world.RunFor(5s);
  EXPECT_TRUE(b.host->HasTombstone(kGroup));
  EXPECT_THAT(b.machine->disk().ListFiles("/state-"), testing::IsEmpty());
  RebootNode(b);
  EXPECT_EQ(world.GetProbeCount("group.checkpoint_damaged"), 1);
  ASSERT_TRUE(ReplaceMember(c, b));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(b, "key"), "new");
}

TEST_F(GroupDiskTest, StartOnAFullDiskPostponesTheCheckpointThatSkipsUnusableRecords) {
  b.machine->Crash();
  Runtime& runtime = b.machine->StartProcess();
  Metrics& metrics = b.machine->Own(std::make_unique<Metrics>());
  Witness& witness =
      b.machine->Own(Witness::Open(runtime.file_system(), "/run", b.peer.id).value());
  const WalOptions options{
      .directory = "/data/wal",
      .inventory = FileInventory::Open(runtime.file_system(), "/data").value()};
  WalRecovery recovery;
  b.machine
      ->Own(Wal::Open(runtime, metrics, witness, options,
                      {{kGroup, witness.GetCheckpointSequence(kGroup)}}, recovery)
                .value())
      .Append(kGroup, {Slice(std::string("no log record"))}, [] {});
  world.RunFor(100ms);
  b.machine->Crash();
  b.machine->disk().SetFull(true);
  StartNode(b);
  ASSERT_EQ(world.GetProbeCount("group.log_damaged"), 1);
  ASSERT_TRUE(Write("key", "new"));
  world.RunFor(5s);
  EXPECT_EQ(b.FindReplica(), nullptr);
  EXPECT_THAT(b.host->ListHeldGroups(), testing::ElementsAre(kGroup));

  b.machine->disk().SetFull(false);
  ASSERT_TRUE(WaitUntilConverged());
  RebootNode(b);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(world.GetProbeCount("group.log_damaged"), 1);
  EXPECT_EQ(Read(b, "key"), "new");
}

TEST_F(GroupDiskTest, ReplicaWhoseStateNeverOpensHandsOverTheLeadership) {
  b.machine->Crash();
  b.open_hangs = true;
  StartNode(b);
  c.machine->Crash();
  ASSERT_TRUE(Write("key", "new"));  // Only `b` can win the next election.
  a.machine->Crash();
  StartNode(c);
  ASSERT_TRUE(world.RunUntil([&] { return b.FindReplica()->GetRoute().leader == b.peer.id; }));
  StartNode(a);
  EXPECT_TRUE(Write("key", "newer"));
  world.RunFor(30s);
  EXPECT_NE(b.host->DescribeDiskFault(), "");
}

TEST_F(GroupDiskTest, LeaderWhoseApplyWaitsForAHungReadHandsOverTheLeadership) {
  a.state->set_suspension_time(1h);
  StartWrite(a, std::string(ToyStateMachine::kSuspendingPrefix), "value");
  world.RunFor(4s);
  EXPECT_NE(FindLeader(), &a);
  EXPECT_NE(a.host->DescribeDiskFault(), "");
  EXPECT_TRUE(Write("key", "new"));
}

TEST_F(GroupDiskTest, FullDisksRefuseWritesButServeReads) {
  for (ToyNode& node : nodes) node.machine->disk().SetFull(true);
  for (int count = 0; count < 30; ++count) {
    StartWrite(a, "filler", std::string(8 << 10, 'v'));
    world.RunFor(100ms);
  }
  EXPECT_EQ(Await(StartWrite(a, "key", "refused")).code(), StatusCode::kDiskFull);
  EXPECT_EQ(Read(b, "key"), "old");
  for (ToyNode& node : nodes) node.machine->disk().SetFull(false);
  EXPECT_TRUE(Write("key", "new"));
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(GroupDiskTest, DamagedLeaderIsRepairedWhileAThirdReplicaIsDown) {
  OverflowLog();
  c.machine->CutPower();
  const std::vector<std::string> damaged_files = a.machine->disk().ListFiles(".toy");
  a.FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
  EXPECT_EQ(Read(a, "key"), "error: unavailable");
  EXPECT_TRUE(Write("other", "new"));
  ASSERT_TRUE(world.RunUntil([&] { return a.IsVerified(); }));
  EXPECT_EQ(Read(a, "key"), "old");
  world.RunFor(1s);
  EXPECT_THAT(a.machine->disk().ListFiles(damaged_files.at(0)), testing::IsEmpty());
}

TEST_F(GroupDiskTest, LastCopyIsKeptAndReopenedWhenEveryReplicaIsDamaged) {
  OverflowLog();
  ASSERT_TRUE(Write("key", "new"));
  for (ToyNode* node : {&a, &b, &c}) {
    node->FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
  }
  world.RunFor(10ms);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(b, "key"), "new");
  EXPECT_EQ(world.GetProbeCount("group.damaged_state_reopened"), 3);
  EXPECT_EQ(world.GetProbeCount("group.snapshot_replaces_replica"), 0);
}

TEST_F(GroupDiskTest, RecipientWhoseDiskDamagesItsCopiesMarksNoSourceAsDamaged) {
  OverflowLog();
  verify_state_file = [](FileSystem& /*file_system*/, const std::string& path) {
    return Status(StatusCode::kCorruption, path);
  };
  RebootNode(b);
  ASSERT_TRUE(WaitUntilConverged());
  b.FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
  world.RunFor(10s);
  ASSERT_GE(world.GetProbeCount("group.snapshot_file_damaged"), 2);
  for (ToyNode* node : {&a, &c}) EXPECT_FALSE(node->FindReplica()->GetStatus().damaged);
}

TEST_F(GroupDiskTest, DamageInASnapshotSourceIsRepairedInsteadOfCopied) {
  c.machine->Crash();
  OverflowLog();
  SimulatedDisk& disk = a.machine->disk();
  for (const std::string& path : disk.ListFiles(".toy")) disk.FlipBit(path, 14);
  StartNode(c);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_GT(world.GetProbeCount("group.snapshot_file_damaged"), 0);
  for (ToyNode* node : {&a, &b, &c}) RebootNode(*node);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(world.GetProbeCount("group.corruption_reported"), 1);
}

}  // namespace
}  // namespace rpstore
