#include "cli/operator/old_seed_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/error.h"
#include "base/upgrade.h"
#include "cli/operator/admin_client.h"

namespace rpstore {

using nlohmann::json;

bool MayReachOldSeed(Client& client) {
  json result;
  return !CallAdmin(client, "ping", {}, result).ok() ||
         result["cluster_version"] != GetClusterVersionName(kLatestClusterVersion);
}

Status CheckStatementsForOldSeed(Client& client, const PowerOffFlags& flags,
                                 const json& dead_nodes) {
  if (!flags.powered_off) {
    return {
        StatusCode::kInvalidArgument,
        "nothing was changed. The seed may run 0.7.0, which cannot tell whether a lease stops the "
        "nodes. Power their machines off, and add --powered-off --remaining-nodes N"};
  }
  json status;
  RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
  std::set<json> addresses;
  for (const json& node : status["nodes"]) {
    const auto is_named = [&](const json& named) { return named["id"] == node["id"]; };
    if ((node["mode"] == "active" || node["mode"] == "draining") &&
        std::none_of(dead_nodes.begin(), dead_nodes.end(), is_named)) {
      addresses.insert(node["address"]);
    }
  }
  if (addresses.size() == flags.remaining_nodes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "nothing was changed. Besides the named nodes, the cluster knows {} and not "
                    "--remaining-nodes: start any node that `rpstore status` does not list",
                    addresses.size());
}

Status CheckRepairForOldSeed(Client& client, const PowerOffFlags& flags) {
  json status;
  RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
  json dead_nodes = json::array();
  for (const json& node : status["unconfirmed_nodes"]) {
    dead_nodes.push_back({{"id", node.value("previous_id", "")}});
  }
  return dead_nodes.empty() ? Status::Ok() : CheckStatementsForOldSeed(client, flags, dead_nodes);
}

Status CheckCopiesForOldSeed(Client& client) {
  json status;
  json listing;
  RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
  RP_RETURN_IF_ERROR(CallAdmin(client, "copies-list", {}, listing));
  const auto has_mode = [&status](json& copy, const char* mode) {
    return std::any_of(status["nodes"].begin(), status["nodes"].end(), [&](json& node) {
      return node["address"] == copy["node"] && node["mode"] == mode;
    });
  };
  const auto get_content = [](json& copy) {
    return json::array({copy["group"], copy["reason"], copy["term"], copy["index"]});
  };
  json& copies = listing["retained_copies"];
  std::set<json> remaining_contents;
  for (json& copy : copies) {
    if (copy["reason"] != "unknown" && has_mode(copy, "active")) {
      remaining_contents.insert(get_content(copy));
    }
  }
  std::vector<std::string> descriptions;
  for (json& copy : copies) {
    if (!has_mode(copy, "draining") || remaining_contents.contains(get_content(copy))) continue;
    descriptions.push_back(fmt::format("{} on {}", copy.value("name", ""), copy.value("node", "")));
  }
  if (listing["retained_copy_count"] > copies.size()) {
    descriptions.emplace_back("the copies that `rpstore copies list` omits");
  }
  if (descriptions.empty()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the nodes are drained but not removed, because these retained copies may hold "
                    "records that no active node has. Run `rpstore salvage` there, then `rpstore "
                    "copies delete`, and repeat this command:\n  {}",
                    fmt::join(descriptions, "\n  "));
}

}  // namespace rpstore
