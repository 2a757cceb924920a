#include "group/checkpointer.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace rpstore::replication {
namespace {

// Releases the files that compaction has replaced, even if the WAL is under no pressure.
constexpr std::int64_t kPeriodTicks = ToTicks(std::chrono::seconds(60));
constexpr std::int64_t kRetryTicks = ToTicks(std::chrono::seconds(1));
// A checkpoint contains the unapplied entries. After a restart that is the whole WAL, so it waits
// up to this long for a large replay to finish.
constexpr std::int64_t kReplayWaitTicks = ToTicks(std::chrono::seconds(5));
constexpr std::uint64_t kMinAwaitedReplayBytes = std::uint64_t{2} << 20;

}  // namespace

Checkpointer::Checkpointer(HostContext& context, GroupId group, GroupDirectory& directory,
                           const StoredReplica& stored)
    : context_(context),
      group_(group),
      directory_(directory),
      state_directory_(stored.state_directory),
      join_position_(stored.join_position),
      initial_last_index_(stored.GetLastPosition().index),
      start_tick_(context.tick_count),
      base_(stored.raft_state.base),
      wal_sequence_(stored.wal_sequence),
      checkpoint_{.manifest = stored.manifest},
      flags_{stored.damaged, stored.recreated},
      // The random age keeps the periodic checkpoints of different replicas apart.
      finish_tick_(context.tick_count -
                   static_cast<std::int64_t>(context.runtime.random()() % (kPeriodTicks / 2))) {}

void Checkpointer::StartIfDue(const raft::Raft& raft, const Applier& applier) {
  if (flags_ != stored_flags_) Request();
  if (!IsIdle() || hold_ == Hold::kWait || (!requested_ && GetAgeTicks() < kPeriodTicks)) return;
  if (!last_status_.ok() && GetAgeTicks() < kRetryTicks) return;
  if (context_.tick_count - start_tick_ < kReplayWaitTicks &&
      applier.GetUnappliedBytes() >= kMinAwaitedReplayBytes) {
    return;
  }
  const bool has_state = applier.state_machine() != nullptr && hold_ == Hold::kNone;
  if (has_state && !applier.IsAtEntryBoundary()) return;

  const bool is_requested = std::exchange(requested_, false);
  const raft::LogBase base = has_state ? raft.log().GetBaseAt(applier.applied().index) : base_;
  StoredReplica stored = MakeStoredReplica(raft, base);
  phase_ = Phase::kCapturing;
  auto on_captured = [this, &applier, is_requested,
                      stored = std::move(stored)](Result<Checkpoint> captured) mutable {
    if (!captured) return Finish(captured.error());
    const bool is_unchanged = stored.raft_state.base.position == base_.position &&
                              captured->manifest == checkpoint_.manifest;
    if (is_unchanged && !is_requested) return Finish(Status::Ok());
    WriteFile(std::move(stored), std::move(*captured), applier);
  };
  if (!has_state) return on_captured(checkpoint_);
  context_.runtime.HitProbe("group.checkpoint_started");
  applier.state_machine()->CreateCheckpoint(guard_.Wrap(std::move(on_captured)));
}

StoredReplica Checkpointer::GetStoredReplica(const raft::Raft& raft) const {
  StoredReplica stored = MakeStoredReplica(raft, base_);
  stored.manifest = checkpoint_.manifest;
  return stored;
}

StoredReplica Checkpointer::MakeStoredReplica(const raft::Raft& raft,
                                              const raft::LogBase& base) const {
  return {.wal_sequence = context_.wal->GetLastSequence(),
          .raft_state = raft.GetDurableState(base),
          .state_directory = state_directory_,
          .join_position = join_position_,
          .damaged = flags_.damaged,
          .recreated = flags_.recreated};
}

void Checkpointer::OnStateClosed() {
  if (phase_ != Phase::kCapturing) return;
  guard_.CancelAll();
  phase_ = Phase::kIdle;
}

void Checkpointer::WriteFile(StoredReplica stored, Checkpoint checkpoint, const Applier& applier) {
  phase_ = Phase::kWriting;
  stored.manifest = checkpoint.manifest;
  unwritten_checkpoint_ = std::move(checkpoint);
  auto on_written = [this, &applier, base = stored.raft_state.base, sequence = stored.wal_sequence,
                     flags = Flags{stored.damaged, stored.recreated}](const Status& status) {
    if (status.ok()) {
      context_.runtime.HitProbe("group.checkpoint_written");
      context_.metrics.checkpoints.Increment();
      base_ = base;
      checkpoint_ = std::move(unwritten_checkpoint_);
      wal_sequence_ = sequence;
      stored_flags_ = flags;
      context_.witness->SetCheckpointSequence(group_, sequence);
      context_.wal->Release(group_, sequence);
      if (applier.is_open()) applier.state_machine()->OnCheckpointReplaced();
    }
    Finish(status);
  };
  directory_.WriteCheckpoint(std::move(stored), guard_.Wrap(std::move(on_written)));
}

void Checkpointer::Finish(const Status& status) {
  if (!status.ok()) {
    if (last_status_.ok()) {
      spdlog::warn("group {:016x} cannot checkpoint: {}", ToInteger(group_), status.ToString());
    }
    requested_ = true;
  }
  last_status_ = status;
  unwritten_checkpoint_ = {};
  phase_ = Phase::kIdle;
  finish_tick_ = context_.tick_count;
}

}  // namespace rpstore::replication
