#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace rpstore::format {

// Rows are written in whole chunks. Each one overwrites the surplus of the previous one.
inline constexpr std::size_t kChunkBytes = 16;

struct DecodeKernels;

// Writes the next bytes of each row. Every array has one element per row.
struct RowStep {
  enum class Kind : std::uint8_t {
    kMix,        // One chunk that consists of `constants` and `words`.
    kCopyChunk,  // One chunk from text + offsets[row].
    kCopyCell,   // The lengths[row] bytes from text + offsets[row].
  };

  // The `size` bytes of values[row] from `first_byte` on go to `position` of the chunk.
  struct Word {
    const std::uint64_t* values = nullptr;
    std::uint8_t first_byte = 0;
    std::uint8_t size = 0;  // If 0, `values` is readable but unused.
    std::uint8_t position = 0;
  };

  static constexpr std::uint8_t kConstantByte = 0x80;

  // For each byte of the chunk, its index in the two words, or kConstantByte.
  std::array<std::uint8_t, kChunkBytes> byte_indexes{};
  // Zero at the bytes of the words, and beyond the chunk.
  std::array<char, kChunkBytes + sizeof(std::uint64_t)> constants{};
  std::array<Word, 2> words;
  const char* text = nullptr;
  const std::uint64_t* offsets = nullptr;
  // If not null, the row's cursor advances by this after the step.
  const std::uint64_t* lengths = nullptr;
  std::uint32_t output_offset = 0;  // From the row's cursor.
  Kind kind = Kind::kMix;
};

// The lengths of a field's cells, and bounds that all of them obey.
struct CellLengths {
  bool IsFixed() const { return min == max; }

  const std::uint64_t* values = nullptr;  // May be null if the length is fixed and short.
  std::uint64_t min = 0;
  std::uint64_t max = 0;
};

// Compiles a list of fields into the steps that write its rows. Adjacent constants and numbers
// share a step, so the cost of a row follows its length rather than its number of fields. The
// program refers to the arrays that it is given.
class RowProgram {
 public:
  // Longer cells and constants take a loop instead of one step per chunk.
  static constexpr std::size_t kMaxShortBytes = 4 * kChunkBytes;

  // Starts an empty program. It adds the varying lengths of each row to the zeroed `row_lengths`.
  void Reset(std::span<std::uint64_t> row_lengths);

  // Requires at most kMaxShortBytes.
  void AddConstant(std::string_view text);
  // Cells of a fixed length are the last bytes of their `words`, and others the first.
  void AddWords(const std::uint64_t* words, CellLengths lengths);
  void AddCopy(const char* text, const std::uint64_t* offsets, CellLengths lengths);

  // Writes row N at cursors[N], and overwrites the cursors. The rows must ascend in memory, with
  // GetSurplusBytes() after each.
  void WriteRows(std::span<char*> cursors, const DecodeKernels& kernels) const;

  // A row has this many bytes plus its element of `row_lengths`.
  std::size_t fixed_bytes() const { return fixed_bytes_; }
  std::span<const std::uint64_t> row_lengths() const { return row_lengths_; }
  // A lower bound on the length of every row.
  std::size_t min_row_bytes() const { return min_row_bytes_; }
  // The steps overwrite at most this many bytes after the end of a row.
  std::size_t GetSurplusBytes() const { return written_bytes_ - min_row_bytes_; }

 private:
  // Returns a kMix step that has room for `size` further bytes, and a word if `needs_word`.
  RowStep& GetOpenStep(std::size_t size, bool needs_word);
  RowStep& AddStep(RowStep::Kind kind, std::size_t extra_offset);
  // Records that the current field writes up to `size` bytes from its start.
  void RecordWrite(std::size_t size);
  // Moves past the cells that the last step has completed.
  void FinishCells(CellLengths lengths);

  std::vector<RowStep> steps_;
  std::span<std::uint64_t> row_lengths_;
  std::size_t fixed_bytes_ = 0;
  std::size_t min_row_bytes_ = 0;
  std::size_t written_bytes_ = 0;  // By all steps, in a row whose cells are all shortest.
};

}  // namespace rpstore::format
