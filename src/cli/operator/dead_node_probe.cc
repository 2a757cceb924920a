#include "cli/operator/dead_node_probe.h"

#include <fmt/format.h>

#include <set>

#include "base/error.h"
#include "cli/operator/admin_client.h"
#include "cluster_report/cluster_report.h"
#include "protocol/client.pb.h"
#include "protocol/transport.h"
#include "runtime/address.h"
#include "runtime/event_loop.h"
#include "runtime/seed_list.h"

namespace rpstore {
namespace {

constexpr Duration kPingTimeout = std::chrono::seconds(2);

using PingCallback = absl::FunctionRef<void(const Peer&, const Incoming&)>;

// Passes each reply to `on_reply`. A peer without an id stands for any node at its address.
Status PingPeers(const std::vector<Peer>& peers, const std::string& tls_directory,
                 PingCallback on_reply) {
  const auto loop = EventLoop::Create({.tls_directory = tls_directory});
  if (!loop) return loop.error();
  const auto transport = Transport::Create(**loop, {.adopts_cluster_id = false});
  std::size_t pending_count = peers.size();
  for (const Peer& peer : peers) {
    transport->Call(peer, MessageType::kPing, wire::RequestHeader(), {}, kPingTimeout,
                    [&](const Result<Incoming>& reply) {
                      if (reply) on_reply(peer, *reply);
                      if (--pending_count == 0) (*loop)->Stop();
                    });
  }
  if (pending_count > 0) (*loop)->Run();
  return Status::Ok();
}

}  // namespace

Result<std::map<std::string, std::string>> ListRunningSeeds(Client& client,
                                                            const ConnectionFlags& connection) {
  nlohmann::json result;
  if (const Status status = CallAdmin(client, "ping", {}, result); !status.ok())
    return MakeError(status);
  const Result<SeedList> seed_list = ParseSeedList(connection.GetClientOptions().seeds);
  if (!seed_list) return MakeError(seed_list.error());
  std::vector<Peer> seeds;
  for (const std::string& seed : seed_list->addresses) seeds.push_back({NodeId{}, seed});
  std::map<std::string, std::string> addresses;
  const Status status =
      PingPeers(seeds, connection.tls_directory, [&](const Peer& seed, const Incoming& reply) {
        if (FormatHexId(reply.cluster_id) == result.value("cluster_id", ""))
          addresses[FormatHexId(reply.sender)] = seed.address;
      });
  if (!status.ok()) return MakeError(status);
  return addresses;
}

Status CheckNodesAreSilent(Client& client, const std::vector<std::string>& names,
                           const std::string& tls_directory) {
  nlohmann::json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "node-remove",
                               {{"nodes", names}, {"dead", true}, {"list_only", true}}, result));
  std::vector<Peer> peers;
  for (const nlohmann::json& node : result["nodes"]) {
    peers.push_back(
        {NodeId{std::stoull(node.value("id", ""), nullptr, 16)}, node.value("address", "")});
  }
  std::set<std::string> running_hosts;
  RP_RETURN_IF_ERROR(PingPeers(peers, tls_directory, [&](const Peer& peer, const Incoming&) {
    running_hosts.emplace(GetHostAddress(peer.address));
  }));
  if (running_hosts.empty()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{} is up, although the other servers cannot reach it: stop it first",
                    fmt::join(running_hosts, ", "));
}

}  // namespace rpstore
