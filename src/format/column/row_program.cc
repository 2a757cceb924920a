#include "format/column/row_program.h"

#include <algorithm>
#include <cstring>

#include "base/prefetch.h"
#include "format/column/decode_kernels.h"

namespace rpstore::format {
namespace {

// Rows are written in tiles that stay in the L1 cache across all steps.
constexpr std::size_t kTileRows = 32;

// The local copies spare the compiler a reload after each store through a char*.
void RunStep(const RowStep& step, std::size_t first_row, std::span<char*> cursors,
             const DecodeKernels& kernels) {
  const std::size_t output_offset = step.output_offset;
  const char* const text = step.text;
  if (step.kind == RowStep::Kind::kMix) {
    kernels.write_mixed_chunks(step, first_row, cursors);
  } else if (step.kind == RowStep::Kind::kCopyChunk) {
    const std::uint64_t* offset = step.offsets + first_row;
#pragma GCC unroll 4
    for (char* const cursor : cursors)
      std::memcpy(cursor + output_offset, text + *offset++, kChunkBytes);
  } else {
    for (std::size_t row = 0; row < cursors.size(); ++row) {
      const char* const source = text + step.offsets[first_row + row];
      char* const output = cursors[row] + output_offset;
      for (std::size_t start = 0, end = step.lengths[first_row + row]; start < end;
           start += kChunkBytes)
        std::memcpy(output + start, source + start, kChunkBytes);
    }
  }
  if (step.lengths == nullptr) return;
  const std::uint64_t* length = step.lengths + first_row;
#pragma GCC unroll 4
  for (char*& cursor : cursors) cursor += *length++;
}

}  // namespace

void RowProgram::Reset(std::span<std::uint64_t> row_lengths) {
  steps_.clear();
  row_lengths_ = row_lengths;
  fixed_bytes_ = min_row_bytes_ = written_bytes_ = 0;
}

void RowProgram::AddConstant(std::string_view text) {
  while (!text.empty()) {
    RowStep& step = GetOpenStep(1, /*needs_word=*/false);
    const std::size_t position = fixed_bytes_ - step.output_offset;
    const std::size_t size = text.copy(&step.constants[position], kChunkBytes - position);
    text.remove_prefix(size);
    FinishCells({.min = size, .max = size});
  }
}

void RowProgram::AddWords(const std::uint64_t* words, CellLengths lengths) {
  const auto size = static_cast<std::uint8_t>(lengths.max);
  RowStep& step = GetOpenStep(size, /*needs_word=*/true);
  const std::size_t index = step.words[0].size == 0 ? 0 : 1;
  const RowStep::Word word{
      .values = words,
      .first_byte = static_cast<std::uint8_t>(lengths.IsFixed() ? 8 - size : 0),
      .size = size,
      .position = static_cast<std::uint8_t>(fixed_bytes_ - step.output_offset)};
  step.words[index] = word;
  for (std::size_t byte = 0; byte < size; ++byte)
    step.byte_indexes[word.position + byte] = 8 * index + word.first_byte + byte;
  RecordWrite(size + sizeof(std::uint64_t));  // The portable kernel restores the next constants.
  FinishCells(lengths);
}

void RowProgram::AddCopy(const char* text, const std::uint64_t* offsets, CellLengths lengths) {
  if (lengths.max == 0) return;
  // Beyond two chunks, copying as many as the longest cell has would read too far past a short one.
  if (lengths.max > (lengths.IsFixed() ? kMaxShortBytes : 2 * kChunkBytes)) {
    RowStep& step = AddStep(RowStep::Kind::kCopyCell, 0);
    step.text = text;
    step.offsets = offsets;
    RecordWrite(lengths.min + kChunkBytes);
    return FinishCells({lengths.values, lengths.min, UINT64_MAX});
  }
  for (std::size_t start = 0; start < lengths.max; start += kChunkBytes) {
    RowStep& step = AddStep(RowStep::Kind::kCopyChunk, start);
    step.text = text + start;
    step.offsets = offsets;
  }
  FinishCells(lengths);
}

// The output is not in the cache, so each step requests its share of the next tile.
void RowProgram::WriteRows(std::span<char*> cursors, const DecodeKernels& kernels) const {
  if (steps_.empty()) return;
  const std::size_t row_bytes = (cursors.back() - cursors.front()) / cursors.size();
  const std::size_t prefetch_bytes = kTileRows * row_bytes / steps_.size();
  for (std::size_t first_row = 0; first_row < cursors.size(); first_row += kTileRows) {
    const auto tile = cursors.subspan(first_row, std::min(kTileRows, cursors.size() - first_row));
    const char* next_tile = tile.back();
    for (const RowStep& step : steps_) {
      PrefetchBytes(next_tile, prefetch_bytes);
      next_tile += prefetch_bytes;
      RunStep(step, first_row, tile, kernels);
    }
  }
}

RowStep& RowProgram::GetOpenStep(std::size_t size, bool needs_word) {
  if (!steps_.empty()) {
    RowStep& last = steps_.back();
    if (last.kind == RowStep::Kind::kMix && last.lengths == nullptr &&
        fixed_bytes_ + size <= last.output_offset + kChunkBytes &&
        !(needs_word && last.words[1].size > 0)) {
      return last;
    }
  }
  RowStep& step = AddStep(RowStep::Kind::kMix, 0);
  step.byte_indexes.fill(RowStep::kConstantByte);
  for (RowStep::Word& word : step.words) word.values = row_lengths_.data();
  return step;
}

RowStep& RowProgram::AddStep(RowStep::Kind kind, std::size_t extra_offset) {
  RecordWrite(extra_offset + kChunkBytes);
  RowStep& step = steps_.emplace_back();
  step.kind = kind;
  step.output_offset = fixed_bytes_ + extra_offset;
  return step;
}

void RowProgram::RecordWrite(std::size_t size) {
  written_bytes_ = std::max(written_bytes_, min_row_bytes_ + size);
}

void RowProgram::FinishCells(CellLengths lengths) {
  min_row_bytes_ += lengths.min;
  if (lengths.IsFixed()) {
    fixed_bytes_ += lengths.min;
    return;
  }
  steps_.back().lengths = lengths.values;
  std::transform(row_lengths_.begin(), row_lengths_.end(), lengths.values, row_lengths_.begin(),
                 std::plus());
}

}  // namespace rpstore::format
