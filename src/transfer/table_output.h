#pragma once

#include <absl/time/time.h>

#include <string>
#include <vector>

#include "query/cell_table.h"

// The text formats of a table. Numbers keep their digits, and times are in `zone`, with six
// decimals. The functions are thread-safe.
namespace rpstore {

// Each cell passes through EscapeFormulas.
std::string FormatCsvHeader(const std::vector<std::string>& names);
std::string FormatCsvRows(const query::CellTable& table, absl::TimeZone zone);

enum class JsonCells : std::uint8_t {
  kTyped,  // As in the record, and null if missing.
  kText,   // Strings with the text of the CSV cells, without formula escapes.
};

// Elements of two JSON arrays. In both, each element starts with a comma.
struct JsonRows {
  std::string rows;  // An array for each row. A cell that is not UTF-8 is as by AppendPrintable.
  std::string binary_cells;  // An object with row, column and value_base64 for each such cell.
};
JsonRows FormatJsonRows(const query::CellTable& table, absl::TimeZone zone, JsonCells cells);

// Returns a line with one object for each row. It omits missing cells, and has a cell that is not
// UTF-8 as NAME_base64.
std::string FormatJsonLines(const std::vector<std::string>& names, const query::CellTable& table,
                            absl::TimeZone zone);

// Aligns the columns of printable rows for a terminal.
class ColumnAligner {
 public:
  // Widens `column` for the printable `text`, up to a limit.
  void MeasureCell(std::size_t column, std::string_view text);
  void AddWidths(const ColumnAligner& other);
  // Requires that each column was measured.
  void AppendAlignedRows(std::string_view rows, std::string& output) const;

 private:
  std::vector<std::size_t> widths_;
};

// Cells are as by AppendPrintable, and each ends in a tab, or in a line feed if it ends a row. Both
// functions measure them with `aligner`.
std::string FormatPrintableHeader(const std::vector<std::string>& names, ColumnAligner& aligner);
std::string FormatPrintableRows(const query::CellTable& table, absl::TimeZone zone,
                                ColumnAligner& aligner);

}  // namespace rpstore
