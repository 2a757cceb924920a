#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/record_store.h"
#include "storage/table/table_contents.h"

// Decides from sizes alone how much of a range one read covers. Performs no I/O. Thread-safe.
namespace rpstore::storage {

// A block or a table, as far as planning is concerned.
struct Extent {
  std::string_view first_key;
  std::string_view last_key;
  std::uint64_t size_bytes = 0;
  std::uint64_t entry_count = 0;  // 0 if it is unknown how many lie in the range.
};

struct ReadPlan {
  KeyRange covered;
  std::vector<std::string> cut_keys;  // Ascending.
};

// Returns the size that counts against ReadOptions::max_bytes. It exceeds `encoded_bytes` for
// extremely compressible data, in order to bound the memory that decoding takes.
std::uint64_t GetPlannedBytes(std::uint64_t encoded_bytes, std::uint64_t raw_bytes);

// Returns an extent for each block of `sources` that overlaps its clip and `range`. The keys point
// into `sources`.
std::vector<Extent> ListBlockExtents(std::span<const ReadSource> sources, const KeyRange& range);

// Chooses the covered part of the non-empty `range` and the cut keys of ReadResult.
ReadPlan PlanRead(std::vector<Extent> extents, const KeyRange& range, const ReadOptions& options);

}  // namespace rpstore::storage
