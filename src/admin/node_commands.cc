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

// A forced recovery needs an answer from every host that it does not name. An election would
// lengthen its list of ranges, or make a lossless removal look like a loss.
RetryPolicy MakeDeadRemovalRetryPolicy(Invocation& invocation, bool is_forced) {
  const auto select = [names = GetNodeNames(invocation), is_forced](const ClusterReport& cluster) {
    const Result<NodeSet> named = ResolveNodes(cluster, names, /*prefer_up=*/false);
    if (!named) return RetrySelection();
    RetrySelection selection = SelectElectingGroups(cluster);
    // Any retry includes the named nodes, since one that has returned meanwhile must be refused.
    if (!selection.groups.empty() ||
        (is_forced && !cluster.ListUnresponsiveHosts(*named).empty())) {
      selection.nodes = SelectUnresponsiveNodes(cluster).nodes;
    }
    return selection;
  };
  const Duration remaining = invocation.deadline - invocation.context.runtime.Now();
  return {std::min(kMaxRetryPeriod, remaining / 2), select, &invocation.step_timer};
}

DeadRemovalOptions ParseDeadRemovalOptions(const nlohmann::json& arguments) {
  return {.accepts_data_loss = arguments.value("accept_data_loss", false),
          .lists_only = arguments.value("list_only", false),
          .expected_list_id = arguments.value("list_id", ""),
          .statements = ParseOperatorStatements(arguments)};
}

// Passes a report and the named nodes to `done`.
void ResolveNamedNodes(const InvocationPointer& invocation, bool prefer_up,
                       CollectionOptions options,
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
    // The report lacks these groups, so all their members may stop before they have gossiped.
    for (const auto& [group, generation] : cluster->unpublished_retirements) {
      invocation->context.membership.PublishGroupRetired(group, generation);
    }
    done(cluster, *nodes);
  };
  CollectReportAndSearchCoverage(invocation, std::move(options), std::move(resolve));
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
  const DeadRemovalOptions options = ParseDeadRemovalOptions(invocation->arguments);
  const auto running_nodes =
      invocation->arguments.value("running_nodes", std::map<std::string, std::string>());
  CollectionOptions collection;
  collection.request.set_lists_retained_copies(!dead);
  if (dead && (options.accepts_data_loss || !options.lists_only)) {
    collection.retries = MakeDeadRemovalRetryPolicy(*invocation, options.accepts_data_loss);
  }
  const auto remove_nodes = [=](const auto& cluster, const NodeSet& nodes) {
    const Status status = CheckRunningNodesAreKnown(
        *cluster, running_nodes, invocation->context.membership.self().peer.address);
    if (!status.ok()) return invocation->reply(MakeError(status));
    if (dead) return DeclareNodesDead(invocation, *cluster, nodes, options);
    if (options.lists_only)
      return invocation->reply(FormatJson({{"nodes", ListNodeAddresses(*cluster, nodes)}}));
    DrainNodes(invocation, cluster, nodes, NodeMode::kRemoved);
  };
  ResolveNamedNodes(invocation, /*prefer_up=*/!dead, std::move(collection), remove_nodes);
}

void RunNodeSafeToStop(const InvocationPointer& invocation) {
  ResolveNamedNodes(invocation, /*prefer_up=*/true, {},
                    [=](const auto& cluster, const NodeSet& nodes) {
                      CheckNodesCanStop(invocation, *cluster, nodes);
                    });
}

}  // namespace rpstore::admin
