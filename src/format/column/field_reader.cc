#include "format/column/field_reader.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "format/column/decimal.h"
#include "format/column/integer_column.h"

namespace rpstore::format {
namespace {

// Enough for a typical block's columns, so that they take one allocation.
constexpr std::size_t kScratchBytesPerRow = 192;

using Alphabet = std::array<std::uint8_t, kMaxAlphabetSize>;

// Expands each kWidth bytes of `packed` into eight symbols, two at a time.
template <std::size_t kWidth>
void UnpackSymbols(const char* packed, const Alphabet& alphabet, std::span<char> symbols) {
  constexpr std::size_t kCodeCount = std::size_t{1} << kWidth;
  std::array<std::uint16_t, kCodeCount * kCodeCount> pairs;
  for (std::size_t second = 0; second < kCodeCount; ++second) {
    const std::uint16_t high_byte = alphabet[second] << 8;
    for (std::size_t first = 0; first < kCodeCount; ++first) {
      pairs[second * kCodeCount + first] = alphabet[first] | high_byte;
    }
  }
  for (char* output = symbols.data(); output != symbols.data() + symbols.size();
       output += 8, packed += kWidth) {
    const auto codes = LoadInteger<std::uint64_t>(packed);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < 8; index += 2) {
      std::memcpy(output + index, &pairs[(codes >> (index * kWidth)) % pairs.size()], 2);
    }
  }
}

constexpr std::array kSymbolUnpackers = {UnpackSymbols<0>, UnpackSymbols<1>, UnpackSymbols<2>,
                                         UnpackSymbols<3>, UnpackSymbols<4>, UnpackSymbols<5>,
                                         UnpackSymbols<6>};

bool SetLengths(const std::uint64_t* lengths, std::size_t count, DecodedField& field) {
  if (lengths == nullptr) return false;
  const bool are_equal = count > 0 && std::equal(lengths + 1, lengths + count, lengths);
  field.lengths = lengths;
  field.length_mask = are_equal ? 0 : ~std::size_t{0};
  return true;
}

}  // namespace

FieldReader::FieldReader(std::string_view columns, std::string_view strings,
                         const BlockHeader& header)
    : columns_(columns),
      strings_(strings),
      remaining_bytes_(header.raw_bytes),
      memory_(header.entry_count * kScratchBytesPerRow) {}

bool FieldReader::ReadFields(RowSelection rows, std::vector<DecodedField>& fields) {
  while (fields.size() < kMaxFields) {
    DecodedField& field = fields.emplace_back();
    field.kind = static_cast<FieldKind>(columns_.ReadByte());
    field.prefix = strings_.ReadBytes(columns_.ReadVarint());
    if (!ReadCells(rows, field)) return false;
    const std::uint64_t cell_bytes = field.length_mask == 0
                                         ? field.lengths[0] * rows.count
                                         : std::reduce(field.lengths, field.lengths + rows.count);
    const std::uint64_t field_bytes = cell_bytes + field.prefix.size() * rows.count;
    if (field_bytes > remaining_bytes_) return false;
    remaining_bytes_ -= field_bytes;
    if (field.kind == FieldKind::kEnd) return true;
  }
  return false;
}

bool FieldReader::ReadShapes(std::span<std::uint8_t> shape_indexes) {
  const std::size_t count = shape_indexes.size();
  const std::uint64_t* const indexes = ReadBoundedIntegers({count, 0, count}, kMaxShapes);
  if (indexes != nullptr) std::copy_n(indexes, count, shape_indexes.begin());
  return indexes != nullptr;
}

bool FieldReader::IsComplete() const {
  return remaining_bytes_ == 0 && columns_.IsConsumed() && strings_.IsConsumed();
}

std::uint64_t* FieldReader::AllocateIntegers(std::size_t count) {
  return static_cast<std::uint64_t*>(memory_.allocate(count * sizeof(std::uint64_t)));
}

std::uint64_t* FieldReader::ReadBoundedIntegers(RowSelection rows, std::uint64_t limit) {
  std::uint64_t* const values = AllocateIntegers(GetPaddedCount(rows.row_count));
  return ReadIntegers(columns_, limit, rows, values) ? values + rows.first : nullptr;
}

bool FieldReader::ReadCells(RowSelection rows, DecodedField& field) {
  switch (field.kind) {
    case FieldKind::kEnd:
      SetFixedLength(0, field);
      return true;
    case FieldKind::kDictionary:
      return ReadDictionary(rows, field);
    case FieldKind::kNumber:
      return ReadNumbers(rows, field);
    case FieldKind::kSymbols:
      return ReadSymbols(rows, field);
    case FieldKind::kKeyCopy:
      return ReadKeyCopy(rows, field);
    case FieldKind::kText:
      return ReadText(rows, field);
  }
  return false;
}

bool FieldReader::ReadDictionary(RowSelection rows, DecodedField& field) {
  const std::uint64_t size = columns_.ReadVarint();
  DecodedField dictionary;
  if (size == 0 || size > rows.row_count || !ReadText({size, 0, size}, dictionary)) return false;
  std::uint64_t* const values = ReadBoundedIntegers(rows, size);
  if (values == nullptr) return false;
  std::uint64_t* const lengths = AllocateIntegers(rows.count);
  for (std::size_t row = 0; row < rows.count; ++row) {
    const std::uint64_t index = values[row];
    lengths[row] = dictionary.lengths[index];
    values[row] = dictionary.values[index];
  }
  field.text = dictionary.text;
  field.values = values;
  return SetLengths(lengths, rows.count, field);
}

bool FieldReader::ReadNumbers(RowSelection rows, DecodedField& field) {
  const std::uint64_t min_digits = columns_.ReadVarint();
  field.max_digits = columns_.ReadVarint();
  if (min_digits == 0 || min_digits > field.max_digits || field.max_digits > kMaxNumberDigits) {
    return false;
  }
  field.values = ReadBoundedIntegers(rows, kPowersOfTen[field.max_digits]);
  if (field.values == nullptr) return false;
  if (min_digits == field.max_digits) {
    SetFixedLength(min_digits, field);
    return true;
  }
  std::uint64_t* const lengths = AllocateIntegers(rows.count);
  std::transform(
      field.values, field.values + rows.count, lengths,
      [min_digits](std::uint64_t value) { return std::max(min_digits, CountDigits(value)); });
  return SetLengths(lengths, rows.count, field);
}

bool FieldReader::ReadSymbols(RowSelection rows, DecodedField& field) {
  const std::uint64_t length = columns_.ReadVarint();
  const std::string_view listed = strings_.ReadBytes(columns_.ReadVarint());
  if (length > remaining_bytes_ / rows.row_count || listed.empty() ||
      listed.size() > kMaxAlphabetSize) {
    return false;
  }
  Alphabet alphabet{};
  std::copy(listed.begin(), listed.end(), alphabet.begin());
  const std::size_t width = std::bit_width(listed.size() - 1);
  const char* const packed =
      columns_.ReadBytes(GetPaddedCount(length * rows.row_count) / kPackedBatchSize * width).data();
  if (columns_.failed()) return false;
  const std::size_t skipped_count = length * rows.first % kPackedBatchSize;
  const std::size_t symbol_count = GetPaddedCount(skipped_count + length * rows.count);
  char* const symbols = static_cast<char*>(memory_.allocate(symbol_count + kCopyChunkBytes));
  kSymbolUnpackers[width](packed + length * rows.first / kPackedBatchSize * width, alphabet,
                          {symbols, symbol_count});
  std::uint64_t* const offsets = AllocateIntegers(rows.count);
  for (std::size_t row = 0; row < rows.count; ++row) offsets[row] = row * length;
  field.text = symbols + skipped_count;
  field.values = offsets;
  SetFixedLength(length, field);
  return true;
}

bool FieldReader::ReadKeyCopy(RowSelection rows, DecodedField& field) {
  field.values = ReadBoundedIntegers(rows, kMaxBlockRawBytes);
  return field.values != nullptr &&
         SetLengths(ReadBoundedIntegers(rows, kMaxBlockRawBytes), rows.count, field);
}

bool FieldReader::ReadText(RowSelection rows, DecodedField& field) {
  const std::size_t count = rows.row_count;
  const std::uint64_t* const lengths = ReadBoundedIntegers({count, 0, count}, kMaxBlockRawBytes);
  if (lengths == nullptr) return false;
  std::uint64_t* const offsets = AllocateIntegers(count);
  std::exclusive_scan(lengths, lengths + count, offsets, std::uint64_t{0});
  field.text = strings_.ReadBytes(offsets[count - 1] + lengths[count - 1]).data();
  field.values = offsets + rows.first;
  return SetLengths(lengths + rows.first, rows.count, field) && !strings_.failed();
}

void FieldReader::SetFixedLength(std::uint64_t length, DecodedField& field) {
  field.lengths = &(*AllocateIntegers(1) = length);
}

}  // namespace rpstore::format
