#pragma once

#include <span>

#include "format/block.h"
#include "format/block_builder.h"

// The commit times of one block's entries. They lie beside the block, because clients decode blocks
// and ordinary scans need no times. An empty column means that all are 0. A column's checksum also
// binds it to its block. See docs/reference/disk-format.md. All functions are thread-safe.
namespace rpstore {

// `block` is the encoding of `entries`.
Slice EncodeCommitTimes(const Slice& block, std::span<const Entry> entries);
// Returns the column that gives `time` to every entry of `block`, whose header must be valid.
Slice EncodeConstantCommitTimes(const Slice& block, CommitTime time);

// Sets the commit times of `entries`, which are all entries of `block` and have none yet. Returns
// kCorruption if `column` is malformed or belongs to another block.
Status DecodeCommitTimes(const Slice& block, const Slice& column, std::span<Entry> entries);
// Verifies `column` likewise, and returns an upper bound of its times.
Result<CommitTime> VerifyCommitTimes(const Slice& block, const Slice& column);

// Like DecodeBlock, and with the commit times of `column`.
Result<DecodedEntries> DecodeBlockWithTimes(const Slice& block, const Slice& column,
                                            const DecodeOptions& options = {});
// Like EncodeBlocks, and with the commit times of `entries`.
BlockRun EncodeRunWithTimes(KeyRange clip, std::span<const Entry> entries,
                            const BlockOptions& options = {});

// Removes the empty slices from the blocks of `run`, and their columns.
void RemoveEmptyBlocks(BlockRun& run);

}  // namespace rpstore
