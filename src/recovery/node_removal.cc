#include "recovery/node_removal.h"

#include <fmt/format.h>

#include <utility>

#include "controller/controller.pb.h"
#include "runtime/address.h"
#include "settings/retention_suspension.h"
#include "settings/setting_exchange.h"

namespace rpstore::admin {
namespace {

constexpr Duration kSaveRemovalTimeout = std::chrono::seconds(3);

// A recovery follows the removal, so a suspension of `retention` must arrive first. Gossip may not.
void SendRemoval(const NodeContext& context, const Peer& peer,
                 const wire::SaveRemovalRequest& request, Callback<bool> done) {
  auto send = [&context, peer, request, done = std::move(done)](const Status& status) mutable {
    if (!status.ok()) return done(false);
    context.transport.Call(peer, MessageType::kSaveRemoval, request, {}, kSaveRemovalTimeout,
                           [done = std::move(done)](const Result<Incoming>& reply) mutable {
                             done(reply.has_value());
                           });
  };
  if (!HasRetentionSuspension(context.membership)) return send(Status::Ok());
  SendSetting(context, peer, "retention", std::move(send));
}

}  // namespace

std::string PreviewDepartedNodes(const std::vector<NodeInfo>& nodes) {
  if (nodes.empty()) return "";
  return fmt::format(
      "\nThese removed or replaced nodes would be declared dead, so first restore any disk that "
      "you need: {}",
      fmt::join(DescribeNodes(nodes), ", "));
}

void SaveRemoval(const NodeContext& context, const NodeSet& dead_nodes,
                 Callback<const std::set<std::string>&> done) {
  struct Calls {
    Callback<const std::set<std::string>&> done;
    std::set<std::string> failed_addresses;
    std::size_t pending_count = 0;
  };
  const auto calls = std::make_shared<Calls>(Calls{std::move(done)});
  wire::SaveRemovalRequest request;
  for (const NodeId node : dead_nodes) request.add_nodes()->set_node(ToInteger(node));
  const auto& nodes = context.membership.nodes();
  for (const auto& [id, node] : nodes) {
    const bool has_departed = dead_nodes.contains(id) || IsNodeSuperseded(nodes, node) ||
                              (!node.up && node.mode >= NodeMode::kRemoved);
    if (has_departed && id != context.membership.self().peer.id) continue;
    ++calls->pending_count;
    SendRemoval(context, node.peer, request, [calls, address = node.peer.address](bool is_saved) {
      if (!is_saved) calls->failed_addresses.emplace(GetHostAddress(address));
      if (--calls->pending_count == 0) calls->done(calls->failed_addresses);
    });
  }
}

}  // namespace rpstore::admin
