#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/key_region.h"
#include "routing/descriptor.h"

namespace rpstore {

// A union of regions. Not thread-safe.
class CoverageSet {
 public:
  CoverageSet() = default;
  explicit CoverageSet(const KeyRange& range) { Add(range); }

  void Add(const KeyRange& range, SlotMask slots = SlotMask::All());
  void Remove(const KeyRange& range, SlotMask slots = SlotMask::All());
  bool empty() const { return steps_.empty(); }

  // These return the parts of `region` that are in the set, or not in it. Their ranges are
  // ascending and disjoint, and touch only if their slots differ.
  std::vector<KeyRegion> ListCoveredRegions(const KeyRegion& region) const;
  std::vector<KeyRegion> ListGapRegions(const KeyRegion& region) const;

  // These return the parts of `range` of which the set has all slots, or lacks any, as ascending
  // ranges that do not touch.
  std::vector<KeyRange> ListCovered(const KeyRange& range) const;
  std::vector<KeyRange> ListGaps(const KeyRange& range) const;

 private:
  using Steps = std::map<std::string, SlotMask, std::less<>>;

  SlotMask GetSlotsBefore(Steps::const_iterator step) const;
  void Update(const KeyRange& range, SlotMask added, SlotMask removed);
  // `select` maps the set's slots at a key to the result's.
  template <typename Select>
  std::vector<KeyRegion> ListRegions(const KeyRange& range, Select select) const;

  // The slots from each key up to the next. Each differs from its predecessor.
  Steps steps_;
};

// Returns the union of `buckets`, in the form of CoverageSet::ListCoveredRegions.
std::vector<KeyRegion> CoalesceRegions(const std::vector<BucketDescriptor>& buckets);

}  // namespace rpstore
