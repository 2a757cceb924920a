#pragma once

#include <span>
#include <string>
#include <string_view>

#include "storage/record_store.h"

namespace rpstore::bucket {

// Flags each insert in the write `entry` whose key is cached in `store` with the comparison of the
// two values, so that no replica needs its own copy of the block. Skips a key that an earlier
// mutation, in `entry` or in `unapplied_entries`, may change. Requires that no command is
// unapplied.
void FlagStoredKeys(RecordStore& store, std::span<const std::string_view> unapplied_entries,
                    std::string& entry);

}  // namespace rpstore::bucket
