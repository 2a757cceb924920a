#include "raft/progress.h"

#include <algorithm>

namespace rpstore::raft {

void Progress::AddTicks(std::int64_t count) {
  ticks_since_reply += count;
  ticks_since_append += count;
  ticks_since_heartbeat += count;
}

std::int64_t Progress::CountTicksSinceExchange() const {
  return std::min(ticks_since_heartbeat, std::max(ticks_since_reply, ticks_since_append));
}

void Progress::RecordReply(const Message& reply) {
  if (incarnation != Incarnation{} && incarnation != reply.from.incarnation) {
    match_index = verified_match_index = verification_index = LogIndex{};
    StartProbing(next_index);
    heartbeat_due = true;
  }
  incarnation = reply.from.incarnation;
  last_support = ToSupport(reply.verified);
  reports_blocked_port = reply.is_port_blocked;
  ticks_since_reply = 0;
}

void Progress::RecordAppend(LogIndex last_index, std::size_t size_bytes) {
  next_index = last_index + 1;
  in_flight.push_back({last_index, size_bytes});
  in_flight_bytes += size_bytes;
}

void Progress::RecordAcknowledgment(LogIndex index, bool verified) {
  match_index = std::max(match_index, index);
  if (verified) verified_match_index = std::max(verified_match_index, index);
  while (!in_flight.empty() && in_flight.front().last_index <= index) {
    in_flight_bytes -= in_flight.front().size_bytes;
    in_flight.pop_front();
  }
  if (index + 1 < next_index) return;
  next_index = index + 1;
  if (state == ReplicationState::kProbing) state = ReplicationState::kReplicating;
}

void Progress::StartProbing(LogIndex new_next_index) {
  state = ReplicationState::kProbing;
  next_index = std::max(new_next_index, match_index + 1);
  in_flight.clear();
  in_flight_bytes = 0;
}

Support Progress::GetSupportFor(LogIndex index) const {
  return match_index >= index ? ToSupport(verified_match_index >= index) : Support::kNone;
}

}  // namespace rpstore::raft
