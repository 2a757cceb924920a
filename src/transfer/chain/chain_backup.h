#pragma once

#include <functional>
#include <string>

#include "rpstore/client.h"
#include "transfer/backup_format.h"
#include "transfer/chain/catalog.h"

namespace rpstore::chain {

struct RunOptions {
  Shard shard;
  bool is_incremental = false;
  std::uint64_t part_bytes = kDefaultBackupPartBytes;
  std::optional<std::chrono::milliseconds> timeout;  // Without progress. The client's if not set.
  std::function<void(const std::string&)> report_note = [](const std::string&) {};
  std::function<void(std::uint64_t record_count)> report_progress = [](std::uint64_t) {};
};

// What a run needs of a cluster.
struct RunSource {
  std::uint64_t cluster_id = 0;
  // Like Client::ReadChanges.
  std::function<ChangeEnd(ChangeOptions, const std::function<bool(ChangeBatch)>&)> read_changes;
  std::function<Timestamp()> get_time;
  Timestamp::duration clock_lag{};  // See ClusterContact.
};

// `client` must outlive the result.
Result<RunSource> MakeRunSource(Client& client);

struct RunSummary {
  Run run;
  Point point;  // The last one of the run, as it was when the run finished.
};

// Adds one run to the chain in `store`, or starts a chain. An incremental run with no run to follow
// is a full one. A run changes no point unless all its files are written.
Result<RunSummary> AddRun(ObjectStore& store, const RunSource& source, const RunOptions& options);

}  // namespace rpstore::chain
