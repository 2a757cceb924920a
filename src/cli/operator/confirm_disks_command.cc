#include "cli/operator/confirm_disks_command.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/report_format.h"

namespace rpstore {
namespace {

using nlohmann::json;

void PrintResult(const json& result) {
  const json& restored = result.at("restored_groups");
  const json& waiting = result.at("waiting_groups");
  if (!restored.empty()) {
    fmt::print("These groups serve again:\n");
    PrintJsonTable(restored, {"id", "replicas"});
  }
  if (!waiting.empty()) {
    fmt::print("These groups still wait:\n");
    PrintJsonTable(waiting, {"id", "reason"});
  }
  fmt::print("Groups: {} known, {} restored, {} waiting. No node was declared dead.\n",
             result.at("groups").dump(), restored.size(), waiting.size());
}

// The statement holds for the time of the command, so it is not repeated automatically.
Status ConfirmDisks(Client& client, bool as_json) {
  json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "node-confirm-disks", {}, result));
  as_json ? fmt::print("{}\n", result.dump()) : PrintResult(result);
  if (result.at("waiting_groups").empty() && result.at("has_ownerless_keys") != true) {
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kUnavailable,
                    "{}; `rpstore status` lists the ranges. Start more machines and repeat the "
                    "command or, if they are lost, follow the runbook for a forced recovery",
                    result.at("waiting_groups").empty()
                        ? "some keys belong to groups that have no running replica"
                        : "some groups still wait");
}

}  // namespace

void AddConfirmDisksCommand(Command& node) {
  Command command = node.AddSubcommand(
      "confirm-disks",
      "After a reboot, state that no disk was restored and no node declared dead meanwhile, so "
      "that groups resume without the machines that are off");
  auto as_json = std::make_shared<bool>();
  command.AddFlag("--json", as_json.get(), "Print a JSON object");
  SetClientAction(
      command, [as_json](Client& client) { return ConfirmDisks(client, *as_json); },
      std::chrono::seconds(30));
}

}  // namespace rpstore
