#include <gtest/gtest.h>

#include "transfer/restore.h"

namespace rpstore {
namespace {

using std::chrono::hours;

constexpr Timestamp kNow{hours(500'000)};
const RestoreSummary kPartialRestore{
    .stored_count = 1, .expired_count = 1, .latest_expired_time = kNow - hours(2)};

TEST(RestoreTest, SucceedsIfRetentionExpiresAllSkippedRecords) {
  EXPECT_TRUE(CheckExpiredRecords(kPartialRestore, hours(1), kNow).ok());
}

TEST(RestoreTest, FailsIfRetentionKeepsASkippedRecord) {
  EXPECT_EQ(CheckExpiredRecords(kPartialRestore, hours(2), kNow).code(), StatusCode::kUnavailable);
  EXPECT_EQ(CheckExpiredRecords(kPartialRestore, std::nullopt, kNow).code(),
            StatusCode::kUnavailable);
}

TEST(RestoreTest, ResumedRestoreMayFindOnlyExpiredRecords) {
  RestoreSummary summary{.expired_count = 1, .latest_expired_time = kNow - hours(2)};
  EXPECT_EQ(CheckExpiredRecords(summary, hours(1), kNow).code(), StatusCode::kInvalidArgument);
  summary.is_resumed = true;
  EXPECT_TRUE(CheckExpiredRecords(summary, hours(1), kNow).ok());
}

TEST(RestoreTest, ResumesAtTheFirstRecordThatIsNotAccountedFor) {
  RestoreSummary summary{.first_expired_part = 2, .failed_part = 9};
  EXPECT_EQ(FindResumePart(summary, /*is_expiry_explained=*/true), 9);
  EXPECT_EQ(FindResumePart(summary, /*is_expiry_explained=*/false), 2);
  summary.first_conflict_part = 5;
  EXPECT_EQ(FindResumePart(summary, /*is_expiry_explained=*/true), 5);
}

}  // namespace
}  // namespace rpstore
