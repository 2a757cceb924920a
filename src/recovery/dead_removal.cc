#include "recovery/dead_removal.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "cluster_report/completeness.h"
#include "cluster_report/node_report.h"
#include "cluster_report/unavailable_ranges.h"
#include "controller/controller.h"
#include "recovery/node_removal.h"
#include "recovery/plan/removal_plan.h"
#include "settings/retention_suspension.h"

namespace rpstore::admin {
namespace {

// Several times as long as a running node takes to contact one that has returned.
constexpr std::chrono::seconds kMinRecoveryUptime{10};
constexpr Duration kNominationTimeout = std::chrono::seconds(2);

// A node that joined while this one was down may hold the newest replica, and is in no report until
// gossip has told of it.
Status CheckNodeListIsCurrent(const Invocation& invocation, const ClusterReport& cluster) {
  if (invocation.controller.GetContinuousUptime() < kMinRecoveryUptime) {
    return MakeStatus(StatusCode::kUnavailable,
                      "this node has run for less than {} s, and may not know all nodes yet",
                      kMinRecoveryUptime.count());
  }
  return CheckNodeListsAgree(cluster, ComputeNodeListDigest(invocation.context.membership));
}

Status MakeDataLossRefusal(const Status& completeness, const std::vector<UnavailableRange>& ranges,
                           const RemovalPlan& plan) {
  constexpr std::size_t kMaxListedRanges = 20;
  std::string message = fmt::format(
      "some groups may have fewer than two verified replicas left that are not damaged, so "
      "acknowledged writes may be lost. {}Restart the missing nodes, or repeat with "
      "--accept-data-loss. {} Affected ranges: {}",
      completeness.ok() ? "" : fmt::format("Also, {}. ", completeness.message()),
      plan.unleased_hosts.empty() ? std::string(kForcedRecoveryPrecondition)
                                  : DescribeUnleasedHosts(plan.unleased_hosts),
      ranges.size());
  for (std::size_t index = 0; index < std::min(ranges.size(), kMaxListedRanges); ++index) {
    message += "\n  " + ranges[index].region.ToString();
  }
  return {StatusCode::kInvalidArgument, message + PreviewDepartedNodes(plan.departed_nodes)};
}

// Identifies the groups whose ranges are listed. The ranges themselves would not do: a slow listing
// ends at another key each time.
std::string ComputeListId(const RemovalPlan& plan) {
  std::string group_ids;
  for (const GroupId group : plan.groups_at_risk) group_ids += FormatHexId(group);
  return fmt::format("{:016x}", ComputeChecksum(group_ids));
}

// Passes to `done` the awaited nodes of `plan`, and the candidates that did not accept.
void ExecuteRecoveryPlan(const NodeContext& context, const RecoveryPlan& plan,
                         Callback<const std::set<std::string>&> done) {
  if (plan.nominations.empty()) return done(plan.awaited_nodes);
  struct Calls {
    Callback<const std::set<std::string>&> done;
    std::set<std::string> awaited_nodes;
    std::size_t pending_count = 0;
  };
  const auto calls =
      std::make_shared<Calls>(Calls{std::move(done), plan.awaited_nodes, plan.nominations.size()});
  for (const auto& [node, request] : plan.nominations) {
    context.transport.Call(node, MessageType::kNominateReplica, request, {}, kNominationTimeout,
                           [calls, name = DescribeNode(node)](const Result<Incoming>& reply) {
                             if (!reply) {
                               calls->awaited_nodes.insert(fmt::format(
                                   "{} (did not accept: {})", name, reply.error().message()));
                             }
                             if (--calls->pending_count == 0) calls->done(calls->awaited_nodes);
                           });
  }
}

// The nominations follow the removal, so that no node handles a dead node's messages any more.
void ExecuteRemoval(const InvocationPointer& invocation, const RemovalPlan& plan,
                    nlohmann::json result) {
  if (Status status = invocation->BeginMutation(); !status.ok()) {
    return invocation->reply(MakeError(std::move(status)));
  }
  if (plan.suspends_retention) SuspendRetention(invocation->context.membership);
  AddSuspendedRetention(invocation->context.membership, result);
  auto nominate = [invocation, plan, result = std::move(result)](const auto& failed) mutable {
    if (Status status = invocation->BeginMutation(); !status.ok()) {
      return invocation->reply(MakeError(std::move(status)));
    }
    result["unreached_nodes"] = failed;
    if (plan.removal_record && failed.empty()) {
      invocation->context.membership.PublishRemovalRecord(*plan.removal_record);
    }
    ExecuteRecoveryPlan(invocation->context, plan.recovery,
                        [invocation, result](const auto& awaited) mutable {
                          if (!awaited.empty()) result["recovery_waits_for"] = awaited;
                          invocation->reply(FormatJson(result));
                        });
  };
  SaveRemoval(invocation->context, plan.dead_nodes, std::move(nominate));
}

}  // namespace

nlohmann::json ListNodeAddresses(const ClusterReport& cluster, const NodeSet& nodes) {
  nlohmann::json entries = nlohmann::json::array();
  for (const NodeId node : nodes) {
    entries.push_back({{"id", FormatHexId(node)}, {"address", cluster.GetNode(node).peer.address}});
  }
  return entries;
}

void DeclareNodesDead(const InvocationPointer& invocation, const ClusterReport& cluster,
                      const NodeSet& nodes, const DeadRemovalOptions& options) {
  const Result<RemovalPlan> plan =
      PlanRemoval(cluster, {nodes, options.accepts_data_loss,
                            CheckNodeListIsCurrent(*invocation, cluster), options.statements});
  if (!plan) return invocation->reply(MakeError(plan.error()));
  const nlohmann::json addresses = ListNodeAddresses(cluster, nodes);
  if (options.lists_only && !options.accepts_data_loss)
    return invocation->reply(FormatJson({{"nodes", addresses}}));
  const auto execute = [=, completeness = cluster.completeness.status](UnavailableRanges affected) {
    // Any unavailable group may still list a range that it has handed off to a group at risk.
    if (!plan->risks_data_loss) affected.ranges.clear();
    if (plan->risks_data_loss && !options.accepts_data_loss) {
      return invocation->reply(
          MakeError(MakeDataLossRefusal(completeness, affected.ranges, *plan)));
    }
    nlohmann::json result = {{"affected_ranges", affected.ranges},
                             {"affected_ranges_complete", affected.complete}};
    const std::string list_id = ComputeListId(*plan);
    if (options.lists_only ||
        (!options.expected_list_id.empty() && options.expected_list_id != list_id)) {
      result.update({{"done", false},
                     {"list_id", list_id},
                     {"nodes", addresses},
                     {"checks_power_off", true}});
      return invocation->reply(FormatJson(result));
    }
    for (const UnavailableRange& entry : affected.ranges) {
      spdlog::warn("an operator accepted the loss of writes in {}", entry.region.ToString());
    }
    result["done"] = true;
    result["departed_nodes"] = DescribeNodes(plan->departed_nodes);
    if (plan->risks_data_loss) result["precondition"] = kForcedRecoveryPrecondition;
    ExecuteRemoval(invocation, *plan, std::move(result));
  };
  FindRangesAtRisk(invocation, cluster, plan->groups_at_risk, execute);
}

}  // namespace rpstore::admin
