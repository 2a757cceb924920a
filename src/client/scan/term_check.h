#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <memory>

#include "client/context.h"

namespace rpstore::client {

// The client's half of the leader reads of one request. The leader answers without asking its
// followers, and the client asks one follower per group, at the same time, whether a later term has
// begun. That is the read barrier's quorum in one round trip instead of two. See
// docs/replication.md.
class TermCheck : public std::enable_shared_from_this<TermCheck> {
 public:
  static constexpr std::size_t kMaxRecipients = 64;

  // Chooses the follower of `group`, preferably among `recipients`, whose check then shares a
  // packet with another request. Adds that follower to `recipients`, and the claim to `request`.
  // Adds neither if a further recipient would exceed kMaxRecipients; the leader then runs an
  // ordinary barrier. Requires FindReadableLeader.
  void AddClaim(const Context& context, GroupId group, absl::flat_hash_set<NodeId>& recipients,
                wire::ScanRequest& request);
  // Call it once, after the last AddClaim.
  void SendRequests(Context& context, Duration timeout);

  // Runs `done` once all followers have confirmed or one has not, inline if that is known. Unless
  // the verdict is ok, the leader's reply may be stale and must be discarded. Call it at most once.
  void AwaitVerdict(Callback<Status> done);
  // Returns a follower that AwaitVerdict is waiting for, or nullptr.
  const Peer* FindAwaitedFollower() const;

 private:
  struct Claim {
    Peer follower;
    wire::CheckTermRequest request;
    bool is_confirmed = false;
  };

  const Peer* FindUnconfirmedFollower() const;
  Status ParseVerdict(Context& context, const Peer& follower, const Result<Incoming>& answer) const;
  void ReportVerdictIfKnown();

  absl::InlinedVector<Claim, 2> claims_;
  Status first_error_;
  Callback<Status> on_verdict_;
};

}  // namespace rpstore::client
