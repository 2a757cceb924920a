#include "simulation/simulator/recovery_check.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Longer than the longest replace-after that a seed draws.
constexpr Duration kOperatorDelay = 20s;
constexpr Duration kRecoveryTimeout = 120s;
constexpr std::size_t kMaxProbeWrites = 200;
constexpr int kMaxVerifyAttempts = 5;
constexpr int kMaxRemovalAttempts = 5;

// Repeats the command after `unavailable`, as the command line does.
Result<nlohmann::json> DeclareNodeDead(SimClient& client, NodeId node) {
  for (int attempt = 1;; ++attempt) {
    spdlog::warn("OPERATOR declares {:016x} dead", ToInteger(node));
    // No survivor's disk is old, so the checker still demands every acknowledged write.
    Result<nlohmann::json> reply =
        client.Administer("node-remove", {{"nodes", {fmt::format("{:016x}", ToInteger(node))}},
                                          {"dead", true},
                                          {"accept_data_loss", true},
                                          {"powered_off", true}});
    if (reply) return reply;
    spdlog::warn("OPERATOR got {}", reply.error().ToString());
    if (reply.error().code() != StatusCode::kUnavailable || attempt == kMaxRemovalAttempts) {
      return reply;
    }
    client.machine().world().RunFor(1s);
  }
}

void DeclareNodesDead(SimClient& client, const std::set<NodeId>& nodes) {
  std::vector<NodeId> queue(nodes.begin(), nodes.end());
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const NodeId node = queue[index];
    const Result<nlohmann::json> reply = DeclareNodeDead(client, node);
    // The command asks to be repeated once the other lost nodes are removed.
    if (reply && reply->contains("recovery_waits_for") && index < nodes.size())
      queue.push_back(node);
  }
}

// The groups must have resolved everything else by themselves, above all a second owner.
// Returns whether it recreated any range.
Result<bool> RecreateLostRanges(SimCluster& cluster, SimClient& client, bool may_have_lost_group) {
  bool has_recreated_ranges = false;
  for (int attempt = 1;; ++attempt) {
    const Result<nlohmann::json> reply = client.Administer("repair", {{"accept_data_loss", true}});
    if (!reply) return MakeError(reply.error().AddContext("repair"));
    has_recreated_ranges |= !reply->at("changes").empty();
    const bool has_only_created =
        absl::c_all_of(reply->at("changes"), [&](const std::string& change) {
          return absl::StrContains(change, "created an empty bucket") ||
                 (may_have_lost_group && absl::StrContains(change, "a lost group"));
        });
    if (has_only_created && reply->at("ok").get<bool>()) return has_recreated_ranges;
    if (!has_only_created || attempt == kMaxVerifyAttempts) {
      return MakeError(StatusCode::kCorruption, "repair: {}", reply->dump());
    }
    cluster.world().RunFor(5s);
  }
}

// Overwrites a sample of the keys that is dense enough to reach nearly every bucket.
Status CheckReadsAndWrites(SimClient& client, const ExpiryTracker& expiry) {
  const Result<ScanResult> scan = client.Scan();
  if (!scan) return scan.error().AddContext("final scan");
  std::vector<Mutation> mutations = {{Mutation::Kind::kPut, "final", "final"}};
  const std::size_t stride = 1 + scan->records.size() / kMaxProbeWrites;
  for (std::size_t index = 0; index < scan->records.size(); index += stride) {
    mutations.push_back({Mutation::Kind::kPut, std::string(scan->records[index].key), "final"});
  }
  const std::vector<Status> statuses = client.Write(mutations);
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    Status status = statuses[index];
    // The batch may be many times larger than the memtables of this seed.
    if (status.code() == StatusCode::kOverloaded) {
      client.machine().world().RunFor(100ms);
      status = client.Write({mutations[index]}).front();
    }
    // The key may have expired since the scan. After a resend, that refusal is only in the message.
    if (expiry.MayHaveExpired(mutations[index].key) &&
        absl::StrContains(status.ToString(), "invalid_argument")) {
      continue;
    }
    RP_RETURN_IF_ERROR(status.AddContext("final write"));
  }
  const Result<ScanResult> rescan = client.Scan({.reverse = true});
  return rescan ? Status::Ok() : rescan.error().AddContext("final reverse scan");
}

// `rpstore verify` may object to a bucket that is moving, so only a lasting problem counts.
Status CheckVerifyCommand(SimCluster& cluster, SimClient& client) {
  for (int attempt = 1;; ++attempt) {
    const Result<nlohmann::json> reply = client.Administer("verify");
    if (reply && reply->at("ok").get<bool>()) return Status::Ok();
    if (attempt == kMaxVerifyAttempts) {
      return {StatusCode::kCorruption,
              "verify: " + (reply ? reply->dump() : reply.error().ToString())};
    }
    cluster.world().RunFor(5s);
  }
}

}  // namespace

Status CheckRecovery(SimCluster& cluster, const FaultInjector& faults,
                     const ExpiryTracker& expiry) {
  SimClient& client = cluster.AddClient({.timeout = 30s});
  if (!cluster.WaitUntilFullyReplicated(kOperatorDelay).ok()) {
    DeclareNodesDead(client, faults.lost_nodes());
    const Status status = cluster.WaitUntilFullyReplicated(kRecoveryTimeout);
    // Only `repair` ends a group that has no replica left.
    if (!faults.may_have_lost_group()) RP_RETURN_IF_ERROR(status.AddContext("recovery"));
  }
  if (!faults.quorum_loss_times().empty()) {
    const Result<bool> has_recreated_ranges =
        RecreateLostRanges(cluster, client, faults.may_have_lost_group());
    if (!has_recreated_ranges) return has_recreated_ranges.error();
    RP_RETURN_IF_ERROR(
        cluster.WaitUntilFullyReplicated(kRecoveryTimeout).AddContext("after repair"));
    const Result<ScanResult> records = client.Scan();
    if (!records) return records.error().AddContext("scan after the recovery");
    RP_RETURN_IF_ERROR(faults.CheckHeldWrites(*records, expiry, *has_recreated_ranges));
  }
  RP_RETURN_IF_ERROR(CheckReadsAndWrites(client, expiry));
  RP_RETURN_IF_ERROR(cluster.CheckReplicasAgree());
  return CheckVerifyCommand(cluster, client);
}

}  // namespace rpstore
