// The commands take {"nodes": [ADDRESS or ID, ...]}, and act on every event loop of those hosts.

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "admin/commands.h"
#include "admin/node_names.h"
#include "cluster_report/coverage_search.h"
#include "recovery/dead_removal.h"
#include "recovery/node_drain.h"
#include "recovery/stop_check.h"

// Beyond the arguments in docs/reference/status.md, `node-remove` takes:
//
//   running_nodes   Maps the ids of nodes that the caller has reached to their addresses. The
//                   command refuses if it has not heard from one of them.
//   list_only       Changes nothing, and returns `nodes`, each with `id` and `address`. With `dead`
//                   and `accept_data_loss`, it also returns `affected_ranges` and `list_id`.
//   list_id         If other groups are at risk than in that list, the call acts like `list_only`,
//                   with `done` false.
namespace rpstore::admin {
namespace {

constexpr Duration kMaxRetryPeriod = std::chrono::seconds(6);

std::vector<std::string> GetNodeNames(const Invocation& invocation) {
  return invocation.arguments.at("nodes").get<std::vector<std::string>>();
}

// A forced recovery needs an answer from every host that it does not name. An election would only
// lengthen its list of ranges.
RetryPolicy MakeRecoveryRetryPolicy(Invocation& invocation) {
  const auto select = [names = GetNodeNames(invocation)](const ClusterReport& cluster) {
    const Result<NodeSet> named = ResolveNodes(cluster, names, /*prefer_up=*/false);
    if (!named) return RetrySelection();
    RetrySelection selection = SelectElectingGroups(cluster);
    // Any retry includes the named nodes, since one that has returned meanwhile must be refused.
    if (!selection.groups.empty() || !cluster.ListUnresponsiveHosts(*named).empty()) {
      selection.nodes = SelectUnresponsiveNodes(cluster).nodes;
    }
    return selection;
  };
  const Duration remaining = invocation.deadline - invocation.context.runtime.Now();
  return {std::min(kMaxRetryPeriod, remaining / 2), select, &invocation.step_timer};
}

// Passes a report and the named nodes to `done`.
void ResolveNamedNodes(const InvocationPointer& invocation, bool prefer_up, RetryPolicy retries,
                       Callback<const ClusterReportPointer&, const NodeSet&> done) {
  NodeSet asked_nodes;
  for (const auto& [id, node] : invocation->context.membership.nodes()) asked_nodes.insert(id);
  auto resolve = [invocation, prefer_up, names = GetNodeNames(*invocation),
                  asked_nodes = std::move(asked_nodes),
                  done = std::move(done)](const ClusterReportPointer& cluster) mutable {
    const Result<NodeSet> nodes = ResolveNodes(*cluster, names, prefer_up);
    if (!nodes) return invocation->reply(MakeError(nodes.error()));
    // A node that was not asked has no report, although it may be running.
    for (const NodeId node : *nodes) {
      if (asked_nodes.contains(node) || !invocation->context.membership.nodes().contains(node))
        continue;
      return invocation->reply(MakeError(StatusCode::kUnavailable,
                                         "node {} joined during the command; nothing was changed",
                                         FormatHexId(node)));
    }
    done(cluster, *nodes);
  };
  CollectReportAndSearchCoverage(invocation, {.retries = std::move(retries)}, std::move(resolve));
}

}  // namespace

void RunNodeDrain(const InvocationPointer& invocation) {
  const bool cancel = invocation->arguments.value("cancel", false);
  ResolveNamedNodes(invocation, /*prefer_up=*/true, {},
                    [=](const auto& cluster, const NodeSet& nodes) {
                      if (cancel) return CancelDrain(invocation, cluster, nodes);
                      DrainNodes(invocation, cluster, nodes, NodeMode::kDraining);
                    });
}

void RunNodeRemove(const InvocationPointer& invocation) {
  const bool dead = invocation->arguments.value("dead", false);
  const DeadRemovalOptions options{invocation->arguments.value("accept_data_loss", false),
                                   invocation->arguments.value("list_only", false),
                                   invocation->arguments.value("list_id", "")};
  const auto running_nodes =
      invocation->arguments.value("running_nodes", std::map<std::string, std::string>());
  const RetryPolicy retries =
      dead && options.accepts_data_loss ? MakeRecoveryRetryPolicy(*invocation) : RetryPolicy();
  const auto remove_nodes = [=](const auto& cluster, const NodeSet& nodes) {
    const Status status = CheckRunningNodesAreKnown(
        *cluster, running_nodes, invocation->context.membership.self().peer.address);
    if (!status.ok()) return invocation->reply(MakeError(status));
    if (dead) return DeclareNodesDead(invocation, *cluster, nodes, options);
    if (options.lists_only)
      return invocation->reply(FormatJson({{"nodes", ListNodeAddresses(*cluster, nodes)}}));
    DrainNodes(invocation, cluster, nodes, NodeMode::kRemoved);
  };
  ResolveNamedNodes(invocation, /*prefer_up=*/!dead, retries, remove_nodes);
}

void RunNodeSafeToStop(const InvocationPointer& invocation) {
  ResolveNamedNodes(invocation, /*prefer_up=*/true, {},
                    [=](const auto& cluster, const NodeSet& nodes) {
                      CheckNodesCanStop(invocation, *cluster, nodes);
                    });
}

}  // namespace rpstore::admin
