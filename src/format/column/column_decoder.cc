#include <algorithm>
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

// Both keys have the same first `shared_bytes`. The next 16
// bytes almost always decide.
bool IsKeyBelow(std::string_view left, std::string_view right, std::size_t shared_bytes) {
  const auto load_bytes = [shared_bytes](std::string_view key) {
    const auto words = LoadInteger<std::array<std::uint64_t, 2>>(key.data() + shared_bytes);
    return static_cast<__uint128_t>(__builtin_bswap64(words[0])) << 64 |
           __builtin_bswap64(words[1]);
  };
  const bool are_long = std::min(left.size(), right.size()) >= shared_bytes + sizeof(__uint128_t);
  return (are_long && load_bytes(left) < load_bytes(right)) || left < right;
}

// Decodes the keys of one block, and then the values of some of its rows.
class RowAssembler {
 public:
  RowAssembler(FieldReader& reader, DecodedEntries& output) : reader_(reader), output_(output) {
    fields_.reserve(kMaxFields / 4);
  }

  // Makes one buffer serve all keys and values of the block.
  void ReserveWholeBlock(const BlockHeader& header) {
    const std::size_t size_bytes = header.raw_bytes + 2 * kCopyChunkBytes * header.entry_count;
    available_ = {output_.AllocateBuffer(size_bytes), size_bytes};
  }

  bool DecodeKeys(std::span<Entry> entries) {
    rows_.resize(entries.size());
    std::iota(rows_.begin(), rows_.end(), entries.data());
    shape_indexes_.resize(entries.size());
    if (!DecodeRows({entries.size(), 0, entries.size()}, &Entry::key) ||
        !reader_.ReadShapes(shape_indexes_)) {
      return false;
    }
    const std::size_t shared_bytes = fields_.front().prefix.size();
    for (std::size_t row = 0; row < entries.size(); ++row) {
      entries[row].tombstone = shape_indexes_[row] == kTombstoneShape;
      if (row > 0 && !IsKeyBelow(entries[row - 1].key, entries[row].key, shared_bytes))
        return false;
    }
    return true;
  }

  // `entries` are the rows of the block from `first_row` on.
  bool DecodeValues(std::span<Entry> entries, std::size_t first_row) {
    const std::span<const std::uint8_t> shapes = shape_indexes_;
    unsigned shape_mask = 0;
    for (const std::uint8_t shape : shapes) shape_mask |= 1U << shape;
    for (std::uint8_t shape = kTombstoneShape + 1; shape < kMaxShapes; ++shape) {
      if ((shape_mask >> shape & 1) == 0) continue;
      RowSelection selection;
      selection.row_count = std::count(shapes.begin(), shapes.end(), shape);
      selection.first = std::count(shapes.begin(), shapes.begin() + first_row, shape);
      rows_.resize(entries.size());
      for (std::size_t row = 0; row < entries.size(); ++row) {
        rows_[selection.count] = &entries[row];
        selection.count += shapes[first_row + row] == shape ? 1 : 0;
      }
      rows_.resize(selection.count);
      if (!DecodeRows(selection, &Entry::value)) return false;
    }
    return true;
  }

 private:
  // Reads the next list of fields, and sets the `part` (key or value) of `rows_`.
  bool DecodeRows(RowSelection selection, std::string_view Entry::*part) {
    fields_.clear();
    if (!reader_.ReadFields(selection, fields_) || !ListCopiedKeys(part)) return false;
    PlaceRows(part);
    AppendFields(fields_, keys_, cursors_);
    return true;
  }

  // Returns false if a field copies bytes from outside a key.
  bool ListCopiedKeys(std::string_view Entry::*part) {
    for (const DecodedField& field : fields_) {
      if (field.kind != FieldKind::kKeyCopy) continue;
      if (part == &Entry::key) return false;
      keys_.resize(rows_.size());
      for (std::size_t row = 0; row < keys_.size(); ++row) {
        keys_[row] = rows_[row]->key;
        if (field.values[row] + field.GetLength(row) > keys_[row].size()) return false;
      }
    }
    return true;
  }

  // Points `rows_` and `cursors_` at the future bytes, with a gap of one chunk after each row.
  void PlaceRows(std::string_view Entry::*part) {
    const std::size_t row_count = rows_.size();
    std::vector<std::uint32_t> lengths(row_count);
    std::size_t fixed_length = 0;
    for (const DecodedField& field : fields_) {
      fixed_length += field.GetFixedBytes();
      if (field.length_mask == 0) continue;
      for (std::size_t row = 0; row < row_count; ++row) lengths[row] += field.lengths[row];
    }
    const std::size_t size_bytes = std::accumulate(lengths.begin(), lengths.end(),
                                                   (fixed_length + kCopyChunkBytes) * row_count);
    if (size_bytes > available_.size())
      available_ = {output_.AllocateBuffer(size_bytes), size_bytes};
    char* position = available_.data();
    available_ = available_.subspan(size_bytes);
    // A sequential fill brings the buffer into the cache far faster than strided stores do.
    std::fill_n(position, size_bytes, '\0');
    cursors_.resize(row_count);
    for (std::size_t row = 0; row < row_count; ++row) {
      cursors_[row] = position;
      rows_[row]->*part = {position, fixed_length + lengths[row]};
      position += fixed_length + lengths[row] + kCopyChunkBytes;
    }
  }

  FieldReader& reader_;
  DecodedEntries& output_;
  std::span<char> available_;
  std::vector<std::uint8_t> shape_indexes_;
  // These describe the selected rows that share one list of fields.
  std::vector<DecodedField> fields_;
  std::vector<Entry*> rows_;
  std::vector<std::string_view> keys_;
  std::vector<char*> cursors_;
};

bool AssembleEntries(FieldReader& reader, const BlockHeader& header, const DecodeOptions& options,
                     DecodedEntries& output) {
  RowAssembler assembler(reader, output);
  const bool is_whole = options.range == nullptr && !options.skips_values;
  if (is_whole) assembler.ReserveWholeBlock(header);
  output.entries.resize(output.entries.size() + header.entry_count);
  const std::span<Entry> entries = std::span(output.entries).last(header.entry_count);
  if (!assembler.DecodeKeys(entries)) return false;
  if (is_whole) return assembler.DecodeValues(entries, 0) && reader.IsComplete();
  if (options.skips_values) return true;
  const std::span<const Entry> selected = ClipEntries(entries, *options.range);
  const std::size_t first_row = selected.data() - entries.data();
  return selected.empty() ||
         assembler.DecodeValues(entries.subspan(first_row, selected.size()), first_row);
}

}  // namespace

bool DecodeColumnPayload(const BlockHeader& header, const DecodeOptions& options,
                         DecodedEntries& output) {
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
  return AssembleEntries(reader, header, options, output);
}

}  // namespace rpstore::format
