#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// The rule that names the columns of a record, for conditions and for results.
namespace rpstore::query {

// The part of a record that a column shows.
struct ColumnSource {
  enum class Kind : std::uint8_t { kRoute, kTime, kId, kKey, kValue, kMember };

  // Whether the column is a part of the keys that DecodeKey accepts.
  bool IsKeyPart() const { return kind <= Kind::kId; }

  Kind kind = Kind::kMember;
  // The top-level member of the value. A key part shows this member if DecodeKey rejects the key.
  // Empty for kKey and kValue.
  std::string member;
};

// "route", "time", "id", "key" and "value" are built in. "value.NAME" is the member NAME, and any
// other name is the member with that name.
ColumnSource ResolveColumnName(std::string_view name);
// Returns the shortest name that ResolveColumnName maps to kMember and `member`.
std::string GetMemberColumnName(std::string_view member);

}  // namespace rpstore::query
