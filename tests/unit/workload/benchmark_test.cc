#include "workload/bench/benchmark.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <future>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/checksum.h"
#include "workload/bench/report_file.h"
#include "workload/bench/report_text.h"
#include "workload/bench/scan_verifier.h"
#include "workload/parcel/scan_planner.h"

namespace rpstore::workload {
namespace {

using std::chrono::milliseconds;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// An in-memory store with injectable faults.
struct FakeStore {
  std::mutex mutex;
  std::map<std::string, std::string> records;
  // What happens to one unbatched insert in ten.
  bool stores_faulty_insert = true;
  StatusCode faulty_insert_status = StatusCode::kOk;
  std::function<void(std::vector<Record>&)> damage_answer;
  std::vector<std::size_t> batch_sizes;
  std::size_t refused_batch_count = 0;  // The first batches.
};

class FakeClient final : public StoreClient {
 public:
  explicit FakeClient(FakeStore& store) : store_(store) {}
  ~FakeClient() override { thread_.join(); }

  void Insert(Mutation record, std::function<void(Status)> done) override {
    const std::lock_guard lock(store_.mutex);
    const bool is_faulty = ComputeChecksum(record.key) % 10 == 0;
    if (!is_faulty || store_.stores_faulty_insert) store_.records.emplace(record.key, record.value);
    Reply(done, Status(is_faulty ? store_.faulty_insert_status : StatusCode::kOk, ""));
  }

  void InsertBatch(std::vector<Mutation> records,
                   std::function<void(std::vector<Status>)> done) override {
    const std::lock_guard lock(store_.mutex);
    store_.batch_sizes.push_back(records.size());
    if (store_.batch_sizes.size() <= store_.refused_batch_count) {
      return Reply(done, std::vector<Status>(records.size(), Status(StatusCode::kOverloaded, "")));
    }
    for (const Mutation& record : records) store_.records.emplace(record.key, record.value);
    Reply(done, std::vector<Status>(records.size()));
  }

  void Scan(ScanOptions range, std::function<void(Result<ScanResult>)> done) override {
    const std::lock_guard lock(store_.mutex);
    ScanResult result;
    const auto end = store_.records.lower_bound(*range.to);
    for (auto next = store_.records.lower_bound(range.from); next != end; ++next) {
      result.records.push_back({next->first, next->second});
    }
    if (store_.damage_answer && result.records.size() > 2) store_.damage_answer(result.records);
    Reply(done, result);
  }

 private:
  template <typename Done, typename Value>
  void Reply(const Done& done, const Value& value) {
    boost::asio::post(thread_, [done, value] { done(value); });
  }

  FakeStore& store_;
  boost::asio::thread_pool thread_{1};
};

class BenchmarkTest : public testing::Test {
 protected:
  Result<Report> RunWith(const BenchOptions& options, const std::optional<Report>& previous = {}) {
    return RunBenchmark(options, previous, [this](std::size_t client_count, std::size_t) {
      StoreClients clients(client_count);
      for (auto& client : clients) client = std::make_unique<FakeClient>(store_);
      return clients;
    });
  }

  std::vector<std::string> FindViolations() {
    return RunWith(options_).value().measurements.violations;
  }

  Report RunShards() {
    options_.start_unix_seconds = static_cast<double>(GetUnixTimeNs()) / kSecondNs + 3;
    std::vector<std::future<Result<Report>>> futures;
    for (std::uint64_t index = 0; index < 2; ++index) {
      options_.shard = {index, 2};
      futures.push_back(
          std::async(std::launch::async, [this, options = options_] { return RunWith(options); }));
    }
    return MergeReports({futures[0].get().value(), futures[1].get().value()}).value();
  }

  FakeStore store_;
  BenchOptions options_{.seed = 1,
                        .route_count = 20,
                        .preload_records = 3000,
                        .insert_rate = 2000,
                        .writer_count = 4,
                        .scan_rate = 200,
                        .scanner_count = 2,
                        .warmup = {},
                        .duration = milliseconds(300),
                        .read_back = true,
                        .clock_error = milliseconds(10)};
};

TEST_F(BenchmarkTest, AcceptsCorrectStoreAndReadsEverythingBack) {
  const Report report = RunWith(options_).value();
  EXPECT_TRUE(GetRunStatus(report).ok()) << FormatReport(report);
  EXPECT_NEAR(report.GetCounter("acknowledged_inserts"), 600, 100);
  EXPECT_NEAR(report.GetCounter("measured_scans"), 60, 30);
  EXPECT_EQ(report.GetCounter("read_back_records"), store_.records.size());
  EXPECT_EQ(report.GetCounter("preloaded_records") + report.GetCounter("acknowledged_inserts"),
            store_.records.size());
}

// Shard 1 of 2 preloads, and is then lost.
class LostShardTest : public BenchmarkTest {
 protected:
  // Returns the merged reports of the traffic and of the read-back that resumes it.
  std::pair<Report, Report> RunWithoutSecondShard() {
    options_.read_back = false;
    options_.start_unix_seconds = static_cast<double>(GetUnixTimeNs()) / kSecondNs;
    BenchOptions idle = options_;
    idle.duration = {};
    idle.shard = {1, 2};
    const Report lost_preload = RunWith(idle).value();
    idle.shard = options_.shard = {0, 2};
    const Report preload = RunWith(idle).value();
    const Report traffic = ResumeRun(options_, preload);
    idle.read_back = true;
    std::vector<Report> earlier_runs = {MergeReports({preload, lost_preload}).value()};
    earlier_runs.push_back(MergeReports({traffic}, earlier_runs).value());
    return {earlier_runs.back(), MergeReports({ResumeRun(idle, traffic)}, earlier_runs).value()};
  }

  Report ResumeRun(BenchOptions options, const Report& previous) {
    options.start_unix_seconds = static_cast<double>(GetUnixTimeNs()) / kSecondNs + 2;
    return RunWith(options, previous).value();
  }
};

TEST_F(LostShardTest, ItsRecordsAreUnknownAndNotViolations) {
  options_.duration = milliseconds(1500);
  const auto [traffic, read_back] = RunWithoutSecondShard();
  for (const Report& report : {traffic, read_back}) {
    EXPECT_THAT(report.measurements.violations, IsEmpty());
    EXPECT_THAT(FormatReport(report), HasSubstr("records of shards that have no report"));
    EXPECT_THAT(GetRunStatus(report).message(), HasSubstr("1 of 2 shards"));
  }
  Report other_dataset = traffic;
  ++other_dataset.run.dataset.seed;
  EXPECT_FALSE(MergeReports({read_back}, {other_dataset}).has_value());
}

TEST_F(LostShardTest, LostInsertOfAnotherShardIsStillAViolation) {
  store_.stores_faulty_insert = false;
  EXPECT_THAT(RunWithoutSecondShard().second.measurements.violations,
              Contains(HasSubstr("lacks acknowledged record")));
}

TEST_F(BenchmarkTest, RampUpRaisesTheInsertRateLinearly) {
  options_.warmup = options_.ramp_up = options_.duration = std::chrono::seconds(4);
  const Dataset dataset(MakeDatasetOptions(options_));
  const RunContext context{options_, dataset, RunClock(0), /*start_position=*/7};
  const std::pair<std::int64_t, DatasetTime> cases[] = {
      {0, 7}, {2, 500'007}, {4, 2'000'007}, {5, 3'000'007}};
  for (const auto& [seconds, position] : cases) {
    EXPECT_EQ(context.GetScheduledPosition(seconds * kSecondNs), position);
    EXPECT_EQ(context.GetScheduledTimeNs(position), seconds * kSecondNs);
  }
  options_.ramp_up += milliseconds(1);
  EXPECT_THAT(ResolveOptions(options_).message(), HasSubstr("--ramp-up"));
}

TEST_F(BenchmarkTest, RunWithRampUpReadsBackEveryRecord) {
  options_.warmup = options_.ramp_up = milliseconds(200);
  const Report report = RunWith(options_, std::nullopt).value();
  EXPECT_TRUE(GetRunStatus(report).ok()) << FormatReport(report);
  EXPECT_EQ(report.GetCounter("read_back_records"), store_.records.size());
}

TEST_F(BenchmarkTest, ResumesThroughReportFileInEveryMode) {
  store_.stores_faulty_insert = false;
  store_.faulty_insert_status = StatusCode::kOutcomeUnknown;
  const std::string path = testing::TempDir() + "report" + std::to_string(getpid());
  std::optional<Report> previous;
  for (int mode = 0; mode < 5; ++mode) {
    options_.closed_loop = mode % 2 == 1;
    options_.batch_size = mode / 2 == 1 ? 7 : 1;
    options_.insert_rate += 1000;
    const Report report = RunWith(options_, previous).value();
    ASSERT_THAT(report.measurements.violations, IsEmpty());
    ASSERT_EQ(report.GetCounter("read_back_records"), store_.records.size());
    ASSERT_TRUE(WriteReportFile(path, report).ok());
    previous = ReadReportFile(path).value();
    ASSERT_EQ(FormatReport(*previous), FormatReport(report));
  }
  std::filesystem::remove(path);
  std::filesystem::remove(path + ".records");
}

TEST_F(BenchmarkTest, ResumedRunChangesTheProfile) {
  std::optional<Report> previous;
  for (const Profile profile : {Profile::kDepots, Profile::kAnyRoute, Profile::kDepots}) {
    options_.profile = profile;
    previous = RunWith(options_, previous).value();
    EXPECT_EQ(previous->run.dataset.profile, profile);
    ASSERT_THAT(previous->measurements.violations, IsEmpty());
    ASSERT_EQ(previous->GetCounter("read_back_records"), store_.records.size());
  }
}

TEST_F(BenchmarkTest, SurgeMultipliesTheInsertRateAtTheStartOfTheCooldown) {
  options_.duration = options_.surge_duration = std::chrono::seconds(2);
  options_.cooldown = std::chrono::seconds(4);
  options_.surge_rate = 10 * options_.insert_rate;
  const Dataset dataset(MakeDatasetOptions(options_));
  const RunContext context{options_, dataset, RunClock(0)};
  const std::pair<std::int64_t, DatasetTime> cases[] = {{1, 1}, {2, 2}, {3, 12}, {4, 22}, {6, 24}};
  for (const auto& [seconds, position] : cases) {
    EXPECT_EQ(context.GetScheduledPosition(seconds * kSecondNs), position * kDatasetSecond);
    EXPECT_EQ(context.GetScheduledTimeNs(position * kDatasetSecond), seconds * kSecondNs);
    EXPECT_EQ(context.IsMeasured(seconds * kSecondNs), seconds < 2);
  }
}

TEST_F(BenchmarkTest, LoadersResendRefusedBatchesAtTheSameSize) {
  store_.refused_batch_count = 20;
  options_.duration = {};
  options_.loader_count = 3;
  options_.loader_pipeline_depth = 2;
  options_.loader_batch_size = 50;
  const Report report = RunWith(options_).value();
  EXPECT_EQ(report.GetCounter("preload_errors"), 20 * 50);
  EXPECT_EQ(report.GetCounter("read_back_records"), options_.preload_records);
  // Only the last batch of each of the six streams can be smaller.
  EXPECT_THAT(store_.batch_sizes, Contains(testing::Ne(50)).Times(testing::Le(6)));
}

TEST_F(BenchmarkTest, DetectsEachKindOfWrongAnswer) {
  using Records = std::vector<Record>;
  const std::pair<void (*)(Records&), const char*> cases[] = {
      {[](Records& records) { records.erase(records.begin() + 1); }, "lacks acknowledged"},
      {[](Records& records) { records.pop_back(); }, "lacks acknowledged"},
      {[](Records& records) { std::swap(records[0], records[1]); }, "out-of-order"},
      {[](Records& records) { records.insert(records.begin(), records[0]); }, "repeated"},
      {[](Records& records) {
         records.push_back({"~", ""});
       },
       "out-of-bounds key ~"},
      {[](Records& records) { records[1].value = records[0].value; }, "wrong value"}};
  for (const auto& [damage, message] : cases) {
    store_.damage_answer = damage;
    EXPECT_THAT(FindViolations(), Contains(HasSubstr(message)));
  }
}

TEST_F(BenchmarkTest, DetectsLostInsert) {
  store_.stores_faulty_insert = false;
  EXPECT_THAT(FindViolations(), Contains(HasSubstr("lacks acknowledged")));
}

TEST_F(BenchmarkTest, RetentionExcusesOnlyOlderRecords) {
  options_.route_count = 1;
  options_.duration = {};
  const Report preload = RunWith(options_).value();
  // A third of the history's six hours.
  store_.records.erase(store_.records.begin(), std::next(store_.records.begin(), 1000));
  options_.retention = std::chrono::hours(3);
  const Report report = RunWith(options_, preload).value();
  EXPECT_THAT(report.measurements.violations, IsEmpty());
  EXPECT_EQ(report.GetCounter("expired_records"), 1000);
  options_.retention = std::chrono::hours(5);
  EXPECT_THAT(RunWith(options_, preload).value().measurements.violations,
              Contains(HasSubstr("lacks acknowledged")));
}

TEST_F(BenchmarkTest, SampledReadBackIncludesTheNewestRecords) {
  options_.route_count = 1;
  options_.preload_records = kMaxScanSize + 1000;
  options_.scan_rate = 0;
  options_.read_back_share = 0;
  const Report report = RunWith(options_).value();
  EXPECT_NEAR(report.GetCounter("read_back_records"), store_.records.size() - kMaxScanSize, 200);
}

TEST_F(BenchmarkTest, DetectsStoredRefusal) {
  store_.faulty_insert_status = StatusCode::kOverloaded;
  EXPECT_THAT(FindViolations(), Contains(HasSubstr("contains refused")));
}

TEST_F(BenchmarkTest, RequiresRecordFromTheInstantOfItsAcknowledgment) {
  const Dataset dataset({.route_count = 1});
  const RunContext context{options_, dataset, RunClock(GetUnixTimeNs() - kSecondNs)};
  InsertLedger ledger(context);
  ledger.AddSlice(
      ArrivalSchedule(dataset, options_.writer_count, {}, 0).TakeArrivals(kDatasetSecond),
      kDatasetSecond);
  LedgerEntry& entry = *ledger.TakeEntries(1)[0];
  ledger.CompleteEntry(entry, Status::Ok());
  for (const int delay_ns : {0, 1}) {
    Measurements measurements;
    VerifyScan(
        context, ledger,
        {dataset.GetRouteExtent(0, kDatasetSecond), entry.end_ns + delay_ns, entry.end_ns + 1},
        measurements);
    EXPECT_EQ(measurements.violation_count, delay_ns);
  }
}

TEST_F(BenchmarkTest, MergeExcusesFailedInsertsOfOtherShards) {
  store_.stores_faulty_insert = false;
  store_.faulty_insert_status = StatusCode::kUnavailable;
  const Report merged = RunShards();
  EXPECT_THAT(merged.measurements.violations, IsEmpty());
  EXPECT_GT(merged.GetCounter("insert_errors"), 0);
  EXPECT_EQ(merged.GetCounter("read_back_records"), store_.records.size());
}

TEST_F(BenchmarkTest, MergeDetectsLostInsertsOfOtherShards) {
  store_.stores_faulty_insert = false;
  options_.route_count = 1;
  options_.scan_rate = 0;
  EXPECT_THAT(RunShards().measurements.violations, Contains(HasSubstr("of another shard")));
}

TEST_F(BenchmarkTest, ShardsThatOnlyWriteOrOnlyScanOfferTheWholeLoad) {
  options_.scan_shard_count = 1;
  const Report merged = RunShards();
  EXPECT_THAT(merged.measurements.violations, IsEmpty());
  EXPECT_NEAR(merged.GetCounter("acknowledged_inserts"), 600, 100);
  EXPECT_NEAR(merged.GetCounter("measured_scans"), 60, 30);
  EXPECT_EQ(merged.attempted_position, merged.end_position);
  EXPECT_EQ(merged.GetCounter("read_back_records"), store_.records.size());
}

TEST_F(BenchmarkTest, ShardThatOnlyScansDetectsLostInserts) {
  store_.stores_faulty_insert = false;
  options_.scan_shard_count = 1;
  EXPECT_THAT(RunShards().measurements.violations, Contains(HasSubstr("of another shard")));
}

TEST_F(BenchmarkTest, RejectsOptionOutOfRange) {
  options_.route_count = 0;
  EXPECT_EQ(RunWith(options_).error().message(), "--routes is 0; it must be from 1 to 1000000");
}

TEST(ScanBreakdownTest, MergedSlowestPercentComesFromTheSlowShard) {
  ScanBreakdown merged;
  ScanBreakdown slow_shard;
  for (int index = 0; index < 990; ++index) merged.AddScan(0, 1'000'000, 0, {.slowest_node = "a"});
  for (int index = 0; index < 10; ++index) {
    slow_shard.AddScan(
        0, 90'000'000, 0,
        {.requests = 2, .hedges = 1, .phases = {.barrier = milliseconds(80)}, .slowest_node = "b"});
  }
  merged.Merge(slow_shard);
  const std::string text =
      FormatReport({.run = {.duration_seconds = 1},
                    .measurements = {.scan_breakdowns = {{"scan_100", merged}}}});
  EXPECT_THAT(text, HasSubstr("mean 90.0 ms, 2.0 requests, 0.0 retries, 1.0 hedges"));
  EXPECT_THAT(text, HasSubstr("barrier 80.0"));
  EXPECT_THAT(text, HasSubstr("slowest node of the slowest 10: b=10\n"));
}

TEST(LatencyHistogramTest, MergedQuantilesCountErrorsAsMisses) {
  LatencyHistogram first;
  LatencyHistogram second;
  for (int latency_ms = 1; latency_ms <= 1000; ++latency_ms) {
    (latency_ms % 2 == 0 ? first : second).AddSample(latency_ms * 1'000'000, latency_ms > 5);
  }
  first.Merge(second);
  EXPECT_NEAR(first.GetQuantileMs(0.5), 510, 5.1);
  EXPECT_NEAR(first.GetQuantileMs(0.99), 998, 3);
  EXPECT_TRUE(std::isinf(first.GetQuantileMs(0.999)));
}

}  // namespace
}  // namespace rpstore::workload
