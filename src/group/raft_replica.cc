// The normal operation of a replica. Snapshots and repair are in raft_replica_state.cc.
#include "group/raft_replica.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "group/wire_position.h"
#include "raft/codec.h"
#include "raft/dated_generation.h"
#include "raft/generation.h"

namespace rpstore::replication {
namespace {

// A long backlog is applied in slices of this size, with the loop's other work in between.
constexpr std::size_t kMaxApplyBytesPerIteration = std::size_t{512} << 10;
// Beyond this many unapplied or unsynced bytes, a replica accepts no further entries.
constexpr std::size_t kMaxBacklogBytes = std::size_t{64} << 20;
// TCP has retransmitted a segment twice by then.
constexpr Duration kMaxPortSilence = std::chrono::milliseconds(700);

Status MakeNotLeaderError() { return {StatusCode::kNotLeader, "the replica is not the leader"}; }

raft::Options MakeRaftOptions(HostContext& context, GroupId group, bool is_founding) {
  const bool has_witness_bit = context.witness->IsVerified(group);
  raft::Options options{
      .self = {context.self(), Incarnation{context.runtime.random()()}},
      .verified = (is_founding || has_witness_bit) && !context.unconfirmed_groups.contains(group),
      .verification = context.witness->GetVerification(group),
      .records_verifications = context.options.version_gate->IsEnabled(ClusterVersion::kRelease07)};
  // Version 0.6.0 has set the bit, or the witness has lost its second file.
  if (has_witness_bit && options.verification.IsEmpty()) {
    options.verification = {raft::kFoundingPosition, options.self.incarnation};
  }
  return options;
}

}  // namespace

RaftReplica::RaftReplica(HostContext& context, GroupId group, GroupDirectory& directory,
                         StoredReplica stored)
    : context_(context),
      group_(group),
      directory_(directory),
      start_tick_(context.tick_count),
      checkpointer_(context, group, directory, stored),
      snapshots_(context, checkpointer_),
      raft_(MakeRaftOptions(context, group, stored.founding), std::move(stored.raft_state)),
      applier_(raft_),
      barriers_(context, group, raft_, applier_, [this] { StartLogExchange(); }),
      members_(context, group, raft_, checkpointer_.join_position()),
      replacer_(context, group, raft_),
      witness_verification_(context.witness->GetVerification(group)) {
  // All replicas together are a quorum even if unverified, and all may have been declared dead.
  raft_.SetCampaignSuspended(context.unconfirmed_groups.contains(group));
  // Compatibility with 0.6.0: it has stored only this flag.
  if (IsRecreated()) raft_.RecordPossibleLoss();
  context_.runtime.Post(guard_.Wrap([this] {
    RequestConfirmation();
    OpenStateMachine();
  }));
}

RaftReplica::~RaftReplica() {
  // The state machine goes first: it may still call this object, and releasing a pin while it
  // exists would delete the checkpoint's files.
  destroying_ = true;
  checkpointer_.OnStateClosed();
  applier_.DestroyStateMachine();
}

GroupRoute RaftReplica::GetRoute() const {
  const raft::Log& log = raft_.log();
  const LogPosition commit = raft_.GetCommitPosition();
  GroupRoute route{
      group_, raft::ComputeRouteVersion(commit.term, log.GetConfigurationIndexAt(commit.index)),
      log.GetConfigurationAt(commit.index).voters, raft_.leader(), raft_.term()};
  const std::vector<NodeId>& fenced = raft_.fenced();
  route.fenced.assign(fenced.end() - std::min(std::ssize(fenced), kMaxFencedNodesPerRoute),
                      fenced.end());
  if (!context_.options.find_peer) return route;
  for (Peer& member : route.members) {
    if (const Peer* current = context_.options.find_peer(member.id)) member = *current;
  }
  return route;
}

ReplicaStatus RaftReplica::GetStatus() const {
  const raft::Configuration& configuration = raft_.log().configuration();
  return {.verified = raft_.verified() && applier_.is_open(),
          .awaits_confirmation = AwaitsConfirmation(),
          .is_campaign_suspended = raft_.IsCampaignSuspended(),
          .may_have_lost_entries = raft_.MayHaveLostEntries(),
          .damaged = IsDamaged(),
          .is_behind = (applier_.applied().index < members_.GetCatchUpIndex()),
          .changing_members = replacer_.IsChangingMembers(),
          .has_had_leader = raft_.log().GetLastPosition().term > Term{1},
          .is_recovery_node = raft_.IsNominated(),
          .incarnation = raft_.incarnation(),
          .applied = applier_.applied(),
          .last_entry = raft_.log().GetLastPosition(),
          .generation = raft::GetGeneration(GetNewestPosition().term),
          .compacted_index = raft_.log().compaction_point().index,
          .members = members_.ListMembers(),
          .joint_configuration = configuration.IsJoint() ? configuration : raft::Configuration(),
          .has_quorum = members_.HasQuorum(),
          .waiting_for = members_.DescribeMissingQuorum()};
}

Result<LogPosition> RaftReplica::Propose(Slice command, Urgency urgency) {
  if (!raft_.IsLeader() || applier_.leader_term() != raft_.term() || !applier_.is_open()) {
    return MakeError(MakeNotLeaderError());
  }
  // The two would be a quorum with one disk.
  if (members_.HasColocatedVoters()) {
    return MakeError(StatusCode::kUnavailable,
                     "two voters of the group run in one process; it needs a node on another host");
  }
  // While the WAL still has room, the commands that free space must pass.
  if (raft_.IsDiskStalled() && context_.wal->IsDiskFull()) {
    return MakeError(StatusCode::kDiskFull, "the write-ahead log has no space");
  }
  if (context_.log_memory_exhausted) {
    return MakeError(StatusCode::kOverloaded, "checkpoints lag behind the writes");
  }
  if (applier_.GetUnappliedBytes() >= kMaxBacklogBytes ||
      context_.wal->GetPendingBytes() >= kMaxBacklogBytes) {
    context_.runtime.HitProbe("group.proposal_overloaded");
    return MakeError(StatusCode::kOverloaded, "over {} bytes of the log are unapplied or unsynced",
                     kMaxBacklogBytes);
  }
  MarkChanged();
  return raft_.Propose(std::move(command), urgency);
}

void RaftReplica::ResumeApply() {
  applier_.Resume();
  apply_wait_ticks_ = 0;
  MarkChanged();
}

void RaftReplica::StartReadBarrier(std::vector<KeyRange> ranges, const BarrierOptions& options,
                                   Callback<Status> done) {
  MarkChanged();
  barriers_.Start(std::move(ranges), options, std::move(done));
}

bool RaftReplica::ConfirmTerm(NodeId leader, Term term) const {
  return raft_.verified() && raft_.term() <= term && !raft_.IsFenced(leader) && !removal();
}

void RaftReplica::StartLogExchange() {
  context_.runtime.HitProbe("group.log_exchange_started");
  raft_.StartLogExchange();
  MarkChanged();
}

Status RaftReplica::ReplaceMember(NodeId member, const Peer& replacement) {
  if (!raft_.IsLeader()) return MakeNotLeaderError();
  MarkChanged();
  return replacer_.Start(member, replacement);
}

Status RaftReplica::ReplaceStalledMember(NodeId member, const Peer& replacement) {
  RP_RETURN_IF_ERROR(ReplaceMember(member, replacement));
  replacer_.RequireIntactCopy();
  return Status::Ok();
}

Status RaftReplica::ReplaceHealthyMember(NodeId member, const Peer& replacement) {
  RP_RETURN_IF_ERROR(ReplaceMember(member, replacement));
  replacer_.RequireFastSyncs();
  return Status::Ok();
}

void RaftReplica::TransferLeadership(NodeId target) {
  CountSkippedTicks();
  // A successor accepts no write until it has applied its whole log.
  if (target == NodeId{}) {
    target = members_.FindPreferredSuccessor();
    // Any other voter may be closed too, and would hand the leadership back at its next tick.
    if (target == NodeId{} && !applier_.is_open()) return;
  } else if (members_.IsApplyLagging(target) || (members_.IsImpaired(target) && !IsImpaired()) ||
             IsPortBlocked(target)) {
    return;
  }
  if (raft_.TransferLeadership(target).ok()) MarkChanged();
}

bool RaftReplica::IsPortBlocked(NodeId node) const {
  const Peer* peer = context_.options.find_peer ? context_.options.find_peer(node) : nullptr;
  return peer != nullptr &&
         context_.transport.IsPortBlockedSince(*peer, context_.runtime.Now() - kMaxPortSilence);
}

void RaftReplica::RequestConfirmation() {
  if (!context_.unconfirmed_groups.contains(group_)) return;
  members_.SendProbes(raft_.log().configuration().GetMembers());
}

// A verified voter has either not restarted or was itself confirmed, so it was not declared dead.
// Then it is a survivor of any removal of this node, and answers no probe once it has taken part.
void RaftReplica::HandleProbeReply(NodeId sender, const wire::MemberProbeReply& reply) {
  members_.HandleProbeReply(sender, reply);
  if (const auto history = raft::DecodeTermHistory(reply.term_history())) {
    has_contradicted_commit_ |= IsContradictedBy(*history, DecodePosition(reply.commit()).index);
    is_continued_by_group_ |= IsContinuedBy(*history, DecodePosition(reply.commit()));
  }
  if (reply.verified() && reply.is_member() && raft_.log().configuration().IsVoter(sender) &&
      Incarnation{reply.unfenced_incarnation()} == raft_.incarnation()) {
    ConfirmRestart();
  }
}

void RaftReplica::ConfirmRestart() {
  context_.unconfirmed_groups.erase(group_);
  raft_.SetCampaignSuspended(false);
  if (!AwaitsConfirmation()) return;
  context_.runtime.HitProbe("group.restart_confirmed");
  raft_.MarkVerified();
  MarkChanged();
}

Status RaftReplica::FenceMembers(const std::vector<NodeId>& dead_members) {
  std::vector<NodeId> unfenced = dead_members;
  std::erase_if(unfenced, [&](NodeId node) {
    return node == context_.self() || raft_.IsFenced(node) ||
           raft_.log().configuration().FindMember(node) == nullptr;
  });
  if (unfenced.empty()) return Status::Ok();
  RP_RETURN_IF_ERROR(
      members_.CheckLosslessFence(unfenced, IsDamaged())
          .AddContext(fmt::format("group {:016x} needs --accept-data-loss", ToInteger(group_))));
  for (const NodeId node : unfenced) {
    spdlog::warn("group {:016x} fences node {:016x}", ToInteger(group_), ToInteger(node));
    raft_.FenceNode(node, raft::FenceKind::kProvisional);
  }
  context_.runtime.HitProbe("group.member_fenced");
  MarkChanged();
  return Status::Ok();
}

Status RaftReplica::Nominate(Incarnation incarnation, raft::Nomination nomination) {
  if (incarnation != raft_.incarnation() || removal() ||
      raft::GetGeneration(raft_.term()) > raft::GetGeneration(nomination.highest_term)) {
    return MakeStatus(StatusCode::kUnavailable,
                      "the replica of group {:016x} has changed since the survey",
                      ToInteger(group_));
  }
  // A snapshot may predate the generation of its source.
  nomination.highest_term = std::max(nomination.highest_term, checkpointer_.join_position().term);
  if (!raft_.IsLeader() && !raft_.IsNominated()) {
    const auto unix_time_s = std::chrono::system_clock::to_time_t(context_.runtime.GetWallTime());
    nomination.highest_term = std::max(nomination.highest_term, raft::GetDayStartTerm(unix_time_s));
  }
  spdlog::warn("group {:016x} starts a forced recovery from this replica", ToInteger(group_));
  // Nothing waits for this copy: it keeps its files and entries until it is durable.
  if (!raft_.IsNominated()) RetainCopy(CopyReason::kBase);
  raft_.Nominate(context_.options.self, nomination);
  context_.runtime.HitProbe("group.replica_nominated");
  if (!raft_.fenced().empty()) context_.runtime.HitProbe("group.member_fenced");
  MarkChanged();
  for (const NodeId voter : nomination.absent_voters) {
    if (!raft_.GetCampaignConfiguration().IsVoter(voter)) continue;
    return MakeStatus(
        StatusCode::kUnavailable,
        "it needs the vote of node {:016x}, which has no replica; if that lasts, stop "
        "and name that node",
        ToInteger(voter));
  }
  return Status::Ok();
}

Status RaftReplica::Authorize(raft::Authorization authorization) {
  RP_RETURN_IF_ERROR(raft_.Authorize(std::move(authorization)));
  spdlog::warn("group {:016x} counts this replica as current, as an operator has confirmed",
               ToInteger(group_));
  context_.runtime.HitProbe("group.replica_authorized");
  MarkChanged();
  return Status::Ok();
}

bool RaftReplica::RecordPossibleLoss() {
  raft_.RecordPossibleLoss();
  MarkChanged();
  return raft_.verified() || raft_.IsHardStateDurable();
}

bool RaftReplica::AdmitSender(NodeId sender, const Verification& verification, bool is_verified) {
  if (raft_.AdmitSender(sender, verification, is_verified)) return true;
  if (!verification.IsEmpty()) context_.runtime.HitProbe("group.superseded_message_dropped");
  MarkChanged();
  return false;
}

void RaftReplica::HandleRaftMessage(raft::Message message, SenderState sender_state) {
  if (removal()) return;  // It must acknowledge nothing that its deletion would then lose.
  CountSkippedTicks();
  if (message.kind == raft::MessageKind::kSuperseded) {
    raft_.Step(std::move(message));
    return MarkChanged();
  }
  if (!AdmitSender(message.from.node, message.verification, message.verified)) return;
  members_.RecordContact(message.from.node, message.verified, sender_state.apply_lagging,
                         message.idle);
  members_.RecordSenderState(message.from.node, sender_state);
  if (sender_state.recreated && members_.IsSecondRecreatedVote(message, IsRecreated())) {
    return context_.runtime.HitProbe("group.recreated_vote_dropped");
  }
  const bool is_backlogged = applier_.GetUnappliedBytes() >= kMaxBacklogBytes &&
                             applier_.applied().index < raft_.commit_index();
  if (!message.entries.empty() && (is_backlogged || context_.log_memory_exhausted)) {
    return context_.runtime.HitProbe("group.append_dropped");  // The leader repeats it.
  }
  if (const auto reason = FindReasonToRetain(message); reason && !RetainCopy(*reason)) {
    return context_.runtime.HitProbe("group.truncation_awaits_copy");
  }
  if (message.kind == raft::MessageKind::kTimeoutNow) transfer_term_ = message.term + 1;
  const NodeId appender = message.kind == raft::MessageKind::kAppend ? message.from.node : NodeId{};
  const LogIndex commit_index = message.commit.index;
  const bool is_idle_heartbeat = message.idle && message.entries.empty();
  raft_.Step(std::move(message));
  if (appender != NodeId{} && appender == raft_.leader()) members_.RecordLeaderCommit(commit_index);
  is_idle_heartbeat ? ScheduleProcessing() : MarkChanged();
}

void RaftReplica::HandleControlMessage(const Peer& sender,
                                       const wire::GroupControlMessage& message) {
  // A reader counts its own answer, so its request is a claim to be verified.
  const bool is_verified = message.has_barrier_request() || message.barrier_reply().verified() ||
                           message.probe_reply().verified();
  if (!AdmitSender(sender.id, DecodeVerification(message), is_verified)) return;
  if (message.has_probe()) return members_.HandleProbe(sender, message.probe(), IsDamaged());
  if (raft_.IsFenced(sender.id)) return;
  if (message.has_probe_reply()) HandleProbeReply(sender.id, message.probe_reply());
  if (message.has_barrier_request()) {
    barriers_.HandleRequest(sender.id, message.barrier_request());
    if (raft_.IsLeader()) MarkChanged();
  }
  if (message.has_barrier_reply()) {
    barriers_.HandleReply(sender.id, message.barrier_reply());
    MarkChanged();
  }
}

void RaftReplica::OnPeerDisconnected(NodeId node) {
  CountSkippedTicks();
  raft_.OnPeerDisconnected(node);
  MarkChanged();
}

void RaftReplica::StartFounding(Callback<Status> done) {
  on_founded_ = std::move(done);
  raft_.StartCampaign();
  MarkChanged();
}

// Before the founder leaves term 1 it is unverified, so the only quorum without it is that of two
// founding snapshots. A member that asks for its first has therefore been in no quorum. A second
// could verify a disk that was rolled back while the founder was paused. No disk has a `fetch_id`,
// so a request with the same one only repeats the first.
bool RaftReplica::ClaimFoundingSnapshot(NodeId requester, std::uint64_t fetch_id) {
  if (!on_founded_ || raft_.term() != Term{1}) return false;
  const auto [entry, is_first] = founding_fetch_ids_.try_emplace(requester, fetch_id);
  return is_first || (fetch_id != 0 && entry->second == fetch_id);
}

void RaftReplica::TickFounding() {
  const bool is_founded =
      IsLeader() && absl::c_all_of(raft_.log().configuration().voters, [this](const Peer& voter) {
        return members_.IsCaughtUp(voter.id);
      });
  if (is_founded) {
    context_.runtime.HitProbe("group.founded");
    std::exchange(on_founded_, nullptr)(Status::Ok());
  } else if (context_.tick_count - start_tick_ >= ToTicks(kFoundingTimeout)) {
    std::exchange(on_founded_, nullptr)(
        Status(StatusCode::kUnavailable, "a founding member did not join before the timeout"));
  } else if (raft_.role() == raft::ReplicaRole::kPreCandidate && context_.tick_count % 2 == 0) {
    raft_.StartCampaign();  // The previous request only made the members create their replicas.
  }
}

void RaftReplica::Tick() {
  // The first election is left to the founder.
  const bool awaits_founder = raft_.term() == Term{1} && !on_founded_ &&
                              context_.tick_count - start_tick_ < ToTicks(kFoundingTimeout);
  CountSkippedTicks();
  if (context_.ticks.is_tick_late()) {
    raft_.SendHeartbeats();
  } else if (!awaits_founder) {
    Runtime& runtime = context_.runtime;
    raft_.SetLeaderPortBlocked(!raft_.IsLeader() && IsPortBlocked(raft_.leader()));
    const bool is_transfer_arriving = absl::c_any_of(raft_.ListOverduePeers(), [&](NodeId node) {
      return context_.transport.HasTransferFromNodeSince(node,
                                                         runtime.Now() - 2 * raft::kTickPeriod);
    });
    raft_.Tick({runtime.GetQueueDelay(), runtime.Now() - runtime.network().GetArrivalTime(),
                runtime.network().HasUnreadInput(), context_.stall_allowance,
                is_transfer_arriving});
  }
  // The groups of an idle host share one wake-up for their heartbeats.
  if (context_.ticks.IsIdle() && context_.tick_count % TickTimer::kIdlePeriodTicks == 0) {
    raft_.SendHeartbeats();
  }
  if (context_.options.version_gate->IsEnabled(ClusterVersion::kRelease07))
    raft_.EnableVerificationRecords();
  if (on_founded_) TickFounding();
  TickClosedState();
  TickImpairedState();
  VerifyDamagedState();
  if (applier_.is_open() &&
      applier_.state_machine()->NeedsCheckpoint(checkpointer_.GetAgeTicks() * raft::kTickPeriod)) {
    checkpointer_.Request();
  }
  barriers_.Tick();
  snapshots_.Tick();
  members_.Tick(snapshots_.IsSending());
  if (context_.tick_count % 2 == 0) RequestConfirmation();
  replacer_.Tick(members_);
  if (IsImpaired() || !raft_.verified() || applier_.applied().index < raft_.commit_index()) {
    context_.ticks.RecordActivity();
  }
  ScheduleProcessing();
}

void RaftReplica::CountSkippedTicks() {
  context_.ticks.CountSkippedTicks();
  const std::int64_t total_count = context_.ticks.skipped_tick_count();
  if (total_count == skipped_tick_count_) return;
  raft_.SkipTicks(total_count - std::exchange(skipped_tick_count_, total_count));
  raft_.SetLeaderPortBlocked(!raft_.IsLeader() && IsPortBlocked(raft_.leader()));
}

void RaftReplica::MarkChanged() {
  if (destroying_) return;
  context_.ticks.RecordActivity();
  ScheduleProcessing();
}

void RaftReplica::ScheduleProcessing() {
  if (!std::exchange(changed_, true)) context_.schedule_flush();
}

void RaftReplica::Process() {
  if (!std::exchange(changed_, false)) return;
  CountSkippedTicks();
  // The founder has lost nothing either. It waits so that the first election needs all members.
  if (on_founded_ && !raft_.verified() && raft_.term() > Term{1}) raft_.MarkVerified();
  applier_.UpdateLeadership();
  ApplyCommittedEntries();
  applier_.UpdateLeadership();
  ServeEntryBoundary();
  if (raft_.verified()) {
    context_.unconfirmed_groups.erase(group_);
    checkpointer_.ClearRecreated();
  }
  UpdateWitness();
  ExecuteEffects();
  PublishRouteChange();
  due_tick_ = context_.tick_count + 1 + (context_.ticks.IsIdle() ? raft_.CountSkippableTicks() : 0);
}

void RaftReplica::UpdateWitness() {
  const Verification& verification = raft_.verification();
  if (verification == witness_verification_) return;
  witness_verification_ = verification;
  context_.witness->SetVerification(group_, verification, checkpointer_.wal_sequence());
  if (raft_.verified()) context_.runtime.HitProbe("group.verified");
}

void RaftReplica::ApplyCommittedEntries() {
  for (std::size_t applied_bytes = 0; applied_bytes < kMaxApplyBytesPerIteration;) {
    const bool was_suspended = !applier_.IsAtEntryBoundary();
    const raft::Entry* entry = applier_.ApplyNextEntry();
    if (entry == nullptr) return;
    applied_bytes += raft::GetEntryBytes(*entry);
    if (entry->type == raft::EntryType::kConfiguration) {
      const bool is_joint = raft_.log().GetConfigurationAt(entry->position.index).IsJoint();
      context_.runtime.HitProbe(is_joint ? "group.joint_applied" : "group.configuration_applied");
      barriers_.RestartAll();
    }
    // If every entry suspends, this is the only moment at which none is partly applied.
    if (was_suspended) ServeEntryBoundary();
  }
  context_.runtime.Post(guard_.Wrap([this] { MarkChanged(); }));
}

void RaftReplica::ServeEntryBoundary() {
  barriers_.CompleteSatisfied();
  checkpointer_.StartIfDue(raft_, applier_);
}

void RaftReplica::ExecuteEffects() {
  const raft::Effects effects = raft_.TakeEffects();
  if (effects.write) {
    context_.wal->Append(group_, raft::EncodeLogWrite(*effects.write),

                         guard_.Wrap([this, write_id = effects.write->id] {
                           raft_.OnPersisted(write_id);
                           MarkChanged();
                         }));
  }
  for (const raft::Message& message : effects.messages) {
    const Peer* recipient = raft_.log().configuration().FindMember(message.to);
    if (recipient != nullptr) context_.batcher.SuggestAddress(*recipient);
    context_.batcher.AddRaftMessage(group_, message, GetSenderState());
  }
  for (const Peer& follower : effects.snapshots_needed) {
    // The follower drives the transfer. Until it is done, each heartbeat repeats the offer.
    auto& offer = *context_.AddControlMessage(group_, follower).mutable_snapshot_offer();
    EncodePosition(raft_.log().compaction_point(), *offer.mutable_min_position());
  }
  if (effects.superseded) {
    spdlog::warn(
        "group {:016x} has seen another run of this node, such as a copy of its directory; "
        "the replica counts in no majority until it has caught up",
        ToInteger(group_));
    context_.runtime.HitProbe("group.verification_revoked");
    context_.witness->SetVerified(group_, false);
    witness_verification_ = {};
  }
  if (effects.diverged && !repair_.HasDiverged()) {
    repair_.Handle(RepairEvent::kDiverged);  // Also if the state is already closed.
    ReportCorruption(
        {StatusCode::kCorruption, "the group's log has diverged from that of this replica"});
  }
}

void RaftReplica::PublishRouteChange() {
  const std::tuple route(raft_.leader(), raft_.term(),
                         raft_.log().GetConfigurationIndexAt(raft_.commit_index()));
  if (route == published_route_) return;
  const auto [previous_leader, previous_term, previous_index] =
      std::exchange(published_route_, route);
  if (raft_.IsLeader() && (previous_leader != context_.self() || previous_term != raft_.term())) {
    spdlog::info("leading group {:016x} in term {}", ToInteger(group_), ToInteger(raft_.term()));
    ReplicationMetrics& metrics = context_.metrics;
    (raft_.term() == transfer_term_ ? metrics.transfers : metrics.elections).Increment();
    context_.runtime.HitProbe("group.leader_elected");
    members_.ResetSilence();
  }
  if (!context_.options.on_route_changed) return;
  context_.runtime.Post(guard_.Wrap([this] { context_.options.on_route_changed(group_); }));
}

}  // namespace rpstore::replication
