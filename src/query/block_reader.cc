#include "query/block_reader.h"

#include <algorithm>

#include "base/error.h"

namespace rpstore::query {
namespace {

// Assembling one row takes about as long as decoding this many.
constexpr std::size_t kDecodedRowsPerAssembledRow = 3;
constexpr std::uint64_t kCostPerBlock = 1000;
constexpr std::uint64_t kCostPerDecodedRow = 30;
constexpr std::uint64_t kCostPerAssembledField = 12;
constexpr std::uint64_t kCostPerStringByte = 3;  // Long strings are compressed.
constexpr std::uint64_t kEncodedBytesPerCost = 8;
constexpr std::uint64_t kDecodedBytesPerCost = 2;

void GrowBuffer(std::string& buffer, std::size_t size_bytes) {
  if (buffer.size() < size_bytes) buffer.resize(size_bytes);
}

}  // namespace

bool BlockReader::Open(const BlockHeader& header, bool uses_columns) {
  has_columns_ = uses_columns && header.codec == BlockCodec::kColumns;
  header_ = header;
  decoded_level_ = Decoded::kNothing;
  cost_ += kCostPerBlock + header.payload.size() / kEncodedBytesPerCost;
  if (!has_columns()) {
    DecodeEntries(Decoded::kEntries);
  } else if (view_.Open(header)) {
    cost_ += view_.string_bytes() * kCostPerStringByte;
    GrowBuffer(key_buffer_, view_.keys().max_row_bytes);
    for (const FieldList& shape : view_.value_shapes()) {
      if (!shape.rows.empty()) GrowBuffer(value_buffer_, shape.max_row_bytes);
    }
  } else {
    ReportMalformedBlock();
  }
  return status_.ok();
}

void BlockReader::ReportMalformedBlock() {
  status_ = MakeStatus(StatusCode::kCorruption, "block of {} entries has malformed columns",
                       header_.entry_count);
}

void BlockReader::DecodeEntries(Decoded level) {
  if (level <= decoded_level_ || !status_.ok()) return;
  decoded_.entries.clear();
  decoded_.buffers.clear();
  const bool skips_values = level == Decoded::kKeys;
  const auto entries = DecodeVerifiedBlock(header_, {.skips_values = skips_values}, decoded_);
  decoded_level_ = entries ? level : Decoded::kNothing;
  if (!entries) status_ = entries.error();
  cost_ += header_.entry_count * kCostPerDecodedRow +
           (skips_values ? 0 : header_.raw_bytes / kDecodedBytesPerCost);
}

void BlockReader::PrepareKeys(std::size_t row_count) {
  if (row_count * kDecodedRowsPerAssembledRow > header_.entry_count) DecodeEntries(Decoded::kKeys);
}

void BlockReader::PrepareValues(std::size_t row_count) {
  if (row_count * kDecodedRowsPerAssembledRow > header_.entry_count)
    DecodeEntries(Decoded::kEntries);
}

void BlockReader::PrepareText(std::span<const TextSegment> segments, std::size_t row_count) {
  if (std::ranges::any_of(segments, &TextSegment::IsKeyCopy)) PrepareKeys(row_count);
}

std::string_view BlockReader::ReadKey(RowIndex row) {
  if (decoded_level_ >= Decoded::kKeys) return decoded_.entries[row].key;
  cost_ += view_.keys().fields.size() * kCostPerAssembledField;
  return {key_buffer_.data(), view_.WriteRow(view_.keys(), row, {}, key_buffer_.data())};
}

std::string_view BlockReader::ReadValue(FieldList& shape, RowIndex index, std::string_view key) {
  if (decoded_level_ == Decoded::kEntries) return decoded_.entries[shape.rows[index]].value;
  cost_ += shape.fields.size() * kCostPerAssembledField;
  return {value_buffer_.data(), view_.WriteRow(shape, index, key, value_buffer_.data())};
}

std::string_view BlockReader::ReadText(const FieldList& shape,
                                       std::span<const TextSegment> segments, RowIndex index) {
  char* cursor = value_buffer_.data();
  for (const TextSegment& segment : segments) {
    cursor = std::ranges::copy(segment.constant, cursor).out;
    if (segment.field == nullptr) continue;
    const std::string_view key = segment.IsKeyCopy() ? ReadKey(shape.rows[index]) : "";
    cursor = view_.WriteCell(*segment.field, index, key, cursor);
  }
  const std::string_view text(value_buffer_.data(), cursor);
  cost_ += segments.size() * kCostPerAssembledField + text.size();
  return text;
}

}  // namespace rpstore::query
