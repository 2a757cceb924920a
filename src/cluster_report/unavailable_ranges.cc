#include "cluster_report/unavailable_ranges.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>
#include <utility>

#include "cluster_report/removal_record.h"
#include "routing/wire_conversion.h"

namespace rpstore::admin {
namespace {

constexpr std::size_t kMaxNamedAddresses = 12;

std::string DescribeRestartableNodes(const Membership& membership, const ClusterReport& survey) {
  std::vector<NodeInfo> nodes = ListRestartableNodes(membership, survey);
  nodes.resize(std::min(nodes.size(), kMaxNamedAddresses));
  return fmt::to_string(fmt::join(DescribeNodes(nodes), ", "));
}

std::string DescribeConfirmationWait(const Membership& membership, const ClusterReport& survey) {
  std::string wait = "every group and the other nodes, to confirm its ownership";
  const Status obstacle = CheckSurveyAllowsConfirmation(membership, survey);
  if (!obstacle.ok()) wait += ": " + obstacle.message();
  const std::string departed = DescribeRestartableNodes(membership, survey);
  if (departed.empty() || ListHostsThatMayReturn(membership, survey).size() <= 1) return wait;
  return fmt::format(
      "{}. Former nodes count until they return or are removed with --dead, such as {}", wait,
      departed);
}

UnavailableRanges ListWithheldRanges(const Membership& membership, const ClusterReport& survey) {
  UnavailableRanges withheld;
  for (const auto& [id, group] : survey.groups) {
    if (group.GetBestReplica().withheld().empty()) continue;
    const std::string wait = group.replicas.size() < 2
                                 ? "a second replica: add a node if none is spare"
                                 : DescribeConfirmationWait(membership, survey);
    // The regions of different slots are not reported in key order.
    if (group.GetBestReplica().has_more_withheld()) withheld.MarkIncomplete("");
    for (const wire::Range& range : group.GetBestReplica().withheld()) {
      withheld.Append({ParseRegion(range), id, wait});
    }
  }
  return withheld;
}

RangeSearch PlanUnavailableSearch(const Membership& membership, ClusterReport survey) {
  std::map<GroupId, std::string> waits;
  UnavailableRanges withheld = ListWithheldRanges(membership, survey);
  std::set<std::string> unreachable_addresses;
  for (const auto& [id, group] : survey.groups) {
    if (group.IsAvailable()) continue;
    waits[id] = group.DescribeWait();
    // A replica that lags, or has restarted at its checkpoint, does not list all of its buckets.
    if (unreachable_addresses.size() >= kMaxNamedAddresses) continue;
    for (const Peer& member : group.route.members) {
      if (group.FindReplica(member.id) == nullptr) unreachable_addresses.insert(member.address);
    }
  }
  // After a restart, a node knows of no group whose replicas have all stayed down. If every known
  // group is available, PlanOwnerlessSearch finds those without mistaking a handoff for one.
  for (const auto& [id, node] : survey.nodes) {
    if (!waits.empty() && !survey.reports.contains(id) &&
        survey.reports.size() + 3 <= survey.nodes.size() &&
        unreachable_addresses.size() < kMaxNamedAddresses) {
      unreachable_addresses.insert(node.peer.address);
    }
  }
  if (unreachable_addresses.empty()) {
    std::erase_if(survey.groups, [](const auto& entry) { return entry.second.IsAvailable(); });
  } else {
    // The keys of a group with no reachable replica are those that no other group owns.
    waits[GroupId{}] = fmt::format("nodes among {}", fmt::join(unreachable_addresses, ", "));
  }
  return {std::move(survey), std::move(waits), std::move(withheld)};
}

// Spares most calls the listing of all buckets.
bool MayHaveOwnerlessRanges(const ClusterReport& survey) {
  // The replicas of an unavailable group may not list all of its buckets.
  const auto is_available = [](const auto& entry) { return entry.second.IsAvailable(); };
  return absl::c_all_of(survey.groups, is_available) && !DoBoundsDigestsCoverKeySpace(survey);
}

std::string DescribeOwnerlessWait(const Membership& membership, const ClusterReport& survey) {
  std::multiset<std::string> hosts = ListUnresponsiveHosts(membership, survey);
  while (hosts.size() > kMaxNamedAddresses) hosts.erase(std::prev(hosts.end()));
  if (!hosts.empty()) return fmt::format("nodes among {}", fmt::join(hosts, ", "));
  const std::string nodes = DescribeRestartableNodes(membership, survey);
  if (nodes.empty()) return "`rpstore repair`";
  return fmt::format("the disks of former nodes, such as {}, or else `rpstore repair`", nodes);
}

RangeSearch PlanOwnerlessSearch(const Membership& membership, ClusterReport survey) {
  RangeSearch search{.waits = {{GroupId{}, DescribeOwnerlessWait(membership, survey)}},
                     .found = ListWithheldRanges(membership, survey),
                     .expected_gaps = CollectMovingRanges(survey),
                     .confirms_gaps = true};
  for (const UnavailableRange& withheld : search.found.ranges) {
    search.expected_gaps.Add(withheld.region.range, withheld.region.slots);
  }
  // Withheld ranges that were not reported would look ownerless.
  if (!search.found.complete) return {.found = std::move(search.found)};
  search.survey = std::move(survey);
  return search;
}

}  // namespace

void FindUnavailableRanges(const InvocationPointer& invocation, ClusterReport survey,
                           Callback<UnavailableRanges> done) {
  RangeSearch search = PlanUnavailableSearch(invocation->context.membership, std::move(survey));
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

void FindUnavailableOrOwnerlessRanges(const InvocationPointer& invocation, ClusterReport survey,
                                      std::string start_key, Callback<UnavailableRanges> done) {
  const Membership& membership = invocation->context.membership;
  if (membership.cluster_id() == ClusterId{} || !MayHaveOwnerlessRanges(survey)) {
    return RunRangeSearch(invocation, PlanUnavailableSearch(membership, std::move(survey)),
                          std::move(done));
  }
  invocation->context.runtime.HitProbe("admin.gap_search_started");
  RangeSearch search = PlanOwnerlessSearch(membership, std::move(survey));
  search.start_key = std::move(start_key);
  RunRangeSearch(invocation, std::move(search), std::move(done));
}

}  // namespace rpstore::admin
