// The files of a plain backup. See docs/guide/backups.md.
#pragma once

#include <deque>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "base/commit_time.h"
#include "base/ids.h"
#include "base/key_region.h"
#include "format/block.h"
#include "rpstore/key_codec.h"
#include "rpstore/types.h"

namespace rpstore {

struct LoggedWrite {
  LogPosition position;
  KeyRegion region;
};

// The copy of a replica from which `rpstore salvage` wrote a backup. A key that the backup lacks
// was absent from that copy only if it is in `regions`, not in `unreadable_regions` and not
// expired.
struct SalvageOrigin {
  GroupId group{};
  LogPosition position;  // Of the last entry that was replayed.
  std::vector<KeyRegion> regions;
  std::vector<KeyRegion> unreadable_regions;
  // The highest retention cutoff of the copy. Keys with an earlier time may have expired.
  std::optional<Timestamp> cutoff;
  // A key of these that the backup lacks was absent, even if it is in `unreadable_regions`. Outside
  // those, the copy's log has erased it.
  std::vector<KeyRegion> erased_regions;
  std::uint64_t retention_version = 0;  // Of the setting `retention` at `position`.
  // `cutoff` does not reflect the settings before this version. 0.7.0 did not record it.
  std::uint64_t checkpoint_retention_version = 0;
  LogIndex checkpoint_index{};           // A damaged block has no later write.
  std::vector<LogPosition> term_starts;  // See raft::TermHistory.
  // The writes of the entries that the copy did not know to be committed. A later term of the group
  // may have replaced those.
  std::vector<LoggedWrite> uncommitted_writes;
  CommitTime commit_time = 0;  // The group's clock at `position`. 0.7.0 did not record it.
};

struct BackupSummary {
  // A backup of a cluster holds every record acknowledged before this time.
  Timestamp start_time;
  std::uint64_t record_count = 0;
  std::uint64_t part_count = 0;
  std::string cluster_id;  // Of the source. Empty in a backup by a release before 0.6.0.
  std::optional<SalvageOrigin> salvage_origin;
};

// A part is one protobuf message, which must stay below 2 GiB.
inline constexpr std::uint64_t kMaxBackupPartBytes = std::uint64_t{1} << 30;
inline constexpr std::uint64_t kDefaultBackupPartBytes = std::uint64_t{64} << 20;

inline constexpr std::uint32_t kBackupFormatVersion = 1;

// Every chain has this file at its root. All releases count it as a part, and so refuse to read or
// write a plain backup there.
inline constexpr std::string_view kChainGuardName = "part-99999999.rpbackup";

// Returns the error for a `directory` that has kChainGuardName, but no finished run.
tl::unexpected<Status> MakeChainGuardError(const std::string& directory);
// Returns the file name of a part.
std::string GetPartName(std::uint64_t index);
// Returns kInvalidArgument unless `part_bytes` is a valid --part-size.
Status ValidatePartSize(std::uint64_t part_bytes);
// To the caller, a missing or damaged backup is a bad argument and not a fault of the cluster.
tl::unexpected<Status> MakeUnreadableError(const Status& cause);

// The parts that exist in a directory.
struct BackupPrefix {
  BackupSummary summary;
  std::string high;  // They hold the records below this key.

  bool IsComplete() const { return high == GetEndKey(); }
};

// Checks that every part in `directory` passes its checksum and continues the previous one.
Result<BackupPrefix> VerifyParts(const std::string& directory);
// Like VerifyParts, but also requires a complete backup.
Result<BackupSummary> VerifyBackup(const std::string& directory);

// Appends parts to a backup. They are compressed in parallel but written in order, so that the
// files always form a prefix that a later run can continue. Records are added in ascending key
// order. Blocks the calling thread.
class BackupWriter {
 public:
  // `directory` exists and holds the parts of `prefix`. For a new backup, set only its start time
  // and cluster id. `part_bytes` counts keys and values, before compression.
  BackupWriter(std::string directory, BackupPrefix prefix,
               std::uint64_t part_bytes = kDefaultBackupPartBytes)
      : directory_(std::move(directory)), part_bytes_(part_bytes), prefix_(std::move(prefix)) {}

  Status AddBatch(ScanResult batch);
  // Copies `key` and `value`.
  Status AddRecord(std::string_view key, std::string_view value);
  // Writes all added records, which are those below `high`. GetEndKey() completes the backup.
  Status Flush(std::string high);
  // Completes the backup. `cursor`, if not empty, lets an incremental backup follow it.
  Status Finish(std::string cursor, Timestamp end_time);
  // Completes the backup as a salvaged one.
  Status FinishSalvage(SalvageOrigin origin);

  const BackupSummary& summary() const { return prefix_.summary; }

 private:
  Status AddEntry(const Entry& entry, const std::shared_ptr<const void>& buffer);
  Status ClosePart(std::string high);
  Status WriteOldestPart();

  const std::string directory_;
  const std::uint64_t part_bytes_;
  BackupPrefix prefix_;
  std::string cursor_;
  Timestamp end_time_;
  DecodedEntries open_part_;
  std::uint64_t open_bytes_ = 0;
  std::deque<std::future<Result<std::string>>> payloads_;
};

// Reads the records of `range` from the parts [first_part, end_part) of a backup, in key order. It
// holds one compressed part in memory.
class BackupReader {
 public:
  BackupReader(std::string directory, std::uint64_t first_part, std::uint64_t end_part,
               KeyRange range)
      : directory_(std::move(directory)),
        next_part_(first_part),
        end_part_(end_part),
        range_(std::move(range)) {}

  // Returns nullptr after the last record. The entry is valid until the next call.
  Result<const Entry*> ReadRecord();

 private:
  Status LoadNextPart();

  const std::string directory_;
  std::uint64_t next_part_;
  std::uint64_t end_part_;
  const KeyRange range_;
  std::deque<Slice> blocks_;
  DecodedEntries decoded_;
  std::size_t next_entry_ = 0;
};

}  // namespace rpstore
