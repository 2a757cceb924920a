#include "query/typed_columns.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "base/time_zone.h"
#include "query/group_counter.h"

namespace rpstore::query {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;
using Records = std::vector<std::pair<std::string, std::string>>;
using testing::ElementsAre;

void RunJobsOnThreads(std::size_t job_count, const ParallelJob& run_job) {
  std::vector<std::jthread> threads;
  for (std::size_t worker = 0; worker < kMaxParallelWorkers; ++worker) {
    threads.emplace_back([&, worker] {
      for (std::size_t index = worker; index < job_count; index += kMaxParallelWorkers)
        run_job(index, worker);
    });
  }
}

std::vector<ScanResult> MakeBatches(const Records& records, std::size_t batch_size) {
  std::vector<ScanResult> batches;
  for (const auto& [key, value] : records) {
    if (batches.empty() || batches.back().records.size() == batch_size) batches.emplace_back();
    batches.back().records.push_back({key, value});
  }
  return batches;
}

QueryResult BuildTable(const Records& records, Names columns = {}, std::size_t batch_size = 1) {
  TypedTableBuilder builder(TableQuery::Create(std::move(columns), {}, {}, {}).value(),
                            batch_size > 100 ? RunJobsOnThreads : RunJobsInOrder);
  for (ScanResult& batch : MakeBatches(records, batch_size)) builder.AddBatch(std::move(batch));
  return builder.TakeResult();
}

Result<QueryResult> CountGroups(const Records& records, Names group_by,
                                std::optional<std::chrono::microseconds> interval = {},
                                const std::string& zone = "UTC") {
  GroupCounter counter(
      TableQuery::Create({}, std::move(group_by), interval, FindTimeZone(zone).value()).value(),
      RunJobsOnThreads);
  for (const ScanResult& batch : MakeBatches(records, 9000)) {
    if (Status status = counter.AddBatch(batch); !status.ok()) return MakeError(status);
  }
  return counter.Finish().map(
      [&](const auto& tables) { return ConvertGroupsToTypedColumns(counter.names(), tables); });
}

std::string FormatCell(ColumnType type, const Column& column, std::size_t row) {
  if (column.IsNull(row)) return "-";
  if (type == ColumnType::kBoolean) return fmt::to_string(column.GetBoolean(row));
  if (type == ColumnType::kInt64) return fmt::to_string(column.GetInt64(row));
  if (type == ColumnType::kFloat64) return fmt::to_string(column.GetFloat64(row));
  if (type != ColumnType::kTimestamp) return std::string(column.GetBytes(row));
  return absl::FormatTime("%dT%H:%M", absl::FromUnixMicros(column.GetInt64(row)),
                          absl::UTCTimeZone());
}

// Returns each row as its cells with spaces between them.
Names FormatRows(const QueryResult& result) {
  Names rows;
  for (const ColumnBatch& batch : result.batches) {
    for (std::size_t row = 0; row < batch.row_count; ++row) {
      Names cells;
      for (std::size_t index = 0; index < result.schema.size(); ++index)
        cells.push_back(FormatCell(result.schema[index].type, batch.columns.at(index), row));
      rows.push_back(fmt::to_string(fmt::join(cells, " ")));
    }
  }
  return rows;
}

Records MakeMemberRecords(const Names& json_values) {
  Records records;
  for (const std::string& json : json_values)
    records.emplace_back("key", json.empty() ? "{}" : "{\"x\":" + json + "}");
  return records;
}

TEST(TypedColumnsTest, ColumnHasTheFirstTypeThatLosesNothing) {
  const std::vector<std::tuple<Names, ColumnType, Names>> cases = {
      {{"true", "null", "false"}, ColumnType::kBoolean, {"true", "-", "false"}},
      {{"", "-7", "9223372036854775807"}, ColumnType::kInt64, {"-", "-7", "9223372036854775807"}},
      {{"0", "-9223372036854775808"}, ColumnType::kInt64, {"0", "-9223372036854775808"}},
      {{"1", "1.50", "1e3", "-0"}, ColumnType::kFloat64, {"1", "1.5", "1000", "-0"}},
      {{"0.30000000000000004"}, ColumnType::kFloat64, {"0.30000000000000004"}},
      {{"0.12345678901234567890"}, ColumnType::kString, {"0.12345678901234567890"}},
      {{"9007199254740993", "0.5"}, ColumnType::kString, {"9007199254740993", "0.5"}},
      {{"1", "9223372036854775808"}, ColumnType::kString, {"1", "9223372036854775808"}},
      {{"1e999"}, ColumnType::kString, {"1e999"}},
      {{"1e-999"}, ColumnType::kString, {"1e-999"}},
      {{"1.50", "true", R"("a\"")", "[1]"}, ColumnType::kString, {"1.50", "true", "a\"", "[1]"}},
      {{"", "null"}, ColumnType::kString, {"-", "-"}}};
  for (const auto& [json_values, type, rows] : cases) {
    for (const std::size_t batch_size : {1, 10}) {
      const QueryResult result = BuildTable(MakeMemberRecords(json_values), {"x"}, batch_size);
      EXPECT_THAT(result.schema, ElementsAre(ColumnSchema{"x", type})) << json_values.back();
      EXPECT_EQ(FormatRows(result), rows);
    }
  }
}

TEST(TypedColumnsTest, RandomIntegersKeepTheirValues) {
  std::mt19937_64 random(1);
  Names integers(5000);
  for (std::string& text : integers) {
    const auto bits = static_cast<std::int64_t>(random());
    text = fmt::to_string(bits >> random() % 64);
  }
  const QueryResult result = BuildTable(MakeMemberRecords(integers), {"x"}, integers.size());
  EXPECT_THAT(result.schema, ElementsAre(ColumnSchema{"x", ColumnType::kInt64}));
  EXPECT_EQ(FormatRows(result), integers);
}

TEST(TypedColumnsTest, BytesThatAreNotUtf8MakeTheColumnBinary) {
  // Together, the two keys would be UTF-8.
  const QueryResult result = BuildTable({{"\xc3", "é"}, {"\xa9", "b"}}, {}, 2);
  EXPECT_THAT(result.schema, ElementsAre(ColumnSchema{"key", ColumnType::kBinary},
                                         ColumnSchema{"value", ColumnType::kString}));
  EXPECT_THAT(FormatRows(result), ElementsAre("\xc3 é", "\xa9 b"));
}

TEST(TypedColumnsTest, EmptyResultHasASchema) {
  EXPECT_THAT(BuildTable({}, {"time", "x"}).schema,
              ElementsAre(ColumnSchema{"time", ColumnType::kTimestamp}, ColumnSchema{"x"}));
  EXPECT_THAT(CountGroups({}, {"x"}).value().schema,
              ElementsAre(ColumnSchema{"x"}, ColumnSchema{"count", ColumnType::kInt64}));
}

TEST(TypedColumnsTest, MemberBeyondTheColumnLimitKeepsItsWholeValue) {
  Records records;
  for (std::size_t index = 0; index <= kMaxDiscoveredMembers; ++index)
    records.emplace_back("key", fmt::format(R"({{"m{}":1}})", index));
  for (const std::size_t batch_size : {1, 1000}) {
    const QueryResult result = BuildTable(records, {}, batch_size);
    EXPECT_EQ(result.schema.size(), kMaxDiscoveredMembers + 2);
    EXPECT_THAT(FormatRows(result).front(), testing::EndsWith("- -"));
    EXPECT_THAT(FormatRows(result).back(), testing::EndsWith("- " + records.back().second));
  }
}

TEST(TypedColumnsTest, LaterPartOfAStreamKeepsEarlierColumnsAndTypes) {
  TypedTableBuilder builder(TableQuery::Create({}, {}, {}, {}).value(), RunJobsInOrder);
  builder.AddBatch({{{"a", R"({"x":0.5})"}}});
  EXPECT_THAT(FormatRows(builder.TakeResult()), ElementsAre("a 0.5"));
  builder.AddBatch({{{"b", R"({"y":true,"x":2})"}}});
  const QueryResult result = builder.TakeResult();
  EXPECT_EQ(result.schema.at(1).type, ColumnType::kFloat64);
  EXPECT_THAT(FormatRows(result), ElementsAre("b 2 true"));
}

// Values with optional members, other orders, spaces and rare types, and their cells.
struct RandomTable {
  explicit RandomTable(unsigned seed) {
    std::mt19937 random(seed);
    const std::vector<std::pair<std::string, std::string>> values = {
        {"17", "17"},          {"-4", "-4"},           {"2.5", "2.5"},
        {"null", "-"},         {"true", "true"},       {R"("Oslo")", "Oslo"},
        {R"("a\"b")", "a\"b"}, {"[1,2.5]", "[1,2.5]"}, {R"("Tromsø")", "Tromsø"}};
    for (int row = 0; row < 10'000; ++row) {
      Names members;
      std::map<std::string, std::string>& row_cells = cells.emplace_back();
      for (unsigned index = 0; index < 6; ++index) {
        const bool is_present = index == 5 ? random() % 4000 == 0 : random() % 20 != 0;
        if (!is_present) continue;
        const auto& [json, text] = values[(random() % 5000 == 0 ? random() : seed + 2 * index) % 9];
        row_cells[fmt::format("m{}", index)] = text;
        members.push_back(fmt::format(R"("m{}":{})", index, json));
      }
      if (random() % 10 == 0) std::ranges::shuffle(members, random);
      records.emplace_back(
          "key", fmt::format("{{{}}}", fmt::join(members, random() % 50 == 0 ? " , " : ",")));
    }
  }

  std::string GetCell(std::size_t row, const std::string& name) const {
    return cells[row].contains(name) ? cells[row].at(name) : "-";
  }

  Records records;
  std::vector<std::map<std::string, std::string>> cells;
};

TEST(TypedColumnsTest, RandomTableHasItsCellsWhateverTheBatchesAndThreads) {
  for (unsigned seed = 0; seed < 9; ++seed) {
    const RandomTable table(seed);
    const QueryResult result = BuildTable(table.records, {}, 7000);
    EXPECT_EQ(result.schema, BuildTable(table.records, {}, 37).schema);
    const Names rows = FormatRows(result);
    ASSERT_EQ(rows.size(), table.records.size());
    for (std::size_t row = 0; row < rows.size(); ++row) {
      std::string expected = "key";
      for (const ColumnSchema& column : std::span(result.schema).subspan(1))
        expected += " " + table.GetCell(row, column.name);
      ASSERT_EQ(rows[row], expected) << "seed " << seed << ", row " << row;
    }
  }
}

TEST(GroupCounterTest, RandomTableHasTheCountsOfItsCells) {
  for (unsigned seed = 0; seed < 9; ++seed) {
    const RandomTable table(seed);
    std::map<std::string, int> counts;
    for (std::size_t row = 0; row < table.records.size(); ++row)
      ++counts[table.GetCell(row, "m3") + " " + table.GetCell(row, "m0")];
    Names expected;
    for (const auto& [cells, count] : counts)
      expected.push_back(fmt::format("{} {}", cells, count));
    EXPECT_THAT(FormatRows(CountGroups(table.records, {"m3", "m0"}).value()),
                testing::UnorderedElementsAreArray(expected));
  }
}

TEST(GroupCounterTest, NumbersCompareAsNumbersUnlessTheColumnHasText) {
  EXPECT_THAT(FormatRows(*CountGroups(MakeMemberRecords({"", "10", "9", "1e1", "null"}), {"x"})),
              ElementsAre("9 1", "10 2", "- 2"));
  const Names numbers = {"-1e999",           "-2",   "-1e-999", "0", "9007199254740992",
                         "9007199254740993", "1e999"};
  Names rows;
  for (const std::string& number : numbers) rows.push_back(number + " 1");
  EXPECT_EQ(FormatRows(*CountGroups(MakeMemberRecords(numbers), {"x"})), rows);
  EXPECT_THAT(FormatRows(*CountGroups(MakeMemberRecords({"10", "9", R"("9")", R"("")"}), {"x"})),
              ElementsAre(" 1", "10 1", "9 2"));
}

TEST(GroupCounterTest, ColumnStaysTextIfEachStringHasAnEqualNumber) {
  Names members, rows;
  for (int number = 0; number < 2000; ++number) {
    members.push_back(fmt::format("{}", number));
    members.push_back(fmt::format(R"("{}")", number));
    rows.push_back(fmt::format("{} 2", number));
  }
  std::ranges::sort(rows);
  members.emplace_back("999.0");
  rows.emplace_back("999.0 1");
  EXPECT_EQ(FormatRows(*CountGroups(MakeMemberRecords(members), {"x"})), rows);
}

TEST(GroupCounterTest, IntervalsFollowTheClockOfTheZone) {
  const auto count_times = [](const Names& times, std::chrono::microseconds interval,
                              const std::string& zone) {
    Records records = {{"no time", R"({"time":"06:00"})"}};
    for (const std::string& time : times) records.emplace_back("R/" + time + ":00.000000Z/", "");
    Names rows = FormatRows(CountGroups(records, {}, interval, zone).value());
    EXPECT_EQ(rows.back(), "- 1");
    rows.pop_back();
    return rows;
  };
  // Oslo repeats the hour from 02:00 on 2027-10-31, and skips it on 2027-03-28.
  const Names autumn = {"2027-10-30T22:00", "2027-10-31T00:30", "2027-10-31T01:30",
                        "2027-10-31T22:59", "2027-10-31T23:00"};
  EXPECT_THAT(count_times(autumn, 24h, "Europe/Oslo"), ElementsAre("30T22:00 4", "31T23:00 1"));
  EXPECT_THAT(count_times(autumn, 1h, "Europe/Oslo"),
              ElementsAre("30T22:00 1", "31T00:00 1", "31T01:00 1", "31T22:00 1", "31T23:00 1"));
  EXPECT_THAT(count_times({"2027-03-28T00:59", "2027-03-28T01:30"}, 2h, "Europe/Oslo"),
              ElementsAre("27T23:00 1", "28T01:00 1"));
  EXPECT_THAT(count_times({"2027-01-08T06:00"}, 1h, "Asia/Kolkata"), ElementsAre("08T05:30 1"));
  EXPECT_THAT(count_times({"1969-12-31T06:00", "2027-01-10T23:59"}, 7 * 24h, "UTC"),
              ElementsAre("29T00:00 1", "04T00:00 1"));
}

TEST(GroupCounterTest, RecordCountsAsOftenAsItsWeight) {
  std::vector<Record> records(5000, {"", R"({"x":1})"});
  std::vector<std::uint64_t> weights(records.size(), 2);
  records.back().value = R"({"x":2})";
  weights.back() = 7;
  GroupCounter counter(TableQuery::Create({}, {"x"}, {}, {}).value(), RunJobsOnThreads);
  ASSERT_TRUE(counter.AddCountedRecords(records, weights).ok());
  EXPECT_THAT(FormatRows(ConvertGroupsToTypedColumns(counter.names(), counter.Finish().value())),
              ElementsAre("1 9998", "2 7"));
}

TEST(GroupCounterTest, TooManyCountedRecordsAreRefused) {
  for (const std::size_t group_count : {kMaxGroups, kMaxGroups + 1}) {
    Names keys(group_count);
    std::vector<Record> records = {{"0", ""}};  // A repeated group counts once.
    for (std::size_t index = 0; index < group_count; ++index)
      records.push_back({keys[index] = std::to_string(index), ""});
    GroupCounter counter(TableQuery::Create({}, {"key"}, {}, {}).value(), RunJobsInOrder);
    ASSERT_TRUE(
        counter.AddCountedRecords(records, std::vector<std::uint64_t>(records.size(), 1)).ok());
    EXPECT_EQ(counter.Finish().has_value(), group_count == kMaxGroups);
  }
}

TEST(GroupCounterTest, WideRowsAreReservedAsTheyAreCounted) {
  constexpr std::size_t kMaxBytes = std::size_t{8} << 20;
  Names columns = {"key"};
  while (columns.size() < 1000) columns.push_back("m" + std::to_string(columns.size()));
  Names keys(5000);
  std::vector<Record> records;
  for (std::string& key : keys) records.push_back({key = std::to_string(records.size()), ""});
  for (const bool has_weights : {false, true}) {
    std::size_t peak_bytes = 0;
    GroupCounter counter(TableQuery::Create({}, columns, {}, {}).value(), RunJobsInOrder,
                         [&](std::size_t total_bytes) {
                           peak_bytes = total_bytes;
                           return total_bytes < kMaxBytes ? Status::Ok()
                                                          : Status(StatusCode::kOverloaded, "");
                         });
    const Status status =
        has_weights ? counter.AddCountedRecords(records, std::vector<std::uint64_t>(keys.size(), 1))
                    : counter.AddBatch({records});
    EXPECT_EQ(status.code(), StatusCode::kOverloaded);
    EXPECT_LT(peak_bytes, 2 * kMaxBytes);
  }
}

TEST(GroupCounterTest, TooManyGroupsAreRefused) {
  GroupCounter counter(TableQuery::Create({}, {"key"}, {}, {}).value(), RunJobsInOrder);
  Status status;
  std::size_t count = 0;
  for (; status.ok() && count <= kMaxGroups; ++count) {
    const std::string key = std::to_string(count);
    status = counter.AddBatch({{{key, ""}}});
  }
  EXPECT_EQ(count, kMaxGroups + 1);
  EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
}

// The parameter is the cached value. Values below 32 bytes are compared with narrower vectors.
class ObjectLayoutCacheTest : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(
    VectorWidths, ObjectLayoutCacheTest,
    testing::Values(
        R"({"a": "Tromsø 1", "b":-10.05e+03,"c":[0,17,{"d 1":"x"}],"e":true,"f":"","g":7})",
        R"({"a":"ø abcdefghijk","b":-1.5})", R"({"a":"ø abcdefghijkl","b":-1.5})"));

// Each value differs from the cached one in one byte.
TEST_P(ObjectLayoutCacheTest, HitHasTheMembersThatTheReaderFinds) {
  const std::string& original = GetParam();
  JsonMemberReader reader;
  int hit_count = 0;
  for (std::size_t position = 0; position < original.size() * 256; ++position) {
    ObjectLayoutCache cache;
    ASSERT_TRUE(cache.FindMembers(original).empty() && reader.ReadObject(original));
    cache.AddLayout(original, reader.members(), std::vector<std::uint32_t>(6));
    std::string value = original;
    value[position / 256] = static_cast<char>(position);
    const std::span<const ObjectLayoutCache::Member> members = cache.FindMembers(value);
    if (members.empty()) continue;
    ++hit_count;
    ASSERT_TRUE(reader.ReadObject(value)) << value;
    ASSERT_TRUE(std::ranges::equal(members, reader.members(), [&](auto& cached, auto& parsed) {
      return value.substr(cached.name_offset, cached.name_size) == parsed.name &&
             value.substr(cached.text_offset, cached.text_size) == parsed.value.text &&
             cached.type == parsed.value.type;
    })) << value;
  }
  EXPECT_GT(hit_count, 1000);
}

TEST(TableQueryTest, InvalidSelectionsAreRefused) {
  for (const Names& columns : {Names{"id", ""}, {"x", "value.x"}, {"\xff"}})
    EXPECT_FALSE(TableQuery::Create(columns, {}, {}, {}));
  EXPECT_FALSE(TableQuery::Create({"x"}, {"x"}, {}, {}));
  EXPECT_FALSE(TableQuery::Create({}, {"count"}, {}, {}));
  EXPECT_FALSE(TableQuery::Create({}, {}, 0s, {}));
  EXPECT_TRUE(TableQuery::Create({"time", "value.time"}, {}, {}, {}));
}

TEST(TableQueryTest, ProjectionHasEachMemberThatAColumnMayShow) {
  const auto project = [](Names columns, ScanOptions scan) {
    TableQuery::Create(std::move(columns), {}, {}, {})->SetProjection(scan);
    return scan.members;
  };
  EXPECT_EQ(project({"id", "key", "value.x"}, {}), (Names{"id", "x"}));
  EXPECT_EQ(project({"id", "key"}, {.require_time = true}), Names{});
  EXPECT_EQ(project({"x", "value"}, {}), std::nullopt);
  EXPECT_EQ(project({}, {.members = Names{"x"}}), std::nullopt);
}

}  // namespace
}  // namespace rpstore::query
