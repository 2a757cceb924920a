#include "client/rpc/group_caller.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMaxStallThreshold = std::chrono::seconds(2);
constexpr int kStallThresholdsPerTimeout = 3;
constexpr int kRoundTripsPerCommit = 2;  // From the client to the leader, and to its followers.
// Nodes add two hops to a miss, and one to a relayed write. Each may need a new connection, and a
// relay's batch may wait for the previous one.
constexpr int kRoundTripsPerMiss = kRoundTripsPerCommit + 4;
constexpr int kRoundTripsPerRelayedWrite = kRoundTripsPerCommit + 3;
// Up to this round-trip time, a direct write takes less than half of the smallest stall threshold.
constexpr Duration kMaxPromptRoundTrip =
    SharedCallerState::kMinStallThreshold / (2 * kRoundTripsPerCommit);
// The largest threshold leaves a call no second attempt, so it must not outlast its cause.
constexpr Duration kSlowReplyLifetime = std::chrono::seconds(5);
// The replies of a node that resumes arrive together, and show no lasting slowness.
constexpr Duration kLateSampleInterval = milliseconds(20);
// A request and its reply each wait for a loop iteration, and the iterations vary.
constexpr int kOwnDelaysPerRoundTrip = 4;
constexpr Duration kMinOwnDelay = milliseconds(10);
constexpr Duration kOwnDelayLifetime = std::chrono::seconds(1);
// A link that fails after TCP has acknowledged a request looks like a slow recipient.
constexpr Duration kMaxQueuedTime = milliseconds(2500);
constexpr std::size_t kMaxRecipients = 4096;

// In case no relay can reach the leader, one in kRetriesPerBypass retries goes straight to it after
// this many timeouts. More would flood a leader that is only slow.
constexpr std::uint32_t kMinTimeoutsForBypass = 2;
constexpr std::uint64_t kRetriesPerBypass = 16;
// A hot group has thousands of clients, whose faster retries would saturate its relays.
constexpr Duration kMinRelayedBackoff = milliseconds(20);
// A failing group's relay first changes after the election that follows a crash, during which that
// gains nothing. The intervals then double, in case the group has lost its quorum.
constexpr Duration kFirstRelayChangeDelay = milliseconds(200);

}  // namespace

void SharedCallerState::RecordOwnDelay(TimePoint now, Duration delay) {
  if (delay < kMinOwnDelay || (now < own_delay_until && delay < own_delay)) return;
  own_delay = delay;
  own_delay_until = now + kOwnDelayLifetime;
}

const Peer* GroupCaller::FindReachableLeader() const {
  const Peer* leader = context_.view.FindLeader(group_);
  const std::vector<Peer>& failed_peers = retry_.failed_peers;
  if (leader == nullptr || (!failed_peers.empty() && failed_peers.back() == *leader))
    return nullptr;
  // A member that is cut off also redirects, so the third member precedes a leader that failed.
  const bool was_redirected =
      last_error_.code() == StatusCode::kNotLeader && !absl::c_linear_search(failed_peers, *leader);
  if (context_.health.IsWrongNode(*leader)) return nullptr;
  return was_redirected || !context_.health.NeedsProbe(*leader) ? leader : nullptr;
}

const Peer* GroupCaller::ChooseRelay() {
  const Peer* relay = shared_.relays.FindRelay(group_);
  if (relay == nullptr) return nullptr;
  if (timeout_count_ >= kMinTimeoutsForBypass &&
      context_.runtime.random()() % kRetriesPerBypass == 0) {
    context_.runtime.HitProbe("client.relay_bypassed");
    return nullptr;
  }
  if (context_.health.GetSuspicion(*relay) >= Suspicion::kSilent) {
    shared_.relays.ReplaceFailedRelay(group_, Peer(*relay));
  }
  context_.runtime.HitProbe("client.write_relayed");
  return shared_.relays.FindRelay(group_);
}

const Peer& GroupCaller::ChooseMember(const RetryState& miss_failures) const {
  // A miss backs off outside of its queue, whose state meanwhile ends or is reset by other keys.
  const RetryState& retry =
      group_ == GroupId{} && !miss_failures.failed_peers.empty() ? miss_failures : retry_;
  // Once IAMs have arrived, a random contact would mostly be a member of a hot group.
  if (group_ == GroupId{} && retry.failure_count == 0)
    return context_.view.ChooseContact(group_, {});
  const auto is_suspected = [this](const Peer& peer) {
    return context_.health.GetSuspicion(peer) != Suspicion::kNone;
  };
  const Peer* leader = context_.view.FindLeader(group_);
  const NodeId avoided =
      leader != nullptr && context_.health.NeedsProbe(*leader) ? leader->id : NodeId{};
  if (const auto forwarder = shared_.forwarders.find(group_);
      forwarder != shared_.forwarders.end() && retry.failed_peers.empty() &&
      !is_suspected(forwarder->second)) {
    return forwarder->second;
  }
  const Peer& untried =
      context_.view.ChooseNode(group_, retry, context_.runtime.random()(), avoided);
  if (!is_suspected(untried) || last_error_.code() != StatusCode::kNotLeader) return untried;
  // During an election both survivors refuse, which leaves the silent old leader as the untried
  // one.
  const auto survivor = absl::c_find_if_not(retry.failed_peers, is_suspected);
  return survivor == retry.failed_peers.end() ? untried : *survivor;
}

GroupCaller::Attempt GroupCaller::PlanAttempt(bool is_direct, TimePoint now,
                                              const RetryState& miss_failures) {
  Attempt attempt{.send_time = now, .timeout = GetAttemptTimeout(), .generation = generation_};
  const Peer* target = nullptr;
  if (const Peer* leader = context_.view.FindLeader(group_)) {
    attempt.leader = leader->id;
    attempt.term = context_.view.FindRoute(group_)->term;
    if (!is_direct) {
      shared_.relays.RelayFirstContact(group_, *leader, attempt.timeout);
      target = ChooseRelay();
    }
    attempt.is_relayed = target != nullptr;
    if (!attempt.is_relayed) target = FindReachableLeader();
  }
  attempt.target = target != nullptr ? *target : ChooseMember(miss_failures);
  attempt.awaits_handshake = context_.transport->NeedsTlsHandshake(attempt.target);
  if (attempt.awaits_handshake) attempt.timeout += LeaderResolver::kHandshakeAllowance;
  // A seed has no id, like an unknown leader.
  const bool is_for_leader = attempt.leader != NodeId{} && attempt.target.id == attempt.leader;
  attempt.round_trip_count = attempt.is_relayed ? kRoundTripsPerRelayedWrite
                             : is_for_leader    ? kRoundTripsPerCommit
                                                : kRoundTripsPerMiss;
  if (GetSlowRoundTrip() > Duration{}) {
    if (!context_.transport->GetHandshakeTime(attempt.target)) ++attempt.round_trip_count;
    attempt.timeout = std::max(attempt.timeout, 2 * EstimateMaxLatency(attempt.round_trip_count));
  }
  return attempt;
}

void GroupCaller::RecordLatency(const Attempt& attempt, Duration retry_after) {
  const TimePoint now = context_.runtime.Now();
  const Duration latency = now - attempt.send_time;
  shared_.round_trips.RecordSample(latency / attempt.round_trip_count, now);
  constexpr Duration kMinThreshold = SharedCallerState::kMinStallThreshold;
  if (latency >= kMinThreshold / 2 || retry_after > Duration{}) {
    if (now >= shared_.slow_until) {
      shared_.latency = {kMinThreshold, kMinThreshold};
      shared_.recent_retry_after = {};
    }
    shared_.slow_until = now + kSlowReplyLifetime;
  }
  if (latency <= GetStallThreshold() || now >= shared_.next_late_sample_time) {
    if (latency > GetStallThreshold()) shared_.next_late_sample_time = now + kLateSampleInterval;
    shared_.latency.RecordLatency(latency);
  }
  shared_.recent_retry_after = std::max(shared_.recent_retry_after / 2, retry_after);
}

void GroupCaller::RecordForwarder(const Attempt& attempt) {
  constexpr std::size_t kMaxForwarders = 4096;
  auto& forwarders = shared_.forwarders;
  if (attempt.is_relayed || attempt.leader == NodeId{} || attempt.target.id == attempt.leader ||
      HasNewLeader(attempt)) {
    if (!forwarders.empty()) forwarders.erase(group_);
    return;
  }
  if (forwarders.size() == kMaxForwarders) forwarders.clear();
  forwarders[group_] = attempt.target;
}

void GroupCaller::RecordSuccess(const Attempt& attempt) {
  const TimePoint now = context_.runtime.Now();
  if (now < attempt.send_time + SharedCallerState::kMinStallThreshold) {
    shared_.last_prompt_send_time = attempt.send_time;
  }
  if (now < shared_.slow_until) {
    if (shared_.success_times.size() == kMaxRecipients) shared_.success_times.clear();
    shared_.success_times[attempt.target.id] = now;
  }
  RecordForwarder(attempt);
  context_.retry_budget.RecordSuccess();
  retry_ = {};
  last_error_ = Status::Ok();
  timeout_count_ = 0;
  relay_change_delay_ = {};
}

void GroupCaller::RecordFailure(const Attempt& attempt, Status error, Duration retry_after) {
  const StatusCode code = error.code();
  const TimePoint now = context_.runtime.Now();
  // With an image, the other failures of a range reveal its owner, which has a queue of its own.
  if (group_ == GroupId{} && code != StatusCode::kOverloaded &&
      (code == StatusCode::kUnavailable || context_.view.is_transient())) {
    unavailable_keys_until_ = now + context_.timeout;
  }
  if (attempt.generation != generation_) return;
  ++generation_;
  last_error_ = std::move(error);
  retry_time_ = now + retry_after;
  if (retry_after > Duration{}) return;

  if (now - attempt.send_time >= attempt.timeout / 2) ++timeout_count_;
  if (code != StatusCode::kOverloaded) retry_.AddFailedPeer(attempt.target);
  Duration delay = ComputeBackoff(context_.runtime, context_.retry_budget, code, retry_).delay;
  if ((code == StatusCode::kNotLeader || attempt.is_relayed) && HasNewLeader(attempt)) return;
  if (attempt.is_relayed) delay = AdjustRelayedBackoff(attempt, delay);
  retry_time_ += delay;
}

Duration GroupCaller::AdjustRelayedBackoff(const Attempt& attempt, Duration delay) {
  // A broken connection affects only this relay's clients, so they can all move on at once.
  const Peer* relay = shared_.relays.FindRelay(group_);
  if (retry_.failure_count == 1 && relay != nullptr && *relay != attempt.target) {
    context_.runtime.HitProbe("client.lost_relay_replaced");
    return delay;
  }
  // A relay that cannot reach the leader may say so at once, which starts no look-up.
  const Duration elapsed = context_.runtime.Now() - retry_.first_failure_time;
  if (last_error_.code() == StatusCode::kOverloaded ||
      elapsed < std::max(kFirstRelayChangeDelay, relay_change_delay_)) {
    return delay + kMinRelayedBackoff;
  }
  relay_change_delay_ = 2 * elapsed;
  context_.runtime.HitProbe("client.failing_relay_replaced");
  shared_.relays.ReplaceFailedRelay(group_, attempt.target);
  return kMinRelayedBackoff;
}

Duration GroupCaller::GetSlowRoundTrip() const {
  const TimePoint now = context_.runtime.Now();
  const Duration round_trip =
      std::max(context_.transport->GetRoundTrip(),
               now < shared_.slow_until ? shared_.round_trips.GetRoundTrip(now) : Duration{});
  return round_trip > kMaxPromptRoundTrip ? round_trip : Duration{};
}

// The rest of the call's timeout must suffice to find a new leader.
Duration GroupCaller::EstimateMaxLatency(int round_trip_count) const {
  return std::min(GetSlowRoundTrip() * round_trip_count * 3 / 2, context_.timeout / 2);
}

Duration GroupCaller::GetStallThreshold() const {
  const Duration threshold = context_.runtime.Now() >= shared_.slow_until
                                 ? SharedCallerState::kMinStallThreshold
                                 : shared_.latency.GetThreshold() + 2 * shared_.recent_retry_after;
  return std::min(std::max(threshold, EstimateMaxLatency(kRoundTripsPerCommit)),
                  kMaxStallThreshold);
}

Duration GroupCaller::GetExpectedLatency() const {
  const TimePoint now = context_.runtime.Now();
  if (shared_.slots.congestion().IsCongested(now)) return kMaxStallThreshold;
  const Duration own_delay = now < shared_.own_delay_until ? shared_.own_delay : Duration{};
  return std::min(GetStallThreshold() + kOwnDelaysPerRoundTrip * own_delay, kMaxStallThreshold);
}

bool GroupCaller::AreRepliesLate() const {
  return GetExpectedLatency() >= 2 * SharedCallerState::kMinStallThreshold;
}

TimePoint GroupCaller::GetStallTime(const Attempt& attempt) const {
  return attempt.send_time +
         std::max(GetExpectedLatency(), EstimateMaxLatency(attempt.round_trip_count)) +
         (attempt.awaits_handshake ? LeaderResolver::kHandshakeAllowance : Duration{});
}

Duration GroupCaller::GetAttemptTimeout() const {
  return kStallThresholdsPerTimeout * GetStallThreshold();
}

// A failed node leads several groups, and a write with an outdated image can meet two of them.
TimePoint GroupCaller::GetFirstLookupTime(const Attempt& attempt) const {
  const bool is_leader_silent = !attempt.is_relayed && attempt.target.id == attempt.leader &&
                                context_.health.GetSuspicion(attempt.target) == Suspicion::kSilent;
  return is_leader_silent ? attempt.send_time + std::max(LeaderResolver::kLookupInterval,
                                                         EstimateMaxLatency(kRoundTripsPerCommit))
                          : GetStallTime(attempt);
}

bool GroupCaller::TryAdmitResend(TimePoint now) {
  if (now < shared_.next_free_resend_time) return context_.retry_budget.TryWithdraw();
  shared_.next_free_resend_time = now + GetAttemptTimeout();
  return true;
}

// The link may be cut in one direction, so a frame from the recipient is no acknowledgement.
bool GroupCaller::IsQueuedAtRecipient(const Attempt& attempt, TimePoint now) const {
  return attempt.target.id == working_recipient_ && working_recipient_time_ > attempt.send_time &&
         now < attempt.send_time + std::min<Duration>(context_.timeout / 2, kMaxQueuedTime) &&
         !context_.transport->IsUnacknowledgedSince(attempt.target, TimePoint::max());
}

bool GroupCaller::IsRecipientProgressing(const Attempt& attempt, TimePoint now) const {
  // Any other recipient has forwarded the request, possibly to a failed node.
  if (!attempt.is_relayed && (attempt.leader == NodeId{} || attempt.target.id != attempt.leader))
    return false;
  const auto success = shared_.success_times.find(attempt.target.id);
  const Duration stall = now - attempt.send_time;
  return success != shared_.success_times.end() && success->second > now - stall / 2 &&
         stall < std::min<Duration>(context_.timeout / 2, kMaxQueuedTime) &&
         !context_.transport->IsUnacknowledgedSince(attempt.target, TimePoint::max());
}

bool GroupCaller::CheckTimeout(Attempt& attempt, TimePoint now) {
  if (now < attempt.send_time + attempt.timeout) return false;
  // A new client's batch is many requests, which may all have been forwarded to one failed node. If
  // later requests are answered promptly, these are lost, and resending them adds to no queue.
  const bool is_lost_forward =
      group_ == GroupId{} && shared_.last_prompt_send_time >= GetStallTime(attempt);
  // The replies may have become slower since the attempt got its timeout.
  if (now >= GetStallTime(attempt) && !IsQueuedAtRecipient(attempt, now) &&
      (is_lost_forward || TryAdmitResend(now))) {
    return true;
  }
  context_.runtime.HitProbe("client.write_timeout_extended");
  attempt.timeout = now - attempt.send_time + GetExpectedLatency();
  return false;
}

bool GroupCaller::TryStartLookup(const Attempt& attempt, const std::string& key, Task done) {
  const TimePoint now = context_.runtime.Now();
  if (now < next_lookup_time_) return false;
  const Duration stall = now - attempt.send_time;
  if (IsRecipientProgressing(attempt, now)) {
    context_.runtime.HitProbe("client.poll_of_progressing_node_skipped");
    working_recipient_ = attempt.target.id;
    working_recipient_time_ = now;
    next_lookup_time_ = now + stall / 4;
    return false;
  }
  // Look-ups share the client's thread and link with the writes, and are late if those are.
  const int slowdown =
      static_cast<int>(GetExpectedLatency() / SharedCallerState::kMinStallThreshold);
  next_lookup_time_ = now + slowdown * LeaderResolver::kLookupInterval;
  if (!shared_.leaders.TryAdmitLookup(now)) return false;
  context_.runtime.HitProbe("client.leader_polled");
  context_.health.SuspectNode(attempt.target, Suspicion::kSlow);
  shared_.leaders.ResolveGroup(
      group_, key, shared_.relays.FindRelay(group_), slowdown,
      [this, key, stall, is_relayed = attempt.is_relayed, target = attempt.target.id,
       leader = attempt.leader, due_time = std::exchange(next_lookup_time_, TimePoint::max()),
       done = std::move(done)](const Result<LeaderResolver::GroupAnswer>& answer) mutable {
        const bool is_only_slow = answer && answer->reply.is_leader_active() &&
                                  context_.view.FindOwner(key).group == group_;
        // A relay that is alive reports a new leader by itself.
        next_lookup_time_ = due_time + (is_only_slow || is_relayed ? stall : Duration{});
        if (is_relayed ? answer && answer->node.id == target : is_only_slow && target == leader) {
          working_recipient_ = target;
          working_recipient_time_ = context_.runtime.Now();
        }
        if (answer) UpdateRelay(key, *answer);
        done();
      });
  return true;
}

// The look-up went to the relay first, so another node's answer means that the relay has failed.
void GroupCaller::UpdateRelay(const std::string& key, const LeaderResolver::GroupAnswer& answer) {
  const GroupId owner = context_.view.FindOwner(key).group;
  const Peer* relay = shared_.relays.FindRelay(owner);
  if (relay == nullptr ? !answer.reply.offers_relay()
                       : owner != group_ || relay->address == answer.node.address) {
    return;
  }
  // A leader that replies at all assigns relays itself.
  if (relay == nullptr && AreRepliesLate()) return;
  context_.runtime.HitProbe("client.relay_learned_from_poll");
  if (relay == nullptr) {
    const Peer offered = answer.reply.has_relay() ? FromWire(answer.reply.relay()) : answer.node;
    return shared_.relays.AssignRelay(
        owner, context_.transport->NeedsTlsHandshake(offered) ? answer.node : offered);
  }
  context_.health.SuspectNode(*relay, Suspicion::kSilent);
  // The relay may only be slow to accept connections, so its successor must not need a new one.
  shared_.relays.ReplaceRelay(Peer(*relay), answer.node);
}

bool GroupCaller::HasNewLeader(const Attempt& attempt) const {
  const Peer* leader = context_.view.FindLeader(group_);
  return leader != nullptr && leader->id != attempt.leader;
}

// The recipient may have been a follower, and have forwarded the request to a leader that failed.
bool GroupCaller::WasRecipientElectedSince(const Attempt& attempt) const {
  const GroupRoute* route = context_.view.FindRoute(group_);
  return !attempt.is_relayed && attempt.leader != NodeId{} && route != nullptr &&
         route->leader == attempt.target.id && route->term > attempt.term;
}

bool GroupCaller::HasLostRecipient(const Attempt& attempt) const {
  if (!attempt.is_relayed) return attempt.target.id == attempt.leader && HasNewLeader(attempt);
  const Peer* relay = shared_.relays.FindRelay(group_);
  return HasNewLeader(attempt) ||
         ((relay == nullptr || context_.health.GetSuspicion(*relay) < Suspicion::kSilent) &&
          context_.health.GetSuspicion(attempt.target) >= Suspicion::kSilent);
}

bool GroupCaller::CheckSuperseded(const Attempt& attempt, GroupId owner) {
  const TimePoint now = context_.runtime.Now();
  const bool is_stalled = now >= GetStallTime(attempt);
  if (is_stalled && WasRecipientElectedSince(attempt) && !HasNewLeader(attempt) &&
      TryAdmitResend(now)) {
    context_.runtime.HitProbe("client.resent_to_elected_recipient");
    return true;
  }
  if (!HasLostRecipient(attempt)) {
    // An attempt that did not go to the owner's leader may have been forwarded to a failed node.
    const Peer* leader = context_.view.FindLeader(owner);
    const NodeId recipient = attempt.is_relayed ? attempt.leader : attempt.target.id;
    if (!is_stalled || leader == nullptr || leader->id == recipient ||
        leader->address == attempt.target.address || context_.health.NeedsProbe(*leader) ||
        context_.health.IsWrongNode(*leader) || !TryAdmitResend(now)) {
      return false;
    }
  } else if (!HasNewLeader(attempt) && AreRepliesLate() && !is_stalled) {
    return false;  // The relay may have been suspected only because this client is late.
  }
  context_.runtime.HitProbe("client.resent_to_new_leader");
  if (is_stalled && HasNewLeader(attempt)) SuspectDeposedLeader(attempt.leader);
  if (owner != group_) return true;
  ++generation_;
  retry_.failed_peers.clear();
  retry_time_ = {};
  last_error_ = MakeStatus(StatusCode::kNotLeader, "{} did not reply and is not the leader",
                           attempt.target.address);
  return true;
}

// This keeps later requests from using the node as a relay.
void GroupCaller::SuspectDeposedLeader(NodeId leader) {
  for (const Peer& member : context_.view.FindRoute(group_)->members) {
    if (member.id != leader) continue;
    context_.runtime.HitProbe("client.deposed_leader_suspected");
    context_.health.SuspectNode(member, Suspicion::kSilent);
  }
}

}  // namespace rpstore::client
