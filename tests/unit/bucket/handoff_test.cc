#include "raft/generation.h"
#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;
using testing::ElementsAre;
using HandoffTest = HandoffFixture;

TEST_F(HandoffTest, MovesAdjacentBucketsAndDeletesTheSourceCopy) {
  ASSERT_TRUE(SplitAt(kSource, "s").ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, right_).ok());
  EXPECT_THAT(GetLeader(kTarget).ListBuckets(KeyRange::All(), 9, false),
              ElementsAre(BucketDescriptor{{"m", "s"}, Epoch{4}, kTarget},
                          BucketDescriptor{GetKeysFrom("s"), Epoch{4}, kTarget}));
  EXPECT_EQ(GetLeader(kSource).EstimateBytes(right_), 0);
  EXPECT_EQ(GetLeader(kSource).GetCounters().handoffs, 1);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, RefusesPartialBucketsAndOverlappingAttempts) {
  EXPECT_EQ(HandOff(kSource, kTarget, {"m", "s"}).code(), kMisdirected);
  EXPECT_EQ(HandOff(kSource, kTarget, {"m", "m"}).code(), kMisdirected);
  EXPECT_EQ(HandOff(kSource, kSource, right_).code(), kInvalidArgument);
  const Future<Status> first = StartHandoff(kSource, kTarget, right_);
  EXPECT_EQ(HandOff(kSource, kThird, KeyRange::All()).code(), kUnavailable);
  EXPECT_TRUE(Await(first).ok());
}

TEST_F(HandoffTest, ChangesDuringStreamingReachTheTarget) {
  expected_.merge(InsertRecords(kSource, "t", 1500, 1000));
  is_dropped_ = [](const auto& command) { return command.chunk().index() == 1; };
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.offer_applied");

  ASSERT_TRUE(SplitAt(kSource, "r00020").ok());
  EXPECT_EQ(MergeAt(kSource, "m").code(), kUnavailable);
  expected_.merge(InsertRecords(kSource, "u", 700, 1000));
  Await(StartWrite(kSource, MakeRequest({MakeErase("t01499"), MakeEraseRange("a00040", "r00030"),
                                         MakePut("r00025", "new")})));
  expected_.erase("t01499");
  expected_.erase(expected_.find("a00040"), expected_.find("r00030"));
  expected_["r00025"] = "new";
  is_dropped_ = nullptr;

  ASSERT_EQ(Await(handoff).ToString(), "ok");
  WaitUntilHandoffsSettle();
  EXPECT_TRUE(WasProbeHit("handoff.catch_up_sent"));
  EXPECT_EQ(GetLeader(kTarget).GetBucketCount(), 2);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, FreezeHoldsOnlyTheWritesToItsRange) {
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.freeze_proposed");
  const auto reply = StartWrite(kSource, MakeRequest({MakePut("x", "1"), MakePut("b", "1")}));
  EXPECT_THAT(ListCodes(Await(reply)), ElementsAre(kMisdirected, kOk));
  EXPECT_TRUE(WasProbeHit("handoff.write_held"));
  // The target has not logged the decision yet.
  ASSERT_FALSE(WasProbeHit("handoff.decision_proposed"));
  EXPECT_EQ(Write(kTarget, MakePut("x", "2")), kOk);
  expected_.insert({{"b", "1"}, {"x", "2"}});
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, SilentTargetAbortsTheHandoffAndWritesResume) {
  is_dropped_ = IsPreparation;
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.freeze_applied");
  EXPECT_EQ(ReadOwned(kSource), expected_);
  EXPECT_EQ(Write(kSource, MakePut("refused", "1")), kUnavailable);
  world_.RunFor(200ms);
  ASSERT_FALSE(WasProbeHit("handoff.abort_applied"));
  EXPECT_EQ(Write(kSource, MakePut("resumed", "1")), kOk);
  EXPECT_EQ(Await(handoff).code(), kUnavailable);
  WaitUntilHandoffsSettle();
  EXPECT_EQ(GetLeader(kTarget).EstimateBytes(KeyRange::All()), 0);
  expected_["resumed"] = "1";
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, SlowTargetWithALargeDeltaHoldsWritesOnlyBriefly) {
  for (const std::size_t member : ListMembers(kTarget))
    world_.machine(member).disk().SetLatency(100ms, 100ms);
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_);
  const std::string value(600'000, 'v');
  std::optional<TimePoint> first_refusal_time;
  for (int count = 0; !handoff->has_value(); ++count) {
    ASSERT_LT(count, 1000);
    const wire::WriteRequest request = MakeRequest(std::vector(4, MakePut("x", value)));
    if (Write(kSource, request) == kOk)
      expected_["x"] = value;
    else if (!first_refusal_time)
      first_refusal_time = world_.Now();
    world_.RunFor(10ms);
  }
  ASSERT_TRUE(first_refusal_time);
  EXPECT_LT(world_.Now() - *first_refusal_time, 3s);
  EXPECT_EQ(Await(handoff).code(), kOverloaded);
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected_);
}

// With keys of 1 KiB, the bounds of 16,000 buckets would exceed a frame.
TEST_F(HandoffTest, ThousandsOfBucketsMoveInSeveralAttempts) {
  for (int index = 0; index < 4200; ++index)
    GetLeader(kSource).SplitAt(fmt::format("n{:04}", index), [](const Status& /*status*/) {});
  ASSERT_TRUE(world_.RunUntil([&] { return GetLeader(kSource).GetBucketCount() == 4202; }));
  ASSERT_TRUE(HandOff(kSource, kTarget, right_).ok());
  EXPECT_EQ(world_.GetProbeCount("handoff.preparation_sent"), 2);
  EXPECT_EQ(GetLeader(kTarget).GetBucketCount(), 4201);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, PreparedTargetServesNoReadBeforeItActivates) {
  is_dropped_ = IsDecision;
  ASSERT_TRUE(Await(StartHandoff(kSource, kTarget, right_)).ok());
  EXPECT_THAT(Await(StartPin(kSource, right_)).value(), testing::IsEmpty());
  EXPECT_THAT(Await(StartPin(kTarget, right_)).value(), testing::IsEmpty());

  const auto held_read = StartPin(kTarget, right_);
  WaitForProbe("handoff.read_held");
  ASSERT_EQ(Replay(SentRequest(sent_requests_.back())), kOk);
  EXPECT_EQ(ReadPinned(Await(held_read).value()).size(), 50);
}

TEST_F(HandoffTest, ReadThatPassedItsBarrierIsCompleteAfterTheRangeHasMoved) {
  expected_.merge(InsertRecords(kSource, "t", 5000));
  const std::vector<PinnedInterval> pinned = Await(StartPin(kSource, KeyRange::All())).value();
  ASSERT_TRUE(HandOff(kSource, kTarget, right_).ok());
  ASSERT_EQ(Write(kTarget, MakeEraseRange("r", "u")), kOk);
  world_.RunFor(30s);
  ASSERT_TRUE(WasProbeHit("handoff.finish_applied"));
  EXPECT_EQ(ReadPinned(pinned), expected_);
}

TEST_F(HandoffTest, LaggingFollowerDoesNotServeARangeThatHasMoved) {
  const std::size_t follower_index = (GetLeaderIndex(kSource) + 1) % 3;
  world_.network().IsolateMachine(world_.machine(follower_index));
  ASSERT_TRUE(Await(StartHandoff(kSource, kTarget, right_)).ok());
  ASSERT_EQ(Write(kTarget, MakePut("x", "1")), kOk);
  world_.network().HealAllLinks();
  BucketGroup& follower = *FindReplica(follower_index, kSource);
  ASSERT_NE(follower.FindBucket("x"), nullptr);
  const auto pinned = Await(StartCall<Result<std::vector<PinnedInterval>>>(
      [&](auto done) { follower.PinIntervals({right_}, {5s}, done); }));
  EXPECT_THAT(pinned.value(), testing::IsEmpty());
}

TEST_F(HandoffTest, CommitThatOnlyTheFollowersKnewIsDelivered) {
  const std::size_t leader_index = GetLeaderIndex(kSource);
  SimulatedMachine& leader = world_.machine(leader_index);
  StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.commit_proposed");
  for (const std::size_t offset : {1, 2})
    world_.network().CutOneWayLink(world_.machine((leader_index + offset) % 3), leader);
  world_.RunFor(10ms);
  BucketGroup& follower = *FindReplica((leader_index + 1) % 3, kSource);
  const auto pinned = Await(StartCall<Result<std::vector<PinnedInterval>>>(
      [&](auto done) { follower.PinIntervals({right_}, {5s}, done); }));
  EXPECT_THAT(pinned.value(), testing::IsEmpty());
  ASSERT_TRUE(WasProbeHit("group.log_exchange_started"));
  ASSERT_NE(FindReplica(leader_index, kSource)->FindBucket("x"), nullptr);
  leader.CutPower();
  HealAll();
  WaitUntilHandoffsSettle();
  EXPECT_NE(GetLeader(kTarget).FindBucket("x"), nullptr);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, ManyHandoffsRunConcurrentlyOverAFaultyNetwork) {
  for (const auto& [key, value] : expected_) ASSERT_TRUE(SplitAt(kSource, key).ok());
  world_.network().SetConditions({.duplicate_probability = 0.1, .delay_probability = 0.1});
  std::vector<Future<Status>> handoffs;
  for (const BucketDescriptor& bucket :
       GetLeader(kSource).ListBuckets(KeyRange::All(), SIZE_MAX, false)) {
    handoffs.push_back(
        StartHandoff(kSource, handoffs.size() % 2 == 0 ? kTarget : kThird, bucket.range));
  }
  for (const Future<Status>& handoff : handoffs) EXPECT_EQ(Await(handoff).ToString(), "ok");
  WaitUntilHandoffsSettle();
  EXPECT_EQ(GetLeader(kSource).GetBucketCount(), 0);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, GroupRetiresOnlyWithoutBucketsAndOpenHandoffs) {
  EXPECT_EQ(Retire(kSource).code(), kUnavailable);
  is_dropped_ = IsDecision;
  ASSERT_TRUE(Await(StartHandoff(kSource, kTarget, KeyRange::All())).ok());
  EXPECT_EQ(Retire(kSource).code(), kUnavailable);
  EXPECT_EQ(Retire(kTarget).code(), kUnavailable);
  is_dropped_ = nullptr;
  WaitUntilHandoffsSettle();
  ASSERT_TRUE(Retire(kSource).ok());
  EXPECT_THAT(HandOff(kTarget, kSource, right_).message(), testing::HasSubstr("retired"));
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffTest, AttemptAddressedToADeletedGroupSettlesByItsTombstone) {
  ASSERT_TRUE(Retire(kTarget).ok());
  for (const std::size_t index : ListMembers(kTarget)) world_.machine(index).CutPower();
  EXPECT_EQ(Await(StartHandoff(kSource, kTarget, right_)).code(), kUnavailable);
  EXPECT_FALSE(WasProbeHit("handoff.freeze_applied"));
  ASSERT_TRUE(Await(StartHandoff(kSource, kThird, right_)).ok());
  world_.RunFor(10s);
  ASSERT_EQ(GetLeader(kSource).state().outgoing.size(), 1);

  nodes_[GetLeaderIndex(kSource)]->membership->PublishGroupRetired(kTarget, raft::kAllGenerations);
  WaitForProbe("handoff.finish_applied");
  EXPECT_THAT(GetLeader(kSource).state().outgoing, testing::IsEmpty());
}

}  // namespace
}  // namespace rpstore::bucket
