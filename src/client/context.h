#pragma once

#include <list>
#include <memory>
#include <set>

#include "client/cluster_view.h"
#include "client/pushed_adjustments.h"
#include "client/rpc/cluster_binding.h"
#include "client/rpc/route_resolver.h"
#include "client/scan/read_state.h"
#include "protocol/transport.h"

namespace rpstore::client {

class Operation;

// Returns the nearest timeout that deadlines and request headers can represent.
Duration ClampTimeout(std::chrono::milliseconds timeout);

// Returns how long a write with `timeout` may wait in a standing queue.
constexpr Duration GetMaxQueueDelay(Duration timeout) {
  constexpr int kTimeoutPerMaxQueueDelay = 5;
  return timeout / kTimeoutPerMaxQueueDelay;
}

// The state that the operations of one client share. Confined to the event loop.
struct Context {
  Context(Runtime& runtime, const ClientOptions& options);
  ~Context();

  void FillRequestHeader(Epoch epoch, Duration attempt_timeout, Suspicion min_suspicion,
                         wire::RequestHeader& header);

  // Parses the answer of `peer` into `reply` and applies its IAM. Otherwise returns the call's
  // error, or kOutcomeUnknown for a malformed reply, and suspects `peer` if it did not answer.
  template <typename Reply>
  Status ReceiveReply(const Peer& peer, const Result<Incoming>& answer, Reply& reply) {
    Status status = ParseReply(peer, answer, reply);
    if (status.ok()) ApplyReplyHeader(reply.header());
    return status;
  }
  Status ParseReply(const Peer& peer, const Result<Incoming>& answer, MessageBody& reply);
  // Returns `error`, or kUnavailable if another node should be tried.
  Status RecordRejectedHandshake(const Peer& peer, const Status& error);
  void ApplyReplyHeader(const wire::ReplyHeader& header);

  // Takes ownership of `operation` and starts it.
  void StartOperation(std::unique_ptr<Operation> operation);

  // Runs `done` with `result` from the event loop, so that it may use or destroy the client.
  template <typename T>
  void DeferCompletion(Callback<T> done, std::type_identity_t<T> result) {
    runtime.Defer(guard.Wrap([done = std::move(done), result = std::move(result)]() mutable {
      done(std::move(result));
    }));
  }

  Runtime& runtime;
  const Duration timeout;
  const std::unique_ptr<Transport> transport;
  ClusterBinding binding;
  NodeHealth health;
  ClusterView view;
  RouteResolver resolver{*this};
  PushedAdjustments pushed_adjustments{*this};
  TokenBudget retry_budget;
  ReadState reads;
  ClientStats stats;
  bool has_received_reply = false;
  std::set<std::string, std::less<>> rejecting_hosts;  // Of the handshakes since the last reply.
  std::list<std::unique_ptr<Operation>> operations;
  CallbackGuard guard;
};

// An asynchronous operation, owned by its Context until it finishes.
class Operation {
 public:
  explicit Operation(Context& context) : context_(context) {}
  virtual ~Operation() = default;

 protected:
  virtual void Start() = 0;

  // Destroys this operation, and then runs `done`.
  template <typename T>
  void Finish(Callback<T>& done, std::type_identity_t<T> result) {
    context_.DeferCompletion(std::move(done), std::move(result));
    context_.operations.erase(position_);
  }

  Context& context_;
  CallbackGuard guard_;

 private:
  friend struct Context;
  std::list<std::unique_ptr<Operation>>::iterator position_;
};

}  // namespace rpstore::client
