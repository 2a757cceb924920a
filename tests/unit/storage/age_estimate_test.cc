#include <gtest/gtest.h>

#include "rpstore/key_codec.h"
#include "unit/storage/store_harness.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr int kRouteCount = 40;
constexpr Timestamp kOldTime{1h};
constexpr Timestamp kCutoff{2h};
constexpr Timestamp kCurrentTime{3h};

// Stores 80 MiB of current records, which is more than one sample.
class AgeEstimateTest : public testing::Test {
 protected:
  static std::string MakeKey(int route, Timestamp time, int id = 0) {
    return EncodeKey("R" + std::to_string(100 + route), time, std::to_string(id)).value();
  }

  AgeEstimateTest() {
    const std::string value(16 << 10, 'v');
    for (int route = 0; route < kRouteCount; ++route) {
      harness_.store().AddBoundary(MakeKey(route, Timestamp()));
      for (int id = 0; id < 128; ++id)
        harness_.store().Put(MakeKey(route, kCurrentTime, id), value);
    }
  }

  Result<std::uint64_t> EstimateCount(TimePoint deadline = TimePoint::max()) {
    std::optional<Result<std::uint64_t>> result;
    harness_.store().EstimateOlderRecords(kCutoff, deadline,
                                          [&](Result<std::uint64_t> count) { result = count; });
    EXPECT_TRUE(harness_.world().RunUntil([&] { return result.has_value(); }));
    return result.value();
  }

  StoreHarness harness_{{.memtable_bytes = std::uint64_t{1} << 30}};
};

TEST_F(AgeEstimateTest, UnflushedCurrentRecordsDoNotCount) {
  EXPECT_EQ(EstimateCount().value(), 0);
}

TEST_F(AgeEstimateTest, OneOlderRecordIsFoundOnAnyRoute) {
  for (const int route : {0, 1, 20, kRouteCount - 2, kRouteCount - 1}) {
    harness_.store().Put(MakeKey(route, kOldTime), "old");
    EXPECT_GT(EstimateCount().value(), 0) << route;
    harness_.store().Erase(MakeKey(route, kOldTime));
  }
}

TEST_F(AgeEstimateTest, ErasedRecordsOfFlushedTablesDoNotCount) {
  for (int route = 0; route < kRouteCount; ++route)
    harness_.store().Put(MakeKey(route, kOldTime), "old");
  harness_.SettleCompaction();
  for (int route = 1; route < kRouteCount; ++route)
    harness_.store().Erase(MakeKey(route, kOldTime));
  EXPECT_GT(EstimateCount().value(), 0);
  harness_.store().Erase(MakeKey(0, kOldTime));
  EXPECT_EQ(EstimateCount().value(), 0);
}

TEST_F(AgeEstimateTest, UnfinishedSearchIsAnError) {
  const Result<std::uint64_t> count = EstimateCount(/*deadline=*/TimePoint());
  ASSERT_FALSE(count);
  EXPECT_EQ(count.error().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace rpstore
