#pragma once

#include <map>
#include <set>
#include <string>

#include "controller/range_mover.h"

namespace rpstore {

// Merges the underfull neighbors of the groups that this node leads. A nearly empty bucket whose
// neighbors have other owners is handed to the owner of its upper neighbor, which merges it; but
// only after it has been idle for a while, so that merges do not undo splits by load.
class BucketMerger {
 public:
  BucketMerger(ControllerContext& context, RangeMover& mover)
      : context_(context), mover_(mover), next_round_time_(context.runtime.Now()) {}

  // Called every second.
  void RunRound();

 private:
  ControllerContext& context_;
  RangeMover& mover_;
  TimePoint next_round_time_;
  // A bound must be mergeable in two rounds, so that the retry of a failed move finds it in place.
  std::set<std::string> mergeable_keys_;
  std::map<std::string, TimePoint> stranded_since_;  // By the bucket's high bound.
};

}  // namespace rpstore
