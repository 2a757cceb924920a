#include "transfer/table_output.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/utf8.h"
#include "query/cell_time.h"
#include "transfer/record_output.h"
#include "transfer/text_writer.h"

namespace rpstore {
namespace {

using query::Cell;
using query::CellTable;
using query::CellType;

// Has room for `bytes_per_cell` of punctuation, and for a few escapes.
std::size_t EstimateOutputBytes(const CellTable& table, std::size_t bytes_per_cell) {
  constexpr std::size_t kSlackBytesPerRow = 12;
  std::size_t size_bytes = table.row_count() * kSlackBytesPerRow;
  for (std::size_t column = 0; column < table.column_count(); ++column) {
    for (const Cell& cell : table.GetColumn(column))
      size_bytes += cell.text().size() + bytes_per_cell;
  }
  return size_bytes;
}

// Calls `append_cell(cell, row, column, writer)` for each cell, row by row. The text of a time is
// in `zone`.
template <typename CellAppender>
std::string FormatCells(const CellTable& table, absl::TimeZone zone, std::size_t bytes_per_cell,
                        CellAppender append_cell) {
  std::string output;
  {
    TextWriter writer(output, EstimateOutputBytes(table, bytes_per_cell));
    query::TimeFormatter time_formatter(zone);
    const std::size_t row_count = table.row_count();
    const std::size_t column_count = table.column_count();
    for (std::size_t row = 0; row < row_count; ++row) {
      for (std::size_t column = 0; column < column_count; ++column) {
        Cell cell = table.GetCell(column, row);
        if (cell.type() == CellType::kTime)
          cell = {CellType::kTime, time_formatter.FormatTime(table.GetTime(row))};
        append_cell(cell, row, column, writer);
      }
    }
  }
  return output;
}

CellTable MakeHeaderTable(const std::vector<std::string>& names) {
  CellTable table;
  table.Reset(names.size(), 1, 0);
  for (std::size_t column = 0; column < names.size(); ++column)
    table.GetCell(column, 0) = {CellType::kString, names[column]};
  return table;
}

// Returns false, and appends nothing, if the cell is not UTF-8.
[[gnu::always_inline]] inline bool TryAppendJsonValue(Cell cell, TextWriter& writer) {
  if (cell.type() == CellType::kPlainString || cell.type() == CellType::kTime) {
    writer.AppendPlainString(cell.text());
    return true;
  }
  if (cell.type() >= CellType::kString) return writer.TryAppendJsonString(cell.text());
  if (cell.type() == CellType::kContainer) {
    writer.AppendJsonOnOneLine(cell.text());
  } else {
    writer.Append(cell.type() == CellType::kMissing ? "null" : cell.text());
  }
  return true;
}

std::size_t CountCharacters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

std::string FormatCsvHeader(const std::vector<std::string>& names) {
  return FormatCsvRows(MakeHeaderTable(names), absl::UTCTimeZone());
}

std::string FormatCsvRows(const CellTable& table, absl::TimeZone zone) {
  const std::size_t last_column = table.column_count() - 1;
  return FormatCells(
      table, zone, 1, [=](Cell cell, std::size_t /*row*/, std::size_t column, TextWriter& writer) {
        if (cell.IsNull()) cell = {};
        // Readers skip an empty line.
        if (last_column == 0 && cell.text().empty()) writer.Append("\"\"");
        const bool needs_no_escape =
            cell.type() == CellType::kTime || cell.type() <= CellType::kNumber;
        needs_no_escape ? writer.Append(cell.text()) : writer.AppendCsvCell(cell.text());
        writer.Append(column == last_column ? '\n' : ',');
      });
}

JsonRows FormatJsonRows(const CellTable& table, absl::TimeZone zone, JsonCells cells) {
  const std::size_t last_column = table.column_count() - 1;
  JsonRows result;
  result.rows = FormatCells(
      table, zone, 3, [&](Cell cell, std::size_t row, std::size_t column, TextWriter& writer) {
        if (column == 0) writer.Append(",\n[");
        if (cells == JsonCells::kText && cell.type() != CellType::kTime) {
          if (cell.IsNull()) cell = {};
          cell = {cell.type() <= CellType::kPlainString ? CellType::kPlainString : CellType::kBytes,
                  cell.text()};
        }
        if (!TryAppendJsonValue(cell, writer)) {
          AppendJsonText(cell.text(), writer);
          result.binary_cells +=
              fmt::format(R"(,{{"row":{},"column":{},)", table.first_row() + row, column);
          AppendJsonMember("value", cell.text(), result.binary_cells);
          result.binary_cells += '}';
        }
        writer.Append(column == last_column ? ']' : ',');
      });
  return result;
}

std::string FormatJsonLines(const std::vector<std::string>& names, const CellTable& table,
                            absl::TimeZone zone) {
  std::vector<std::string> prefixes(names.size());
  std::size_t prefix_bytes = 0;
  for (std::size_t column = 0; column < names.size(); ++column) {
    AppendJsonString(names[column], prefixes[column]);
    prefix_bytes += (prefixes[column] += ':').size();
  }
  char separator = '{';
  return FormatCells(table, zone, 4 + prefix_bytes / names.size(),
                     [&](Cell cell, std::size_t /*row*/, std::size_t column, TextWriter& writer) {
                       if (cell.type() != CellType::kMissing) {
                         writer.Append(std::exchange(separator, ','));
                         writer.Append(prefixes[column]);
                         if (!TryAppendJsonValue(cell, writer)) {
                           writer.Truncate(writer.GetSize() - 2);
                           AppendBase64Suffix(cell.text(), writer);
                         }
                       }
                       if (column + 1 == names.size())
                         writer.Append(std::exchange(separator, '{') == '{' ? "{}\n" : "}\n");
                     });
}

void ColumnAligner::MeasureCell(std::size_t column, std::string_view text) {
  constexpr std::size_t kMaxWidth = 72;
  if (column >= widths_.size()) widths_.resize(column + 1);
  if (text.size() > widths_[column])
    widths_[column] = std::clamp(CountCharacters(text), widths_[column], kMaxWidth);
}

void ColumnAligner::AddWidths(const ColumnAligner& other) {
  widths_.resize(std::max(widths_.size(), other.widths_.size()));
  for (std::size_t column = 0; column < other.widths_.size(); ++column)
    widths_[column] = std::max(widths_[column], other.widths_[column]);
}

void ColumnAligner::AppendAlignedRows(std::string_view rows, std::string& output) const {
  constexpr std::size_t kGapWidth = 2;
  const bool is_ascii = IsAscii(rows);
  TextWriter writer(output, rows.size() * 5 / 4);
  std::size_t padding = 0;  // Not written before the end of a row.
  for (std::size_t column = 0; !rows.empty();) {
    const bool ends_row = column + 1 == widths_.size();
    const std::string_view text = rows.substr(0, rows.find(ends_row ? '\n' : '\t'));
    rows.remove_prefix(text.size() + 1);
    if (!text.empty()) writer.AppendSpaces(std::exchange(padding, 0));
    writer.Append(text);
    const std::size_t width = is_ascii ? text.size() : CountCharacters(text);
    padding += std::max(widths_[column], width) - width + kGapWidth;
    column = ends_row ? 0 : column + 1;
    if (!ends_row) continue;
    writer.Append('\n');
    padding = 0;
  }
}

std::string FormatPrintableHeader(const std::vector<std::string>& names, ColumnAligner& aligner) {
  return FormatPrintableRows(MakeHeaderTable(names), absl::UTCTimeZone(), aligner);
}

std::string FormatPrintableRows(const CellTable& table, absl::TimeZone zone,
                                ColumnAligner& aligner) {
  const std::size_t last_column = table.column_count() - 1;
  return FormatCells(table, zone, 1,
                     [&](Cell cell, std::size_t /*row*/, std::size_t column, TextWriter& writer) {
                       const std::size_t offset = writer.GetSize();
                       writer.AppendPrintable(cell.text());
                       aligner.MeasureCell(column, writer.GetText().substr(offset));
                       writer.Append(column == last_column ? '\n' : '\t');
                     });
}

}  // namespace rpstore
