#include "format/column/integer_column.h"

#include <algorithm>
#include <bit>
#include <utility>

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

void PackBits(std::span<const std::uint64_t> values, std::uint64_t base, unsigned width,
              std::string& output) {
  const std::size_t start = output.size();
  const std::size_t end = start + CountPackedBytes(values.size(), width);
  output.resize(end + sizeof(std::uint64_t));
  char* position = &output[start];
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
  for (const std::uint64_t value : values) {
    pending |= (value - base) << pending_bits;
    pending_bits += width;
    std::memcpy(position, &pending, sizeof(pending));
    position += pending_bits / 8;
    pending >>= pending_bits & ~7U;
    pending_bits %= 8;
  }
  output.resize(end);
}

// Clamps each packed value to `range`, which is cheaper than rejecting a larger one.
bool UnpackBits(ByteReader& reader, std::uint64_t base, std::uint64_t range, unsigned width,
                std::span<std::uint64_t> values) {
  const char* const bytes = reader.ReadBytes(CountPackedBytes(values.size(), width)).data();
  if (reader.failed() || width > kMaxIntegerBits) return false;
  const std::uint64_t mask = (std::uint64_t{1} << width) - 1;
  std::size_t bit = 0;
#pragma GCC unroll 4
  for (std::uint64_t& value : values) {
    value =
        base + std::min(range, (LoadInteger<std::uint64_t>(bytes + bit / 8) >> (bit % 8)) & mask);
    bit += width;
  }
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

}  // namespace

void AppendIntegers(std::span<std::uint64_t> values, std::string& output) {
  std::uint64_t minimum = values.front();
  std::uint64_t maximum = values.front();
  for (const std::uint64_t value : values) {
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
  }
  const std::uint64_t range = maximum - minimum;
  AppendVarint(output, minimum);
  AppendVarint(output, range);
  const Mode mode = AreDeltasSmaller(values, range) ? Mode::kDeltas : Mode::kOffsets;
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

bool ReadIntegers(ByteReader& reader, std::uint64_t limit, std::span<std::uint64_t> values) {
  const std::uint64_t minimum = reader.ReadVarint();
  const std::uint64_t range = reader.ReadVarint();
  const auto mode = static_cast<Mode>(reader.ReadByte());
  if (minimum >= limit || range >= limit - minimum) return false;
  if (mode == Mode::kOffsets)
    return UnpackBits(reader, minimum, range, std::bit_width(range), values);

  std::uint64_t offset = std::min(reader.ReadVarint(), range);
  for (std::size_t start = 0; start < values.size(); start += kDeltaGroupSize) {
    const unsigned width = reader.ReadByte();
    if (!UnpackBits(reader, 0, range, width, GetDeltaGroup(values, start))) return false;
  }
  for (std::uint64_t& value : values) {
    offset = std::min(offset + value, offset + value - range - 1);
    value = minimum + offset;
  }
  return mode == Mode::kDeltas;
}

}  // namespace rpstore::format
