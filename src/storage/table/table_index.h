#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/commit_time.h"
#include "base/key_range.h"
#include "base/slice.h"
#include "format/block_header.h"

namespace rpstore::storage {

struct BlockInfo {
  bool IsInside(const KeyRange& range) const {
    return range.low <= first_key && last_key < range.high;
  }

  std::string_view first_key;
  std::string_view last_key;
  std::uint32_t entry_count = 0;
  std::uint32_t raw_bytes = 0;
  std::uint32_t offset = 0;  // From the start of the table.
  std::uint32_t encoded_bytes = 0;
};

// The commit times of one block.
struct BlockTimes {
  CommitTime max_time = 0;          // Includes tombstones.
  std::uint32_t column_offset = 0;  // From the end of the table's last block.
  std::uint32_t column_bytes = 0;
};

// The fixed-width description of one block. Each offset is where the next block's field starts.
struct TableIndexRow {
  std::uint32_t end_offset = 0;
  std::uint32_t entry_count = 0;
  std::uint32_t raw_bytes = 0;
  std::uint32_t first_key_end = 0;
  std::uint32_t last_key_end = 0;
};

// The block index and the key filter of one table, used directly in their serialized form.
// Immutable and thread-safe.
class TableIndex {
 public:
  // `checksum_seed` identifies the table's location, so that a misplaced index fails too.
  static Result<TableIndex> Parse(Slice bytes, std::uint64_t checksum_seed);

  std::size_t block_count() const { return rows_.size() / sizeof(TableIndexRow); }
  BlockInfo GetBlock(std::size_t index) const;
  // False if every commit time of the table is 0.
  bool has_commit_times() const { return !time_rows_.empty(); }
  BlockTimes GetBlockTimes(std::size_t index) const;
  std::string_view filter() const { return filter_; }
  std::size_t size_bytes() const { return bytes_.size(); }

 private:
  TableIndexRow GetRow(std::size_t index) const;

  std::string_view filter_;
  std::string_view rows_;
  std::string_view keys_;
  std::string_view time_rows_;
  Slice bytes_;
};

class TableIndexBuilder {
 public:
  // `column_bytes` is the size of the block's commit time column.
  void AddBlock(const BlockHeader& header, std::size_t encoded_bytes, std::size_t column_bytes = 0,
                CommitTime max_commit_time = 0);
  Slice Serialize(std::string_view filter, std::uint64_t checksum_seed) const;

 private:
  std::vector<TableIndexRow> rows_;
  std::string keys_;
  std::string time_rows_;
  std::uint32_t column_bytes_ = 0;
};

}  // namespace rpstore::storage
