#pragma once

#include <functional>
#include <string>

#include "rpstore/client.h"
#include "transfer/backup_format.h"

namespace rpstore {

struct BackupOptions {
  std::uint64_t part_bytes = kDefaultBackupPartBytes;  // Of keys and values, before compression.
  std::function<void(const BackupSummary&)> report_resume = [](const BackupSummary&) {};
  std::function<void(std::uint64_t record_count)> report_progress = [](std::uint64_t) {};
};

struct ClusterContact {
  std::string cluster_id;           // In hexadecimal.
  Timestamp::duration clock_lag{};  // At least how far this machine's clock is behind a node's.
};

Timestamp GetCurrentTime();
// `client` refuses every other cluster from then on.
Result<ClusterContact> ContactCluster(Client& client);
// Returns what to add to a backup's end time, which --as-of trusts: the part of `clock_lag` that
// the groups' clocks confirm. `cursor` follows a window that began at `start_time`.
Timestamp::duration ConfirmClockLag(Timestamp::duration clock_lag, Timestamp start_time,
                                    std::string_view cursor);

// Copies all records into `directory` while the cluster keeps serving. If `directory` holds an
// incomplete backup of this cluster, that one is continued. It is not a point-in-time snapshot.
Result<BackupSummary> CreateBackup(Client& client, const std::string& directory,
                                   const BackupOptions& options);

}  // namespace rpstore
