#include "format/column/decoded_field.h"

#include <algorithm>
#include <array>

#include "format/byte_coding.h"
#include "format/column/decimal.h"

namespace rpstore::format {
namespace {

// Rows are written in tiles that stay in the L1 cache across all fields.
constexpr std::size_t kTileRows = 64;

using Chunk = char __attribute__((vector_size(kCopyChunkBytes)));

struct Tile {
  char** cursors;
  std::size_t begin;
  std::size_t end;
  // The bytes of the fixed-length fields so far, which the cursors do not include.
  std::size_t offset = 0;
};

inline void StoreChunk(Chunk chunk, char* output) { std::memcpy(output, &chunk, sizeof(chunk)); }

// The next field overwrites the surplus of the last chunk.
inline void CopyChunks(const char* source, std::size_t length, char* output) {
  StoreChunk(LoadInteger<Chunk>(source), output);
  for (std::size_t offset = sizeof(Chunk); offset < length; offset += sizeof(Chunk)) {
    StoreChunk(LoadInteger<Chunk>(source + offset), output + offset);
  }
}

// Writes the last `length` (1 to 8) bytes of `digits`.
inline void StoreDigits(std::uint64_t digits, std::size_t length, char* output) {
  digits >>= 8 * (8 - length);
  std::memcpy(output, &digits, sizeof(digits));
}

// `field` is a copy, so that the compiler need not reload it after each store through a char*.
template <typename WriteCell>
void AppendCells(const DecodedField field, const Tile tile, WriteCell write_cell) {
  const std::size_t prefix_bytes = field.prefix.size();
  if (prefix_bytes > sizeof(Chunk)) {
    for (std::size_t row = tile.begin; row < tile.end; ++row) {
      CopyChunks(field.prefix.data(), prefix_bytes, tile.cursors[row] + tile.offset);
    }
  }
  const auto prefix = LoadInteger<Chunk>(field.prefix.data());
  const auto append_cell = [&](std::size_t row, std::size_t length) {
    char* const output = tile.cursors[row] + tile.offset;
    StoreChunk(prefix, output);
    write_cell(row, length, output + prefix_bytes);
  };
  if (field.length_mask == 0) {
    const std::size_t length = field.lengths[0];
#pragma GCC unroll 2
    for (std::size_t row = tile.begin; row < tile.end; ++row) append_cell(row, length);
    return;
  }
  for (std::size_t row = tile.begin; row < tile.end; ++row) {
    append_cell(row, field.lengths[row]);
    tile.cursors[row] += field.lengths[row];
  }
}

void AppendNumbers(const DecodedField& field, const Tile& tile) {
  const std::uint64_t* const values = field.values;
  if (field.max_digits <= 4) {
    AppendCells(field, tile, [values](std::size_t row, std::size_t length, char* output) {
      StoreDigits(std::uint64_t{kFourDigitTable[values[row]]} << 32, length, output);
    });
  } else if (field.max_digits <= 8) {
    AppendCells(field, tile, [values](std::size_t row, std::size_t length, char* output) {
      StoreDigits(FormatEightDigits(values[row]), length, output);
    });
  } else {
    AppendCells(field, tile, [values](std::size_t row, std::size_t length, char* output) {
      const std::uint64_t value = values[row];
      const std::size_t high_length = std::max<std::size_t>(length, 8) - 8;
      StoreDigits(FormatEightDigits(value / kEightDigitLimit),
                  std::max<std::size_t>(high_length, 1), output);
      StoreDigits(FormatEightDigits(value % kEightDigitLimit), length - high_length,
                  output + high_length);
    });
  }
}

void AppendField(const DecodedField& field, const std::string_view* keys, const Tile& tile) {
  const std::uint64_t* const offsets = field.values;
  if (field.kind == FieldKind::kNumber) {
    AppendNumbers(field, tile);
  } else if (field.kind == FieldKind::kEnd) {
    AppendCells(field, tile, [](std::size_t, std::size_t, char*) {});
  } else if (field.kind == FieldKind::kKeyCopy) {
    AppendCells(field, tile, [keys, offsets](std::size_t row, std::size_t length, char* output) {
      CopyChunks(keys[row].data() + offsets[row], length, output);
    });
  } else {
    AppendCells(field, tile,
                [text = field.text, offsets](std::size_t row, std::size_t length, char* output) {
                  CopyChunks(text + offsets[row], length, output);
                });
  }
}

}  // namespace

void AppendFields(std::span<const DecodedField> fields, std::span<const std::string_view> keys,
                  std::span<char*> cursors) {
  for (std::size_t begin = 0; begin < cursors.size(); begin += kTileRows) {
    Tile tile{cursors.data(), begin, std::min(begin + kTileRows, cursors.size())};
    for (const DecodedField& field : fields) {
      AppendField(field, keys.data(), tile);
      tile.offset += field.GetFixedBytes();
    }
  }
}

}  // namespace rpstore::format
