#pragma once

#include <memory>
#include <optional>

#include "client/context.h"

namespace rpstore::client {

// The client's half of a leader read. The leader answers without asking its followers, and the
// client asks one of them, at the same time, whether a later term has begun. That is the read
// barrier's quorum in one round trip instead of two. See docs/replication.md.
class TermCheck : public std::enable_shared_from_this<TermCheck> {
 public:
  // Returns the leader of `group` if the hints allow a leader read, and otherwise nullptr.
  static const Peer* FindReadableLeader(const Context& context, GroupId group);

  // Chooses the follower. Requires FindReadableLeader.
  TermCheck(const Context& context, GroupId group);

  const wire::TermClaim& claim() const { return request_.claim(); }
  void SendRequest(Context& context, Duration timeout);

  // Runs `done` with the follower's verdict, inline if it is known. Unless that is ok, the leader's
  // reply may be stale and must be discarded. Call it at most once.
  void AwaitVerdict(Callback<Status> done);
  // Returns the follower if AwaitVerdict is waiting for it, and otherwise nullptr.
  const Peer* FindAwaitedFollower() const { return on_verdict_ ? &follower_ : nullptr; }

 private:
  Status ParseVerdict(Context& context, const Result<Incoming>& answer) const;

  Peer follower_;
  wire::CheckTermRequest request_;
  std::optional<Status> verdict_;
  Callback<Status> on_verdict_;
};

}  // namespace rpstore::client
