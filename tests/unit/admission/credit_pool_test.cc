#include "server/admission/credit_pool.h"

#include <gmock/gmock.h>

#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMebibyte = 1 << 20;

class CreditPoolTest : public testing::Test {
 protected:
  struct Grant {
    std::uint64_t client_id = 0;
    std::uint64_t size_bytes = 0;
  };

  void RequestCredit(std::uint64_t client_id, std::uint64_t min_bytes = 100, Duration age = {},
                     bool is_for_small_calls = false) {
    pool_.RequestCredit({client_id, min_bytes, kMebibyte, runtime_.Now() + 2s,
                         [this, client_id](std::uint64_t size_bytes) {
                           grants_.push_back({client_id, size_bytes});
                         },
                         runtime_.Now() - age, is_for_small_calls});
  }

  void RecordWrites(Duration duration, Duration latency, bool are_reads_delayed = false) {
    for (; duration > 0s; duration -= 10ms) {
      world_.RunFor(10ms);
      if (are_reads_delayed) pool_.YieldToForeground();
      pool_.RecordWriteLatency({.commit_latency = latency});
    }
  }

  SimulatedWorld world_{/*seed=*/1};
  Runtime& runtime_ = world_.AddMachine().StartProcess();
  bool is_blocked_ = false;
  CreditPool pool_{runtime_, [this] { return is_blocked_; },
                   [this] { return pool_.IsIdle() ? 0U : 1U; }};
  std::deque<Grant> grants_;
};

TEST_F(CreditPoolTest, ServesAnyNumberOfClientsInOrderWithinTheLimit) {
  for (std::uint64_t client_id = 0; client_id < 256; ++client_id) RequestCredit(client_id);
  for (std::uint64_t client_id = 0; client_id < 256; ++client_id) {
    std::uint64_t granted_bytes = 0;
    for (const Grant& grant : grants_) granted_bytes += grant.size_bytes;
    ASSERT_LE(granted_bytes, pool_.limit_bytes());
    ASSERT_FALSE(grants_.empty());
    const Grant grant = grants_.front();
    grants_.pop_front();
    ASSERT_EQ(grant.client_id, client_id);
    pool_.BeginWrite(client_id, grant.size_bytes);
    pool_.EndWrite(grant.size_bytes);
    if (client_id < 200) {
      ASSERT_EQ(pool_.TryGrantCredit(client_id, kMebibyte), 0);
    }
  }
}

TEST_F(CreditPoolTest, SmallCallsPrecedeOlderBulkWritesWhichKeepAQuarter) {
  for (const std::uint64_t small_client_count : {1, 50}) {
    const auto request_credit = [&](std::uint64_t client_id) {
      const bool is_small = client_id < small_client_count;
      RequestCredit(client_id, 100, is_small ? 0s : 1s, is_small);
    };
    for (std::uint64_t client_id = 100; client_id-- > 0;) request_credit(client_id);
    double small_bytes = 0;
    double bulk_bytes = 0;
    for (int count = 0; !grants_.empty(); ++count) {
      const Grant grant = grants_.front();
      grants_.pop_front();
      pool_.BeginWrite(grant.client_id, grant.size_bytes);
      if (count < 1000) {
        (grant.client_id < small_client_count ? small_bytes : bulk_bytes) +=
            static_cast<double>(grant.size_bytes);
        request_credit(grant.client_id);
      }
      pool_.EndWrite(grant.size_bytes);
    }
    EXPECT_NEAR(bulk_bytes / (small_bytes + bulk_bytes), 0.25, 0.02) << small_client_count;
  }
}

TEST_F(CreditPoolTest, DividesTheLimitAmongTheWaitingClients) {
  RecordWrites(2s, 1ms);
  is_blocked_ = true;
  for (std::uint64_t client_id = 0; client_id < 32; ++client_id) RequestCredit(client_id);
  is_blocked_ = false;
  world_.RunFor(StandingDelayMeter::kWindow);
  ASSERT_FALSE(grants_.empty());
  EXPECT_EQ(grants_[0].size_bytes, CreditPool::kMaxLimitBytes / 32);
}

TEST_F(CreditPoolTest, OldestWaitingWriteIsServedFirst) {
  RequestCredit(1, kMebibyte);
  RequestCredit(2, kMebibyte);
  RequestCredit(3, kMebibyte, /*age=*/1s);
  world_.RunFor(3 * CreditPool::kLifetime);
  ASSERT_EQ(grants_.size(), 2);
  EXPECT_EQ(grants_[1].client_id, 3);
}

TEST_F(CreditPoolTest, RecordsAboveTheLimitPassOneAtATimeAndUnusedCreditsExpire) {
  RequestCredit(1, kMebibyte);
  RequestCredit(2, kMebibyte);
  ASSERT_EQ(grants_.size(), 1);
  EXPECT_EQ(grants_[0].size_bytes, kMebibyte);
  world_.RunFor(3 * CreditPool::kLifetime);
  ASSERT_EQ(grants_.size(), 2);
  EXPECT_EQ(grants_[1].size_bytes, kMebibyte);
}

TEST_F(CreditPoolTest, SpeculativeCreditsLeaveRoomForARequest) {
  for (std::uint64_t client_id = 0; client_id < 100; ++client_id)
    pool_.TryGrantCredit(client_id, 10'000);
  RequestCredit(100);
  EXPECT_EQ(grants_.size(), 1);
}

TEST_F(CreditPoolTest, LaterWritesDoNotKeepAnUnusedCreditAlive) {
  constexpr std::uint64_t kWriteBytes = 20'000;
  pool_.TryGrantCredit(1, kWriteBytes);
  for (int count = 0; count < 3; ++count) {
    world_.RunFor(CreditPool::kLifetime * 3 / 2);
    pool_.BeginWrite(1, pool_.TryGrantCredit(1, kWriteBytes));
    pool_.EndWrite(kWriteBytes);
  }
  EXPECT_EQ(pool_.TryGrantCredit(2, kMebibyte), pool_.limit_bytes() / 2);
}

TEST_F(CreditPoolTest, BlockedPoolAnswersBeforeTheDeadlineAndResumes) {
  is_blocked_ = true;
  RequestCredit(1);
  world_.RunFor(1900ms);
  RequestCredit(2);
  EXPECT_TRUE(grants_.empty());
  world_.RunFor(101ms);
  ASSERT_EQ(grants_.size(), 1);
  EXPECT_EQ(grants_[0].size_bytes, 0);
  is_blocked_ = false;
  world_.RunFor(100ms);
  ASSERT_EQ(grants_.size(), 2);
  EXPECT_GT(grants_[1].size_bytes, 0);
}

TEST_F(CreditPoolTest, LimitFallsToTheMinimumShareWhileWritesOrReadsQueue) {
  RecordWrites(2s, 30ms);
  EXPECT_EQ(pool_.limit_bytes(), CreditPool::kMaxLimitBytes);
  RecordWrites(700ms, 60ms);
  EXPECT_EQ(pool_.limit_bytes(), CreditPool::kMinLimitBytes);
  RecordWrites(2s, 30ms);
  EXPECT_EQ(pool_.limit_bytes(), CreditPool::kMaxLimitBytes);
  RecordWrites(2s, 30ms, /*are_reads_delayed=*/true);
  EXPECT_EQ(pool_.limit_bytes(), CreditPool::kMinLimitBytes);
}

TEST_F(CreditPoolTest, DelayedReadsLimitTheRateOfCredits) {
  RecordWrites(100ms, 1ms, /*are_reads_delayed=*/true);
  pool_.BeginWrite(1, CreditPool::kMinLimitBytes);
  pool_.EndWrite(CreditPool::kMinLimitBytes);
  RequestCredit(1);
  world_.RunFor(10ms);
  EXPECT_TRUE(grants_.empty());
  world_.RunFor(StandingDelayMeter::kWindow);
  EXPECT_EQ(grants_.size(), 1);
}

}  // namespace
}  // namespace rpstore
