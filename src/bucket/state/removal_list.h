#pragma once

#include <cstddef>
#include <vector>

#include "bucket/removal.h"

namespace rpstore::bucket {

// The removals of one bucket. Beyond kMaxBytes, the two oldest of a kind are replaced by their
// hull, so only a window with an older cursor rereads more than was removed.
class RemovalList {
 public:
  static constexpr std::size_t kMaxBytes = 2048;

  // Ascending by time. Adding them in this order to an empty list reproduces the list.
  const std::vector<Removal>& removals() const { return removals_; }

  // Adds the part of `removal` in `bounds`, if any.
  void AddRemoval(const Removal& removal, const KeyRange& bounds);
  void AddRemovals(const RemovalList& other, const KeyRange& bounds);
  void ClipTo(const KeyRange& bounds);

 private:
  // Returns false if no two removals are of one kind.
  bool JoinOldestPair();

  std::vector<Removal> removals_;
  std::size_t size_bytes_ = 0;
};

// Replaces neighbors of a kind by their hull until `removals` have at most `max_bytes`, or one of
// each kind is left. Changes their order.
void CoarsenRemovals(std::vector<Removal>& removals, std::size_t max_bytes);

// Cuts each loss down to the keys that no later exact erasure covers. A reader that keeps its copy
// of lost records would otherwise keep those that were erased since.
std::vector<Removal> SubtractLaterErasures(const std::vector<Removal>& removals);

}  // namespace rpstore::bucket
