#include "group/group_host.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "base/error.h"
#include "group/recovery.h"
#include "group/replica_slot.h"
#include "group/tombstone_archive.h"
#include "raft/codec.h"

namespace rpstore {
namespace replication {
namespace {

// Applied entries may occupy up to this much memory beyond twice the size of the WAL.
constexpr std::uint64_t kLogMemoryReserveBytes = std::uint64_t{32} << 20;
constexpr std::int64_t kStalledLearnerTicks = ToTicks(std::chrono::minutes(2));

class RaftGroupHost final : public GroupHost {
 public:
  RaftGroupHost(Runtime& runtime, Transport& transport, Metrics& metrics, GroupHostOptions options)
      : context_{runtime, transport, {metrics}, std::move(options), [this] { ScheduleFlush(); }} {}

  ~RaftGroupHost() override {
    flush_scheduled_ = true;
    active_slots_.clear();
    slots_.clear();
  }

  Status Start() {
    RP_RETURN_IF_ERROR(archive_.Load());
    RP_RETURN_IF_ERROR(context_.retained_copies.Load());
    Result<RecoveredGroups> groups = RecoverGroups(context_);
    if (!groups) return groups.error();
    for (auto& [group, stored] : *groups) {
      if (context_.options.is_node_dead && (!stored || !stored->IsTombstone())) {
        context_.unconfirmed_groups.insert(group);
      }
      ReplicaSlot& slot = slots_.try_emplace(group, context_, group).first->second;
      slot.Recover(std::move(stored));
      active_slots_[group] = &slot;
    }

    context_.transport.SetHandler(
        MessageType::kGroupBatch,
        guard_.Wrap([this](const Incoming& incoming) { HandleBatch(incoming); }));
    RouteRequests<wire::OpenSnapshotRequest>(MessageType::kOpenSnapshot);
    RouteRequests<wire::ReadSnapshotRequest>(MessageType::kReadSnapshot);
    context_.transport.AddDisconnectListener(guard_.Wrap([this](NodeId node) {
      ForEachReplica([node](RaftReplica& replica) { replica.OnPeerDisconnected(node); });
    }));
    context_.ticks.Start([this] { Tick(); });
    return Status::Ok();
  }

  void FoundGroup(GroupId group, std::vector<Peer> members, Callback<Status> done) override {
    std::set<NodeId> ids;
    for (const Peer& member : members) ids.insert(member.id);
    Status status;
    if (slots_.contains(group) || ids.size() != members.size() || !ids.contains(context_.self())) {
      status =
          MakeStatus(StatusCode::kInvalidArgument,
                     "group {:016x} must be new and have distinct members, including this node",
                     ToInteger(group));
    } else if (context_.IsMigrationPending()) {
      status = {StatusCode::kDiskFull, "the migration of the data directory awaits free space"};
    }
    if (status.ok()) return ActivateSlot(group).Found(std::move(members), std::move(done));
    context_.runtime.Post(
        guard_.Wrap([status, done = std::move(done)]() mutable { done(status); }));
  }

  void DeleteReplica(GroupId group, std::uint64_t generation) override {
    if (!slots_.contains(group)) return;
    context_.ticks.RecordActivity();
    ActivateSlot(group).Retire(GetRetiredPosition(generation));
  }

  bool HasDiscardableState() const override {
    return !ListGroups(&ReplicaSlot::HasDiscardableState).empty();
  }

  void DiscardRetiredState() override {
    for (auto& entry : slots_) entry.second.DiscardRetiredState();
  }

  void KeepRetiredState() override {
    for (auto& entry : slots_) entry.second.KeepRetiredState();
  }

  std::vector<RetainedCopy> ListRetainedCopies() const override {
    return context_.retained_copies.ListCopies();
  }

  std::size_t GetUnwrittenCopyCount() const override {
    return context_.retained_copies.GetUnwrittenCount();
  }

  void DeleteRetainedCopy(const std::string& name) override {
    context_.retained_copies.DeleteCopy(name);
  }

  std::map<GroupId, std::uint64_t> ListRetiredGroups() const override {
    std::map<GroupId, std::uint64_t> generations;
    for (const auto& [group, slot] : slots_) {
      if (slot.IsRetired()) generations[group] = raft::GetGeneration(slot.removal_position().term);
    }
    return generations;
  }

  bool HasTombstone(GroupId group) const override {
    const auto found = slots_.find(group);
    return found != slots_.end() ? found->second.HasTombstone()
                                 : archive_.FindRemovalPosition(group).has_value();
  }

  bool IsReplicaAbsent(GroupId group) const override {
    const auto found = slots_.find(group);
    return found == slots_.end() || found->second.IsDormant();
  }

  std::vector<GroupId> ListHeldGroups() const override {
    return ListGroups(&ReplicaSlot::MayStoreRecords);
  }

  std::vector<GroupId> ListAwaitedGroups() const override {
    return ListGroups(&ReplicaSlot::AwaitsSnapshot);
  }

  // A record of each replica makes the purge wait for a checkpoint that is captured after this
  // call.
  void StartLogPurge() override {
    snapshot_count_at_purge_ = context_.metrics.snapshots_installed.Value();
    const auto on_durable = [this] {
      if (--unsynced_purge_record_count_ == 0) context_.wal->StartPurge();
    };
    ++unsynced_purge_record_count_;
    ForEachReplica([&](RaftReplica& replica) {
      ++unsynced_purge_record_count_;
      context_.wal->Append(replica.group(), raft::EncodeLogWrite({}), on_durable);
    });
    on_durable();
  }

  Result<PurgeState> PollLogPurge() override {
    context_.ticks.RecordActivity();
    if (context_.metrics.snapshots_installed.Value() != snapshot_count_at_purge_) {
      return PurgeState::kOutdated;
    }
    if (unsynced_purge_record_count_ > 0) return PurgeState::kRunning;
    return context_.wal->PollPurge().map([](bool is_finished) {
      return is_finished ? PurgeState::kFinished : PurgeState::kRunning;
    });
  }

  Status CheckRemovals() const override {
    for (const auto& entry : active_slots_) RP_RETURN_IF_ERROR(entry.second->CheckRemovals());
    return Status::Ok();
  }

  Duration GetSuspensionTime() const override {
    return (context_.is_suspended ? context_.tick_count - suspension_tick_ : 0) * raft::kTickPeriod;
  }

  std::string DescribeDiskFault() const override { return context_.disk_health.DescribeFault(); }

  void SetStallAllowance(Duration allowance) override { context_.stall_allowance = allowance; }

  bool HasSlowSyncs() const override { return context_.wal->HasSlowSyncs(); }

  std::set<NodeId> ListStalledLearners() const override {
    std::set<NodeId> nodes;
    for (const auto& entry : context_.stalled_learner_ticks) nodes.insert(entry.first);
    return nodes;
  }

  bool HasUnconfirmedReplica() const override { return !context_.unconfirmed_groups.empty(); }

  void ConfirmRestart() override {
    context_.unconfirmed_groups.clear();
    ForEachReplica([](RaftReplica& replica) { replica.ConfirmRestart(); });
  }

  std::uint64_t GetRecoveredWalSequence() const override { return context_.recovered_wal_sequence; }
  std::uint64_t GetSyncedWalSequence() const override { return context_.wal->GetSyncedSequence(); }

  bool RecordRollback() override {
    bool is_recorded = true;
    for (const auto& entry : active_slots_) is_recorded &= entry.second->RecordPossibleLoss();
    return is_recorded;
  }

  Status RemoveWitness(NodeId node) override {
    return Witness::Remove(context_.runtime.file_system(), context_.options.runtime_directory,
                           node);
  }

  RaftReplica* FindReplica(GroupId group) override {
    const auto found = active_slots_.find(group);
    return found == active_slots_.end() ? nullptr : found->second->replica();
  }

  std::vector<Replica*> ListReplicas() override {
    std::vector<Replica*> replicas;
    ForEachReplica([&](RaftReplica& replica) { replicas.push_back(&replica); });
    return replicas;
  }

 private:
  std::vector<GroupId> ListGroups(bool (ReplicaSlot::*is_selected)() const) const {
    std::vector<GroupId> groups;
    for (const auto& [group, slot] : slots_) {
      if ((slot.*is_selected)()) groups.push_back(group);
    }
    return groups;
  }

  template <typename Visitor>
  void ForEachReplica(Visitor visitor) {
    for (const auto& entry : active_slots_) {
      if (RaftReplica* replica = entry.second->replica()) visitor(*replica);
    }
  }

  ReplicaSlot& ActivateSlot(GroupId group) {
    ReplicaSlot*& slot = active_slots_[group];
    if (slot == nullptr || slot->replica() == nullptr) context_.ticks.RecordActivity();
    if (slot != nullptr) return *slot;
    const auto [entry, is_new] = slots_.try_emplace(group, context_, group);
    slot = &entry->second;
    if (const auto position = archive_.FindRemovalPosition(group); is_new && position) {
      slot->Recover(StoredReplica{.removal_position = *position});
    }
    return *slot;
  }

  template <typename Request>
  void RouteRequests(MessageType type) {
    context_.transport.SetHandler(type, guard_.Wrap([this](const Incoming& call) {
      context_.ticks.RecordActivity();
      Request request;
      RaftReplica* replica =
          call.ParseBody(request) ? FindReplica(GroupId{request.group()}) : nullptr;
      if (replica != nullptr) return replica->HandleRequest(call, request);
      context_.transport.ReplyError(call.reply_token,
                                    {StatusCode::kNotFound, "the node has no such replica"});
    }));
  }

  void HandleBatch(const Incoming& incoming) {
    if (context_.is_suspended || incoming.sender == NodeId{} ||
        !incoming.ParseBody(received_batch_))
      return;
    auto& is_dead = context_.options.is_node_dead;
    if (is_dead && (is_dead(incoming.sender) || is_dead(context_.self()))) return;
    sender_.id = incoming.sender;
    sender_.address = received_batch_.sender_address();
    context_.batcher.RecordSenderAddress(sender_.id, sender_.address);
    std::string_view attachment = incoming.attachment.view();
    for (const wire::GroupRaftMessage& encoded : received_batch_.raft_messages()) {
      Result<raft::Message> message = DecodeRaftMessage(encoded, attachment);
      if (!message) {
        return spdlog::error("dropped a batch from {}: {}", sender_.address,
                             message.error().ToString());
      }
      ActivateSlot(GroupId{encoded.group()})
          .HandleRaftMessage(sender_, std::move(*message),
                             {encoded.apply_lagging(), encoded.recreated(), encoded.impaired(),
                              encoded.fetched_bytes(), encoded.has_slow_syncs()});
    }
    for (const wire::GroupControlMessage& message : received_batch_.control_messages()) {
      context_.ticks.RecordActivity();
      const GroupId group{message.group()};
      if (archive_.FindRemovalPosition(group)) ActivateSlot(group);
      const auto found = slots_.find(group);
      if (found != slots_.end()) found->second.HandleControlMessage(sender_, message);
    }
  }

  void ScheduleFlush() {
    if (std::exchange(flush_scheduled_, true)) return;
    context_.runtime.Defer(guard_.Wrap([this] {
      flush_scheduled_ = false;
      ForEachReplica([](RaftReplica& replica) { replica.Process(); });
      context_.batcher.Flush();
      SkipIdleTicks();
    }));
  }

  void SkipIdleTicks() {
    if (!context_.ticks.IsIdle()) return;
    std::int64_t due_tick = std::numeric_limits<std::int64_t>::max();
    ForEachReplica(
        [&](RaftReplica& replica) { due_tick = std::min(due_tick, replica.due_tick()); });
    context_.ticks.SkipTicksBefore(due_tick);
  }

  void Tick() {
    if (!context_.is_suspended && context_.options.has_duplicate &&
        context_.options.has_duplicate()) {
      Suspend();
    }
    if (context_.is_suspended) return;
    ScheduleFlush();
    context_.batcher.Tick(context_.tick_count);
    if (context_.options.is_disk_full) context_.wal->SetShrinking(context_.options.is_disk_full());
    for (const GroupId group : context_.wal->GetGroupsUnderPressure()) {
      if (RaftReplica* replica = FindReplica(group)) replica->OnWalPressure();
    }
    for (const auto& entry : active_slots_) entry.second->Tick();
    context_.disk_health.Update(CheckDisk());
    if (context_.disk_health.IsCountingTicks()) context_.ticks.RecordActivity();
    std::erase_if(context_.stalled_learner_ticks, [this](const auto& entry) {
      return context_.tick_count - entry.second >= kStalledLearnerTicks;
    });
    auto& has_disk_pressure = context_.options.has_disk_pressure;
    context_.retained_copies.DeleteExpiredCopies(has_disk_pressure && has_disk_pressure());
    LimitLogMemory();
    DeactivateDormantSlots();
  }

  // The errors of a full disk are no fault. Disk pressure moves its replicas.
  Status CheckDisk() {
    if (context_.options.is_disk_full && context_.options.is_disk_full()) return Status::Ok();
    for (const auto& entry : active_slots_) RP_RETURN_IF_ERROR(entry.second->CheckDisk());
    return Status::Ok();
  }

  // Each of the two processes may lack entries that the other has acknowledged under their id, so
  // both stop, which equals one node down. The one that is restarted is unverified.
  void Suspend() {
    context_.is_suspended = true;
    suspension_tick_ = context_.tick_count;
    spdlog::error("node {:016x} stops its replicas, because another process runs with its id",
                  ToInteger(context_.self()));
    context_.runtime.HitProbe("group.replicas_suspended");
    for (const auto& entry : active_slots_) entry.second->Suspend();
    context_.witness->ClearVerifiedBits();
  }

  // The entries after the checkpoints are bounded by the WAL, as long as checkpoints keep up.
  // Earlier ones are kept for lagging members only while they fit in half as much again.
  void LimitLogMemory() {
    std::uint64_t total_bytes = 0;
    std::uint64_t unapplied_bytes = 0;
    RaftReplica* largest = nullptr;
    ForEachReplica([&](RaftReplica& replica) {
      const raft::Log& log = replica.raft().log();
      total_bytes += log.size_bytes();
      unapplied_bytes += replica.GetUnappliedBytes();
      if (log.compaction_point().index < replica.GetCheckpointPosition().index &&
          (largest == nullptr || log.size_bytes() > largest->raft().log().size_bytes())) {
        largest = &replica;
      }
    });
    context_.metrics.log_bytes.Set(static_cast<double>(total_bytes));
    const std::uint64_t wal_bytes = context_.options.limits.max_wal_bytes;
    if (largest != nullptr && total_bytes > wal_bytes / 2 * 3) largest->CompactLog(/*force=*/true);

    // Unapplied entries do not count, because committing them may take a further entry.
    context_.log_memory_exhausted =
        total_bytes - unapplied_bytes >
        2 * wal_bytes +
            std::clamp(wal_bytes / 2, kLogMemoryReserveBytes / 4, kLogMemoryReserveBytes);
    if (!context_.log_memory_exhausted) return;
    ForEachReplica([](RaftReplica& replica) { replica.OnWalPressure(); });
  }

  void DeactivateDormantSlots() {
    std::erase_if(active_slots_, [this](const auto& entry) {
      if (!entry.second->IsDormant() || entry.second->HasDamagedCheckpoint()) return false;
      if (entry.second->purged()) slots_.erase(entry.first);
      return true;
    });
    if (slots_.size() - active_slots_.size() <= context_.options.limits.max_dormant_slots) return;
    const auto oldest = absl::c_min_element(slots_, [](const auto& left, const auto& right) {
      return std::pair(!left.second.IsDormant(), left.second.tombstone_sequence()) <
             std::pair(!right.second.IsDormant(), right.second.tombstone_sequence());
    });
    const auto& [group, slot] = *oldest;
    if (slot.HasTombstone() && archive_.FindRemovalPosition(group) != slot.removal_position()) {
      return archive_.SaveRemovalPosition(group, slot.removal_position());
    }
    context_.runtime.HitProbe("group.slot_purged");
    ActivateSlot(group).Purge();
  }

  HostContext context_;
  TombstoneArchive archive_{context_};
  std::map<GroupId, ReplicaSlot> slots_;
  // Includes every slot that is not dormant. Entries are removed only at the end of a tick.
  std::map<GroupId, ReplicaSlot*> active_slots_;
  bool flush_scheduled_ = false;
  // Reused for every batch, to keep their allocations.
  wire::GroupBatch received_batch_;
  Peer sender_;
  std::int64_t suspension_tick_ = 0;
  std::size_t unsynced_purge_record_count_ = 0;
  double snapshot_count_at_purge_ = 0;
  CallbackGuard guard_;
};

}  // namespace
}  // namespace replication

Result<std::unique_ptr<GroupHost>> GroupHost::Open(Runtime& runtime, Transport& transport,
                                                   Metrics& metrics, GroupHostOptions options) {
  auto host =
      std::make_unique<replication::RaftGroupHost>(runtime, transport, metrics, std::move(options));
  if (Status status = host->Start(); !status.ok()) return MakeError(std::move(status));
  return host;
}

}  // namespace rpstore
