#include "server/admission/write_admission.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "bucket/bucket_host.h"

namespace rpstore {
namespace {

// The memory of a request in progress, beyond its body.
constexpr std::uint64_t kRequestOverheadBytes = 512;
// A group that commits nothing must not take the memory of the others.
constexpr std::uint64_t kLimitPerGroupReserve = 16;

// A client estimates sizes, so a request that spends a credit may turn out to be small.
bool IsBulk(const WriteAdmission::AdmittedWrite& write) {
  return write.size_bytes > kMaxUncreditedWriteBytes || write.requested_credit_bytes > 0;
}

bool HasCode(const wire::WriteReply& reply, StatusCode code) {
  return absl::c_linear_search(reply.codes(), ToInteger(code));
}

}  // namespace

WriteAdmission::WriteAdmission(Runtime& runtime, Metrics& metrics, GroupCreditPools& credits,
                               ClientPacer& pacer, std::uint64_t max_pending_bytes)
    : runtime_(runtime),
      credits_(credits),
      pacer_(pacer),
      max_pending_bytes_(max_pending_bytes),
      refused_requests_(metrics.GetCounter(
          "write_requests_shed_total",
          "Write requests refused because they had waited too long or found no memory.")),
      paced_replies_(metrics.GetCounter("write_replies_paced_total",
                                        "Write replies that told their client to wait.")),
      credit_limit_(metrics.GetGauge(
          "credit_limit_bytes",
          "Current bound on the large writes on their way to this node or in progress.")) {}

bool WriteAdmission::AdmitWrite(const AdmittedWrite& write, Duration timeout,
                                wire::WriteReply& reply) {
  const TimePoint now = write.admission_time;
  const Duration queue_delay = now - write.arrival_time;
  // A write that is admitted at the end of its timeout would be answered after it, and could
  // overwrite what its caller has written since.
  const bool is_expired = write.earlier_wait + queue_delay > timeout / 2;
  if (!is_expired && HasMemory(write.group)) {
    pending_bytes_ += write.size_bytes + kRequestOverheadBytes;
    pending_bytes_by_group_[write.group] += write.size_bytes + kRequestOverheadBytes;
    if (IsBulk(write)) credits_.GetPool(write.group).BeginWrite(write.client_id, write.size_bytes);
    return true;
  }
  runtime_.HitProbe(is_expired ? "admission.write_expired" : "admission.write_memory_full");
  refused_requests_.Increment();
  reply.set_message(is_expired ? "the write waited for over half of its timeout"
                               : "the leader has too many writes in progress");
  pacer_.RecordReply(now, {queue_delay}, write.is_relayed);
  SetRetryAfter(std::max({pacer_.retry_after(), queue_delay, StandingDelayMeter::kWindow}), reply);
  return false;
}

bool WriteAdmission::HasMemory(GroupId group) const {
  if (pending_bytes_ < max_pending_bytes_) return true;
  const auto entry = pending_bytes_by_group_.find(group);
  return entry == pending_bytes_by_group_.end() ||
         entry->second < max_pending_bytes_ / kLimitPerGroupReserve;
}

void WriteAdmission::FinishWrite(const AdmittedWrite& write, wire::WriteReply& reply) {
  const TimePoint now = runtime_.Now();
  pending_bytes_ -= write.size_bytes + kRequestOverheadBytes;
  const auto entry = pending_bytes_by_group_.find(write.group);
  entry->second -= write.size_bytes + kRequestOverheadBytes;
  if (entry->second == 0) pending_bytes_by_group_.erase(entry);
  const bool was_replicated =
      HasCode(reply, StatusCode::kOk) || HasCode(reply, StatusCode::kAlreadyExists);
  WriteLatency latency{write.admission_time - write.arrival_time};
  if (was_replicated) latency.commit_latency = now - write.admission_time;
  if (IsBulk(write)) {
    CreditPool& pool = credits_.GetPool(write.group);
    if (was_replicated) pool.RecordWriteLatency(latency);
    pool.EndWrite(write.size_bytes);
    credit_limit_.Set(static_cast<double>(pool.limit_bytes()));
  }
  pacer_.RecordReply(now, latency, write.is_relayed);
  if (HasCode(reply, StatusCode::kOverloaded)) {
    return SetRetryAfter(std::max(pacer_.retry_after(), StandingDelayMeter::kWindow), reply);
  }
  if (!was_replicated) return;
  SetRetryAfter(pacer_.retry_after(), reply);
  if (write.requested_credit_bytes == 0) return;
  reply.set_credit_bytes(
      credits_.GetPool(write.group).TryGrantCredit(write.client_id, write.requested_credit_bytes));
  reply.set_credit_lifetime_ms(CreditPool::kLifetime.count());
}

void WriteAdmission::DeclineWrite(std::uint64_t client_id, std::uint64_t size_bytes) {
  credits_.ReleaseCredits(client_id, size_bytes);
}

bool WriteAdmission::IsThrottling() const {
  return last_pacing_time_ > runtime_.Now() - StandingDelayMeter::kWindow ||
         credits_.HasWaitingRequest();
}

// One commit answers hundreds of clients, which must not all return at once.
void WriteAdmission::SetRetryAfter(Duration max_delay, wire::WriteReply& reply) {
  const std::int64_t max_ms =
      std::min(max_delay, ClientPacer::kMaxRetryAfter) / std::chrono::milliseconds(1);
  if (max_ms == 0) return;
  runtime_.HitProbe("admission.client_paced");
  paced_replies_.Increment();
  last_pacing_time_ = runtime_.Now();
  reply.set_retry_after_ms(
      static_cast<std::uint32_t>(max_ms - runtime_.random()() % (max_ms / 2 + 1)));
}

void RegisterCreditHandler(Transport& transport, GroupCreditPools& credits, BucketHost& buckets) {
  transport.SetHandler(MessageType::kRequestCredit, [&](const Incoming& incoming) {
    constexpr std::uint32_t kMaxWaitMs = 2000;
    wire::CreditRequest request;
    if (!incoming.ParseBody(request) || request.min_bytes() > CreditPool::kMaxLimitBytes) {
      return transport.ReplyError(incoming.reply_token,
                                  {StatusCode::kInvalidArgument, "malformed credit request"});
    }
    const std::chrono::milliseconds max_wait(std::min(request.max_wait_ms(), kMaxWaitMs));
    credits.GetPool(GroupId{request.group()})
        .RequestCredit({request.client_id(), request.min_bytes(), request.requested_bytes(),
                        incoming.arrival_time + max_wait,
                        [&transport, &buckets, group = GroupId{request.group()},
                         token = incoming.reply_token](std::uint64_t size_bytes) {
                          BucketGroup* owner = buckets.FindGroup(group);
                          // Only a write would tell the client of the new leader.
                          if (size_bytes == 0 &&
                              (owner == nullptr || !owner->replica().IsLeader())) {
                            return transport.ReplyError(
                                token, {StatusCode::kNotLeader,
                                        "the node has no credit, and does not lead the group"});
                          }
                          wire::CreditReply reply;
                          reply.set_credit_bytes(size_bytes);
                          reply.set_lifetime_ms(CreditPool::kLifetime.count());
                          if (owner != nullptr) owner->FillCreditReply(reply);
                          transport.Reply(token, reply, {});
                        },
                        incoming.arrival_time - std::chrono::milliseconds(request.age_ms()),
                        request.is_for_small_calls()});
  });
}

}  // namespace rpstore
