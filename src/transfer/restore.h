#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/key_region.h"
#include "rpstore/client.h"

namespace rpstore {

struct RestoreOptions {
  std::uint64_t first_part = 0;  // Resumes an interrupted restore.
  KeyRange range = KeyRange::All();
  SlotMask slots;  // A merge against a base requires all.
  bool overwrite = false;
  // Whether a merge inserts the records with LaterErasure::kPossible.
  bool restores_possibly_erased = false;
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

  void CountExpiredRecord(Timestamp time);
  // Counts the write of `key` if `failure` is a conflict or a refusal as expired. Otherwise returns
  // `failure`.
  Status CountRefusal(std::string_view key, const Status& failure);
};

// Stores the records of the backup in `directory`, which VerifyBackup has found to have
// `part_count` parts. An error after the first write is in the summary.
Result<RestoreSummary> RestoreBackup(Client& client, const std::string& directory,
                                     std::uint64_t part_count, const RestoreOptions& options);

// Returns ok if the cluster's `retention` period, at `now`, explains every record that a restore
// skipped as expired, and those were not all of its records.
Status CheckExpiredRecords(const RestoreSummary& summary,
                           std::optional<std::chrono::nanoseconds> retention, Timestamp now);

// Returns the part at which a failed restore must resume, so that the next run stores the remaining
// records and reports those that it cannot store.
std::uint64_t FindResumePart(const RestoreSummary& summary, bool is_expiry_explained);

}  // namespace rpstore
