#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "format/column/column_layout.h"
#include "format/column/integer_column.h"
#include "format/column/payload_sections.h"

namespace rpstore::format {

using RowIndex = std::uint16_t;

// One field of a block, still packed. Its cells are numbered within its list. Members that its
// kind does not use are unspecified.
struct FieldView {
  // Returns an entry of a kDictionary, or a cell of a kText.
  std::string_view GetString(std::size_t index) const {
    return {text.data() + offsets[index], offsets[index + 1] - offsets[index]};
  }

  FieldKind kind = FieldKind::kEnd;
  std::string_view prefix;
  std::string_view encoded;  // Its part of the columns, after the kind and the prefix's length.
  std::string_view text;     // Its part of the strings: the dictionary, the alphabet or the cells.
  PackedIntegers values;     // The indexes, the numbers, or the offsets into the keys.
  PackedIntegers lengths;    // Of the strings in `text`, or of the key copies.
  const std::uint64_t* offsets = nullptr;  // Of the strings in `text`, and its end.
  const char* packed_symbols = nullptr;
  // Bounds on the size of a cell. Numbers are padded to the lower one.
  std::size_t min_bytes = 0;
  std::size_t max_bytes = 0;
};

// The fields of a block's keys, or of the values of one shape.
struct FieldList {
  std::span<const RowIndex> rows;  // For each cell index, its row in the block.
  std::vector<FieldView> fields;   // The last one is kEnd.
  std::size_t max_row_bytes = 0;
};

// Gives access to single columns and cells of a kColumns block, without decoding the rest. It is
// safe on untrusted input, but unlike the decoder does not check the order of the keys.
class ColumnView {
 public:
  ColumnView();

  // Returns false for malformed input. Invalidates all earlier results.
  bool Open(const BlockHeader& header);

  FieldList& keys() { return keys_; }
  // All shapes but that of the tombstones. Only those with rows have valid fields.
  std::span<FieldList> value_shapes() { return std::span(shapes_).subspan(kTombstoneShape + 1); }
  std::size_t string_bytes() const { return string_bytes_; }
  // The encoded shape indexes of all rows.
  std::string_view encoded_shapes() const { return encoded_shapes_; }

  // `column` belongs to this block. The result is cached in it.
  std::span<const std::uint64_t> UnpackIntegers(PackedIntegers& column);
  std::uint64_t GetInteger(PackedIntegers& column, std::size_t index) {
    return column.has_deltas ? UnpackIntegers(column)[index] : column.GetOffsetValue(index);
  }
  // Writes at most field.max_bytes, and returns their end. Only a kKeyCopy uses the row's `key`.
  char* WriteCell(FieldView& field, std::size_t index, std::string_view key, char* output);
  // Writes at most list.max_row_bytes, and returns their end.
  char* WriteRow(FieldList& list, std::size_t index, std::string_view key, char* output);
  // Returns the total size of the `cell_count` cells of `field`, without its prefix.
  std::size_t CountCellBytes(FieldView& field, std::size_t cell_count);

 private:
  template <typename Element>
  std::span<Element> AllocateArray(std::size_t count);
  bool ReadShapes(ByteReader& columns);
  bool ReadFields(ByteReader& columns, ByteReader& strings, FieldList& list);
  bool ReadCells(ByteReader& columns, ByteReader& strings, std::size_t cell_count,
                 FieldView& field);
  bool ReadStrings(ByteReader& columns, ByteReader& strings, std::size_t count, FieldView& field);

  const std::unique_ptr<std::byte[]> scratch_;
  std::optional<ScratchArena> memory_;
  std::size_t raw_bytes_ = 0;
  std::size_t string_bytes_ = 0;
  FieldList keys_;
  std::array<FieldList, kMaxShapes> shapes_;
  std::string_view encoded_shapes_;
};

// Writes the cell of the kNumber `field` that has `value`, and returns its end.
char* WriteNumberCell(const FieldView& field, std::uint64_t value, char* output);

// Returns the number of bits of each code of the kSymbols `field`.
inline unsigned GetSymbolBits(const FieldView& field) {
  return std::bit_width(field.text.size() - 1);
}

}  // namespace rpstore::format
