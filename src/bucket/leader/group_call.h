#pragma once

#include <memory>

#include "bucket/bucket.pb.h"
#include "bucket/host_context.h"

namespace rpstore::bucket {

// Delivers one idempotent request to the leader of another group, following redirects and trying
// the other members after a failure. Destruction cancels the call, and is allowed inside `done`.
class GroupCall {
 public:
  // `done` receives the result of the request's command, or kUnavailable after `timeout`. `route`
  // outlives the call, which updates it with what it learns.
  GroupCall(HostContext& host, GroupRoute& route, wire::HandoffRequest request, Slice payload,
            Duration timeout, Callback<Status> done);

 private:
  void SendRequest();
  void RelayOverdueDecision();
  void HandleReply(const Result<Incoming>& incoming);
  void Complete(Status status);

  HostContext& host_;
  GroupRoute& route_;
  const wire::HandoffRequest request_;
  const Slice payload_;
  Callback<Status> done_;
  std::size_t send_count_ = 0;
  std::size_t next_member_index_ = 0;
  NodeId last_recipient_{};
  TimePoint next_relay_time_;
  Status last_error_{StatusCode::kUnavailable, "no reply"};
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> deadline_timer_;
  const Duration timeout_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
