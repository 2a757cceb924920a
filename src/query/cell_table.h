#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer_pool.h"
#include "rpstore/key_codec.h"

namespace rpstore::query {

enum class CellType : std::uint8_t {
  kMissing,
  // The text of these six is that of a JsonValue, so it is UTF-8.
  kNull,
  kBoolean,
  kNumber,
  kPlainString,  // Needs no escape in JSON.
  kContainer,
  kString,
  kBytes,  // A key, a part of one or a whole value.
  kTime,   // The text is in UTC. CellTable::GetTime has the value.
};

class Cell {
 public:
  Cell() = default;
  Cell(CellType type, std::string_view text)
      : data_(text.data()), size_and_type_(text.size() << 8 | static_cast<std::size_t>(type)) {}

  CellType type() const { return static_cast<CellType>(size_and_type_ & 0xff); }
  std::string_view text() const { return {data_, size_and_type_ >> 8}; }
  bool IsNull() const { return type() <= CellType::kNull; }

 private:
  const char* data_ = nullptr;
  std::size_t size_and_type_ = 0;  // One word, so that a cell is two stores.
};

// Some rows of a result, before they get an output format. The cells point into their records.
class CellTable {
 public:
  CellTable() = default;
  // The cells of a copy would point into the texts of the original.
  CellTable(CellTable&&) = default;
  CellTable& operator=(CellTable&&) = default;

  // Makes every cell missing. `first_row` is the number of earlier rows in the result.
  void Reset(std::size_t column_count, std::size_t row_count, std::size_t first_row) {
    const std::size_t cell_count = column_count * row_count;
    if (cell_count > capacity_) {
      capacity_ = cell_count;
      buffer_ = AllocatePooledBuffer(cell_count * sizeof(Cell));
      cells_ = reinterpret_cast<Cell*>(buffer_.get());
    }
    if (cell_count > 0) std::memset(buffer_.get(), 0, cell_count * sizeof(Cell));
    column_count_ = column_count;
    row_count_ = row_count;
    times_.resize(row_count);
    first_row_ = first_row;
    texts_.clear();
  }

  std::size_t column_count() const { return column_count_; }
  std::size_t row_count() const { return row_count_; }
  std::size_t first_row() const { return first_row_; }

  std::span<const Cell> GetColumn(std::size_t column) const {
    return {cells_ + column * row_count(), row_count()};
  }
  // Returns whether some cell of the column is not missing.
  bool HasCell(std::size_t column) const {
    return std::ranges::any_of(GetColumn(column),
                               [](const Cell& cell) { return cell.type() != CellType::kMissing; });
  }
  const Cell& GetCell(std::size_t column, std::size_t row) const { return GetColumn(column)[row]; }
  Cell& GetCell(std::size_t column, std::size_t row) { return cells_[column * row_count() + row]; }
  // The value of the row's kTime cell.
  Timestamp GetTime(std::size_t row) const { return times_[row]; }
  void SetTime(std::size_t row, Timestamp time) { times_[row] = time; }
  // Returns a copy of `text` that is valid until Reset.
  std::string_view StoreText(std::string_view text) { return texts_.emplace_back(text); }

 private:
  std::shared_ptr<char[]> buffer_;
  Cell* cells_ = nullptr;  // Column by column.
  std::size_t capacity_ = 0;
  std::size_t column_count_ = 0;
  std::size_t row_count_ = 0;
  std::size_t first_row_ = 0;
  std::vector<Timestamp> times_;
  std::deque<std::string> texts_;
};

// Returns the end of the copy. For the length of a typical cell, a call of memcpy costs more than
// the copy.
[[gnu::always_inline]] inline char* CopyText(std::string_view text, char* output) {
  const std::size_t size = text.size();
  const auto copy_both_ends = [&](std::size_t width) {
    std::memcpy(output, text.data(), width);
    std::memcpy(output + size - width, text.data() + size - width, width);
  };
  if (size > 32) {
    std::memcpy(output, text.data(), size);
  } else if (size >= 16) {
    copy_both_ends(16);
  } else if (size >= 8) {
    copy_both_ends(8);
  } else if (size >= 4) {
    copy_both_ends(4);
  } else if (size > 0) {
    copy_both_ends(1);
    output[size / 2] = text[size / 2];
  }
  return output + size;
}

}  // namespace rpstore::query
