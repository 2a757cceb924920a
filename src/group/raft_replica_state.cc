// The life cycle of a replica's state: opening, log compaction, serving snapshots and repair.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "group/raft_replica.h"
#include "group/wire_position.h"
#include "storage/read_failure.h"

namespace rpstore::replication {
namespace {

// Both bound the time for which one tick frees memory.
constexpr std::uint64_t kMaxCompactedEntries = 4096;
constexpr std::size_t kMaxCompactedBytes = std::size_t{32} << 20;
// A follower keeps its log this long after a checkpoint, in case it must lead a slower member.
constexpr std::int64_t kCompactionDelayTicks = ToTicks(std::chrono::seconds(2));
// A damaged state that no member could replace is reopened after this long.
constexpr std::int64_t kReopenDelayTicks = ToTicks(std::chrono::seconds(3));
// After an error of the environment, such as EMFILE, the state is reopened after this long.
constexpr std::int64_t kRetryDelayTicks = ToTicks(std::chrono::milliseconds(500));
// A member that needs a snapshot repeats its request within this time.
constexpr std::int64_t kCatchUpRequestTicks = ToTicks(std::chrono::seconds(3));
// A sync, a read that an entry waits for, and the opening of a state count as hung after this long.
constexpr std::int64_t kSyncTimeoutTicks = ToTicks(std::chrono::seconds(5));
constexpr std::int64_t kApplyReadTimeoutTicks = ToTicks(std::chrono::seconds(2));
constexpr std::int64_t kOpenTimeoutTicks = ToTicks(std::chrono::seconds(20));

RepairEvent ClassifyCorruption(const Status& cause) {
  return HasWrongContents(cause) ? RepairEvent::kWrongContentsFound : RepairEvent::kReadFailed;
}

RepairEvent ClassifyVerification(const Status& result) {
  if (result.ok()) return RepairEvent::kVerificationPassed;
  return HasWrongContents(result) ? RepairEvent::kWrongContentsFound
                                  : RepairEvent::kVerificationUnreadable;
}

}  // namespace

void RaftReplica::OpenStateMachine() {
  const std::string manifest = checkpointer_.checkpoint().manifest;
  std::unique_ptr<StateMachine> state_machine = context_.options.create_state_machine(*this);
  repair_.Handle(RepairEvent::kOpenStarted);
  applier_.Open(std::move(state_machine), checkpointer_.GetStatePath(), manifest,
                checkpointer_.base().position, [this](Result<Checkpoint> opened) {
                  if (!opened) return ReportCorruption(opened.error());
                  checkpointer_.OnStateOpened(std::move(*opened));
                  if (repair_.phase() == StatePhase::kClosing) {
                    applier_.Disable();
                  } else {
                    repair_.Handle(RepairEvent::kOpened);
                  }
                  MarkChanged();
                });
}

void RaftReplica::CloseStateMachine() {
  applier_.Disable();
  checkpointer_.OnStateClosed();
  barriers_.FailAll({StatusCode::kUnavailable, "the replica is being rebuilt or deleted"});
  applier_.UpdateLeadership();
  applier_.DestroyStateMachine();
  snapshots_.Reset();
  verifier_.Reset();
  repair_.Handle(RepairEvent::kClosed);
}

void RaftReplica::Shutdown() {
  CloseStateMachine();
  ExecuteEffects();
  if (on_founded_) {
    std::exchange(on_founded_, nullptr)(Status(StatusCode::kUnavailable, "the replica stopped"));
  }
}

void RaftReplica::CompactLog(bool force) {
  const raft::Log& log = raft_.log();
  LogIndex index = log.compaction_point().index;
  LogIndex limit = std::min(GetCheckpointPosition().index, index + kMaxCompactedEntries);
  if (!force) {
    if (checkpointer_.GetAgeTicks() < kCompactionDelayTicks) return;
    // A repair from a former member needs the entries since its state.
    if (raft_.IsNominated() || (repair_.NeedsSnapshot() && !members_.ListFormerMembers().empty()))
      return;
    limit = snapshots_.GetOldestSessionIndex(limit);
    for (const raft::Progress& follower : raft_.followers()) {
      // A zero match index is unknown. Any other one before the log already requires a snapshot.
      if (follower.match_index == LogIndex{} || follower.match_index >= index) {
        limit = std::min(limit, follower.match_index);
      }
    }
  }
  for (std::size_t freed_bytes = 0; index < limit && freed_bytes < kMaxCompactedBytes;) {
    index = index + 1;
    freed_bytes += raft::GetEntryBytes(log.GetEntry(index));
  }
  applier_.CompactLog(index);
}

// The recipient of a damaged copy would form a quorum with this replica, and the two would outdate
// or evict an intact copy. So every other voter must be unable to repair this one: it is fenced,
// damaged, or itself asks for a snapshot. A voter without a replica is exempt. It loses no files,
// and starts unverified, so it is in no quorum without the others.
Status RaftReplica::CheckCanServeDamagedSnapshot(NodeId requester, bool has_replica) {
  const raft::Configuration& configuration = raft_.log().configuration();
  if (!has_replica && configuration.IsVoter(requester)) return Status::Ok();
  catch_up_request_ticks_[requester] = context_.tick_count;
  std::erase_if(catch_up_request_ticks_, [this](const auto& entry) {
    return context_.tick_count - entry.second >= kCatchUpRequestTicks;
  });
  for (const Peer& member : configuration.GetMembers()) {
    if (member.id == context_.self() || !configuration.IsVoter(member.id) ||
        raft_.IsFenced(member.id) || damaged_peers_.contains(member.id) ||
        catch_up_request_ticks_.contains(member.id)) {
      continue;
    }
    context_.runtime.HitProbe("group.damaged_snapshot_refused");
    return MakeStatus(StatusCode::kUnavailable,
                      "the source replica is damaged and awaits a repair from node {:016x} ({})",
                      ToInteger(member.id), member.address);
  }
  return Status::Ok();
}

// kOverloaded makes the requester retry.
Status RaftReplica::CheckCanServeSnapshot(NodeId requester,
                                          const wire::OpenSnapshotRequest& request) {
  if (raft_.log().configuration().FindMember(requester) == nullptr || raft_.IsFenced(requester)) {
    return {StatusCode::kNotFound, "the requester is not a member of the group"};
  }
  if (repair_.NeedsSnapshot() && (request.for_repair() || !applier_.is_open())) {
    return {repair_.HasWrongContents() ? StatusCode::kCorruption : StatusCode::kUnavailable,
            "the source replica is damaged"};
  }
  if (repair_.NeedsSnapshot())
    RP_RETURN_IF_ERROR(CheckCanServeDamagedSnapshot(requester, request.has_replica()));
  if (!applier_.is_open()) return {StatusCode::kOverloaded, "the source replica is opening"};
  const LogPosition min_position = DecodePosition(request.min_position());
  if (GetCheckpointPosition() >= min_position) return Status::Ok();
  raft_.AdvanceCommit(min_position);
  if (raft_.GetCommitPosition() < min_position) {
    return MakeStatus(StatusCode::kUnavailable, "the source replica lacks index {}",
                      ToInteger(min_position.index));
  }
  if (applier_.applied() >= min_position) checkpointer_.Request();
  MarkChanged();
  return {StatusCode::kOverloaded, "the source replica is writing a checkpoint"};
}

void RaftReplica::HandleRequest(const Incoming& call, const wire::OpenSnapshotRequest& request) {
  if (const Status status = CheckCanServeSnapshot(call.sender, request); !status.ok()) {
    return context_.transport.ReplyError(call.reply_token, status);
  }
  members_.RecordFetchedBytes(call.sender, 0);
  wire::OpenSnapshotReply reply = snapshots_.OpenSession(call.sender);
  EncodePosition(raft_.log().GetLastPosition(), *reply.mutable_join_position());
  for (const NodeId node : raft_.fenced()) reply.add_fenced(ToInteger(node));
  reply.set_damaged(repair_.NeedsSnapshot());
  reply.set_founding(ClaimFoundingSnapshot(call.sender, request.fetch_id()));
  reply.set_requester_had_replica(raft_.log().configuration().IsVoter(call.sender) &&
                                  raft_.log().GetLastPosition().term > Term{1});
  context_.transport.Reply(call.reply_token, reply, {});
}

void RaftReplica::HandleRequest(const Incoming& call, const wire::ReadSnapshotRequest& request) {
  members_.RecordContact(call.sender, /*verified=*/false);
  members_.RecordFetchedBytes(call.sender, request.fetched_bytes());
  snapshots_.ReadChunk(call.sender, request, call.reply_token,
                       [this](const Status& cause) { ReportCorruption(cause); });
}

void RaftReplica::ReportCorruption(const Status& cause) {
  if (!repair_.CanHandle(RepairEvent::kCloseStarted)) return;
  if (cause.code() == StatusCode::kCorruption) {
    spdlog::error("group {:016x} is damaged and will be repaired from a peer: {}",
                  ToInteger(group_), cause.ToString());
    context_.runtime.HitProbe("group.corruption_reported");
    context_.CountCorruption();
    RecordDamage(ClassifyCorruption(cause));
  } else {
    spdlog::error("group {:016x} cannot read its files and will retry: {}", ToInteger(group_),
                  cause.ToString());
    context_.runtime.HitProbe("group.state_unreadable");
  }
  repair_attempt_count_ = 0;
  ScheduleStateClose();
}

void RaftReplica::RecordDamage(RepairEvent event) {
  repair_.Handle(event);
  checkpointer_.SetDamaged(repair_.IsDamaged());
}

void RaftReplica::ScheduleStateClose() {
  if (!repair_.CanHandle(RepairEvent::kCloseStarted)) return;
  repair_.Handle(RepairEvent::kCloseStarted);
  MarkChanged();
  close_tick_ = context_.tick_count;
  applier_.Disable();
  context_.runtime.Post(guard_.Wrap([this] {
    CloseStateMachine();
    TransferLeadership(NodeId{});
  }));
}

// A replica that was reopened because no peer could repair it gains nothing by closing again.
void RaftReplica::ReportDamagedFile(const Status& cause) {
  if (repair_.phase() != StatePhase::kReopened || !repair_.IsDamaged()) {
    return ReportCorruption(cause);
  }
  RecordDamage(ClassifyCorruption(cause));
}

void RaftReplica::TickClosedState() {
  if (!repair_.IsInterrupted()) return;
  if (raft_.IsLeader()) TransferLeadership(NodeId{});
  if (!repair_.NeedsSnapshot() && CanReopenState(kRetryDelayTicks)) OpenStateMachine();
}

Status RaftReplica::CheckDisk() const {
  if (raft_.GetSyncDelayTicks() >= kSyncTimeoutTicks) {
    return {StatusCode::kUnavailable, "a write to the write-ahead log does not finish"};
  }
  if (apply_wait_ticks_ >= kApplyReadTimeoutTicks || open_wait_ticks_ >= kOpenTimeoutTicks) {
    return MakeStatus(StatusCode::kUnavailable, "a read in {} does not finish",
                      checkpointer_.GetStatePath());
  }
  if (applier_.is_open()) RP_RETURN_IF_ERROR(applier_.state_machine()->CheckDisk());
  return checkpointer_.last_status();
}

// The replicas of a node share its log and its memtable budget, so a fault of one affects all.
bool RaftReplica::IsImpaired() const {
  return !applier_.is_open() || IsDamaged() || context_.disk_health.IsFailing();
}

SenderState RaftReplica::GetSenderState() const {
  return {.apply_lagging = applier_.IsLagging() || context_.disk_health.IsFailing(),
          .recreated = IsRecreated(),
          .impaired = IsImpaired(),
          .fetched_bytes = fetched_bytes_,
          .has_slow_syncs = context_.wal->HasSlowSyncs()};
}

// Only a follower can be replaced. This replica still campaigns, since its log may be the only
// electable one.
void RaftReplica::TickImpairedState() {
  apply_wait_ticks_ = applier_.IsWaitingForState() ? apply_wait_ticks_ + 1 : 0;
  const bool is_opening = applier_.state_machine() != nullptr && !applier_.is_open();
  open_wait_ticks_ = is_opening ? open_wait_ticks_ + 1 : 0;
  if (!raft_.IsLeader() || !IsImpaired()) return;
  const NodeId successor = members_.FindPreferredSuccessor();
  if (successor != NodeId{} && !members_.IsImpaired(successor)) TransferLeadership(successor);
}

// Opening a state reads few of its bytes, so it does not disprove earlier damage: a failed read,
// damage that was found before a restart, or that of a received snapshot.
void RaftReplica::VerifyDamagedState() {
  if (!repair_.NeedsVerification() || !verifier_.CanStart()) return;
  verifier_.Start([this](const Status& status) {
    if (repair_.phase() == StatePhase::kClosing) return;
    context_.runtime.HitProbe(status.ok() ? "group.damage_disproved" : "group.damage_confirmed");
    if (!status.ok() && !repair_.NeedsSnapshot()) {
      spdlog::error("group {:016x} is still damaged and will be repaired from a peer: {}",
                    ToInteger(group_), status.ToString());
      context_.CountCorruption();
    }
    RecordDamage(ClassifyVerification(status));
  });
}

void RaftReplica::RecordPeerDamage(NodeId peer, bool is_damaged) {
  if (is_damaged) {
    damaged_peers_.insert(peer);
  } else {
    damaged_peers_.erase(peer);
  }
}

bool RaftReplica::CanReopenState(std::int64_t delay_ticks) const {
  return repair_.CanReopen() && context_.tick_count - close_tick_ >= delay_ticks &&
         checkpointer_.IsIdle() && !rebuilder_.is_verifying_newer_files();
}

std::optional<Peer> RaftReplica::SelectRepairSource() {
  std::vector<Peer> sources = raft_.log().configuration().GetMembers();
  // Installing a snapshot would end a nomination that the group still needs.
  if (!repair_.HasDiverged() && !raft_.IsNominated()) {
    std::ranges::copy(members_.ListFormerMembers(), std::back_inserter(sources));
  }
  std::erase_if(sources, [this](const Peer& peer) {
    return peer.id == context_.self() || raft_.IsFenced(peer.id);
  });
  if (sources.empty()) return std::nullopt;
  return sources[repair_attempt_count_ % sources.size()];
}

LogPosition RaftReplica::GetMinRepairPosition(NodeId source) const {
  if (repair_.HasDiverged()) return {};
  const bool is_member = raft_.log().configuration().FindMember(source) != nullptr;
  return is_member ? GetCheckpointPosition() : raft_.log().compaction_point();
}

// If no member can supply a copy, the local one may be the last. Its parity may restore it, and
// most of it is readable meanwhile. Checksums keep the damaged part from being served, and the
// attempts to repair it continue.
void RaftReplica::OnRepairFailed() {
  if (++repair_attempt_count_ < raft_.log().configuration().GetMembers().size()) return;
  if (!repair_.HasDiverged() && rebuilder_.CanStart()) {
    rebuilder_.Start(/*is_state_closed=*/applier_.state_machine() == nullptr,
                     [this](const auto& outcome) { HandleRebuildOutcome(outcome); });
  }
  if (!repair_.NeedsSnapshot() || !CanReopenState(kReopenDelayTicks)) return;
  spdlog::warn("group {:016x} has no intact peer and reopens its damaged copy", ToInteger(group_));
  context_.runtime.HitProbe("group.damaged_state_reopened");
  OpenStateMachine();
}

// Reopening discards the descriptors of the replaced files, and the files that are newer than the
// checkpoint. The replica then counts as damaged until VerifyDamagedState passes.
void RaftReplica::HandleRebuildOutcome(const StateRebuilder::Outcome& outcome) {
  if (repair_.HasDiverged()) return;
  if (outcome.is_repaired) repair_.Handle(RepairEvent::kRebuilt);
  if (!outcome.is_repaired && !outcome.has_replaced_files) return;
  context_.runtime.HitProbe("group.rebuilt_state_closed");
  ScheduleStateClose();
}

}  // namespace rpstore::replication
