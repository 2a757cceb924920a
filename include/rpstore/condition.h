#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "rpstore/status.h"

namespace rpstore {

enum class Comparison : std::uint8_t {
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
};

// Compares a column of a record with constants. docs/guide/queries.md has the rules for each type.
struct Condition {
  // "route", "time", "id", "key", "value", or a top-level member of a value that is a JSON object.
  // "value.NAME" always means the member NAME. A missing or null member matches no comparison.
  std::string column;
  Comparison comparison = Comparison::kEqual;
  // kEqual matches any of them, and kNotEqual none. The other comparisons take exactly one. Times
  // are in RFC 3339.
  std::vector<std::string> values;

  bool operator==(const Condition&) const = default;
};

// Parses "event=damaged,lost" or "grams >= 1000". A name or a value in double quotes is a JSON
// string, and may contain commas, operators and outer spaces. Returns kInvalidArgument otherwise.
Result<Condition> ParseCondition(std::string_view text);
// The inverse of ParseCondition, for a condition in UTF-8.
std::string FormatCondition(const Condition& condition);

}  // namespace rpstore
