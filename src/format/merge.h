#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/block.h"
#include "format/block_header.h"

namespace rpstore {

// Returns the entry of ascending `entries` that has `key`, or nullptr.
const Entry* FindEntry(std::span<const Entry> entries, std::string_view key);

// Yields the newest version of each key of a range, tombstones included, in ascending order. It
// decodes each block, and its commit times if the run has them, when the merge reaches it, and
// verifies all blocks.
class RunMerger {
 public:
  // Consecutive entries of the result that come from one block.
  struct Batch {
    std::span<const Entry> entries;  // Empty at the end. The span is valid until the next call.
    // If not null, `entries` are all entries of this block, and their values are not decoded.
    const Slice* whole_block = nullptr;
  };

  // `runs` (newest first) must outlive the merger. With `yields_whole_blocks`, a block that is part
  // of the result as it stands is reported in Batch::whole_block.
  RunMerger(std::span<const BlockRun> runs, const KeyRange& range, bool yields_whole_blocks);

  // Adds the buffers that the entries point into to `output`. Must not be called after an error.
  Result<Batch> TakeBatch(DecodedEntries& output);

 private:
  struct Cursor {
    KeyRange range;
    std::span<const Slice> blocks;  // The current block and its successors.
    // Ends with the commit time columns of `blocks`, unless it is empty.
    std::span<const Slice> commit_time_columns;
    BlockHeader header;  // Of the current block.
    std::vector<Entry> entries;
    std::span<const Entry> remaining;  // Empty until the current block is decoded.
    std::string_view key;              // At most the next key of the run; exact once decoded.
  };

  static bool IsLater(const Cursor* left, const Cursor* right);
  // Adds `cursor` to the heap at the first of its blocks that overlaps its range, if any does.
  Status SeekBlock(Cursor& cursor);
  // Makes the entries of the current block that are in the cursor's range its remaining ones.
  static Status DecodeCurrentBlock(Cursor& cursor, bool skips_values, DecodedEntries& output);
  // Adds `cursor` to the heap at the entry after the next `count` ones.
  Status AdvanceCursor(Cursor& cursor, std::size_t count);
  void PushCursor(Cursor& cursor, std::string_view key);
  bool IsWholeBlock(const Cursor& cursor) const;

  const bool yields_whole_blocks_;
  std::vector<Cursor> cursors_;
  std::vector<Cursor*> heap_;  // The first has the lowest key, and of equal keys the newest run.
  bool started_ = false;
  std::optional<std::string_view> last_key_;
};

}  // namespace rpstore
