#pragma once

#include <memory>

#include "client/context.h"
#include "client/scan/planner.h"
#include "client/scan/term_check.h"
#include "client/scan/timeline.h"

namespace rpstore::client {

// One scan request and its term checks. It can outlive its scan, since a late reply still updates
// the client's hints.
class ScanCall : public std::enable_shared_from_this<ScanCall> {
 public:
  // Unless the status is ok, the reply and its attachment must be discarded.
  using Completion = Callback<const ScanCall&, const Status&, const wire::ScanReply&, const Slice&>;

  // `term_check` is null unless the request is a leader read.
  ScanCall(Context& context, PlannedRequest plan, std::shared_ptr<TermCheck> term_check)
      : context_(context), plan_(std::move(plan)), term_check_(std::move(term_check)) {}

  void Send(const wire::ScanRequest& message, Duration timeout, Completion done);

  // Returns the target or, once that has replied, a follower whose term check is pending.
  const Peer& GetAwaitedPeer() const;
  RequestClass GetRequestClass() const {
    return plan_.is_stripe ? RequestClass::kStripe : RequestClass::kFirst;
  }
  TimePoint GetWaitStartTime() const {
    return context_.reads.hedge_policy.GetWaitStartTime(times_.send_time);
  }
  // Returns whether the target has replied, and both followers of a group are silent. No replica
  // can then pass a barrier.
  bool AwaitsBothFollowers() const;
  // The suspicion lasts until that peer answers.
  void SuspectAwaitedPeer();
  // See ReplicaSelector::RecordOverdueRequest.
  void MarkOverdue();
  // Its reply then counts as a duplicate.
  void MarkHedgedEarly() { is_hedged_early_ = true; }
  const PlannedRequest& plan() const { return plan_; }
  const ScanTimeline::RequestTimes& times() const { return times_; }
  bool is_answered() const { return is_answered_; }

 private:
  void HandleAnswer(const Result<Incoming>& answer, Completion done);
  void RecordReply(const Incoming& answer, const wire::ScanReply& reply);

  Context& context_;
  const PlannedRequest plan_;
  std::shared_ptr<TermCheck> term_check_;   // Until the reply.
  std::weak_ptr<TermCheck> awaited_check_;  // After the reply. The check then owns this call.
  ScanTimeline::RequestTimes times_;
  std::shared_ptr<void> overdue_token_;
  bool is_answered_ = false;
  bool is_hedged_early_ = false;
  bool was_overdue_ = false;
};

}  // namespace rpstore::client
