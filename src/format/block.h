#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/commit_time.h"
#include "base/key_range.h"
#include "base/slice.h"
#include "format/block_header.h"
#include "rpstore/status.h"

namespace rpstore {

// One version of a key. A tombstone hides the versions in older runs.
struct Entry {
  std::string_view key;
  std::string_view value;
  bool tombstone = false;
  CommitTime commit_time : kCommitTimeBits = 0;  // Not part of a block: see BlockRun.

  bool operator==(const Entry&) const = default;
};

// Encoded blocks with ascending, disjoint keys. Entries outside `clip` do not belong to the run.
// Blocks are self-contained and identical on disk and on the wire.
struct BlockRun {
  KeyRange clip;
  std::vector<Slice> blocks;
  // Either empty, or one for each block: its format/commit_time_column.h, or an empty slice if all
  // its commit times are 0.
  std::vector<Slice> commit_time_columns;

  Slice GetCommitTimeColumn(std::size_t index) const {
    return commit_time_columns.empty() ? Slice() : commit_time_columns[index];
  }
};

inline std::uint64_t CountBlockBytes(const std::vector<BlockRun>& runs) {
  std::uint64_t size_bytes = 0;
  for (const BlockRun& run : runs) {
    for (const Slice& block : run.blocks) size_bytes += block.size();
  }
  return size_bytes;
}

// Entries in ascending key order, and the buffers that they point into.
struct DecodedEntries {
  std::vector<Entry> entries;
  std::vector<std::shared_ptr<const void>> buffers;
  std::size_t allocated_bytes = 0;  // By AllocateBuffer.

  // Adds an uninitialized buffer to `buffers` and returns it.
  char* AllocateBuffer(std::size_t size_bytes);
};

struct DecodeOptions {
  const KeyRange* range = nullptr;  // If not null, only the entries in it are needed.
  bool skips_values = false;        // If set, values may be left empty.
};

// In both, `entries` must ascend.
std::size_t CountEntriesBelow(std::span<const Entry> entries, std::string_view key);
std::span<const Entry> ClipEntries(std::span<const Entry> entries, const KeyRange& range);

// Verifies and decodes one block. Returns kCorruption for any malformed input. Thread-safe.
Result<DecodedEntries> DecodeBlock(const Slice& block, const DecodeOptions& options = {});
// Appends the entries of the block whose `header` came from VerifyBlock to `output`, and returns
// those in options.range. The others may lack their values. After an error the contents of `output`
// are unspecified.
Result<std::span<const Entry>> DecodeVerifiedBlock(const BlockHeader& header, DecodeOptions options,
                                                   DecodedEntries& output);

// Returns the newest version of each key of `range` in `runs` (newest first), without tombstones.
// Thread-safe.
Result<DecodedEntries> DecodeRuns(const std::vector<BlockRun>& runs, const KeyRange& range);

}  // namespace rpstore
