#include "format/column/column_view.h"

#include <algorithm>
#include <numeric>

#include "format/column/decimal.h"
#include "format/column/decode_kernels.h"

namespace rpstore::format {
namespace {

constexpr std::size_t kScratchBytes = std::size_t{32} << 10;

constexpr auto kAllRows = [] {
  std::array<RowIndex, kMaxColumnRows> rows{};
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}();

std::size_t CountNumberBytes(const FieldView& field, std::uint64_t value) {
  return std::max(field.min_bytes, CountDigits(value));
}

bool ReadNumbers(ByteReader& columns, std::size_t cell_count, FieldView& field) {
  field.min_bytes = columns.ReadVarint();
  field.max_bytes = columns.ReadVarint();
  return field.min_bytes > 0 && field.min_bytes <= field.max_bytes &&
         field.max_bytes <= kMaxNumberDigits &&
         LocateIntegers(columns, kPowersOfTen[field.max_bytes], cell_count, field.values);
}

bool ReadSymbols(ByteReader& columns, ByteReader& strings, std::size_t cell_count,
                 FieldView& field) {
  field.min_bytes = field.max_bytes = columns.ReadVarint();
  field.text = strings.ReadBytes(columns.ReadVarint());
  if (field.max_bytes > kMaxBlockRawBytes || field.text.empty() ||
      field.text.size() > kMaxAlphabetSize) {
    return false;
  }
  const std::size_t batch_count = GetPaddedCount(field.max_bytes * cell_count) / kPackedBatchSize;
  field.packed_symbols = columns.ReadBytes(batch_count * GetSymbolBits(field)).data();
  return true;
}

char* WriteSymbols(const FieldView& field, std::size_t index, char* output) {
  const unsigned width = GetSymbolBits(field);
  const std::uint64_t mask = (std::uint64_t{1} << width) - 1;
  const std::string_view alphabet = field.text;
  std::size_t bit = index * field.max_bytes * width;
  for (const char* const end = output + field.max_bytes; output != end; bit += 8 * width) {
    std::uint64_t codes = LoadBits(field.packed_symbols, bit);
    for (auto count = std::min<std::ptrdiff_t>(8, end - output); count > 0;
         --count, codes >>= width)
      *output++ = alphabet[std::min(codes & mask, alphabet.size() - 1)];
  }
  return output;
}

}  // namespace

char* WriteNumberCell(const FieldView& field, std::uint64_t value, char* output) {
  const std::array words = {FormatEightDigits(value / kEightDigitLimit),
                            FormatEightDigits(value % kEightDigitLimit)};
  const auto digits = std::bit_cast<std::array<char, kMaxNumberDigits>>(words);
  return std::copy(digits.end() - CountNumberBytes(field, value), digits.end(), output);
}

ColumnView::ColumnView() : scratch_(std::make_unique_for_overwrite<std::byte[]>(kScratchBytes)) {}

template <typename Element>
std::span<Element> ColumnView::AllocateArray(std::size_t count) {
  const std::size_t size_bytes = GetPaddedCount(count) * sizeof(Element) + kKernelPaddingBytes;
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): Open has set it.
  return {static_cast<Element*>(memory_->allocate(size_bytes, kKernelPaddingBytes)), count};
}

bool ColumnView::Open(const BlockHeader& header) {
  const auto sections = ReadPayloadSections(header, memory_.emplace(scratch_.get(), kScratchBytes));
  if (!sections) return false;
  raw_bytes_ = header.raw_bytes;
  string_bytes_ = sections->strings.size();
  ByteReader columns(sections->columns);
  ByteReader strings(sections->strings);
  keys_.rows = std::span(kAllRows).first(header.entry_count);
  if (!ReadFields(columns, strings, keys_) || !ReadShapes(columns)) return false;
  for (FieldList& shape : value_shapes()) {
    if (!shape.rows.empty() && !ReadFields(columns, strings, shape)) return false;
  }
  return columns.IsConsumed() && strings.IsConsumed();
}

bool ColumnView::ReadShapes(ByteReader& columns) {
  PackedIntegers indexes;
  if (!LocateIntegers(columns, kMaxShapes, keys_.rows.size(), indexes)) return false;
  encoded_shapes_ = indexes.encoded;
  for (FieldList& shape : shapes_) shape.rows = {};
  if (indexes.min == indexes.max) {
    shapes_[indexes.min].rows = keys_.rows;
    return true;
  }
  const std::span<const std::uint64_t> values = UnpackIntegers(indexes);
  RowIndex* end = AllocateArray<RowIndex>(values.size() + 1).data();
  for (std::size_t shape = indexes.min; shape <= indexes.max; ++shape) {
    const RowIndex* const begin = end;
    for (const RowIndex row : keys_.rows) {
      *end = row;
      end += values[row] == shape ? 1 : 0;
    }
    shapes_[shape].rows = {begin, end};
  }
  return true;
}

bool ColumnView::ReadFields(ByteReader& columns, ByteReader& strings, FieldList& list) {
  // The fields of the previous block are overwritten, since clearing them would take as long.
  list.max_row_bytes = 0;
  for (std::size_t index = 0; index < kMaxFields; ++index) {
    FieldView& field = index < list.fields.size() ? list.fields[index] : list.fields.emplace_back();
    field.text = {};
    field.min_bytes = field.max_bytes = 0;
    field.values.unpacked = field.lengths.unpacked = nullptr;
    field.kind = static_cast<FieldKind>(columns.ReadByte());
    field.prefix = strings.ReadBytes(columns.ReadVarint());
    const char* const start = columns.remaining().data();
    if (!ReadCells(columns, strings, list.rows.size(), field)) return false;
    field.encoded = {start, columns.remaining().data()};
    list.max_row_bytes += field.prefix.size() + field.max_bytes;
    if (field.kind != FieldKind::kEnd) continue;
    list.fields.resize(index + 1);
    return !columns.failed() && !strings.failed() && list.max_row_bytes <= raw_bytes_;
  }
  return false;
}

bool ColumnView::ReadCells(ByteReader& columns, ByteReader& strings, std::size_t cell_count,
                           FieldView& field) {
  switch (field.kind) {
    case FieldKind::kEnd:
      return true;
    case FieldKind::kDictionary: {
      const std::uint64_t size = columns.ReadVarint();
      return size > 0 && size <= cell_count && ReadStrings(columns, strings, size, field) &&
             LocateIntegers(columns, size, cell_count, field.values);
    }
    case FieldKind::kNumber:
      return ReadNumbers(columns, cell_count, field);
    case FieldKind::kSymbols:
      return ReadSymbols(columns, strings, cell_count, field);
    case FieldKind::kKeyCopy:
      if (!LocateIntegers(columns, kMaxBlockRawBytes, cell_count, field.values) ||
          !LocateIntegers(columns, kMaxBlockRawBytes, cell_count, field.lengths)) {
        return false;
      }
      field.min_bytes = field.lengths.min;
      field.max_bytes = field.lengths.max;
      return true;
    case FieldKind::kText:
      return ReadStrings(columns, strings, cell_count, field);
  }
  return false;
}

bool ColumnView::ReadStrings(ByteReader& columns, ByteReader& strings, std::size_t count,
                             FieldView& field) {
  if (!LocateIntegers(columns, kMaxBlockRawBytes, count, field.lengths)) return false;
  const std::span<std::uint64_t> offsets = AllocateArray<std::uint64_t>(count + 1);
  offsets[0] = 0;
  for (std::size_t index = 0; index < count; ++index)
    offsets[index + 1] = offsets[index] + GetInteger(field.lengths, index);
  field.offsets = offsets.data();
  field.text = strings.ReadBytes(offsets.back());
  field.min_bytes = field.lengths.min;
  field.max_bytes = field.lengths.max;
  return !strings.failed();
}

std::span<const std::uint64_t> ColumnView::UnpackIntegers(PackedIntegers& column) {
  if (column.unpacked == nullptr) {
    ByteReader reader(column.encoded);
    std::uint64_t* const values = AllocateArray<std::uint64_t>(column.count).data();
    // LocateIntegers has validated the column.
    ReadIntegers(reader, UINT64_MAX, {column.count, 0, column.count},
                 *ListSupportedKernels().back(), values);
    column.unpacked = values;
  }
  return {column.unpacked, column.count};
}

char* ColumnView::WriteCell(FieldView& field, std::size_t index, std::string_view key,
                            char* output) {
  std::string_view cell;
  switch (field.kind) {
    case FieldKind::kEnd:
      return output;
    case FieldKind::kNumber:
      return WriteNumberCell(field, GetInteger(field.values, index), output);
    case FieldKind::kSymbols:
      return WriteSymbols(field, index, output);
    case FieldKind::kDictionary:
      cell = field.GetString(GetInteger(field.values, index));
      break;
    case FieldKind::kKeyCopy:
      cell = key.substr(std::min(GetInteger(field.values, index), key.size()),
                        GetInteger(field.lengths, index));
      break;
    case FieldKind::kText:
      cell = field.GetString(index);
      break;
  }
  return std::ranges::copy(cell, output).out;
}

char* ColumnView::WriteRow(FieldList& list, std::size_t index, std::string_view key, char* output) {
  for (FieldView& field : list.fields)
    output = WriteCell(field, index, key, std::ranges::copy(field.prefix, output).out);
  return output;
}

std::size_t ColumnView::CountCellBytes(FieldView& field, std::size_t cell_count) {
  if (field.min_bytes == field.max_bytes) return field.max_bytes * cell_count;
  if (field.kind == FieldKind::kText) return field.text.size();
  std::size_t size_bytes = 0;
  if (field.kind == FieldKind::kDictionary) {
    for (const std::uint64_t index : UnpackIntegers(field.values))
      size_bytes += field.GetString(index).size();
  } else if (field.kind == FieldKind::kNumber) {
    for (const std::uint64_t value : UnpackIntegers(field.values))
      size_bytes += CountNumberBytes(field, value);
  } else {
    for (const std::uint64_t length : UnpackIntegers(field.lengths)) size_bytes += length;
  }
  return size_bytes;
}

}  // namespace rpstore::format
