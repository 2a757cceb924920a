#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace rpstore::format {

static_assert(std::endian::native == std::endian::little, "Formats store native integers");

template <typename Integer>
Integer LoadInteger(const void* source) {
  Integer value;
  std::memcpy(&value, source, sizeof(value));
  return value;
}

inline void AppendVarint(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

// Appends the length of `bytes` as a varint, then `bytes`.
inline void AppendSizedBytes(std::string& output, std::string_view bytes) {
  AppendVarint(output, bytes.size());
  output.append(bytes);
}

inline std::size_t GetCommonPrefixLength(std::string_view left, std::string_view right) {
  const std::size_t limit = std::min(left.size(), right.size());
  std::size_t length = 0;
  for (; length + 8 <= limit; length += 8) {
    const std::uint64_t difference = LoadInteger<std::uint64_t>(left.data() + length) ^
                                     LoadInteger<std::uint64_t>(right.data() + length);
    if (difference != 0) return length + std::countr_zero(difference) / 8;
  }
  while (length < limit && left[length] == right[length]) ++length;
  return length;
}

// Reads untrusted bytes. A read past the end returns zero or an empty view and sets failed(), so
// that a caller can check once after several reads.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : remaining_(input) {}

  std::uint8_t ReadByte() {
    const std::string_view byte = ReadBytes(1);
    return byte.empty() ? 0 : static_cast<std::uint8_t>(byte[0]);
  }
  std::uint64_t ReadVarint() {
    constexpr std::size_t kMaxVarintBytes = 10;
    const char* const start = remaining_.data();
    const std::size_t limit = std::min(remaining_.size(), kMaxVarintBytes);
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < limit; ++index) {
      const std::uint64_t byte = static_cast<std::uint8_t>(start[index]);
      value |= (byte & 0x7F) << (7 * index);
      if (byte < 0x80) {
        remaining_.remove_prefix(index + 1);
        return value;
      }
    }
    remaining_.remove_prefix(limit);
    failed_ = true;
    return 0;
  }
  std::string_view ReadBytes(std::uint64_t length) {
    if (length > remaining_.size()) [[unlikely]] {
      failed_ = true;
      length = 0;
    }
    const std::string_view bytes(remaining_.data(), length);
    remaining_.remove_prefix(length);
    return bytes;
  }
  std::string_view ReadSizedBytes() { return ReadBytes(ReadVarint()); }

  std::string_view remaining() const { return remaining_; }
  bool IsConsumed() const { return !failed_ && remaining_.empty(); }
  bool failed() const { return failed_; }

 private:
  std::string_view remaining_;
  bool failed_ = false;
};

}  // namespace rpstore::format
