#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>

#include "storage/table/table.h"

namespace rpstore::storage {

using FileIdSet = absl::flat_hash_set<std::uint64_t>;

// The files whose live tables compaction should relocate.
struct FileRewrites {
  FileIdSet files;
  bool urgent = false;  // Whether that takes priority over merging runs.
};

// Estimates the live bytes of segment files. The rest of a file is garbage: tables that compaction
// replaced, and parts outside every clip. References to an existing file are never added, so they
// may be counted in several steps while the store changes.
class FileUsage {
 public:
  FileUsage() = default;
  explicit FileUsage(const SegmentFiles& files);

  // Ignores a table in any other file than those given.
  void AddTable(const TableRef& table);

  bool IsFileUsed(std::uint64_t id) const;
  FileIdSet ListUnusedFiles() const;
  // Selects the used files with the most garbage if their total exceeds `max_garbage_percent`, or
  // else small files if there are more than `max_small_files`. `step_bytes`, if set, limits both
  // the bytes to relocate and the garbage that may wait for merges.
  FileRewrites SelectRewrites(std::uint64_t max_garbage_percent, std::size_t max_small_files,
                              std::optional<std::uint64_t> step_bytes) const;

 private:
  struct Usage {
    std::uint64_t id = 0;
    std::uint64_t size_bytes = 0;  // Without the parity section, which is no garbage.
    std::uint64_t live_bytes = 0;

    bool HasGarbageAbove(std::uint64_t percent) const {
      return (size_bytes - live_bytes) * 100 > size_bytes * percent;
    }
  };

  absl::btree_map<std::uint64_t, Usage> files_;
};

}  // namespace rpstore::storage
