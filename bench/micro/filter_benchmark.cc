// Speed of a node's evaluation of filters and projections on stored blocks, on one thread.

#include "format/block_builder.h"
#include "micro/counters.h"
#include "micro/sample_records.h"
#include "query/run_evaluation.h"

namespace rpstore::bench {
namespace {

using Names = std::vector<std::string>;

void MeasureEvaluation(benchmark::State& state, const Names& where,
                       const std::optional<Names>& members) {
  std::vector<Condition> conditions;
  for (const std::string& text : where) conditions.push_back(ParseCondition(text).value());
  const auto record_query = query::RecordQuery::Create(std::move(conditions), members).value();
  const std::span<const Entry> entries = GetSampleEntries("parcel");
  const KeyRange all = KeyRange::All();
  const std::vector<BlockRun> runs = {
      {all, EncodeBlocks(entries, {.codec = BlockCodec::kColumns})}};
  while (state.KeepRunning())
    benchmark::DoNotOptimize(query::EvaluateRuns(runs, all, *record_query, {}).value());
  ReportTimePerRecord(state, entries.size());
}

bool RegisterFilterBenchmarks() {
  benchmark::RegisterBenchmark("Evaluate/equality", MeasureEvaluation, Names{"depot=D0042"},
                               std::nullopt);
  benchmark::RegisterBenchmark("Evaluate/list_and_range", MeasureEvaluation,
                               Names{"event=sorted,loaded", "grams>=9640"}, std::nullopt);
  benchmark::RegisterBenchmark("Evaluate/projection", MeasureEvaluation, Names{}, Names{"depot"});
  return true;
}

[[maybe_unused]] const bool kRegistered = RegisterFilterBenchmarks();

}  // namespace
}  // namespace rpstore::bench
