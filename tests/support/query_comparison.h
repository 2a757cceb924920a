#pragma once

#include <string>
#include <utility>
#include <vector>

#include "query/run_evaluation.h"

// The definition of a query's result, and its other implementations, for tests and fuzzers.
namespace rpstore::query {

using RecordList = std::vector<std::pair<std::string, std::string>>;

inline RecordList CopyRecords(const Result<DecodedEntries>& decoded) {
  RecordList records;
  for (const Entry& entry : decoded.value().entries) records.emplace_back(entry.key, entry.value);
  return records;
}

// Merges the runs, and then parses every record.
inline RecordList EvaluateByParsing(const std::vector<BlockRun>& runs, const KeyRange& range,
                                    const RecordQuery& query) {
  RecordEvaluator evaluator(query);
  RecordList records;
  for (const auto& [key, value] : CopyRecords(DecodeRuns(runs, range))) {
    if (const auto result = evaluator.EvaluateRecord(key, value))
      records.emplace_back(key, *result);
  }
  return records;
}

// Evaluates `range` in as many replies as `budget` needs, and reads them as a client does.
inline RecordList EvaluateInReplies(const std::vector<BlockRun>& runs, KeyRange range,
                                    const RecordQuery& query, const ReplyBudget& budget) {
  RecordList records;
  while (!range.empty()) {
    const EvaluatedRuns reply = EvaluateRuns(runs, range, query, budget).value();
    const RecordList part = reply.is_evaluated
                                ? CopyRecords(DecodeRuns(reply.runs, reply.covered))
                                : EvaluateByParsing(reply.runs, reply.covered, query);
    records.insert(budget.reverse ? records.begin() : records.end(), part.begin(), part.end());
    range = budget.reverse ? KeyRange{range.low, reply.covered.low}
                           : KeyRange{reply.covered.high, range.high};
  }
  return records;
}

}  // namespace rpstore::query
