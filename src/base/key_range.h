#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

// Returns the upper bound of the key space: kMaxKeyBytes + 1 bytes of 0xFF. It exceeds every valid
// key, so range bounds compare as plain strings with no special case for infinity.
const std::string& GetEndKey();

// The half-open interval [low, high) of keys, ordered as unsigned bytes.
struct KeyRange {
  std::string low;
  std::string high;

  static KeyRange All() { return {"", GetEndKey()}; }
  static KeyRange ForKey(std::string_view key) {
    return {std::string(key), std::string(key) + '\0'};
  }

  bool empty() const { return low >= high; }
  bool Contains(std::string_view key) const { return low <= key && key < high; }
  bool Covers(const KeyRange& other) const { return low <= other.low && other.high <= high; }
  bool Overlaps(const KeyRange& other) const {
    return std::max(low, other.low) < std::min(high, other.high);
  }
  KeyRange Intersect(const KeyRange& other) const {
    return {std::max(low, other.low), std::min(high, other.high)};
  }
  // Returns a printable form for logs and error messages.
  std::string ToString() const;

  bool operator==(const KeyRange&) const = default;
};

// Both return kInvalidArgument, naming the limit, for a size outside rpstore/limits.h.
Status ValidateKey(std::string_view key);
Status ValidateValue(std::string_view value);

}  // namespace rpstore
