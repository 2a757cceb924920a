#include <gmock/gmock.h>

#include "group/retained_copy_files.h"
#include "protocol/frame.h"
#include "raft/generation.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

// Node d has replaced c and logged a write. It restarts, so it does not know that the write is
// committed, after a forced recovery has started from c.
class RetainedCopyTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    c.machine->Crash();
    ASSERT_TRUE(ReplaceMember(c, d));
    ASSERT_TRUE(Write("key", "new"));
    world.RunFor(200ms);
    last_entry = d.FindReplica()->GetStatus().last_entry;
    for (ToyNode* node : {&a, &b, &d}) node->machine->Crash();
    StartNode(c);
    const Incarnation incarnation = c.FindReplica()->GetStatus().incarnation;
    ASSERT_TRUE(c.FindReplica()->Nominate(incarnation, {.dead_nodes = {a.peer, b.peer}}).ok());
    StartNode(d);
  }

  LogPosition last_entry;
};

TEST_F(RetainedCopyTest, IsWrittenBeforeTheLogIsTruncated) {
  ASSERT_TRUE(ReplaceMember(a, d));
  EXPECT_EQ(Read(d, "key"), "old");
  EXPECT_GT(world.GetProbeCount("group.truncation_awaits_copy"), 0);
  const std::vector<RetainedCopy> copies = d.host->ListRetainedCopies();
  ASSERT_THAT(copies, SizeIs(1));
  EXPECT_EQ(copies[0].reason, CopyReason::kSuperseded);
  const auto stored =
      replication::ReadCopyCheckpoint(d.machine->runtime().file_system(), "/data", copies[0].name);
  EXPECT_EQ(stored.value().GetLastPosition(), last_entry);
}

TEST_F(RetainedCopyTest, LogIsNotTruncatedWhileTheCopyFails) {
  d.machine->disk().InjectErrors({"/retained/"});
  EXPECT_FALSE(ReplaceMember(a, d));
  EXPECT_EQ(d.FindReplica()->GetStatus().last_entry, last_entry);
  EXPECT_THAT(d.host->ListRetainedCopies(), IsEmpty());
}

TEST_F(RetainedCopyTest, IsWrittenBeforeASnapshotReplacesTheLog) {
  d.machine->Crash();
  ASSERT_TRUE(ReplaceMember(a, e));
  OverflowLog();
  StartNode(d);
  ASSERT_TRUE(ReplaceMember(b, d));
  EXPECT_EQ(Read(d, "key"), "old");
  EXPECT_EQ(world.GetProbeCount("group.truncation_awaits_copy"), 0);
  const std::vector<RetainedCopy> copies = d.host->ListRetainedCopies();
  ASSERT_THAT(copies, SizeIs(1));
  EXPECT_EQ(copies[0].reason, CopyReason::kSuperseded);
  EXPECT_EQ(copies[0].position, last_entry);
}

TEST_F(GroupFixture, DivergedReplicaRetainsACopyWhenItIsDeleted) {
  c.machine->Crash();
  ASSERT_TRUE(ReplaceMember(c, d));
  ASSERT_TRUE(Write("key", "new"));
  world.RunFor(200ms);
  for (ToyNode* node : {&a, &b}) node->machine->Crash();
  world.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kOpenSnapshot};
  });
  StartNode(c);
  const Incarnation incarnation = c.FindReplica()->GetStatus().incarnation;
  ASSERT_TRUE(c.FindReplica()->Nominate(incarnation, {.dead_nodes = {a.peer, b.peer}}).ok());
  ASSERT_FALSE(ReplaceMember(a, d));
  d.host->DeleteReplica(kGroup, raft::kAllGenerations);
  world.RunFor(1s);
  ASSERT_EQ(d.FindReplica(), nullptr);
  ASSERT_THAT(d.host->ListRetainedCopies(), SizeIs(1));
  EXPECT_EQ(d.host->ListRetainedCopies()[0].reason, CopyReason::kDiverged);
}

TEST_F(RetainedCopyTest, RetirementOfAnEarlierGenerationDeletesNoReplica) {
  d.host->DeleteReplica(kGroup, /*generation=*/0);
  ASSERT_TRUE(ReplaceMember(a, e));
  ASSERT_TRUE(d.host->ListRetiredGroups().contains(kGroup));
  world.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kOpenSnapshot};
  });
  ASSERT_TRUE(WaitForLeader().FindReplica()->ReplaceMember(b.peer.id, d.peer).ok());
  world.RunFor(500ms);
  e.machine->Crash();  // Without a leader, c probes the learner d.
  c.host->DeleteReplica(kGroup, /*generation=*/0);
  world.RunFor(10s);
  ASSERT_NE(c.FindReplica(), nullptr);
  c.host->DeleteReplica(kGroup, raft::GetGeneration(c.FindReplica()->GetRoute().term));
  world.RunFor(1s);
  EXPECT_EQ(c.FindReplica(), nullptr);
}

TEST_F(RetainedCopyTest, SurvivesAStartWithoutItsDescription) {
  world.RunFor(1s);
  c.machine->Crash();
  c.machine->disk().HideFiles("/description");
  StartNode(c);
  ASSERT_THAT(c.host->ListRetainedCopies(), SizeIs(1));
  EXPECT_EQ(c.host->ListRetainedCopies()[0].reason, CopyReason::kUnknown);
}

}  // namespace
}  // namespace rpstore
