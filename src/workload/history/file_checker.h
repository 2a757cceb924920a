#pragma once

#include "workload/history/checker.h"
#include "workload/shard.h"

namespace rpstore::history {

struct FileCheckOptions {
  std::chrono::nanoseconds clock_error{0};  // Each file has its own clock.
  std::uint64_t memory_limit_bytes = std::uint64_t{1} << 30;
  std::uint64_t thread_count = 1;
  // Processes that are given the same files and options check disjoint key ranges.
  workload::Shard shard;
  bool enforces_deadlines = false;  // See CheckOptions.
};

// Checks the union of the history files. A first pass samples the keys and cuts the key space into
// ranges that fit the memory limit; then the files are streamed once for each range. The events of
// one key are never divided, so they may exceed the limit.
Result<CheckReport> CheckHistoryFiles(const std::vector<std::string>& paths,
                                      const FileCheckOptions& options);

}  // namespace rpstore::history
