#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/scan/reply_handler.h"
#include "client/scan/scan_call.h"

namespace rpstore::client {

// A request that a scan waits for.
struct PendingRequest {
  std::shared_ptr<ScanCall> call;
  ReadBudget::Reservation reservation;
  std::size_t max_bytes = 0;  // Of the message.
  // Only for a stream.
  TransferWindow::Reservation transfer;
  std::shared_ptr<char> stream_token;

  // Owned by ScanHedger. No hedge of that kind is due earlier, unless another request ends.
  TimePoint early_hedge_time = TimePoint::max();
  TimePoint late_hedge_time;
  bool may_hedge_early = false;
  bool was_hedge_refused = false;
};

// Decides which requests of one scan are overdue, and queues their segments for another replica.
// Their replies are still accepted. See docs/internals/scans.md.
class ScanHedger {
 public:
  // `timeout` is that of the scan.
  ScanHedger(Context& context, const RequestPlanner& planner, ScanReplyHandler& replies,
             ScanStatsCollector& stats, Duration timeout, bool has_node_filter)
      : context_(context),
        policy_(context.reads.hedge_policy),
        planner_(planner),
        replies_(replies),
        stats_(stats),
        timeout_(timeout),
        has_node_filter_(has_node_filter) {}

  // Call it once `request` is sent.
  void ScheduleHedges(PendingRequest& request) const;
  // Returns when to call TryAbandonRequest next, at the latest.
  TimePoint GetCheckTime(const PendingRequest& request) const;
  // Returns true if the scan no longer waits for `request`. Unless `has_exact_capacity`, the
  // planner has yet to see an earlier hedge of a stripe. `deadline` is the scan's.
  bool TryAbandonRequest(PendingRequest& request, TimePoint now, TimePoint deadline,
                         bool has_exact_capacity);

  // Returns the share of the link that the hedged `call` had, if any.
  TransferWindow::Reservation TakeTransfer(const ScanCall& call);
  // Call it when the scan has succeeded.
  void RefundUsefulHedges();
  // Updates stats.slowest_node with the hedged requests that have had no answer.
  void RecordSilentNodes(ScanStats& stats) const;

 private:
  struct HedgedCall {
    std::shared_ptr<ScanCall> call;
    std::string awaited_address;
    TransferWindow::Reservation transfer;  // Its reply may still be on the link.
    bool is_early = false;
  };

  Duration GetLateDelay(const PendingRequest& request, std::uint32_t doubling_count) const;
  TimePoint GetLateHedgeTime(const PendingRequest& request) const;
  // Returns TimePoint::max() if no replica could take `request` now.
  TimePoint ComputeEarlyHedgeTime(const PendingRequest& request) const;
  bool TryEarlyHedge(PendingRequest& request);
  bool TryLateHedge(PendingRequest& request, TimePoint now, TimePoint deadline);
  // Returns until when the overdue `request` should wait for a transfer that a duplicate would only
  // slow down, or `now`.
  TimePoint FindTransferWaitEnd(const PendingRequest& request, TimePoint now, TimePoint deadline);
  // Returns when the overdue `request` is retried if it cannot be hedged.
  TimePoint GetFailureTime(const PendingRequest& request) const;
  void HedgeRequest(PendingRequest& request, bool is_early);
  void CountRefusal(PendingRequest& request);

  Context& context_;
  HedgePolicy& policy_;
  const RequestPlanner& planner_;
  ScanReplyHandler& replies_;
  ScanStatsCollector& stats_;
  const Duration timeout_;
  const bool has_node_filter_;
  std::vector<HedgedCall> hedged_calls_;
};

}  // namespace rpstore::client
