#include "group/applier.h"

#include <utility>

namespace rpstore::replication {

void Applier::Open(std::unique_ptr<StateMachine> state_machine, const std::string& directory,
                   const std::string& manifest, LogPosition position,
                   Callback<Result<Checkpoint>> done) {
  for (LogIndex index = applied_.index; index > position.index; index = index - 1) {
    applied_log_bytes_ -= raft::GetEntryBytes(raft_.log().GetEntry(index));
  }
  applied_ = position;
  last_position_at_open_ = raft_.log().GetLastPosition();
  suspended_ = false;
  state_machine_ = std::move(state_machine);
  state_machine_->Open(
      directory, manifest,
      guard_.Wrap([this, done = std::move(done)](Result<Checkpoint> checkpoint) mutable {
        open_ = checkpoint.has_value();
        done(std::move(checkpoint));
      }));
}

void Applier::DestroyStateMachine() {
  guard_.CancelAll();
  Disable();
  leader_term_ = Term{};
  state_machine_.reset();
}

const raft::Entry* Applier::ApplyNextEntry() {
  if (!open_ || (suspended_ && !resumed_) || applied_.index >= raft_.commit_index()) return nullptr;
  const raft::Entry& entry = raft_.log().GetEntry(applied_.index + 1);
  if (entry.type == raft::EntryType::kCommand) {
    resumed_ = false;
    suspended_ = state_machine_->Apply(entry.position, entry.payload) ==
                 StateMachine::ApplyResult::kSuspended;
    if (!IsAtEntryBoundary()) return nullptr;
  } else if (entry.IsForcedRecovery()) {
    state_machine_->ApplyForcedRecovery();
  }
  applied_ = entry.position;
  applied_log_bytes_ += raft::GetEntryBytes(entry);
  raft_.OnApplied(applied_.index);
  return &entry;
}

void Applier::UpdateLeadership() {
  const bool leads = open_ && raft_.IsLeader() && applied_.term == raft_.term() &&
                     applied_ >= last_position_at_open_;
  const Term term = leads ? raft_.term() : Term{};
  if (term == leader_term_) return;
  if (std::exchange(leader_term_, Term{}) != Term{}) state_machine_->OnLeadershipChanged(false);
  leader_term_ = term;
  if (leads) state_machine_->OnLeadershipChanged(true);
}

bool Applier::IsAffecting(const raft::Entry& entry, std::span<const KeyRange> ranges) const {
  if (entry.IsForcedRecovery()) return true;
  if (entry.type != raft::EntryType::kCommand) return entry.type == raft::EntryType::kConfiguration;
  return !open_ || state_machine_->IsAffecting(entry.payload, ranges);
}

bool Applier::IsLagging() const {
  constexpr std::size_t kMaxLagBytes = std::size_t{8} << 20;
  return !open_ || (applied_.index < raft_.commit_index() && GetUnappliedBytes() > kMaxLagBytes);
}

void Applier::CompactLog(LogIndex index) {
  const std::size_t previous_bytes = raft_.log().size_bytes();
  raft_.CompactLog(index);
  applied_log_bytes_ -= previous_bytes - raft_.log().size_bytes();
}

}  // namespace rpstore::replication
