// node drain, node remove and node safe-to-stop, and the registration of node confirm-disks.

#include <fmt/format.h>

#include <map>
#include <utility>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/confirm_disks_command.h"
#include "cli/operator/dead_node_probe.h"
#include "cli/operator/old_seed_checks.h"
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
  PowerOffFlags power_off;
  std::map<std::string, std::string> running_seeds;  // See ListRunningSeeds.

  Status CheckConsistency() const {
    if (accept_data_loss && !dead) {
      return {StatusCode::kInvalidArgument, "--accept-data-loss needs --dead"};
    }
    return power_off.CheckConsistency(accept_data_loss);
  }

  json GetArguments() const {
    json arguments = {{"nodes", nodes},
                      {"cancel", cancel},
                      {"dead", dead},
                      {"accept_data_loss", accept_data_loss},
                      {"running_nodes", running_seeds}};
    power_off.AddArguments(arguments);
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

// If the command is interrupted after the recovery has begun, a repetition finds nothing to list.
// So the node changes nothing until `preview`, which is printed, has the current groups at risk.
Status RecoverListedRanges(Client& client, const NodeFlags& flags, json& preview, json& result) {
  json arguments = flags.GetArguments();
  arguments["list_only"] = true;
  RP_RETURN_IF_ERROR(RetryWhileUnavailable(flags.connection.timeout, kPollInterval, [&] {
    return CallAdmin(client, "node-remove", arguments, preview);
  }));
  if (!preview.contains("checks_power_off")) {
    RP_RETURN_IF_ERROR(CheckStatementsForOldSeed(client, flags.power_off, preview["nodes"]));
  }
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
  } else if (MayReachOldSeed(client)) {
    json result;
    RP_RETURN_IF_ERROR(WaitUntilDone(client, "node-drain", flags, result));
    RP_RETURN_IF_ERROR(CheckCopiesForOldSeed(client));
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
  flags->power_off.AddTo(remove);

  Command safe =
      node.AddSubcommand("safe-to-stop", "Wait until every group keeps a quorum without the nodes");
  SetNodeAction(safe, std::chrono::seconds(5), WaitUntilSafeToStop);

  AddConfirmDisksCommand(node);
});

}  // namespace
}  // namespace rpstore
