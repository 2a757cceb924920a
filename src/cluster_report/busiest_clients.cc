#include "cluster_report/busiest_clients.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "protocol/client_traffic.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxListedCount = 10;
constexpr std::size_t kMaxReportedCount = 20;

struct ClientTotal {
  const wire::ClientRates* client = nullptr;
  TrafficRates rates;
  std::set<HostId> hosts;
};

}  // namespace

void ReportBusiestClients(const Transport& transport, wire::NodeReport& report) {
  for (const auto& [client, rates] : transport.ListBusiestClients(kMaxReportedCount)) {
    wire::ClientRates& entry = *report.add_busiest_clients();
    entry.set_host(client.address);
    entry.set_requests_per_second(rates.requests_per_second);
    entry.set_bytes_per_second(rates.bytes_per_second);
    if (!client.certificate_name) continue;
    entry.set_certificate_id(client.certificate_id);
    entry.set_name(*client.certificate_name);
    entry.set_role(std::string(GetRoleName(client.role)));
  }
}

nlohmann::json ListBusiestClients(const ClusterReport& cluster) {
  std::map<std::pair<std::string_view, std::string_view>, ClientTotal> totals;
  for (const auto& [node, report] : cluster.reports) {
    for (const wire::ClientRates& client : report.busiest_clients()) {
      ClientTotal& total = totals[{client.certificate_id(), client.host()}];
      total.client = &client;
      total.rates += {client.requests_per_second(), client.bytes_per_second()};
      total.hosts.insert(cluster.GetNode(node).host);
    }
  }
  std::multimap<double, const ClientTotal*, std::greater<>> ranking;
  for (const auto& [key, total] : totals) ranking.emplace(total.rates.GetLoad(), &total);
  nlohmann::json entries = nlohmann::json::array();
  for (const auto& [load, total] : ranking) {
    if (entries.size() == kMaxListedCount) break;
    entries.push_back({{"name", total->client->name()},
                       {"role", total->client->role()},
                       {"certificate_id", total->client->certificate_id()},
                       {"host", total->client->host()},
                       {"requests_per_second", std::llround(total->rates.requests_per_second)},
                       {"bytes_per_second", std::llround(total->rates.bytes_per_second)},
                       {"node_count", total->hosts.size()}});
  }
  return entries;
}

}  // namespace rpstore
