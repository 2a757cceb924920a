#include "bucket/state/removal_list.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "routing/coverage_set.h"

namespace rpstore::bucket {
namespace {

std::size_t GetSizeBytes(const Removal& removal) {
  return removal.range.low.size() + removal.range.high.size() + sizeof(removal.time);
}

std::size_t GetSizeBytes(const std::vector<Removal>& removals) {
  std::size_t size_bytes = 0;
  for (const Removal& removal : removals) size_bytes += GetSizeBytes(removal);
  return size_bytes;
}

void ExtendToHull(Removal& hull, Removal other) {
  hull.slots |= other.slots;
  if (hull.time >= other.time && hull.range.Covers(other.range)) return;
  hull.is_joined = !hull.is_lost;
  if (other.range.low < hull.range.low) hull.range.low = std::move(other.range.low);
  if (other.range.high > hull.range.high) hull.range.high = std::move(other.range.high);
  hull.time = std::max(hull.time, other.time);
}

}  // namespace

void RemovalList::AddRemoval(const Removal& removal, const KeyRange& bounds) {
  Removal clipped = removal.Intersect(bounds);
  if (clipped.range.empty()) return;
  // A gather brings back the copies that its spread has made.
  if (std::ranges::find(removals_, clipped) != removals_.end()) return;
  const auto position = std::ranges::upper_bound(removals_, clipped.time, {}, &Removal::time);
  size_bytes_ += GetSizeBytes(clipped);
  removals_.insert(position, std::move(clipped));
  while (size_bytes_ > kMaxBytes && JoinOldestPair()) continue;
}

void RemovalList::AddRemovals(const RemovalList& other, const KeyRange& bounds) {
  for (const Removal& removal : other.removals_) AddRemoval(removal, bounds);
}

void RemovalList::ClipTo(const KeyRange& bounds) { AddRemovals(std::exchange(*this, {}), bounds); }

bool RemovalList::JoinOldestPair() {
  for (auto older = removals_.begin(); older != removals_.end(); ++older) {
    const auto newer =
        std::ranges::find(older + 1, removals_.end(), older->is_lost, &Removal::is_lost);
    if (newer == removals_.end()) continue;
    size_bytes_ -= GetSizeBytes(*older) + GetSizeBytes(*newer);
    ExtendToHull(*newer, std::move(*older));
    // The list has no duplicates, or it would not reproduce itself.
    if (std::find(newer + 1, removals_.end(), *newer) != removals_.end()) {
      removals_.erase(newer);
    } else {
      size_bytes_ += GetSizeBytes(*newer);
    }
    removals_.erase(older);
    return true;
  }
  return false;
}

void CoarsenRemovals(std::vector<Removal>& removals, std::size_t max_bytes) {
  if (GetSizeBytes(removals) <= max_bytes) return;
  std::ranges::stable_sort(removals, {}, [](const Removal& removal) {
    return std::tie(removal.is_lost, removal.range.low);
  });
  for (std::size_t previous_count = 0;
       removals.size() != previous_count && GetSizeBytes(removals) > max_bytes;) {
    previous_count = removals.size();
    std::vector<Removal> hulls;
    bool is_pair_open = false;
    for (Removal& removal : removals) {
      const bool joins = is_pair_open && hulls.back().is_lost == removal.is_lost;
      joins ? ExtendToHull(hulls.back(), std::move(removal)) : hulls.push_back(std::move(removal));
      is_pair_open = !joins;
    }
    removals = std::move(hulls);
  }
}

std::vector<Removal> SubtractLaterErasures(const std::vector<Removal>& removals) {
  std::vector<Removal> result;
  for (const Removal& removal : removals) {
    if (!removal.is_lost) {
      result.push_back(removal);
      continue;
    }
    CoverageSet lost(removal.range);
    for (const Removal& other : removals) {
      // A loss raises the clock, so an erasure with its time has followed it.
      if (!other.is_lost && !other.is_joined && other.time >= removal.time &&
          other.range.Overlaps(removal.range)) {
        lost.Remove(other.range);
      }
    }
    for (KeyRange& range : lost.ListCovered(removal.range)) {
      result.emplace_back(removal).range = std::move(range);
    }
  }
  return result;
}

}  // namespace rpstore::bucket
