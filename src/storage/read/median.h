#pragma once

#include <optional>
#include <span>
#include <string>

#include "storage/store_context.h"

namespace rpstore::storage {

// Finds the key that halves the bytes of `range`, given all `tables` that overlap it, newest first.
// It uses only the block indexes if they are precise enough, and reads the records otherwise. The
// result is nullopt for fewer than two records and after a read error.
void FindMedianKey(StoreContext& context, std::span<const TableRef* const> tables,
                   const KeyRange& range, const KeyFilter& filter,
                   Callback<std::optional<std::string>> done);

}  // namespace rpstore::storage
