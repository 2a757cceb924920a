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

Timestamp GetCurrentTime();
// Returns the id in hexadecimal. `client` refuses every other cluster from then on.
Result<std::string> FetchClusterId(Client& client);

// Copies all records into `directory` while the cluster keeps serving. If `directory` holds an
// incomplete backup of this cluster, that one is continued. It is not a point-in-time snapshot.
Result<BackupSummary> CreateBackup(Client& client, const std::string& directory,
                                   const BackupOptions& options);

}  // namespace rpstore
