#pragma once

#include <optional>
#include <utility>

#include "base/error.h"
#include "controller/controller.pb.h"
#include "node_context/node_context.h"
#include "placement/balance.h"

namespace rpstore {

// The node's layers, and the cluster-wide figures that the parts of Controller share. The figures
// are cached, because computing them takes time linear in the size of the cluster.
class ControllerContext : public NodeContext {
 public:
  // Allows for a first packet that takes seconds to reach an idle peer.
  static constexpr Duration kCallTimeout = std::chrono::seconds(5);

  explicit ControllerContext(const NodeContext& context);

  NodeId GetSelfId() const { return membership.self().peer.id; }
  // Valid until control returns to the loop.
  const placement::Topology& GetTopology();
  const placement::ClusterMeans& GetMeans();
  // Returns this node's current load, with only the rates and busy_percent set.
  NodeLoad MeasureRates() const;
  // Returns nullptr unless this node leads `group`.
  BucketGroup* FindLedGroup(GroupId group) const;

  // Whether the last load sample of `node` says that it has no membership lease.
  bool LacksLease(NodeId node) const;
  bool IsDraining(NodeId node) const { return membership.GetNodeMode(node) == NodeMode::kDraining; }

  // Counts a transfer of a leadership that this node starts.
  void CountTransfer(std::string_view reason) const;

  // Makes a call whose reply has no content.
  void CallForStatus(const Peer& peer, MessageType type, const MessageBody& request,
                     Callback<Status> done);
  void ReplyWithStatus(ReplyToken token, const Status& status) const;

  // Passes each well-formed message of `type` to `handler`, with the Incoming that carried it.
  template <typename Request, typename Handler>
  void SetHandler(MessageType type, Handler handler) {
    transport.SetHandler(type, guard_.Wrap([this, handler](const Incoming& incoming) {
      Request request;
      if (incoming.ParseBody(request)) return handler(request, incoming);
      ReplyWithStatus(incoming.reply_token, MakeStatus(StatusCode::kInvalidArgument, "malformed {}",
                                                       request.GetTypeName()));
    }));
  }

  // Disables `function` once this context, and with it every part of Controller, is destroyed.
  template <typename Function>
  auto Guard(Function function) const {
    return guard_.Wrap(std::move(function));
  }

  // When congestion last made this node transfer a leadership.
  std::optional<TimePoint> leadership_shed_time;

 private:
  std::optional<placement::Topology> topology_;
  placement::ClusterMeans means_;
  TimePoint means_expiry_time_;
  CallbackGuard guard_;
};

}  // namespace rpstore
