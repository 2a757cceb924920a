#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "routing/descriptor.h"

namespace rpstore {

// A set of keys, stored as disjoint intervals that do not touch. Not thread-safe.
class CoverageSet {
 public:
  CoverageSet() = default;
  explicit CoverageSet(const KeyRange& range) { Add(range); }

  void Add(const KeyRange& range);

  // These return the parts of `range` that are in the set, or not in it, in ascending order.
  std::vector<KeyRange> ListCovered(const KeyRange& range) const;
  std::vector<KeyRange> ListGaps(const KeyRange& range) const;

 private:
  std::map<std::string, std::string, std::less<>> lows_by_high_;
};

// Returns the keys of `buckets` as ascending ranges that do not touch.
std::vector<KeyRange> CoalesceRanges(const std::vector<BucketDescriptor>& buckets);

}  // namespace rpstore
