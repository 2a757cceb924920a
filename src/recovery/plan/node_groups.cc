#include "recovery/plan/node_groups.h"

#include <absl/algorithm/container.h>

namespace rpstore {

NodeGroups FindGroupsThatNeedNodes(const ClusterReport& cluster, const NodeSet& nodes) {
  NodeGroups found;
  std::set<GroupId> held_groups;
  for (const NodeId node : nodes) {
    const std::string description = DescribeNode(cluster.nodes.at(node).peer);
    const auto report = cluster.reports.find(node);
    if (report == cluster.reports.end()) {
      found.completeness = cluster.completeness.status.AddContext(description + " does not answer");
      continue;
    }
    for (const std::uint64_t group : report->second.held_groups()) {
      held_groups.insert(GroupId{group});
      if (!cluster.unlisted_groups.contains(GroupId{group})) continue;
      found.completeness = cluster.completeness.status.AddContext(
          fmt::format("{} holds group {}", description, FormatHexId(GroupId{group})));
    }
  }
  const auto is_named = [&](auto node) { return nodes.contains(NodeId{node}); };
  for (const auto& [id, group] : cluster.groups) {
    // The leader of an available group knows its members, unless a change is uncommitted. Any other
    // copy is a leftover, once two voters have intact ones.
    const auto is_intact = [](const wire::ReplicaReport& replica) { return !replica.damaged(); };
    if (absl::c_any_of(group.possible_voters, is_named) ||
        absl::c_any_of(group.GetBestReplica().members(), is_named) ||
        (held_groups.contains(id) &&
         (!group.IsAvailable() || group.GetBestReplica().changing_members() ||
          absl::c_count_if(group.replicas, is_intact) < 2))) {
      found.groups.push_back(&group);
    }
  }
  return found;
}

}  // namespace rpstore
