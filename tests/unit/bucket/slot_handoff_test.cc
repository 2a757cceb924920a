// Spreads and gathers: handoffs of some hash slots of a range.

#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;

constexpr SlotMask kLowSlots(0xFFFFFFFF);
constexpr SlotMask kHighSlots = ~kLowSlots;

// Returns a key that starts with `prefix` and is in `slots`.
std::string FindKeyInSlots(SlotMask slots, std::string prefix) {
  while (!slots.Contains(prefix)) prefix += '0';
  return prefix;
}

class SlotHandoffTest : public HandoffFixture {
 protected:
  // Leaves kLowSlots of `right_` in kSource, and kHighSlots in kTarget.
  void Spread() { ASSERT_TRUE(HandOff(kSource, kTarget, right_, kHighSlots).ok()); }

  Records GetExpected(SlotMask slots) const {
    Records records = expected_;
    std::erase_if(records, [&](const auto& record) {
      return !KeyRegion{right_, slots}.Contains(record.first);
    });
    return records;
  }

  void EraseExpected(const KeyRegion& region) {
    std::erase_if(expected_, [&](const auto& record) { return region.Contains(record.first); });
  }

  const std::string low_key_ = FindKeyInSlots(kLowSlots, "x");
  const std::string high_key_ = FindKeyInSlots(kHighSlots, "x");
};

TEST_F(SlotHandoffTest, SpreadDividesRecordsAndWritesAndGatherJoinsThem) {
  Spread();
  EXPECT_EQ(ReadOwned(kSource, right_), GetExpected(kLowSlots));
  EXPECT_EQ(ReadOwned(kTarget, right_), GetExpected(kHighSlots));
  EXPECT_EQ(Write(kSource, MakeInsert(high_key_, "1")), kMisdirected);
  EXPECT_EQ(Write(kTarget, MakeInsert(low_key_, "1")), kMisdirected);
  EXPECT_EQ(Write(kTarget, MakeEraseRange("r", "s")), kMisdirected);
  EXPECT_EQ(Write(kSource, MakeInsert(low_key_, expected_[low_key_] = "2")), kOk);
  EXPECT_EQ(Write(kTarget, MakeInsert(high_key_, expected_[high_key_] = "2")), kOk);
  EXPECT_EQ(MergeAt(kSource, right_.low).code(), kInvalidArgument);
  expected_.merge(InsertRecords(kSource, "b", 5000));  // Causes checkpoints.
  RestartAll();
  EXPECT_EQ(VerifyFile(), expected_);

  ASSERT_TRUE(HandOff(kTarget, kSource, right_).ok());
  EXPECT_TRUE(MergeAt(kSource, right_.low).ok());
  EXPECT_EQ(ReadOwned(kSource), expected_);
  EXPECT_TRUE(Retire(kTarget).ok());
}

TEST_F(SlotHandoffTest, RecordErasedAtTheSiblingDoesNotReturnWithAGather) {
  Spread();
  ASSERT_EQ(Write(kTarget, MakeEraseRange("r", "s", kHighSlots)), kOk);
  EraseExpected({{"r", "s"}, kHighSlots});
  ASSERT_TRUE(HandOff(kTarget, kSource, right_).ok());
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(SlotHandoffTest, SourceHidesItsCopyFromCommitOn) {
  is_dropped_ = IsDecision;
  ASSERT_TRUE(Await(StartHandoff(kSource, kTarget, right_, kHighSlots)).ok());
  EXPECT_EQ(ReadOwned(kSource, right_), GetExpected(kLowSlots));
  // The rest of the bucket can leave before the first handoff has finished.
  const Future<Status> second = StartHandoff(kSource, kThird, right_);
  EXPECT_TRUE(Await(second).ok());
  is_dropped_ = nullptr;
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(SlotHandoffTest, FreezeHoldsOnlyTheMovingSlots) {
  is_dropped_ = IsPreparation;
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_, kHighSlots);
  WaitForProbe("handoff.preparation_sent");
  const auto held = StartWrite(kSource, MakeRequest({MakePut(high_key_, "1")}));
  EXPECT_EQ(Write(kSource, MakePut(low_key_, "1")), kOk);
  EXPECT_FALSE(held->has_value());
}

TEST_F(SlotHandoffTest, StagedSlotsAreHiddenAndAnAbortKeepsTheOwnedOnes) {
  Spread();
  is_dropped_ = IsPreparation;
  const Future<Status> gather = StartHandoff(kTarget, kSource, right_);
  WaitForProbe("handoff.preparation_sent");
  EXPECT_EQ(ReadOwned(kSource, right_), GetExpected(kLowSlots));
  EXPECT_FALSE(Await(gather).ok());
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(SlotHandoffTest, RangeErasuresDuringAGatherAffectOnlyTheirOwnSlots) {
  Spread();
  is_dropped_ = IsSnapshot;
  const Future<Status> gather = StartHandoff(kTarget, kSource, right_);
  WaitForProbe("handoff.snapshot_chunk_sent");
  ASSERT_EQ(Write(kTarget, MakeEraseRange("r", "r00020", kHighSlots)), kOk);  // Joins the delta.
  EraseExpected({{"r", "r00020"}, kHighSlots});
  is_dropped_ = IsDecision;
  ASSERT_TRUE(Await(gather).ok());
  ASSERT_EQ(Write(kSource, MakeEraseRange("r00030", "s", kLowSlots)), kOk);
  EraseExpected({{"r00030", "s"}, kLowSlots});
  is_dropped_ = nullptr;
  WaitUntilHandoffsSettle();
  EXPECT_EQ(ReadOwned(kSource), expected_);
}

TEST_F(SlotHandoffTest, RetriedRangeErasureExecutesOncePerSlotAfterAGather) {
  Spread();
  wire::WriteRequest erasure = MakeRequest({MakeEraseRange("m", "z", kHighSlots)});
  ASSERT_EQ(Write(kTarget, erasure), kOk);
  EraseExpected({{"m", "z"}});
  ASSERT_EQ(Write(kTarget, MakePut(high_key_, expected_[high_key_] = "later")), kOk);
  ASSERT_TRUE(HandOff(kTarget, kSource, right_).ok());
  erasure.mutable_mutations(0)->clear_excluded_slots();
  ASSERT_EQ(Write(kSource, erasure), kOk);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(SlotHandoffTest, GatherKeepsTheResultsOfBothSiblings) {
  Spread();
  const wire::WriteRequest request = MakeRequest({MakePut(low_key_, "1"), MakePut(high_key_, "1")});
  for (const auto& [group, key] : {std::pair(kSource, low_key_), std::pair(kTarget, high_key_)}) {
    Await(StartWrite(group, request));
    ASSERT_EQ(Write(group, MakePut(key, expected_[key] = "2")), kOk);
  }
  ASSERT_TRUE(HandOff(kTarget, kSource, right_).ok());
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, request))), testing::Each(kOk));
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(SlotHandoffTest, GatherJoinsSiblingsWithDifferentBoundsAtHigherEpochs) {
  Spread();
  for (const char* key : {"r00010", "r00030", "r00031"}) ASSERT_TRUE(SplitAt(kSource, key).ok());
  for (const char* key : {"r00020", "r00040"}) ASSERT_TRUE(SplitAt(kTarget, key).ok());
  const Epoch previous_epoch = std::max(GetLeader(kSource).FindBucketAt("r00035")->epoch,
                                        GetLeader(kTarget).FindBucketAt("r00035")->epoch);
  ASSERT_TRUE(HandOff(kTarget, kSource, {"r00020", "r00040"}).ok());
  EXPECT_THAT(
      GetLeader(kSource).state().buckets.ListOwnedRegions({"r", "s"}),
      testing::ElementsAre(KeyRegion{{"r", "r00020"}, kLowSlots}, KeyRegion{{"r00020", "r00040"}},
                           KeyRegion{{"r00040", "s"}, kLowSlots}));
  EXPECT_GT(GetLeader(kSource).FindBucketAt("r00035")->epoch, previous_epoch);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(SlotHandoffTest, GatherRaisesAnEpochThatIsAboveTheSiblings) {
  Spread();
  for (const char* key : {"s", "t", "u", "v"}) ASSERT_TRUE(SplitAt(kSource, key).ok());
  const Epoch previous_epoch = GetLeader(kSource).FindBucketAt("x")->epoch;
  ASSERT_GT(previous_epoch, GetLeader(kTarget).FindBucketAt("x")->epoch);
  ASSERT_TRUE(HandOff(kTarget, kSource, right_).ok());
  EXPECT_GT(GetLeader(kSource).FindBucketAt("x")->epoch, previous_epoch);
}

TEST_F(SlotHandoffTest, RangeWithSeveralMasksMovesInOneCall) {
  Spread();
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  EXPECT_EQ(ReadOwned(kTarget), expected_);
  EXPECT_TRUE(Retire(kSource).ok());
}

TEST_F(SlotHandoffTest, GatherAbortsAnUndecidedHandoffOfTheSameKeys) {
  Spread();
  is_dropped_ = [](const wire::BucketCommand& command) {
    return GroupId{command.chunk().id().source()} == kSource;
  };
  const Future<Status> outgoing = StartHandoff(kSource, kThird, right_);
  ASSERT_TRUE(Await(StartHandoff(kTarget, kSource, right_)).ok());
  WaitForProbe("handoff.aborted_by_gather");
  is_dropped_ = nullptr;
  EXPECT_FALSE(Await(outgoing).ok());
  WaitUntilHandoffsSettle();
  EXPECT_EQ(ReadOwned(kSource), expected_);
  EXPECT_EQ(VerifyFile(), expected_);
}

}  // namespace
}  // namespace rpstore::bucket
