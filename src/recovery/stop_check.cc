#include "recovery/stop_check.h"

#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "recovery/plan/stop_plan.h"

namespace rpstore::admin {
namespace {

// Longer than the timeout of the relay's own call.
constexpr Duration kLinkTimeout = std::chrono::seconds(3);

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
void CheckLinks(const InvocationPointer& invocation, const NodeLinks& links,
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

void CheckNodesCanStop(const InvocationPointer& invocation, const ClusterReport& cluster,
                       const NodeSet& nodes) {
  StopPlan plan = PlanStop(cluster, nodes);
  if (!plan.risks.empty()) return ReplyWithReasons(*invocation, plan.risks);
  CheckLinks(invocation, plan.links, std::move(plan.remaining_members));
}

}  // namespace rpstore::admin
