#include "client/scan/scan_call.h"

#include <absl/algorithm/container.h>

namespace rpstore::client {
namespace {

bool HasCoveringPiece(const wire::ScanReply& reply) {
  return absl::c_any_of(reply.pieces(),
                        [](const wire::ScanPiece& piece) { return piece.code() == 0; });
}

}  // namespace

void ScanCall::Send(const wire::ScanRequest& message, Duration timeout, Completion done) {
  times_.send_time = context_.runtime.Now();
  context_.transport->Call(
      plan_.target, MessageType::kScan, message, {}, timeout,
      [self = shared_from_this(), done = std::move(done)](const Result<Incoming>& answer) mutable {
        self->HandleAnswer(answer, std::move(done));
      });
  // Connections flush in this order, and the leader has more work to do than the follower.
  if (term_check_) term_check_->SendRequests(context_, timeout);
}

void ScanCall::HandleAnswer(const Result<Incoming>& answer, Completion done) {
  times_.handshake_time = context_.transport->GetHandshakeTime(plan_.target);
  times_.reply_time = context_.runtime.Now();
  wire::ScanReply reply;
  const Status status = context_.ReceiveReply(plan_.target, answer, reply);
  if (!status.ok()) return done(*this, status, reply, {});
  RecordReply(answer->sender, reply);
  context_.reads.hedge_policy.RecordTransfer(answer->attachment.size(),
                                             times_.reply_time - times_.send_time);
  if (!term_check_ || !HasCoveringPiece(reply)) {
    is_answered_ = true;
    return done(*this, status, reply, answer->attachment);
  }
  awaited_check_ = term_check_;
  std::exchange(term_check_, nullptr)
      ->AwaitResult([self = shared_from_this(), reply = std::move(reply),
                     attachment = answer->attachment,
                     done = std::move(done)](Status result) mutable {
        if (result.ok())
          result = self->awaited_check_.lock()->CheckLeaderReply(self->context_, reply);
        if (result.ok()) self->is_answered_ = true;
        done(*self, result, reply, attachment);
      });
}

void ScanCall::RecordReply(NodeId sender, const wire::ScanReply& reply) {
  ReadState& reads = context_.reads;
  reads.reporter.SetRecipient(plan_.target);
  if (!HasCoveringPiece(reply)) return;
  if (reply.header().forwards() == 0) reads.replicas.RecordLoad(sender, reply.header());
  reads.hedge_policy.RecordReply(GetRequestClass(), times_.send_time, times_.reply_time);
  context_.health.ClearSuspicion(plan_.target, Suspicion::kSlow);
  context_.retry_budget.RecordSuccess();
}

const Peer& ScanCall::GetAwaitedPeer() const {
  const std::shared_ptr<TermCheck> check = awaited_check_.lock();
  const Peer* follower = check ? check->FindAwaitedFollower() : nullptr;
  return follower != nullptr ? *follower : plan_.target;
}

}  // namespace rpstore::client
