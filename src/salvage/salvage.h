#pragma once

#include <functional>
#include <string>

#include "transfer/backup_format.h"

namespace rpstore {

// Plain backups inside the directory of a salvaged one, for records that may not be current: those
// that a damaged block may have replaced, the inserts of unreadable keys, and the records of
// incomplete incoming handoffs.
inline constexpr std::string_view kOlderDirectoryName = "older";
inline constexpr std::string_view kUnverifiedDirectoryName = "unverified";
inline constexpr std::string_view kStagedDirectoryName = "staged";

struct SalvagedCopy {
  std::string name;  // Of its backup's directory.
  // After an error there is no backup. Nor is there one if the copy has no region and no record.
  Result<BackupSummary> summary;
  Status log_status;  // An error if the copy may have had later log entries.
  std::uint64_t older_count = 0;
  std::uint64_t unverified_count = 0;
  std::uint64_t staged_count = 0;

  bool IsComplete() const {
    return summary && log_status.ok() && summary->salvage_origin->unreadable_regions.empty();
  }
};

struct SalvageOptions {
  std::string data_directory;
  std::string output_directory;  // New or empty, and outside `data_directory`.
  GroupId group{};               // Zero selects all.
  // Called first if a node runs on `data_directory`. Only its retained copies are then read.
  std::function<void()> report_running_node = [] {};
  std::function<void(const SalvagedCopy&)> report_copy;
};

// Writes one backup for each live replica and each retained copy of a data directory of any
// release. A damaged copy is reported, and does not stop the others; a failure of the output does.
// Blocks, needs only read access to the data directory, and keeps a node from starting on it
// meanwhile.
Status SalvageDirectory(const SalvageOptions& options);

}  // namespace rpstore
