#include <gtest/gtest.h>
#include <zstd.h>

#include <algorithm>
#include <map>
#include <set>

#include "rpstore/key_codec.h"
#include "workload/parcel/arrival_schedule.h"
#include "workload/parcel/history_index.h"
#include "workload/parcel/record_formatter.h"
#include "workload/parcel/scan_planner.h"

namespace rpstore::workload {
namespace {

constexpr DatasetTime kPosition = 400 * kDatasetSecond;

Dataset MakeDataset(double live_rate, bool incompressible = false) {
  return Dataset({.seed = 7,
                  .route_prefix = "ABCD-R",
                  .history_records = 1'000'000,
                  .live_rate = live_rate,
                  .origin_unix_us = 1'799'388'000'000'000,
                  .incompressible = incompressible});
}

// Measures the hottest route at the highest rate, whose keys compress best.
double MeasureCompressionRatio(bool incompressible) {
  constexpr std::size_t kBlockBytes = 32 << 10;
  const Dataset dataset = MakeDataset(300'000, incompressible);
  RecordFormatter formatter(dataset);
  std::string block;
  const auto records = dataset.ListRecords({0, 0, kDatasetSecond / 10}, kPosition);
  for (const ParcelRecord& record : records) {
    block.append(formatter.FormatKey(record)).append(formatter.FormatValue(record));
  }
  EXPECT_NEAR(block.size(), 200 * records.size(), 5 * records.size());
  std::string compressed(ZSTD_compressBound(kBlockBytes), '\0');
  return static_cast<double>(kBlockBytes) /
         static_cast<double>(
             ZSTD_compress(compressed.data(), compressed.size(), block.data(), kBlockBytes, 1));
}

TEST(DatasetTest, SortedRecordsCompressAtMostThreeTimes) {
  EXPECT_LE(MeasureCompressionRatio(false), 3.0);
  EXPECT_LE(MeasureCompressionRatio(true), 1.25);
}

TEST(DatasetTest, KeysAreCodecKeysInListedOrder) {
  const Dataset dataset = MakeDataset(3'000'000);
  RecordFormatter formatter(dataset);
  std::string previous;
  for (const auto& record : dataset.ListRecords(dataset.GetRouteExtent(0, 100'000), 100'000)) {
    const std::string key(formatter.FormatKey(record));
    ASSERT_LT(previous, key);
    ASSERT_EQ(DecodeKey(key).value().time.time_since_epoch().count(),
              dataset.options().origin_unix_us + record.key_time);
    previous = key;
  }
  EXPECT_TRUE(previous.starts_with("ABCD-R1/2027-"));
}

TEST(DatasetTest, ListsAndCountsAgreeWithEnumeration) {
  const Dataset dataset = MakeDataset(1000);
  RandomStream random(1);
  for (const std::uint32_t route : {3, 40, 500, 998}) {
    std::vector<DatasetTime> key_times;
    for (RecordId id{route, 0}; dataset.GetProductionTime(id) < kPosition; ++id.index) {
      key_times.push_back(dataset.GetRecord(id).key_time);
    }
    std::sort(key_times.begin(), key_times.end());
    EXPECT_EQ(dataset.ListRecords(dataset.GetRouteExtent(route, kPosition), kPosition).size(),
              key_times.size());
    for (int round = 0; round < 100; ++round) {
      const std::size_t end = random.DrawBelow(key_times.size());
      const std::size_t begin = random.DrawBelow(end + 1);
      ASSERT_EQ(dataset.CountKeysBefore(route, key_times[end], kPosition), end);
      ASSERT_EQ(dataset.ListRecords({route, key_times[begin], key_times[end]}, kPosition).size(),
                end - begin);
    }
  }
}

TEST(DatasetTest, PopularRoutesChange) {
  const Dataset dataset = MakeDataset(1000);
  EXPECT_EQ(dataset.FindRoute(0, 10 * kDatasetSecond), 0);
  EXPECT_EQ(dataset.FindRoute(0, 30 * kDatasetSecond), 999);
  EXPECT_NEAR(dataset.CountProduced(999, 30 * kDatasetSecond) - dataset.CountProduced(999, 0),
              dataset.CountProduced(0, 10 * kDatasetSecond) - dataset.CountProduced(0, 0), 5);
}

TEST(ArrivalScheduleTest, HasTheSpecifiedRateLatenessAndDepots) {
  const Dataset dataset = MakeDataset(30'000);
  const auto arrivals =
      ArrivalSchedule(dataset, 500, {}, kPosition).TakeArrivals(kPosition + 10 * kDatasetSecond);
  EXPECT_NEAR(arrivals.size(), 300'000, 1000);
  int late_count = 0;
  int future_count = 0;
  std::map<std::uint64_t, std::set<std::uint32_t>> routes_by_writer;
  for (const Arrival& arrival : arrivals) {
    const ParcelRecord record = dataset.GetRecord(RecordId::Unpack(arrival.packed_id));
    late_count += arrival.time - record.key_time > kMaxUploadDelay ? 1 : 0;
    future_count += record.key_time > arrival.time ? 1 : 0;
    routes_by_writer[arrival.writer].insert(record.id.route);
  }
  EXPECT_NEAR(late_count, 6000, 200);
  EXPECT_NEAR(future_count, 190, 60);
  ASSERT_EQ(routes_by_writer.size(), 500);
  for (const auto& [writer, routes] : routes_by_writer) {
    EXPECT_EQ(routes.size() < 45, writer < 450) << routes.size();
  }
}

TEST(ArrivalScheduleTest, AnyRouteWritersHaveManyRoutesAndSendWithoutDelay) {
  const Dataset dataset({.live_rate = 30'000, .profile = Profile::kAnyRoute});
  const auto arrivals =
      ArrivalSchedule(dataset, 500, {}, kPosition).TakeArrivals(kPosition + 10 * kDatasetSecond);
  int late_count = 0;
  std::map<std::uint64_t, std::set<std::uint32_t>> routes_by_writer;
  for (const Arrival& arrival : arrivals) {
    const ParcelRecord record = dataset.GetRecord(RecordId::Unpack(arrival.packed_id));
    late_count += arrival.time > record.key_time ? 1 : 0;
    routes_by_writer[arrival.writer].insert(record.id.route);
  }
  EXPECT_NEAR(late_count, 6000, 200);
  ASSERT_EQ(routes_by_writer.size(), 500);
  for (const auto& [writer, routes] : routes_by_writer) EXPECT_GT(routes.size(), 150);
}

TEST(DatasetTest, QuietRouteBecomesTheBusiestAtTheFirstExchange) {
  const Dataset dataset({.route_count = 40, .quiet_route_count = 20, .live_rate = 87'000});
  EXPECT_LT(dataset.CountProduced(39, 20 * kDatasetSecond), 20);
  EXPECT_NEAR(dataset.CountProduced(39, 21 * kDatasetSecond), 24'000, 500);
}

TEST(ArrivalScheduleTest, DepotsHaveTwentyRoutesAtFullScaleAndReplaceThem) {
  constexpr std::uint64_t kWriterCount = 5000;
  constexpr std::uint64_t kDepotCount = 4500;
  constexpr int kSeconds = 8;
  const Dataset dataset({.seed = 7, .route_count = 65'000, .live_rate = 300'000});
  std::vector<std::set<std::uint32_t>> earlier_routes(kWriterCount);
  // Neither a slot nor a rank changes within these two periods.
  for (const DatasetTime start_time : {5 * kDatasetSecond, 305 * kDatasetSecond}) {
    std::vector<std::set<std::uint32_t>> routes(kWriterCount);
    std::vector<int> record_counts(kWriterCount);
    for (const Arrival& arrival : ArrivalSchedule(dataset, kWriterCount, {}, start_time)
                                      .TakeArrivals(start_time + kSeconds * kDatasetSecond)) {
      routes[arrival.writer].insert(RecordId::Unpack(arrival.packed_id).route);
      ++record_counts[arrival.writer];
    }
    for (const int count : record_counts) ASSERT_NEAR(count, 60 * kSeconds, 25 * kSeconds);
    for (std::uint64_t depot = 0; depot < kDepotCount; ++depot) {
      ASSERT_NEAR(routes[depot].size(), 18, 2);
      earlier_routes[depot].insert(routes[depot].begin(), routes[depot].end());
    }
  }
  EXPECT_GT(earlier_routes[0].size(), 30);
}

TEST(HistoryIndexTest, AdjacentRangesListTheHistoryOnceInKeyOrder) {
  const Dataset dataset(
      {.route_count = 3000, .history_records = 20'000, .origin_unix_us = 1'799'388'000'000'000});
  const HistoryIndex history(dataset);
  RecordFormatter formatter(dataset);
  std::vector<std::string> keys;
  for (std::uint64_t offset = 0; offset < history.GetEndOffset(); offset += 125) {
    for (const ParcelRecord& record : history.ListRecords(offset, offset + 125)) {
      keys.emplace_back(formatter.FormatKey(record));
    }
  }
  EXPECT_EQ(keys.size(), 20'000);
  EXPECT_EQ(std::adjacent_find(keys.begin(), keys.end(), std::greater_equal()), keys.end());
}

TEST(ArrivalScheduleTest, ShardsAndStepsPartitionTheArrivals) {
  const Dataset dataset = MakeDataset(2000);
  std::vector<Arrival> combined;
  for (std::uint64_t index = 0; index < 3; ++index) {
    ArrivalSchedule schedule(dataset, 34, {index, 3}, 0);
    for (int second = 1; second <= 5; ++second) {
      const auto arrivals = schedule.TakeArrivals(second * kDatasetSecond);
      combined.insert(combined.end(), arrivals.begin(), arrivals.end());
    }
  }
  std::sort(combined.begin(), combined.end());
  EXPECT_TRUE(combined == ArrivalSchedule(dataset, 34, {}, 0).TakeArrivals(5 * kDatasetSecond));
}

TEST(ScanPlannerTest, ScansStartAfterTheExpiryCutoff) {
  const Dataset dataset = MakeDataset(100'000);
  const DatasetTime cutoff = -dataset.options().history_span / 2;
  RandomStream random(2);
  for (int round = 0; round < 500; ++round) {
    ASSERT_GE(PlanScan(dataset, kPosition, 100, random, 0.5, cutoff).interval.from, cutoff);
  }
}

TEST(ScanPlannerTest, ScansHaveTheDrawnSize) {
  const Dataset dataset = MakeDataset(100'000);
  RandomStream random(2);
  for (int round = 0; round < 500; ++round) {
    const std::uint64_t size = DrawScanSize(random);
    const ScanPlan plan = PlanScan(dataset, kPosition, size, random);
    const auto records = dataset.ListRecords(plan.interval, kPosition);
    const auto stored_count = std::count_if(
        records.begin(), records.end(),
        [&](const auto& record) { return !plan.ends_at_tail || record.arrival_time < kPosition; });
    ASSERT_NEAR(stored_count, size, plan.ends_at_tail ? 3 + 4 * std::sqrt(size) : 1);
  }
}

}  // namespace
}  // namespace rpstore::workload
