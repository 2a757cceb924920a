#include "cli/operator/status_format.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/operator/copy_commands.h"
#include "cli/operator/report_format.h"

namespace rpstore {
namespace {

using nlohmann::json;

void PrintProblems(const json& status) {
  constexpr std::size_t kMaxPrintedRanges = 20;
  if (status.at("problems").empty()) fmt::print("No problems found.\n");
  for (const json& problem : status.at("problems")) {
    fmt::print("{:8} {}\n", absl::AsciiStrToUpper(problem.value("severity", "")),
               absl::CHexEscape(problem.value("message", "")));
  }
  PrintRangeList(status, "unavailable_ranges", "Unavailable ranges:", kMaxPrintedRanges);
  fmt::print("\n");
}

void PrintTotals(const json& status) {
  const auto get_count = [&](const char* name) { return status.value(name, std::uint64_t{0}); };
  fmt::print("Cluster  {}\n", status["initialized"] == true
                                  ? status.value("cluster_id", "")
                                  : "not initialized: run `rpstore init`");
  if (status.contains("seeds")) {
    fmt::print("Seeds    {}\n", absl::CHexEscape(status.value("seeds", "")));
  }
  fmt::print("Nodes    {} up, {} down\n", get_count("nodes_up"), get_count("nodes_down"));
  std::vector<std::string> versions;
  for (const auto& entry : status["versions"].items()) {
    versions.push_back(
        fmt::format("{} on {}", absl::CHexEscape(entry.key()), entry.value().dump()));
  }
  fmt::print("Versions {}; cluster version {}\n", fmt::join(versions, ", "),
             absl::CHexEscape(status.value("cluster_version", "")));
  fmt::print("Groups   {} ({} under-replicated, {} unavailable)\n", get_count("groups"),
             get_count("groups_under_replicated"), get_count("groups_unavailable"));
  fmt::print("Buckets  {} (splits {}, merges {}, handoffs {}, index pages {})\n",
             get_count("buckets"), get_count("splits"), get_count("merges"), get_count("handoffs"),
             get_count("index_pages"));
  fmt::print("Expiry   retention {}, cutoff {}\n\n", status["settings"].value("retention", ""),
             status.value("retention_cutoff", ""));
}

// A spread route can have dozens of nodes, so a row names only those of its busiest group.
void PrintBusiest(const char* heading, json rows, const std::vector<std::string>& columns) {
  constexpr std::ptrdiff_t kMaxRowCount = 5;
  constexpr std::size_t kMaxNodeCount = 3;
  if (rows.empty()) return;
  rows.erase(rows.begin() + std::min(std::ssize(rows), kMaxRowCount), rows.end());
  for (json& row : rows) {
    if (!row.contains("nodes")) continue;
    std::vector<std::string> nodes = row["nodes"];
    if (nodes.size() > kMaxNodeCount) {
      nodes[kMaxNodeCount] = fmt::format("+{}", nodes.size() - kMaxNodeCount);
      nodes.resize(kMaxNodeCount + 1);
    }
    row["nodes"] = fmt::to_string(fmt::join(nodes, " "));
  }
  fmt::print("{}\n", heading);
  PrintJsonTable(rows, columns);
  fmt::print("\n");
}

}  // namespace

void PrintStatus(json status) {
  PrintProblems(status);
  PrintTotals(status);
  constexpr std::size_t kMaxPrintedCopies = 5;
  PrintRetainedCopies(status, kMaxPrintedCopies);
  if (status["zones"].size() > 1) {
    PrintJsonTable(status["zones"], {"zone", "nodes_up", "nodes_down", "groups", "leaders",
                                     "data_bytes", "writes_per_second"});
    fmt::print("\n");
  }
  PrintBusiest("Busiest routes:", status["busiest_routes"],
               {"route", "writes_per_second", "groups", "nodes"});
  PrintBusiest("Busiest ranges:", status["busiest_ranges"],
               {"writes_per_second", "reads_per_second", "nodes", "low", "high", "slots"});
  PrintBusiest(
      "Busiest clients:", status["busiest_clients"],
      {"name", "role", "host", "requests_per_second", "bytes_per_second", "certificate_id"});
  absl::c_stable_partition(status["nodes"], [](const json& node) { return node.at("up") != true; });
  for (json& node : status["nodes"]) {
    node["state"] = node["up"] == true ? "up" : "down";
    // 0 means not measured: the node is down or has just started.
    if (node["disk_available_bytes"] == 0) node["disk_available_bytes"] = nullptr;
  }
  PrintJsonTable(status["nodes"],
                 {"address", "id", "zone", "state", "mode", "version", "groups", "leaders",
                  "data_bytes", "disk_available_bytes", "writes_per_second"});
}

}  // namespace rpstore
