#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/context.h"
#include "client/rpc/latency_estimator.h"
#include "client/rpc/leader_resolver.h"
#include "client/rpc/relay_table.h"
#include "client/rpc/request_slots.h"
#include "protocol/round_trip_estimator.h"

namespace rpstore::client {

// What the GroupCallers of one client share.
struct SharedCallerState {
  // Followers wait about 300 ms for a silent leader, so an earlier look-up would learn nothing.
  static constexpr Duration kMinStallThreshold = std::chrono::milliseconds(250);

  SharedCallerState(Context& context, RequestSlots& slots)
      : slots(slots), leaders(context), relays(context) {}

  // Call when a timer has fired `delay` late.
  void RecordOwnDelay(TimePoint now, Duration delay);

  RequestSlots& slots;
  LeaderResolver leaders;
  RelayTable relays;
  // One for all groups: a client has too few requests per group to notice that all are slow.
  LatencyEstimator latency{kMinStallThreshold, kMinStallThreshold};
  // A node that paces its clients is slow rather than silent, and their look-ups would starve it.
  // The stall threshold therefore grows by twice this much.
  Duration recent_retry_after{};
  TimePoint slow_until;  // The two estimates above apply until then.
  // From the writes' latencies, divided by their round trips. It follows a change sooner than
  // `latency`, and applies to paths of any length.
  RoundTripEstimator round_trips;
  Duration own_delay{};  // The recent maximum, which applies until `own_delay_until`.
  TimePoint own_delay_until;
  TimePoint next_late_sample_time;
  TimePoint next_free_resend_time;
  TimePoint last_prompt_send_time;  // Of the last request that succeeded without stalling.
  // The member that forwarded a group's last success, if one did. The other follower may be cut off
  // from the leader too.
  absl::flat_hash_map<GroupId, Peer> forwarders;
  // The time of each recipient's latest success, in any group. Recorded only until `slow_until`.
  absl::flat_hash_map<NodeId, TimePoint> success_times;
};

// Gets requests to the leader of one group: chooses each one's recipient, backs off after
// failures, and finds out whether a silent recipient has been replaced. The state belongs to the
// group, so a client probes a failing group at the same rate however many requests wait for it.
// With group zero, any node is asked to forward.
class GroupCaller {
 public:
  struct Attempt {
    Peer target;
    NodeId leader{};  // According to the view at `send_time`.
    Term term{};      // Likewise.
    bool is_relayed = false;
    bool awaits_handshake = false;
    int round_trip_count = 0;  // In sequence, including those that open connections.
    TimePoint send_time;
    Duration timeout{};
    std::uint64_t generation = 0;  // The failures of concurrent attempts count as one.
  };

  GroupCaller(Context& context, SharedCallerState& shared, GroupId group)
      : context_(context), shared_(shared), group_(group) {}

  // Returns nullptr if the leader is unknown or has just failed.
  const Peer* FindReachableLeader() const;
  bool HasNewLeader(const Attempt& attempt) const;
  // A request that `is_direct` is not relayed. With group zero, the nodes in `miss_failures`, which
  // are those of the request's first key, are avoided.
  Attempt PlanAttempt(bool is_direct, TimePoint now, const RetryState& miss_failures = {});
  // Returns the target of an attempt that goes neither to the leader nor to a relay.
  const Peer& ChooseMember(const RetryState& miss_failures) const;

  // Call for every reply, even to an abandoned attempt.
  void RecordLatency(const Attempt& attempt, Duration retry_after);
  void RecordSuccess(const Attempt& attempt);
  // `retry_after` replaces the backoff unless it is zero.
  void RecordFailure(const Attempt& attempt, Status error, Duration retry_after = {});
  // No attempt should start before this time.
  TimePoint retry_time() const { return retry_time_; }
  // Ok unless the latest attempt failed.
  const Status& last_error() const { return last_error_; }

  // Returns whether every attempt since `time` has failed, and not for overload.
  bool IsFailingSince(TimePoint time) const {
    return retry_.failure_count > 0 && retry_.first_failure_time <= time &&
           last_error_.code() != StatusCode::kOverloaded;
  }

  // Returns whether this is group zero, and an attempt has recently failed because of its key.
  bool HasUnavailableKeys(TimePoint now) const { return now < unavailable_keys_until_; }

  // Returns the time within which nearly all replies arrive.
  Duration GetStallThreshold() const;
  // Also allows for the delays of this client's own thread and link.
  Duration GetExpectedLatency() const;
  Duration GetAttemptTimeout() const;
  TimePoint GetStallTime(const Attempt& attempt) const;
  // Returns the time of the first look-up for an unanswered `attempt`.
  TimePoint GetFirstLookupTime(const Attempt& attempt) const;
  // Returns whether `attempt` has timed out. Its timeout is extended while no resend is admitted.
  bool CheckTimeout(Attempt& attempt, TimePoint now);
  // For a stalled `attempt`: asks who owns `key` and leads the group, if a look-up is due. Returns
  // whether it did; `done` then runs once the answer is in the view.
  bool TryStartLookup(const Attempt& attempt, const std::string& key, Task done);
  TimePoint next_lookup_time() const { return next_lookup_time_; }
  // Returns whether `attempt`, whose key `owner` now has, should be resent without its reply.
  bool CheckSuperseded(const Attempt& attempt, GroupId owner);

 private:
  // For a request whose recipient may only be slow. Beyond one per attempt timeout, the retry
  // budget must pay.
  bool TryAdmitResend(TimePoint now);
  // Returns the round-trip time if it is too long for the fixed delays, and otherwise zero.
  Duration GetSlowRoundTrip() const;
  // Returns the time within which a reply that takes `round_trip_count` round trips should arrive.
  Duration EstimateMaxLatency(int round_trip_count) const;
  // Returns whether most replies are late, so that a stall says little about its recipient.
  bool AreRepliesLate() const;
  // Returns whether `attempt` has reached a working recipient, so that a resend would only queue
  // behind it.
  bool IsQueuedAtRecipient(const Attempt& attempt, TimePoint now) const;
  // Returns whether the recipient of the stalled `attempt` keeps completing other writes. It then
  // reports a new leader by itself, and a look-up would only add to its queue.
  bool IsRecipientProgressing(const Attempt& attempt, TimePoint now) const;
  void RecordForwarder(const Attempt& attempt);
  const Peer* ChooseRelay();
  bool WasRecipientElectedSince(const Attempt& attempt) const;
  bool HasLostRecipient(const Attempt& attempt) const;
  void SuspectDeposedLeader(NodeId leader);
  Duration AdjustRelayedBackoff(const Attempt& attempt, Duration delay);
  void UpdateRelay(const std::string& key, const LeaderResolver::GroupAnswer& answer);

  Context& context_;
  SharedCallerState& shared_;
  const GroupId group_;
  std::uint64_t generation_ = 0;
  TimePoint retry_time_;
  TimePoint next_lookup_time_;
  TimePoint unavailable_keys_until_;
  // The last recipient that a look-up has shown to be working, and when.
  NodeId working_recipient_{};
  TimePoint working_recipient_time_;
  // A success resets the rest.
  RetryState retry_;
  Status last_error_;
  std::uint32_t timeout_count_ = 0;
  Duration relay_change_delay_{};  // From the first failure to the next change of relays.
};

}  // namespace rpstore::client
