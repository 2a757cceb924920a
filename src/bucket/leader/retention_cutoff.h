#pragma once

#include "bucket/leader/group_clock.h"

namespace rpstore::bucket {

// Logs the retention cutoff periodically. Expiry cannot be undone, so the cutoff derives from two
// members: one clock that is ahead, or one outdated setting, deletes nothing. Only a change of the
// setting makes the cutoff jump, so several clocks that are ahead for some time expire records
// early by at most that time. A leader without a membership lease may have missed a longer period,
// and expires nothing.
//
// The setting is logged with the cutoff. The leader publishes it again if gossip has lost it, as
// after a restart of nodes that could not save it.
//
// While expiry is suspended, the leader repeatedly looks for records below the unchecked cutoff.
class RetentionCutoff {
 public:
  explicit RetentionCutoff(LeaderContext& context) : context_(context) {}

  // Called about once a second.
  void Tick();
  // Logs a newer retention setting, and the result of its check, before the next tick. Each attempt
  // asks another member.
  void ScheduleSettingProposal(int attempt_count = 6);
  // Returns whether the group has logged this node's retention period, if there is one. Otherwise
  // starts an attempt to log it, even if the group has no bucket.
  bool EnsureSettingIsLogged();
  // Proposes this node's setting at once if that is a newer `none`, which needs no second member.
  void LogDisabledRetention();

 private:
  void CheckStoredRecords();
  // Returns whether both clocks put the cutoff inside the period. If that lasts, it publishes the
  // setting with a new version, under which the cutoff may go down.
  bool CheckCutoffIsAhead(const GroupClock::Reading& reading);
  void ProposeCutoff(const GroupClock::Reading& reading);

  LeaderContext& context_;
  // The rate limit applies from this time and cutoff on. A handoff may have raised the cutoff
  // since.
  TimePoint base_time_ = context_.host.runtime.Now();
  std::uint64_t base_cutoff_us_ = context_.state.retention.cutoff_us;
  TimePoint next_proposal_time_;
  // The setting versions for which a check has last started, and has last found no record.
  std::uint64_t started_check_version_ = 0;
  std::uint64_t passed_check_version_ = 0;
  TimePoint next_check_time_;
  TimePoint first_ahead_time_;
  int ahead_reading_count_ = 0;  // Consecutive ones.
  std::unique_ptr<Timer> setting_timer_;
  GroupClock clock_{context_};
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
