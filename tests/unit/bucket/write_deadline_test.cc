#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using namespace std::chrono_literals;

class HeldWriteDeadlineTest : public HandoffFixture {
 protected:
  // Returns the code of a put that a handoff holds for 100 ms, and then allows.
  StatusCode WriteDuringHandoff(std::chrono::microseconds remaining_time) {
    is_dropped_ = IsDecision;
    EXPECT_TRUE(Await(StartHandoff(kSource, kTarget, right_)).ok());
    wire::WriteRequest request = MakeRequest({MakePut("x", "1")});
    request.set_deadline_mode(wire::WriteRequest::DEADLINE_REQUIRED);
    const wire::WriteReply refusal = Await(StartWrite(kTarget, request));
    EXPECT_TRUE(refusal.is_deadline_refused());

    request.set_clock_id(refusal.clock_id());
    request.set_deadline_us(refusal.clock_time_us() + remaining_time.count());
    const auto reply = StartWrite(kTarget, request);
    WaitForProbe("handoff.write_held");
    world_.RunFor(100ms);
    EXPECT_EQ(Replay(SentRequest(sent_requests_.back())), StatusCode::kOk);
    is_dropped_ = nullptr;
    return AwaitCode(reply);
  }
};

TEST_F(HeldWriteDeadlineTest, WriteResumesBeforeItsDeadline) {
  EXPECT_EQ(WriteDuringHandoff(1s), StatusCode::kOk);
  EXPECT_TRUE(VerifyFile().contains("x"));
}

TEST_F(HeldWriteDeadlineTest, WriteIsNotProposedAgainAfterItsDeadline) {
  EXPECT_EQ(WriteDuringHandoff(80ms), StatusCode::kUnavailable);
  EXPECT_EQ(VerifyFile(), expected_);
}

}  // namespace
}  // namespace rpstore::bucket
