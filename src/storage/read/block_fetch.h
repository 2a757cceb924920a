#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "storage/table/table_contents.h"

namespace rpstore::storage {

// Records that are encoded for one reply repay compression only from this raw size.
inline constexpr std::size_t kMinCompressedBytes = std::size_t{4} << 10;

// Collects the encoded blocks of several sources that overlap a range: it reads stored blocks and
// encodes memtable leaves. If a source has leaves, only Fetch may be called off the event loop.
class BlockFetch {
 public:
  // The contents of `sources` (newest first) must be loaded.
  BlockFetch(std::span<const ReadSource> sources, const KeyRange& range,
             bool includes_commit_times = false);

  // For blocks that are decoded at once, by the same process.
  void DisableLeafCompression() { leaf_codec_ = BlockCodec::kNone; }
  // Fetches the blocks that are still missing. With kCachedOnly it returns kUnavailable if that
  // would wait for the disk or take too long for the event loop.
  Status Fetch(IoMode mode);
  // Returns the runs, newest first, after a successful Fetch. The filter of each is that of its
  // source, intersected with `filter`. Leaves keep their encoded blocks for later scans.
  UnfilteredRuns TakeRuns(const KeyFilter& filter);

  // The raw bytes of all blocks, and of those that lie entirely in the range.
  std::uint64_t raw_bytes() const { return raw_bytes_; }
  std::uint64_t inner_raw_bytes() const { return inner_raw_bytes_; }
  // The raw bytes of the blocks that a large value has taken far beyond the usual size.
  std::uint64_t large_block_bytes() const { return large_block_bytes_; }

 private:
  struct Part {
    std::shared_ptr<const TableContents> contents;
    KeyFilter filter;
    BlockInterval interval;
    BlockRun run;  // Has an empty slice for each leaf that is not encoded yet.
    // The ascending records that override the reused blocks of leaves, and their encoding.
    std::vector<const ArenaRecord*> newer_records;
    std::vector<Slice> newer_blocks;
    std::vector<std::size_t> encoded_leaf_indexes;  // The leaves that this fetch encoded whole.
    bool is_fetched = false;
  };

  void AddLeaf(const MemtableLeaf& leaf, Part& part);
  void EncodeLeaves(Part& part) const;
  Status ReadStoredBlocks(Part& part, IoMode mode) const;

  std::vector<Part> parts_;
  bool includes_commit_times_;
  BlockCodec leaf_codec_ = kStoredCodec;
  std::uint64_t raw_bytes_ = 0;
  std::uint64_t inner_raw_bytes_ = 0;
  std::uint64_t large_block_bytes_ = 0;
  std::uint64_t unencoded_bytes_ = 0;
};

}  // namespace rpstore::storage
