#pragma once

#include <deque>
#include <map>
#include <vector>

#include "server/lifecycle/lifecycle_context.h"

namespace rpstore {

// Carries out planned moves for the groups that this node leads, and answers the offers of others.
class RangeMover {
 public:
  explicit RangeMover(LifecycleContext& context);

  // Returns the current figures of `group`, which this node leads.
  static placement::GroupLoad MeasureGroup(BucketGroup& group);

  // Offers `range` to each of `candidates` in turn, and moves it to the first that accepts.
  void OfferRange(GroupId source, const KeyRange& range, placement::RangeOffer offer,
                  std::deque<GroupId> candidates, Callback<Status> done);
  // Splits the buckets that cross the bounds of `range`, and hands it off to `target`.
  void MoveRange(GroupId source, const KeyRange& range, GroupId target, Callback<Status> done);
  // Both concern the offers and moves that are in progress.
  bool IsMoving(GroupId source) const { return moving_ranges_.contains(source); }
  bool IsMoveBound(const std::string& key) const;

 private:
  // An accepted offer, which counts toward its group's figures until they reflect it.
  struct Reservation {
    GroupId group{};
    double load = 0;
    std::uint64_t size_bytes = 0;
    TimePoint expiry_time;
  };

  Status AdmitRange(const wire::RangeOfferRequest& request);
  // Records a move as in progress until the returned callback runs.
  Callback<Status> TrackMove(GroupId source, const KeyRange& range, Callback<Status> done);
  void SplitAtBound(GroupId source, const std::string& key, Callback<Status> done);

  LifecycleContext& context_;
  std::multimap<GroupId, KeyRange> moving_ranges_;
  std::deque<Reservation> reservations_;  // Oldest first.
};

}  // namespace rpstore
