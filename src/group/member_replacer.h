#pragma once

#include <optional>

#include "group/member_tracker.h"

namespace rpstore::replication {

// A leader's replacement of one voter: add a learner, wait until it has caught up, then swap the
// two by joint consensus. A learner that belongs to no attempt is removed, unless a leader that
// is the sole unfenced voter inherited it.
class MemberReplacer {
 public:
  MemberReplacer(HostContext& context, GroupId group, raft::Raft& raft)
      : context_(context), group_(group), raft_(raft) {}

  Status Start(NodeId member, const Peer& replacement);
  // Makes the attempt that Start has just begun abandon a learner whose copy is damaged.
  void RequireIntactCopy() { attempt_->requires_intact_copy = true; }
  // Makes that attempt abandon a learner with slow syncs, unless the leaving member has them too.
  void RequireFastSyncs() { attempt_->requires_fast_syncs = true; }
  void Tick(const MemberTracker& members);
  bool IsChangingMembers() const;

 private:
  // A period in which the learner is to store what was committed at its start.
  struct CatchUpRound {
    std::int64_t start_tick = 0;
    LogIndex commit_index{};
    std::uint64_t lag = 0;  // In entries, at the start.
    // The preceding rounds in a row that brought the swap no closer.
    int futile_count = 0;
  };

  struct Attempt {
    NodeId member{};
    Peer replacement;
    LogIndex start_index{};  // The leader's last index when the attempt began.
    LogIndex match_index{};
    std::int64_t progress_tick = 0;
    bool requires_intact_copy = false;
    bool requires_fast_syncs = false;
    std::optional<CatchUpRound> round;  // Set from its first acknowledgment on.
  };

  void BeginAttempt(NodeId member, const Peer& replacement);
  void AdoptInheritedLearner();
  // Starts the next round if one is due, and returns whether the learner completed the previous
  // one.
  bool AdvanceRound(const MemberTracker& members, const raft::Progress& learner);
  // Returns whether the group gains from `learner` even if that always lags.
  bool AcceptsSlowLearner(const MemberTracker& members, const raft::Progress& learner) const;
  void AdvanceLearner(const MemberTracker& members);

  HostContext& context_;
  const GroupId group_;
  raft::Raft& raft_;
  std::optional<Attempt> attempt_;
  Term last_attempt_term_{};
};

}  // namespace rpstore::replication
