// Followers commit the entries of a silent leader among themselves, so that reads of recent writes
// need not wait for it. See docs/internals/replication.md.
//
// This is safe because it only anticipates the leader: the relayed entries are an append that the
// leader of this term could have sent, and the positions are acknowledgments that it would count.
// The leader learns of such a commit late, which reads allow for by exchanged_position.
#include <algorithm>
#include <utility>

#include "raft/raft.h"

namespace rpstore::raft {
namespace {

constexpr std::int64_t kRelayTimeoutTicks = 20;

}  // namespace

bool Raft::CanExchangeLogs() const {
  return !IsLeader() && verified_ && std::ranges::none_of(fenced(), [this](NodeId node) {
    return log_.configuration().IsVoter(node);
  });
}

void Raft::StartLogExchange() {
  if (!CanExchangeLogs()) return;
  for (const Peer& voter : log_.configuration().voters) {
    if (voter.id != self() && voter.id != leader_)
      exchanges_[voter.id] = {.due_kind = MessageKind::kExchange};
  }
}

void Raft::HandleExchange(Message message) {
  const bool is_request = message.kind == MessageKind::kExchange;
  if (!CanExchangeLogs() || !message.verified) return;
  if (log_.FindFork(message.position, message.checksum, message.entries)) return;
  if (!is_request && !exchanges_.contains(message.from.node)) return;
  LogExchange& exchange = exchanges_[message.from.node];
  const LogPosition end =
      message.entries.empty() ? message.position : message.entries.back().position;
  exchange.durable_position = end;

  // Only the leader truncates a log.
  LogPosition previous = message.position;
  for (Entry& entry : message.entries) {
    if (std::exchange(previous, entry.position) == log_.GetLastPosition())
      AppendToLog(std::move(entry));
  }
  AdvanceCommit(message.commit);
  CommitExchangedEntries();
  // After relayed entries, the sender's log may continue beyond `end`.
  if (message.entries.empty() && CanRelayEntriesAfter(end)) {
    exchange.due_kind = MessageKind::kExchange;
  } else if (is_request && !exchange.due_kind) {
    exchange.due_kind = MessageKind::kExchangeReply;
  }
}

// A log that ends in the current term is a prefix of the leader's. Only one batch is in flight: a
// saturated follower asks once per read, long before it has received the previous answer.
bool Raft::CanRelayEntriesAfter(LogPosition position) const {
  if (position < relayed_position_ && tick_count_ < relay_expiry_tick_) return false;
  const LogPosition last = log_.GetLastPosition();
  return last.term == term() && position.term == term() && position.index < last.index &&
         log_.Contains(position);
}

void Raft::CommitExchangedEntries() {
  if (exchanges_.empty() || !CanExchangeLogs() || !IsHardStateDurable()) return;
  for (const auto& [peer, exchange] : exchanges_) {
    const LogIndex index = std::min(exchange.durable_position.index, persisted_index_);
    // Only entries of this term commit by counting, as on the leader.
    if (index <= commit_index_ || exchange.durable_position.term != term() ||
        log_.GetPosition(index).term != term()) {
      continue;
    }
    const auto get_support = [this, peer = peer](NodeId node) {
      return node == self() || node == peer ? Support::kVerified : Support::kNone;
    };
    if (IsQuorum(log_.configuration(), hard_state_, get_support)) {
      exchanged_position_ = std::max(exchanged_position_, log_.GetPosition(index));
      AdvanceCommit(log_.GetPosition(index));
    }
  }
}

void Raft::FlushExchanges() {
  if (persisted_index_ < log_.GetLastIndex()) return;
  for (auto& [peer, exchange] : exchanges_) {
    const std::optional<MessageKind> kind = std::exchange(exchange.due_kind, std::nullopt);
    if (!kind) continue;
    Message message = MakeMessage(*kind, peer);
    message.position = log_.GetLastPosition();
    exchanged_position_ = std::max(exchanged_position_, message.position);
    message.commit = GetCommitPosition();
    if (CanRelayEntriesAfter(exchange.durable_position)) {
      message.position = exchange.durable_position;
      message.entries = log_.CopyEntries(message.position.index + 1, options_.max_append_bytes);
      relayed_position_ = message.entries.back().position;
      relay_expiry_tick_ = tick_count_ + kRelayTimeoutTicks;
    }
    message.checksum = log_.GetChecksum(message.position.index);
    effects_.messages.push_back(std::move(message));
  }
}

}  // namespace rpstore::raft
