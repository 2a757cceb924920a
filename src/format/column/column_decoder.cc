#include <array>
#include <memory>
#include <numeric>
#include <vector>

#include "format/column/column_layout.h"
#include "format/column/field_reader.h"
#include "format/column/integer_column.h"
#include "format/compression.h"

namespace rpstore::format {
namespace {

// Rows that share their fields: all keys, or the values of one shape.
struct RowGroup {
  std::vector<DecodedField> fields;
  std::vector<std::uint32_t> rows;  // Ascending indexes into the block.
};

struct DecodedColumns {
  RowGroup keys;
  std::array<RowGroup, kMaxShapes> shapes;
};

bool ReadColumns(FieldReader& reader, std::uint32_t row_count, DecodedColumns& columns) {
  std::vector<std::uint8_t> shape_indexes(row_count);
  if (!reader.ReadFields(row_count, columns.keys.fields) || !reader.ReadShapes(shape_indexes)) {
    return false;
  }
  columns.keys.rows.resize(row_count);
  for (std::uint32_t row = 0; row < row_count; ++row) {
    columns.keys.rows[row] = row;
    std::vector<std::uint32_t>& rows = columns.shapes[shape_indexes[row]].rows;
    if (rows.empty()) rows.reserve(row_count - row);
    rows.push_back(row);
  }
  for (RowGroup& shape : std::span(columns.shapes).subspan(kTombstoneShape + 1)) {
    if (!shape.rows.empty() && !reader.ReadFields(shape.rows.size(), shape.fields)) return false;
  }
  return reader.IsComplete();
}

// Adds the length of each row of `group` to its element of `lengths`.
void AddRowLengths(const RowGroup& group, std::span<std::uint32_t> lengths) {
  const std::span<const std::uint32_t> rows = group.rows;
  std::uint32_t fixed_length = 0;
  for (const DecodedField& field : group.fields) {
    fixed_length += field.prefix.size();
    if (field.length_mask == 0) {
      fixed_length += field.lengths[0];
      continue;
    }
    for (std::size_t index = 0; index < rows.size(); ++index) {
      lengths[rows[index]] += field.lengths[index];
    }
  }
  for (const std::uint32_t row : rows) lengths[row] += fixed_length;
}

// Points `entries` at their future bytes in `buffer`, with a gap of one chunk after each.
void PlaceEntries(const DecodedColumns& columns, const char* buffer, std::vector<Entry>& entries) {
  const std::size_t row_count = columns.keys.rows.size();
  std::vector<std::uint32_t> key_lengths(row_count);
  std::vector<std::uint32_t> value_lengths(row_count);
  AddRowLengths(columns.keys, key_lengths);
  for (const RowGroup& shape : columns.shapes) AddRowLengths(shape, value_lengths);
  entries.resize(entries.size() + row_count);
  const std::span<Entry> placed = std::span(entries).last(row_count);
  for (std::size_t row = 0; row < row_count; ++row) {
    placed[row].key = {buffer, key_lengths[row]};
    placed[row].value = {buffer + key_lengths[row], value_lengths[row]};
    buffer += key_lengths[row] + value_lengths[row] + kCopyChunkBytes;
  }
  for (const std::uint32_t row : columns.shapes[kTombstoneShape].rows) placed[row].tombstone = true;
}

// Writes the `part` (key or value) of the entries of `group`. Returns false if a field copies bytes
// from outside a key.
bool WriteRowGroup(const RowGroup& group, std::span<const Entry> entries,
                   std::string_view Entry::*part, char* buffer) {
  std::vector<std::string_view> keys;
  for (const DecodedField& field : group.fields) {
    if (field.kind != FieldKind::kKeyCopy) continue;
    if (part == &Entry::key) return false;
    keys.resize(group.rows.size());
    for (std::size_t index = 0; index < keys.size(); ++index) {
      keys[index] = entries[group.rows[index]].key;
      if (field.values[index] + field.GetLength(index) > keys[index].size()) return false;
    }
  }
  std::vector<char*> cursors(group.rows.size());
  std::transform(group.rows.begin(), group.rows.end(), cursors.begin(), [&](std::uint32_t row) {
    return buffer + ((entries[row].*part).data() - buffer);
  });
  AppendFields(group.fields, keys, cursors);
  return true;
}

bool AssembleEntries(const DecodedColumns& columns, const BlockHeader& header,
                     DecodedEntries& output) {
  const std::size_t buffer_bytes = header.raw_bytes + header.entry_count * kCopyChunkBytes;
  char* const buffer = output.AllocateBuffer(buffer_bytes);
  // A sequential fill brings the buffer into the cache far faster than the fields' strided stores.
  std::memset(buffer, 0, buffer_bytes);
  PlaceEntries(columns, buffer, output.entries);
  const std::span<const Entry> entries = std::span(output.entries).last(header.entry_count);
  // Keys come first: values copy from them, and overwrite the surplus of their last chunk.
  if (!WriteRowGroup(columns.keys, entries, &Entry::key, buffer)) return false;
  for (const RowGroup& shape : columns.shapes) {
    if (!WriteRowGroup(shape, entries, &Entry::value, buffer)) return false;
  }
  const auto is_unordered = [](const Entry& left, const Entry& right) {
    return left.key >= right.key;
  };
  return std::adjacent_find(entries.begin(), entries.end(), is_unordered) == entries.end();
}

}  // namespace

bool DecodeColumnPayload(const BlockHeader& header, DecodedEntries& output) {
  ByteReader payload(header.payload);
  const std::string_view column_bytes = payload.ReadSizedBytes();
  payload.ReadBytes(kIntegerPaddingBytes);
  const auto strings_codec = static_cast<BlockCodec>(payload.ReadByte());
  const std::uint64_t strings_size = payload.ReadVarint();
  if (payload.failed() || strings_size > header.raw_bytes || header.entry_count > kMaxColumnRows) {
    return false;
  }
  const auto strings = std::make_unique_for_overwrite<char[]>(strings_size + kCopyChunkBytes);
  if (!DecompressBytes(strings_codec, payload.remaining(), {strings.get(), strings_size})) {
    return false;
  }
  FieldReader reader(column_bytes, {strings.get(), strings_size}, header);
  DecodedColumns columns;
  return ReadColumns(reader, header.entry_count, columns) &&
         AssembleEntries(columns, header, output);
}

}  // namespace rpstore::format
