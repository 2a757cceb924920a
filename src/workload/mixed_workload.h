#pragma once

#include <chrono>
#include <string>

#include "rpstore/client.h"
#include "workload/shard.h"

namespace rpstore::workload {

// Processes with the same seed and different shards contend for the same keys.
struct MixedOptions {
  std::uint64_t seed = 0;  // Determines the key prefix, which must be unused.
  Shard shard;
  std::uint64_t client_count = 8;  // Of this process.
  std::uint64_t key_count = 10'000;
  std::uint64_t value_bytes = 200;
  double rate = 1000;  // The limit for this process, in operations per second.
  std::chrono::nanoseconds duration = std::chrono::seconds(30);
  std::string history_path;
};

struct MixedSummary {
  std::uint64_t operation_count = 0;
  std::uint64_t failed_count = 0;
};

using ClientOpener = std::function<Result<std::unique_ptr<Client>>()>;

// Runs every kind of operation on skewed keys, one at a time per client, and records the history.
// Ends with a scan of all its keys, and returns an error if that keeps failing.
Result<MixedSummary> RunMixedWorkload(const MixedOptions& options, const ClientOpener& open_client);

}  // namespace rpstore::workload
