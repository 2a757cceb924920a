#include "cli/operator/dead_node_probe.h"

#include <fmt/format.h>

#include <set>

#include "base/error.h"
#include "cli/operator/admin_client.h"
#include "protocol/client.pb.h"
#include "protocol/transport.h"
#include "runtime/address.h"
#include "runtime/event_loop.h"

namespace rpstore {
namespace {

constexpr Duration kPingTimeout = std::chrono::seconds(2);

}  // namespace

Status CheckNodesAreSilent(Client& client, const std::vector<std::string>& names,
                           const std::string& tls_directory) {
  nlohmann::json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "node-remove",
                               {{"nodes", names}, {"dead", true}, {"list_only", true}}, result));
  const auto loop = EventLoop::Create({.tls_directory = tls_directory});
  if (!loop) return loop.error();
  const auto transport = Transport::Create(**loop, {.adopts_cluster_id = false});
  std::set<std::string> running_hosts;
  std::size_t pending_count = 0;
  for (const nlohmann::json& node : result["nodes"]) {
    const Peer peer{NodeId{std::stoull(node.value("id", ""), nullptr, 16)},
                    node.value("address", "")};
    ++pending_count;
    transport->Call(peer, MessageType::kPing, wire::RequestHeader(), {}, kPingTimeout,
                    [&, peer](const Result<Incoming>& reply) {
                      if (reply) running_hosts.emplace(GetHostAddress(peer.address));
                      if (--pending_count == 0) (*loop)->Stop();
                    });
  }
  if (pending_count > 0) (*loop)->Run();
  if (running_hosts.empty()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{} is up, although the other servers cannot reach it: stop it first",
                    fmt::join(running_hosts, ", "));
}

}  // namespace rpstore
