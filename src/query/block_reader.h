#pragma once

#include <span>
#include <string>
#include <string_view>

#include "format/block.h"
#include "format/column/column_view.h"

namespace rpstore::query {

using format::FieldList;
using format::FieldView;
using format::RowIndex;

// Constant text, and then the cell of `field` unless that is null.
struct TextSegment {
  bool IsKeyCopy() const { return field != nullptr && field->kind == format::FieldKind::kKeyCopy; }

  std::string_view constant;
  FieldView* field = nullptr;

  bool operator==(const TextSegment&) const = default;
};

// Reads keys, values and parts of values from one block at a time. It assembles single rows from
// their columns, and decodes the whole block once many are needed.
class BlockReader {
 public:
  // `header` came from VerifyBlock. Returns false, and sets status(), for a malformed block.
  // Without `uses_columns`, it decodes the block at once.
  bool Open(const BlockHeader& header, bool uses_columns);
  // Not ok once a malformed block was found. Results for that block are unspecified.
  const Status& status() const { return status_; }
  void ReportMalformedBlock();

  const BlockHeader& header() const { return header_; }
  // Without columns there is no view(), and entries() has all entries.
  bool has_columns() const { return has_columns_; }
  format::ColumnView& view() { return view_; }
  std::span<const Entry> entries() const { return decoded_.entries; }

  // These announce that `row_count` keys, records or texts will be read.
  void PrepareKeys(std::size_t row_count);
  void PrepareValues(std::size_t row_count);
  void PrepareText(std::span<const TextSegment> segments, std::size_t row_count);

  // The result is valid until the next call that reads a key.
  std::string_view ReadKey(RowIndex row);
  // `index` counts the rows of `shape`. A result is valid until the next call of either.
  std::string_view ReadValue(FieldList& shape, RowIndex index, std::string_view key);
  // `segments` are part of the values of `shape`. It reads the row's key if they copy from it.
  std::string_view ReadText(const FieldList& shape, std::span<const TextSegment> segments,
                            RowIndex index);

  // The work on all blocks so far, in estimated nanoseconds. Unlike a clock, it is deterministic.
  std::uint64_t cost() const { return cost_; }
  void AddCost(std::uint64_t cost) { cost_ += cost; }

 private:
  enum class Decoded : std::uint8_t { kNothing, kKeys, kEntries };

  void DecodeEntries(Decoded level);

  BlockHeader header_;
  bool has_columns_ = false;
  format::ColumnView view_;
  Decoded decoded_level_ = Decoded::kNothing;
  DecodedEntries decoded_;
  std::string key_buffer_;
  std::string value_buffer_;
  Status status_;
  std::uint64_t cost_ = 0;
};

}  // namespace rpstore::query
