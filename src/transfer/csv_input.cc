#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "transfer/csv_parser.h"
#include "transfer/csv_row_mapper.h"
#include "transfer/line_buffer.h"
#include "transfer/parallel_parsing.h"
#include "transfer/record_input.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMaxLinesBeforeHeader = 50;
constexpr std::string_view kDelimiters = ",;\t|";

std::vector<std::string> ListRequiredColumns(const ColumnMapping& mapping) {
  std::vector<std::string> names = {mapping.route_column.value_or(mapping.key_column)};
  for (const auto& name :
       {mapping.date_column, mapping.time_column, mapping.id_column, mapping.value_column}) {
    if (name) names.push_back(*name);
  }
  return names;
}

struct CsvHeader {
  CsvDialect dialect;
  CsvRow names;                   // Trimmed, without trailing empty ones.
  std::uint64_t line_number = 0;  // Of its first line.
};

// The delimiter is the one under which `line` has all `required` columns.
std::optional<CsvHeader> MatchHeader(std::string_view line,
                                     const std::vector<std::string>& required) {
  for (const char delimiter : kDelimiters) {
    std::optional<CsvRow> names =
        CsvParser({delimiter, true}).ParseLine(line).value_or(std::nullopt);
    if (!names) continue;
    // A header that pads its cells shows that padding is layout and not data.
    const bool is_padded = CsvParser({delimiter}).ParseLine(line).value_or(std::nullopt) != names;
    names->resize(CountCellsWithoutBlankTail(*names));
    for (std::string& name : *names) name = std::string(TrimCell(name));
    if (std::none_of(required.begin(), required.end(),
                     [&](const std::string& name) { return FindColumns(*names, name).empty(); })) {
      return CsvHeader{{delimiter, is_padded}, std::move(*names)};
    }
  }
  return std::nullopt;
}

std::string RemoveQuotes(std::string_view line) {
  std::string text(line);
  std::erase(text, '"');
  return text;
}

// Returns whether `header_lines` would be a header and a row if their quotes were stray.
bool MayHeaderEncloseRow(const LineBuffer& header_lines, const ColumnMapping& mapping) {
  const std::optional<CsvHeader> header =
      MatchHeader(RemoveQuotes(header_lines.GetLine(0)), ListRequiredColumns(mapping));
  if (!header) return false;
  const CsvRowMapper mapper(header->names, mapping, FormulaEscapes::kKeep);
  for (std::size_t index = 1; index < header_lines.line_count(); ++index) {
    if (mapper.MayBeRow(
            absl::StrSplit(RemoveQuotes(header_lines.GetLine(index)), header->dialect.delimiter)))
      return true;
  }
  return false;
}

Status MakeEnclosedRowsStatus(std::uint64_t last_line_number) {
  return MakeAmbiguityStatus(fmt::format(
      "a quoted cell encloses what may be other rows, up to line {}; remove the stray quotes, or "
      "pass --multiline-cells if it is one cell",
      last_line_number));
}

// Skips the titles and notes above the header. Returns nullopt for a blank file.
Result<std::optional<CsvHeader>> FindHeader(LineReader& lines, const ColumnMapping& mapping,
                                            const CsvOptions& options) {
  const std::vector<std::string> required = ListRequiredColumns(mapping);
  std::string first_line;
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
    if (!header) continue;
    for (const std::string& name : required) {
      if (FindColumns(header->names, name).size() == 1) continue;
      return MakeError(StatusCode::kInvalidArgument, "line {}: several columns are named \"{}\"",
                       lines.line_number(), name);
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

// A stray opening quote makes the following lines part of its cell. The parser therefore keeps the
// lines of an open row, and parses all but the first again if the quote turns out to be stray.
class CsvRecordParser final : public RecordParser {
 public:
  CsvRecordParser(const LineReader& lines, const CsvHeader& header, const ColumnMapping& mapping,
                  const CsvOptions& options)
      : lines_(lines),
        accepts_multiline_cells_(options.accepts_multiline_cells),
        delimiter_(header.dialect.delimiter),
        parser_(header.dialect),
        mapper_(header.names, mapping, options.formula_escapes) {}

  Status ParseLine(std::uint64_t line_number, std::string_view line,
                   const RecordSink& sink) override {
    // Each of several concatenated files may start with a byte order mark.
    if (!HasOpenRecord() && line.starts_with(kByteOrderMark) &&
        line.size() <= kMaxImportLineBytes) {
      line.remove_prefix(kByteOrderMark.size());
    }
    Result<std::optional<CsvRow>> row = parser_.ParseLine(line);
    const bool is_row_open = row && !*row;
    if (!HasOpenRecord() && !is_row_open) {
      if (Status status = lines_.ValidateLine(line); !status.ok())
        row = MakeError(std::move(status));
      if (!row) return sink(line_number, MakeError(row.error()));
      if (!mapper_.IsDataRow(**row)) return Status::Ok();
      return sink(line_number, mapper_.MapRow(std::move(**row)));
    }
    open_lines_.AppendLine(line_number, line);
    if (is_row_open) return Status::Ok();
    if (row) return DeliverMultilineRow(std::move(**row), line_number, sink);
    return RejectFirstOpenLine(
        fmt::format("a quoted cell is not closed correctly by line {}", line_number), sink);
  }

  std::optional<std::uint64_t> GetOpenRecordLineNumber() const override {
    if (open_lines_.line_count() == 0) return std::nullopt;
    return open_lines_.GetLineNumber(0);
  }

  Status ReportOpenRecord(const RecordSink& sink) override {
    while (HasOpenRecord()) {
      RP_RETURN_IF_ERROR(RejectFirstOpenLine("the file ends inside a quoted cell", sink));
    }
    return Status::Ok();
  }

 private:
  Status DeliverMultilineRow(CsvRow row, std::uint64_t last_line_number, const RecordSink& sink) {
    if (HasSeveralOpenRows()) {
      return RejectFirstOpenLine(
          fmt::format("a quoted cell encloses other rows, up to line {}", last_line_number), sink);
    }
    const LineBuffer lines = std::exchange(open_lines_, {});
    const std::uint64_t line_number = lines.GetLineNumber(0);
    if (!mapper_.IsDataRow(row)) return Status::Ok();
    if (!accepts_multiline_cells_ && mapper_.MayEncloseRows(row, delimiter_)) {
      return sink(line_number, MakeError(MakeEnclosedRowsStatus(last_line_number)));
    }
    const Status text_status = lines_.ValidateLine(lines.text());
    Result<InputRecord> record =
        text_status.ok() ? mapper_.MapRow(std::move(row)) : MakeError(text_status);
    if (const Status status = ValidateRecord(record); !status.ok()) {
      record = MakeError(
          status.AddContext(fmt::format("in the row that ends on line {}", last_line_number)));
    }
    return sink(line_number, std::move(record));
  }

  // Two stray quotes, as in `"fragile` and a later `12"`, are valid CSV. Only a time column tells
  // the rows between them from the lines of one cell with certainty.
  bool HasSeveralOpenRows() const {
    std::size_t row_count = 0;
    for (std::size_t index = 0; index < open_lines_.line_count() && row_count < 2; ++index) {
      const std::string line = RemoveQuotes(open_lines_.GetLine(index));
      if (mapper_.HasValidTime(absl::StrSplit(line, delimiter_))) ++row_count;
    }
    return row_count == 2;
  }

  // A line that leaves a row open has an odd number of quotes, and so cannot be inside another open
  // row. No line is therefore parsed more than twice.
  Status RejectFirstOpenLine(const std::string& reason, const RecordSink& sink) {
    const LineBuffer lines = std::exchange(open_lines_, {});
    parser_.DiscardRow();
    RP_RETURN_IF_ERROR(sink(lines.GetLineNumber(0),
                            MakeError(StatusCode::kInvalidArgument,
                                      "{}; close or remove the quote on this line", reason)));
    for (std::size_t index = 1; index < lines.line_count(); ++index) {
      RP_RETURN_IF_ERROR(ParseLine(lines.GetLineNumber(index), lines.GetLine(index), sink));
    }
    return Status::Ok();
  }

  const LineReader& lines_;
  const bool accepts_multiline_cells_;
  const char delimiter_;
  CsvParser parser_;
  CsvRowMapper mapper_;
  LineBuffer open_lines_;  // CsvParser bounds their size.
};

}  // namespace

Status ReadCsvRecords(LineReader& lines, const ColumnMapping& mapping, const CsvOptions& options,
                      const RecordSink& sink, const IdleHandler& on_idle,
                      const std::function<void(std::uint64_t line_number)>& on_header) {
  const Result<std::optional<CsvHeader>> header = FindHeader(lines, mapping, options);
  if (!header) return header.error();
  if (!*header) return Status::Ok();
  const Status status =
      CsvRowMapper((*header)->names, mapping, options.formula_escapes).CheckHeader();
  if (!status.ok()) return status.AddContext(fmt::format("line {}", lines.line_number()));
  on_header((*header)->line_number);
  return ParseLinesInParallel(
      lines, [&] { return std::make_unique<CsvRecordParser>(lines, **header, mapping, options); },
      sink, on_idle);
}

}  // namespace rpstore
