#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;

class HandoffReplayTest : public HandoffFixture {
 protected:
  void ReplayAll(const std::vector<SentRequest>& requests) {
    for (const SentRequest& sent : requests) Replay(sent);
  }
};

TEST_F(HandoffReplayTest, RequestsOfAnAbortedAttemptDoNotAffectItsRetry) {
  is_dropped_ = IsPreparation;
  ASSERT_FALSE(HandOff(kSource, kTarget, right_).ok());
  const std::vector<SentRequest> aborted_attempt = sent_requests_;
  expected_.merge(InsertRecords(kSource, "s", 5));

  is_dropped_ = IsDecision;
  ASSERT_TRUE(Await(StartHandoff(kSource, kTarget, right_)).ok());
  ReplayAll(aborted_attempt);
  EXPECT_TRUE(WasProbeHit("handoff.stale_chunk_refused"));
  EXPECT_TRUE(WasProbeHit("handoff.duplicate_decision"));
  is_dropped_ = nullptr;
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffReplayTest, ReplaysAfterAMoveAwayAndBackChangeNothing) {
  ASSERT_TRUE(HandOff(kSource, kTarget, right_).ok());
  ASSERT_EQ(Write(kTarget, MakeErase("r00007")), kOk);
  expected_.erase("r00007");
  ASSERT_TRUE(HandOff(kTarget, kSource, right_).ok());
  ReplayAll(sent_requests_);
  EXPECT_TRUE(WasProbeHit("handoff.stale_chunk_refused"));
  EXPECT_EQ(GetLeader(kTarget).GetBucketCount(), 0);
  EXPECT_EQ(VerifyFile(), expected_);

  // The first attempt is now below the source's settled mark, and the state is in checkpoints.
  for (const GroupId group : {kSource, kTarget}) {
    ASSERT_TRUE(HandOff(group, group == kSource ? kTarget : kThird, right_).ok());
    expected_.merge(
        InsertRecords(group == kSource ? kTarget : kSource, group == kSource ? "t" : "b", 5000));
  }
  RestartAll();
  ReplayAll(std::vector(sent_requests_));
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffReplayTest, OfferThatArrivesAfterItsAbortStagesNothing) {
  is_dropped_ = IsSnapshot;
  ASSERT_FALSE(HandOff(kSource, kTarget, right_).ok());
  ASSERT_TRUE(WasProbeHit("handoff.abort_before_offer"));
  EXPECT_EQ(Replay(sent_requests_.front()), kInvalidArgument);
  EXPECT_THAT(GetLeader(kTarget).state().incoming, testing::IsEmpty());
}

TEST_F(HandoffReplayTest, RangeCannotReturnBeforeTheSourceHasDeletedItsCopy) {
  is_dropped_ = [](const auto& command) { return command.decision().committed(); };
  ASSERT_TRUE(Await(StartHandoff(kSource, kTarget, right_)).ok());
  world_.RunFor(10ms);
  // The target activates, but the source receives no confirmation.
  ASSERT_EQ(Replay(SentRequest(sent_requests_.back())), kOk);
  ASSERT_EQ(Write(kTarget, MakeErase("r00007")), kOk);
  expected_.erase("r00007");
  EXPECT_FALSE(Await(StartHandoff(kTarget, kSource, right_)).ok());
  EXPECT_TRUE(WasProbeHit("handoff.overlapping_offer_refused"));

  is_dropped_ = nullptr;
  WaitUntilHandoffsSettle();
  ASSERT_TRUE(HandOff(kTarget, kSource, right_).ok());
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(HandoffReplayTest, DeltaDamagedInTransitIsRefused) {
  is_dropped_ = IsPreparation;
  StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.snapshot_chunk_sent");
  expected_.merge(InsertRecords(kSource, "s", 1));
  world_.RunFor(100ms);
  SentRequest damaged = sent_requests_.back();
  std::string payload(damaged.payload.view());
  payload.at(50) ^= 1;
  damaged.payload = Slice(payload);
  EXPECT_EQ(Replay(damaged), kCorruption);
  EXPECT_FALSE(WasProbeHit("handoff.prepare_applied"));
}

}  // namespace
}  // namespace rpstore::bucket
