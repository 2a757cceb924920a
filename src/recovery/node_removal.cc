#include "recovery/node_removal.h"

#include <fmt/format.h>

#include <utility>

#include "controller/controller.pb.h"
#include "runtime/address.h"

namespace rpstore::admin {
namespace {

constexpr Duration kSaveRemovalTimeout = std::chrono::seconds(3);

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
    context.transport.Call(node.peer, MessageType::kSaveRemoval, request, {}, kSaveRemovalTimeout,
                           [calls, address = node.peer.address](const Result<Incoming>& reply) {
                             if (!reply) calls->failed_addresses.emplace(GetHostAddress(address));
                             if (--calls->pending_count == 0) calls->done(calls->failed_addresses);
                           });
  }
}

}  // namespace rpstore::admin
