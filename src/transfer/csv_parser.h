#pragma once

#include <csv.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpstore/status.h"

namespace rpstore {

using CsvRow = std::vector<std::string>;

inline constexpr std::string_view kCsvDelimiters = ",;\t|";

struct CsvDialect {
  char delimiter = ',';
  bool trims_spaces = false;  // Around cells. RFC 4180 keeps them.
};

// Assembles rows from lines, with libcsv.
class CsvParser {
 public:
  explicit CsvParser(CsvDialect dialect);
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;
  ~CsvParser();

  // Returns the row that `line` completes, or nullopt if it ends inside a quoted cell. After
  // kInvalidArgument the next line starts a new row.
  Result<std::optional<CsvRow>> ParseLine(std::string_view line);
  // Makes the next line start a new row.
  void DiscardRow();

 private:
  void InitializeParser();
  bool ParseText(std::string_view text);

  const CsvDialect dialect_;
  csv_parser parser_{};
  CsvRow row_;
  bool is_row_complete_ = false;
  std::size_t row_bytes_ = 0;
};

}  // namespace rpstore
