// The receiving side of log replication and snapshots.
#include <algorithm>
#include <utility>

#include "raft/raft.h"

namespace rpstore::raft {

bool Raft::ContradictsCommittedPrefix(LogPosition position) const {
  const LogPosition compacted = log_.compaction_point();
  if (position.index < compacted.index) return position.term > compacted.term;
  return position.index <= commit_index_ && !log_.Contains(position);
}

std::optional<LogPosition> Raft::FindCommitConflict(const Message& request) const {
  if (ContradictsCommittedPrefix(request.position)) return request.position;
  for (const Entry& entry : request.entries) {
    if (ContradictsCommittedPrefix(entry.position)) return entry.position;
  }
  return std::nullopt;
}

void Raft::HandleAppend(Message request) {
  if (const std::optional<LogPosition> conflict = FindCommitConflict(request)) {
    // Without a fence the sender may be a deposed leader: AdvanceCommit conveys a later term's
    // commit but not the term. Such a leader cannot have committed its own entry at that index.
    effects_.diverged |= !request.fenced.empty() || conflict->index <= request.commit.index;
    return;
  }
  if (const auto fork = log_.FindFork(request.position, request.checksum, request.entries)) {
    // The leader of the fork's term has been rolled back. If that is the sender, the rejection
    // proves it, and the other members may still keep this log.
    if (fork->term == request.term) return RejectAppend(request, *fork);
    effects_.diverged = true;
    return;
  }
  CancelNomination();
  BecomeFollower(request.term, request.from.node);
  leader_idle_ = request.idle;
  const int extension_ticks = request.idle ? options_.idle_extension_ticks : 0;
  leader_contact_tick_ = tick_count_ + extension_ticks;
  election_deadline_tick_ += extension_ticks;
  leaderless_term_count_ = 0;
  if (request.position.index > commit_index_ && !log_.Contains(request.position)) {
    return RejectAppend(request, request.position);
  }

  append_reply_due_ |= request.entries.empty();
  matched_index_ = std::max(matched_index_, request.position.index + request.entries.size());
  for (Entry& entry : request.entries) {
    const LogIndex index = entry.position.index;
    if (index <= commit_index_ || log_.Contains(entry.position)) continue;
    if (index <= log_.GetLastIndex()) TruncateLogFrom(index);
    AppendToLog(std::move(entry));
  }
  const LogIndex committed = std::min(request.commit.index, matched_index_);
  if (committed > commit_index_) AdvanceCommit(log_.GetPosition(committed));
}

void Raft::RejectAppend(const Message& request, LogPosition last_possible_match) {
  Message reply = MakeMessage(MessageKind::kAppendReply, request.from.node);
  reply.rejected = true;
  reply.rejected_index = request.position.index;
  reply.position = log_.FindLastPossibleMatch(last_possible_match);
  reply.checksum = log_.GetChecksum(reply.position.index);
  effects_.messages.push_back(std::move(reply));
}

// Entries are acknowledged once, after their sync. A heartbeat is answered without waiting for the
// disk, so that a slow disk is not mistaken for a dead node.
void Raft::FlushAppendReply() {
  if (role_ != ReplicaRole::kFollower || leader_ == NodeId{}) return;
  const LogIndex durable_index = std::min(matched_index_, persisted_index_);
  if (!std::exchange(append_reply_due_, false) && durable_index <= acknowledged_index_) return;
  acknowledged_index_ = std::max(durable_index, log_.compaction_point().index);
  Message reply = MakeMessage(MessageKind::kAppendReply, leader_);
  reply.position = log_.GetPosition(acknowledged_index_);
  reply.checksum = log_.GetChecksum(acknowledged_index_);
  reply.idle = leader_idle_;
  reply.is_port_blocked = leader_ == blocked_node_;
  reply.needs_verification = !verified_ && verification_index_ == LogIndex{};
  effects_.messages.push_back(std::move(reply));
}

}  // namespace rpstore::raft
