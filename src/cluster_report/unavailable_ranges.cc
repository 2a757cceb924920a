#include "cluster_report/unavailable_ranges.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>
#include <utility>

#include "cluster_report/completeness.h"
#include "routing/wire_conversion.h"

namespace rpstore::admin {
namespace {

constexpr std::size_t kMaxNamedAddresses = 12;

std::string DescribeRestartableNodes(const ClusterReport& cluster) {
  std::vector<NodeInfo> nodes = cluster.ListNodes(NodeState::kRestartable);
  nodes.resize(std::min(nodes.size(), kMaxNamedAddresses));
  return fmt::to_string(fmt::join(DescribeNodes(nodes), ", "));
}

std::string DescribeConfirmationWait(const ClusterReport& cluster) {
  std::string wait = "every group and the other nodes, to confirm its ownership";
  const Status status = CheckAllowsConfirmation(cluster);
  if (!status.ok()) wait += ": " + status.message();
  const std::string restartable = DescribeRestartableNodes(cluster);
  if (restartable.empty() || cluster.ListHostsThatMayReturn().size() <= 1) return wait;
  return fmt::format(
      "{}. Former nodes count until they return or are removed with --dead, such as {}", wait,
      restartable);
}

UnavailableRanges ListWithheldRanges(const ClusterReport& cluster) {
  UnavailableRanges withheld;
  for (const auto& [id, group] : cluster.groups) {
    if (group.GetBestReplica().withheld().empty()) continue;
    const std::string wait = group.replicas.size() < 2
                                 ? "a second replica: add a node if none is spare"
                                 : DescribeConfirmationWait(cluster);
    // The regions of different slots are not reported in key order.
    if (group.GetBestReplica().has_more_withheld()) withheld.MarkIncomplete("");
    for (const wire::Range& range : group.GetBestReplica().withheld()) {
      withheld.Append({ParseRegion(range), id, wait});
    }
  }
  return withheld;
}

RangeSearch PlanUnavailableSearch(const ClusterReport& cluster,
                                  const std::set<GroupId>& groups_at_risk) {
  std::map<GroupId, std::string> waits;
  UnavailableRanges withheld = ListWithheldRanges(cluster);
  std::set<std::string> unreachable_addresses;
  for (const auto& [id, group] : cluster.groups) {
    if (group.IsAvailable() && !groups_at_risk.contains(id)) continue;
    waits[id] = group.DescribeWait(group.IsAvailable() ? "an intact quorum" : "");
    // A replica that lags, or has restarted at its checkpoint, does not list all of its buckets.
    if (unreachable_addresses.size() >= kMaxNamedAddresses) continue;
    for (const Peer& member : group.route.members) {
      if (group.FindReplica(member.id) == nullptr) unreachable_addresses.insert(member.address);
    }
  }
  // After a restart, a node knows of no group whose replicas have all stayed down. If every known
  // group is available, PlanOwnerlessSearch finds those without mistaking a handoff for one.
  for (const auto& [id, node] : cluster.nodes) {
    if (!waits.empty() && !cluster.reports.contains(id) &&
        cluster.reports.size() + 3 <= cluster.nodes.size() &&
        unreachable_addresses.size() < kMaxNamedAddresses) {
      unreachable_addresses.insert(node.peer.address);
    }
  }
  GroupSelection listed = cluster.SelectAllGroups();
  if (unreachable_addresses.empty()) {
    std::erase_if(listed, [&](const auto& entry) { return !waits.contains(entry.first); });
  } else {
    // The keys of a group with no reachable replica are those that no other group owns.
    waits[GroupId{}] = fmt::format("nodes among {}", fmt::join(unreachable_addresses, ", "));
  }
  return {SelectListingSources(listed), std::move(waits), std::move(withheld)};
}

// Spares most calls the listing of all buckets.
bool MayHaveOwnerlessRanges(const ClusterReport& cluster) {
  // The replicas of an unavailable group may not list all of its buckets.
  const GroupSelection available = cluster.SelectAvailableGroups();
  return available.size() == cluster.groups.size() && !DoBoundsDigestsCoverKeySpace(available);
}

std::string DescribeOwnerlessWait(const ClusterReport& cluster) {
  std::multiset<std::string> hosts = cluster.ListUnresponsiveHosts();
  while (hosts.size() > kMaxNamedAddresses) hosts.erase(std::prev(hosts.end()));
  if (!hosts.empty()) return fmt::format("nodes among {}", fmt::join(hosts, ", "));
  const std::string nodes = DescribeRestartableNodes(cluster);
  if (nodes.empty()) return "`rpstore repair`";
  return fmt::format("the disks of former nodes, such as {}, or else `rpstore repair`", nodes);
}

RangeSearch PlanOwnerlessSearch(const ClusterReport& cluster) {
  const GroupSelection groups = cluster.SelectAllGroups();
  RangeSearch search{.sources = SelectListingSources(groups),
                     .waits = {{GroupId{}, DescribeOwnerlessWait(cluster)}},
                     .found = ListWithheldRanges(cluster),
                     .expected_gaps = CollectMovingRanges(groups),
                     .confirms_gaps = true};
  for (const UnavailableRange& withheld : search.found.ranges) {
    search.expected_gaps.Add(withheld.region.range, withheld.region.slots);
  }
  // Withheld ranges that were not reported would look ownerless.
  if (!search.found.complete) return {.found = std::move(search.found)};

  return search;
}

}  // namespace

void FindRangesAtRisk(const InvocationPointer& invocation, const ClusterReport& cluster,
                      const std::set<GroupId>& groups_at_risk, Callback<UnavailableRanges> done) {
  RangeSearch search = PlanUnavailableSearch(cluster, groups_at_risk);
  search.time_limit = (invocation->deadline - invocation->context.runtime.Now()) / 4;
  RunRangeSearch(invocation, std::move(search),
                 [done = std::move(done)](UnavailableRanges found) mutable {
                   if (!std::exchange(found.complete, true)) {
                     found.ranges.push_back({{{found.first_omitted_key, GetEndKey()}},
                                             GroupId{},
                                             "groups that the search has not listed one by one"});
                   }
                   done(std::move(found));
                 });
}

void FindUnavailableOrOwnerlessRanges(const InvocationPointer& invocation,
                                      const ClusterReport& cluster, std::string start_key,
                                      TimePoint deadline, Callback<UnavailableRanges> done) {
  RangeSearch search;
  if (invocation->context.membership.cluster_id() != ClusterId{} &&
      MayHaveOwnerlessRanges(cluster)) {
    invocation->context.runtime.HitProbe("admin.gap_search_started");
    search = PlanOwnerlessSearch(cluster);
    search.start_key = std::move(start_key);
    search.deadline = deadline;
  } else {
    // Neither a handoff between available groups nor a stalled leader makes a range unavailable.
    search = PlanUnavailableSearch(cluster, {});
    search.expected_gaps = CollectMovingRanges(cluster.SelectAvailableGroups());
    search.replaces_sources = true;
    search.omits_moved_ranges = true;
  }
  RunRangeSearch(invocation, std::move(search), std::move(done));
}

}  // namespace rpstore::admin
