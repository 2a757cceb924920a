// Evaluates queries on arbitrary bytes as a block, which must not crash. Then it encodes the lines
// of the input as values, on which the evaluation must agree with parsing.

#include <absl/strings/str_split.h>

#include "base/error.h"
#include "format/block_builder.h"
#include "support/query_comparison.h"

namespace rpstore::query {
namespace {

std::vector<std::shared_ptr<const RecordQuery>> MakeQueries() {
  std::vector queries = {RecordQuery::Create({}, std::vector<std::string>{"a", "event"}).value()};
  for (const char* text : {"a=1,x,D07", "a>=10", "b!=x", "event=lost", "id>1"})
    queries.push_back(RecordQuery::Create({ParseCondition(text).value()}, {}).value());
  return queries;
}

// Repeats the lines, so that a short input makes a block with dictionaries.
BlockRun EncodeLines(std::string_view text) {
  constexpr std::size_t kRowCount = 48;
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  std::vector<std::string> keys(std::min(kRowCount, 4 * lines.size()));
  std::vector<Entry> entries;
  for (std::size_t row = 0; row < keys.size(); ++row) {
    keys[row] = fmt::format("k{:02}", row);
    entries.push_back({keys[row], lines[row % lines.size()]});
  }
  return {KeyRange::All(), EncodeBlocks(entries, {.codec = BlockCodec::kColumns})};
}

void CheckQueries(std::string_view input) {
  static const auto kQueries = MakeQueries();
  const KeyRange range = KeyRange::All();
  const std::vector<BlockRun> arbitrary_runs = {{range, {Slice(std::string(input))}}};
  const std::vector runs = {EncodeLines(input)};
  for (const auto& query : kQueries) {
    if (const auto reply = EvaluateRuns(arbitrary_runs, range, *query, {}))
      RP_CHECK(reply->covered == range);
    RP_CHECK(EvaluateInReplies(runs, range, *query, {}) == EvaluateByParsing(runs, range, *query));
  }
}

}  // namespace
}  // namespace rpstore::query

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rpstore::query::CheckQueries({reinterpret_cast<const char*>(data), size});
  return 0;
}
