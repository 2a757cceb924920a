// The commands take {"nodes": [ADDRESS or ID, ...]}, and act on every event loop of those hosts.

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "admin/commands.h"
#include "admin/stop_check.h"
#include "cluster_report/completeness.h"
#include "recovery/dead_removal.h"
#include "recovery/node_drain.h"
#include "runtime/address.h"

namespace rpstore::admin {
namespace {

// Returns the suffix "/N" of a loop's address, which outlasts a change of its host's address, or
// the whole address if it has none.
std::string_view GetLoopSuffix(std::string_view address) {
  const std::string_view suffix = address.substr(GetHostAddress(address).size());
  return suffix.empty() ? address : suffix;
}

// Returns whether `node` is not the first loop of its host, and another loop of that host has its
// index. Unlike IsNodeSuperseded, that also holds while the host is stopped, or after it has moved.
bool HasSiblingWithSameIndex(const ClusterReport& survey, const NodeInfo& node) {
  return ToInteger(node.peer.id) != ToInteger(node.host) &&
         std::ranges::any_of(survey.nodes, [&node](const auto& entry) {
           return entry.first != node.peer.id && entry.second.host == node.host &&
                  GetLoopSuffix(entry.second.peer.address) == GetLoopSuffix(node.peer.address);
         });
}

// Returns the event loops of the hosts that `name` denotes. A node that lost its disk shares its
// address with its successor. An address names the host that is up if `prefer_up`, and otherwise
// those that are down. A host is up if any of its loops answered. Without `prefer_up`, the id of a
// loop that its host has replaced names only that loop. With it, dead loops come last.
NodeSet ResolveName(const ClusterReport& survey, const std::string& name, bool prefer_up) {
  std::set<HostId> matching_hosts;
  std::set<HostId> up_hosts;
  for (const auto& [id, node] : survey.nodes) {
    if (GetHostAddress(node.peer.address) == GetHostAddress(name) ||
        FormatHexId(node.host) == name || FormatHexId(id) == name) {
      matching_hosts.insert(node.host);
    }
    if (survey.reports.contains(id)) up_hosts.insert(node.host);
  }
  NodeSet preferred;
  NodeSet others;
  NodeSet departed;
  for (const auto& [id, node] : survey.nodes) {
    if (!matching_hosts.contains(node.host)) continue;
    const bool is_host_up = up_hosts.contains(node.host);
    if (!prefer_up && FormatHexId(id) == name &&
        ((is_host_up && IsNodeSuperseded(survey.nodes, node)) ||
         HasSiblingWithSameIndex(survey, node))) {
      return {id};
    }
    const bool is_dead = prefer_up && node.mode >= NodeMode::kDead;
    (is_dead ? departed : is_host_up == prefer_up ? preferred : others).insert(id);
  }
  return !preferred.empty() ? preferred : !others.empty() ? others : departed;
}

// A forced recovery may have to be repeated after gossip has forgotten some of the named nodes.
NodeSet FindDeadNodesAt(const Membership& membership, const std::vector<NodeInfo>& forgotten,
                        const std::string& address) {
  NodeSet nodes;
  for (const NodeInfo& node : forgotten) {
    if (GetHostAddress(node.peer.address) == GetHostAddress(address) &&
        membership.GetNodeMode(node.peer.id) >= NodeMode::kDead) {
      nodes.insert(node.peer.id);
    }
  }
  return nodes;
}

// Only its id, or its host's, names a forgotten node that is not dead.
Result<NodeSet> ResolveNodes(const Membership& membership, const ClusterReport& survey,
                             const std::vector<std::string>& names, bool prefer_up) {
  const auto forgotten = prefer_up ? std::vector<NodeInfo>() : membership.ListForgottenNodes();
  NodeSet resolved;
  for (const std::string& name : names) {
    NodeSet nodes = ResolveName(survey, name, prefer_up);
    for (const NodeInfo& node : forgotten) {
      if (FormatHexId(node.peer.id) == name || FormatHexId(node.host) == name)
        nodes.insert(node.peer.id);
    }
    if (nodes.empty()) nodes = FindDeadNodesAt(membership, forgotten, name);
    if (nodes.empty()) {
      return MakeError(StatusCode::kNotFound,
                       "no node has the address or id \"{}\"; `rpstore status` lists them", name);
    }
    resolved.merge(nodes);
  }
  return resolved;
}

// `running_nodes` maps the ids of the nodes that the caller has reached to their addresses. A
// forced recovery waits for a silent node only if this node knows it, and does not take it for
// lost.
Status CheckRunningNodesAreKnown(const Membership& membership, const ClusterReport& survey,
                                 std::map<std::string, std::string> running_nodes) {
  for (const auto& [id, node] : survey.nodes) {
    if (!IsNodeLost(membership, survey, id) || !MayNodeReturn(membership, survey, id))
      running_nodes.erase(FormatHexId(id));
  }
  for (const NodeInfo& node : membership.ListForgottenNodes()) {
    if (!MayNodeReturn(membership, survey, node.peer.id))
      running_nodes.erase(FormatHexId(node.peer.id));
  }
  if (running_nodes.empty()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "node {} is running at {} and may hold the newest copy of a range, but {} has "
                    "not heard from it; nothing was changed. Repeat the command once they reach "
                    "each other",
                    running_nodes.begin()->first, running_nodes.begin()->second,
                    membership.self().peer.address);
}

// Passes the survey, the named nodes and the survey's completeness to `then`.
void SurveyNodes(const InvocationPointer& invocation, bool prefer_up,
                 Callback<const ClusterReport&, const NodeSet&, const Status&> then) {
  auto names = invocation->arguments.at("nodes").get<std::vector<std::string>>();
  NodeSet asked_nodes;
  for (const auto& [id, node] : invocation->context.membership.nodes()) asked_nodes.insert(id);
  SurveyAndCheckCompleteness(
      invocation,
      [invocation, prefer_up, names = std::move(names), asked_nodes = std::move(asked_nodes),
       then = std::move(then)](const ClusterReport& survey, const Status& completeness) mutable {
        const Result<NodeSet> nodes =
            ResolveNodes(invocation->context.membership, survey, names, prefer_up);
        if (!nodes) return invocation->reply(MakeError(nodes.error()));
        // A node that was not asked has no report, although it may be running.
        for (const NodeId node : *nodes) {
          if (asked_nodes.contains(node) || !invocation->context.membership.nodes().contains(node))
            continue;
          return invocation->reply(MakeError(
              StatusCode::kUnavailable, "node {} joined during the command; nothing was changed",
              FormatHexId(node)));
        }
        then(survey, *nodes, completeness);
      });
}

}  // namespace

void RunNodeDrain(const InvocationPointer& invocation) {
  const bool cancel = invocation->arguments.value("cancel", false);
  SurveyNodes(invocation, /*prefer_up=*/true,
              [=](const auto& survey, const NodeSet& nodes, const Status& completeness) {
                if (cancel) return CancelDrain(invocation, survey, nodes);
                DrainNodes(invocation, survey, completeness, nodes, NodeMode::kDraining);
              });
}

void RunNodeRemove(const InvocationPointer& invocation) {
  const bool dead = invocation->arguments.value("dead", false);
  const bool accept_data_loss = invocation->arguments.value("accept_data_loss", false);
  const bool list_only = invocation->arguments.value("list_only", false);
  const std::string list_id = invocation->arguments.value("list_id", "");
  const auto running_nodes =
      invocation->arguments.value("running_nodes", std::map<std::string, std::string>());
  SurveyNodes(
      invocation, /*prefer_up=*/!dead,
      [=](const auto& survey, const NodeSet& nodes, const Status& completeness) {
        const Status status =
            CheckRunningNodesAreKnown(invocation->context.membership, survey, running_nodes);
        if (!status.ok()) return invocation->reply(MakeError(status));
        if (dead) {
          return DeclareNodesDead(invocation, survey, completeness, nodes, accept_data_loss,
                                  list_only, list_id);
        }
        if (list_only) {
          return invocation->reply(FormatJson(
              {{"nodes", ListNodeAddresses(invocation->context.membership, survey, nodes)}}));
        }
        DrainNodes(invocation, survey, completeness, nodes, NodeMode::kRemoved);
      });
}

void RunNodeSafeToStop(const InvocationPointer& invocation) {
  SurveyNodes(invocation, /*prefer_up=*/true,
              [=](const auto& survey, const NodeSet& nodes, const Status& completeness) {
                CheckNodesCanStop(invocation, survey, completeness, nodes);
              });
}

}  // namespace rpstore::admin
