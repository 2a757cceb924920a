#pragma once

#include <cstdint>
#include <deque>

#include "raft/message.h"
#include "raft/quorum.h"

namespace rpstore::raft {

enum class ReplicationState : std::uint8_t {
  kProbing,      // The matching prefix is unknown. Only heartbeats are sent.
  kReplicating,  // Entries are pipelined within a window of bytes.
};

// What a leader knows about one other member.
struct Progress {
  struct InFlightAppend {
    LogIndex last_index{};
    std::size_t size_bytes = 0;
  };

  NodeId node{};
  Incarnation incarnation{};
  ReplicationState state = ReplicationState::kProbing;
  // verified_match_index <= match_index < next_index.
  LogIndex next_index{};
  LogIndex match_index{};
  // The highest index in an acknowledgment that carried the verified flag.
  LogIndex verified_match_index{};
  // The flag of the latest reply, or kNone after a connection reset. Never used for safety.
  Support last_support = Support::kNone;
  // The first two are negative during the extension of an idle heartbeat period, and the first
  // also after a slow election.
  std::int64_t ticks_since_reply = 0;
  std::int64_t ticks_since_append = 0;
  std::int64_t ticks_since_heartbeat = 0;
  bool heartbeat_due = false;
  bool reports_blocked_port = false;  // Message::is_port_blocked of the latest reply.
  // The entries up to here are sent without a batching delay.
  LogIndex expedited_index{};
  // The latest kVerification entry that this leader appended for `incarnation`.
  LogIndex verification_index{};
  std::deque<InFlightAppend> in_flight;
  std::size_t in_flight_bytes = 0;

  void AddTicks(std::int64_t count);
  // Returns the ticks since the last heartbeat, or since the last append and reply if fewer.
  std::int64_t CountTicksSinceExchange() const;
  // Records that the member is alive. A changed incarnation discards its acknowledgments.
  void RecordReply(const Message& reply);
  void RecordAppend(LogIndex last_index, std::size_t size_bytes);
  void RecordAcknowledgment(LogIndex index, bool verified);
  void StartProbing(LogIndex new_next_index);
  Support GetSupportFor(LogIndex index) const;
};

// Returns the element of `followers` for `node`, or null.
template <typename Followers>
auto FindProgress(Followers& followers, NodeId node) -> decltype(followers.data()) {
  for (auto& follower : followers) {
    if (follower.node == node) return &follower;
  }
  return nullptr;
}

}  // namespace rpstore::raft
