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

using Alphabet = std::array<char, kMaxAlphabetSize>;

// Expands each kWidth bytes of `packed` into eight symbols.
template <std::size_t kWidth>
void UnpackSymbols(const char* packed, const Alphabet& alphabet, std::span<char> symbols) {
  for (char* output = symbols.data(); output != symbols.data() + symbols.size();
       output += 8, packed += kWidth) {
    const auto codes = LoadInteger<std::uint64_t>(packed);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < 8; ++index) {
      output[index] = alphabet[codes >> (index * kWidth) & ((1U << kWidth) - 1)];
    }
  }
}

constexpr std::array kSymbolUnpackers = {UnpackSymbols<0>, UnpackSymbols<1>, UnpackSymbols<2>,
                                         UnpackSymbols<3>, UnpackSymbols<4>, UnpackSymbols<5>,
                                         UnpackSymbols<6>};

bool SetLengths(std::span<const std::uint64_t> lengths, DecodedField& field) {
  field.lengths = lengths.data();
  field.length_mask = ~std::size_t{0};
  return !lengths.empty();
}

}  // namespace

FieldReader::FieldReader(std::string_view columns, std::string_view strings,
                         const BlockHeader& header)
    : columns_(columns),
      strings_(strings),
      remaining_bytes_(header.raw_bytes),
      memory_(header.entry_count * kScratchBytesPerRow) {}

bool FieldReader::ReadFields(std::size_t row_count, std::vector<DecodedField>& fields) {
  while (fields.size() < kMaxFields) {
    DecodedField& field = fields.emplace_back();
    field.kind = static_cast<FieldKind>(columns_.ReadByte());
    field.prefix = strings_.ReadBytes(columns_.ReadVarint());
    if (!ReadCells(row_count, field)) return false;
    const std::uint64_t cell_bytes = field.length_mask == 0
                                         ? field.lengths[0] * row_count
                                         : std::reduce(field.lengths, field.lengths + row_count);
    const std::uint64_t field_bytes = cell_bytes + field.prefix.size() * row_count;
    if (field_bytes > remaining_bytes_) return false;
    remaining_bytes_ -= field_bytes;
    if (field.kind == FieldKind::kEnd) return true;
  }
  return false;
}

bool FieldReader::ReadShapes(std::span<std::uint8_t> shape_indexes) {
  const Integers indexes = ReadBoundedIntegers(shape_indexes.size(), kMaxShapes);
  std::copy(indexes.begin(), indexes.end(), shape_indexes.begin());
  return !indexes.empty();
}

bool FieldReader::IsComplete() const {
  return remaining_bytes_ == 0 && columns_.IsConsumed() && strings_.IsConsumed();
}

FieldReader::Integers FieldReader::AllocateIntegers(std::size_t count) {
  return {static_cast<std::uint64_t*>(memory_.allocate(count * sizeof(std::uint64_t))), count};
}

FieldReader::Integers FieldReader::ReadBoundedIntegers(std::size_t count, std::uint64_t limit) {
  const Integers values = AllocateIntegers(count);
  return ReadIntegers(columns_, limit, values) ? values : Integers();
}

bool FieldReader::ReadCells(std::size_t row_count, DecodedField& field) {
  switch (field.kind) {
    case FieldKind::kEnd:
      SetFixedLength(0, field);
      return true;
    case FieldKind::kDictionary:
      return ReadDictionary(row_count, field);
    case FieldKind::kNumber:
      return ReadNumbers(row_count, field);
    case FieldKind::kSymbols:
      return ReadSymbols(row_count, field);
    case FieldKind::kKeyCopy:
      return ReadKeyCopy(row_count, field);
    case FieldKind::kText:
      return ReadText(row_count, field);
  }
  return false;
}

bool FieldReader::ReadDictionary(std::size_t row_count, DecodedField& field) {
  const std::uint64_t size = columns_.ReadVarint();
  DecodedField dictionary;
  if (size == 0 || size > row_count || !ReadText(size, dictionary)) return false;
  const Integers values = ReadBoundedIntegers(row_count, size);
  const Integers lengths = AllocateIntegers(values.size());
  for (std::size_t row = 0; row < values.size(); ++row) {
    const std::uint64_t index = values[row];
    lengths[row] = dictionary.lengths[index];
    values[row] = dictionary.values[index];
  }
  field.text = dictionary.text;
  field.values = values.data();
  return SetLengths(lengths, field);
}

bool FieldReader::ReadNumbers(std::size_t row_count, DecodedField& field) {
  const std::uint64_t min_digits = columns_.ReadVarint();
  field.max_digits = columns_.ReadVarint();
  if (min_digits == 0 || min_digits > field.max_digits || field.max_digits > kMaxNumberDigits) {
    return false;
  }
  const Integers values = ReadBoundedIntegers(row_count, kPowersOfTen[field.max_digits]);
  field.values = values.data();
  if (min_digits == field.max_digits) {
    SetFixedLength(min_digits, field);
    return !values.empty();
  }
  const Integers lengths = AllocateIntegers(values.size());
  std::transform(values.begin(), values.end(), lengths.begin(), [min_digits](std::uint64_t value) {
    return std::max(min_digits, CountDigits(value));
  });
  return SetLengths(lengths, field);
}

bool FieldReader::ReadSymbols(std::size_t row_count, DecodedField& field) {
  const std::uint64_t length = columns_.ReadVarint();
  const std::string_view listed = strings_.ReadBytes(columns_.ReadVarint());
  if (length > remaining_bytes_ / row_count || listed.empty() || listed.size() > kMaxAlphabetSize) {
    return false;
  }
  Alphabet alphabet{};
  listed.copy(alphabet.data(), alphabet.size());
  const std::size_t width = std::bit_width(listed.size() - 1);
  const std::size_t word_count = (length * row_count + 7) / 8;
  const char* const packed = columns_.ReadBytes(word_count * width).data();
  if (columns_.failed()) return false;
  char* const symbols = static_cast<char*>(memory_.allocate(word_count * 8 + kCopyChunkBytes));
  kSymbolUnpackers[width](packed, alphabet, {symbols, word_count * 8});
  const Integers offsets = AllocateIntegers(row_count);
  for (std::size_t row = 0; row < row_count; ++row) offsets[row] = row * length;
  field.text = symbols;
  field.values = offsets.data();
  SetFixedLength(length, field);
  return true;
}

bool FieldReader::ReadKeyCopy(std::size_t row_count, DecodedField& field) {
  const Integers offsets = ReadBoundedIntegers(row_count, kMaxBlockRawBytes);
  field.values = offsets.data();
  return !offsets.empty() && SetLengths(ReadBoundedIntegers(row_count, kMaxBlockRawBytes), field);
}

bool FieldReader::ReadText(std::size_t row_count, DecodedField& field) {
  const Integers lengths = ReadBoundedIntegers(row_count, kMaxBlockRawBytes);
  if (!SetLengths(lengths, field)) return false;
  const Integers offsets = AllocateIntegers(row_count);
  std::exclusive_scan(lengths.begin(), lengths.end(), offsets.begin(), std::uint64_t{0});
  field.text = strings_.ReadBytes(offsets.back() + lengths.back()).data();
  field.values = offsets.data();
  return !strings_.failed();
}

void FieldReader::SetFixedLength(std::uint64_t length, DecodedField& field) {
  const Integers lengths = AllocateIntegers(1);
  lengths[0] = length;
  field.lengths = lengths.data();
}

}  // namespace rpstore::format
