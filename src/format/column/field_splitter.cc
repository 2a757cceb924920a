#include "format/column/field_splitter.h"

#include <algorithm>
#include <vector>

#include <absl/strings/ascii.h>

#include "format/byte_coding.h"
#include "format/column/decimal.h"
#include "format/column/encode_kernels.h"

namespace rpstore::format {
namespace {

using MutableCells = std::span<std::string_view>;

// These separate the fields of JSON, CSV and similar formats. Other punctuation also occurs inside
// fields, so it is tried only when none of these is left.
constexpr std::string_view kFieldDelimiters = ",;|\"\t\n";
constexpr std::size_t kMaxDelimiterAttempts = 3;
constexpr int kMaxDepth = 4;
// Cells that repeat this often are not split further. Other cells take a dictionary if it saves
// anything, but only when they cannot be split.
constexpr std::size_t kPreferredDictionaryRatio = 16;
constexpr std::size_t kFallbackDictionaryRatio = 2;
constexpr std::size_t kMaxPreferredDictionaryCellBytes = 48;

// Distinguishes hexadecimal and similar codes from a number with a label or a unit.
bool InterleavesDigits(std::string_view cell) {
  std::size_t transition_count = 0;
  for (std::size_t index = 1; index < cell.size() && transition_count <= 2; ++index) {
    if (absl::ascii_isdigit(cell[index]) != absl::ascii_isdigit(cell[index - 1]))
      ++transition_count;
  }
  return transition_count > 2;
}

// The least and greatest byte at each of the first offsets of some cells. One vectorized pass over
// the cells reveals all the fields that have the same offset and size in every cell.
class ByteProfile {
 public:
  explicit ByteProfile(Cells cells)
      : bounds_(GetEncodeKernels().find_byte_bounds(cells)),
        size_(std::min(bounds_.min_size, kCellPaddingBytes)) {}

  // Returns how many bytes from `offset` on are the same in all cells.
  std::size_t MeasureConstant(std::size_t offset) const {
    return CountWhile(offset, [this](std::size_t index) { return IsConstant(index); });
  }

  // Returns the size of the number that every cell has at `offset`, or 0.
  std::size_t MeasureNumber(std::size_t offset) const {
    const std::size_t size = CountWhile(offset, [this](std::size_t index) {
      return bounds_.least[index] >= '0' && bounds_.greatest[index] <= '9';
    });
    const std::size_t end = offset + size;
    const bool is_terminated = end == size_ ? size_ == bounds_.max_size : IsConstant(end);
    return is_terminated && size <= kMaxNumberDigits ? size : 0;
  }

  // Returns the distance from `offset` to a field delimiter at the same offset in all cells, or 0.
  std::size_t MeasureDelimited(std::size_t offset, std::string_view first_cell) const {
    const std::size_t end = first_cell.substr(0, size_).find_first_of(kFieldDelimiters, offset);
    return end < size_ && IsConstant(end) ? end - offset : 0;
  }

 private:
  bool IsConstant(std::size_t offset) const {
    return bounds_.least[offset] == bounds_.greatest[offset];
  }

  template <typename Predicate>
  std::size_t CountWhile(std::size_t offset, Predicate predicate) const {
    std::size_t end = offset;
    while (end < size_ && predicate(end)) ++end;
    return end - offset;
  }

  const ByteBounds bounds_;
  const std::size_t size_;  // The profile is valid below this offset.
};

// Each Try method either writes fields for a prefix of every cell, removes those prefixes and
// returns true, or changes nothing.
class FieldSplitter {
 public:
  FieldSplitter(std::size_t row_count, Cells keys, FieldWriter& writer)
      : keys_(keys), writer_(writer), row_count_(row_count), heads_(row_count * kMaxDepth) {}

  void WriteCells(MutableCells cells, int depth) {
    while (RemoveCommonPrefix(cells)) {
      if (writer_.TryWriteKeyCopy(cells, keys_)) return;
      if (cells.front().size() <= kMaxPreferredDictionaryCellBytes &&
          writer_.TryWriteDictionary(cells, kPreferredDictionaryRatio)) {
        return;
      }
      if (MaySplit(depth) &&
          (TryAlignedFields(cells, depth) || TryNumberBeforePunctuation(cells, depth) ||
           TryDelimiters(cells, depth) || TryDigitBoundary(cells, depth))) {
        continue;
      }
      return WriteUnsplitCells(cells);
    }
  }

 private:
  // Every level of the recursion may need one more field, and so does kEnd.
  bool MaySplit(int depth) const {
    return depth < kMaxDepth && writer_.field_count() + kMaxDepth + 2 < kMaxFields;
  }

  MutableCells GetHeads(int depth) {
    return MutableCells(heads_).subspan(depth * row_count_, row_count_);
  }

  static void RemoveHeads(MutableCells cells, Cells heads) {
    for (std::size_t row = 0; row < cells.size(); ++row)
      cells[row].remove_prefix(heads[row].size());
  }

  // Returns whether any bytes remain.
  bool RemoveCommonPrefix(MutableCells cells) {
    std::size_t length = kCellPaddingBytes;
    while (length == kCellPaddingBytes && GetCommonPrefixLength(cells.front(), cells.back()) > 0) {
      length = ByteProfile(cells).MeasureConstant(0);
      writer_.AddPrefix(cells.front().substr(0, length));
      for (std::string_view& cell : cells) cell.remove_prefix(length);
    }
    return std::any_of(cells.begin(), cells.end(), [](auto cell) { return !cell.empty(); });
  }

  // A shortcut for consecutive fields of fixed size: it saves several passes over the cells each.
  bool TryAlignedFields(MutableCells cells, int depth) {
    const ByteProfile profile(cells);
    const MutableCells heads = GetHeads(depth);
    std::size_t offset = 0;
    while (MaySplit(depth)) {
      const std::size_t digit_count = profile.MeasureNumber(offset);
      const std::size_t size =
          digit_count > 0 ? digit_count : profile.MeasureDelimited(offset, cells.front());
      if (size == 0) break;
      for (std::size_t row = 0; row < cells.size(); ++row) {
        heads[row] = {cells[row].data() + offset, size};
      }
      if (digit_count == 0) {
        WriteCells(heads, depth + 1);
      } else if (!TryRepeatedNumbers(heads)) {
        writer_.WriteFixedWidthNumber(heads);
      }
      offset += size;
      const std::size_t constant_size = profile.MeasureConstant(offset);
      writer_.AddPrefix(cells.front().substr(offset, constant_size));
      offset += constant_size;
    }
    if (offset == 0) return false;
    for (std::string_view& cell : cells) cell.remove_prefix(offset);
    return true;
  }

  bool TryRepeatedNumbers(Cells numbers) {
    const bool is_long = numbers.front().size() > 2;
    return writer_.TryWriteKeyCopy(numbers, keys_) ||
           (is_long && writer_.TryWriteDictionary(numbers, kPreferredDictionaryRatio));
  }

  bool TryDelimiters(MutableCells cells, int depth) {
    const std::string_view first = cells.front();
    const std::size_t position = first.find_first_of(kFieldDelimiters);
    if (position != std::string_view::npos && TryDelimiter(cells, first[position], depth)) {
      return true;
    }
    std::size_t attempt_count = 0;
    for (const char byte : first) {
      if (byte != ' ' && !absl::ascii_ispunct(byte)) continue;
      if (TryDelimiter(cells, byte, depth)) return true;
      if (++attempt_count == kMaxDelimiterAttempts) break;
    }
    return false;
  }

  bool TryDelimiter(MutableCells cells, char delimiter, int depth) {
    const MutableCells heads = GetHeads(depth);
    for (std::size_t row = 0; row < cells.size(); ++row) {
      const std::size_t length = cells[row].find(delimiter);
      if (length == std::string_view::npos) return false;
      heads[row] = {cells[row].data(), length};
    }
    RemoveHeads(cells, heads);
    WriteCells(heads, depth + 1);
    return true;
  }

  // A shortcut for the most common field: it saves the search for the delimiter.
  bool TryNumberBeforePunctuation(MutableCells cells, int depth) {
    const std::string_view first = cells.front();
    const auto* const end = std::find_if_not(first.begin(), first.end(), absl::ascii_isdigit);
    return end != first.end() && !absl::ascii_isalpha(*end) && TryNumber(cells, depth);
  }

  bool TryNumber(MutableCells cells, int depth) {
    const MutableCells heads = GetHeads(depth);
    for (std::size_t row = 0; row < cells.size(); ++row) {
      const char* const text = cells[row].data();
      std::size_t length = CountLeadingDigits(LoadInteger<std::uint64_t>(text));
      if (length == 8) length += CountLeadingDigits(LoadInteger<std::uint64_t>(text + 8));
      heads[row] = {text, std::min(length, cells[row].size())};
      if (heads[row].empty()) return false;
    }
    RemoveHeads(cells, heads);
    if (!TryRepeatedNumbers(heads) && !writer_.TryWriteNumber(heads)) WriteUnsplitCells(heads);
    return true;
  }

  bool TryDigitBoundary(MutableCells cells, int depth) {
    const Cells sample = cells.first(kMinColumnRows);
    return std::none_of(sample.begin(), sample.end(), InterleavesDigits) &&
           (TryNumber(cells, depth) || TryLabelBeforeNumber(cells, depth));
  }

  // Handles signs, and codes such as "DE123" and "FR456".
  bool TryLabelBeforeNumber(MutableCells cells, int depth) {
    const MutableCells heads = GetHeads(depth);
    for (std::size_t row = 0; row < cells.size(); ++row) {
      const std::string_view cell = cells[row];
      heads[row] = {cell.begin(), std::find_if(cell.begin(), cell.end(), absl::ascii_isdigit)};
      if (heads[row].size() == cell.size()) return false;
    }
    if (!writer_.TryWriteDictionary(heads, 2 * kFallbackDictionaryRatio) &&
        !writer_.TryWriteSymbols(heads)) {
      return false;
    }
    RemoveHeads(cells, heads);
    return true;
  }

  void WriteUnsplitCells(Cells cells) {
    if (!writer_.TryWriteDictionary(cells, kFallbackDictionaryRatio) &&
        !writer_.TryWriteSymbols(cells)) {
      writer_.WriteText(cells);
    }
  }

  const Cells keys_;
  FieldWriter& writer_;
  const std::size_t row_count_;
  std::vector<std::string_view> heads_;  // For each depth, the part of each cell before a split.
};

}  // namespace

void WriteFields(std::span<std::string_view> rows, Cells keys, FieldWriter& writer) {
  if (rows.size() < kMinColumnRows) {
    writer.WriteText(rows);
  } else {
    FieldSplitter(rows.size(), keys, writer).WriteCells(rows, /*depth=*/0);
  }
  writer.WriteEnd();
}

}  // namespace rpstore::format
