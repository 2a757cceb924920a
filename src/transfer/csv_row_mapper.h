#pragma once

#include <optional>
#include <string>
#include <vector>

#include "transfer/csv_parser.h"
#include "transfer/exported_row.h"
#include "transfer/record_input.h"

namespace rpstore {

// Returns the indexes of the columns that are named exactly `name`, or else of those that differ
// from it only in case, whitespace, '_' and '-'. "key" and "value" fall back on their base64 forms.
std::vector<std::size_t> FindColumns(const CsvRow& names, const std::string& name);
std::size_t CountCellsWithoutBlankTail(const CsvRow& row);
std::size_t CountFilledCells(const CsvRow& row);

// Converts the rows below one header to records.
class CsvRowMapper {
 public:
  CsvRowMapper(CsvRow names, const ColumnMapping& mapping, const CsvOptions& options);

  // Returns an error if a name that the records would store is ambiguous.
  Status CheckHeader() const;
  // Returns false for a blank row or a repeated header.
  bool IsDataRow(const CsvRow& row) const;
  // Returns whether `row` repeats the header, in any spelling.
  bool HasHeaderNames(const CsvRow& row) const;
  Result<InputRecord> MapRow(CsvRow row);

  // Returns whether `row` has every column, and a valid time in the time column.
  bool HasValidTime(const CsvRow& row) const;

  // Returns HasValidTime, or without a time column whether `cells` fill exactly the columns.
  bool MayBeRow(const CsvRow& cells) const;
  // Returns whether `cells` fill the columns of the key, although their time may be invalid. A sole
  // cell is a title, unless it is one word with a digit.
  bool ResemblesRow(const CsvRow& cells) const;
  // Returns whether a cell of `row` would span several rows if its two quotes were stray.
  bool MayEncloseRows(const CsvRow& row, char delimiter) const;

 private:
  bool HasAllCells(const CsvRow& row) const { return row.size() >= names_.size(); }
  Result<InputRecord> MapDataRow(CsvRow& row);
  // Concatenated files may name, order or delimit their columns differently.
  Status CheckIsNoHeader(const CsvRow& row) const;
  bool IsMappedColumn(std::size_t index) const;
  Status ResolveFormulaEscapes(CsvRow& row) const;
  std::optional<std::size_t> FindColumn(const std::optional<std::string>& name) const;
  const std::string& FormatAsJson(const CsvRow& row);

  const CsvRow names_;
  const FormulaEscapes formula_escapes_;
  const bool has_single_header_;
  const bool may_be_exported_;
  const TimeParsingOptions time_options_;
  // Column indexes.
  const std::size_t key_or_route_;
  const std::optional<std::size_t> date_;
  const std::optional<std::size_t> time_;
  const std::optional<std::size_t> id_;
  std::optional<std::size_t> value_;
  std::vector<std::size_t> unmapped_columns_;  // In neither the key nor the value. Sorted by name.
  bool is_key_base64_ = false;
  bool is_id_base64_ = false;
  bool is_value_base64_ = false;
  CsvRow normalized_names_;
  std::vector<std::string> member_prefixes_;  // The JSON text before each cell.
  std::string json_buffer_;
  ExportedRowDecoder exported_row_decoder_;
};

}  // namespace rpstore
