#pragma once

#include <span>
#include <vector>

#include "format/block.h"

namespace rpstore {

// Returns the entry of ascending `entries` that has `key`, or nullptr.
const Entry* FindEntry(std::span<const Entry> entries, std::string_view key);

// Merges `older` into `newer`, buffers included. For equal keys the entry of `newer` is kept.
void MergeOlderEntries(DecodedEntries& newer, DecodedEntries older);

// Like DecodeRuns, but keeps tombstones. Thread-safe.
Result<DecodedEntries> MergeRuns(std::span<const BlockRun> runs, const KeyRange& range);

void RemoveTombstones(std::vector<Entry>& entries);

}  // namespace rpstore
