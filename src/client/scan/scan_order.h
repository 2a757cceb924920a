#pragma once

#include <string>
#include <string_view>

#include "base/key_range.h"

namespace rpstore::client {

// The direction of a scan, so that forward and reverse scans share their code. A range starts at
// the bound that the scan reaches first.
struct ScanOrder {
  bool reverse = false;

  const std::string& GetStart(const KeyRange& range) const {
    return reverse ? range.high : range.low;
  }
  const std::string& GetEnd(const KeyRange& range) const {
    return reverse ? range.low : range.high;
  }
  void SetStart(KeyRange& range, std::string_view bound) const {
    (reverse ? range.high : range.low) = bound;
  }
  void SetEnd(KeyRange& range, std::string_view bound) const {
    (reverse ? range.low : range.high) = bound;
  }

  // Compares two bounds, or two keys.
  bool Precedes(std::string_view left, std::string_view right) const {
    return reverse ? right < left : left < right;
  }
  // Whether `key` belongs to a range that ends at or before `bound`.
  bool IsKeyBefore(std::string_view key, std::string_view bound) const {
    return (key < bound) != reverse;
  }
};

}  // namespace rpstore::client
