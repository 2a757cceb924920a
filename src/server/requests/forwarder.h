#pragma once

#include <memory>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/locator.h"
#include "node_context/node_context.h"

namespace rpstore {

// A client's request on its way to the owner, with the reply under construction.
class ForwardedRequest {
 public:
  ForwardedRequest(RoutingTarget routing_target, ReplyToken token)
      : target(std::move(routing_target)), reply_token(token) {}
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
  std::optional<TimePoint> start_time;    // Of a write; see GetStartTime.
  std::vector<NodeId> unreachable_nodes;  // Peers that this node has tried without success.
  bool skip_silent_holder = false;        // The pending forward has the short page holder timeout.
};

template <MessageType kType, typename Request, typename Reply>
class TypedForwardedRequest : public ForwardedRequest {
 public:
  TypedForwardedRequest(Request request, RoutingTarget routing_target, ReplyToken token)
      : ForwardedRequest(std::move(routing_target), token), request_(std::move(request)) {}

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
// The inverse: returns the `waited_ms` for the next node.
std::uint32_t ComputeWaitedMs(TimePoint start_time, TimePoint now);

// Returns whether `replica` has heard from a leader within about one heartbeat interval.
bool IsLeaderActive(const Replica& replica);

// Passes misdirected requests one hop toward their owner, and relays the replies with an IAM.
class Forwarder {
 public:
  static constexpr std::uint32_t kMaxForwards = 4;

  Forwarder(const NodeContext& context, Locator& locator);

  void ForwardToOwner(std::unique_ptr<ForwardedRequest> request);
  // For a request whose owner is the local `group`, led by another node.
  void ForwardToLeader(std::unique_ptr<ForwardedRequest> request, BucketGroup& group);

 private:
  // Returns the candidate most likely to answer promptly; `preferred` wins a tie.
  const Peer* SelectPeer(const std::vector<Peer>& candidates, NodeId preferred,
                         const wire::RequestHeader& header);
  void TakeHop(std::unique_ptr<ForwardedRequest> request, NextHop hop);
  void SendToPeer(std::unique_ptr<ForwardedRequest> request, const Peer& peer, NextHop hop);
  void OnPeerResult(std::unique_ptr<ForwardedRequest> request, NodeId peer, const NextHop& hop,
                    const Result<Incoming>& result);
  void SendFailure(ForwardedRequest& request, const NextHop& hop, const Status& status);
  void SendReply(ForwardedRequest& request, const NextHop& hop, const Slice& attachment);

  const NodeContext& context_;
  Locator& locator_;
  prometheus::Counter& forwards_;
  std::size_t pending_count_ = 0;
  // For each peer, the time of the first forward since its last reply.
  absl::flat_hash_map<NodeId, TimePoint> unanswered_since_;
};

}  // namespace rpstore
