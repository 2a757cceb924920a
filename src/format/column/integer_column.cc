#include "format/column/integer_column.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "format/column/decode_kernels.h"
#include "format/column/encode_kernels.h"

// An integer column is a varint minimum, a varint range (maximum minus minimum), a mode byte and
// the mode's data. Bits are packed from the least significant end, and each packed sequence is
// padded to a whole byte.
//
//   0 offsets       Each value minus the minimum, in as many bits as the range has.
//   1 deltas        A varint start offset; then, for each 32 values, a width byte and the
//                   differences from the previous value modulo (range + 1).
namespace rpstore::format {
namespace {

enum class Mode : std::uint8_t { kOffsets, kDeltas };

// Each group of deltas has its own bit width, which confines the cost of an outlier.
constexpr std::size_t kDeltaGroupSize = 32;

std::size_t CountPackedBytes(std::size_t count, std::size_t width) {
  return (count * width + 7) / 8;
}

template <typename Value>
std::span<Value> GetDeltaGroup(std::span<Value> values, std::size_t start) {
  return values.subspan(start, std::min(kDeltaGroupSize, values.size() - start));
}

// With a constant width, every offset and shift of a batch is a constant too.
template <std::size_t kWidth>
void PackBatches(const std::uint64_t* values, std::size_t batch_count, std::uint64_t base,
                 char* bytes) {
  for (; batch_count > 0; --batch_count, values += kPackedBatchSize) {
    std::uint64_t pending = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kPackedBatchSize; ++index) {
      const std::size_t shift = index * kWidth % 8;
      pending |= (values[index] - base) << shift;
      std::memcpy(bytes, &pending, sizeof(pending));
      bytes += (shift + kWidth) / 8;
      pending >>= (shift + kWidth) / 8 * 8;
    }
  }
}

constexpr auto kBatchPackers = []<std::size_t... kWidths>(std::index_sequence<kWidths...>) {
  return std::array{PackBatches<kWidths>...};
}
(std::make_index_sequence<kMaxIntegerBits + 1>());

void PackBits(std::span<const std::uint64_t> values, std::uint64_t base, unsigned width,
              std::string& output) {
  if (width == 0) return;
  const std::size_t start = output.size();
  const std::size_t batch_count = values.size() / kPackedBatchSize;
  output.resize(start + (batch_count + 1) * width + sizeof(std::uint64_t));
  kBatchPackers[width](values.data(), batch_count, base, &output[start]);
  if (const auto rest = values.subspan(batch_count * kPackedBatchSize); !rest.empty()) {
    std::array<std::uint64_t, kPackedBatchSize> padded;
    std::fill(std::copy(rest.begin(), rest.end(), padded.begin()), padded.end(), base);
    kBatchPackers[width](padded.data(), 1, base, &output[start + batch_count * width]);
  }
  output.resize(start + CountPackedBytes(values.size(), width));
}

// Clamps each packed value to `range`, which is cheaper than rejecting a larger one.
bool UnpackBits(ByteReader& reader, std::uint64_t base, std::uint64_t range, unsigned width,
                RowSelection rows, const DecodeKernels& kernels, std::uint64_t* values) {
  const std::string_view bytes = reader.ReadBytes(CountPackedBytes(rows.row_count, width));
  if (reader.failed() || width > kMaxIntegerBits) return false;
  const std::size_t first_batch = rows.first / kPackedBatchSize;
  kernels.unpack_integers(
      bytes.data() + first_batch * width, width, base, range,
      {values + first_batch * kPackedBatchSize, values + GetPaddedCount(rows.first + rows.count)});
  return true;
}

// Deltas are taken modulo the size of the range, so that a counter that wraps around, such as the
// seconds of a time, has no large delta.
std::uint64_t SubtractModulo(std::uint64_t value, std::uint64_t previous, std::uint64_t modulus) {
  return value - previous + (modulus & -static_cast<std::uint64_t>(value < previous));
}

bool AreDeltasSmaller(std::span<const std::uint64_t> values, std::uint64_t range) {
  const std::size_t range_width = std::bit_width(range);
  std::size_t delta_bytes = sizeof(std::uint32_t);
  std::size_t wide_group_count = 0;
  std::uint64_t previous = values.front();
  for (std::size_t start = 0; start < values.size(); start += kDeltaGroupSize) {
    const auto group = GetDeltaGroup(values, start);
    std::uint64_t bits = 0;
    for (const std::uint64_t value : group) {
      bits |= SubtractModulo(value, std::exchange(previous, value), range + 1);
    }
    const std::size_t width = std::bit_width(bits);
    delta_bytes += 1 + CountPackedBytes(group.size(), width);
    // Most columns are unordered, and their first two groups show it.
    if (width == range_width && ++wide_group_count == 2 && start == kDeltaGroupSize) return false;
  }
  return delta_bytes < CountPackedBytes(values.size(), range_width);
}

struct ColumnHeader {
  bool IsValid(std::uint64_t limit) const {
    return minimum < limit && range < limit - minimum && mode <= Mode::kDeltas;
  }

  std::uint64_t minimum = 0;
  std::uint64_t range = 0;
  Mode mode = Mode::kOffsets;
};

inline ColumnHeader ReadColumnHeader(ByteReader& reader) {
  return {reader.ReadVarint(), reader.ReadVarint(), static_cast<Mode>(reader.ReadByte())};
}

}  // namespace

void AppendIntegers(std::span<std::uint64_t> values, std::string& output) {
  const auto [minimum, maximum] = GetEncodeKernels().find_integer_bounds(values);
  const std::uint64_t range = maximum - minimum;
  AppendVarint(output, minimum);
  AppendVarint(output, range);
  const Mode mode = range > 0 && AreDeltasSmaller(values, range) ? Mode::kDeltas : Mode::kOffsets;
  output.push_back(static_cast<char>(mode));
  if (mode == Mode::kOffsets) return PackBits(values, minimum, std::bit_width(range), output);

  std::uint64_t previous = values.front();
  AppendVarint(output, previous - minimum);
  for (std::size_t start = 0; start < values.size(); start += kDeltaGroupSize) {
    const auto group = GetDeltaGroup(values, start);
    std::uint64_t bits = 0;
    for (std::uint64_t& value : group) {
      const std::uint64_t current = value;
      value = SubtractModulo(current, std::exchange(previous, current), range + 1);
      bits |= value;
    }
    output.push_back(static_cast<char>(std::bit_width(bits)));
    PackBits(group, 0, std::bit_width(bits), output);
  }
}

std::optional<IntegerColumn> ReadIntegers(ByteReader& reader, std::uint64_t limit,
                                          RowSelection rows, const DecodeKernels& kernels,
                                          std::uint64_t* values) {
  const ColumnHeader header = ReadColumnHeader(reader);
  if (!header.IsValid(limit)) return std::nullopt;
  const auto [minimum, range, mode] = header;
  const IntegerColumn column{values + rows.first, minimum, minimum + range};
  if (mode == Mode::kOffsets) {
    if (!UnpackBits(reader, minimum, range, std::bit_width(range), rows, kernels, values))
      return std::nullopt;
    return column;
  }
  std::uint64_t offset = std::min(reader.ReadVarint(), range);
  for (std::size_t start = 0; start < rows.row_count; start += kDeltaGroupSize) {
    const unsigned width = reader.ReadByte();
    const std::size_t count = std::min(kDeltaGroupSize, rows.row_count - start);
    if (!UnpackBits(reader, 0, range, width, {count, 0, count}, kernels, values + start))
      return std::nullopt;
  }
  for (std::uint64_t& value : std::span(values, rows.first + rows.count)) {
    offset = std::min(offset + value, offset + value - range - 1);
    value = minimum + offset;
  }
  return column;
}

bool LocateIntegers(ByteReader& reader, std::uint64_t limit, std::size_t count,
                    PackedIntegers& column) {
  const char* const start = reader.remaining().data();
  const ColumnHeader header = ReadColumnHeader(reader);
  if (!header.IsValid(limit)) return false;
  column.min = header.minimum;
  column.max = header.minimum + header.range;
  column.count = count;
  column.has_deltas = header.mode == Mode::kDeltas;
  if (column.has_deltas) {
    column.width = 0;
    reader.ReadVarint();
    for (std::size_t first = 0; first < count; first += kDeltaGroupSize) {
      const unsigned width = reader.ReadByte();
      if (width > kMaxIntegerBits) return false;
      reader.ReadBytes(CountPackedBytes(std::min(kDeltaGroupSize, count - first), width));
    }
  } else {
    column.width = std::bit_width(header.range);
    column.packed = reader.ReadBytes(CountPackedBytes(count, column.width)).data();
  }
  column.encoded = {start, reader.remaining().data()};
  return !reader.failed() && column.width <= kMaxIntegerBits;
}

}  // namespace rpstore::format
