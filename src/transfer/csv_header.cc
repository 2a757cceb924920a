#include "transfer/csv_header.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "transfer/csv_row_mapper.h"
#include "transfer/line_buffer.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMaxLinesBeforeHeader = 50;
// A note has a label and a value at most.
constexpr std::size_t kMinTableCells = 3;

std::vector<std::string> ListRequiredColumns(const ColumnMapping& mapping) {
  std::vector<std::string> names = {mapping.route_column.value_or(mapping.key_column)};
  for (const auto& name :
       {mapping.date_column, mapping.time_column, mapping.id_column, mapping.value_column}) {
    if (name) names.push_back(*name);
  }
  return names;
}

// The delimiter is the one under which `line` has all `required` columns.
std::optional<CsvHeader> MatchHeader(std::string_view line,
                                     const std::vector<std::string>& required) {
  for (const char delimiter : kCsvDelimiters) {
    std::optional<CsvRow> names =
        CsvParser({delimiter, true}).ParseLine(line).value_or(std::nullopt);
    if (!names) continue;
    const std::size_t cell_count = names->size();
    names->resize(CountCellsWithoutBlankTail(*names));
    for (std::string& name : *names) name = std::string(TrimCell(name));
    if (std::none_of(required.begin(), required.end(),
                     [&](const std::string& name) { return FindColumns(*names, name).empty(); })) {
      return CsvHeader{{delimiter, IsPadded(line, delimiter)}, std::move(*names), 0, cell_count};
    }
  }
  return std::nullopt;
}

// Returns whether `header_lines` would be a header and a row if their quotes were stray.
bool MayHeaderEncloseRow(const LineBuffer& header_lines, const ColumnMapping& mapping) {
  const std::optional<CsvHeader> header =
      MatchHeader(RemoveQuotes(header_lines.GetLine(0)), ListRequiredColumns(mapping));
  if (!header) return false;
  const CsvRowMapper mapper(header->names, mapping, {});
  for (std::size_t index = 1; index < header_lines.line_count(); ++index) {
    if (mapper.MayBeRow(
            absl::StrSplit(RemoveQuotes(header_lines.GetLine(index)), header->dialect.delimiter)))
      return true;
  }
  return false;
}

struct NumberedLine {
  std::uint64_t number = 0;
  std::string text;
};

CsvRow SplitLine(std::string_view line, char delimiter) {
  std::optional<CsvRow> cells = CsvParser({delimiter, true}).ParseLine(line).value_or(std::nullopt);
  return cells ? std::move(*cells) : CsvRow(absl::StrSplit(RemoveQuotes(line), delimiter));
}

// Returns the number of a line above `header` that fits its columns, or that belongs to a table
// with other columns.
std::optional<std::uint64_t> FindRowAboveHeader(const std::vector<NumberedLine>& lines,
                                                const CsvHeader& header,
                                                const ColumnMapping& mapping) {
  const CsvRowMapper mapper(header.names, mapping, {});
  for (const NumberedLine& line : lines) {
    CsvRow cells = SplitLine(line.text, header.dialect.delimiter);
    // Its other cells are on later lines.
    if (std::ranges::count(line.text, '"') % 2 == 1 && cells.size() > 1)
      cells.resize(std::max(cells.size(), header.names.size()));
    if (mapper.ResemblesRow(cells)) return line.number;
  }
  for (const char delimiter : kCsvDelimiters) {
    const auto is_table_row = [&](const NumberedLine& line) {
      return CountFilledCells(SplitLine(line.text, delimiter)) >= kMinTableCells;
    };
    if (std::ranges::count_if(lines, is_table_row) >= 2)
      return std::ranges::find_if(lines, is_table_row)->number;
  }
  return std::nullopt;
}

}  // namespace

bool IsPadded(std::string_view line, char delimiter) {
  return CsvParser({delimiter}).ParseLine(line).value_or(std::nullopt) !=
         CsvParser({delimiter, true}).ParseLine(line).value_or(std::nullopt);
}

std::string RemoveQuotes(std::string_view line) {
  std::string text(line);
  std::erase(text, '"');
  return text;
}

Status MakeEnclosedRowsStatus(std::uint64_t last_line_number) {
  return MakeAmbiguityStatus(fmt::format(
      "a quoted cell encloses what may be other rows, up to line {}; remove the stray quotes, or "
      "pass --multiline-cells if it is one cell",
      last_line_number));
}

Result<std::optional<CsvHeader>> FindHeader(LineReader& lines, const ColumnMapping& mapping,
                                            const CsvOptions& options) {
  const std::vector<std::string> required = ListRequiredColumns(mapping);
  std::string first_line;
  std::vector<NumberedLine> skipped_lines;
  LineBuffer open_lines;  // From the last line with an odd number of quotes on.
  while (lines.line_number() < kMaxLinesBeforeHeader || first_line.empty()) {
    const Result<std::string_view> line = lines.ReadLine();
    if (!line) return MakeError(line.error());
    if (line->empty()) break;
    if (const Status status = lines.ValidateLine(*line); !status.ok()) {
      return MakeError(status.AddContext(fmt::format("line {}", lines.line_number())));
    }
    if (first_line.empty()) first_line = TrimCell(*line);
    std::optional<CsvHeader> header = MatchHeader(*line, required);
    if (header) header->line_number = lines.line_number();
    const bool has_odd_quotes = std::ranges::count(*line, '"') % 2 == 1;
    if (open_lines.line_count() > 0 && open_lines.text().size() <= kMaxImportLineBytes) {
      open_lines.AppendLine(lines.line_number(), *line);
      if (has_odd_quotes && (header = MatchHeader(open_lines.text(), required))) {
        header->line_number = open_lines.GetLineNumber(0);
        if (!options.accepts_multiline_cells && MayHeaderEncloseRow(open_lines, mapping)) {
          return MakeError(MakeEnclosedRowsStatus(lines.line_number())
                               .AddContext(fmt::format("line {}", header->line_number)));
        }
      }
    }
    if (has_odd_quotes) {
      open_lines = {};
      open_lines.AppendLine(lines.line_number(), *line);
    }
    if (!header) {
      if (!TrimCell(*line).empty())
        skipped_lines.push_back({lines.line_number(), std::string(*line)});
      continue;
    }
    for (const std::string& name : required) {
      if (FindColumns(header->names, name).size() == 1) continue;
      return MakeError(StatusCode::kInvalidArgument, "line {}: several columns are named \"{}\"",
                       lines.line_number(), name);
    }
    std::erase_if(skipped_lines, [&](const NumberedLine& skipped) {
      return skipped.number >= header->line_number;
    });
    if (const auto row_line_number = FindRowAboveHeader(skipped_lines, *header, mapping)) {
      return MakeError(
          MakeAmbiguityStatus(fmt::format("line {0}: this may be a row, but the header is below "
                                          "it, on line {1}. Move the header to "
                                          "the top, or remove a title with `tail -n +{1}`",
                                          *row_line_number, header->line_number)));
    }
    return header;
  }
  if (first_line.empty()) return std::nullopt;
  std::string excerpt;
  AppendPrintable(first_line.substr(0, 200), excerpt);
  return MakeError(StatusCode::kInvalidArgument,
                   "line 1: no header has the column \"{}\"; the file starts with \"{}\". Name the "
                   "columns with --key-column, or with --route-column and --time-column",
                   fmt::join(required, "\" and \""), excerpt);
}

}  // namespace rpstore
