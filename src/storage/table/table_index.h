#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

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
  std::string_view filter() const { return filter_; }
  std::size_t size_bytes() const { return bytes_.size(); }

 private:
  TableIndexRow GetRow(std::size_t index) const;

  std::string_view filter_;
  std::string_view rows_;
  std::string_view keys_;
  Slice bytes_;
};

class TableIndexBuilder {
 public:
  void AddBlock(const BlockHeader& header, std::size_t encoded_bytes);
  Slice Serialize(std::string_view filter, std::uint64_t checksum_seed) const;

 private:
  std::vector<TableIndexRow> rows_;
  std::string keys_;
};

}  // namespace rpstore::storage
