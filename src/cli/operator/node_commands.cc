// node drain, node remove and node safe-to-stop, and the registration of node confirm-disks.

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/confirm_disks_command.h"
#include "cli/operator/dead_node_probe.h"
#include "cli/operator/report_format.h"

namespace rpstore {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kPollInterval{500};

struct NodeFlags {
  ConnectionFlags connection;  // Its timeout limits the whole wait.
  std::vector<std::string> nodes;
  bool cancel = false;
  bool dead = false;
  bool accept_data_loss = false;
  bool powered_off = false;
  std::optional<std::uint64_t> remaining_nodes;
  std::map<std::string, std::string> running_seeds;  // See ListRunningSeeds.

  Status CheckConsistency() const {
    const auto refuse = [](const char* message) {
      return Status(StatusCode::kInvalidArgument, message);
    };
    if (accept_data_loss && !dead) return refuse("--accept-data-loss needs --dead");
    if ((powered_off || remaining_nodes) && !accept_data_loss) {
      return refuse("--powered-off and --remaining-nodes need --accept-data-loss");
    }
    if (!powered_off || remaining_nodes) return Status::Ok();
    return refuse(
        "--powered-off needs --remaining-nodes N, where N counts all other nodes of the cluster, "
        "also stopped ones");
  }

  json GetArguments() const {
    json arguments = {{"nodes", nodes},
                      {"cancel", cancel},
                      {"dead", dead},
                      {"accept_data_loss", accept_data_loss},
                      {"powered_off", powered_off},
                      {"running_nodes", running_seeds}};
    if (remaining_nodes) arguments["remaining_nodes"] = *remaining_nodes;
    return arguments;
  }
};

// Repeats `command` until the nodes belong to no group.
Status WaitUntilDone(Client& client, const std::string& command, const NodeFlags& flags,
                     json& result) {
  std::string last_progress;
  return RetryWhileUnavailable(flags.connection.timeout, kPollInterval, [&] {
    RP_RETURN_IF_ERROR(CallAdmin(client, command, flags.GetArguments(), result));
    if (result["done"] == true) return Status::Ok();
    const std::string progress = fmt::format("replicas left to move: {}", result["groups"].dump());
    if (std::exchange(last_progress, progress) != progress) PrintDiagnostic(progress);
    return Status(StatusCode::kUnavailable, progress + "; the cluster continues to move them");
  });
}

Status DrainNodes(Client& client, const NodeFlags& flags) {
  json result;
  RP_RETURN_IF_ERROR(WaitUntilDone(client, "node-drain", flags, result));
  fmt::print("{}: {}\n", fmt::join(flags.nodes, ", "), flags.cancel ? "active" : "drained");
  return Status::Ok();
}

Status ProbeNodes(Client& client, NodeFlags& flags) {
  RP_RETURN_IF_ERROR(CheckNodesAreSilent(client, flags.nodes, flags.connection.tls_directory));
  if (!flags.accept_data_loss) return Status::Ok();
  auto seeds = ListRunningSeeds(client, flags.connection);
  if (!seeds) return seeds.error();
  flags.running_seeds = std::move(*seeds);
  return Status::Ok();
}

void PrintAffectedRanges(const json& result) {
  PrintRangeList(result, "affected_ranges", "These ranges may have lost acknowledged writes:");
}

// Returns the bounds and slots of the affected ranges in `result`.
json GetAffectedRegions(const json& result) {
  json regions = result.value("affected_ranges", json::array());
  for (json& region : regions) region.erase("waiting_for");
  return regions;
}

// Compatibility with 0.7.0: its nodes ignore the operator's statements.
Status CheckStatementsForOldSeed(Client& client, const NodeFlags& flags, const json& preview) {
  if (preview.contains("checks_power_off")) return Status::Ok();
  if (!flags.powered_off) {
    return {StatusCode::kInvalidArgument,
            "nothing was changed. The seed runs 0.7.0, and cannot tell whether a lease stops the "
            "nodes. Power their machines off, and add --powered-off --remaining-nodes N"};
  }
  json status;
  RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
  std::set<json> addresses;
  for (const json& node : status["nodes"]) {
    const auto is_named = [&](const json& named) { return named["id"] == node["id"]; };
    if ((node["mode"] == "active" || node["mode"] == "draining") &&
        std::none_of(preview["nodes"].begin(), preview["nodes"].end(), is_named)) {
      addresses.insert(node["address"]);
    }
  }
  if (addresses.size() == flags.remaining_nodes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "nothing was changed. Besides the named nodes, the cluster knows {} and not "
                    "--remaining-nodes: start any node that `rpstore status` does not list",
                    addresses.size());
}

// If the command is interrupted after the recovery has begun, a repetition finds nothing to list.
// So the node changes nothing until `preview`, which is printed, has the current groups at risk.
Status RecoverListedRanges(Client& client, const NodeFlags& flags, json& preview, json& result) {
  json arguments = flags.GetArguments();
  arguments["list_only"] = true;
  RP_RETURN_IF_ERROR(RetryWhileUnavailable(flags.connection.timeout, kPollInterval, [&] {
    return CallAdmin(client, "node-remove", arguments, preview);
  }));
  RP_RETURN_IF_ERROR(CheckStatementsForOldSeed(client, flags, preview));
  arguments.erase("list_only");
  return RetryWhileUnavailable(flags.connection.timeout, kPollInterval, [&] {
    if (arguments["list_id"] != preview["list_id"]) {
      PrintAffectedRanges(preview);
      RP_RETURN_IF_ERROR(WriteStandardOutput(""));  // Flushes.
      arguments["list_id"] = preview["list_id"];
    }
    RP_RETURN_IF_ERROR(CallAdmin(client, "node-remove", arguments, result));
    if (result["done"] == true) return Status::Ok();
    preview = result;
    return Status(StatusCode::kUnavailable, "the groups at risk have changed; repeat the command");
  });
}

Status RemoveNodes(Client& client, const NodeFlags& parsed_flags) {
  NodeFlags flags = parsed_flags;
  if (flags.dead) {
    RP_RETURN_IF_ERROR(RetryWhileUnavailable(flags.connection.timeout, kPollInterval,
                                             [&] { return ProbeNodes(client, flags); }));
  }
  json preview = json::object();
  json result;
  RP_RETURN_IF_ERROR(flags.accept_data_loss ? RecoverListedRanges(client, flags, preview, result)
                                            : WaitUntilDone(client, "node-remove", flags, result));
  fmt::print("{}: {}\n", fmt::join(flags.nodes, ", "),
             flags.dead ? "declared dead; `rpstore status` shows the rebuild" : "removed");
  for (const std::string& host : result.value("unchecked_nodes", std::vector<std::string>())) {
    PrintDiagnostic(host +
                    " does not answer, and may have retained copies: run `rpstore salvage` "
                    "on its data directory before you empty it");
  }
  if (flags.dead) {
    if (GetAffectedRegions(result) != GetAffectedRegions(preview)) PrintAffectedRanges(result);
    const auto unreached = result.value("unreached_nodes", std::vector<std::string>());
    if (!unreached.empty()) {
      fmt::print("These nodes have not saved the removal, and learn of it by gossip: {}\n",
                 fmt::join(unreached, ", "));
    }
    PrintRemovalNotes(result);
    if (result.contains("recovery_waits_for")) {
      return MakeStatus(
          StatusCode::kUnavailable,
          "the forced recovery is incomplete, because {} may hold a newer copy. Start, "
          "restore or remove them, then repeat this command",
          fmt::join(result.value("recovery_waits_for", std::vector<std::string>()), ", "));
    }
  }
  return Status::Ok();
}

Status WaitUntilSafeToStop(Client& client, const NodeFlags& flags) {
  return RetryWhileUnavailable(flags.connection.timeout, kPollInterval, [&] {
    json result;
    RP_RETURN_IF_ERROR(CallAdmin(client, "node-safe-to-stop", flags.GetArguments(), result));
    if (result["safe"] != true) {
      return MakeStatus(StatusCode::kUnavailable, "not safe to stop:\n  {}",
                        fmt::join(result.value("reasons", std::vector<std::string>()), "\n  "));
    }
    fmt::print("{}: safe to stop\n", fmt::join(flags.nodes, ", "));
    return Status::Ok();
  });
}

std::shared_ptr<NodeFlags> SetNodeAction(Command& command, std::chrono::nanoseconds default_timeout,
                                         Status (*action)(Client&, const NodeFlags&)) {
  auto flags = std::make_shared<NodeFlags>();
  command.AddRequiredOption("NODE", &flags->nodes, "Addresses or ids, as `rpstore status` shows");
  flags->connection.timeout = default_timeout;
  flags->connection.AddTo(command);
  command.SetAction([flags, action] {
    RP_RETURN_IF_ERROR(flags->CheckConsistency());
    ConnectionFlags per_request = flags->connection;
    per_request.timeout = kSurveyCommandTimeout;
    const auto client = per_request.OpenClient();
    if (!client) return client.error();
    json settings;  // An unreachable cluster is reported now, not after the whole wait.
    RP_RETURN_IF_ERROR(CallAdmin(**client, "config-get", {}, settings));
    return action(**client, *flags);
  });
  return flags;
}

const CommandRegistration kRegistration([](Command& root) {
  Command node = root.AddSubcommand("node", "Take nodes out of service, or resume without them");

  Command drain = node.AddSubcommand("drain", "Move all replicas off the nodes, and wait");
  auto flags = SetNodeAction(drain, std::chrono::hours(1), DrainNodes);
  drain.AddFlag("--cancel", &flags->cancel, "Let drained nodes take replicas again");

  Command remove = node.AddSubcommand("remove", "Drain the nodes, then remove them permanently");
  flags = SetNodeAction(remove, std::chrono::hours(1), RemoveNodes);
  remove.AddFlag("--dead", &flags->dead,
                 "The nodes are permanently stopped: fence them instead of draining");
  remove.AddFlag("--accept-data-loss", &flags->accept_data_loss,
                 "With --dead: recover groups even from one replica or an unverified one");
  remove.AddFlag(
      "--powered-off", &flags->powered_off,
      "With --accept-data-loss: the nodes cannot run again, so no lease has to stop them");
  remove.AddOption("--remaining-nodes", &flags->remaining_nodes,
                   "With --powered-off: the number of all other nodes, running or not");

  Command safe =
      node.AddSubcommand("safe-to-stop", "Wait until every group keeps a quorum without the nodes");
  SetNodeAction(safe, std::chrono::seconds(5), WaitUntilSafeToStop);

  AddConfirmDisksCommand(node);
});

}  // namespace
}  // namespace rpstore
