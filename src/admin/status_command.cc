#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "admin/commands.h"
#include "admin/retained_copies.h"
#include "admin/seed_suggestion.h"
#include "admin/status_problems.h"
#include "base/upgrade.h"
#include "cluster_report/busiest_clients.h"
#include "cluster_report/busiest_keys.h"
#include "cluster_report/cluster_collector.h"
#include "cluster_report/lease_quorum.h"
#include "cluster_report/unavailable_ranges.h"
#include "index/page_directory.h"
#include "placement/unconfirmed_nodes.h"
#include "protocol/json_bytes.h"
#include "recovery/plan/disk_confirmation_plan.h"
#include "runtime/address.h"
#include "settings/retention_check.h"
#include "settings/retention_suspension.h"

namespace rpstore::admin {
namespace {

using nlohmann::json;

// The reply takes under 2 s although nodes stall. A group is unavailable only if it has no leader
// in any round, and the rounds span several election timeouts.
constexpr Duration kRoundTimeout = std::chrono::milliseconds(1300);
constexpr Duration kRetryPeriod = std::chrono::milliseconds(1600);
constexpr Duration kReplyPeriod = std::chrono::milliseconds(1800);

// Indexed by NodeMode.
constexpr std::array kModeNames = {"active", "draining", "removed", "dead", "dead"};

// Indexed by NodeReport::LeaseState.
constexpr std::array kLeaseStateNames = {"not_required", "held", "disabled", "expired"};

void AddToField(json& object, const char* name, std::uint64_t amount) {
  object[name] = object.value(name, std::uint64_t{0}) + amount;
}

// Returns the zone of most of the group's voters, or null. Names that differ only by case probably
// denote one zone.
json FindMajorityZone(const ClusterReport& cluster, const GroupRoute& route) {
  std::map<std::string, std::size_t> voter_counts;
  for (const Peer& member : route.members) {
    const std::string& zone = cluster.nodes.at(member.id).zone;
    if (!zone.empty() && 2 * ++voter_counts[absl::AsciiStrToLower(zone)] > route.members.size()) {
      return zone;
    }
  }
  return nullptr;
}

void AddGroups(const ClusterReport& cluster, json& status) {
  const auto add_totals = [&status](const wire::ReplicaReport& replica) {
    AddToField(status, "buckets", replica.bucket_count());
    AddToField(status, "splits", replica.splits());
    AddToField(status, "merges", replica.merges());
    AddToField(status, "handoffs", replica.handoffs());
    AddToField(status, "moved_bytes", replica.moved_bytes());
    AddToField(status, "ingested_bytes", replica.ingested_bytes());
    AddToField(status, "writes_per_second", std::llround(replica.writes_per_second()));
  };
  add_totals({});
  status["groups"] = cluster.groups.size();
  status["groups_unavailable"] = status["groups_under_replicated"] = 0;
  status["groups_with_zone_majority"] = 0;
  json& entries = status["group_details"] = json::array();
  for (const auto& [id, group] : cluster.groups) {
    const wire::ReplicaReport& best = group.GetBestReplica();
    add_totals(best);
    AddToField(status, "groups_unavailable", group.IsAvailable() ? 0 : 1);
    AddToField(status, "groups_under_replicated", group.IsUnderReplicated() ? 1 : 0);
    entries.push_back({{"id", FormatHexId(id)},
                       {"replicas", group.ListAddresses()},
                       {"term", ToInteger(group.route.term)},
                       {"available", group.IsAvailable()},
                       {"state", GetQuorumStateName(group.state)},
                       {"under_replicated", group.IsUnderReplicated()},
                       {"majority_zone", FindMajorityZone(cluster, group.route)},
                       {"changing_members", best.changing_members()},
                       {"expiry_suspended", best.is_expiry_suspended()},
                       {"waiting_for", group.IsAvailable() ? "" : group.DescribeWait()},
                       {"needs_disk_confirmation", NeedsDiskConfirmation(cluster, group)},
                       {"dead_voter", group.blocking_dead_voter == NodeId{}
                                          ? json()
                                          : json(FormatHexId(group.blocking_dead_voter))},
                       {"buckets", best.bucket_count()},
                       {"disk_bytes", best.disk_bytes()},
                       {"writes_per_second", std::llround(best.writes_per_second())}});
    AddToField(status, "groups_with_zone_majority",
               entries.back()["majority_zone"].is_null() ? 0 : 1);
  }
}

// Adds the figures of one event loop to the entry of its process.
void AddEventLoop(const wire::NodeReport& report, std::size_t membership_count, json& host) {
  std::uint64_t leader_count = 0;
  std::uint64_t disk_bytes = 0;
  double writes_per_second = 0;
  for (const wire::ReplicaReport& replica : report.replicas()) {
    leader_count += replica.leader() ? 1 : 0;
    disk_bytes += replica.disk_bytes();
    writes_per_second += replica.writes_per_second();
  }
  AddToField(host, "threads", 1);
  AddToField(host, "groups", membership_count);
  AddToField(host, "leaders", leader_count);
  AddToField(host, "disk_bytes", disk_bytes);
  AddToField(host, "data_bytes", report.data_bytes());
  AddToField(host, "writes_per_second", std::llround(writes_per_second));
  AddToField(host, "reads_per_second", report.reads_per_second());
  AddToField(host, "connections", report.connections());
  AddToField(host, "messages_received", report.messages_received());
  AddToField(host, "index_lookups", report.index_lookups());
  AddToField(host, "unwritten_copies", report.unwritten_copy_count());
  const auto is_damaged = [](const wire::ReplicaReport& replica) { return replica.damaged(); };
  AddToField(host, "damaged_replicas",
             absl::c_count_if(report.replicas(), is_damaged) +
                 absl::c_count_if(report.closed_replicas(), is_damaged));
  host["disk_full"] = host.value("disk_full", false) || report.is_disk_full();
  host["lacks_replica_space"] = host.value("lacks_replica_space", false) || report.is_disk_full() ||
                                report.has_refused_replica();
  if (host.value("disk_fault", "").empty()) host["disk_fault"] = report.disk_fault();
  host["joined"] = host.value("joined", true) && !report.has_no_cluster_id();
  if (host.value("lease", "") != "expired" &&
      wire::NodeReport::LeaseState_IsValid(report.lease_state())) {
    host["lease"] = kLeaseStateNames.at(report.lease_state());
  }
  host["version"] = report.version();
  host["can_roll_back"] = host.value("can_roll_back", true) &&
                          ClusterVersion{report.required_cluster_version()} < kLatestClusterVersion;
  host["disk_available_bytes"] = report.disk_available_bytes();
}

// To an operator a node is a process, so the event loops of one host share an entry.
void AddNodes(const ClusterReport& cluster, json& status) {
  std::map<NodeId, std::size_t> membership_counts;
  std::map<NodeId, std::size_t> stall_counts;
  std::map<NodeId, std::size_t> unhealthy_counts;
  for (const auto& [id, group] : cluster.groups) {
    for (const std::uint64_t node : group.GetBestReplica().stalled_members())
      ++stall_counts[NodeId{node}];
    for (const Peer& member : group.route.members) {
      ++membership_counts[member.id];
      if (group.IsUnderReplicated() && !group.IsHealthy(member.id)) ++unhealthy_counts[member.id];
    }
  }
  std::map<std::pair<std::string_view, HostId>, json> hosts;
  for (const auto& [id, node] : cluster.nodes) {
    const auto report = cluster.reports.find(id);
    const bool up = report != cluster.reports.end();
    if (IsLost(cluster.GetNodeState(id)) && membership_counts[id] == 0) continue;
    const std::string_view address = GetHostAddress(node.peer.address);
    json& host = hosts[{address, node.host}];
    host.update({{"id", FormatHexId(node.host)},
                 {"address", address},
                 {"zone", node.zone},
                 {"http_address", node.http_address},
                 {"mode", kModeNames.at(ToInteger(node.mode))},
                 {"up", up && (host.is_null() || host["up"] == true)}});
    AddToField(host, "unhealthy_replicas", unhealthy_counts[id]);
    AddToField(host, "stalled_replicas", stall_counts[id]);
    AddEventLoop(up ? report->second : wire::NodeReport::default_instance(), membership_counts[id],
                 host);
  }
  status["nodes_up"] = status["nodes_down"] = 0;
  json& entries = status["nodes"] = json::array();
  for (auto& [key, host] : hosts) {
    AddToField(status, host["up"] == true ? "nodes_up" : "nodes_down", 1);
    AddToField(status, "disk_bytes", host["disk_bytes"]);
    if (host["up"] != true) host["can_roll_back"] = nullptr;
    entries.push_back(std::move(host));
  }
}

void SummarizeNodes(json& status) {
  std::map<std::string, json> zones;
  std::map<std::string, std::size_t> version_counts;
  for (const json& node : status["nodes"]) {
    const bool is_up = node["up"];
    if (is_up) ++version_counts[node["version"]];
    json& zone = zones[node["zone"]];
    zone["zone"] = node["zone"];
    AddToField(zone, "nodes_up", is_up ? 1 : 0);
    AddToField(zone, "nodes_down", is_up ? 0 : 1);
    for (const char* name : {"groups", "leaders", "data_bytes", "writes_per_second"}) {
      AddToField(zone, name, node[name]);
    }
  }
  status["versions"] = version_counts;
  json& entries = status["zones"] = json::array();
  for (auto& [name, zone] : zones) entries.push_back(std::move(zone));
}

void MarkZoneNeededForLeases(const ClusterReport& cluster, json& zones) {
  const std::optional<std::string> needed_zone = FindZoneNeededForLeases(cluster);
  for (json& zone : zones) zone["needed_for_leases"] = zone.value("zone", "") == needed_zone;
}

json ListDuplicateNodes(const ClusterReport& cluster) {
  json entries = json::array();
  for (const auto& [id, report] : cluster.reports) {
    if (report.duplicate_addresses().empty()) continue;
    entries.push_back({{"id", FormatHexId(id)}, {"addresses", report.duplicate_addresses()}});
  }
  return entries;
}

std::set<std::string> ListAddressesWithoutVolumes(const Membership& membership) {
  std::set<std::string> addresses;
  for (const NodeInfo& node : placement::ListNodesWithoutVolumes(membership)) {
    if (node.up) addresses.emplace(GetHostAddress(node.peer.address));
  }
  return addresses;
}

// One entry per process. The id of a host names all its event loops.
json ListUnconfirmedNodes(const Membership& membership, const ClusterReport& cluster) {
  std::set<std::pair<std::string, std::string>> addresses_by_previous_id;
  for (const auto& [node, predecessor] : placement::ListUnconfirmedNodes(membership)) {
    if (!cluster.reports.contains(node.peer.id) || cluster.reports.contains(predecessor.peer.id)) {
      continue;
    }
    const std::string previous_id = predecessor.host == node.host ? FormatHexId(predecessor.peer.id)
                                                                  : FormatHexId(predecessor.host);
    addresses_by_previous_id.emplace(previous_id, GetHostAddress(node.peer.address));
  }
  json entries = json::array();
  for (const auto& [previous_id, address] : addresses_by_previous_id) {
    entries.push_back({{"address", address}, {"previous_id", previous_id}});
  }
  return entries;
}

std::set<std::string> ListForeignAddresses(const ClusterReport& cluster) {
  std::set<std::string> addresses;
  for (const auto& [id, report] : cluster.reports) {
    for (const std::string& address : report.foreign_addresses()) {
      addresses.emplace(GetHostAddress(address));
    }
  }
  return addresses;
}

json DescribeCluster(const Membership& membership, const ClusterReport& cluster) {
  json status = {{"initialized", membership.cluster_id() != ClusterId{}},
                 {"cluster_id", FormatHexId(membership.cluster_id())},
                 {"cluster_version", GetClusterVersionName(membership.version_gate().version())},
                 {"upgrade_finalized", membership.version_gate().IsEnabled(kLatestClusterVersion)},
                 {"index_pages", membership.page_bounds().size()},
                 {"index_page_holders", PageDirectory(membership).GetHolderCount()},
                 {"settings", membership.settings().ListValues()},
                 {"retention_cutoff", FormatRetentionCutoff(cluster)}};
  AddSuggestedSeeds(membership, status);
  AddSuspendedRetention(membership, status);
  AddNodes(cluster, status);
  status["duplicate_nodes"] = ListDuplicateNodes(cluster);
  status["unconfirmed_nodes"] = ListUnconfirmedNodes(membership, cluster);
  status["nodes_without_volumes"] = ListAddressesWithoutVolumes(membership);
  status["foreign_addresses"] = ListForeignAddresses(cluster);
  SummarizeNodes(status);
  MarkZoneNeededForLeases(cluster, status["zones"]);
  AddGroups(cluster, status);
  AddRetainedCopies(cluster, kMaxSummarizedCopies, status);
  status["busiest_routes"] = ListBusiestRoutes(cluster);
  status["busiest_ranges"] = ListBusiestRanges(cluster);
  status["busiest_clients"] = ListBusiestClients(cluster);
  return status;
}

// With the argument "search_start_key", OwnershipMonitor continues a search for ownerless keys that
// stopped at a limit. Only then does the result have "next_search_start_key".
void ReplyWithStatus(const InvocationPointer& invocation, ClusterReportPointer cluster) {
  const auto start_key = GetBytesField(invocation->arguments, "search_start_key");
  if (!start_key) return invocation->reply(MakeError(start_key.error()));
  // The confirmation of a withheld range and `repair` wait for these groups too.
  if (cluster->HasWithheldRange() || cluster->completeness.keys == KeyCoverage::kOwnerlessKeys) {
    cluster = IncludeUnlistedGroups(std::move(cluster));
  }
  auto reply = [invocation, is_resumable = start_key->has_value(),
                status = DescribeCluster(invocation->context.membership, *cluster)](
                   const UnavailableRanges& found) mutable {
    status["unavailable_ranges"] = found.ranges;
    status["unavailable_ranges_complete"] = found.complete;
    if (is_resumable && !found.complete)
      SetBytesField(status, "next_search_start_key", found.first_omitted_key);
    status["problems"] = ListProblems(status);
    invocation->reply(FormatJson(status));
  };
  // Nobody waits for the reply to OwnershipMonitor.
  const TimePoint deadline =
      start_key->has_value() ? invocation->deadline : invocation->arrival_time + kReplyPeriod;
  FindUnavailableOrOwnerlessRanges(invocation, *cluster, start_key->value_or(""), deadline,
                                   std::move(reply));
}

}  // namespace

void RunStatus(const InvocationPointer& invocation) {
  wire::NodeReportRequest request;
  request.set_lists_handoffs(true);
  request.set_lists_busiest(true);
  request.set_lists_retained_copies(true);
  request.set_computes_bounds_digest(true);
  CollectClusterReport(invocation->context,
                       [invocation](ClusterReportPointer cluster) {
                         ReplyWithStatus(invocation, std::move(cluster));
                       },
                       {request,
                        kRoundTimeout,
                        {kRetryPeriod, SelectElectingGroups, &invocation->step_timer},
                        FormerLeaderPolicy::kAccept});
}

}  // namespace rpstore::admin
