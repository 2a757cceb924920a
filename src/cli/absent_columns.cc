#include "cli/absent_columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "cli/console.h"
#include "query/column_splitter.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

// Returns the first records of a scan's range, whole, or none after an error.
ScanResult ReadSample(Client& client, ScanOptions options) {
  constexpr std::uint64_t kSampleRecords = 100;
  options.members.reset();
  options.limit = options.where.empty()
                      ? std::min(options.limit.value_or(kSampleRecords), kSampleRecords)
                      : kSampleRecords;
  options.where.clear();
  return client.Scan(std::move(options)).value_or(ScanResult());
}

std::string ListColumns(const ScanResult& sample) {
  query::ColumnSplitter splitter({}, /*selects_all=*/true, absl::UTCTimeZone());
  splitter.SplitRecords(sample.records, 0);
  query::RequiredColumns columns = splitter.TakeRequiredColumns();
  columns.has_other_value = true;
  std::vector<std::string> names = columns.ListNames();
  if (!columns.has_other_key) names.insert(names.end() - 1, "key");
  std::string text;
  AppendPrintable(fmt::to_string(fmt::join(names, ", ")), text);
  return text;
}

bool IsTime(const query::Cell& cell) {
  return cell.type() == query::CellType::kTime || query::ParseIsoTime(cell.text());
}

}  // namespace

Status CheckAbsentColumns(Client& client, const ScanOptions& options,
                          const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (options.where.empty()) {
      return MakeStatus(StatusCode::kInvalidArgument,
                        "no record has the column \"{}\"; the first records have {}", name,
                        ListColumns(ReadSample(client, options)));
    }
    PrintDiagnostic(fmt::format("No matching record has the column \"{}\"", name));
  }
  return Status::Ok();
}

void ReportAbsentConditionColumns(Client& client, const ScanOptions& options) {
  if (options.where.empty()) return;
  const ScanResult sample = ReadSample(client, options);
  if (sample.records.empty()) return;
  for (const Condition& condition : options.where) {
    query::ColumnSplitter splitter({condition.column}, /*selects_all=*/false, absl::UTCTimeZone());
    const query::CellTable& table = splitter.SplitRecords(sample.records, 0);
    if (!table.HasCell(0)) {
      PrintDiagnostic(fmt::format("The first records lack the column \"{}\"; they have {}",
                                  condition.column, ListColumns(sample)));
    } else if (condition.column == "time" && std::ranges::none_of(table.GetColumn(0), IsTime)) {
      PrintDiagnostic("The first records have no time in ISO 8601; value.time compares the text");
    }
  }
}

}  // namespace rpstore
