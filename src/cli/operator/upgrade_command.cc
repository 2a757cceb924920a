// upgrade finalize.

#include <fmt/format.h>

#include "base/error.h"
#include "base/upgrade.h"
#include "cli/connection_flags.h"
#include "cli/operator/admin_client.h"

namespace rpstore {
namespace {

using nlohmann::json;

// Compatibility with 0.7.0: such a node would finalize its own version, and name no node as old.
Status CheckNoNodeIsOld(Client& client) {
  json status;
  RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
  bool has_old_node = false;
  std::vector<std::string> nodes;
  for (json& node : status["nodes"]) {
    const bool is_up = node["up"] == true;
    if (node["mode"] == "removed" || node["mode"] == "dead") continue;
    if (is_up && node["version"] != "0.7.0") continue;
    has_old_node |= is_up;
    nodes.push_back(fmt::format("node {} at {}{}", node.value("id", ""), node.value("address", ""),
                                is_up ? "" : " (no answer)"));
  }
  if (!has_old_node) return Status::Ok();
  return MakeStatus(StatusCode::kUnavailable,
                    "the upgrade is not finalized: release 0.7.0 (upgrade the node): {}",
                    fmt::join(nodes, ", "));
}

Status FinalizeUpgrade(Client& client) {
  RP_RETURN_IF_ERROR(CheckNoNodeIsOld(client));
  json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "upgrade-finalize", {}, result));
  if (result["cluster_version"] == GetClusterVersionName(kPreviousClusterVersion)) {
    return {StatusCode::kUnavailable,
            "the upgrade is not finalized: a seed runs release 0.7.0 (upgrade the node)"};
  }
  fmt::print("The cluster version is {}{}.\n", result.value("cluster_version", ""),
             result["changed"] == true ? "" : " already; nothing changed");
  return Status::Ok();
}

const CommandRegistration kRegistration([](Command& root) {
  Command upgrade = root.AddSubcommand("upgrade", "Finish a rolling upgrade");
  Command finalize = upgrade.AddSubcommand(
      "finalize", "Enable the formats of this release, after which no node can go back");
  SetClientAction(finalize, FinalizeUpgrade, std::chrono::seconds(60));
});

}  // namespace
}  // namespace rpstore
