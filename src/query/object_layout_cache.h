#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "query/json_members.h"

namespace rpstore::query {

// Recognizes a JSON object that differs from an earlier one only in the digits of its numbers and
// the plain ASCII of its strings. It is then valid too, and has its members at the same offsets, so
// a vectorized comparison replaces parsing. Programs write few such layouts; for other values the
// cache mostly turns itself off. For one thread.
class ObjectLayoutCache {
 public:
  struct Member {
    std::uint16_t name_offset;
    std::uint16_t name_size;
    std::uint16_t text_offset;  // Of JsonValue::text.
    std::uint16_t text_size;
    JsonType type;
    std::uint32_t tag;  // The caller's.
  };

  // Returns the members of `value`, or nothing on a miss. They are valid until the next call.
  std::span<const Member> FindMembers(std::string_view value);
  // May follow a miss of `value`, with the members that JsonMemberReader found, and a tag for each.
  void AddLayout(std::string_view value, std::span<const JsonMember> members,
                 std::span<const std::uint32_t> tags);
  // Whether AddLayout would consider the value of the last miss.
  bool AcceptsLayout() const { return missed_layout_ != nullptr; }

 private:
  struct Layout {
    // The byte at each offset lies in [min, min + range].
    std::vector<std::uint8_t> mins;
    std::vector<std::uint8_t> ranges;
    std::vector<Member> members;
  };

  static constexpr int kInitialCredit = 64;

  std::vector<Layout> layouts_;  // By a hash. Allocated on first use.
  Layout* missed_layout_ = nullptr;
  // Rises with hits and falls with misses. While it is negative, it counts lookups to skip.
  int credit_ = kInitialCredit;
};

}  // namespace rpstore::query
