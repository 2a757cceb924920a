#pragma once

#include <optional>
#include <string>

#include "storage/table/table.h"
#include "storage/table/table_cache.h"

namespace rpstore::storage {

struct KeyGap {
  // The largest part of the table's clip that includes the searched keys and has no entry. Not set
  // if one of those keys may have an entry.
  std::optional<KeyRange> range;
  // Set if the answer needs a disk read: a key of the block that must be read.
  std::optional<std::string> uncached_key;
};

// Searches the keys of `range` that lie in the clip of `reference`, of which there must be some.
// Tombstones and hidden entries count as entries. Never waits for the disk.
KeyGap FindKeyGap(const TableRef& reference, const KeyRange& range, TableCache& cache);

}  // namespace rpstore::storage
