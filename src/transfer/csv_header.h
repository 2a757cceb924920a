#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "transfer/csv_parser.h"
#include "transfer/record_input.h"

namespace rpstore {

struct CsvHeader {
  CsvDialect dialect;
  CsvRow names;                   // Trimmed, without trailing empty ones.
  std::uint64_t line_number = 0;  // Of its first line.
  std::size_t cell_count = 0;     // With trailing empty ones.
};

// Reads `lines` through the header, and skips the titles and notes above it. Returns nullopt for a
// blank file, and an ambiguity error if a line above the header may be a row.
Result<std::optional<CsvHeader>> FindHeader(LineReader& lines, const ColumnMapping& mapping,
                                            const CsvOptions& options);

// A header that pads its cells shows that padding is layout and not data.
bool IsPadded(std::string_view line, char delimiter);
std::string RemoveQuotes(std::string_view line);
Status MakeEnclosedRowsStatus(std::uint64_t last_line_number);

}  // namespace rpstore
