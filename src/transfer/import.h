#pragma once

#include <cstdio>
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
  // Receives the error, with its line number, of each skipped or conflicting line.
  std::function<void(const Status&)> report_line = [](const Status&) {};
  std::function<void(std::uint64_t stored_count)> report_progress = [](std::uint64_t) {};
};

struct ImportSummary {
  Status status;  // kAlreadyExists if the only problems were conflicts.
  std::uint64_t stored_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t conflict_count = 0;  // Keys that already had a different value, and keep it.
};

// Stores the records of `file`. If an invalid line stops it, all earlier records are stored.
ImportSummary ImportFile(Client& client, std::FILE* file, const ImportOptions& options);
// Passes the records that ImportFile would store to `consume`.
ImportSummary PreviewImport(std::FILE* file, const ImportOptions& options,
                            const std::function<Status(const InputRecord&)>& consume);

}  // namespace rpstore
