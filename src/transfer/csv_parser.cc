#include "transfer/csv_parser.h"

#include "base/error.h"
#include "transfer/line_reader.h"

namespace rpstore {

CsvParser::CsvParser(CsvDialect dialect) : dialect_(dialect) { InitializeParser(); }

CsvParser::~CsvParser() { csv_free(&parser_); }

void CsvParser::InitializeParser() {
  RP_CHECK(csv_init(&parser_, CSV_STRICT | CSV_REPALL_NL) == 0);
  csv_set_delim(&parser_, dialect_.delimiter);
  csv_set_blk_size(&parser_, std::size_t{64} << 10);
  if (dialect_.trims_spaces) {
    csv_set_space_func(&parser_, [](unsigned char byte) { return static_cast<int>(byte == ' '); });
  } else {
    csv_set_space_func(&parser_, [](unsigned char) { return 0; });
  }
}

void CsvParser::DiscardRow() {
  csv_free(&parser_);
  InitializeParser();
  row_.clear();
  row_bytes_ = 0;
}

bool CsvParser::ParseText(std::string_view text) {
  const auto add_cell = [](void* bytes, std::size_t size, void* parser) {
    static_cast<CsvParser*>(parser)->row_.emplace_back(static_cast<const char*>(bytes), size);
  };
  const auto end_row = [](int /*terminator*/, void* parser) {
    static_cast<CsvParser*>(parser)->is_row_complete_ = true;
  };
  return csv_parse(&parser_, text.data(), text.size(), add_cell, end_row, this) == text.size();
}

Result<std::optional<CsvRow>> CsvParser::ParseLine(std::string_view line) {
  row_bytes_ += line.size();
  const bool is_terminated = line.ends_with('\n') || line.ends_with('\r');
  if (row_bytes_ > kMaxImportLineBytes || !ParseText(line) || !(is_terminated || ParseText("\n"))) {
    const std::size_t column = row_.size() + 1;
    DiscardRow();
    return MakeError(StatusCode::kInvalidArgument,
                     "misplaced or unclosed quote in column {}; enclose the cell in quotes and "
                     "double the quotes inside it",
                     column);
  }
  if (!std::exchange(is_row_complete_, false)) return std::nullopt;
  row_bytes_ = 0;
  CsvRow row = std::exchange(row_, {});
  row_.reserve(row.size());
  return row;
}

}  // namespace rpstore
