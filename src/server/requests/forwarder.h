#pragma once

#include <memory>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/locator.h"
#include "node_context/node_context.h"
#include "server/requests/silence_detector.h"

namespace rpstore {

// A client's request on its way to the owner, with the reply under construction.
class ForwardedRequest {
 public:
  // `start` is the time from which the request's timeout counts. See GetStartTime.
  ForwardedRequest(RoutingTarget routing_target, ReplyToken token, TimePoint start)
      : target(std::move(routing_target)), reply_token(token), start_time(start) {}
  virtual ~ForwardedRequest() = default;

  virtual MessageType type() const = 0;
  virtual const MessageBody& request() const = 0;
  virtual wire::RequestHeader& request_header() = 0;
  virtual MessageBody& reply() = 0;
  virtual wire::ReplyHeader& reply_header() = 0;
  // Makes the reply report `status` for the whole request.
  virtual void SetFailure(const Status& status) = 0;
  // Returns whether the reply says that the request reached no owner.
  virtual bool IsMisdirected() const = 0;
  // Makes the reply refer the client to `next_hop`, if the request allows that.
  virtual bool TryRedirect(const Peer& /*next_hop*/) { return false; }
  // Returns false, and makes the reply a refusal, if this node has no memory to pass it on.
  virtual bool AdmitAttachment(std::size_t /*size_bytes*/) { return true; }
  // Runs just before the reply is sent.
  virtual void FinishReply() {}

  RoutingTarget target;
  ReplyToken reply_token;
  TimePoint start_time;
  bool is_local = false;  // This node's own look-up, which no client repeats.

 private:
  friend class Forwarder;

  std::vector<NodeId> unreachable_nodes_;  // Peers whose calls have failed.
  std::vector<NodeId> overdue_holders_;    // Their replies are still accepted.
  std::unique_ptr<Timer> hedge_timer_;
  bool awaits_holders_ = false;  // All are overdue, but not known to be silent.
  bool is_answered_ = false;
};

template <MessageType kType, typename Request, typename Reply>
class TypedForwardedRequest : public ForwardedRequest {
 public:
  TypedForwardedRequest(Request request, RoutingTarget routing_target, ReplyToken token,
                        TimePoint start)
      : ForwardedRequest(std::move(routing_target), token, start), request_(std::move(request)) {}

  MessageType type() const override { return kType; }
  const Request& request() const override { return request_; }
  wire::RequestHeader& request_header() override { return *request_.mutable_header(); }
  Reply& reply() override { return reply_; }
  const Reply& reply() const { return reply_; }
  wire::ReplyHeader& reply_header() override { return *reply_.mutable_header(); }

 private:
  Request request_;
  Reply reply_;
};

// Returns how long a node may work on a request with `header`.
Duration GetRequestTimeout(const wire::RequestHeader& header);
// Returns the time from which the timeout of the write `incoming` counts, on this node's clock.
// Each node passes the age of a write on, and the leader refuses one that its caller may have given
// up.
TimePoint GetStartTime(const Incoming& incoming, std::uint32_t waited_ms);
// Likewise for a read or a look-up, which may be executed late, but must not be dropped early.
TimePoint GetReadStartTime(const Incoming& incoming, const wire::RequestHeader& header);
// The inverse: returns the `waited_ms` for the next node.
std::uint32_t ComputeWaitedMs(TimePoint start_time, TimePoint now);

// Returns whether `replica` has heard from a leader within about one heartbeat interval.
bool IsLeaderActive(const Replica& replica);

// Passes misdirected requests one hop toward their owner, and relays the replies with an IAM.
// A request whose timeout has passed goes no further.
class Forwarder {
 public:
  static constexpr std::uint32_t kMaxForwards = 4;

  Forwarder(const NodeContext& context, Locator& locator);

  void ForwardToOwner(const std::shared_ptr<ForwardedRequest>& request);
  // For a request whose owner is the local `group`, led by another node.
  void ForwardToLeader(const std::shared_ptr<ForwardedRequest>& request, BucketGroup& group);

 private:
  // Returns the candidate most likely to answer promptly; `preferred` wins a tie.
  const Peer* SelectPeer(const std::vector<Peer>& candidates, NodeId preferred,
                         const wire::RequestHeader& header);
  // Returns true, and answers `request`, if no time remains for another hop.
  bool RefuseIfExpired(ForwardedRequest& request, const NextHop& hop);
  // A substitute is asked if the header lists all holders of the page as unresponsive. Unless they
  // are silent, this unlists one that `request` has not tried, or returns false if there is none.
  bool PreventNeedlessSubstitute(ForwardedRequest& request);
  void TakeHop(const std::shared_ptr<ForwardedRequest>& request, NextHop hop);
  void SendToPeer(const std::shared_ptr<ForwardedRequest>& request, const Peer& peer, NextHop hop);
  Duration GetHedgeDelay(const ForwardedRequest& request) const;
  // Also asks another holder if `holder` has not replied within the hedge delay.
  void ScheduleHedge(const std::shared_ptr<ForwardedRequest>& request, NodeId holder,
                     Duration waited_time);
  void OnPeerResult(const std::shared_ptr<ForwardedRequest>& request, NodeId peer,
                    const NextHop& hop, const Result<Incoming>& result);
  void SendFailure(ForwardedRequest& request, const NextHop& hop, const Status& status);
  void SendReply(ForwardedRequest& request, const NextHop& hop, const Slice& attachment);

  const NodeContext& context_;
  Locator& locator_;
  prometheus::Counter& forwards_;
  SilenceDetector silence_detector_{context_};
  std::size_t pending_count_ = 0;
  // For each peer, the time of the first forward since its last reply.
  absl::flat_hash_map<NodeId, TimePoint> unanswered_since_;
};

}  // namespace rpstore
