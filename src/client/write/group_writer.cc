#include "client/write/group_writer.h"

#include "base/error.h"
#include "client/write/write_deadline.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxPendingRequests = 8;
// More than one, so that a single slow request does not block a healthy group.
constexpr std::size_t kMaxStalledRequests = 2;
// A node searches 250 ms for an owner before it refuses a write, so this passes 500 such writes a
// second.
constexpr std::size_t kMaxIsolatedRequests = 128;
// These limit the requests that leave the order of the deadlines, and the time of their searches.
constexpr std::size_t kMinRequestsPerPromotion = 4;
constexpr std::size_t kSearchedPartsPerRequest = 512;
// A client that has had no prompt reply for this long does not know the leader's load.
constexpr Duration kMinIdleTime = std::chrono::seconds(1);
// An election takes less.
constexpr Duration kOwnerCheckDelay = std::chrono::milliseconds(750);
constexpr Duration kOwnerCheckInterval = std::chrono::milliseconds(20);

}  // namespace

GroupWriter::GroupWriter(Context& context, SharedWriteState& shared, WriteDispatcher& dispatcher,
                         GroupId group, bool isolates_parts, Task request_advance)
    : context_(context),
      shared_(shared),
      dispatcher_(dispatcher),
      group_(group),
      isolates_parts_(isolates_parts),
      request_advance_(std::move(request_advance)) {}

void GroupWriter::EnqueuePart(WritePart part) {
  if (part.history.has_lost_owner)
    last_doubtful_deadline_ = std::max(last_doubtful_deadline_, part.batch->deadline);
  queue_.AddPart(std::move(part));
  RequestAdvance();
}

void GroupWriter::RequestAdvance() {
  if (!std::exchange(is_advance_requested_, true)) request_advance_();
}

TimePoint GroupWriter::Advance(TimePoint now) {
  is_advance_requested_ = false;
  requests_.ReviewRequests(now);
  // A part that is sent just before its deadline turns a certain refusal into an unknown outcome.
  const Duration max_delay = GetMaxQueueDelay(context_.timeout);
  const Duration min_remaining_time = std::min(caller_.GetExpectedLatency(), max_delay);
  if (RefuseParts(now + min_remaining_time, now) && IsOverloaded(now))
    shedding_until_ = now + max_delay;
  for (bool has_progress = true; has_progress && !queue_.empty() && CanSend(now);) {
    if (isolates_parts_ && caller_.HasUnavailableKeys(now)) PromoteOutermostPartIfDue();
    has_progress = SendNextRequest(now);
    queue_.RestoreOrder();
  }
  slot_ = nullptr;

  TimePoint next_time = std::min(
      {ShedLoad(now), WatchForStall(now), CheckQueuedOwners(now), requests_.GetNextExpiryTime()});
  if (!queue_.empty()) {
    next_time = std::min(next_time, queue_.front().batch->deadline - min_remaining_time);
  }
  for (const TimePoint time : {caller_.retry_time(), requests_.paced_until()}) {
    if (time > now) next_time = std::min(next_time, time);
  }
  return next_time;
}

void GroupWriter::PromoteOutermostPartIfDue() {
  if (++requests_since_promotion_ <
      kMinRequestsPerPromotion + queue_.size() / kSearchedPartsPerRequest) {
    return;
  }
  // Only the oldest request is watched for a stall, so a silent node would hold the part longer
  // than the queue does.
  if (!context_.health.HasJustAnswered(caller_.ChooseMember({}))) return;
  requests_since_promotion_ = 0;
  promotes_highest_key_ = !promotes_highest_key_;
  queue_.PromoteOutermostPart(promotes_highest_key_);
}

bool GroupWriter::IsStalled(TimePoint now) const {
  return requests_.size() > 0 && now >= caller_.GetStallTime(requests_.GetOldestAttempt());
}

bool GroupWriter::CanSend(TimePoint now) const {
  if (isolates_parts_ && caller_.HasUnavailableKeys(now) && !requests_.is_paced()) {
    // A request in flight cannot be evicted, and a single record is not cut to the size of a
    // request.
    const WritePart& part = queue_.front();
    const bool is_large =
        part.batch->GetWireBytes(part.indexes.front()) > kMaxUncreditedPayloadBytes;
    return requests_.size() < (is_large ? kMaxPendingRequests : kMaxIsolatedRequests);
  }
  if (now < caller_.retry_time()) return false;
  if (requests_.size() == 0) return true;
  if (!caller_.last_error().ok() || requests_.is_paced() || MayNeedRelay(now)) return false;
  const bool is_slow =
      now - requests_.GetOldestAttempt().send_time >= SharedCallerState::kMinStallThreshold;
  return requests_.size() < (is_slow ? kMaxStalledRequests : kMaxPendingRequests);
}

// Thousands of idle clients may have resumed at once. Their second direct requests would double the
// leader's backlog, just before the look-up that follows the stall gives them a relay.
bool GroupWriter::MayNeedRelay(TimePoint now) const {
  constexpr Duration kThreshold = SharedCallerState::kMinStallThreshold;
  const TimePoint send_time = requests_.GetOldestAttempt().send_time;
  return now >= send_time + kThreshold / 2 && now < send_time + 2 * kThreshold &&
         shared_.callers.last_prompt_send_time + kMinIdleTime < send_time && group_ != GroupId{} &&
         shared_.callers.relays.FindRelay(group_) == nullptr && !HasBulkBacklog();
}

bool GroupWriter::HasBulkBacklog() const {
  // The clients of a hot group must not all leave their relays as soon as it paces them.
  const bool is_paced = requests_.is_paced() && shared_.callers.relays.FindRelay(group_) == nullptr;
  return queue_.wire_bytes() > (is_paced ? 1 : kMaxPendingRequests) * kMaxUncreditedPayloadBytes ||
         queue_.front().CountWireBytes() > kMaxUncreditedPayloadBytes;
}

bool GroupWriter::SendNextRequest(TimePoint now) {
  const WritePart& first = queue_.front();
  if (!first.batch->done) {
    context_.runtime.HitProbe("client.acknowledged_write_dropped");
    dispatcher_.FailPart(queue_.TakeFront());  // Only frees it, since its call has returned.
    return true;
  }
  if (first.batch->caller_deadline <= context_.runtime.GetBootTime()) {
    dispatcher_.FailPart(queue_.TakeFront());
    return true;
  }
  OwnerHint owner = first.FindFirstOwner(context_.view);
  if (owner.group != group_) {
    WritePart part = queue_.TakeFront();
    part.history.has_lost_owner |= owner.group == GroupId{};
    dispatcher_.RoutePart(std::move(part));
    return true;
  }
  const bool is_bulk = HasBulkBacklog();
  // Without a reachable leader, a bulk write is cut into requests that are small enough to forward.
  const Peer* creditor = is_bulk ? caller_.FindReachableLeader() : nullptr;
  std::size_t max_bytes = kMaxUncreditedPayloadBytes;
  if (creditor != nullptr) {
    max_bytes = GetCreditedBytes(*creditor, now);
    if (max_bytes == 0) return false;
    unserved_since_ = TimePoint::max();
  } else if (now < requests_.paced_until() || !ObtainSlot()) {
    return false;
  } else if (is_bulk && requests_.is_forwarding_prompt()) {
    context_.runtime.HitProbe("client.bulk_write_bypassed_leader");
    max_bytes = kMaxBypassingWriteBytes - kRequestOverheadBytes;
  }
  if (!first.history.last_error.ok()) {
    ++context_.stats.retries;
    context_.runtime.HitProbe("client.write_retried");
    if (is_bulk && first.history.unanswered) context_.runtime.HitProbe("client.bulk_write_resent");
  }
  PendingRequests::Parts parts = TakeParts(max_bytes, owner);
  requests_.SendRequest(std::move(parts), owner, creditor != nullptr ? nullptr : std::move(slot_),
                        now);
  return true;
}

PendingRequests::Parts GroupWriter::TakeParts(std::size_t max_bytes, OwnerHint& owner) {
  const std::size_t queued_bytes = queue_.wire_bytes();
  PendingRequests::Parts parts;
  parts.push_back(queue_.TakeFront(max_bytes));
  if (group_ == GroupId{} || !shared_.builder.CanCombine(parts.front())) return parts;
  std::size_t mutation_count = parts.front().indexes.size();
  while (!queue_.empty() && shared_.builder.CanCombine(queue_.front())) {
    const WritePart& next = queue_.front();
    const std::size_t taken_bytes = queued_bytes - queue_.wire_bytes();
    const OwnerHint next_owner = next.FindFirstOwner(context_.view);
    mutation_count += next.indexes.size();
    if (next_owner.group != group_ || !next.batch->done || mutation_count > kMaxRequestMutations ||
        IsExpiryEarlier(*next.batch, *parts.front().batch, context_.runtime) ||
        taken_bytes + next.batch->GetWireBytes(next.indexes.front()) > max_bytes) {
      break;
    }
    owner.max_epoch = std::max(owner.max_epoch, next_owner.epoch);
    parts.push_back(queue_.TakeFront(max_bytes - taken_bytes));
  }
  return parts;
}

bool GroupWriter::ObtainSlot() {
  if (!slot_) slot_ = shared_.slots.TryAcquireSlot();
  if (slot_) return true;
  if (std::exchange(awaits_slot_, true)) return false;
  shared_.slots.AwaitSlot([this](RequestSlots::Slot slot) {
    awaits_slot_ = false;
    slot_ = std::move(slot);
    RequestAdvance();
  });
  return false;
}

Throttle::Account GroupWriter::GetCreditAccount(const Peer& leader) const {
  return {leader.id, group_, queue_.front().batch->is_small};
}

std::size_t GroupWriter::GetCreditedBytes(const Peer& leader, TimePoint now) {
  const WritePart& first = queue_.front();
  const BlockEncoder& blocks = shared_.blocks;
  const bool sends_blocks = blocks.IsActive(group_, now) && BlockEncoder::CanEncode(first);
  std::size_t min_bytes =
      std::max(kMaxUncreditedPayloadBytes, first.batch->GetWireBytes(first.indexes.front()));
  std::size_t payload_bytes = std::min(queue_.wire_bytes(), kMaxPayloadBytes);
  if (sends_blocks) {
    payload_bytes = blocks.EstimateEncodedBytes(payload_bytes);
    min_bytes = std::max(min_bytes, std::min(payload_bytes, BlockEncoder::kMinPartBytes));
  }
  const std::size_t credit_bytes = shared_.throttle.GetCreditBytes(GetCreditAccount(leader));
  if (credit_bytes < min_bytes + kRequestOverheadBytes) {
    RequestCredit(leader, min_bytes + kRequestOverheadBytes, payload_bytes, now);
    return 0;
  }
  if (!sends_blocks) return std::min(kMaxPayloadBytes, credit_bytes - kRequestOverheadBytes);
  const std::size_t max_bytes =
      std::min(kMaxPayloadBytes, blocks.EstimateWireBytes(credit_bytes - kRequestOverheadBytes));
  // No part is cut into a piece that has too few records for a block.
  const std::size_t first_bytes = first.CountWireBytes();
  return first_bytes < max_bytes + 2 * BlockEncoder::kMinPartBytes ? first_bytes : max_bytes;
}

void GroupWriter::RequestCredit(const Peer& leader, std::size_t min_bytes,
                                std::size_t payload_bytes, TimePoint now) {
  if (credit_attempt_ && credit_attempt_->leader == leader.id) return;
  context_.runtime.HitProbe("client.credit_requested");
  credit_attempt_ = caller_.PlanAttempt(/*is_direct=*/true, now);
  ++pending_callback_count_;
  unserved_since_ = std::min(unserved_since_, queue_.front().batch->deadline - context_.timeout);
  shared_.throttle.RequestCredit(
      leader, GetCreditAccount(leader),
      {min_bytes, std::max(min_bytes, payload_bytes + kRequestOverheadBytes), unserved_since_},
      credit_attempt_->timeout, [this, attempt = *credit_attempt_](const Status& status) {
        --pending_callback_count_;
        RequestAdvance();
        if (!credit_attempt_ || credit_attempt_->leader != attempt.leader) return;
        credit_attempt_.reset();
        last_credit_wait_ = status.ok() ? context_.runtime.Now() - attempt.send_time : Duration{};
        // On a slow link, the credit request waits behind the writes that precede it.
        if (status.ok() || context_.transport->IsSendingBacklog(attempt.target)) return;
        context_.health.SuspectNode(attempt.target, Suspicion::kUnreachable);
        caller_.RecordFailure(attempt, status);
      });
}

bool GroupWriter::IsOverloaded(TimePoint now) const {
  const Status& error = caller_.last_error();
  return error.code() == StatusCode::kOverloaded || (error.ok() && !IsStalled(now));
}

bool GroupWriter::TryEvictPart(TimePoint now) {
  const bool is_creditor_silent =
      credit_attempt_ && now >= caller_.GetStallTime(*credit_attempt_) + last_credit_wait_;
  const bool is_failing =
      !IsOverloaded(now) || is_creditor_silent || caller_.HasUnavailableKeys(now);
  if (queue_.empty() || (!is_failing && queue_.front().batch->deadline > last_doubtful_deadline_))
    return false;
  // An outdated index entry can return the parts of a lost range to a healthy group's queue.
  std::optional<WritePart> part = queue_.TakeLastRefusable([&](const WritePart& candidate) {
    return is_failing || (candidate.history.has_lost_owner && IsCallStalled(context_, candidate));
  });
  if (!part) return false;
  dispatcher_.EvictPart(std::move(*part));
  return true;
}

bool GroupWriter::RefuseParts(TimePoint limit, TimePoint now) {
  const auto is_due = [&] { return !queue_.empty() && queue_.front().batch->deadline <= limit; };
  if (!is_due()) return false;
  Status reason(StatusCode::kOverloaded, "not sent: the group accepts writes too slowly");
  if (!IsOverloaded(now)) {
    reason = {StatusCode::kUnavailable,
              caller_.last_error().ok()
                  ? "no reply from " + requests_.GetOldestAttempt().target.address
                  : caller_.last_error().message()};
  }
  while (is_due()) {
    context_.runtime.HitProbe("client.waiting_write_refused");
    WritePart part = queue_.TakeFront();
    // A part that has spent its time on misdirections or misses says nothing of a group that it
    // could be sent to.
    const StatusCode code = part.history.last_error.code();
    const bool could_send = IsIdle() && !requests_.is_paced();
    const bool lacks_owner = could_send && (code == StatusCode::kMisdirected ||
                                            part.history.miss_failures.failure_count > 0);
    if (could_send && !lacks_owner && part.history.refusing_clock.clock_id != 0 &&
        reason.code() == StatusCode::kOverloaded) {
      part.history.last_error = {StatusCode::kUnavailable,
                                 "the leader's clock arrived too late for a second request"};
    } else if (code != reason.code() && !lacks_owner) {
      part.history.last_error = reason;
    }
    dispatcher_.FailPart(part);
  }
  return true;
}

// A write may wait for most of its timeout. Once one has been refused after that wait, the queue is
// known to be a standing one, and is kept short, so that it is gone soon after the overload.
// Batches are exempt: their callers limit the queue by waiting, and would only send them again. A
// queue that fits the next request gets that attempt, since the overload may have ended meanwhile.
TimePoint GroupWriter::ShedLoad(TimePoint now) {
  if (now >= shedding_until_ || !IsOverloaded(now)) return TimePoint::max();
  const Duration max_delay = GetMaxQueueDelay(context_.timeout);
  while (!queue_.empty() && queue_.front().batch->mutations.size() == 1) {
    if (queue_.wire_bytes() <= kMaxUncreditedPayloadBytes && queue_.front().history.last_error.ok())
      break;
    const TimePoint deadline = queue_.front().batch->deadline;
    const TimePoint refusal_time = deadline - context_.timeout + max_delay;
    if (now < refusal_time) return refusal_time;
    RefuseParts(deadline, now);
    shedding_until_ = now + max_delay;
  }
  return TimePoint::max();
}

TimePoint GroupWriter::WatchForStall(TimePoint now) {
  const bool has_request = requests_.size() > 0;
  if (!has_request && (!credit_attempt_ || queue_.empty())) return TimePoint::max();
  const GroupCaller::Attempt& attempt =
      has_request ? requests_.GetOldestAttempt() : *credit_attempt_;
  const TimePoint stall_time =
      caller_.GetFirstLookupTime(attempt) + (has_request ? Duration{} : last_credit_wait_);
  if (now < stall_time) return stall_time;
  if (requests_.IsAwaitingRetransmission(attempt, now))
    return now + SharedCallerState::kMinStallThreshold;
  const std::string& key = has_request ? requests_.GetOldestKey() : queue_.front().GetFirstKey();
  const auto handle_answer = [this] {
    --pending_callback_count_;
    RequestAdvance();
  };
  if (caller_.TryStartLookup(attempt, key, handle_answer)) ++pending_callback_count_;
  return caller_.next_lookup_time();
}

TimePoint GroupWriter::CheckQueuedOwners(TimePoint now) {
  if (group_ == GroupId{} || queue_.empty() || !caller_.IsFailingSince(now - kOwnerCheckDelay)) {
    return TimePoint::max();
  }
  if (now < next_owner_check_time_) return next_owner_check_time_;
  const std::string* key = queue_.FindLowestKey(unchecked_low_);
  if (key == nullptr) unchecked_low_.clear();
  if (key == nullptr || !shared_.callers.leaders.TryAdmitLookup(now)) {
    return next_owner_check_time_ = now + kOwnerCheckDelay;
  }
  context_.runtime.HitProbe("client.queued_owner_checked");
  ++pending_callback_count_;
  shared_.callers.leaders.ResolveGroup(
      GroupId{}, *key, /*relay=*/nullptr, /*slowdown=*/1,
      [this, key = *key](const Result<LeaderResolver::GroupAnswer>& answer) {
        --pending_callback_count_;
        HandleOwnerAnswer(key, answer);
        RequestAdvance();
      });
  return next_owner_check_time_ = TimePoint::max();
}

void GroupWriter::HandleOwnerAnswer(const std::string& key,
                                    const Result<LeaderResolver::GroupAnswer>& answer) {
  const bool was_broadcast = answer && answer->reply.header().broadcast();
  next_owner_check_time_ =
      context_.runtime.Now() + (was_broadcast ? context_.timeout : kOwnerCheckInterval);
  const BucketDescriptor* bucket = context_.view.image().Find(key);
  unchecked_low_ = bucket != nullptr ? bucket->range.high : KeyRange::ForKey(key).high;
  if (context_.view.FindOwner(key).group == group_) return;
  context_.runtime.HitProbe("client.queued_parts_rerouted");
  for (PartQueue parts = std::exchange(queue_, {}); !parts.empty();) {
    dispatcher_.RoutePart(parts.TakeFront());
  }
}

}  // namespace rpstore::client
