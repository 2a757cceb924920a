// Scans with conditions and projections on real nodes.

#include <gtest/gtest.h>

#include <random>

#include "query/record_query.h"
#include "query/value_counter.h"
#include "simulation/harness/sim_cluster.h"
#include "support/query_comparison.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using query::RecordList;

constexpr int kRecordCount = 24'000;

void AppendRecords(const ScanResult& result, RecordList& records) {
  for (const Record& record : result.records) records.emplace_back(record.key, record.value);
}

std::vector<Condition> ParseConditions(std::initializer_list<const char*> texts) {
  std::vector<Condition> conditions;
  for (const char* text : texts) conditions.push_back(ParseCondition(text).value());
  return conditions;
}

// Three routes of several stripes in all, with overwritten and erased records in newer runs.
class FilteredScanTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    WriteRecords(Mutation::Kind::kInsert, 1);
    cluster_.world().RunFor(20s);
    WriteRecords(Mutation::Kind::kPut, 7);
    WriteRecords(Mutation::Kind::kErase, 11);
  }

  void WriteRecords(Mutation::Kind kind, int period) {
    std::vector<Mutation> batch;
    for (int index = 0; index < kRecordCount; index += period) {
      const std::string key = fmt::format("R{}/{:06}", index / (kRecordCount / 3), index);
      std::string noise;
      while (noise.size() < 256) noise += fmt::format("{:016x}", random_());
      model_[key] = fmt::format(R"({{"depot":"D{:02}","grams":{},"noise":"{}"}})", random_() % 100,
                                random_() % 1000, noise);
      if (kind == Mutation::Kind::kErase) model_.erase(key);
      batch.push_back({kind, key, kind == Mutation::Kind::kErase ? "" : model_[key]});
      if (batch.size() < 1000 && index + period < kRecordCount) continue;
      for (const Status& status : client_.Write(std::exchange(batch, {})))
        ASSERT_EQ(status.ToString(), "ok");
    }
  }

  // Ignores options.routes.
  RecordList ListExpectedRecords(const ScanOptions& options) const {
    const auto query = query::RecordQuery::Create(options.where, options.members).value();
    query::RecordEvaluator evaluator(*query);
    RecordList records;
    for (const auto& [key, value] : model_) {
      if (const auto result = evaluator.EvaluateRecord(key, value))
        records.emplace_back(key, *result);
    }
    if (options.reverse) std::ranges::reverse(records);
    records.resize(std::min<std::uint64_t>(records.size(), options.limit.value_or(UINT64_MAX)));
    return records;
  }

  RecordList ScanRecords(const ScanOptions& options) {
    const Result<ScanResult> result = client_.Scan(options);
    if (!result) return {{"error", result.error().ToString()}};
    stats_ = result->stats;
    RecordList records;
    AppendRecords(*result, records);
    return records;
  }

  void ExpectCorrectScans() {
    for (const bool reverse : {false, true}) {
      for (ScanOptions options :
           {ScanOptions{.where = ParseConditions({"depot=D07,D08", "grams>=500"})},
            ScanOptions{.where = ParseConditions({"depot=none"})},
            ScanOptions{.where = ParseConditions({"depot!=D07"})},
            ScanOptions{.limit = 3, .where = ParseConditions({"grams<500"})},
            ScanOptions{
                .limit = 150, .where = ParseConditions({"depot=D07"}), .members = {{"grams"}}},
            ScanOptions{.members = {{"depot"}}},
            ScanOptions{.limit = 5000, .members = std::vector<std::string>()}}) {
        options.reverse = reverse;
        EXPECT_TRUE(ScanRecords(options) == ListExpectedRecords(options))
            << "reverse " << reverse << ", " << options.where.size() << " conditions, limit "
            << options.limit.value_or(0);
      }
    }
  }

  SimCluster cluster_{
      {.settings = {{"bucket-capacity", "2MiB"}}, .configure_node = [](NodeOptions& options) {
         UseDefaultLimits(options);
         options.storage.memtable_bytes = 4 << 20;
       }}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  std::mt19937_64 random_{1};
  std::map<std::string, std::string> model_;
  ScanStats stats_;
};

TEST_F(FilteredScanTest, NodesSendOnlyTheResultAlsoWhileOneIsDown) {
  ExpectCorrectScans();
  ASSERT_EQ(ScanRecords({}).size(), model_.size());
  const std::uint64_t all_bytes = stats_.wire_bytes;
  ScanRecords({.where = ParseConditions({"depot=D07"})});
  EXPECT_LT(stats_.wire_bytes, all_bytes * 3 / 100);
  EXPECT_GT(stats_.requests, 2);
  ScanRecords({.members = {{"depot"}}});
  EXPECT_LT(stats_.wire_bytes, all_bytes / 10);

  ScanOptions options{.where = ParseConditions({"depot=D07"})};
  RecordList expected = ListExpectedRecords(options);
  std::erase_if(expected, [](const auto& record) { return record.first.starts_with("R1/"); });
  options.routes = RouteSelection{std::vector<std::string>{"R2", "R0"}};
  EXPECT_EQ(ScanRecords(options), expected);

  cluster_.machine(cluster_.FindReplicaNodes("R1/").front()).Crash();
  ExpectCorrectScans();
}

TEST_F(FilteredScanTest, ACountingScanCountsEachRecordOnceDespiteHedges) {
  const ScanOptions options{.members = {{"depot"}}};
  std::map<std::string, std::uint64_t> expected;
  for (const auto& [key, value] : ListExpectedRecords(options)) ++expected[value];
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(client_.Scan(options));
  std::uint64_t hedge_count = 0;
  for (std::size_t node_index = 0; node_index < cluster_.node_count(); ++node_index) {
    cluster_.machine(node_index).Pause();
    cluster_.world().ScheduleAction(30ms, [&] { cluster_.machine(node_index).Resume(); });
    const auto counter = std::make_shared<query::ValueCounter>();
    std::map<std::string, std::uint64_t> counts;
    const auto consume = [&](const ScanResult& batch, Callback<bool> resume) {
      for (const Record& record : batch.records) ++counts[std::string(record.value)];
      resume(true);
    };
    const auto end = AwaitResult<ScanEnd>(cluster_.world(), [&](auto done) {
      client_.core().CountValues({options, counter}, consume, done);
    });
    cluster_.world().RunFor(5s);
    const auto totals = counter->TakeTotals();
    for (std::size_t index = 0; index < totals.value().records.size(); ++index)
      counts[std::string(totals->records[index].value)] += totals->counts[index];
    EXPECT_EQ(counts, expected);
    EXPECT_EQ(end.stats.records, model_.size());
    EXPECT_GT(counter->record_count(), model_.size() / 2);
    hedge_count += end.stats.hedges;
  }
  EXPECT_GT(hedge_count, 0);
}

TEST_F(FilteredScanTest, AStreamResumesWithItsQuery) {
  const ScanOptions original{
      .limit = 200, .where = ParseConditions({"depot=D07"}), .members = {{"grams"}}};
  RecordList records;
  int stream_count = 0;
  for (std::optional<ScanOptions> options = original; options; ++stream_count) {
    const auto consume_one_batch = [&](const ScanResult& batch, Callback<bool> resume) {
      AppendRecords(batch, records);
      resume(false);
    };
    const auto end = AwaitResult<ScanEnd>(cluster_.world(), [&](auto done) {
      client_.core().ScanStream(*options, consume_one_batch, done);
    });
    ASSERT_EQ(end.status.ToString(), "ok");
    options = end.resume;
  }
  EXPECT_EQ(records, ListExpectedRecords(original));
  EXPECT_GT(stream_count, 1);

  const Result<ScanResult> refused =
      client_.Scan({.where = {{"grams", Comparison::kLess, {"1", "2"}}}});
  EXPECT_EQ(refused.error().code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace rpstore
