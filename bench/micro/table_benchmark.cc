// Speed of turning decoded records into columns, groups and text, on one thread.

#include "micro/counters.h"
#include "micro/sample_records.h"
#include "query/group_counter.h"
#include "query/typed_columns.h"
#include "transfer/record_output.h"
#include "transfer/table_output.h"

namespace rpstore::bench {
namespace {

using query::CellTable;
using query::TableQuery;
using Conversion = std::function<void(const ScanResult&)>;

const absl::TimeZone kZone = absl::UTCTimeZone();

Conversion MakeTableConversion(std::function<std::string(const CellTable&)> format) {
  return [format = std::move(format)](const ScanResult& batch) {
    query::TableEncoder<std::string> encoder(
        TableQuery::Create({}, {}, {}, kZone).value(),
        {.encode = [&](const auto& /*names*/, const CellTable& table) { return format(table); }});
    encoder.AddBatch(batch);
    benchmark::DoNotOptimize(encoder.TakeOutputs());
  };
}

Conversion MakeRecordConversion(void (*append_record)(const Record&, std::string&)) {
  return [append_record](const ScanResult& batch) {
    std::string text;
    for (const Record& record : batch.records) {
      append_record(record, text);
      if (text.size() > 64 << 10) text.clear();
    }
  };
}

void BuildTypedColumns(const ScanResult& batch) {
  query::TypedTableBuilder builder(TableQuery::Create({}, {}, {}, kZone).value(), RunJobsInOrder);
  builder.AddBatch(batch);
  benchmark::DoNotOptimize(builder.TakeResult());
}

void CountByDepot(const ScanResult& batch) {
  query::GroupCounter counter(TableQuery::Create({}, {"depot"}, {}, kZone).value(), RunJobsInOrder);
  RP_CHECK(counter.AddBatch(batch).ok() && counter.Finish());
}

void MeasureConversion(benchmark::State& state, const std::string& sample,
                       const Conversion& convert) {
  ScanResult batch;
  for (const Entry& entry : GetSampleEntries(sample))
    batch.records.push_back({entry.key, entry.value});
  while (state.KeepRunning()) convert(batch);
  ReportTimePerRecord(state, batch.records.size());
}

bool RegisterTableBenchmarks() {
  const std::vector<std::pair<std::string, Conversion>> conversions = {
      {"cells", MakeTableConversion([](const CellTable&) { return std::string(); })},
      {"typed_columns", BuildTypedColumns},
      {"groups", CountByDepot},
      {"csv_columns",
       MakeTableConversion([](const CellTable& table) { return FormatCsvRows(table, kZone); })},
      {"json_columns", MakeTableConversion([](const CellTable& table) {
         return FormatJsonRows(table, kZone, JsonCells::kTyped).rows;
       })},
      {"csv_records", MakeRecordConversion(AppendCsvRow)},
      {"json_records", MakeRecordConversion(AppendJsonRecord)}};
  for (const std::string& sample : ListSampleNames()) {
    for (const auto& [name, convert] : conversions) {
      benchmark::RegisterBenchmark(fmt::format("Convert/{}/{}", sample, name).c_str(),
                                   MeasureConversion, sample, convert);
    }
  }
  return true;
}

[[maybe_unused]] const bool kRegistered = RegisterTableBenchmarks();

}  // namespace
}  // namespace rpstore::bench
