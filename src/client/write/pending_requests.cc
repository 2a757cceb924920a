#include "client/write/pending_requests.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/prefetch.h"
#include "client/write/write_deadline.h"
#include "protocol/stack_message.h"
#include "routing/members_digest.h"

namespace rpstore::client {
namespace {

constexpr Duration kRouteCheckInterval = std::chrono::seconds(1);
constexpr Duration kTransferCheckInterval = SharedCallerState::kMinStallThreshold;
constexpr Duration kMaxSlotTimeAfterLoss = std::chrono::seconds(1);

// One request a second checks its route, and so does that of a group which those keep missing.
bool TryStartRouteCheck(SharedWriteState& shared, GroupId group, TimePoint now) {
  constexpr Duration kMaxUncheckedTime = std::chrono::seconds(5);
  constexpr std::size_t kMaxGroups = 65536;
  auto& deadlines = shared.route_check_deadlines;
  if (deadlines.size() == kMaxGroups) deadlines.clear();
  TimePoint& deadline = deadlines.try_emplace(group, now + kMaxUncheckedTime).first->second;
  if (now < std::min(deadline, shared.next_route_check_time)) return false;
  deadline = now + kMaxUncheckedTime;
  shared.next_route_check_time = now + kRouteCheckInterval;
  return true;
}

// Returns whether another node may succeed with a mutation that got `code`.
bool IsPathFailure(std::uint32_t code) {
  return code == ToInteger(StatusCode::kNotLeader) || code == ToInteger(StatusCode::kUnavailable) ||
         code == ToInteger(StatusCode::kOutcomeUnknown);
}

Status MakeNoReplyStatus(const Peer& target) {
  return MakeStatus(StatusCode::kOutcomeUnknown, "no reply from {} before the timeout",
                    target.address);
}

}  // namespace

PendingRequests::PendingRequests(Context& context, SharedWriteState& shared,
                                 WriteDispatcher& dispatcher, GroupCaller& caller, Task on_answer)
    : context_(context),
      shared_(shared),
      dispatcher_(dispatcher),
      caller_(caller),
      on_answer_(std::move(on_answer)) {}

void PendingRequests::SendRequest(Parts parts, const OwnerHint& owner, RequestSlots::Slot slot,
                                  TimePoint now) {
  const bool is_credited = slot == nullptr;
  std::size_t payload_bytes = 0;
  for (const WritePart& part : parts) payload_bytes += part.CountWireBytes();
  const bool is_large = is_credited || payload_bytes > kMaxUncreditedPayloadBytes;
  // A relay refuses a moved key as kNotLeader, which would not make a range erasure look it up.
  const bool is_direct = is_large || parts.front().batch->erasure != nullptr;
  GroupCaller::Attempt planned =
      caller_.PlanAttempt(is_direct, now, parts.front().history.miss_failures);
  const auto request = requests_.insert(
      requests_.end(),
      {std::move(parts), owner, std::move(planned), std::move(slot), now + kTransferCheckInterval});
  const GroupCaller::Attempt& attempt = request->attempt;
  const Duration remaining_time = request->parts.back().batch->deadline - now;
  StackMessage<wire::WriteRequest> message_storage;
  wire::WriteRequest& message = message_storage.get();
  context_.FillRequestHeader(owner.epoch, remaining_time, Suspicion::kUnreachable,
                             *message.mutable_header());
  message.set_is_closed_loop(now < shared_.closed_loop_until);
  if (attempt.is_relayed) {
    message.set_relay_leader(ToInteger(attempt.leader));
    message.set_relay_group(ToInteger(owner.group));
  } else if (attempt.target.id != attempt.leader) {
    message.set_bypasses_leader(true);
  }
  if (TryStartRouteCheck(shared_, owner.group, now)) {
    const GroupRoute* route = context_.view.FindRoute(owner.group);
    if (route != nullptr) message.set_members_digest(ComputeMembersDigest(*route));
  }
  SetWriteDeadline(request->parts, shared_.clocks.GetSample(owner.group), now,
                   context_.runtime.GetBootTime(), message);
  request->clock_id = message.clock_id();
  const bool sends_blocks = is_credited && shared_.blocks.IsActive(owner.group, now);
  request->mutation_count = shared_.builder.MoveMutations(
      request->parts, sends_blocks ? &shared_.blocks : nullptr, message);
  request->wire_mutation_count = message.mutations_size();
  request->has_small_calls = request->parts.front().batch->is_small;
  if (is_credited) {
    // A node with room renews the credit in its reply.
    message.set_requested_credit_bytes(message.ByteSizeLong() + kRequestOverheadBytes);
    shared_.throttle.SpendCredit({attempt.leader, owner.group, request->has_small_calls},
                                 message.ByteSizeLong());
  }
  // The reply is of use after the attempt has timed out, for as long as one of its calls lasts.
  context_.transport->Call(attempt.target, MessageType::kWrite, message, {},
                           context_.timeout + attempt.timeout,
                           [this, request](const Result<Incoming>& answer) {
                             HandleAnswer(request, answer);
                             on_answer_();
                           });
  RequestBuilder::RestoreMutations(request->parts, message);
}

void PendingRequests::ReviewRequests(TimePoint now) {
  std::string silent_address;
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    const GroupCaller::Attempt& attempt = request->attempt;
    ExpireParts(*request, now);
    if (now >= request->transfer_check_time) CheckTransfer(*request, now);
    const GroupId owner = FindCurrentOwner(*request);
    if (caller_.CheckSuperseded(attempt, owner)) {
      AbandonRequest(request);
    } else if (attempt.target.address == silent_address ||
               caller_.CheckTimeout(request->attempt, now)) {
      // A connection delivers in order, so its later requests need not wait for their own timeouts.
      silent_address = attempt.target.address;
      context_.health.SuspectNode(attempt.target, Suspicion::kUnreachable);
      shared_.callers.relays.ReplaceFailedRelay(request->owner.group, attempt.target);
      caller_.RecordFailure(attempt, MakeNoReplyStatus(attempt.target));
      AbandonRequest(request);
    }
  }
}

TimePoint PendingRequests::GetNextExpiryTime() const {
  TimePoint time = TimePoint::max();
  for (const Request& request : requests_) {
    time = std::min(
        {time, request.attempt.send_time + request.attempt.timeout, request.transfer_check_time});
    if (!request.parts.empty()) time = std::min(time, request.parts.front().batch->deadline);
  }
  return time;
}

const std::string& PendingRequests::GetOldestKey() const {
  const Request& request = requests_.front();
  return request.parts.empty() ? request.expired_key : request.parts.front().GetFirstKey();
}

bool PendingRequests::IsAwaitingRetransmission(const GroupCaller::Attempt& attempt,
                                               TimePoint now) const {
  // The first retransmission is a tail loss probe, which the kernel does not report.
  constexpr Duration kMaxProbeAge = std::chrono::milliseconds(600);
  return shared_.slots.congestion().IsLossLikely(attempt.target.id, attempt.send_time) &&
         (now < attempt.send_time + kMaxProbeAge ||
          context_.transport->IsUnacknowledgedSince(attempt.target, now));
}

GroupId PendingRequests::FindCurrentOwner(const Request& request) const {
  if (request.parts.empty()) return request.owner.group;
  return request.parts.front().FindFirstOwner(context_.view).group;
}

void PendingRequests::ExpireParts(Request& request, TimePoint now) {
  auto* part = request.parts.begin();
  for (; part != request.parts.end() && part->batch->deadline <= now; ++part) {
    part->history.RecordUnansweredAttempt();
    part->history.last_error = MakeNoReplyStatus(request.attempt.target);
    request.expired_mutation_count += part->indexes.size();
    request.expired_key = part->GetFirstKey();
    dispatcher_.FailPart(*part);
  }
  request.parts.erase(request.parts.begin(), part);
}

void PendingRequests::CheckTransfer(Request& request, TimePoint now) {
  GroupCaller::Attempt& attempt = request.attempt;
  request.transfer_check_time = TimePoint::max();
  if (IsAwaitingRetransmission(attempt, now)) {
    context_.runtime.HitProbe("client.write_awaits_retransmission");
    request.transfer_check_time = now + kTransferCheckInterval;
    attempt.timeout =
        std::max(attempt.timeout, now - attempt.send_time + 2 * kTransferCheckInterval);
    // After TCP's backoff, the request hardly uses the link.
    if (now >= attempt.send_time + kMaxSlotTimeAfterLoss) request.slot = nullptr;
    return;
  }
  if (request.parts.empty() || !(context_.transport->IsSendingBacklog(attempt.target) ||
                                 context_.transport->IsReceivingFrame(attempt.target))) {
    if (shared_.slots.congestion().IsCongested(now))
      request.transfer_check_time = now + kTransferCheckInterval;
    return;
  }
  context_.runtime.HitProbe("client.write_awaits_transfer");
  request.transfer_check_time = now + kTransferCheckInterval;
  // If only this node's link is slow, the rest of the call's timeout suffices for another path.
  const TimePoint end_time = std::min(now + caller_.GetAttemptTimeout(),
                                      request.parts.back().batch->deadline - context_.timeout / 4);
  attempt.timeout = std::max(attempt.timeout, end_time - attempt.send_time);
}

void PendingRequests::AbandonRequest(RequestList::iterator request) {
  request->is_abandoned = true;
  is_forwarding_prompt_ = false;
  request->slot = nullptr;
  abandoned_requests_.splice(abandoned_requests_.end(), requests_, request);
  for (WritePart& part : std::exchange(request->parts, {})) {
    if (part.batch->erasure == nullptr && part.indexes.size() == part.batch->mutations.size()) {
      request->whole_batches.push_back(part.batch);
    }
    part.history.RecordUnansweredAttempt();
    request->doubtful_attempt_counts.push_back(part.history.doubtful_attempt_count);
    part.history.last_error = MakeNoReplyStatus(request->attempt.target);
    if (request->owner.group == GroupId{}) {
      part.history.miss_failures.CountFailure(context_.runtime.Now());
      part.history.miss_failures.AddFailedPeer(request->attempt.target);
    }
    dispatcher_.RoutePart(std::move(part));
  }
}

void PendingRequests::ApplyLateReply(const Request& request, const wire::WriteReply& reply) {
  if (absl::c_count(reply.codes(), ToInteger(StatusCode::kOk)) != request.mutation_count) return;
  for (const std::weak_ptr<WriteBatch>& reference : request.whole_batches) {
    if (const auto batch = reference.lock()) dispatcher_.AcknowledgeBatch(*batch);
  }
}

void PendingRequests::HandleAnswer(RequestList::iterator position, const Result<Incoming>& answer) {
  // None of these has been used since the request was sent, so their cache misses should overlap.
  Request& request = *position;
  PrefetchObject(&request);
  PrefetchObject(this);
  PrefetchObject(&caller_);
  PrefetchObject(&shared_);
  PrefetchObject(&context_);
  for (const WritePart& part : request.parts) {
    PrefetchObject(part.batch.get());
    PrefetchObject(part.history.lease.get());
  }
  const bool is_abandoned = request.is_abandoned;
  RequestList answered;
  answered.splice(answered.end(), is_abandoned ? abandoned_requests_ : requests_, position);
  if (is_abandoned && !answer) {
    if (answer.error().code() != StatusCode::kPermissionDenied) return;
    for (const auto& count : request.doubtful_attempt_counts) --*count;  // It reached no handler.
    return;
  }

  const TimePoint now = context_.runtime.Now();
  StackMessage<wire::WriteReply> reply_storage;
  wire::WriteReply& reply = reply_storage.get();
  ParseAnswer(request, answer, reply);
  if (reply.is_deadline_refused()) return ResendWithNewSample(request, reply);
  if (!is_abandoned || !caller_.HasNewLeader(request.attempt)) {
    is_paced_ = reply.retry_after_ms() > 0;
    paced_until_ = now + std::chrono::milliseconds(reply.retry_after_ms());
    if (is_paced_) shared_.slots.RecordPause(paced_until_, caller_.GetAttemptTimeout());
  }
  if (is_abandoned) return ApplyLateReply(request, reply);

  RecordResult(request, reply);
  ReplyStatuses statuses(reply);
  for (std::size_t count = 0; count < request.expired_mutation_count; ++count) {
    std::ignore = statuses.TakeNextStatus();
  }
  const bool is_denied = reply.codes(0) == ToInteger(StatusCode::kPermissionDenied);
  const bool is_failed_miss =
      request.owner.group == GroupId{} && absl::c_any_of(reply.codes(), IsPathFailure);
  for (WritePart& part : request.parts) {
    if (is_failed_miss) part.history.miss_failures.AddFailedPeer(request.attempt.target);
    // A node denies a whole request, possibly because of another call's mutation.
    if (is_denied && std::ssize(part.indexes) < request.mutation_count) {
      part.history.needs_own_request = true;
      dispatcher_.RoutePart(std::move(part));
      continue;
    }
    // A reply has the time if the request's oldest part was too old, or its newest in the future.
    part.history.is_below_floor = part.history.unanswered &&
                                  std::ssize(part.indexes) == request.mutation_count &&
                                  reply.server_time_us() > part.history.first_send_time_us;
    dispatcher_.ApplyStatuses(std::move(part), statuses, request.owner);
    // The request follows its first key, so a refusal says nothing of the other keys' entries.
    request.owner = {};
  }
}

void PendingRequests::ParseAnswer(const Request& request, const Result<Incoming>& answer,
                                  wire::WriteReply& reply) {
  const Peer& target = request.attempt.target;
  const GroupId group = request.owner.group;
  Status status = context_.ReceiveReply(target, answer, reply);
  if (reply.codes_size() == request.wire_mutation_count && reply.codes_size() > 0) {
    const std::uint32_t code = reply.codes(0);
    reply.mutable_codes()->Resize(request.mutation_count, code);
  }
  if (reply.has_only_unpacked_blocks()) shared_.blocks.PauseGroup(group, context_.runtime.Now());
  if (status.ok() && reply.codes_size() != request.mutation_count) {
    status = MakeStatus(StatusCode::kOutcomeUnknown, "{} sent {} codes for {} mutations",
                        target.address, reply.codes_size(), request.mutation_count);
  }
  if (status.ok()) {
    RecordDelivery(request.attempt);
    // A forward that got no reply is reported after its timeout, which is no latency. As a sample,
    // it would raise the attempt timeout until a call has no time left for another path.
    if (reply.header().forwards() == 0 ||
        reply.codes(0) != ToInteger(StatusCode::kOutcomeUnknown)) {
      caller_.RecordLatency(request.attempt, std::chrono::milliseconds(reply.retry_after_ms()));
    }
    // No node knows the owner, so no IAM will correct an entry that names a former one. The key
    // would then fail every request to that group.
    if (reply.header().broadcast() && reply.codes(0) == ToInteger(StatusCode::kUnavailable) &&
        !request.parts.empty() && request.expired_mutation_count == 0) {
      context_.view.InvalidateOwner(KeyRegion::ForKey(request.parts.front().GetFirstKey()),
                                    request.owner);
    }
    const GroupId owner = reply.header().has_adjustment() ? FindCurrentOwner(request) : group;
    shared_.clocks.RecordSample(owner, ClockSample::FromReply(reply, context_.runtime.Now()));
    shared_.callers.relays.ApplyReply(group, owner, request.attempt.is_relayed ? &target : nullptr,
                                      reply);
    return;
  }
  shared_.callers.relays.ReplaceFailedRelay(group, target);
  reply.Clear();
  reply.mutable_codes()->Resize(request.mutation_count, ToInteger(status.code()));
  reply.set_message(status.message());
}

void PendingRequests::RecordDelivery(const GroupCaller::Attempt& attempt) {
  // TCP's shortest timeout. The check is a system call.
  constexpr Duration kMinLossLatency = std::chrono::milliseconds(200);
  const bool is_loss = context_.runtime.Now() - attempt.send_time >= kMinLossLatency &&
                       context_.runtime.network().CheckPacketLoss();
  shared_.slots.congestion().RecordReply(attempt.target.id, attempt.send_time, is_loss);
}

// The leader is reachable, so this is no failure. No backoff is needed either: with the new sample,
// a refusal takes another election, or a delay of most of the remaining time.
void PendingRequests::ResendWithNewSample(Request& request, const wire::WriteReply& reply) {
  context_.runtime.HitProbe("client.deadline_refused");
  for (WritePart& part : request.parts) {
    part.history.refusing_clock = ClockSample::FromReply(reply, context_.runtime.Now());
    part.history.needs_deadline |= reply.clock_id() != request.clock_id;
    if (!part.history.unanswered) part.history.lease = nullptr;
    dispatcher_.RoutePart(std::move(part));
  }
}

void PendingRequests::RecordResult(const Request& request, const wire::WriteReply& reply) {
  const GroupCaller::Attempt& attempt = request.attempt;
  const std::chrono::milliseconds retry_after(reply.retry_after_ms());
  if (reply.server_time_us() != 0) shared_.builder.CorrectClock(reply.server_time_us());
  const bool is_forwarded = reply.header().forwards() > 0;
  if (!is_forwarded) {
    shared_.throttle.AddCredit({attempt.target.id, request.owner.group, request.has_small_calls},
                               reply.credit_bytes(),
                               std::chrono::milliseconds(reply.credit_lifetime_ms()));
  }
  // A misdirected mutation is no failure of the group, and backs off by itself.
  ReplyStatuses statuses(reply);
  Status error;
  is_forwarding_prompt_ = false;
  for (int count = 0; count < request.mutation_count; ++count) {
    Status status = statuses.TakeNextStatus();
    if (IsFinalWriteCode(status.code(), Mutation::Kind::kPut)) {
      is_forwarding_prompt_ = is_forwarded && attempt.leader != NodeId{} && !is_paced_ &&
                              context_.runtime.Now() < caller_.GetStallTime(attempt);
      if (is_forwarded) shared_.callers.leaders.ProbeLeader(request.owner.group);
      return caller_.RecordSuccess(attempt);
    }
    if (error.ok() && status.code() != StatusCode::kMisdirected) error = std::move(status);
  }
  const bool has_moved = FindCurrentOwner(request) != request.owner.group;
  if (!error.ok() && !has_moved) caller_.RecordFailure(attempt, std::move(error), retry_after);
}

}  // namespace rpstore::client
