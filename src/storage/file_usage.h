#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "storage/partition_map.h"

namespace rpstore::storage {

using FileIdSet = absl::flat_hash_set<std::uint64_t>;

// The estimated live bytes of each segment file that a store's partitions refer to. The rest of
// such a file is garbage: tables that compaction replaced, and parts outside every clip.
class FileUsage {
 public:
  explicit FileUsage(PartitionMap& partitions);

  bool HasGarbageAbove(std::uint64_t percent) const {
    return garbage_bytes_ * 100 > file_bytes_ * percent;
  }
  // Returns the files whose live tables the next job should relocate: those with the most garbage
  // if the total exceeds `max_garbage_percent`, or else small files if there are too many.
  FileIdSet SelectFilesToRewrite(std::uint64_t max_garbage_percent) const;

  std::uint64_t file_bytes() const { return file_bytes_; }

 private:
  struct UsedFile {
    std::uint64_t id = 0;
    std::uint64_t size_bytes = 0;
    std::uint64_t live_bytes = 0;
  };

  std::vector<UsedFile> files_;  // By ascending fraction of live bytes.
  std::uint64_t file_bytes_ = 0;
  std::uint64_t garbage_bytes_ = 0;
};

}  // namespace rpstore::storage
