#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/column/column_layout.h"

namespace rpstore::format {

// The encoder loads whole words, so this many readable bytes must follow every cell.
inline constexpr std::size_t kCellPaddingBytes = 64;

// One substring of each row.
using Cells = std::span<const std::string_view>;

// Serializes fields. Each TryWrite method writes `cells` as one field and returns true, or writes
// nothing if its encoding does not suit them.
class FieldWriter {
 public:
  explicit FieldWriter(std::size_t raw_bytes);
  // Starts the next block, and keeps the buffers.
  void Reset(std::size_t raw_bytes);

  // Extends the constant prefix of the next field.
  void AddPrefix(std::string_view bytes);

  // Succeeds if there are at least `min_ratio` times as many cells as distinct ones.
  bool TryWriteDictionary(Cells cells, std::size_t min_ratio);
  // Every cell must have 1 to kMaxNumberDigits digits and nothing else.
  bool TryWriteNumber(Cells cells);
  // Like TryWriteNumber, for cells of equal size.
  void WriteFixedWidthNumber(Cells cells);
  bool TryWriteSymbols(Cells cells);
  bool TryWriteKeyCopy(Cells cells, Cells keys);
  void WriteText(Cells cells);
  void WriteEnd();
  void WriteShapes(std::span<const std::uint8_t> shape_indexes);
  // These copy the encoded cells of a field, without its prefix, and shapes from another block.
  void CopyField(FieldKind kind, std::string_view columns, std::string_view strings);
  void CopyShapes(std::string_view columns) { columns_.append(columns); }

  // Counts the fields since the last WriteEnd.
  std::size_t field_count() const { return field_count_; }
  std::string FinishPayload() const;

 private:
  void StartField(FieldKind kind);
  // Writes `integers_` as a kNumber field.
  void WriteNumbers(std::size_t min_digits, std::size_t max_digits);
  void WriteLengths(Cells cells);
  void WriteStrings(Cells cells);

  std::size_t raw_bytes_;
  std::string columns_;
  std::string strings_;  // Prefixes, dictionaries, alphabets and text, in field order.
  std::size_t prefix_bytes_ = 0;
  std::size_t field_count_ = 0;
  std::vector<std::uint64_t> integers_;  // Scratch space for one column.
};

}  // namespace rpstore::format
