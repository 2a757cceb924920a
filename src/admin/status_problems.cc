#include "admin/status_problems.h"

#include <absl/algorithm/container.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>

namespace rpstore::admin {
namespace {

using nlohmann::json;

constexpr std::ptrdiff_t kMaxListedNames = 8;

std::string FormatCount(std::size_t count, std::string_view singular, std::string_view plural) {
  return fmt::format("{} {}", count, count == 1 ? singular : plural);
}

// Lists the first distinct values of `field` in the selected `rows`.
std::string ListNames(const json& rows, const char* field,
                      absl::FunctionRef<bool(const json&)> is_selected) {
  std::set<std::string> names;
  for (const json& row : rows) {
    if (is_selected(row)) names.insert(row.at(field));
  }
  const auto last = std::next(names.begin(), std::min(std::ssize(names), kMaxListedNames));
  return fmt::format("{}{}", fmt::join(names.begin(), last, ", "),
                     last == names.end() ? "" : " and others");
}

json MakeProblem(const char* severity, const char* kind, const std::string& message) {
  return {{"severity", severity}, {"kind", kind}, {"message", message}};
}

void AddOutages(const json& status, json& problems) {
  if (status.at("initialized") != true) {
    problems += MakeProblem("critical", "not_initialized", "The cluster is not initialized.");
  }
  if (const std::size_t count = status.at("unavailable_ranges").size()) {
    problems +=
        MakeProblem("critical", "ranges_unavailable",
                    fmt::format("{}{} unavailable.",
                                status.at("unavailable_ranges_complete") == true ? "" : "At least ",
                                FormatCount(count, "key range is", "key ranges are")));
  }
  if (const std::size_t count = status.at("groups_unavailable")) {
    problems += MakeProblem("critical", "groups_unavailable",
                            FormatCount(count, "group has", "groups have") + " no quorum.");
  }
  const std::size_t confirmable_count = absl::c_count_if(
      status.at("group_details"),
      [](const json& group) { return group.value("needs_disk_confirmation", false); });
  if (confirmable_count > 0 && status.at("cluster_version") != "0.6") {
    problems += MakeProblem(
        "critical", "disks_unconfirmed",
        fmt::format("After a reboot, {} for machines that do not answer. Start those if you can. "
                    "Otherwise, if no disk was restored and no node declared dead meanwhile, run "
                    "`rpstore node confirm-disks`.",
                    FormatCount(confirmable_count, "group waits", "groups wait")));
  }
  for (const json& group : status.at("group_details")) {
    if (group.at("dead_voter").is_null()) continue;
    problems += MakeProblem(
        "critical", "recovery_pending",
        fmt::format("A forced recovery was postponed or interrupted. Once the other nodes run, "
                    "repeat `rpstore node remove --dead --accept-data-loss {}`.",
                    group.value("dead_voter", "")));
    break;  // One command recovers every group.
  }
}

void AddNodeOutages(const json& status, json& problems) {
  const auto is_full = [](const json& node) { return node.at("disk_full") == true; };
  if (const std::size_t count = absl::c_count_if(status.at("nodes"), is_full)) {
    problems += MakeProblem("critical", "disk_full",
                            fmt::format("{} nearly full, and their groups refuse new records: {}.",
                                        FormatCount(count, "disk is", "disks are"),
                                        ListNames(status.at("nodes"), "address", is_full)));
  }
  for (const std::string address : status.at("foreign_addresses")) {
    problems += MakeProblem(
        "critical", "foreign_cluster",
        fmt::format("A node of another cluster answers at {}, the address of a seed or a member. "
                    "Clients that use it can read and write that cluster instead.",
                    address));
  }
}

void AddLeaseProblems(const json& status, json& problems) {
  const json& nodes = status.at("nodes");
  const auto has_state = [](const char* state) {
    return [state](const json& node) { return node.value("lease", "") == state; };
  };
  if (absl::c_any_of(nodes, has_state("expired"))) {
    problems += MakeProblem(
        "critical", "lease_expired",
        fmt::format("These nodes reach too few hosts for a membership lease, and refuse reads and "
                    "writes: {}. Start or reconnect the other nodes, or run `rpstore node remove "
                    "--dead` with the lost ones.",
                    ListNames(nodes, "address", has_state("expired"))));
  }
  if (absl::c_any_of(nodes, has_state("disabled")) && absl::c_any_of(nodes, has_state("held"))) {
    problems += MakeProblem(
        "warning", "lease_disabled",
        fmt::format("Only some nodes run with --no-membership-lease, and would keep serving behind "
                    "a partition after a forced recovery: {}.",
                    ListNames(nodes, "address", has_state("disabled"))));
  }
}

void AddProgressWarnings(const json& status, json& problems) {
  const json& nodes = status.at("nodes");
  const auto has_disk_fault = [](const json& node) {
    return !node.value("disk_fault", "").empty();
  };
  if (const auto first = absl::c_find_if(nodes, has_disk_fault); first != nodes.end()) {
    problems += MakeProblem(
        "warning", "disk_failing",
        fmt::format("A disk fails, hangs or did so recently on: {}. The fault on {}: {}",
                    ListNames(nodes, "address", has_disk_fault), first->value("address", ""),
                    first->value("disk_fault", "")));
  }
  // The other causes of a stall have problems of their own.
  const auto is_stalled = [&](const json& node) {
    return node.at("stalled_replicas") > 0 && node.at("damaged_replicas") == 0 &&
           !has_disk_fault(node);
  };
  if (absl::c_any_of(nodes, is_stalled)) {
    problems += MakeProblem("warning", "replicas_stalled",
                            fmt::format("Replicas answer but make no progress on: {}.",
                                        ListNames(nodes, "address", is_stalled)));
  }
}

void AddCapacityWarnings(const json& status, json& problems) {
  const json& nodes = status.at("nodes");
  const auto has_damage = [](const json& node) { return node.at("damaged_replicas") > 0; };
  if (absl::c_any_of(nodes, has_damage)) {
    problems += MakeProblem("warning", "replicas_damaged",
                            fmt::format("Damaged replicas await a repair from their peers on: {}.",
                                        ListNames(nodes, "address", has_damage)));
  }
  const auto is_active = [](const json& node) { return node.at("mode") == "active"; };
  const auto is_draining = [](const json& node) { return node.at("mode") == "draining"; };
  if (absl::c_count_if(nodes, is_active) < 3 && absl::c_any_of(nodes, is_draining)) {
    problems += MakeProblem("warning", "few_active_nodes",
                            fmt::format("Fewer than three nodes are active. Add nodes, or cancel "
                                        "the drain of: {}.",
                                        ListNames(nodes, "address", is_draining)));
  }
  const auto is_suspended = [](const json& group) { return group.at("expiry_suspended") == true; };
  if (absl::c_any_of(status.at("group_details"), is_suspended)) {
    problems += MakeProblem(
        "warning", "expiry_suspended",
        fmt::format("These groups expire nothing, because `retention` would delete records whose "
                    "loss was not accepted: {}. Run `rpstore config set retention` again.",
                    ListNames(status.at("group_details"), "id", is_suspended)));
  }
  if (status.contains("suspended_retention")) {
    problems += MakeProblem(
        "warning", "retention_suspended",
        fmt::format("A forced recovery has changed `retention` from {} to none, because the lost "
                    "nodes may have had a later period. Run `rpstore config set retention` again.",
                    status.value("suspended_retention", "")));
  }
  if (status.at("unavailable_ranges").empty() && status.at("unavailable_ranges_complete") != true) {
    problems += MakeProblem("warning", "ownership_unchecked",
                            "The search for keys with no owner did not finish. `rpstore verify` "
                            "checks all keys.");
  }
}

void AddReplicaSpaceWarning(const json& status, json& problems) {
  const json& nodes = status.at("nodes");
  const auto awaits_drain = [](const json& node) {
    return node.at("mode") != "active" && node.at("groups") > 0;
  };
  const auto lacks_space = [](const json& node) {
    return node.at("mode") == "active" && node.value("lacks_replica_space", false);
  };
  if ((status.at("groups_under_replicated") == 0 && absl::c_none_of(nodes, awaits_drain)) ||
      absl::c_none_of(nodes, lacks_space)) {
    return;
  }
  problems += MakeProblem(
      "warning", "no_replica_space",
      fmt::format("These nodes lack the disk space for a replica: {}. A drain or a rebuild "
                  "waits unless another node has it. Add a node, or free space.",
                  ListNames(nodes, "address", lacks_space)));
}

void AddNodeWarnings(const json& status, json& problems) {
  for (const json& duplicate : status.at("duplicate_nodes")) {
    problems += MakeProblem(
        "warning", "duplicate_node",
        fmt::format("Duplicate node id {} at {}: stop the node whose data directory is a copy, "
                    "and then restart the other.",
                    duplicate.value("id", ""),
                    fmt::join(duplicate.at("addresses").get<std::vector<std::string>>(), " and ")));
  }
  for (const json& node : status.at("unconfirmed_nodes")) {
    problems += MakeProblem(
        "warning", "unconfirmed_node",
        fmt::format(
            "{0} has another data directory than node {1}, whose address it took, and a group "
            "takes only one such node. If its volume is not mounted, restart it with the "
            "volume. If the other directory is lost, run `rpstore node remove --dead {1}`.",
            node.value("address", ""), node.value("previous_id", "")));
  }
  for (const std::string& address :
       status.value("nodes_without_volumes", std::set<std::string>())) {
    problems += MakeProblem(
        "warning", "node_without_volume",
        fmt::format("The data directory of {} is in its container's writable layer, and a group "
                    "takes only one such node. Restart it with a volume.",
                    address));
  }
  const auto is_outside = [](const json& node) { return node.at("joined") != true; };
  if (status.at("initialized") == true && absl::c_any_of(status.at("nodes"), is_outside)) {
    problems += MakeProblem("warning", "node_not_joined",
                            fmt::format("These nodes have not joined. Restart them with a running "
                                        "member in --join: {}.",
                                        ListNames(status.at("nodes"), "address", is_outside)));
  }
  if (const std::size_t count = status.at("nodes_down")) {
    const auto is_down = [](const json& node) { return node.at("up") != true; };
    problems += MakeProblem("warning", "nodes_down",
                            fmt::format("{} down: {}.", FormatCount(count, "node is", "nodes are"),
                                        ListNames(status.at("nodes"), "address", is_down)));
  }
  if (const std::size_t count = status.at("groups_under_replicated")) {
    const auto is_behind = [](const json& node) {
      return node.at("up") == true && node.at("unhealthy_replicas") > 0;
    };
    const std::string names = ListNames(status.at("nodes"), "address", is_behind);
    problems += MakeProblem(
        "warning", "groups_under_replicated",
        FormatCount(count, "group has", "groups have") + " fewer than three healthy replicas." +
            (names.empty() ? "" : fmt::format(" Running, but behind or damaged: {}.", names)));
  }
}

void AddUpgradeWarnings(const json& status, json& problems) {
  if (status.at("initialized") == true && status.at("upgrade_finalized") != true) {
    const auto is_prepared = [](const json& node) { return node.at("can_roll_back") == false; };
    problems +=
        absl::c_any_of(status.at("nodes"), is_prepared)
            ? MakeProblem(
                  "warning", "upgrade_interrupted",
                  fmt::format("These nodes can no longer go back to the previous release: {}. "
                              "Repeat `rpstore upgrade finalize`.",
                              ListNames(status.at("nodes"), "address", is_prepared)))
            : MakeProblem(
                  "warning", "upgrade_not_finalized",
                  "The cluster uses the formats of the previous release. Once every node is "
                  "upgraded, run `rpstore upgrade finalize`.");
  }
  if (status.at("versions").size() > 1) {
    const auto is_up = [](const json& node) { return node.at("up") == true; };
    problems += MakeProblem("warning", "mixed_versions",
                            fmt::format("The nodes run different versions: {}.",
                                        ListNames(status.at("nodes"), "version", is_up)));
  }
}

void AddZoneWarnings(const json& status, json& problems) {
  const std::size_t count = status.at("groups_with_zone_majority");
  if (count > 0 && status.at("zones").size() > 1) {
    const auto has_majority = [](const json& group) {
      return !group.at("majority_zone").is_null();
    };
    problems += MakeProblem(
        "warning", "zone_majority",
        fmt::format("{} a majority in one zone, and would be unavailable without it: {}.",
                    FormatCount(count, "group has", "groups have"),
                    ListNames(status.at("group_details"), "majority_zone", has_majority)));
  }
  std::map<std::string, std::vector<std::string>> spellings;
  for (const json& zone : status.at("zones")) {
    const std::string name = zone.at("zone");
    if (status.at("zones").size() > 2 && zone.value("needed_for_leases", false)) {
      problems += MakeProblem(
          "warning", "zone_needed_for_leases",
          fmt::format("Zone {} has half of the nodes or more. Without it, the others would lose "
                      "their membership leases and stop serving. Add nodes in other zones.",
                      name));
    }
    spellings[absl::AsciiStrToLower(name)].push_back(name);
  }
  for (const auto& [lowercase_name, names] : spellings) {
    if (names.size() == 1) continue;
    problems += MakeProblem("warning", "zone_spelling",
                            fmt::format("The zone names {} differ only by case, but replicas are "
                                        "placed as if they were separate zones.",
                                        fmt::join(names, " and ")));
  }
}

void AddDivergedCopyWarning(const json& status, json& problems) {
  const json copies = status.value("retained_copies", json::array());
  const auto has_diverged = [](const json& copy) { return copy.at("reason") == "diverged"; };
  if (absl::c_none_of(copies, has_diverged)) return;
  problems += MakeProblem(
      "warning", "diverged_copy",
      fmt::format("Acknowledged writes may exist only in a retained copy on {}. Merge it with "
                  "`rpstore salvage` and `rpstore restore`, then run `rpstore copies delete`.",
                  ListNames(copies, "node", has_diverged)));
}

void AddUnwrittenCopyWarning(const json& status, json& problems) {
  const auto has_unwritten_copy = [](const json& node) {
    return node.value("unwritten_copies", 0) > 0;
  };
  if (absl::c_none_of(status.at("nodes"), has_unwritten_copy)) return;
  problems += MakeProblem(
      "warning", "unwritten_copy",
      fmt::format("These nodes cannot write a retained copy, and a restart may lose its records. "
                  "Free their disks before you stop them: {}.",
                  ListNames(status.at("nodes"), "address", has_unwritten_copy)));
}

}  // namespace

json ListProblems(const json& status) {
  json problems = json::array();
  AddOutages(status, problems);
  AddNodeOutages(status, problems);
  AddLeaseProblems(status, problems);
  AddDivergedCopyWarning(status, problems);
  AddUnwrittenCopyWarning(status, problems);
  AddNodeWarnings(status, problems);
  AddUpgradeWarnings(status, problems);
  AddProgressWarnings(status, problems);
  AddCapacityWarnings(status, problems);
  AddReplicaSpaceWarning(status, problems);
  AddZoneWarnings(status, problems);
  return problems;
}

}  // namespace rpstore::admin
