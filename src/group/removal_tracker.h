#pragma once

#include <map>
#include <optional>

#include "group/host_context.h"

namespace rpstore::replication {

struct Removal {
  LogPosition position;  // For the tombstone.
  // The group has fewer than two intact copies, so the state files must outlive the replica.
  bool retains_state = false;
};

// Decides when a replica that its group has excluded is deleted.
//
// Invariant: the state files are deleted only while two voters on distinct hosts report no damage,
// and have committed at least as much as this replica has logged. Until then the replica runs like
// one that has not heard of its exclusion, so it can supply a repair or start a forced recovery.
class RemovalTracker {
 public:
  explicit RemovalTracker(HostContext& context) : context_(context) {}

  // Ignores the retirement of a generation before that of `replica_term`.
  void HandleProbeReply(NodeId sender, const wire::MemberProbeReply& reply, Term replica_term);
  // An exclusion that was committed before `min_commit` is no removal.
  void Tick(LogPosition min_commit, bool is_sending_snapshot);

  // Once set, it does not change.
  const std::optional<Removal>& removal() const { return removal_; }
  void MarkRemoved(LogPosition position) { removal_ = removal_.value_or(Removal{position}); }

 private:
  struct Exclusion {
    LogPosition commit;
    bool damaged = false;
    std::int64_t tick = 0;
  };

  HostContext& context_;
  std::map<NodeId, Exclusion> exclusions_;  // The recent replies of voters.
  // For how long two hosts have answered, without two intact ones or a snapshot transfer.
  std::int64_t repair_wait_ticks_ = 0;
  std::optional<Removal> removal_;
};

}  // namespace rpstore::replication
