#include "format/column/field_reader.h"

#include <algorithm>
#include <numeric>

#include "format/column/decimal.h"

namespace rpstore::format {
namespace {

CellLengths ToCellLengths(const IntegerColumn& column) {
  return {column.values, column.min, column.max};
}

}  // namespace

std::optional<std::size_t> FieldReader::ReadFields(RowSelection rows,
                                                   std::span<Entry* const> keyed_entries,
                                                   RowProgram& program) {
  const std::span row_lengths(AllocateIntegers(rows.count), rows.count);
  std::fill(row_lengths.begin(), row_lengths.end(), 0);
  program.Reset(row_lengths);
  for (std::size_t index = 0; index < kMaxFields; ++index) {
    const auto kind = static_cast<FieldKind>(columns_.ReadByte());
    const std::string_view prefix = strings_.ReadBytes(columns_.ReadVarint());
    if (index == 0) shared_prefix_bytes_ = prefix.size();
    if (prefix.size() <= RowProgram::kMaxShortBytes) {
      program.AddConstant(prefix);
    } else {
      AddFixedCells(prefix.data(), prefix.size(), 0, program);
    }
    // The check after each field bounds the memory for the symbols of all fields.
    if (!ReadCells(kind, rows, keyed_entries, program) ||
        program.min_row_bytes() * rows.count > remaining_bytes_) {
      return std::nullopt;
    }
    if (kind != FieldKind::kEnd) continue;
    const std::uint64_t size_bytes =
        std::reduce(row_lengths.begin(), row_lengths.end(), program.fixed_bytes() * rows.count);
    if (size_bytes > remaining_bytes_) return std::nullopt;
    remaining_bytes_ -= size_bytes;
    return size_bytes;
  }
  return std::nullopt;
}

std::optional<IntegerColumn> FieldReader::ReadShapes(std::size_t row_count) {
  return ReadBoundedIntegers({row_count, 0, row_count}, kMaxShapes);
}

bool FieldReader::IsComplete() const {
  return remaining_bytes_ == 0 && columns_.IsConsumed() && strings_.IsConsumed();
}

std::uint64_t* FieldReader::AllocateIntegers(std::size_t count) {
  return static_cast<std::uint64_t*>(memory_.allocate(
      GetPaddedCount(count) * sizeof(std::uint64_t) + kKernelPaddingBytes, kKernelPaddingBytes));
}

std::uint64_t* FieldReader::MakeSequence(std::size_t count, std::uint64_t first,
                                         std::uint64_t step) {
  std::uint64_t* const values = AllocateIntegers(count);
  // The compiler vectorizes only a loop without a remainder.
  for (std::size_t index = 0, end = GetPaddedCount(count); index < end; ++index, first += step)
    values[index] = first;
  return values;
}

std::optional<IntegerColumn> FieldReader::ReadBoundedIntegers(RowSelection rows,
                                                              std::uint64_t limit) {
  return ReadIntegers(columns_, limit, rows, kernels_, AllocateIntegers(rows.row_count));
}

std::optional<FieldReader::TextColumn> FieldReader::ReadTextColumn(std::size_t row_count) {
  const auto lengths = ReadBoundedIntegers({row_count, 0, row_count}, kMaxBlockRawBytes);
  if (!lengths) return std::nullopt;
  std::uint64_t* const offsets = AllocateIntegers(row_count);
  std::exclusive_scan(lengths->values, lengths->values + row_count, offsets, std::uint64_t{0});
  const std::string_view text =
      strings_.ReadBytes(offsets[row_count - 1] + lengths->values[row_count - 1]);
  if (strings_.failed()) return std::nullopt;
  return TextColumn{text.data(), offsets, ToCellLengths(*lengths)};
}

void FieldReader::AddFixedCells(const char* text, std::size_t length, std::size_t stride,
                                RowProgram& program) {
  const std::size_t count = program.row_lengths().size();
  const std::uint64_t* const lengths =
      length > RowProgram::kMaxShortBytes ? MakeSequence(count, length, 0) : nullptr;
  program.AddCopy(text, MakeSequence(count, 0, stride), {lengths, length, length});
}

void FieldReader::AddDigits(std::span<std::uint64_t> values, CellLengths lengths,
                            RowProgram& program) {
  const std::size_t prefetch_bytes = values.size() * kCacheLineBytes / kValuesPerPrefetch;
  // Once the output is in the cache, the kernel gets an address that is there too.
  const char* prefetched = reinterpret_cast<const char*>(values.data());
  if (prefetch_bytes <= unfetched_output_.size()) {
    prefetched = unfetched_output_.data();
    unfetched_output_ = unfetched_output_.subspan(prefetch_bytes);
  }
  kernels_.format_digits(values, lengths.max, prefetched);
  if (!lengths.IsFixed()) {
    for (std::size_t row = 0; row < values.size(); ++row)
      values[row] >>= 8 * (8 - lengths.values[row]) % 64;
  }
  program.AddWords(values.data(), lengths);
}

bool FieldReader::ReadCells(FieldKind kind, RowSelection rows,
                            std::span<Entry* const> keyed_entries, RowProgram& program) {
  switch (kind) {
    case FieldKind::kEnd:
      return true;
    case FieldKind::kDictionary:
      return ReadDictionary(rows, program);
    case FieldKind::kNumber:
      return ReadNumbers(rows, program);
    case FieldKind::kSymbols:
      return ReadSymbols(rows, program);
    case FieldKind::kKeyCopy:
      return keyed_entries.size() == rows.count && ReadKeyCopy(rows, keyed_entries, program);
    case FieldKind::kText:
      return ReadText(rows, program);
  }
  return false;
}

bool FieldReader::ReadDictionary(RowSelection rows, RowProgram& program) {
  const std::uint64_t size = columns_.ReadVarint();
  if (size == 0 || size > rows.row_count) return false;
  const auto dictionary = ReadTextColumn(size);
  const auto indexes = ReadBoundedIntegers(rows, size);
  if (!dictionary || !indexes) return false;
  std::uint64_t* const offsets = indexes->values;
  std::uint64_t* const lengths = AllocateIntegers(rows.count);
  for (std::size_t row = 0; row < rows.count; ++row) {
    const std::uint64_t index = offsets[row];
    lengths[row] = dictionary->lengths.values[index];
    offsets[row] = dictionary->offsets[index];
  }
  program.AddCopy(dictionary->text, offsets,
                  {lengths, dictionary->lengths.min, dictionary->lengths.max});
  return true;
}

bool FieldReader::ReadNumbers(RowSelection rows, RowProgram& program) {
  const std::uint64_t min_digits = columns_.ReadVarint();
  const std::uint64_t max_digits = columns_.ReadVarint();
  if (min_digits == 0 || min_digits > max_digits || max_digits > kMaxNumberDigits) return false;
  const auto column = ReadBoundedIntegers(rows, kPowersOfTen[max_digits]);
  if (!column) return false;
  const std::span values(column->values, rows.count);
  const auto count_digits = [min_digits](std::uint64_t value) {
    return std::max(min_digits, CountDigits(value));
  };
  // Returns the lengths of the digits that lie `low` to `low + 8` positions from the number's end.
  const auto compute_lengths = [&](std::uint64_t low) {
    const auto get_length = [&](std::uint64_t value) {
      return std::clamp(count_digits(value), low, low + 8) - low;
    };
    CellLengths lengths{.min = get_length(column->min), .max = get_length(column->max)};
    if (lengths.IsFixed()) return lengths;
    std::uint64_t* const output = AllocateIntegers(rows.count);
    std::transform(values.begin(), values.end(), output, get_length);
    lengths.values = output;
    return lengths;
  };
  const CellLengths low_lengths = compute_lengths(0);
  if (count_digits(column->max) > 8) {
    const CellLengths high_lengths = compute_lengths(8);
    const std::span high_values(AllocateIntegers(rows.count), rows.count);
    for (std::size_t row = 0; row < rows.count; ++row) {
      const std::uint64_t value = values[row];
      high_values[row] = value / kEightDigitLimit;
      values[row] = value % kEightDigitLimit;
    }
    AddDigits(high_values, high_lengths, program);
  }
  AddDigits(values, low_lengths, program);
  return true;
}

bool FieldReader::ReadSymbols(RowSelection rows, RowProgram& program) {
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
  char* const symbols = static_cast<char*>(memory_.allocate(symbol_count + kKernelPaddingBytes));
  kernels_.unpack_symbols(packed + length * rows.first / kPackedBatchSize * width, width, alphabet,
                          {symbols, symbol_count});
  AddFixedCells(symbols + skipped_count, length, length, program);
  return true;
}

bool FieldReader::ReadKeyCopy(RowSelection rows, std::span<Entry* const> entries,
                              RowProgram& program) {
  const auto offsets = ReadBoundedIntegers(rows, kMaxBlockRawBytes);
  const auto lengths = ReadBoundedIntegers(rows, kMaxBlockRawBytes);
  if (!offsets || !lengths) return false;
  if (entries.empty()) return true;
  const char* const text = entries.front()->key.data();
  for (std::size_t row = 0; row < entries.size(); ++row) {
    const std::string_view key = entries[row]->key;
    if (offsets->values[row] + lengths->values[row] > key.size()) return false;
    offsets->values[row] += key.data() - text;
  }
  program.AddCopy(text, offsets->values, ToCellLengths(*lengths));
  return true;
}

bool FieldReader::ReadText(RowSelection rows, RowProgram& program) {
  auto column = ReadTextColumn(rows.row_count);
  if (!column) return false;
  column->lengths.values += rows.first;
  program.AddCopy(column->text, column->offsets + rows.first, column->lengths);
  return true;
}

}  // namespace rpstore::format
