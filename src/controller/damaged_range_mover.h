#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "controller/range_mover.h"
#include "routing/coverage_set.h"

namespace rpstore {

// Heals a group in which no replica is intact, so that none can repair another. Each damaged
// replica finds the ranges that it cannot read. The leader hands those of a follower to other
// groups, as far as it can read them itself. The follower's damaged blocks are then garbage, and
// once they are rewritten it repairs the others.
class DamagedRangeMover {
 public:
  DamagedRangeMover(ControllerContext& context, RangeMover& mover);

  void RunRound();

 private:
  struct DamagedReplica {
    TimePoint next_search_time;
    TimePoint next_request_time;
    // Its callback owns this, and is dropped if the replica closes.
    std::weak_ptr<char> running_search;
    std::optional<CoverageSet> unreadable_keys;  // Of the last search.
  };

  void StartSearch(BucketGroup& group, DamagedReplica& damaged);
  void SendRequest(const GroupRoute& route, const CoverageSet& unreadable_keys);
  // Returns the parts of the requested ranges that this leader owns and can read.
  std::vector<KeyRange> SelectRanges(const wire::DamagedRangesRequest& request) const;
  void MoveRanges(GroupId source, std::vector<KeyRange> ranges);

  ControllerContext& context_;
  RangeMover& mover_;
  std::map<GroupId, DamagedReplica> replicas_;
  bool is_moving_ = false;
};

}  // namespace rpstore
