#include "http/gateway_monitor.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/logger.h"
#include "base/metrics.h"
#include "base/upgrade.h"
#include "client/client_probes.h"

namespace rpstore {
namespace {

constexpr std::chrono::seconds kProbeInterval{1};

// The node that answers a probe may be cut off from the others, and have missed a revocation. So
// this many further nodes are asked in turn, which covers a client's contacts within the lifetime.
constexpr std::size_t kFurtherPingsPerProbe = 4;

// After this long without an answered probe, the list of revoked certificates is outdated.
constexpr std::chrono::seconds kRevocationListLifetime{10};

// Returns "" if `object` has no such member.
std::string GetStringMember(const nlohmann::json& object, const char* name) {
  return object.contains(name) && object[name].is_string() ? object[name].get<std::string>() : "";
}

void AddRevocations(const nlohmann::json& reply, RevocationList& revocations) {
  if (!reply.contains("revoked_ids")) return;
  for (const nlohmann::json& id : reply["revoked_ids"]) {
    if (id.is_string()) revocations.Add(id);
  }
}

std::vector<Peer> ParseContacts(const nlohmann::json& reply) {
  std::vector<Peer> peers;
  if (!reply.contains("contacts")) return peers;
  for (const nlohmann::json& contact : reply["contacts"]) {
    if (contact.contains("id") && contact["id"].is_number_unsigned())
      peers.push_back(
          {NodeId{contact["id"].get<std::uint64_t>()}, GetStringMember(contact, "address")});
  }
  return peers;
}

}  // namespace

GatewayMonitor::GatewayMonitor(Client& client, std::shared_ptr<const TlsContext> tls)
    : client_(client),
      tls_(std::move(tls)),
      thread_([this](const std::stop_token& stop_token) { RunProbes(stop_token); }) {}

void GatewayMonitor::RunProbes(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  std::optional<bool> was_ready;
  while (!stop_token.stop_requested()) {
    Status status = ProbeCluster();
    if (std::exchange(was_ready, status.ok()) != status.ok()) {
      status.ok() ? GetLogger().info("the cluster is reachable")
                  : GetLogger().warn("not ready: {}", status.message());
    }
    std::unique_lock lock(mutex_);
    readiness_ = std::move(status);
    stop_condition.wait_for(lock, stop_token, kProbeInterval, [] { return false; });
  }
}

Status GatewayMonitor::ProbeCluster() {
  const auto start_time = BootClock::now();
  const Result<std::string> text = client_.Administer("ping", FormatPingArguments());
  if (!text) return {StatusCode::kUnavailable, text.error().message()};
  const auto reply = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
  if (GetStringMember(reply, "cluster_id").find_first_not_of('0') == std::string::npos)
    return {StatusCode::kUnavailable, "the cluster is not initialized: run `rpstore init`"};
  if (tls_ && reply.contains("revoked_ids")) {
    AddRevocations(reply, *tls_->revocations());
    revocation_digest_ = GetStringMember(reply, "revocation_digest");
  }
  PingNextContacts(reply);
  const ClusterVersion version = ParseClusterVersionName(GetStringMember(reply, "cluster_version"));
  const std::lock_guard lock(mutex_);
  revocation_expiry_time_ = start_time + kRevocationListLifetime;
  cluster_version_ = std::max(cluster_version_.value_or(version), version);
  return Status::Ok();
}

void GatewayMonitor::PingNextContacts(const nlohmann::json& reply) {
  const auto merge_list =
      [tls = tls_, cluster_id = GetStringMember(reply, "cluster_id")](const std::string& text) {
        const auto other_reply = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
        if (GetStringMember(other_reply, "cluster_id") == cluster_id)
          AddRevocations(other_reply, *tls->revocations());
      };
  ClientProbes::PingContacts(client_, {.new_contacts = ParseContacts(reply),
                                       .first_index = next_contact_index_,
                                       .count = tls_ ? kFurtherPingsPerProbe : 0,
                                       .arguments_json = FormatPingArguments(),
                                       .on_reply = merge_list});
  next_contact_index_ += kFurtherPingsPerProbe;
}

std::string GatewayMonitor::FormatPingArguments() const {
  return nlohmann::json{{"revocation_digest", revocation_digest_}}.dump();
}

Status GatewayMonitor::CheckReadiness() const {
  const std::lock_guard lock(mutex_);
  return readiness_;
}

Status GatewayMonitor::CheckUpgrade(ClusterVersion required, std::string_view feature) const {
  const std::lock_guard lock(mutex_);
  if (cluster_version_) return CheckUpgradeFinalized(*cluster_version_, required, feature);
  return {StatusCode::kUnavailable, "the gateway has not learned the cluster version yet"};
}

Status GatewayMonitor::CheckRevocationsAreCurrent() const {
  const std::lock_guard lock(mutex_);
  if (!tls_ || BootClock::now() < revocation_expiry_time_) return Status::Ok();
  return MakeStatus(StatusCode::kUnavailable,
                    "the gateway has no current list of revoked certificates: {}",
                    readiness_.ok() ? "the cluster answers slowly" : readiness_.message());
}

std::vector<prometheus::MetricFamily> GatewayMonitor::CollectMetrics() const {
  Metrics metrics;
  metrics.GetGauge("gateway_ready", "1 if the cluster has answered this gateway's latest probe.")
      .Set(CheckReadiness().ok() ? 1 : 0);
  metrics
      .GetGauge("certificate_expiry_timestamp_seconds",
                "When this gateway's certificate or its authority expires. 0 without TLS.")
      .Set(tls_ ? static_cast<double>(tls_->GetExpiryTime().time_since_epoch().count()) : 0);
  return metrics.registry().Collect();
}

}  // namespace rpstore
