#pragma once

#include <map>
#include <vector>

#include "controller/follower_reads.h"
#include "controller/load_forecast.h"
#include "placement/load_partitioning.h"
#include "placement/target_selection.h"

namespace rpstore {

// Carries out planned moves for the groups that this node leads, and answers the offers of others.
class RangeMover {
 public:
  RangeMover(ControllerContext& context, const FollowerReads& follower_reads);

  // These return the current figures of `group`. Only a leader has hot spots and its followers'
  // reads.
  placement::GroupLoad MeasureGroup(BucketGroup& group) const;
  std::vector<BucketStats> MeasureSpreadTails(BucketGroup& group) const;
  placement::GroupProfile BuildProfile(BucketGroup& group) const;
  // Includes the moves in progress. Valid until control returns to the loop.
  placement::LoadModel BuildLoadModel() { return forecast_.BuildModel(); }
  bool HasRecentMoves() const { return forecast_.GetMoveCount() > 0; }

  // Makes each of `offers` in turn, and moves `region` to the first target that accepts.
  void OfferRange(const KeyRegion& region, std::deque<placement::RangeOffer> offers,
                  Callback<Status> done);
  // Splits the buckets that cross the bounds of `region`, and hands it off to `target`. Logs and
  // counts a completed move by its `reason`.
  void MoveRange(placement::MoveReason reason, GroupId source, const KeyRegion& region,
                 GroupId target, Callback<Status> done);
  // Moves `range` to the owner of `key`, unless that is `source`.
  void MoveToOwner(placement::MoveReason reason, GroupId source, const KeyRange& range,
                   const std::string& key);
  // Both concern the offers and moves that are in progress.
  std::vector<KeyRange> ListMovingRanges(GroupId source) const;
  bool IsMoveBound(const std::string& key) const;

  // `listener` runs for each offer that this node accepts.
  void SetAcceptanceListener(Callback<const placement::RangeOffer&> listener) {
    on_accepted_ = std::move(listener);
  }

 private:
  Status AdmitRange(const placement::RangeOffer& offer);
  // Returns a callback that logs and counts a successful move, and then runs `done`.
  Callback<Status> ReportMove(placement::MoveReason reason, GroupId source, const KeyRegion& region,
                              GroupId target, Callback<Status> done);
  // Records a move as in progress until the returned callback runs.
  Callback<Status> TrackMove(GroupId source, const KeyRange& range, Callback<Status> done);
  void SplitAtBound(GroupId source, const std::string& key, Callback<Status> done);

  ControllerContext& context_;
  const FollowerReads& follower_reads_;
  LoadForecast forecast_{context_};
  std::multimap<GroupId, KeyRange> moving_ranges_;
  Callback<const placement::RangeOffer&> on_accepted_;
};

}  // namespace rpstore
