#include "protocol/field_count.h"

#include <google/protobuf/io/coded_stream.h>

#include <cstdint>

namespace rpstore {
namespace {

// The low three bits of a tag in the protobuf encoding.
enum class WireType : std::uint8_t { kVarint, kFixed64, kBytes, kStartGroup, kEndGroup, kFixed32 };

// Returns false at the end of `input` or at a malformed field. A group's delimiters and members
// are skipped as separate fields, which needs no recursion.
bool SkipField(google::protobuf::io::CodedInputStream& input) {
  const std::uint32_t tag = input.ReadTag();
  if (tag == 0) return false;
  std::uint64_t value = 0;
  int size_bytes = 0;
  switch (static_cast<WireType>(tag & 7U)) {
    case WireType::kVarint:
      return input.ReadVarint64(&value);
    case WireType::kFixed64:
      return input.Skip(sizeof(std::uint64_t));
    case WireType::kBytes:
      return input.ReadVarintSizeAsInt(&size_bytes) && input.Skip(size_bytes);
    case WireType::kStartGroup:
    case WireType::kEndGroup:
      return true;
    case WireType::kFixed32:
      return input.Skip(sizeof(std::uint32_t));
  }
  return false;
}

}  // namespace

bool ExceedsFieldCount(std::string_view message, std::size_t max_count) {
  constexpr std::size_t kMinFieldBytes = 2;
  if (message.size() <= kMinFieldBytes * max_count) return false;
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(message.data()), static_cast<int>(message.size()));
  for (std::size_t count = 0; count <= max_count; ++count) {
    if (!SkipField(input)) return false;
  }
  return true;
}

}  // namespace rpstore
