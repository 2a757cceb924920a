#pragma once

#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "routing/coverage_set.h"
#include "rpstore/status.h"
#include "storage/partition/run_list.h"

namespace rpstore::salvage {

struct DamagedBlock {
  storage::RunSequence sequence = 0;
  KeyRegion region;
  std::shared_ptr<const storage::TableContents> table;  // Null if the index is damaged too.
};

// Returns whether a block of a run from `min_sequence` on may have an entry of `key`. The table's
// Bloom filter excludes most keys of a block's range.
bool MayBeInDamagedBlock(std::span<const DamagedBlock> blocks, std::string_view key,
                         storage::RunSequence min_sequence = 0);

// A store that opens and has no damage.
struct ReadableStore {
  std::string manifest;
  // The keys whose records may be missing from it.
  CoverageSet unreadable_keys;
  std::vector<DamagedBlock> damaged_blocks;
  // The keys of the records that a damaged block may have overwritten or erased. Every other record
  // is the newest version.
  std::set<std::string, std::less<>> shadowed_keys;
  // The keys of blocks whose records are intact, but whose commit times are not.
  CoverageSet keys_without_times;
  // The keys of `unreadable_keys` that are known to be erased.
  CoverageSet erased_keys;
};

// Fills the empty `work_directory` with the readable part of the store that `manifest` describes in
// `state_path`. Opening a store deletes and rewrites files, so intact files are symbolic links,
// or copies. Blocks, and modifies nothing in `state_path`. Only a failure of `work_directory` is
// kIoError or kDiskFull.
Result<ReadableStore> PrepareReadableStore(const std::string& manifest,
                                           const std::string& state_path,
                                           const std::string& work_directory);

}  // namespace rpstore::salvage
