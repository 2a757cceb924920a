#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>

#include "base/verification.h"
#include "client/context.h"

namespace rpstore::client {

// The client's half of the leader reads of one request. The leader answers without asking its
// followers, and the client asks them, at the same time, whether a later term has begun. One
// confirmation per group is the read barrier's quorum, in one round trip instead of two. See
// docs/internals/replication.md.
class TermCheck : public std::enable_shared_from_this<TermCheck> {
 public:
  static constexpr std::size_t kMaxRecipients = 64;

  // Chooses one follower of `group`, preferably among `recipients`, whose check then shares a
  // packet with another request, or both. Adds them to `recipients`, and the claims to `request`.
  // Adds nothing if a further recipient would exceed kMaxRecipients; the leader then runs an
  // ordinary barrier. Requires ReplicaSelector::FindReadableLeader.
  void AddClaims(const Context& context, GroupId group, bool asks_both_followers,
                 absl::flat_hash_set<NodeId>& recipients, wire::ScanRequest& request);
  // `listener` runs once per claim, with its follower, when that has answered or failed.
  void SetAnswerListener(Callback<NodeId> listener) { on_answer_ = std::move(listener); }
  // Call it once, after the last AddClaims.
  void SendRequests(Context& context, Duration timeout);

  // Runs `done` once each group has a confirmation or one can get none, inline if that is known.
  // Unless the result is ok, the leader's reply may be stale and must be discarded. Call it at most
  // once.
  void AwaitResult(Callback<Status> done);
  // Returns an error if `reply` may lack entries that the followers have committed without the
  // leader, or shows that a confirmation came from a superseded copy of a follower. Call it once
  // the result is ok.
  Status CheckLeaderReply(Context& context, const wire::ScanReply& reply) const;
  // Returns a follower that AwaitResult is waiting for, or nullptr.
  const Peer* FindAwaitedFollower() const;
  bool AwaitsBothFollowers() const;
  // An awaited follower is now suspected. Its confirmation ends that.
  void MarkOverdue() { is_overdue_ = true; }

 private:
  struct Claim {
    Peer follower;
    wire::CheckTermRequest request;
    std::uint64_t min_applied_index = 0;
    std::optional<Verification> verification;  // Set by a confirmation.
    bool is_awaited = true;  // Until it is answered, or another claim of its group is confirmed.
  };

  const Peer* FindFirstAwaited() const;
  Status ParseResult(Context& context, Claim& claim, const Result<Incoming>& answer) const;
  void RecordResult(Claim& claim, const Status& result);
  void ReportResultIfKnown();

  absl::InlinedVector<Claim, 2> claims_;
  Status first_error_;
  bool is_overdue_ = false;
  Callback<NodeId> on_answer_;
  Callback<Status> on_result_;
};

}  // namespace rpstore::client
