#include "server/admin/stop_check.h"

#include <string>
#include <utility>
#include <vector>

#include "server/survey/node_groups.h"

namespace rpstore::admin {
namespace {

// Returns an empty string if `group` keeps a quorum without `nodes`.
std::string DescribeQuorumRisk(const GroupSurvey& group, const NodeSet& nodes) {
  if (!group.IsAvailable()) return "waits for " + group.DescribeWait();
  if (group.GetBestReplica().changing_members()) return "is changing its members";
  std::size_t remaining_count = 0;
  for (const Peer& member : group.route.members) {
    if (nodes.contains(member.id)) continue;
    if (!group.IsHealthy(member.id))
      return "has a replica that is down, behind or damaged on " + member.address;
    ++remaining_count;
  }
  return remaining_count < 2 ? "would have fewer than two replicas" : "";
}

void ReplyWithReasons(Invocation& invocation, const std::vector<std::string>& reasons) {
  invocation.reply(FormatJson({{"safe", reasons.empty()}, {"reasons", reasons}}));
}

// A replica on a hung disk answers, and is caught up until its group writes. So each of `nodes`
// must save its view, with no change.
void CheckDisks(const InvocationPointer& invocation, std::map<NodeId, NodeInfo> nodes) {
  NodeSet ids;
  for (const auto& [id, node] : nodes) ids.insert(id);
  invocation->context.membership.ReplicateNodeModes(
      {}, ids, [invocation, nodes = std::move(nodes)](const std::set<HostId>& saving_hosts) {
        std::vector<std::string> reasons;
        for (const auto& [id, node] : nodes) {
          if (saving_hosts.contains(node.host)) continue;
          reasons.push_back(DescribeNode(node.peer) + " did not complete a write to its disk");
        }
        ReplyWithReasons(*invocation, reasons);
      });
}

}  // namespace

void CheckNodesCanStop(const InvocationPointer& invocation, const ClusterSurvey& survey,
                       const Status& completeness, const NodeSet& nodes) {
  const NodeGroups needed = FindGroupsThatNeedNodes(survey, completeness, nodes);
  std::vector<std::string> reasons;
  if (!needed.completeness.ok()) reasons.push_back(needed.completeness.message());
  std::map<NodeId, NodeInfo> remaining_members;
  for (const GroupSurvey* group : needed.groups) {
    if (const std::string risk = DescribeQuorumRisk(*group, nodes); !risk.empty()) {
      reasons.push_back(fmt::format("group {} {}", FormatHexId(group->route.group), risk));
    }
    for (const Peer& member : group->route.members) {
      if (!nodes.contains(member.id)) remaining_members[member.id] = survey.nodes.at(member.id);
    }
  }
  if (!reasons.empty()) return ReplyWithReasons(*invocation, reasons);
  CheckDisks(invocation, std::move(remaining_members));
}

}  // namespace rpstore::admin
