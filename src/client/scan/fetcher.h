#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/time_filter.h"
#include "client/scan/hedger.h"

namespace rpstore::client {

// The pending requests of one scan: sends each round within the client's read budget, hedges the
// slow requests, and passes the outcomes to a ScanReplyHandler.
class ScanFetcher {
 public:
  struct Options {
    bool has_limit = false;
    bool is_point_read = false;
    bool is_stream = false;
    Duration timeout{};
    std::string encoded_query;
    const WindowState* window = nullptr;  // Set if the scan reads only changes.
    bool is_query_revised = false;        // See ScanRequest.revised_query.
    std::optional<TimeFilter> time_filter;

    // Whether nodes examine blocks that they do not send.
    bool HasNodeFilter() const { return !encoded_query.empty() || time_filter; }
  };

  // `on_change` runs after each reply, and must not destroy the fetcher.
  ScanFetcher(Context& context, ScanCoverage& coverage, ScanReplyHandler& replies,
              ScanStatsCollector& stats, Options options, Task on_change);

  // Adds the queued `segment`, or its first part, to the current round, unless it has to wait for
  // the budget or for other requests. `deadline` is the scan's.
  void PlanSegment(const ScanSegment& segment, TimePoint deadline);
  // Ends the round. `record_limit` is 0 for none. Returns false if segments wait for budget().
  bool SendRound(std::uint64_t record_limit, TimePoint deadline);
  // Queues the segments of overdue requests again. Their replies are still accepted.
  void HedgeSlowRequests(TimePoint now, TimePoint deadline);
  TimePoint GetNextHedgeTime() const;
  // Ignores all replies to earlier requests. Requires that none was for a stripe.
  void CancelRequests();
  // Call it when the scan has succeeded.
  void RecordSuccess();

  ReadBudget& budget() const { return *budget_; }
  // Whether the scan has sent a request on its current budget.
  bool has_used_budget() const { return has_used_budget_; }
  bool HasPendingRequests() const { return !requests_.empty(); }
  // Includes those of the current round.
  std::size_t CountRequests() const { return requests_.size() + planner_.planned_count(); }
  // Updates stats.slowest_node with the requests that have had no answer.
  void RecordSilentNodes(ScanStats& stats) const;

 private:
  bool IsLarge() const { return budget_ == &context_.reads.large_scan_budget; }
  void SwitchToLargeBudget();
  // Returns whether the current round may get a further request.
  bool HasRoomForRequest(bool is_stripe) const;
  // Whether the request needs no share of the client's link, which empty replies cannot measure.
  bool ExpectsEmptyReply(bool is_stripe) const;
  wire::ScanRequest BuildMessage(const PlannedRequest& plan, std::uint64_t record_limit,
                                 std::size_t max_bytes, bool asks_for_stripes) const;
  void LimitToLinkShare(wire::ScanRequest& message) const;
  void LimitForwardedReply(const PlannedRequest& plan, wire::ScanRequest& message);
  // Adds the claims to `message`. Returns null unless `plan` has a leader read.
  std::shared_ptr<TermCheck> PrepareTermCheck(const PlannedRequest& plan,
                                              wire::ScanRequest& message,
                                              absl::flat_hash_set<NodeId>& recipients);
  void SendRequest(PlannedRequest plan, wire::ScanRequest message,
                   absl::flat_hash_set<NodeId>& recipients);
  void HandleOutcome(const ScanCall& call, const Status& status, const wire::ScanReply& reply,
                     const Slice& attachment);

  Context& context_;
  ScanCoverage& coverage_;
  ScanReplyHandler& replies_;
  ScanStatsCollector& stats_;
  const Options options_;
  const bool is_client_established_;
  const bool is_long_list_;  // Of ranges, such as routes.
  Task on_change_;
  RequestPlanner planner_;
  ScanHedger hedger_{context_, planner_,         replies_,
                     stats_,   options_.timeout, options_.HasNodeFilter()};
  ReadBudget* budget_;
  bool has_used_budget_ = false;
  bool is_round_over_budget_ = false;
  std::size_t forwarded_miss_count_ = 0;
  std::size_t recent_reply_bytes_ = 0;  // A moving average of the attachments.
  // Invariant: between rounds, every requested segment has its request here.
  std::map<std::uint64_t, PendingRequest> requests_;
  CallbackGuard reply_guard_;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
