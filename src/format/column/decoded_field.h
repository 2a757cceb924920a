#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "format/column/column_layout.h"

namespace rpstore::format {

// Cells are copied in whole chunks, so this many accessible bytes must follow every source and
// every output row.
inline constexpr std::size_t kCopyChunkBytes = 16;

// One field of some rows, unpacked and validated but not yet written to the rows.
struct DecodedField {
  // Returns the length of the varying part of `row`.
  std::size_t GetLength(std::size_t row) const { return lengths[row & length_mask]; }
  // Returns the length of the prefix, plus that of the varying part if all rows have the same.
  std::size_t GetFixedBytes() const { return prefix.size() + (length_mask == 0 ? lengths[0] : 0); }

  FieldKind kind = FieldKind::kEnd;
  std::string_view prefix;
  // Per row: the number for kNumber, and otherwise an offset into `text` or into the row's key.
  const std::uint64_t* values = nullptr;
  const char* text = nullptr;
  const std::uint64_t* lengths = nullptr;
  std::size_t length_mask = 0;  // 0 if all rows have lengths[0], otherwise all ones.
  std::size_t max_digits = 0;
};

// Appends `fields` to each row at its cursor, and overwrites the cursors. `keys` are the rows'
// keys. It works field by field, so that each loop has one job and no unpredictable branch.
void AppendFields(std::span<const DecodedField> fields, std::span<const std::string_view> keys,
                  std::span<char*> cursors);

}  // namespace rpstore::format
