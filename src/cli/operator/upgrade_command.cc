// upgrade finalize.

#include <fmt/format.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/operator/admin_client.h"

namespace rpstore {
namespace {

using nlohmann::json;

// Compatibility with 0.6.0: such a node does not know the command, so it cannot name the old nodes.
Status DescribeOldNodes(Client& client) {
  json status;
  RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
  std::vector<std::string> nodes;
  for (const json& node : status["nodes"]) {
    if (node["up"] == true && !node.value("version", "").starts_with("0.6.")) continue;
    nodes.push_back(fmt::format("node {} at {}{}", node.value("id", ""), node.value("address", ""),
                                node["up"] == true ? "" : " (no answer)"));
  }
  return MakeStatus(StatusCode::kUnavailable,
                    "the upgrade is not finalized: release 0.6.0 (upgrade the node): {}",
                    fmt::join(nodes, ", "));
}

Status FinalizeUpgrade(Client& client) {
  json result;
  const Status status = CallAdmin(client, "upgrade-finalize", {}, result);
  if (status.message().find("unknown command") != std::string::npos)
    return DescribeOldNodes(client);
  RP_RETURN_IF_ERROR(status);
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
