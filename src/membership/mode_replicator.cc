#include "membership/mode_replicator.h"

#include <memory>
#include <utility>

namespace rpstore {
namespace {

constexpr Duration kSaveTimeout = std::chrono::seconds(3);

}  // namespace

ModeReplicator::ModeReplicator(Transport& transport, ClusterView& view,
                               Callback<Callback<Status>> save_view)
    : transport_(transport), view_(view), save_view_(std::move(save_view)) {
  transport_.SetHandler(MessageType::kSaveNodeModes,
                        [this](const Incoming& incoming) { HandleRequest(incoming); });
}

ModeReplicator::~ModeReplicator() { transport_.SetHandler(MessageType::kSaveNodeModes, nullptr); }

void ModeReplicator::ReplicateModes(const std::set<NodeId>& nodes,
                                    const std::set<NodeId>& recipients,
                                    Callback<const std::set<HostId>&> done) {
  struct Replication {
    Callback<const std::set<HostId>&> done;
    std::set<HostId> saving_hosts;
    std::size_t open_count = 1;  // The pending calls, and this function.

    void CountDown() {
      if (--open_count == 0) done(saving_hosts);
    }
  };
  const auto replication = std::make_shared<Replication>(Replication{std::move(done)});
  wire::GossipMessage request;
  for (const NodeId node : nodes) view_.AddModeEntry(node, request);
  view_.AddRecentRetirements(request);
  view_.AddNodeEntry(view_.self().peer.id, request);  // For its LeaseQuorum.
  for (const auto& [id, node] : view_.nodes()) {
    if (!recipients.contains(id)) continue;
    ++replication->open_count;
    auto handle_reply = [this, replication, host = node.host](const Result<Incoming>& incoming) {
      if (wire::GossipMessage reply; incoming && incoming->ParseBody(reply)) {
        view_.MergeMessage(reply, incoming->sender);
        replication->saving_hosts.insert(host);
      }
      replication->CountDown();
    };
    transport_.Call(node.peer, MessageType::kSaveNodeModes, request, {}, kSaveTimeout,
                    guard_.Wrap(std::move(handle_reply)));
  }
  replication->CountDown();
}

void ModeReplicator::HandleRequest(const Incoming& incoming) {
  const ReplyToken token = incoming.reply_token;
  wire::GossipMessage request;
  if (!incoming.ParseBody(request)) {
    return transport_.ReplyError(token, {StatusCode::kInvalidArgument, "malformed GossipMessage"});
  }
  if (view_.cluster_id() == ClusterId{}) {
    return transport_.ReplyError(token, {StatusCode::kUnavailable, "the node has not joined"});
  }
  view_.MergeMessage(request, incoming.sender);
  wire::GossipMessage reply;
  for (const wire::GossipEntry& entry : request.entries()) view_.AddEntry(entry.key(), reply);
  for (const auto& [id, node] : view_.nodes()) {
    if (node.mode == NodeMode::kDraining) view_.AddModeEntry(id, reply);
  }
  view_.AddModeAges(reply);
  save_view_(guard_.Wrap([this, token, reply](const Status& status) {
    if (!status.ok()) return transport_.ReplyError(token, status);
    transport_.Reply(token, reply, {});
  }));
}

}  // namespace rpstore
