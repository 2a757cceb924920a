#pragma once

#include <set>
#include <string>

#include "routing/coverage_set.h"
#include "rpstore/status.h"

namespace rpstore::salvage {

// A store that opens and has no damage.
struct ReadableStore {
  std::string manifest;
  // The keys whose records may be missing from it.
  CoverageSet unreadable_keys;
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
