#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "storage/memtable/pinned_memtable.h"
#include "storage/segment/segment_file.h"
#include "storage/table/key_filter.h"
#include "storage/table/table_index.h"

namespace rpstore::storage {

// Tables are cut at about this size, which is the granularity of index caching and of reuse by
// reference in compaction.
inline constexpr std::uint64_t kTableRawBytes = std::uint64_t{4} << 20;
// Converts between raw and encoded sizes where only one is known. It affects no result.
inline constexpr std::uint64_t kTypicalCompressionRatio = 4;

// A table in a segment file: `data_bytes` of blocks and then of their commit time columns, followed
// by `index_bytes` of index.
struct TableLocation {
  std::shared_ptr<const SegmentFile> file;
  std::uint64_t offset = 0;
  std::uint32_t data_bytes = 0;
  std::uint32_t index_bytes = 0;

  std::uint64_t GetChecksumSeed() const { return file->id() + offset; }
};

// The half-open interval [begin, end) of block indexes.
struct BlockInterval {
  std::size_t begin = 0;
  std::size_t end = 0;

  bool empty() const { return begin >= end; }
};

// Access to the blocks of a table, in one of three forms: memtable leaves, each of which stands for
// one block; encoded blocks in memory; or blocks in a file. Immutable and thread-safe, except that
// the first access to leaves must be made on the event loop.
class TableContents {
 public:
  explicit TableContents(PinnedMemtable memtable)
      : memtable_(std::make_unique<PinnedMemtable>(std::move(memtable))) {}
  TableContents(TableIndex index, std::vector<Slice> blocks, std::vector<Slice> commit_time_columns)
      : index_(std::move(index)),
        blocks_(std::move(blocks)),
        commit_time_columns_(std::move(commit_time_columns)) {}
  TableContents(TableIndex index, TableLocation location)
      : index_(std::move(index)), location_(std::move(location)) {}

  // Reads and verifies the index at `location`.
  static Result<std::shared_ptr<const TableContents>> Load(const TableLocation& location,
                                                           IoMode mode);

  std::size_t block_count() const { return has_leaves() ? leaves().size() : index_.block_count(); }
  // For a leaf, `encoded_bytes` is an estimate.
  BlockInfo GetBlock(std::size_t index) const;
  // Returns an upper bound of the commit times in a block, tombstones included.
  CommitTime GetMaxCommitTime(std::size_t index) const {
    return has_leaves() ? leaves()[index]->max_commit_time() : index_.GetBlockTimes(index).max_time;
  }
  // Returns the first block whose last key is at least `key`, or block_count().
  std::size_t FindBlock(std::string_view key) const;
  BlockInterval FindOverlappingBlocks(const KeyRange& range) const;
  std::vector<BlockInfo> ListOverlappingBlocks(const KeyRange& range) const;
  // Returns the smallest range that contains every key.
  KeyRange GetBounds() const;
  // A block that lies partly in `range` counts half. The result is 0 only if no entry is in
  // `range`.
  std::uint64_t EstimateRawBytes(const KeyRange& range) const;
  // Returns the blocks without verifying them. Requires !has_leaves() and a non-empty `interval`.
  Result<std::vector<Slice>> ReadBlocks(BlockInterval interval, IoMode mode) const;
  // Likewise returns one commit time column for each block.
  Result<std::vector<Slice>> ReadCommitTimeColumns(BlockInterval interval, IoMode mode) const;
  // Lets the disk work on a later ReadBlocks, if the table is in a file. It may block.
  void StartReadingBlocks(BlockInterval interval) const;

  // Returns a Bloom filter that matches every key of the table. Confined to the event loop.
  std::string_view GetFilter() const {
    return has_leaves() ? memtable_->arena().GetFilter() : index_.filter();
  }

  bool has_leaves() const { return memtable_ != nullptr; }
  // Both require has_leaves().
  const PinnedMemtable& memtable() const { return *memtable_; }
  const PinnedLeaves& leaves() const { return memtable_->GetCompleteLeaves(); }
  const TableIndex& index() const { return index_; }

 private:
  std::uint32_t CountEncodedBytes(BlockInterval interval) const;

  std::unique_ptr<const PinnedMemtable> memtable_;
  TableIndex index_;
  std::vector<Slice> blocks_;
  std::vector<Slice> commit_time_columns_;
  TableLocation location_;
};

// The part of a table that a read or a compaction uses.
struct ReadSource {
  KeyRange clip;
  std::shared_ptr<const TableContents> contents;  // If null, it is loaded from `location`.
  TableLocation location;
  KeyFilter filter;
};

// Loads the missing contents of `sources`, and stops at the first failure.
Status LoadSources(std::span<ReadSource> sources, IoMode mode);

}  // namespace rpstore::storage
