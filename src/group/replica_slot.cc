#include "group/replica_slot.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "group/wire_position.h"
#include "raft/codec.h"

namespace rpstore::replication {
namespace {

constexpr Duration kDiskFullRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kCopyRetryDelay = std::chrono::seconds(2);
constexpr std::int64_t kMaxFetchBackoffTicks = ToTicks(std::chrono::seconds(1));
// A group that still needs this node invites it again within this time.
constexpr std::int64_t kInvitationTimeoutTicks = ToTicks(std::chrono::seconds(5));
constexpr std::int64_t kRemovalProbeTicks = ToTicks(std::chrono::seconds(1));
constexpr WalSequence kDamagedCheckpointSequence = UINT64_MAX;
constexpr Duration kDirectoryTimeout = std::chrono::seconds(20);
// The first errors may be those of the source's files, which it then verifies.
constexpr int kLocalFetchErrorsPerFault = 8;

}  // namespace

ReplicaSlot::ReplicaSlot(HostContext& context, GroupId group)
    : context_(context),
      group_(group),
      directory_(context.runtime, context.options.inventory, context.options.data_directory,
                 group) {}

void ReplicaSlot::Recover(std::optional<StoredReplica> stored) {
  if (!stored) {
    tombstone_sequence_ = kDamagedCheckpointSequence;
  } else if (stored->IsTombstone()) {
    removal_position_ = stored->removal_position;
    tombstone_sequence_ = stored->wal_sequence;
  } else if (stored->is_unwritten) {
    Commit(std::move(*stored));
  } else {
    replica_ = std::make_unique<RaftReplica>(context_, group_, directory_, std::move(*stored));
  }
}

void ReplicaSlot::Found(std::vector<Peer> members, Callback<Status> done) {
  on_founded_ = std::move(done);
  Commit({.raft_state = raft::DurableState::ForNewGroup({.voters = std::move(members)}),
          .state_directory = directory_.GenerateStateName()});
}

void ReplicaSlot::HandleRaftMessage(const Peer& sender, raft::Message message,
                                    SenderState sender_state) {
  if (replica_) {
    // The members in a discarded history may all be gone, and need not include this leader.
    if (replica_->repair().HasDiverged() && message.kind == raft::MessageKind::kAppend &&
        message.term == replica_->raft().term() && !replica_->raft().IsFenced(sender.id)) {
      FetchSnapshot(sender, LogPosition{});
    }
    return replica_->HandleRaftMessage(std::move(message), sender_state);
  }
  // The sender counts this node as a member. It need not lead: the election may need this node.
  const bool is_invitation =
      message.kind == raft::MessageKind::kAppend || message.kind == raft::MessageKind::kPreVote;
  if (is_invitation && std::max(message.position, message.commit) > removal_position_) {
    FetchSnapshot(sender, removal_position_);
  }
}

void ReplicaSlot::HandleControlMessage(const Peer& sender,
                                       const wire::GroupControlMessage& message) {
  if (!replica_) {
    if (const GroupRoute* route = removal_tracker_ ? FindRoute() : nullptr;
        route != nullptr && message.has_probe_reply()) {
      removal_tracker_->HandleProbeReply(sender.id, message.probe_reply(),
                                         raft::GetGenerationStartTerm(route->version));
    }
    if (!message.has_probe() || !IsRetired()) return;
    auto& reply = *context_.AddControlMessage(group_, sender).mutable_probe_reply();
    EncodePosition(removal_position_, *reply.mutable_commit());
  } else if (message.has_snapshot_offer()) {
    const LogPosition min_position = DecodePosition(message.snapshot_offer().min_position());
    const raft::Raft& raft = replica_->raft();
    if (sender.id == raft.leader() && min_position > raft.GetCommitPosition()) {
      offer_expiry_tick_ = context_.tick_count + kMaxFetchBackoffTicks;
      // The new leader may need this replica for its quorum.
      if (fetcher_ && fetcher_->source() != sender.id && fetcher_->is_source_silent()) {
        context_.runtime.HitProbe("group.silent_source_abandoned");
        fetcher_.reset();
      }
      FetchSnapshot(sender, min_position);
    }
  } else {
    replica_->HandleControlMessage(sender, message);
  }
}

void ReplicaSlot::Tick() {
  if (!replica_ || fetcher_) context_.ticks.RecordActivity();
  if (pending_) return;
  if (const auto retirement = std::exchange(pending_retirement_, std::nullopt);
      retirement && *retirement > (replica_ ? replica_->GetNewestPosition() : removal_position_)) {
    return Delete({*retirement});
  }
  if (HasDamagedCheckpoint()) return TickDamagedCheckpoint();
  if (!replica_) return;
  if (const auto& removal = replica_->removal()) return Delete(*removal);
  replica_->SetFetchedBytes(fetcher_ ? fetcher_->fetched_bytes() : 0);
  replica_->Tick();
  if (fetcher_) return;
  replica_->CompactLog(/*force=*/false);
  // Catching up comes first: it succeeds even if every member is damaged, and repairs otherwise.
  if (!replica_->repair().NeedsSnapshot() || context_.tick_count < offer_expiry_tick_) return;
  const std::optional<Peer> source = replica_->SelectRepairSource();
  if (!source) return replica_->OnRepairFailed();
  const Peer* current =
      context_.options.find_peer ? context_.options.find_peer(source->id) : nullptr;
  FetchSnapshot(current != nullptr ? *current : *source,
                replica_->GetMinRepairPosition(source->id));
}

const GroupRoute* ReplicaSlot::FindRoute() const {
  return context_.options.find_route ? context_.options.find_route(group_) : nullptr;
}

// No snapshot replaces the files of a node that has left the group. They are deleted like a removed
// replica, except that no log says how much the voters must have committed.
void ReplicaSlot::TickDamagedCheckpoint() {
  const GroupRoute* route = FindRoute();
  if (fetcher_ || route == nullptr ||
      std::ranges::count(route->members, context_.self(), &Peer::id) > 0) {
    return removal_tracker_.reset();
  }
  if (!removal_tracker_) removal_tracker_.emplace(context_);
  if (context_.tick_count % kRemovalProbeTicks == 0) {
    for (const Peer& voter : route->members)
      context_.AddControlMessage(group_, voter).mutable_probe();
  }
  removal_tracker_->Tick({raft::kFoundingPosition.term, raft::kFoundingPosition.index + 1},
                         /*is_sending_snapshot=*/false);
  const std::optional<Removal> removal = removal_tracker_->removal();
  if (!removal) return;
  removal_tracker_.reset();
  if (!removal->retains_state) Delete(*removal);
}

Status ReplicaSlot::CheckDisk() const {
  if (directory_.GetJobAge() >= kDirectoryTimeout ||
      (pending_ && context_.tick_count - commit_start_tick_ >= ToTicks(kDirectoryTimeout))) {
    return MakeStatus(StatusCode::kUnavailable, "a write for group {:016x} does not finish",
                      ToInteger(group_));
  }
  return replica_ ? replica_->CheckDisk() : Status::Ok();
}

void ReplicaSlot::Suspend() {
  has_suspended_replica_ = replica_ != nullptr;
  fetcher_.reset();
  StopReplica();
  // The other process may have acknowledged entries under this node's id.
  if (!has_suspended_replica_) return;
  context_.wal->Append(group_, raft::EncodeLogWrite({.marks_possible_loss = true}), [] {});
}

bool ReplicaSlot::RecordPossibleLoss() {
  return replica_ ? replica_->RecordPossibleLoss() : !pending_;
}

bool ReplicaSlot::IsDormant() const {
  return !replica_ && !has_suspended_replica_ && !pending_ && !fetcher_ && !pending_retirement_ &&
         directory_.IsIdle();
}

bool ReplicaSlot::HasDamagedCheckpoint() const {
  return tombstone_sequence_ == kDamagedCheckpointSequence && !purged_;
}

bool ReplicaSlot::MayStoreRecords() const {
  return replica_ || has_suspended_replica_ || pending_ || fetcher_ || HasDamagedCheckpoint();
}

bool ReplicaSlot::AwaitsSnapshot() const {
  const bool is_retrying =
      failed_fetch_count_ > 0 && context_.tick_count < next_fetch_tick_ + kInvitationTimeoutTicks;
  return !replica_ && (MayStoreRecords() || is_retrying);
}

void ReplicaSlot::Purge() {
  purged_ = true;
  directory_.RemoveAll();
}

void ReplicaSlot::FetchSnapshot(const Peer& source, LogPosition min_position) {
  if (fetcher_ || pending_ || purged_ || context_.tick_count < next_fetch_tick_) return;
  if (!replica_ && context_.IsMigrationPending()) return;
  wire::OpenSnapshotRequest request;
  request.set_group(ToInteger(group_));
  EncodePosition(min_position, *request.mutable_min_position());
  request.set_for_repair(replica_ && min_position <= replica_->raft().GetCommitPosition());
  request.set_has_replica(replica_ != nullptr);
  if (fetch_id_ == 0) fetch_id_ = context_.runtime.GetBootTime().time_since_epoch().count();
  request.set_fetch_id(fetch_id_);
  fetcher_ = std::make_unique<SnapshotFetcher>(
      context_, directory_, source, std::move(request),
      [this](Result<StoredReplica> fetched) { HandleFetchResult(std::move(fetched)); });
}

void ReplicaSlot::HandleFetchResult(Result<StoredReplica> fetched) {
  if (replica_) {
    const bool is_refused = !fetched && !fetcher_->HasOpenedSnapshot();
    replica_->RecordPeerDamage(fetcher_->source(),
                               is_refused && fetched.error().code() == StatusCode::kCorruption);
  }
  if (fetcher_->has_local_error() && ++local_fetch_error_count_ >= kLocalFetchErrorsPerFault) {
    context_.disk_health.RecordFault("cannot store a snapshot from " + fetched.error().message());
  }
  fetcher_.reset();
  if (fetched) {
    failed_fetch_count_ = local_fetch_error_count_ = 0;
    fetch_id_ = 0;
    return InstallSnapshot(std::move(*fetched));
  }
  if (std::has_single_bit(static_cast<unsigned>(++failed_fetch_count_))) {
    spdlog::warn("group {:016x} failed to fetch a snapshot (attempt {}): {}", ToInteger(group_),
                 failed_fetch_count_, fetched.error().ToString());
  }
  context_.runtime.HitProbe("group.snapshot_failed");
  next_fetch_tick_ =
      context_.tick_count + std::min<std::int64_t>(failed_fetch_count_, kMaxFetchBackoffTicks);
  if (replica_ && replica_->repair().NeedsSnapshot()) replica_->OnRepairFailed();
}

// A snapshot is committed state, so it is valid whichever member supplied it. A replica keeps its
// vote, its verified flag and the entries that follow the snapshot.
void ReplicaSlot::InstallSnapshot(StoredReplica snapshot) {
  const raft::LogBase base = snapshot.raft_state.base;
  // A replica that was deleted because its group had not started stored no entry.
  if (removal_position_ == raft::kFoundingPosition) snapshot.recreated = false;
  if (replica_) snapshot.recreated = replica_->IsRecreated();
  snapshot.founding &= !replica_;
  if (replica_ && !replica_->repair().HasDiverged()) {
    if (base.position.index < replica_->raft().log().compaction_point().index) {
      return directory_.RemoveState(snapshot.state_directory);
    }
    snapshot.raft_state = replica_->raft().GetDurableState(base);
  } else {
    if (replica_)
      snapshot.raft_state.hard_state = replica_->raft().GetDurableState(base).hard_state;
    snapshot.raft_state.hard_state.may_have_lost_entries = !snapshot.founding;
    context_.witness->SetVerified(group_, false);
  }
  raft::HardState& hard_state = snapshot.raft_state.hard_state;
  if (hard_state.term < base.position.term) {
    hard_state.term = base.position.term;
    hard_state.vote = {};
  }
  spdlog::info("group {:016x} installs a snapshot at index {}", ToInteger(group_),
               ToInteger(base.position.index));
  context_.runtime.HitProbe(replica_ ? "group.snapshot_replaces_replica" : "group.replica_created");
  context_.metrics.snapshots_installed.Increment();
  CapturePendingCopies(FindReasonToRetain(snapshot));
  StopReplica();
  Commit(std::move(snapshot));
}

void ReplicaSlot::Delete(Removal removal) {
  StoredReplica tombstone{.removal_position = removal.position};
  const std::optional<CopyReason> reason = FindReasonToRetain(removal);
  CapturePendingCopies(reason);
  if (reason == CopyReason::kRetired && !keeps_state_) {
    retired_copy_ = replica_->raft().log().GetLastPosition();
  }
  spdlog::info("deleting the replica of group {:016x}", ToInteger(group_));
  context_.runtime.HitProbe("group.replica_deleted");
  context_.disk_health.OnReplicaDeleted();
  fetcher_.reset();
  StopReplica();
  context_.witness->SetVerified(group_, false);
  Commit(std::move(tombstone));
}

std::optional<CopyReason> ReplicaSlot::FindReasonToRetain(const StoredReplica& snapshot) const {
  if (!replica_) return std::nullopt;
  if (replica_->repair().HasDiverged()) return CopyReason::kDiverged;
  // A snapshot may predate the generation of its source.
  const LogPosition position = snapshot.raft_state.base.position;
  const Term term = std::max(position.term, replica_->raft().term());
  if (replica_->PredatesRecovery(term) && !replica_->raft().log().Contains(position) &&
      !replica_->IsContinuedBy(snapshot.raft_state.base.term_history, {term, position.index})) {
    return CopyReason::kSuperseded;
  }
  if (replica_->IsContradictedBy(snapshot.raft_state.base.term_history, position.index) ||
      replica_->raft().log().FindFork(position, snapshot.raft_state.base.checksum)) {
    return CopyReason::kDiverged;
  }
  // The replica's own files may be the last readable copy of some records, even if they have
  // damage elsewhere.
  if (snapshot.damaged) return CopyReason::kDamage;
  return std::nullopt;
}

std::optional<CopyReason> ReplicaSlot::FindReasonToRetain(const Removal& removal) const {
  if (!replica_) return std::nullopt;
  if (replica_->repair().HasDiverged()) return CopyReason::kDiverged;
  if (IsRetiredPosition(removal.position)) {
    auto& may_store_records = context_.options.may_store_records;
    if (may_store_records && may_store_records(*replica_)) return CopyReason::kRetired;
    return std::nullopt;
  }
  // The position of a later generation is higher than this log's end, whichever has more entries.
  if (replica_->PredatesRecovery(removal.position.term) && !replica_->is_continued_by_group()) {
    return CopyReason::kSuperseded;
  }
  if (replica_->has_contradicted_commit()) return CopyReason::kDiverged;
  if (removal.retains_state) return CopyReason::kDamage;
  return std::nullopt;
}

void ReplicaSlot::CapturePendingCopies(std::optional<CopyReason> reason) {
  if (!replica_) return;
  pending_copies_ = replica_->ListPendingCopies();
  if (!reason) return;
  CopySource source = replica_->CaptureCopy(*reason, replica_->raft().log().GetLastIndex());
  if (!source.copy.ranges.empty()) pending_copies_.push_back(std::move(source));
}

void ReplicaSlot::DiscardRetiredState() {
  if (!retired_copy_ || !pending_copies_.empty()) return;
  const LogPosition position = *std::exchange(retired_copy_, std::nullopt);
  RetainedCopySet& copies = context_.retained_copies;
  if (const RetainedCopy* copy = copies.FindCopy(group_, CopyReason::kRetired, position)) {
    context_.runtime.HitProbe("group.retired_state_discarded");
    copies.DeleteCopy(copy->name);
  }
}

void ReplicaSlot::StopReplica() {
  if (!replica_) return;
  replica_->Shutdown();
  replica_.reset();
  context_.schedule_flush();
}

void ReplicaSlot::Commit(StoredReplica stored) {
  stored.wal_sequence = tombstone_sequence_ = context_.wal->GetLastSequence();
  removal_position_ = stored.removal_position;
  pending_ = std::move(stored);
  commit_start_tick_ = context_.tick_count;
  WritePendingCopies();
}

void ReplicaSlot::WritePendingCopies() {
  if (pending_copies_.empty()) return WritePendingCheckpoint();
  context_.retained_copies.AddCopy(
      directory_, pending_copies_.back(), [this](const Status& status) {
        if (status.ok()) {
          pending_copies_.pop_back();
          return WritePendingCopies();
        }
        spdlog::error("group {:016x} keeps its files until it can retain a copy: {}",
                      ToInteger(group_), status.ToString());
        retry_timer_ = context_.runtime.Schedule(kCopyRetryDelay, [this] { WritePendingCopies(); });
      });
}

void ReplicaSlot::WritePendingCheckpoint() {
  directory_.WriteCheckpoint(*pending_, [this](const Status& status) {
    if (!status.ok() && on_founded_) {
      pending_.reset();
      return std::exchange(on_founded_, nullptr)(status);
    }
    if (!status.ok()) {
      retry_timer_ =
          context_.runtime.Schedule(kDiskFullRetryDelay, [this] { WritePendingCheckpoint(); });
      return;
    }
    context_.runtime.HitProbe("group.checkpoint_replaced");
    context_.witness->SetCheckpointSequence(group_, pending_->wal_sequence);
    context_.wal->Release(group_, pending_->wal_sequence);
    directory_.RemoveUnusedStates(pending_->state_directory);
    if (pending_->IsTombstone()) return pending_.reset();
    // This record gives the next checkpoint a higher sequence, so the witness can tell them apart.
    context_.wal->Append(group_, raft::EncodeLogWrite({}),
                         guard_.Wrap([this] { StartPendingReplica(); }));
  });
}

void ReplicaSlot::StartPendingReplica() {
  if (context_.is_suspended) return;
  replica_ = std::make_unique<RaftReplica>(context_, group_, directory_,
                                           *std::exchange(pending_, std::nullopt));
  if (on_founded_) replica_->StartFounding(std::exchange(on_founded_, nullptr));
}

}  // namespace rpstore::replication
