#include "workload/bench/report_file.h"

#include <gmock/gmock.h>
#include <unistd.h>
#include <zstd.h>

#include <filesystem>
#include <fstream>

#include <nlohmann/json.hpp>

#include "workload/bench/options.h"
#include "workload/run_clock.h"

namespace rpstore::workload {
namespace {

class ReportFileTest : public testing::Test {
 protected:
  void TearDown() override {
    std::filesystem::remove(path_);
    std::filesystem::remove(lists_path_);
  }

  Result<Report> ReadPatchedReport(const char* patch) {
    EXPECT_TRUE(WriteReportFile(path_, report_).ok());
    nlohmann::json json = nlohmann::json::parse(std::ifstream(path_));
    json.merge_patch(nlohmann::json::parse(patch));
    std::ofstream(path_) << json;
    return ReadReportFile(path_);
  }

  const std::string path_ = testing::TempDir() + "report_file" + std::to_string(getpid());
  const std::string lists_path_ = path_ + ".records";
  Report report_{.run = {.dataset = MakeDatasetOptions({.route_count = 65'000})}, .shards = {0}};
};

TEST_F(ReportFileTest, RecordListsAreExactAndCompact) {
  constexpr std::uint64_t kRecordCount = 20'000;
  RandomStream random(1);
  Measurements& expected = report_.measurements;
  for (std::uint64_t index = 0; index < kRecordCount; ++index) {
    const std::uint64_t packed_id = RecordId{static_cast<std::uint32_t>(index % 7), index}.Pack();
    const auto time_ns = static_cast<std::int64_t>(random.DrawBelow(2'000'000'000));
    expected.insert_exceptions[packed_id] = {
        index % 3 == 0 ? StatusCode::kOverloaded : StatusCode::kOk, time_ns};
    expected.unresolved_records[packed_id] = time_ns - 1'000'000;
  }
  ASSERT_TRUE(WriteReportFile(path_, report_).ok());
  EXPECT_LT(std::filesystem::file_size(lists_path_), 20 * kRecordCount);
  const Measurements actual = ReadReportFile(path_).value().measurements;
  EXPECT_TRUE(actual.insert_exceptions == expected.insert_exceptions);
  EXPECT_TRUE(actual.unresolved_records == expected.unresolved_records);
}

// The rates are those of one of 192 shards of the whole load, for five minutes.
TEST_F(ReportFileTest, ReportCompressesBelow100KBWhenATenthOfTheRequestsFail) {
  RandomStream random(1);
  Measurements& measurements = report_.measurements;
  const std::array<std::string, 4> size_classes = {"scan_100", "scan_10000", "scan_40000",
                                                   "scan_50000"};
  for (std::int64_t time_ns = 0; time_ns < 300 * kSecondNs; time_ns += kSecondNs / 1600) {
    const bool is_scan = random.DrawBelow(150) == 0;
    const std::string name = is_scan ? size_classes[random.DrawBelow(4)] : "insert";
    const bool succeeded = random.DrawBelow(10) > 0;
    const auto latency_ns = std::llround(1e6 * std::pow(5000, random.DrawFraction()));
    const auto route = static_cast<std::uint32_t>(random.DrawBelow(65'000));
    measurements.GetTimelineEntry(time_ns)[name].AddSample(latency_ns, succeeded);
    measurements.latencies[name].AddSample(latency_ns, succeeded);
    if (is_scan) measurements.scan_breakdowns[name].AddScan(time_ns, latency_ns, route, {});
    if (succeeded) continue;
    measurements.AddError(is_scan ? "scan" : "insert", route, {StatusCode::kOverloaded, ""});
    const std::uint64_t packed_id = RecordId{route, random.DrawBelow(1'000'000)}.Pack();
    measurements.insert_exceptions[packed_id] = {StatusCode::kOverloaded, time_ns};
    measurements.unresolved_records[packed_id] = time_ns;
  }
  ASSERT_TRUE(WriteReportFile(path_, report_).ok());
  std::string text;
  std::getline(std::ifstream(path_), text);
  std::string compressed(ZSTD_compressBound(text.size()), '\0');
  EXPECT_LT(ZSTD_compress(compressed.data(), compressed.size(), text.data(), text.size(), 19),
            100'000);
}

TEST_F(ReportFileTest, MergeWithoutRecordListsReportsAnIncompleteCheck) {
  report_.measurements.unresolved_records[6] = 8;
  ASSERT_TRUE(WriteReportFile(path_, report_).ok());
  std::filesystem::remove(lists_path_);
  const Report merged = MergeReports({ReadReportFile(path_).value()}).value();
  EXPECT_THAT(GetRunStatus(merged).message(),
              testing::HasSubstr("check across shards is incomplete"));
}

TEST_F(ReportFileTest, RefusesRecordListsOfAnotherReport) {
  report_.measurements.unresolved_records[6] = 8;
  EXPECT_THAT(ReadPatchedReport(R"({"record_lists_checksum": 1})").error().message(),
              testing::HasSubstr("belongs to another report"));
}

TEST_F(ReportFileTest, RefusesOtherFormatVersions) {
  EXPECT_THAT(ReadPatchedReport(R"({"version": 2})").error().message(),
              testing::HasSubstr("format version is 2; expected 3"));
}

}  // namespace
}  // namespace rpstore::workload
