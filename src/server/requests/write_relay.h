#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "node_context/node_context.h"
#include "server/requests/relay.pb.h"
#include "server/requests/shared_lookups.h"

namespace rpstore {

// Combines many clients' write requests for a hot group into one message to its leader. It stores
// and decides nothing: every result comes from the leader.
//
// A batch leaves when the previous one is answered, so batches grow when the leader slows down.
// Open-loop requests also wait for the end of the interval that the leader has set. While
// the leader is silent, the relay looks for a new one on behalf of all its clients.
class WriteRelay {
 public:
  // Receives the requests that the addressed leader certainly has not executed.
  using DeclineHandler = std::function<void(const Incoming&)>;

  WriteRelay(const NodeContext& context, SharedLookups& lookups, DeclineHandler on_declined);

  // Returns false, and does nothing, if the leader is unknown or too many requests are pending.
  [[nodiscard]] bool EnqueueRequest(const Incoming& incoming, const wire::WriteRequest& request);

 private:
  struct PendingRequest {
    Incoming incoming;
    std::string key;  // Of the first mutation.
    // Of the client's entry for `key`. Unset if the owner of `key` is not that of the request.
    std::optional<Epoch> epoch;
    int mutation_count = 0;
    bool is_closed_loop = false;
    TimePoint enqueue_time;
    TimePoint start_time;  // See GetStartTime.
    TimePoint send_time;   // Set only for the first request of a sent batch.
  };
  using Batch = std::vector<PendingRequest>;
  using Destination = std::pair<GroupId, NodeId>;
  struct Queue {
    Peer leader;
    std::string key;  // Of a recent request.
    Batch requests;
    std::map<std::uint64_t, Batch> sent_batches;  // Those that await their reply.
    TimePoint last_send_time;
    Duration batch_interval{};
    std::size_t max_batch_bytes = std::size_t{16} << 10;  // Until the leader has answered.
    std::unique_ptr<Timer> send_timer;
    std::unique_ptr<Timer> lookup_timer;
  };

  // Refuses `request` with an IAM if `image_` has a newer owner of its key than `group`.
  bool TryRefuseMovedRequest(GroupId group, const PendingRequest& request);
  // Adds the IAMs of `replies_` to `image_`, and refuses the requests in `queue` that they outdate.
  void ApplyAdjustments(GroupId group, Queue& queue);
  void ScheduleBatch(const Destination& destination, Duration delay);
  void SendBatch(const Destination& destination);
  static Batch TakeBatch(Queue& queue);
  void RefuseDelayedRequests(Queue& queue);
  // Returns whether gossip or another client names a different leader for the group.
  bool KnowsOtherLeader(const Destination& destination) const;
  void RecordBatchLatency(Duration latency);
  // Returns how long a leader may be silent before this node looks for another.
  Duration GetMaxLeaderSilence() const;
  void ScheduleLookup(const Destination& destination, Duration delay);
  void LookUpLeader(const Destination& destination);
  // Ends all requests for `destination`, and names its successor in `header`.
  void AbandonQueue(const Destination& destination, const wire::ReplyHeader& header);
  // Ends all requests for `destination`, whose leader this node cannot reach.
  void RefuseCutOffQueue(const Destination& destination);
  void ReplyWithUnknownOutcome(const PendingRequest& request, std::string_view cause,
                               const wire::ReplyHeader& header);
  void FinishBatch(const Destination& destination, std::uint64_t batch_id,
                   const Result<Incoming>& result);
  bool IsBusierThanPeers(std::uint32_t busy_percent);
  // `is_answered` says that `replies_` holds the replies to `batch`.
  void ReplyToClients(const Batch& batch, const Result<Incoming>& result, bool is_answered);

  const NodeContext& context_;
  SharedLookups& lookups_;
  DeclineHandler on_declined_;
  prometheus::Counter& relayed_requests_;
  prometheus::Counter& relayed_batches_;
  std::map<Destination, Queue> queues_;  // Erased once idle for their batch interval.
  // From the leaders' replies. A handoff thus costs its source one miss per relay, not per client.
  Image image_{/*max_entries=*/1024};
  std::size_t pending_count_ = 0;
  std::uint64_t last_batch_id_ = 0;
  Duration mean_batch_latency_{};  // Over all leaders.
  TimePoint last_reply_time_;
  std::uint32_t busy_threshold_percent_ = 0;
  TimePoint busy_threshold_time_;  // When it was computed.
  wire::RelayedWrites message_;    // Reused, as is `replies_`, to avoid allocations.
  wire::RelayedReplies replies_;
};

}  // namespace rpstore
