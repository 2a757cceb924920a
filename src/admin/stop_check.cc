#include "admin/stop_check.h"

#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster_report/lease_quorum.h"
#include "cluster_report/node_groups.h"

namespace rpstore::admin {
namespace {

// Longer than the timeout of the relay's own call.
constexpr Duration kLinkTimeout = std::chrono::seconds(3);

using Links = std::set<std::pair<NodeId, NodeId>>;  // From the first node to the second.

// Returns an empty string if `group` keeps a quorum without `nodes`.
std::string DescribeQuorumRisk(const GroupReport& group, const NodeSet& nodes) {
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

// No message passes between two followers until their leader stops. So the first node of each link
// must relay a report of the second.
void CheckLinks(const InvocationPointer& invocation, const Links& links,
                std::map<NodeId, NodeInfo> nodes) {
  if (links.empty()) return CheckDisks(invocation, std::move(nodes));
  struct Calls {
    std::map<NodeId, NodeInfo> nodes;
    std::size_t pending_count = 0;
    std::vector<std::string> reasons;
  };
  const auto calls = std::make_shared<Calls>(Calls{std::move(nodes), links.size()});
  for (const auto& [from, to] : links) {
    const Peer sender = calls->nodes.at(from).peer;
    wire::NodeReportRequest request;
    request.set_relay_to(ToInteger(to));
    invocation->context.transport.Call(
        sender, MessageType::kNodeReport, request, {}, kLinkTimeout,
        [invocation, calls, sender,
         recipient = calls->nodes.at(to).peer](const Result<Incoming>& reply) {
          if (!reply) {
            calls->reasons.push_back(fmt::format("{} did not reach {}, its partner in a quorum",
                                                 DescribeNode(sender), DescribeNode(recipient)));
          }
          if (--calls->pending_count > 0) return;
          calls->reasons.empty() ? CheckDisks(invocation, calls->nodes)
                                 : ReplyWithReasons(*invocation, calls->reasons);
        });
  }
}

}  // namespace

void CheckNodesCanStop(const InvocationPointer& invocation, const ClusterReport& survey,
                       const Status& completeness, const NodeSet& nodes) {
  const NodeGroups needed = FindGroupsThatNeedNodes(survey, completeness, nodes);
  std::vector<std::string> reasons;
  if (!needed.completeness.ok()) reasons.push_back(needed.completeness.message());
  std::map<NodeId, NodeInfo> remaining_members;
  Links links;
  for (const GroupReport* group : needed.groups) {
    if (const std::string risk = DescribeQuorumRisk(*group, nodes); !risk.empty()) {
      reasons.push_back(fmt::format("group {} {}", FormatHexId(group->route.group), risk));
    }
    std::vector<NodeId> quorum;
    for (const Peer& member : group->route.members) {
      if (nodes.contains(member.id)) continue;
      remaining_members[member.id] = survey.nodes.at(member.id);
      quorum.push_back(member.id);
    }
    if (quorum.size() == 2) links.insert({{quorum[0], quorum[1]}, {quorum[1], quorum[0]}});
  }
  const auto is_stopped = [&](const NodeInfo& node) {
    return nodes.contains(node.peer.id) || !survey.reports.contains(node.peer.id);
  };
  if (WouldLeasesExpire(survey, is_stopped) || WouldNextRenewalFail(survey, is_stopped)) {
    reasons.emplace_back("the remaining hosts would be too few to renew their membership leases");
  }
  if (!reasons.empty()) return ReplyWithReasons(*invocation, reasons);
  CheckLinks(invocation, links, std::move(remaining_members));
}

}  // namespace rpstore::admin
