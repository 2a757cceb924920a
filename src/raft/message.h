#pragma once

#include <cstdint>
#include <vector>

#include "raft/durable_state.h"

namespace rpstore::raft {

// The numeric values are part of the wire format.
enum class MessageKind : std::uint8_t {
  kAppend = 0,  // A heartbeat if it has no entries.
  kAppendReply = 1,
  kPreVote = 2,
  kPreVoteReply = 3,
  kVote = 4,
  kVoteReply = 5,
  kTimeoutNow = 6,  // Completes a leadership transfer.
  // Between followers: the sender has synced its log up to `position`, and `entries` after it.
  kExchange = 7,
  kExchangeReply = 8,
  // The sender has dropped a message, because it has a record that supersedes `verification`.
  kSuperseded = 9,
};

struct Message {
  MessageKind kind = MessageKind::kAppend;
  ReplicaId from;
  // A reply may go to a node outside the sender's configuration (an empty replica has none), so
  // the driver needs the address of each node that it receives a message from.
  NodeId to{};
  // In kPreVote and in a granting kPreVoteReply, the proposed term.
  Term term{};
  // Whether the sender was verified when it produced this message.
  bool verified = false;
  // Raft::verification of the sender. kSuperseded: that of the dropped message.
  Verification verification;
  // kAppend: the entry before `entries`. kPreVote and kVote: the candidate's last entry.
  // kAppendReply: the last durable entry that matches the leader's log or, if rejected, the last
  // entry that may match.
  LogPosition position;
  TermChecksum checksum = 0;  // At `position`, in an append, an exchange and their replies.
  // kAppend: the leader's last committed entry. kExchange and kExchangeReply: the sender's.
  LogPosition commit;
  std::vector<Entry> entries;
  // kAppend: the next heartbeat may be Options::idle_extension_ticks late. kAppendReply: the sender
  // has extended its election timeout accordingly.
  bool idle = false;
  bool rejected = false;
  // A rejecting kAppendReply: position.index of the rejected kAppend.
  LogIndex rejected_index{};
  // kAppendReply: the sender is unverified, and its log has no entry that would verify it.
  bool needs_verification = false;
  // kAppendReply: the sender's calls, such as forwarded writes, do not reach the port of `to`.
  bool is_port_blocked = false;
  // kPreVoteReply and kVoteReply: the only incarnation of `to` that may count this reply.
  Incarnation candidate_incarnation{};
  // The members that the sender has fenced. The recipient fences them too.
  std::vector<NodeId> fenced;
  // Two disjoint subsets of `fenced`. See HardState.
  std::vector<NodeId> provisionally_fenced;
  std::vector<NodeId> committed_fences;
};

}  // namespace rpstore::raft
