// Each line of the input is a value. Its cells must not depend on the values before it, whose
// layouts the splitter caches.

#include <absl/strings/str_split.h>

#include <cstdint>

#include "base/error.h"
#include "query/typed_columns.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace rpstore;  // NOLINT(google-build-using-namespace)
  ScanResult batch;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(reinterpret_cast<const char*>(data), size), '\n')) {
    batch.records.push_back({"R1/2027-01-08T06:00:00.000000Z/P1", {line.data(), line.size()}});
  }
  const absl::TimeZone zone = absl::UTCTimeZone();
  query::TypedTableBuilder builder(query::TableQuery::Create({}, {}, {}, zone).value(),
                                   RunJobsInOrder);
  builder.AddBatch(batch);
  std::vector<std::string> names;
  for (const ColumnSchema& column : builder.TakeResult().schema) names.push_back(column.name);
  query::ColumnSplitter splitter(names, /*selects_all=*/true, zone);
  const query::CellTable& table = splitter.SplitRecords(batch.records, 0);
  for (std::size_t row = 0; row < table.row_count(); ++row) {
    query::ColumnSplitter new_splitter(names, /*selects_all=*/true, zone);
    const query::CellTable& expected = new_splitter.SplitRecords({&batch.records[row], 1}, 0);
    for (std::size_t column = 0; column < names.size(); ++column) {
      RP_CHECK(table.GetCell(column, row).type() == expected.GetCell(column, 0).type());
      RP_CHECK(table.GetCell(column, row).text() == expected.GetCell(column, 0).text());
    }
  }
  return 0;
}
