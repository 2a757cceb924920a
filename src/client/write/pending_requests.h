#pragma once

#include <list>

#include "client/write/write_dispatcher.h"

namespace rpstore::client {

// The write requests to one group that await their replies.
//
// An attempt has a long timeout, since resending to a leader that is only slow adds to its load.
// Failover is prompt all the same: a stalled attempt is resent as soon as a look-up finds a new
// leader or a failed relay.
class PendingRequests {
 public:
  using Parts = absl::InlinedVector<WritePart, 1>;

  // `on_answer` runs after each reply or failure.
  PendingRequests(Context& context, SharedWriteState& shared, WriteDispatcher& dispatcher,
                  GroupCaller& caller, Task on_answer);

  // The first of `parts` expires first, and `owner` is that of its first key. A request without a
  // `slot` spends a credit of the reachable leader.
  void SendRequest(Parts parts, const OwnerHint& owner, RequestSlots::Slot slot, TimePoint now);
  // Fails the parts whose deadline has passed, and returns those of expired and superseded attempts
  // to the dispatcher.
  void ReviewRequests(TimePoint now);
  // Returns when the next part or attempt expires.
  TimePoint GetNextExpiryTime() const;

  // Abandoned requests do not count, except in IsIdle.
  std::size_t size() const { return requests_.size(); }
  bool IsIdle() const { return requests_.empty() && abandoned_requests_.empty(); }
  // These two require size() > 0.
  const GroupCaller::Attempt& GetOldestAttempt() const { return requests_.front().attempt; }
  const std::string& GetOldestKey() const;
  // Returns whether TCP is repairing a lost packet of `attempt`. A look-up or a resend would then
  // only add to the losses.
  bool IsAwaitingRetransmission(const GroupCaller::Attempt& attempt, TimePoint now) const;
  // The end of the latest `retry_after`.
  TimePoint paced_until() const { return paced_until_; }
  bool is_paced() const { return is_paced_; }
  // Returns whether the latest answer was a prompt success that a follower had forwarded.
  bool is_forwarding_prompt() const { return is_forwarding_prompt_; }

 private:
  struct Request {
    // By deadline. The request outlasts them, since its recipient may still process it.
    Parts parts;
    OwnerHint owner;
    GroupCaller::Attempt attempt;
    RequestSlots::Slot slot;
    TimePoint transfer_check_time;  // TimePoint::max() once its connection was seen idle.
    std::uint64_t clock_id = 0;     // Of its deadline.
    int mutation_count = 0;
    int wire_mutation_count = 0;             // Lower if the request has blocks.
    std::size_t expired_mutation_count = 0;  // They precede those of `parts` in the request.
    std::string expired_key;
    bool has_small_calls = false;
    bool is_abandoned = false;
    // Of an abandoned request: the calls whose mutations were all in it.
    std::vector<std::weak_ptr<WriteBatch>> whole_batches;
    // Of an abandoned request: WriteHistory::doubtful_attempt_count of each of its parts.
    std::vector<std::shared_ptr<std::size_t>> doubtful_attempt_counts;
  };
  using RequestList = std::list<Request>;

  GroupId FindCurrentOwner(const Request& request) const;
  void ExpireParts(Request& request, TimePoint now);
  // Restarts the attempt's timeout while the request or its reply may still be on the link.
  void CheckTransfer(Request& request, TimePoint now);
  void AbandonRequest(RequestList::iterator request);
  void ApplyLateReply(const Request& request, const wire::WriteReply& reply);
  void HandleAnswer(RequestList::iterator position, const Result<Incoming>& answer);
  // If the call failed, `reply` gets its error for each mutation.
  void ParseAnswer(const Request& request, const Result<Incoming>& answer, wire::WriteReply& reply);
  // Must run inside the callback of the reply.
  void RecordDelivery(const GroupCaller::Attempt& attempt);
  void ResendWithNewSample(Request& request, const wire::WriteReply& reply);
  void RecordResult(const Request& request, const wire::WriteReply& reply);

  Context& context_;
  SharedWriteState& shared_;
  WriteDispatcher& dispatcher_;
  GroupCaller& caller_;
  Task on_answer_;
  RequestList requests_;  // By send time.
  // A late reply still shows how slow the node is, and may precede that of the resend.
  RequestList abandoned_requests_;
  TimePoint paced_until_;
  bool is_paced_ = false;  // The latest reply had a `retry_after`.
  bool is_forwarding_prompt_ = false;
};

}  // namespace rpstore::client
