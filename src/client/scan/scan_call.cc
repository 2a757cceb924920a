#include "client/scan/scan_call.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace rpstore::client {
namespace {

// The latency of a larger reply includes the time of its transfer.
constexpr std::size_t kMaxSampledReplyBytes = std::size_t{16} << 10;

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
  overdue_token_ = nullptr;
  wire::ScanReply reply;
  const Status status = context_.ReceiveReply(plan_.target, answer, reply);
  if (!status.ok()) return done(*this, status, reply, {});
  RecordReply(*answer, reply);
  // A forward drops the claims.
  if (!term_check_ || reply.ignores_term_claims() || reply.header().forwards() > 0 ||
      !HasCoveringPiece(reply)) {
    is_answered_ = true;
    return done(*this, status, reply, answer->attachment);
  }
  awaited_check_ = term_check_;
  std::exchange(term_check_, nullptr)
      ->AwaitResult([self = shared_from_this(), reply = std::move(reply),
                     attachment = answer->attachment,
                     done = std::move(done)](Status result) mutable {
        self->overdue_token_ = nullptr;
        if (result.ok())
          result = self->awaited_check_.lock()->CheckLeaderReply(self->context_, reply);
        if (result.ok()) self->is_answered_ = true;
        done(*self, result, reply, attachment);
      });
}

void ScanCall::RecordReply(const Incoming& answer, const wire::ScanReply& reply) {
  ReadState& reads = context_.reads;
  reads.reporter.SetRecipient(plan_.target);
  const bool is_covering = HasCoveringPiece(reply);
  if (reply.header().forwards() == 0 && (is_covering || reply.header().busy_percent() > 0))
    reads.replicas.RecordLoad(answer.sender, reply.header());
  using std::chrono::microseconds;
  // The wait in a barrier is for other nodes.
  const Duration latency =
      times_.reply_time - times_.send_time - microseconds(reply.barrier_time_us());
  if ((is_covering || reply.has_redirect()) && answer.attachment.size() <= kMaxSampledReplyBytes) {
    context_.transport->RecordRoundTrip((latency - microseconds(reply.read_time_us())) /
                                        (1 + reply.header().forwards()));
  }
  if (!is_covering) return;
  if (latency > reads.hedge_policy.GetLateDelay(GetRequestClass(), 0, context_.timeout)) {
    context_.health.RecordLateAnswer(plan_.target, times_.send_time);
  } else {
    context_.health.RecordPromptAnswer(plan_.target);
    if (!was_overdue_) reads.replicas.RecordPromptReply(plan_.group, plan_.target.id);
  }
  reads.hedge_policy.RecordReply(
      {.request_class = GetRequestClass(),
       .send_time = times_.send_time,
       .reply_time = times_.reply_time,
       .round_trip_count = plan_.CountRoundTrips(),
       .size_bytes = answer.attachment.size(),
       .busy_percent =
           std::max(reply.header().busy_percent(), context_.runtime.GetLoad().GetBusyPercent()),
       .was_hedged_early = is_hedged_early_});
  context_.retry_budget.RecordSuccess();
}

void ScanCall::SuspectAwaitedPeer() {
  context_.health.SuspectNode(GetAwaitedPeer(), Suspicion::kSlow);
  if (const std::shared_ptr<TermCheck> check = awaited_check_.lock()) check->MarkOverdue();
}

void ScanCall::MarkOverdue() {
  was_overdue_ = true;
  overdue_token_ = context_.reads.replicas.RecordOverdueRequest(plan_.group, GetAwaitedPeer().id);
}

bool ScanCall::AwaitsBothFollowers() const {
  const std::shared_ptr<TermCheck> check = awaited_check_.lock();
  return check && check->AwaitsBothFollowers();
}

const Peer& ScanCall::GetAwaitedPeer() const {
  const std::shared_ptr<TermCheck> check = awaited_check_.lock();
  const Peer* follower = check ? check->FindAwaitedFollower() : nullptr;
  return follower != nullptr ? *follower : plan_.target;
}

}  // namespace rpstore::client
