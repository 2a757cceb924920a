#pragma once

#include "client/context.h"
#include "client/scan/planner.h"
#include "client/scan/stats_collector.h"

namespace rpstore::client {

class WindowState;

// Applies the outcomes of one scan's requests to its coverage: accepts the pieces, and queues again
// whatever was refused, left out, overdue or corrupt, with the history for its next attempt.
class ScanReplyHandler {
 public:
  // `window` is null unless the scan reads only changes.
  ScanReplyHandler(Context& context, ScanCoverage& coverage, ScanStatsCollector& stats,
                   bool has_limit, WindowState* window)
      : context_(context),
        coverage_(coverage),
        stats_(stats),
        has_limit_(has_limit),
        window_(window) {}

  // The pieces and cut keys of a request that was hedged are still used.
  void HandleReply(const PlannedRequest& request, const wire::ScanReply& reply,
                   const Slice& attachment);
  void HandleError(const PlannedRequest& request, const Status& error);
  // Queues the regions of `request`, which waits for `slow_peer`, for another replica.
  void RequeueOverdue(const PlannedRequest& request, const Peer& slow_peer);
  // Queues `segment`, which failed to decode, for another replica, and tells its source.
  void RejectSegment(const ScanSegment& segment, const Status& error);
  ScanCoverage::SegmentList ListUnanswered(const PlannedRequest& request);

  // Not ok if the scan must end without further retries.
  const Status& fatal_error() const { return fatal_error_; }
  const Status& last_error() const { return last_error_; }

 private:
  // Returns the history of `segment` with `forward_count` further forwards.
  FetchHistory CountForwards(const ScanSegment& segment, std::uint32_t forward_count);
  void RequeueRedirected(const PlannedRequest& request, const Peer& next_hop);
  // Returns whether the pieces covered any requested key.
  Result<bool> AcceptPieces(const PlannedRequest& request, const wire::ScanReply& reply,
                            const Slice& attachment);
  void RequeueRefused(const PlannedRequest& request, const wire::ScanReply& reply,
                      bool made_progress);
  // Returns what `reply` has left out. That includes what a hedge of `request` awaits, since the
  // hedge's reply would leave it out too.
  ScanCoverage::SegmentList ListOmitted(const PlannedRequest& request,
                                        const wire::ScanReply& reply);
  void SplitAtCutKeys(const ScanSegment* segment, const wire::ScanReply& reply);
  void RequeueOmitted(const PlannedRequest& request, const wire::ScanReply& reply);
  // All of `failed` continue with `history`, plus this failure. `failed_peer` may be nullptr.
  void RequeueFailed(const ScanCoverage::SegmentList& failed, FetchHistory history,
                     const Peer* failed_peer, const Status& error);
  void FailRequest(const PlannedRequest& request, std::uint32_t forward_count, const Status& error);

  Context& context_;
  ScanCoverage& coverage_;
  ScanStatsCollector& stats_;
  const bool has_limit_;
  WindowState* const window_;
  Status fatal_error_;
  TimePoint next_over_budget_retry_time_;
  Status last_error_;
};

}  // namespace rpstore::client
