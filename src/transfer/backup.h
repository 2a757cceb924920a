#pragma once

#include <functional>
#include <optional>
#include <string>

#include "rpstore/client.h"

namespace rpstore {

struct BackupSummary {
  Timestamp start_time;  // The backup holds every record acknowledged before this time.
  std::uint64_t record_count = 0;
  std::uint64_t part_count = 0;
  std::string cluster_id;  // Of the source. Empty in a backup by a release before 0.6.0.
};

// A part is one protobuf message, which must stay below 2 GiB.
inline constexpr std::uint64_t kMaxBackupPartBytes = std::uint64_t{1} << 30;

struct BackupOptions {
  std::uint64_t part_bytes = std::uint64_t{64} << 20;  // Of keys and values, before compression.
  std::function<void(const BackupSummary&)> report_resume = [](const BackupSummary&) {};
  std::function<void(std::uint64_t record_count)> report_progress = [](std::uint64_t) {};
};

// Copies all records into `directory` while the cluster keeps serving. If `directory` holds an
// incomplete backup of this cluster, that one is continued. It is not a point-in-time snapshot.
Result<BackupSummary> CreateBackup(Client& client, const std::string& directory,
                                   const BackupOptions& options);

// Checks that the backup in `directory` is complete and that every part passes its checksum.
Result<BackupSummary> VerifyBackup(const std::string& directory);

struct RestoreOptions {
  std::uint64_t first_part = 0;  // Resumes an interrupted restore.
  bool overwrite = false;
  std::function<void(std::uint64_t record_count)> report_progress = [](std::uint64_t) {};
};

struct RestoreSummary {
  std::uint64_t stored_count = 0;
  std::uint64_t conflict_count = 0;  // Keys that already had a different value, and keep it.
  std::uint64_t expired_count = 0;   // Refused as older than the cluster's retention cutoff.
  Timestamp latest_expired_time = Timestamp::min();  // In the keys of those records.
  bool is_resumed = false;                           // The counts omit the first parts.
  // The lowest part with a conflict, with an expired record, and with `error`.
  std::optional<std::uint64_t> first_conflict_part;
  std::optional<std::uint64_t> first_expired_part;
  std::optional<std::uint64_t> failed_part;
  Status error;  // The counts then end before `failed_part`.
  bool may_have_stored = false;
};

// Verifies the whole backup, and only then stores its records. An error after that point is in the
// summary.
Result<RestoreSummary> RestoreBackup(Client& client, const std::string& directory,
                                     const RestoreOptions& options);

// Returns ok if the cluster's `retention` period, at `now`, explains every record that a restore
// skipped as expired, and those were not all of its records.
Status CheckExpiredRecords(const RestoreSummary& summary,
                           std::optional<std::chrono::nanoseconds> retention, Timestamp now);

// Returns the part at which a failed restore must resume, so that the next run stores the remaining
// records and reports those that it cannot store.
std::uint64_t FindResumePart(const RestoreSummary& summary, bool is_expiry_explained);

}  // namespace rpstore
