#pragma once

#include <deque>
#include <string>
#include <utility>

#include "controller/range_mover.h"

namespace rpstore {

// Applies the `scatter` policy, RP*'s own: every split hands one half to another group.
class BucketScatterer {
 public:
  BucketScatterer(ControllerContext& context, RangeMover& mover);

 private:
  using BucketReference = std::pair<GroupId, std::string>;  // The owner and the low bound.

  void HandleEvent(const BucketEvent& event);
  // Returns false if the bucket was already queued.
  bool EnqueueBucket(BucketReference bucket);
  void StartHandoffs();
  void StartHandoff(GroupId source, const std::string& key);

  ControllerContext& context_;
  RangeMover& mover_;
  std::deque<BucketReference> queue_;  // When it is full, the oldest bucket stays where it is.
  std::size_t handoff_count_ = 0;
};

}  // namespace rpstore
