#include "protocol/client_traffic.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/checksum.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxEvictionCandidates = 4;

std::string GetHost(const Caller& caller) {
  return caller.address.substr(0, caller.address.rfind(':'));
}

}  // namespace

TrafficRates& TrafficRates::operator+=(const TrafficRates& other) {
  requests_per_second += other.requests_per_second;
  bytes_per_second += other.bytes_per_second;
  return *this;
}

void TrafficCounter::Merge(TrafficCounter other) {
  AdvanceTo(std::max(period_index_, other.period_index_));
  other.AdvanceTo(period_index_);
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    counts_[index].request_count += other.counts_[index].request_count;
    counts_[index].size_bytes += other.counts_[index].size_bytes;
  }
}

TrafficRates TrafficCounter::GetRates(TimePoint now) const {
  TrafficCounter current = *this;
  current.AdvanceTo(now.time_since_epoch() / kPeriod);
  const auto& [latest, previous] = current.counts_;
  const std::chrono::duration<double> window = kPeriod + now.time_since_epoch() % kPeriod;
  return {static_cast<double>(latest.request_count + previous.request_count) / window.count(),
          static_cast<double>(latest.size_bytes + previous.size_bytes) / window.count()};
}

Caller GetCaller(const Connection& connection) {
  return {connection.GetPeerRole(), connection.GetPeerName(), connection.GetPeerAddress(),
          connection.GetPeerCertificateId()};
}

std::uint64_t ComputeClientKey(const Caller& caller) {
  return ComputeChecksum(GetHost(caller), ComputeChecksum(caller.certificate_id)) | 1;
}

std::string DescribeBusyClient(const BusyClient& entry) {
  const std::optional<std::string>& name = entry.client.certificate_name;
  return fmt::format("{}{} ({:.0f} requests/s, {:.0f} kB/s)",
                     name ? fmt::format("\"{}\" at ", absl::Utf8SafeCHexEscape(*name)) : "",
                     entry.client.address, entry.rates.requests_per_second,
                     entry.rates.bytes_per_second / 1000);
}

void ClientRanking::AddClosedConnection(const Connection& connection,
                                        const ConnectionTraffic& traffic, TimePoint now) {
  if (traffic.counter.GetRates(now).GetLoad() == 0) return;
  auto entry =
      std::ranges::find(disconnected_, traffic.client_key, &DisconnectedClient::client_key);
  if (entry != disconnected_.end()) return entry->counter.Merge(traffic.counter);
  DisconnectedClient client{traffic.client_key, GetCaller(connection), traffic.counter};
  if (disconnected_.size() < kMaxDisconnectedClients)
    return disconnected_.push_back(std::move(client));
  // A quiet entry is replaced in turn, so that a new client stays until its next connection.
  const auto get_load = [now](const DisconnectedClient& other) {
    return other.counter.GetRates(now).GetLoad();
  };
  const double new_load = get_load(client);
  for (std::size_t count = 0; count < kMaxEvictionCandidates; ++count) {
    const auto candidate = disconnected_.begin() + next_eviction_index_;
    next_eviction_index_ = (next_eviction_index_ + 1) % kMaxDisconnectedClients;
    if (count == 0 || get_load(*candidate) < get_load(*entry)) entry = candidate;
    if (get_load(*entry) <= new_load) break;
  }
  *entry = std::move(client);
}

std::vector<BusyClient> ClientRanking::ListBusiest(std::span<const OpenConnection> connections,
                                                   std::size_t max_count, TimePoint now) const {
  struct Total {
    TrafficRates rates;
    const Connection* connection = nullptr;  // One of these two identifies the client.
    const Caller* caller = nullptr;
  };
  absl::flat_hash_map<std::uint64_t, Total> totals;
  for (const auto& [connection, traffic] : connections) {
    Total& total = totals[traffic->client_key];
    total.rates += traffic->counter.GetRates(now);
    total.connection = connection;
  }
  for (const DisconnectedClient& client : disconnected_) {
    Total& total = totals[client.client_key];
    total.rates += client.counter.GetRates(now);
    total.caller = &client.caller;
  }
  std::vector<std::pair<double, std::uint64_t>> ranking;  // Load and client key.
  for (const auto& [key, total] : totals) {
    if (total.rates.GetLoad() > 0) ranking.emplace_back(total.rates.GetLoad(), key);
  }
  const auto end = ranking.begin() + std::min(max_count, ranking.size());
  std::partial_sort(ranking.begin(), end, ranking.end(), std::greater<>());
  std::vector<BusyClient> busiest;
  for (const auto& [load, key] : std::span(ranking.begin(), end)) {
    const Total& total = totals.at(key);
    Caller client = total.caller != nullptr ? *total.caller : GetCaller(*total.connection);
    client.address = GetHost(client);
    busiest.push_back({std::move(client), total.rates});
  }
  return busiest;
}

}  // namespace rpstore
