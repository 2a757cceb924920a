#include "server/admission/write_admission.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class WriteAdmissionTest : public testing::Test {
 protected:
  wire::WriteReply FinishWrite(const WriteAdmission::AdmittedWrite& write, StatusCode code) {
    wire::WriteReply reply;
    reply.add_codes(ToInteger(code));
    admission_.FinishWrite(write, reply);
    return reply;
  }

  SimulatedWorld world_{/*seed=*/1};
  Runtime& runtime_ = world_.AddMachine().StartProcess();
  Metrics metrics_;
  GroupCreditPools credits_{runtime_, [] { return false; }, [](GroupId) { return true; }};
  ClientPacer pacer_{[] { return 0.0; }};
  WriteAdmission admission_{runtime_, metrics_, credits_, pacer_, /*max_pending_bytes=*/100'000};
  wire::WriteReply refusal_;
};

TEST_F(WriteAdmissionTest, WriteThatHasWaitedTooLongIsRefusedWithRetryAfter) {
  const WriteAdmission::AdmittedWrite write{
      .size_bytes = 200, .arrival_time = runtime_.Now(), .admission_time = runtime_.Now() + 400ms};
  world_.RunFor(400ms);
  EXPECT_TRUE(admission_.AdmitWrite(write, 1s, refusal_));
  EXPECT_FALSE(admission_.AdmitWrite(write, 500ms, refusal_));
  EXPECT_GE(refusal_.retry_after_ms(), 200);
}

TEST_F(WriteAdmissionTest, WritesWithoutCreditsStopAtTheMemoryLimit) {
  const WriteAdmission::AdmittedWrite write{
      .size_bytes = 10'000, .arrival_time = runtime_.Now(), .admission_time = runtime_.Now()};
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(admission_.AdmitWrite(write, 1s, refusal_));
  EXPECT_FALSE(admission_.AdmitWrite(write, 1s, refusal_));
  EXPECT_GT(refusal_.retry_after_ms(), 0);
  EXPECT_EQ(FinishWrite(write, StatusCode::kOk).retry_after_ms(), 0);
  EXPECT_TRUE(admission_.AdmitWrite(write, 1s, refusal_));
}

TEST_F(WriteAdmissionTest, GroupThatCommitsNothingLeavesMemoryAndCreditsForAnother) {
  WriteAdmission::AdmittedWrite write{.group = GroupId{1},
                                      .size_bytes = 50'000,
                                      .arrival_time = runtime_.Now(),
                                      .admission_time = runtime_.Now()};
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(admission_.AdmitWrite(write, 1s, refusal_));
  ASSERT_FALSE(admission_.AdmitWrite(write, 1s, refusal_));
  write.group = GroupId{2};
  write.requested_credit_bytes = CreditPool::kMinLimitBytes;
  ASSERT_TRUE(admission_.AdmitWrite(write, 1s, refusal_));
  EXPECT_FALSE(admission_.AdmitWrite(write, 1s, refusal_));
  // The two groups divide the limit, of which a reply grants at most half.
  EXPECT_EQ(FinishWrite(write, StatusCode::kOk).credit_bytes(), CreditPool::kMinLimitBytes / 4);
}

TEST_F(WriteAdmissionTest, ShortMemoryKeepsTheCreditLimitLowAndIsCheckedOnlyUnderLoad) {
  int check_count = 0;
  bool is_memory_short = true;
  GroupCreditPools pools(
      runtime_, [] { return false; }, [](GroupId) { return true; },
      [&] {
        ++check_count;
        return is_memory_short;
      });
  const auto write_for = [&](Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      pools.GetPool(GroupId{1}).RecordWriteLatency({});
      world_.RunFor(10ms);
    }
    return pools.GetPool(GroupId{1}).limit_bytes();
  };
  world_.RunFor(1s);
  EXPECT_EQ(check_count, 0);
  EXPECT_EQ(write_for(2s), CreditPool::kMinLimitBytes);
  EXPECT_EQ(check_count, 21);
  is_memory_short = false;
  EXPECT_GT(write_for(30s), CreditPool::kMinLimitBytes);
}

TEST_F(WriteAdmissionTest, OnlyAStoredWriteEarnsACredit) {
  const WriteAdmission::AdmittedWrite write{.size_bytes = 200,
                                            .requested_credit_bytes = 20'000,
                                            .arrival_time = runtime_.Now(),
                                            .admission_time = runtime_.Now()};
  for (const StatusCode code : {StatusCode::kOverloaded, StatusCode::kNotLeader, StatusCode::kOk}) {
    ASSERT_TRUE(admission_.AdmitWrite(write, 1s, refusal_));
    const wire::WriteReply reply = FinishWrite(write, code);
    EXPECT_EQ(reply.credit_bytes(), code == StatusCode::kOk ? 20'000 : 0);
    EXPECT_EQ(reply.retry_after_ms() > 0, code == StatusCode::kOverloaded);
  }
}

}  // namespace
}  // namespace rpstore
