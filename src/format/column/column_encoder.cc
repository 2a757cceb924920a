#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include "format/block_builder.h"
#include "format/column/column_layout.h"
#include "format/column/encode_kernels.h"
#include "format/column/field_splitter.h"

// The layout of a column payload. The value `{"event":"sorted","grams":1250}` has three fields: the
// prefix `{"event":"` with a dictionary index, the prefix `","grams":` with a number, and the end
// `}`.
//
//   columns         A varint size; the keys' fields; an integer column with each entry's shape (0
//                   for a tombstone, otherwise 1 to 9); the fields of each shape from 1 up that has
//                   entries.
//   padding         8 zero bytes.
//   pool codec      1 byte: 0 for none, 2 for zstd.
//   pool size       A varint, before compression.
//   pool            Prefixes, dictionaries, alphabets and text, in the order that the fields use
//                   them.
//
// A field is a FieldKind byte, the varint length of its constant prefix in the pool, and:
//
//   0 end           Nothing.
//   1 dictionary    A varint size, a column of lengths and a column of indexes. The strings are in
//                   the pool.
//   2 number        Varints for the minimum and maximum digit count, and a column of values.
//   3 symbols       Varints for the length and the alphabet size, and the packed codes. With `w`
//                   bits per code, each 8 codes take `w` bytes.
//   4 key copy      A column of offsets and a column of lengths.
//   5 text          A column of lengths. The bytes are in the pool.
namespace rpstore::format {
namespace {

// Memtable records are scattered in memory, so the copy would otherwise wait for each of them.
constexpr std::size_t kPrefetchDistance = 8;

// The keys and values of a block, copied into one buffer that has the padding that cells need.
struct PaddedRows {
  explicit PaddedRows(std::span<const Entry> entries)
      : raw_bytes(CountRawBytes(entries)),
        buffer(std::make_unique_for_overwrite<char[]>(raw_bytes + kCellPaddingBytes)),
        keys(entries.size()),
        values(entries.size()) {
    char* position = buffer.get();
    const auto copy_cell = [&position](std::string_view cell) {
      const char* const start = position;
      position = std::copy(cell.begin(), cell.end(), position);
      return std::string_view(start, cell.size());
    };
    for (std::size_t row = 0; row < entries.size(); ++row) {
      const std::string_view ahead =
          entries[std::min(row + kPrefetchDistance, entries.size() - 1)].value;
      for (const std::size_t offset : {std::size_t{0}, ahead.size() / 2, ahead.size()}) {
        __builtin_prefetch(ahead.data() + offset);
      }
      keys[row] = copy_cell(entries[row].key);
      values[row] = copy_cell(entries[row].value);
    }
    std::fill_n(position, kCellPaddingBytes, '\0');
  }

  std::size_t raw_bytes;
  std::unique_ptr<char[]> buffer;
  std::vector<std::string_view> keys;
  std::vector<std::string_view> values;
};

// Sets the shape of each row and returns the number of shapes. A shape may have no row. Values with
// an equal number of separators probably have the same fields.
std::size_t AssignShapes(std::span<const Entry> entries, Cells values,
                         std::span<std::uint8_t> shape_indexes) {
  std::array<std::uint16_t, 256> frequencies{};
  GetEncodeKernels().count_separators(values, shape_indexes.data());
  for (const std::uint8_t count : shape_indexes) ++frequencies[count];
  const std::size_t min_rows = std::max(kMinColumnRows, values.size() / (4 * kMaxShapes));
  std::array<std::uint8_t, 256> shape_of_count;
  shape_of_count.fill(kRareShape);
  std::uint8_t shape_count = kRareShape + 1;
  for (std::size_t count = 0; count < frequencies.size() && shape_count < kMaxShapes; ++count) {
    if (frequencies[count] >= min_rows) shape_of_count[count] = shape_count++;
  }
  for (std::size_t row = 0; row < values.size(); ++row) {
    shape_indexes[row] =
        entries[row].tombstone ? kTombstoneShape : shape_of_count[shape_indexes[row]];
  }
  return shape_count;
}

}  // namespace

std::string EncodeColumnPayload(std::span<const Entry> entries) {
  const PaddedRows rows(entries);
  FieldWriter writer(rows.raw_bytes);
  std::vector<std::string_view> keys = rows.keys;
  WriteFields(keys, {}, writer);

  std::vector<std::uint8_t> shape_indexes(entries.size());
  const std::size_t shape_count = AssignShapes(entries, rows.values, shape_indexes);
  writer.WriteShapes(shape_indexes);
  std::vector<std::string_view> values(entries.size());
  for (std::size_t shape = kTombstoneShape + 1; shape < shape_count; ++shape) {
    if (std::memchr(shape_indexes.data(), static_cast<int>(shape), entries.size()) == nullptr)
      continue;
    std::size_t row_count = 0;
    for (std::size_t row = 0; row < entries.size(); ++row) {
      keys[row_count] = rows.keys[row];
      values[row_count] = rows.values[row];
      row_count += shape_indexes[row] == shape ? 1 : 0;
    }
    WriteFields(std::span(values).first(row_count), std::span(keys).first(row_count), writer);
  }
  return writer.FinishPayload();
}

}  // namespace rpstore::format
