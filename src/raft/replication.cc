// A leader's exchange with one follower: probing, pipelining and requests for snapshots.
#include <algorithm>
#include <utility>

#include "raft/raft.h"

namespace rpstore::raft {
namespace {

// The limits of a batch for a member outside the fastest quorum.
constexpr std::uint64_t kMaxDelayedEntries = 32;
constexpr std::size_t kMaxDelayedBytes = std::size_t{64} << 10;
// More uncommitted entries suggest that the fastest quorum has become slow.
constexpr std::uint64_t kMaxDelayedUncommittedEntries = 2;

}  // namespace

bool Raft::ProvesRollback(const Message& reply) const {
  return reply.position.term == term() && (reply.position.index > log_.GetLastIndex() ||
                                           log_.FindFork(reply.position, reply.checksum));
}

void Raft::HandleAppendReply(const Message& reply) {
  Progress* follower = FindProgress(followers_, reply.from.node);
  if (follower == nullptr) return;
  if (ProvesRollback(reply)) {
    effects_.diverged = true;
    return RevokeVerification();
  }
  follower->RecordReply(reply);
  if (reply.rejected) return HandleAppendRejection(*follower, reply);

  const LogIndex index = reply.position.index;
  if (index >= log_.compaction_point().index && !log_.Contains(reply.position)) return;
  follower->RecordAcknowledgment(index, reply.verified);
  const Progress* fastest = FindProgress(followers_, fastest_follower_);
  if ((fastest == nullptr || index > fastest->match_index) &&
      log_.configuration().IsVoter(follower->node)) {
    fastest_follower_ = follower->node;
  }
  if (reply.idle && IsIdle(*follower)) {
    follower->ticks_since_reply = -options_.idle_extension_ticks;
    follower->ticks_since_append = follower->ticks_since_heartbeat - options_.idle_extension_ticks;
  }
  // An earlier verification entry is ineffective if the follower received it inside a snapshot.
  // A reply that predates the member's record may be the delayed one of a run that has ended.
  if (reply.needs_verification && index >= follower->verification_index &&
      index >= log_.GetVerificationRecord(follower->node).position.index) {
    follower->verification_index = AppendVerification(reply.from, reply.verification);
  }
  if (reply.verified) RecordVerificationIfMissing(follower->node, reply.verification);
  if (verified_) RecordVerificationIfMissing(self(), verification_);
  UpdateLeaderCommit();
}

void Raft::HandleAppendRejection(Progress& follower, const Message& reply) {
  const bool is_current = follower.state == ReplicationState::kReplicating
                              ? reply.rejected_index > follower.match_index
                              : reply.rejected_index == follower.next_index - 1;
  if (!is_current) return;

  follower.StartProbing(log_.FindLastPossibleMatch(reply.position).index + 1);
  const LogIndex compacted = log_.compaction_point().index;
  if (reply.position.index >= compacted && reply.rejected_index > compacted) {
    follower.heartbeat_due = true;
  } else if (const Peer* peer = log_.configuration().FindMember(follower.node)) {
    effects_.snapshots_needed.push_back(*peer);
  }
}

void Raft::ExpediteEntries(NodeId node, LogIndex index) {
  if (Progress* follower = FindProgress(followers_, node)) {
    follower->expedited_index = std::max(follower->expedited_index, index);
  }
}

// A commit needs only one follower, so the other one can receive and sync many entries at a time.
// After a tick, a batch of committed entries leaves with the next proposal, whose round wakes the
// network and syncs every log anyway, or with the next heartbeat. No uncommitted entry waits beyond
// the next tick. See journal/replication-rounds.md.
bool Raft::CanDelayEntries(const Progress& follower) const {
  const LogIndex sent_index = follower.next_index - 1;
  const LogIndex last_index = log_.GetLastIndex();
  if (follower.node == fastest_follower_ || fastest_follower_ == NodeId{} ||
      (follower.ticks_since_append != 0 && last_index > commit_index_) || follower.heartbeat_due ||
      transfer_target_ != NodeId{} ||
      sent_index < std::max(broadcast_index_, follower.expedited_index) ||
      last_index - sent_index > kMaxDelayedEntries ||
      last_index - std::max(sent_index, commit_index_) > kMaxDelayedUncommittedEntries) {
    return false;
  }
  std::size_t delayed_bytes = 0;
  for (LogIndex index = last_index; index > sent_index; index = index - 1) {
    delayed_bytes += GetEntryBytes(log_.GetEntry(index));
  }
  return delayed_bytes <= kMaxDelayedBytes && HasActiveQuorum(fastest_follower_);
}

void Raft::FlushFollower(Progress& follower) {
  if (IsFenced(follower.node)) return;
  if (follower.next_index <= log_.compaction_point().index) {
    // The follower's rejection of a heartbeat at the compaction point starts a snapshot.
    follower.StartProbing(log_.compaction_point().index + 1);
  }
  while (follower.state == ReplicationState::kReplicating &&
         follower.next_index <= log_.GetLastIndex() &&
         follower.in_flight_bytes < options_.max_in_flight_bytes && !CanDelayEntries(follower)) {
    SendAppend(follower, log_.CopyEntries(follower.next_index, options_.max_append_bytes));
  }
  if (std::exchange(follower.heartbeat_due, false)) SendAppend(follower, {});
  if (follower.node == transfer_target_ && follower.match_index == log_.GetLastIndex() &&
      !std::exchange(timeout_now_sent_, true)) {
    effects_.messages.push_back(MakeMessage(MessageKind::kTimeoutNow, follower.node));
  }
}

void Raft::SendAppend(Progress& follower, std::vector<Entry> entries) {
  Message request = MakeMessage(MessageKind::kAppend, follower.node);
  request.position = log_.GetPosition(follower.next_index - 1);
  request.checksum = log_.GetChecksum(request.position.index);
  request.commit = GetCommitPosition();
  request.idle = IsIdle(follower);
  follower.ticks_since_append = 0;
  if (entries.empty()) {
    follower.ticks_since_heartbeat = 0;
  } else {
    std::size_t size_bytes = 0;
    for (const Entry& entry : entries) size_bytes += GetEntryBytes(entry);
    follower.RecordAppend(entries.back().position.index, size_bytes);
  }
  request.entries = std::move(entries);
  effects_.messages.push_back(std::move(request));
}

}  // namespace rpstore::raft
