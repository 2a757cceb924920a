#include "group/read_barriers.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

using ReadBarrierTest = GroupFixture;

TEST_F(ReadBarrierTest, EveryReplicaSeesAnAcknowledgedWriteAtOnce) {
  for (ToyNode* reader : {&b, &c, &a}) {
    ASSERT_TRUE(Write("key", reader->peer.address));
    EXPECT_EQ(Read(*reader, "key"), reader->peer.address);
  }
}

TEST_F(ReadBarrierTest, FollowersWaitForAWriteWhoseCommitOnlyTheDeadLeaderKnew) {
  ASSERT_TRUE(Write("key", "new"));
  a.machine->CutPower();
  ASSERT_EQ(b.GetLocalValue("key"), "old");
  ASSERT_EQ(c.GetLocalValue("key"), "old");
  EXPECT_EQ(Read(b, "key"), "new");
}

class ReadPositionTest : public GroupFixture {
 protected:
  LogPosition FindRequiredPosition(const std::string& key) {
    const Replica& leader = *a.FindReplica();
    return leader.FindRequiredPosition(std::array{KeyRange::ForKey(key)},
                                       leader.GetAppliedPosition());
  }

  // Returns the value of `key` on `node`, or nullopt if the barrier does not end within 50 ms.
  std::optional<std::string> ReadAt(ToyNode& node, const std::string& key, LogPosition position) {
    const auto value = std::make_shared<std::optional<std::string>>();
    node.FindReplica()->StartReadBarrier({KeyRange::ForKey(key)},
                                         {.timeout = 50ms, .read_position = position},
                                         [&node, key, value](const Status& status) {
                                           if (status.ok()) *value = node.GetLocalValue(key);
                                         });
    world.RunFor(50ms);
    return *value;
  }
};

TEST_F(ReadPositionTest, IsolatedFollowerServesOnlyRangesThatItsUnappliedEntriesDoNotAffect) {
  ASSERT_TRUE(Write("other", "new"));
  ASSERT_TRUE(world.RunUntil([&] {
    return b.FindReplica()->FindRequiredPosition({}, a.FindReplica()->GetAppliedPosition()) <
           a.FindReplica()->GetAppliedPosition();
  }));
  IsolateNode(b);
  const LogPosition position = a.FindReplica()->GetAppliedPosition();
  ASSERT_LT(b.FindReplica()->GetAppliedPosition(), position);
  EXPECT_EQ(ReadAt(b, "key", position), "old");
  EXPECT_EQ(ReadAt(b, "other", position), std::nullopt);
  EXPECT_LT(b.FindReplica()->GetAppliedPosition(), position);
}

TEST_F(ReadPositionTest, PositionOmitsLaterWritesOfOtherKeys) {
  IsolateNode(c);
  ASSERT_TRUE(Write("other", "new"));
  EXPECT_EQ(ReadAt(c, "key", FindRequiredPosition("key")), "old");
  EXPECT_EQ(ReadAt(c, "other", FindRequiredPosition("other")), std::nullopt);
}

TEST_F(ReadPositionTest, FollowerThatLacksThePositionRunsABarrier) {
  ASSERT_TRUE(Write("key", "new"));
  ASSERT_EQ(b.GetLocalValue("key"), "old");
  EXPECT_EQ(ReadAt(b, "key", FindRequiredPosition("key")), "new");
  EXPECT_EQ(world.GetProbeCount("group.read_position_missed"), 1);
}

TEST_F(ReadPositionTest, DeposedLeaderWithAnotherEntryAtTheIndexDoesNotServe) {
  IsolateNode(a);
  for (int count = 0; count < 10; ++count) StartWrite(a, "other", "lost");
  const Replica& leader = *WaitForLeader(&a).FindReplica();
  ASSERT_TRUE(Write("key", "new"));
  EXPECT_EQ(ReadAt(a, "key", leader.GetAppliedPosition()), std::nullopt);
}

// The followers store a write, but the leader gets none of their acknowledgments.
class BypassedLeaderTest : public GroupFixture {
 protected:
  void ReadWriteWhileLeaderIsPaused(int suspending_write_count = 0) {
    SetBatchFilter([&](const ToyNode&, const ToyNode& to, const wire::GroupBatch& batch) {
      return FrameFault{.drop = &to == &a && batch.raft_messages_size() > 0};
    });
    for (int count = 0; count < suspending_write_count; ++count) StartWrite(a, "suspend", "value");
    StartWrite(a, "key", "new");
    world.RunFor(10ms);
    a.machine->Pause();
    ASSERT_EQ(Read(b, "key"), "new");
    a.machine->Resume();
    ASSERT_EQ(FindLeader(), &a);
    ASSERT_EQ(a.GetLocalValue("key"), "old");
  }
};

TEST_F(BypassedLeaderTest, LeaderReturnsNothingOlderThanAFollowerDid) {
  ReadWriteWhileLeaderIsPaused();
  EXPECT_EQ(Read(a, "key"), "new");
}

TEST_F(BypassedLeaderTest, BothFollowersRequireMoreThanTheLeaderHasApplied) {
  ReadWriteWhileLeaderIsPaused();
  for (ToyNode* node : {&b, &c})
    EXPECT_GT(node->FindReplica()->GetExchangedPosition().index,
              a.FindReplica()->GetAppliedIndex());
}

// `b` returns a write that it committed with `c`. The leader then answers a read, and `b` answers
// the same read only after it has lost its disk and is verified again.
TEST_F(BypassedLeaderTest, LeaderBarrierIsNotStaleAfterAFollowerLostItsDisk) {
  a.state->set_suspension_time(500ms);
  ReadWriteWhileLeaderIsPaused(/*suspending_write_count=*/3);
  b.machine->CutPower();
  b.machine->disk().Wipe();
  SetBatchFilter([&](const ToyNode& from, const ToyNode&, const wire::GroupBatch& batch) {
    return FrameFault{.drop = &from == &c && batch.control_messages_size() > 0};
  });
  const Future<std::string> read = StartRead(a, "key");
  StartNode(b);
  EXPECT_EQ(Await(read), "new");
}

TEST_F(BypassedLeaderTest, FollowerThatLostItsDiskConfirmsNoEarlierReplyOfTheLeader) {
  const DiskImage old_disk = b.machine->disk().CopyImage();
  ReadWriteWhileLeaderIsPaused();
  const LogIndex reply_index = a.FindReplica()->GetAppliedIndex();
  const Term term = a.FindReplica()->GetRoute().term;
  b.machine->CutPower();
  b.machine->disk().RestoreImage(old_disk);
  world.network().SetFrameFilter(nullptr);
  StartNode(b);
  ASSERT_TRUE(world.RunUntil([&] { return b.IsVerified(); }));
  ASSERT_TRUE(b.FindReplica()->ConfirmTerm(a.peer.id, term));
  EXPECT_GT(b.FindReplica()->GetExchangedPosition(), (LogPosition{term, reply_index}));
}

// Only one replica at a time lacks the write that `a` and `b` acknowledged, but each of the three
// answers is computed while its sender does.
TEST_F(ReadBarrierTest, AnswersOfTwoSuccessivelyRolledBackReplicasAreNoQuorum) {
  const DiskImage old_disk_of_a = a.machine->disk().CopyImage();
  const DiskImage old_disk_of_b = b.machine->disk().CopyImage();
  const auto roll_back = [&](ToyNode& node, const DiskImage& disk) {
    node.machine->CutPower();
    node.machine->disk().RestoreImage(disk);
    world.network().CutLink(*a.machine, *b.machine);
    StartNode(node);
    world.RunFor(200ms);
  };
  world.network().CutOneWayLink(*a.machine, *c.machine, LinkCutMode::kHold);
  for (int count = 0; count < 50; ++count) StartWrite(a, "suspend", "value");
  ASSERT_TRUE(Write("key", "new"));

  c.state->set_suspension_time(50ms);
  SetBatchFilter([&](const ToyNode& from, const ToyNode&, const wire::GroupBatch& batch) {
    return FrameFault{.drop = &from == &a && batch.control_messages_size() > 0};
  });
  const Future<std::string> read = StartRead(c, "key");
  world.network().HealAllLinks();
  roll_back(b, old_disk_of_b);
  world.network().CutOneWayLink(*b.machine, *c.machine, LinkCutMode::kHold);
  world.RunFor(200ms);
  world.network().HealLink(*a.machine, *b.machine);
  ASSERT_TRUE(world.RunUntil([&] { return b.IsVerified(); }));

  bool has_answered = false;
  SetBatchFilter([&](const ToyNode& from, const ToyNode& to, const wire::GroupBatch& batch) {
    for (const wire::GroupControlMessage& message : batch.control_messages())
      has_answered |= &from == &a && message.has_barrier_reply();
    return FrameFault{.drop = &to == &a && batch.raft_messages_size() > 0};
  });
  roll_back(a, old_disk_of_a);
  // The reader discards unverified answers whenever it repeats its request.
  has_answered = false;
  ASSERT_TRUE(world.RunUntil([&] { return has_answered; }));
  ASSERT_FALSE(read->has_value());
  world.network().HealLink(*b.machine, *c.machine);
  EXPECT_EQ(Await(read), "new");
}

TEST_F(ReadBarrierTest, ReadsOfOtherKeysNeedNoLeader) {
  ASSERT_TRUE(Write("other", "new"));
  a.machine->CutPower();
  EXPECT_EQ(Read(b, "key"), "old");
  EXPECT_EQ(FindLeader(), nullptr);
}

class DelayedFollowerReadTest : public GroupFixture {
 protected:
  // Writes until `c` lacks acknowledged entries that `b` has applied, and returns the last value.
  std::string WriteUntilFollowerLags(const std::string& key) {
    a.state->set_urgency(Urgency::kNormal);
    c.machine->disk().SetLatency(5ms, 5ms);
    for (int count = 0; count < 100; ++count) {
      EXPECT_TRUE(Await(StartWrite(a, key, std::to_string(count))).ok());
      if (c.FindReplica()->GetStatus().applied.index + 3 <
          b.FindReplica()->GetStatus().applied.index) {
        return std::to_string(count);
      }
    }
    ADD_FAILURE() << "the slower follower received every entry at once";
    return "";
  }
};

TEST_F(DelayedFollowerReadTest, SeesAcknowledgedWrites) {
  const std::string expected = WriteUntilFollowerLags("key");
  EXPECT_EQ(Read(c, "key"), expected);
}

TEST_F(DelayedFollowerReadTest, ReadsOtherKeysWithoutALeader) {
  WriteUntilFollowerLags("other");
  a.machine->CutPower();
  EXPECT_EQ(Read(c, "key"), "old");
  EXPECT_EQ(FindLeader(), nullptr);
}

TEST_F(ReadBarrierTest, ReadDoesNotWaitForTheSyncOfAConcurrentWrite) {
  for (ToyNode& node : nodes) node.machine->disk().SetHung(true);
  const Future<Status> write = StartWrite(a, "key", "new");
  world.RunFor(10ms);
  for (ToyNode* reader : {&a, &b, &c}) EXPECT_EQ(Read(*reader, "key"), "old");
  EXPECT_FALSE(write->has_value());
}

TEST_F(ReadBarrierTest, IsolatedReplicasServeNothing) {
  IsolateNode(a);
  EXPECT_EQ(Read(a, "key"), "error: unavailable");
}

TEST_F(ReadBarrierTest, ReplyFromAPeerThatCompactedTheWriteStillCoversIt) {
  IsolateNode(c);
  ASSERT_TRUE(Write("key", "new"));
  OverflowLog();
  world.network().HealLink(*b.machine, *c.machine);
  EXPECT_EQ(Read(c, "key"), "error: unavailable");
  world.network().HealAllLinks();
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(c, "key"), "new");
  EXPECT_EQ(world.GetProbeCount("group.snapshot_replaces_replica"), 1);
}

TEST_F(ReadBarrierTest, ReadCompletesInAnIdleGroupAfterItsAwaitedEntryIsTruncated) {
  IsolateNode(a);
  for (int count = 0; count < 10; ++count) StartWrite(a, "key", "uncommitted");
  WaitForLeader(&a);
  ASSERT_TRUE(world.RunUntil([&] { return !a.FindReplica()->IsLeader(); }));
  // Without the answer of `c`, every quorum includes the answer that names a truncated entry.
  SetBatchFilter([&](const ToyNode& from, const ToyNode&, const wire::GroupBatch& batch) {
    return FrameFault{.drop = &from == &c && batch.control_messages_size() > 0};
  });
  const Future<std::string> read = StartRead(a, "key");
  world.RunFor(10ms);
  ASSERT_FALSE(read->has_value());
  const LogIndex awaited_index = a.FindReplica()->GetStatus().last_entry.index;
  world.network().HealAllLinks();
  EXPECT_EQ(Await(read), "old");
  EXPECT_LT(a.FindReplica()->GetStatus().last_entry.index, awaited_index);
}

TEST_F(ReadBarrierTest, BarrierRestartsWhenTheConfigurationChanges) {
  // `b` and `c` store the joint configuration, then miss a write that `a` and `d` commit.
  const auto drop_entries_to_followers = [&](const ToyNode&, const ToyNode& to,
                                             const wire::GroupBatch& batch) {
    return FrameFault{.drop = (&to == &b || &to == &c) && batch.raft_messages_size() > 0};
  };
  world.SetProbeHook([&](SimulatedMachine& machine, std::string_view probe) {
    if (probe == "group.joint_applied" && &machine == a.machine) {
      SetBatchFilter(drop_entries_to_followers);
      world.network().CutLink(*a.machine, *b.machine);
      world.network().CutLink(*a.machine, *c.machine);
    }
  });
  ASSERT_TRUE(ReplaceMember(c, d));
  ASSERT_TRUE(Write("key", "new"));
  const Future<std::string> read = StartRead(b, "key");
  world.RunFor(50ms);
  ASSERT_FALSE(read->has_value());
  world.network().SetFrameFilter(nullptr);
  world.network().HealLink(*a.machine, *b.machine);
  EXPECT_EQ(Await(read), "new");
  EXPECT_GT(world.GetProbeCount("group.barrier_restarted"), 0);
}

enum class ClockFault : std::uint8_t { kNone, kFrozen, kForwardJump, kBackwardJump };

class ResumedLeaderTest : public ReadBarrierTest, public testing::WithParamInterface<ClockFault> {};

INSTANTIATE_TEST_SUITE_P(, ResumedLeaderTest,
                         testing::Values(ClockFault::kNone, ClockFault::kFrozen,
                                         ClockFault::kForwardJump, ClockFault::kBackwardJump));

TEST_P(ResumedLeaderTest, ServesNoStaleValueDespiteOldReplies) {
  for (ToyNode* peer : {&b, &c}) {
    world.network().CutOneWayLink(*peer->machine, *a.machine, LinkCutMode::kHold);
  }
  StartRead(a, "key");
  world.RunFor(10ms);
  a.machine->Pause();
  if (GetParam() == ClockFault::kFrozen) a.machine->FreezeClocks();
  if (GetParam() == ClockFault::kForwardJump) a.machine->JumpClocksForward(1h);
  if (GetParam() == ClockFault::kBackwardJump) a.machine->JumpWallClock(-1h);
  WaitForLeader(&a);
  ASSERT_TRUE(Write("key", "new"));
  a.machine->Resume();
  ASSERT_TRUE(a.FindReplica()->IsLeader());
  const Future<std::string> read = StartRead(a, "key");
  world.network().HealAllLinks();
  EXPECT_EQ(Await(read), "new");
}

TEST_F(ReadBarrierTest, ReadsAreNotStarvedWhileEveryEntrySuspends) {
  Future<Status> last_write;
  for (int count = 0; count < 100; ++count) last_write = StartWrite(a, "suspend", "value");
  world.RunFor(20ms);
  EXPECT_EQ(Read(a, "key"), "old");
  EXPECT_FALSE(last_write->has_value());
  EXPECT_TRUE(Await(last_write).ok());
}

TEST_F(ReadBarrierTest, PendingBarriersAreBounded) {
  for (std::size_t count = 0; count < replication::ReadBarriers::kMaxPendingBarriers; ++count) {
    StartRead(b, "key");
  }
  EXPECT_EQ(Read(b, "key"), "error: overloaded");
}

}  // namespace
}  // namespace rpstore
