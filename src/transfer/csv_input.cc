#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "transfer/csv_header.h"
#include "transfer/csv_parser.h"
#include "transfer/csv_row_mapper.h"
#include "transfer/line_buffer.h"
#include "transfer/parallel_parsing.h"
#include "transfer/record_input.h"

namespace rpstore {
namespace {

// A stray opening quote makes the following lines part of its cell. The parser therefore keeps the
// lines of an open row, and parses all but the first again if the quote turns out to be stray.
class CsvRecordParser final : public RecordParser {
 public:
  CsvRecordParser(const LineReader& lines, const CsvHeader& header, const ColumnMapping& mapping,
                  const CsvOptions& options)
      : lines_(lines),
        accepts_multiline_cells_(options.accepts_multiline_cells),
        delimiter_(header.dialect.delimiter),
        is_header_padded_(header.dialect.trims_spaces),
        header_cell_count_(header.cell_count),
        parser_(header.dialect),
        mapper_(header.names, mapping, options) {}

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
      if (mapper_.HasHeaderNames(**row) && IsPadded(line, delimiter_) != is_header_padded_) {
        return sink(line_number, MakeError(MakeAmbiguityStatus(
                                     "only one of this header and the first has spaces around its "
                                     "names, which are then no data; "
                                     "import the rows from here on separately")));
      }
      if (!mapper_.IsDataRow(**row)) return Status::Ok();
      return sink(line_number, MapRow(std::move(**row)));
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

  bool AreOpenLinesRecords() const override {
    if (accepts_multiline_cells_ || open_lines_.line_count() < 2) return false;
    for (std::size_t index = 0; index < open_lines_.line_count(); ++index) {
      const CsvRow cells = SplitWithoutQuotes(open_lines_.GetLine(index));
      if (mapper_.IsDataRow(cells) && !mapper_.MayBeRow(cells)) return false;
    }
    return true;
  }

  Status ReportOpenRecord(const RecordSink& sink) override {
    while (HasOpenRecord()) {
      RP_RETURN_IF_ERROR(RejectFirstOpenLine("the file ends inside a quoted cell", sink));
    }
    return Status::Ok();
  }

 private:
  Status DeliverMultilineRow(CsvRow row, std::uint64_t last_line_number, const RecordSink& sink) {
    const LineBuffer lines = std::exchange(open_lines_, {});
    const std::uint64_t line_number = lines.GetLineNumber(0);
    if (!mapper_.IsDataRow(row)) return Status::Ok();
    if (!accepts_multiline_cells_ &&
        (HasSeveralRows(lines) || mapper_.MayEncloseRows(row, delimiter_))) {
      return sink(line_number, MakeError(MakeEnclosedRowsStatus(last_line_number)));
    }
    const Status text_status = lines_.ValidateLine(lines.text());
    Result<InputRecord> record = text_status.ok() ? MapRow(std::move(row)) : MakeError(text_status);
    if (const Status status = ValidateRecord(record); !status.ok()) {
      record = MakeError(
          status.AddContext(fmt::format("in the row that ends on line {}", last_line_number)));
    }
    return sink(line_number, std::move(record));
  }

  Result<InputRecord> MapRow(CsvRow row) {
    const std::size_t surplus_cell_count = row.size() - std::min(row.size(), header_cell_count_);
    Result<InputRecord> record = mapper_.MapRow(std::move(row));
    if (record) record->surplus_cell_count = surplus_cell_count;
    return record;
  }

  CsvRow SplitWithoutQuotes(std::string_view line) const {
    return absl::StrSplit(RemoveQuotes(line), delimiter_);
  }

  // Two stray quotes, as in `"fragile` and a later `12"`, are valid CSV.
  bool HasSeveralRows(const LineBuffer& lines) const {
    std::size_t row_count = 0;
    for (std::size_t index = 0; index < lines.line_count() && row_count < 2; ++index) {
      if (mapper_.HasValidTime(SplitWithoutQuotes(lines.GetLine(index)))) ++row_count;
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
  const bool is_header_padded_;
  const std::size_t header_cell_count_;
  CsvParser parser_;
  CsvRowMapper mapper_;
  LineBuffer open_lines_;  // CsvParser bounds their size.
};

// Every row may end in delimiters that the header lacks. If only some do, an unquoted delimiter has
// shifted their cells, and the last column is empty.
RecordSink RequireEqualCellCounts(const RecordSink& sink) {
  struct FirstRow {
    std::uint64_t line_number = 0;
    std::size_t surplus_cell_count = 0;
  };
  return [&sink, first = std::optional<FirstRow>()](std::uint64_t line_number,
                                                    Result<InputRecord> record) mutable {
    if (record && !first) first = {line_number, record->surplus_cell_count};
    if (record && record->surplus_cell_count > first->surplus_cell_count) {
      record = MakeError(
          StatusCode::kInvalidArgument,
          "the row has more cells than the header and line {}; quote a cell that has the delimiter",
          first->line_number);
    } else if (record && record->surplus_cell_count < first->surplus_cell_count) {
      record = MakeError(MakeAmbiguityStatus(fmt::format(
          "the rows from line {} on have more cells than the header and this row; if an unquoted "
          "delimiter has shifted them, erase their records, which --dry-run shows",
          first->line_number)));
    }
    return sink(line_number, std::move(record));
  };
}

}  // namespace

Status ReadCsvRecords(LineReader& lines, const ColumnMapping& mapping, const CsvOptions& options,
                      const RecordSink& sink, const IdleHandler& on_idle,
                      const std::function<void(std::uint64_t line_number)>& on_header) {
  const Result<std::optional<CsvHeader>> header = FindHeader(lines, mapping, options);
  if (!header) return header.error();
  if (!*header) return Status::Ok();
  const Status status = CsvRowMapper((*header)->names, mapping, options).CheckHeader();
  if (!status.ok()) return status.AddContext(fmt::format("line {}", lines.line_number()));
  on_header((*header)->line_number);
  return ParseLinesInParallel(
      lines, [&] { return std::make_unique<CsvRecordParser>(lines, **header, mapping, options); },
      RequireEqualCellCounts(sink), on_idle);
}

}  // namespace rpstore
