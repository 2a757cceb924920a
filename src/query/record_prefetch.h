#pragma once

#include <algorithm>
#include <span>

#include "base/prefetch.h"
#include "rpstore/types.h"

namespace rpstore::query {

// For a loop over `records` that is at `index`. Other cores have decoded them.
[[gnu::always_inline]] inline void PrefetchLaterRecord(std::span<const Record> records,
                                                       std::size_t index) {
  constexpr std::size_t kDistance = 8;
  if (index + kDistance >= records.size()) return;
  const Record& record = records[index + kDistance];
  __builtin_prefetch(record.key.data());
  PrefetchBytes(record.value.data(), std::min(record.value.size(), 4 * kCacheLineBytes));
}

}  // namespace rpstore::query
