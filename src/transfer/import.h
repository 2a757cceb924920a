#pragma once

#include <functional>
#include <string>

#include "rpstore/client.h"
#include "transfer/record_input.h"

namespace rpstore {

enum class ImportFormat : std::uint8_t { kJsonLines, kCsv };

struct ImportOptions {
  ImportFormat format = ImportFormat::kJsonLines;
  std::string encoding = "UTF-8";
  ColumnMapping mapping;
  CsvOptions csv;
  bool is_pipe = false;       // The input may end early, if the program that writes it fails.
  bool overwrite = false;     // Put instead of insert.
  bool skip_invalid = false;  // Otherwise the first invalid line stops the import.
  // Bounds the memory for finding repeated keys, about 10 bytes each.
  std::size_t max_compared_keys = 7'000'000;
  // Receives the error, with its line number, of each skipped or conflicting line.
  std::function<void(const Status&)> report_line = [](const Status&) {};
  std::function<void(std::uint64_t row_count)> report_progress = [](std::uint64_t) {};
};

struct ImportSummary {
  Status status;                   // kAlreadyExists if the only problems were conflicts.
  std::uint64_t stored_count = 0;  // Rows, including the merged ones.
  std::uint64_t merged_count = 0;  // Stored rows with the key of an earlier one.
  // If false, the import had over `max_compared_keys` keys, and `merged_count` is a lower bound.
  bool is_merged_count_exact = true;
  std::uint64_t skipped_count = 0;
  std::uint64_t conflict_count = 0;  // Keys that already had a different value, and keep it.
  // Set if a CSV input ends without a line end, as one does that is cut off inside a row.
  std::optional<std::uint64_t> unterminated_line_number;
};

// Stores the records of `input`, without waiting for more if it pauses. If an invalid line or an
// interruption stops it, all earlier records are stored.
ImportSummary ImportFile(Client& client, InputStream input, const ImportOptions& options);
// Passes the records that ImportFile would store to `consume`.
ImportSummary PreviewImport(InputStream input, const ImportOptions& options,
                            const std::function<Status(const InputRecord&)>& consume);

}  // namespace rpstore
