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
  struct Findings {
    // A bound must be mergeable in two sweeps, so that the retry of a failed move still finds it.
    std::set<std::string> mergeable_keys;
    std::map<std::string, TimePoint> stranded_since;  // By the bucket's high bound.
  };
  // A pass over the buckets of one group. It takes several rounds if there are thousands.
  struct Sweep {
    std::string next_key;
    Findings current;
    Findings previous;
  };

  void ContinueSweep(BucketGroup& group, Sweep& sweep);

  ControllerContext& context_;
  RangeMover& mover_;
  TimePoint next_round_time_;
  std::map<GroupId, Sweep> sweeps_;
};

}  // namespace rpstore
