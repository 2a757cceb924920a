#include <gtest/gtest.h>

#include "transfer/backup.h"

namespace rpstore {
namespace {

using std::chrono::hours;

constexpr Timestamp kNow{hours(500'000)};
constexpr RestoreSummary kPartialRestore{
    .stored_count = 1, .expired_count = 1, .latest_expired_time = kNow - hours(2)};

TEST(RestoreTest, SucceedsIfRetentionExpiresAllSkippedRecords) {
  EXPECT_TRUE(CheckExpiredRecords(kPartialRestore, hours(1), kNow).ok());
}

TEST(RestoreTest, FailsIfRetentionKeepsASkippedRecord) {
  EXPECT_EQ(CheckExpiredRecords(kPartialRestore, hours(2), kNow).code(), StatusCode::kUnavailable);
  EXPECT_EQ(CheckExpiredRecords(kPartialRestore, std::nullopt, kNow).code(),
            StatusCode::kUnavailable);
}

}  // namespace
}  // namespace rpstore
