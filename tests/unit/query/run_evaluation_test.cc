#include "query/run_evaluation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "format/block_builder.h"
#include "query/block_evaluator.h"
#include "query/group_counter.h"
#include "query/value_counter.h"
#include "support/query_comparison.h"
#include "unit/query/random_records.h"

namespace rpstore::query {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

constexpr std::size_t kKeyCount = 400;
constexpr std::string_view kErased = "erased";

// A value of kErased becomes a tombstone.
BlockRun EncodeRun(const RecordList& records, std::size_t block_bytes = 32 << 10) {
  std::vector<Entry> entries;
  for (const auto& [key, value] : records)
    entries.push_back(value == kErased ? Entry{key, "", true} : Entry{key, value});
  return {KeyRange::All(), EncodeBlocks(entries, {BlockCodec::kColumns, block_bytes})};
}

KeyRange DrawRange(RandomRecords& random) {
  if (random.DrawBelow(2) == 0) return KeyRange::All();
  const std::size_t first = random.DrawBelow(kKeyCount / 2);
  return {random.MakeKey(first), random.MakeKey(first + 1 + random.DrawBelow(kKeyCount))};
}

// The oldest run has all keys, and the newer ones overwrite or erase some.
std::vector<BlockRun> DrawRuns(RandomRecords& random) {
  std::vector<BlockRun> runs(1 + random.DrawBelow(3));
  for (BlockRun& run : runs) {
    const std::size_t key_period = &run == &runs.back() ? 1 : 1 + random.DrawBelow(60);
    RecordList records;
    for (std::size_t number = 0; number < kKeyCount; ++number) {
      if (random.DrawBelow(key_period) != 0) continue;
      const std::string key = random.MakeKey(number);
      const bool is_erased = key_period > 1 && random.DrawBelow(4) == 0;
      records.emplace_back(key, is_erased ? std::string(kErased) : random.DrawValue(key));
    }
    run = EncodeRun(records, std::size_t{2048} << random.DrawBelow(5));
    run.clip = DrawRange(random);
  }
  return runs;
}

std::shared_ptr<const RecordQuery> MakeFilter(std::string_view condition) {
  return RecordQuery::Create({ParseCondition(condition).value()}, {}).value();
}

// `pattern` gets the record's number, and that modulo 7.
RecordList MakeRecords(std::size_t count, const char* pattern) {
  RecordList records;
  for (std::size_t number = 0; number < count; ++number) {
    records.emplace_back(fmt::format("k{:05}", number),
                         fmt::format(fmt::runtime(pattern), number * 7919 % 10007, number % 7));
  }
  return records;
}

BlockEvaluator::Counters CountEvaluatedRows(const BlockRun& run, const RecordQuery& query) {
  BlockEvaluator evaluator(query);
  DecodedEntries matches;
  for (const Slice& block : run.blocks)
    EXPECT_TRUE(evaluator.SelectRecords(VerifyBlock(block.view()).value(), matches).ok());
  return evaluator.counters();
}

TEST(RunEvaluationTest, ColumnsAgreeWithParsing) {
  std::size_t match_count = 0;
  std::size_t row_count = 0;
  std::size_t irregular_row_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomRecords random(seed);
    const std::vector<BlockRun> runs = DrawRuns(random);
    for (int index = 0; index < 6; ++index) {
      SCOPED_TRACE(fmt::format("seed {}, query {}", seed, index));
      const auto query = random.DrawQuery(kKeyCount);
      const KeyRange range = DrawRange(random);
      const RecordList expected = EvaluateByParsing(runs, range, *query);
      ASSERT_EQ(CopyRecords(SelectFromRuns(runs, range, *query)), expected);
      const ReplyBudget budget{random.DrawBelow(2) == 0,
                               random.DrawBelow(2) * (20 + random.DrawBelow(100)),
                               1 + random.DrawBelow(20'000), 1 + random.DrawBelow(200'000)};
      ASSERT_EQ(EvaluateInReplies(runs, range, *query, budget), expected);
      match_count += expected.size();
    }
    const auto counters = CountEvaluatedRows(runs.back(), *MakeFilter("a=1"));
    row_count += counters.row_count;
    irregular_row_count += counters.irregular_row_count;
  }
  EXPECT_GT(match_count, row_count / 4);
  EXPECT_GT(irregular_row_count, row_count / 5);
  EXPECT_LT(irregular_row_count, row_count * 4 / 5);
}

TEST(RunEvaluationTest, CountingOnColumnsAgreesWithDecoding) {
  std::uint64_t counted_record_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomRecords random(seed);
    const auto query = RecordQuery::Create({}, std::vector<std::string>{"a", "b"}).value();
    const std::vector<BlockRun> runs =
        EvaluateRuns(DrawRuns(random), KeyRange::All(), *query, {})->runs;
    const KeyRange range = DrawRange(random);
    ValueCounter::KeyFilter selects_key;
    if (seed % 2 == 0) selects_key = [](std::string_view key) { return key.back() != '7'; };
    std::map<std::string, std::uint64_t> expected;
    for (const auto& [key, value] : CopyRecords(DecodeRuns(runs, range))) {
      if (!selects_key || selects_key(key)) ++expected[value];
    }
    ValueCounter counter;
    ASSERT_TRUE(counter.CountRuns(runs, range, selects_key).ok());
    std::map<std::string, std::uint64_t> counts;
    const auto totals = counter.TakeTotals();
    for (std::size_t index = 0; index < totals.value().records.size(); ++index)
      counts[std::string(totals->records[index].value)] += totals->counts[index];
    ASSERT_EQ(counts, expected) << "seed " << seed;
    counted_record_count += counter.record_count();
  }
  EXPECT_GT(counted_record_count, 10'000);
}

std::vector<std::string> FormatGroupCells(GroupCounter& counter) {
  const std::vector<CellTable> tables = counter.Finish().value();
  std::vector<std::string> cells;
  for (const CellTable& table : tables) {
    for (std::size_t row = 0; row < table.row_count(); ++row) {
      for (std::size_t column = 0; column < table.column_count(); ++column) {
        const Cell& cell = table.GetCell(column, row);
        cells.push_back(fmt::format("{}:{}", static_cast<int>(cell.type()), cell.text()));
      }
    }
  }
  return cells;
}

ScanResult MakeBatch(const RecordList& records) {
  ScanResult batch;
  for (const auto& [key, value] : records) batch.records.push_back({key, value});
  return batch;
}

// A scan counts some pieces on their columns and delivers the others as records.
TEST(RunEvaluationTest, GroupsOfColumnsAndRecordsAgreeWithGroupsOfWholeRecords) {
  std::size_t cell_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomRecords random(seed);
    std::vector<std::string> members = {"a", "b"};
    members.resize(1 + seed % 2);
    const TableQuery table = TableQuery::Create({}, members, {}, {}).value();
    const std::vector<BlockRun> runs = DrawRuns(random);
    GroupCounter expected_counter(table, RunJobsInOrder);
    ASSERT_TRUE(
        expected_counter.AddBatch(MakeBatch(CopyRecords(DecodeRuns(runs, KeyRange::All())))).ok());

    const auto query = RecordQuery::Create({}, members).value();
    const std::vector<BlockRun> projected = EvaluateRuns(runs, KeyRange::All(), *query, {})->runs;
    const std::string cut_key = random.MakeKey(random.DrawBelow(kKeyCount));
    GroupCounter counter(table, RunJobsInOrder);
    ASSERT_TRUE(counter.value_counter()->CountRuns(projected, {"", cut_key}, nullptr).ok());
    const RecordList records = CopyRecords(DecodeRuns(projected, {cut_key, GetEndKey()}));
    ASSERT_TRUE(counter.AddBatch(MakeBatch(records)).ok());
    const std::vector<std::string> expected = FormatGroupCells(expected_counter);
    ASSERT_EQ(FormatGroupCells(counter), expected) << "seed " << seed;
    cell_count += expected.size();
  }
  EXPECT_GT(cell_count, 10'000);
}

TEST(RunEvaluationTest, ReaderAgreesWithAnotherJsonParser) {
  JsonMemberReader reader;
  std::size_t object_count = 0;
  constexpr std::size_t kSeedCount = 20'000;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    RandomRecords random(seed);
    const std::string text = random.MutateText(random.DrawValue("key1"));
    nlohmann::json expected;
    try {
      expected = nlohmann::json::parse(text);
    } catch (const nlohmann::json::out_of_range&) {
      continue;  // A valid number that exceeds a double.
    } catch (const nlohmann::json::parse_error& error) {
      // That parser refuses unpaired surrogates, which RFC 8259 allows.
      if (std::string_view(error.what()).find("surrogate") != std::string_view::npos) continue;
      expected = nullptr;
    }
    ASSERT_EQ(reader.ReadObject(text), expected.is_object()) << text;
    if (!expected.is_object()) continue;
    ++object_count;
    for (const auto& [name, value] : expected.items()) {
      const JsonValue actual = reader.FindMember(name)->value;
      ASSERT_EQ(actual.type == JsonType::kString ? nlohmann::json(actual.text)
                                                 : nlohmann::json::parse(actual.text),
                value);
    }
  }
  EXPECT_GT(object_count, kSeedCount / 10);
}

TEST(RunEvaluationTest, ReaderLimitsTheDepth) {
  const auto nest = [](std::size_t depth) {
    return R"({"a":)" + std::string(depth - 1, '[') + std::string(depth - 1, ']') + "}";
  };
  JsonMemberReader reader;
  EXPECT_TRUE(reader.ReadObject(nest(kMaxJsonDepth)));
  EXPECT_FALSE(reader.ReadObject(nest(kMaxJsonDepth + 1)));
}

TEST(RunEvaluationTest, UsualJsonNeedsNoParsing) {
  for (const char* pattern : {R"({{"n":{},"kind":"k{}"}})", R"({{"n": {}, "gps": [-1.{}, 2]}})",
                              R"({{"n":"é{}","nested":{{"x":{}}}}})"}) {
    EXPECT_EQ(CountEvaluatedRows(EncodeRun(MakeRecords(500, pattern)), *MakeFilter("n=5"))
                  .irregular_row_count,
              0)
        << pattern;
  }
}

TEST(RunEvaluationTest, OverwrittenAndErasedMatchesDoNotReappear) {
  const std::vector runs = {
      EncodeRun({{"k00000", R"({"kind":1})"}, {"k00007", std::string(kErased)}}),
      EncodeRun(MakeRecords(20, R"({{"kind":{1}}})"))};
  EXPECT_THAT(EvaluateInReplies(runs, KeyRange::All(), *MakeFilter("kind=0"), {}),
              ElementsAre(Pair("k00014", R"({"kind":0})")));
}

TEST(RunEvaluationTest, ACorruptBlockIsAnErrorEvenIfItHasNoMatch) {
  BlockRun run = EncodeRun(MakeRecords(2000, R"({{"n":{},"kind":{}}})"), 4096);
  std::string bytes(run.blocks[3].view());
  bytes.back() ^= 1;
  run.blocks[3] = Slice(std::move(bytes));
  EXPECT_EQ(EvaluateRuns({run}, KeyRange::All(), *MakeFilter("n=x"), {}).error().code(),
            StatusCode::kCorruption);
}

TEST(RunEvaluationTest, ASpentBudgetLeavesAnEmptyPieceAndCutKeys) {
  const BlockRun run = EncodeRun(MakeRecords(2000, R"({{"n":{},"kind":{}}})"), 4096);
  const EvaluatedRuns reply =
      EvaluateRuns({run}, KeyRange::All(), *MakeFilter("n=x"), {.max_cost = 1}).value();
  EXPECT_TRUE(reply.runs.empty());
  EXPECT_EQ(reply.covered.high, ParseBlockHeader(run.blocks[1].view())->first_key);
  EXPECT_EQ(reply.cut_keys.size(), run.blocks.size() - 2);
}

TEST(RunEvaluationTest, ALimitCountsMatches) {
  const BlockRun run = EncodeRun(MakeRecords(2000, R"({{"n":{},"kind":{}}})"));
  const EvaluatedRuns reply =
      EvaluateRuns({run}, KeyRange::All(), *MakeFilter("kind=0"), {.reverse = true, .limit = 3})
          .value();
  EXPECT_EQ(DecodeRuns(reply.runs, reply.covered)->entries.size(), 3);
  EXPECT_EQ(reply.covered.low, "k01981");
}

TEST(RunEvaluationTest, AFilterThatKeepsMostRecordsReturnsTheStoredBlocks) {
  const BlockRun run = EncodeRun(MakeRecords(2000, R"({{"n":{},"kind":{}}})"));
  EXPECT_FALSE(EvaluateRuns({run}, KeyRange::All(), *MakeFilter("kind!=0"), {})->is_evaluated);
  EXPECT_TRUE(EvaluateRuns({run}, KeyRange::All(), *MakeFilter("kind=0"), {})->is_evaluated);
}

}  // namespace
}  // namespace rpstore::query
