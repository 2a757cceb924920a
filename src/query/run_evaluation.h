#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "format/block.h"
#include "query/record_query.h"

// Evaluates a query on runs (newest first). Both functions are thread-safe, verify each block that
// they rely on, and fail with kCorruption.
namespace rpstore::query {

// Returns what DecodeRuns and then RecordEvaluator would.
Result<DecodedEntries> SelectFromRuns(const std::vector<BlockRun>& runs, const KeyRange& range,
                                      const RecordQuery& query);

// The evaluation stops after the block that reaches one of these.
struct ReplyBudget {
  bool reverse = false;
  std::uint64_t limit = 0;               // Matches; 0 for no limit.
  std::uint64_t max_bytes = UINT64_MAX;  // Of the encoded result, estimated.
  std::uint64_t max_cost = UINT64_MAX;   // As BlockReader::cost.
};

struct EvaluatedRuns {
  KeyRange covered;  // A non-empty prefix (suffix, if reverse) of the range.
  std::vector<BlockRun> runs;
  // If false, `runs` are stored blocks: encoding the result would take long and save few bytes.
  bool is_evaluated = true;
  bool has_reached_limit = false;
  // Ascending keys that cut the rest of the range into parts that each fit the budget.
  std::vector<std::string> cut_keys;
  std::uint64_t cost = 0;
};

// Returns runs whose records in `covered` are the result of the query there. `range` is not empty.
Result<EvaluatedRuns> EvaluateRuns(const std::vector<BlockRun>& runs, const KeyRange& range,
                                   const RecordQuery& query, const ReplyBudget& budget);

}  // namespace rpstore::query
