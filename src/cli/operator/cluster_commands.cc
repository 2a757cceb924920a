// status, buckets, verify and config.

#include <fmt/format.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/copy_commands.h"
#include "cli/operator/old_seed_checks.h"
#include "cli/operator/report_format.h"
#include "cli/operator/status_format.h"
#include "membership/cluster_settings.h"
#include "protocol/json_bytes.h"

namespace rpstore {
namespace {

using nlohmann::json;

void AddStatusCommand(Command& root) {
  Command command =
      root.AddSubcommand("status", "Show problems, unavailable ranges, zones and nodes");
  auto as_json = std::make_shared<bool>();
  command.AddFlag("--json", as_json.get(), "Print a JSON object");
  const auto action = [as_json](Client& client) {
    json status;
    RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
    *as_json ? fmt::print("{}\n", status.dump()) : PrintStatus(status);
    return Status::Ok();
  };
  SetClientAction(command, action, kSurveyCommandTimeout);
}

struct BucketsFlags {
  std::string from;
  std::optional<std::string> to;
  bool as_json = false;
};

// Returns the number of `regions`, which is null in a page of 0.7.0.
std::size_t PrintAnomalies(const json& regions, std::string_view description) {
  for (const json& region : regions) {
    PrintDiagnostic(
        fmt::format("{} {}", GetRangeFields(region).value_or(KeyRange()).ToString(), description));
  }
  return regions.size();
}

Status PrintBuckets(Client& client, const BucketsFlags& flags) {
  json arguments;
  SetRangeFields(arguments, {flags.from, flags.to.value_or(GetEndKey())});
  const char* separator = "";
  std::size_t anomaly_count = 0;
  for (bool is_first_page = true; !arguments.is_null(); is_first_page = false) {
    json page;
    RP_RETURN_IF_ERROR(CallAdmin(client, "buckets", arguments, page));
    arguments = page["next"];
    anomaly_count += PrintAnomalies(page["gaps"], "has no listed owner") +
                     PrintAnomalies(page["overlaps"], "is listed twice");
    if (flags.as_json) {
      if (is_first_page) fmt::print("[");
      for (const json& bucket : page["buckets"]) {
        fmt::print("{}{}", std::exchange(separator, ",\n"), bucket.dump());
      }
    } else {
      for (json& bucket : page["buckets"]) bucket["leader"] = bucket["replicas"][0];
      PrintJsonTable(page["buckets"], {"group", "leader", "epoch", "size_bytes",
                                       "writes_per_second", "low", "high", "slots"});
    }
  }
  if (flags.as_json) fmt::print("]\n");
  if (anomaly_count == 0) return Status::Ok();
  return {
      StatusCode::kUnavailable,
      "the listing is incomplete: those ranges are moving or unavailable; see `rpstore status`"};
}

void AddBucketsCommand(Command& root) {
  Command command = root.AddSubcommand("buckets", "List the buckets in key order");
  auto flags = std::make_shared<BucketsFlags>();
  command.AddOption("--from", &flags->from, "Start at the bucket that holds this key");
  command.AllowEmptyValue("--from");
  command.AddOption("--to", &flags->to, "List only buckets with keys below this one");
  command.AddFlag("--json", &flags->as_json, "Print a JSON array");
  SetClientAction(
      command, [flags](Client& client) { return PrintBuckets(client, *flags); },
      kSurveyCommandTimeout);
}

Status VerifyCluster(Client& client) {
  json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "verify", {}, result));
  if (result["ok"] != true) {
    return MakeStatus(StatusCode::kUnavailable, "verification failed:\n  {}",
                      fmt::join(result.value("problems", std::vector<std::string>()), "\n  "));
  }
  fmt::print("{} buckets tile the key space, and the replicas of all {} groups agree.\n",
             result["buckets"].dump(), result["groups"].dump());
  return Status::Ok();
}

// Prints the `planned_changes` that the next call may make, and returns their ids.
json PrintPlannedChanges(const json& planned_changes) {
  constexpr std::size_t kMaxChangeCount = 500;  // A command's arguments are limited to 16 KiB.
  json ids = json::array();
  for (const json& change : planned_changes) {
    if (ids.size() == kMaxChangeCount) break;
    PrintDiagnostic("planned: " + change.value("description", ""));
    ids.push_back(change.value("id", ""));
  }
  return ids;
}

// After an interruption, a repetition finds nothing to list. So each call may make only the changes
// that are already printed.
Status RepairOwnership(Client& client, bool accept_data_loss, const PowerOffFlags& power_off,
                       std::chrono::nanoseconds timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  json arguments = {{"accept_data_loss", accept_data_loss}, {"listed_changes", json::array()}};
  power_off.AddArguments(arguments);
  while (true) {
    json result;
    RP_RETURN_IF_ERROR(CallAdmin(client, "repair", arguments, result));
    std::string summary;
    for (const std::string& change : result.value("changes", std::vector<std::string>())) {
      summary += change + '\n';
    }
    RP_RETURN_IF_ERROR(WriteChangeSummary(summary));  // Flushes, since `verify` can take hours.
    PrintRemovalNotes(result);
    if (!result.contains("planned_changes")) PrintRetainedCopies(result);
    if (result["ok"] == true) return VerifyCluster(client);
    if (!result.contains("planned_changes"))
      return MakeStatus(StatusCode::kUnavailable, "repair stopped: {}", result.value("error", ""));
    if (std::chrono::steady_clock::now() - start_time >= timeout)
      return {StatusCode::kUnavailable, "repair stopped: the timeout expired"};
    if (MayReachOldSeed(client)) RP_RETURN_IF_ERROR(CheckRepairForOldSeed(client, power_off));
    arguments["listed_changes"] = PrintPlannedChanges(result["planned_changes"]);
  }
}

Status PrintSettings(Client& client, const std::string& name) {
  json settings;
  RP_RETURN_IF_ERROR(CallAdmin(client, "config-get", {}, settings));
  if (name.empty()) {
    for (const auto& entry : settings.items()) {
      fmt::print("{} = {}\n", entry.key(), settings.value(entry.key(), ""));
    }
    return Status::Ok();
  }
  settings.emplace("retention-cutoff", "none");
  if (!settings.contains(name)) return ClusterSettings().SetValue(name, "");  // Lists the names.
  fmt::print("{}\n", settings.value(name, ""));
  return Status::Ok();
}

void AddConfigCommands(Command& root) {
  Command config = root.AddSubcommand("config", "Show or change the cluster settings");
  auto name = std::make_shared<std::string>();
  auto value = std::make_shared<std::string>();

  Command get = config.AddSubcommand("get", "Print one setting, or all");
  get.AddOption("NAME", name.get(), "The setting");
  SetClientAction(
      get, [name](Client& client) { return PrintSettings(client, *name); }, kSurveyCommandTimeout);

  Command set = config.AddSubcommand("set", "Change a setting on every node");
  set.AddRequiredOption("NAME", name.get(), "The setting; `rpstore init --help` describes them");
  set.AddRequiredOption("VALUE", value.get(), "Its new value");
  auto accept_data_loss = std::make_shared<bool>();
  set.AddFlag("--accept-data-loss", accept_data_loss.get(),
              "Allow a retention period that deletes stored records");
  const auto set_value = [name, value, accept_data_loss](Client& client) {
    json settings;
    RP_RETURN_IF_ERROR(CallAdmin(client, "config-set",
                                 {{*name, *value}, {"accept_data_loss", *accept_data_loss}},
                                 settings));
    fmt::print("{} = {}\n", *name, settings.value(*name, ""));
    return Status::Ok();
  };
  SetClientAction(set, set_value, kSurveyCommandTimeout);
}

const CommandRegistration kRegistration([](Command& root) {
  AddStatusCommand(root);
  AddBucketsCommand(root);
  Command verify =
      root.AddSubcommand("verify", "Check that buckets tile the key space and replicas agree");
  SetClientAction(verify, VerifyCluster, std::chrono::hours(1));
  Command repair =
      root.AddSubcommand("repair", "Give each key one owner again after a recovery that lost data");
  auto accept_data_loss = std::make_shared<bool>();
  repair.AddFlag("--accept-data-loss", accept_data_loss.get(),
                 "Required: allows deleting one of two copies of a range");
  auto power_off = std::make_shared<PowerOffFlags>();
  power_off->AddTo(repair);
  auto connection = std::make_shared<ConnectionFlags>();
  connection->timeout = std::chrono::hours(1);
  connection->AddTo(repair);
  repair.SetAction([connection, accept_data_loss, power_off] {
    RP_RETURN_IF_ERROR(power_off->CheckConsistency(*accept_data_loss));
    auto client = connection->OpenClient();
    return client ? RepairOwnership(**client, *accept_data_loss, *power_off, connection->timeout)
                  : client.error();
  });
  AddConfigCommands(root);
});

}  // namespace
}  // namespace rpstore
