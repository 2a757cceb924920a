#pragma once

#include <memory>
#include <string>

#include "group/state_machine.h"
#include "raft/raft.h"

namespace rpstore::replication {

// Owns a replica's state machine, and feeds it committed entries and leadership changes.
class Applier {
 public:
  explicit Applier(raft::Raft& raft) : raft_(raft), applied_(raft.log().compaction_point()) {}

  // Opens `state_machine` at `position`, which the log must contain. `done` may run inline.
  void Open(std::unique_ptr<StateMachine> state_machine, const std::string& directory,
            const std::string& manifest, LogPosition position, Callback<Result<Checkpoint>> done);
  // Makes no further use of the state, which is damaged. May be called from the state machine.
  void Disable() { open_ = false; }
  void DestroyStateMachine();

  // Applies the next committed entry and returns it, or returns null if that is not possible now.
  const raft::Entry* ApplyNextEntry();
  void Resume() { resumed_ = true; }
  // Calls StateMachine::OnLeadershipChanged if necessary.
  void UpdateLeadership();
  // Returns whether `entry` may affect a read of `ranges`.
  bool IsAffecting(const raft::Entry& entry, std::span<const KeyRange> ranges) const;
  // Frees the log up to `index`, which must be applied.
  void CompactLog(LogIndex index);

  // Null after DestroyStateMachine. Usable only while is_open().
  StateMachine* state_machine() const { return state_machine_.get(); }
  bool is_open() const { return open_; }
  // Returns whether the state is exactly that of applied(), with no entry partly applied.
  bool IsAtEntryBoundary() const { return open_ && !suspended_; }
  // Returns whether an entry is suspended, and the state machine has not resumed it yet.
  bool IsWaitingForState() const { return open_ && suspended_ && !resumed_; }
  LogPosition applied() const { return applied_; }
  std::size_t GetUnappliedBytes() const { return raft_.log().size_bytes() - applied_log_bytes_; }
  // Returns whether the state machine is closed, or needs long to apply the committed entries.
  bool IsLagging() const;
  // The term in which the state machine was told that it leads, or zero.
  Term leader_term() const { return leader_term_; }

 private:
  raft::Raft& raft_;
  LogPosition applied_;
  // A state machine that is reopened within a term did not propose the entries up to this one.
  LogPosition last_position_at_open_;
  std::size_t applied_log_bytes_ = 0;  // Of the entries still in the log.
  Term leader_term_{};
  bool open_ = false;
  bool suspended_ = false;
  bool resumed_ = false;
  std::unique_ptr<StateMachine> state_machine_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
