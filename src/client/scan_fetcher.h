#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "client/context.h"
#include "client/scan/timeline.h"
#include "client/scan_segments.h"
#include "client/term_check.h"

namespace rpstore::client {

// The network half of a scan: moves segments from queued to received. It cuts them by the image,
// sends one request per node and stripe, hedges slow requests, and queues again whatever a reply
// left out or refused.
class ScanFetcher {
 public:
  // The mean size of recent pieces, which predicts that of a missing segment.
  struct PieceEstimate {
    std::size_t sample_count = 0;
    double raw_bytes = 0;
    double record_count = 0;
  };

  // `on_change` runs after each reply, and must not destroy the fetcher.
  ScanFetcher(Context& context, ScanSegments& segments, ScanTimeline& timeline,
              const ScanOptions& options, Task on_change);

  bool CanPlanRequest() const;
  // Clips the queued `segment` to its first owner and adds it to a request.
  void PlanRequest(ScanSegment& segment);
  // Sends the planned requests. `record_limit` is 0 for none.
  void SendPlannedRequests(std::uint64_t record_limit);
  // Queues the segments of overdue requests again. Their replies are still accepted.
  void HedgeSlowRequests(TimePoint now);
  TimePoint GetNextHedgeTime() const;
  // Queues `segment`, which failed to decode, for another replica, and tells its source.
  void RejectSegment(ScanSegment& segment, const Status& error);

  bool HasPendingRequests() const { return !requests_.empty(); }
  // Counts the intervals of the pending requests, except the first of each.
  std::size_t CountExtraIntervals() const;
  const PieceEstimate& estimate() const { return estimate_; }
  // Not ok if the scan must end without further retries.
  const Status& fatal_error() const { return fatal_error_; }
  const Status& last_error() const { return last_error_; }
  ScanStats GetStats() const;

 private:
  struct Request {
    Peer target;
    std::uint64_t stripe = 0;
    bool is_miss = false;
    Epoch epoch{};
    std::uint32_t hedge_count = 0;
    std::vector<KeyRange> intervals;  // In scan order.
    TimePoint send_time;
    TimePoint hedge_time;
    bool accepts_redirect = false;
    absl::InlinedVector<GroupId, 2> leader_read_groups;  // `target` was chosen as their leader.
    std::shared_ptr<TermCheck> term_check;  // Of those groups, once the request is sent.

    RequestClass GetClass() const {
      return stripe == 0 ? RequestClass::kFirst : RequestClass::kStripe;
    }
    const Peer& GetAwaitedPeer() const;
  };

  bool IsClientEstablished() const;
  bool AllowsLeaderRead() const;
  const Peer& ChooseReplica(const ScanSegment& segment, GroupId group, const Peer* leader) const;
  // Returns the id of a planned request, possibly new, that `segment` can join.
  std::uint64_t SelectRequest(const ScanSegment& segment, const OwnerHint& owner);
  wire::ScanRequest BuildMessage(const Request& request, std::uint64_t record_limit,
                                 Duration timeout) const;
  void SendRequest(std::uint64_t request_id, Request& request, const wire::ScanRequest& message,
                   Duration timeout);
  // Returns the segments that are still missing and were last requested by `request_id`.
  std::vector<ScanSegment*> ListUnanswered(std::uint64_t request_id, const KeyRange& range);
  std::vector<ScanSegment*> ListUnanswered(std::uint64_t request_id, const Request& request);
  Duration GetHedgeDelay(const Request& request, std::uint32_t doubling_count) const;
  TimePoint GetHedgeTime(const Request& request) const;

  void HandleReply(std::uint64_t request_id, const Peer& target,
                   const ScanTimeline::RequestTimes& times, Status status,
                   const wire::ScanReply& reply, const Result<Incoming>& answer);
  void CountForwards(std::uint64_t request_id, const Request& request,
                     const wire::ScanReply& reply);
  void RequeueRedirected(std::uint64_t request_id, const Request& request, const Peer& next_hop);
  // Returns whether the pieces covered any missing key.
  Result<bool> AcceptPieces(const Peer& target, const wire::ScanReply& reply,
                            const Slice& attachment);
  bool AcceptPiece(const std::shared_ptr<const ScanPiece>& piece, const wire::ScanPiece& message);
  void RequeueRefusedPieces(std::uint64_t request_id, const Peer& target,
                            const wire::ScanReply& reply, bool made_progress);
  void RequeueAsStripes(std::uint64_t request_id, const Request& request,
                        const wire::ScanReply& reply);
  void RequeueFailed(const std::vector<ScanSegment*>& failed, const Peer* failed_peer,
                     const Status& error);

  Context& context_;
  ScanSegments& segments_;
  ScanTimeline& timeline_;
  const bool reverse_;
  const bool has_limit_;
  const bool is_point_read_;
  Task on_change_;
  const std::uint64_t rotation_;
  // Invariant: every requested segment has its request here. Hedged requests are removed.
  std::map<std::uint64_t, Request> requests_;
  // The awaited node and the send time of each hedged request that has had no answer.
  std::map<std::uint64_t, std::pair<std::string, TimePoint>> unanswered_hedged_;
  std::uint64_t next_request_id_ = 1;
  std::uint64_t first_planned_id_ = 1;  // Requests from this id on have not been sent.
  std::map<std::pair<std::uint64_t, NodeId>, std::uint64_t> planned_ids_;  // By stripe and target.
  std::uint64_t redirect_count_ = 0;
  std::uint64_t next_stripe_ = 1;
  TimePoint last_reply_time_;
  PieceEstimate estimate_;
  Status fatal_error_;
  Status last_error_;

  ScanStats stats_;
  std::set<GroupId> groups_;
  std::optional<std::string> lowest_covered_key_;
  bool starts_inside_bucket_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
