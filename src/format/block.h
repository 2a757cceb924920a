#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "base/slice.h"
#include "rpstore/status.h"

namespace rpstore {

// One version of a key. A tombstone hides the versions in older runs.
struct Entry {
  std::string_view key;
  std::string_view value;
  bool tombstone = false;

  bool operator==(const Entry&) const = default;
};

// Encoded blocks with ascending, disjoint keys. Entries outside `clip` do not belong to the run.
// Blocks are self-contained and identical on disk and on the wire.
struct BlockRun {
  KeyRange clip;
  std::vector<Slice> blocks;
};

// Entries in ascending key order, and the buffers that they point into.
struct DecodedEntries {
  std::vector<Entry> entries;
  std::vector<std::shared_ptr<const void>> buffers;

  // Adds an uninitialized buffer to `buffers` and returns it.
  char* AllocateBuffer(std::size_t size_bytes);
};

// Verifies and decodes one block. Returns kCorruption for any malformed input. Thread-safe.
Result<DecodedEntries> DecodeBlock(const Slice& block);
// Like DecodeBlock, for a block whose keys follow those of `output`. After an error the contents
// of `output` are unspecified.
Status AppendDecodedBlock(const Slice& block, DecodedEntries& output);

// Returns the newest version of each key of `range` in `runs` (newest first), without tombstones.
// Thread-safe.
Result<DecodedEntries> DecodeRuns(const std::vector<BlockRun>& runs, const KeyRange& range);

}  // namespace rpstore
