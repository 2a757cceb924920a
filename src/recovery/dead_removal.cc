#include "recovery/dead_removal.h"
#include "controller/controller.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "cluster_report/recovery_node.h"
#include "cluster_report/removal_record.h"
#include "cluster_report/unavailable_ranges.h"
#include "recovery/node_removal.h"
#include "recovery/plan/recovery_plan.h"
#include "settings/retention_suspension.h"

namespace rpstore::admin {
namespace {

// Several times as long as a running node takes to contact one that has returned.
constexpr std::chrono::seconds kMinRecoveryUptime{10};

// A node that joined while this one was down may hold the newest replica, and is in no survey until
// gossip has told of it.
Status CheckNodeListIsCurrent(const Invocation& invocation, const ClusterReport& survey) {
  if (invocation.controller.GetContinuousUptime() < kMinRecoveryUptime) {
    return MakeStatus(StatusCode::kUnavailable,
                      "this node has run for less than {} s, and may not know all nodes yet",
                      kMinRecoveryUptime.count());
  }
  return CheckNodeListsAgree(invocation.context.membership, survey);
}

bool HasGroupAtRisk(const ClusterReport& survey, const NodeSet& dead_nodes) {
  const std::vector<const GroupReport*> groups = FindGroupsOn(survey, dead_nodes);
  return std::any_of(groups.begin(), groups.end(),
                     [](const GroupReport* group) { return IsAtRisk(*group); });
}

// While some keys have no owner, a silent node may hold the last replica of a group that no running
// node knows. While a range is withheld, so may any host that the confirmation waits for, and its
// copy may be the newer one.
bool MayEndUnknownGroup(const Membership& membership, const ClusterReport& survey,
                        const NodeSet& dead_nodes) {
  const bool is_confirmation_waiting =
      HasWithheldRange(survey) && ListHostsThatMayReturn(membership, survey).size() > 1;
  return (is_confirmation_waiting || HasOwnerlessKeys(survey)) &&
         absl::c_any_of(dead_nodes,
                        [&](NodeId node) { return MayNodeReturn(membership, survey, node); });
}

Status MakeDataLossRefusal(const Status& completeness, const std::vector<UnavailableRange>& ranges,
                           const std::vector<NodeInfo>& departed_nodes) {
  constexpr std::size_t kMaxListedRanges = 20;
  std::string message = fmt::format(
      "some groups may have fewer than two verified replicas left that are not damaged, so "
      "acknowledged writes may be lost. {}Restart the missing nodes, or repeat with "
      "--accept-data-loss. {} Affected ranges: {}",
      completeness.ok() ? "" : fmt::format("Also, {}. ", completeness.message()),
      kForcedRecoveryPrecondition, ranges.size());
  for (std::size_t index = 0; index < std::min(ranges.size(), kMaxListedRanges); ++index) {
    message += "\n  " + ranges[index].region.ToString();
  }
  return {StatusCode::kInvalidArgument, message + PreviewDepartedNodes(departed_nodes)};
}

// The ranges of a group at risk are listed even if it reports a leader, unless that one has
// evidently kept every write.
ClusterReport MarkGroupsAtRiskUnavailable(const Membership& membership, ClusterReport survey,
                                          const NodeSet& nodes) {
  const auto is_damaged = [](const wire::ReplicaReport* replica) { return replica->damaged(); };
  for (const GroupReport* group : ListGroupsToRecover(membership, survey, nodes)) {
    if (group->IsAvailable() &&
        (!HasConfirmedLeader(*group) || absl::c_any_of(ListAllReplicas(*group), is_damaged))) {
      survey.groups.at(group->route.group).replicas.front().set_waiting_for("an intact quorum");
    }
  }
  return survey;
}

// Identifies the groups to recover whose ranges are listed. The ranges themselves would not do: a
// slow listing ends at another key each time.
std::string ComputeListId(const Membership& membership, const ClusterReport& survey,
                          const ClusterReport& marked_survey, const NodeSet& nodes) {
  std::string group_ids;
  for (const GroupReport* group : ListGroupsToRecover(membership, survey, nodes)) {
    if (!marked_survey.groups.at(group->route.group).IsAvailable())
      group_ids += FormatHexId(group->route.group);
  }
  return fmt::format("{:016x}", ComputeChecksum(group_ids));
}

// The nominations follow the removal, so that no node handles a dead node's messages any more.
void ExecuteRemoval(const InvocationPointer& invocation, const wire::SaveRemovalRequest& request,
                    RecoveryPlan plan, const std::optional<std::string>& record,
                    bool suspends_retention, nlohmann::json result) {
  if (Status status = invocation->BeginMutation(); !status.ok()) {
    return invocation->reply(MakeError(std::move(status)));
  }
  if (suspends_retention) SuspendRetention(invocation->context.membership);
  AddSuspendedRetention(invocation->context.membership, result);
  SaveRemoval(invocation->context, request,
              [invocation, plan = std::move(plan), record,
               result = std::move(result)](const auto& failed) mutable {
                if (Status status = invocation->BeginMutation(); !status.ok()) {
                  return invocation->reply(MakeError(std::move(status)));
                }
                result["unreached_nodes"] = failed;
                if (record && failed.empty())
                  invocation->context.membership.PublishRemovalRecord(*record);
                ExecuteRecoveryPlan(invocation->context, plan,
                                    [invocation, result](const auto& awaited) mutable {
                                      if (!awaited.empty()) result["recovery_waits_for"] = awaited;
                                      invocation->reply(FormatJson(result));
                                    });
              });
}

}  // namespace

nlohmann::json ListNodeAddresses(const Membership& membership, const ClusterReport& survey,
                                 const NodeSet& nodes) {
  nlohmann::json entries = nlohmann::json::array();
  for (const auto& [id, node] : ListKnownNodes(membership, survey)) {
    if (nodes.contains(id)) entries.push_back({{"id", FormatHexId(id)}, {"address", node.address}});
  }
  return entries;
}

void DeclareNodesDead(const InvocationPointer& invocation, const ClusterReport& survey,
                      const Status& completeness, const NodeSet& nodes, bool accept_data_loss,
                      bool list_only, const std::string& expected_list_id) {
  for (const NodeId node : nodes) {
    if (!survey.reports.contains(node)) continue;
    return invocation->reply(MakeError(StatusCode::kInvalidArgument,
                                       "{} is up: stop it first, or remove it without --dead",
                                       survey.nodes.at(node).peer.address));
  }
  const Membership& membership = invocation->context.membership;
  const nlohmann::json addresses = ListNodeAddresses(membership, survey, nodes);
  if (list_only && !accept_data_loss) return invocation->reply(FormatJson({{"nodes", addresses}}));
  const bool risks_data_loss =
      !completeness.ok() || HasGroupAtRisk(survey, nodes) ||
      MayEndUnknownGroup(membership, survey, nodes) ||
      (accept_data_loss && !ListGroupsToRecover(membership, survey, nodes).empty());
  // Any silent host may have joined a group in a membership change that the reachable replica
  // missed, and hold the only copy of the writes since.
  const auto silent_hosts = ListUnresponsiveHosts(membership, survey, nodes);
  std::vector<NodeInfo> departed_nodes;
  RecoveryPlan plan;
  if (risks_data_loss && silent_hosts.empty()) {
    if (Status status = CheckNodeListIsCurrent(*invocation, survey);
        accept_data_loss && !status.ok()) {
      return invocation->reply(MakeError(std::move(status)));
    }
    departed_nodes = SelectDepartedNodes(membership, survey, nodes);
    plan = PlanRecovery(membership, survey, nodes, departed_nodes);
  } else if (risks_data_loss) {
    plan.awaited_nodes.insert(silent_hosts.begin(), silent_hosts.end());
  }
  NodeSet dead_nodes = nodes;
  for (const NodeInfo& node : departed_nodes) dead_nodes.insert(node.peer.id);
  wire::SaveRemovalRequest request;
  for (const NodeId node : dead_nodes) request.add_nodes()->set_node(ToInteger(node));
  const std::optional<std::string> record = CheckNodeListIsCurrent(*invocation, survey).ok()
                                                ? MakeRemovalRecord(membership, survey, dead_nodes)
                                                : std::nullopt;
  ClusterReport marked_survey = MarkGroupsAtRiskUnavailable(membership, survey, nodes);
  const std::string list_id = ComputeListId(membership, survey, marked_survey, nodes);
  const bool suspends_retention =
      risks_data_loss && silent_hosts.empty() && MayRetentionBeOutdated(marked_survey);
  const auto execute = [=](UnavailableRanges affected) {
    // Any unavailable group may still list a range that it has handed off to a group at risk.
    if (!risks_data_loss) affected.ranges.clear();
    if (risks_data_loss && !accept_data_loss) {
      return invocation->reply(
          MakeError(MakeDataLossRefusal(completeness, affected.ranges, departed_nodes)));
    }
    nlohmann::json result = {{"affected_ranges", affected.ranges},
                             {"affected_ranges_complete", affected.complete}};
    if (list_only || (!expected_list_id.empty() && expected_list_id != list_id)) {
      result["done"] = false;
      result["list_id"] = list_id;
      result["nodes"] = addresses;
      return invocation->reply(FormatJson(result));
    }
    for (const UnavailableRange& entry : affected.ranges) {
      spdlog::warn("an operator accepted the loss of writes in {}", entry.region.ToString());
    }
    result["done"] = true;
    result["departed_nodes"] = DescribeNodes(departed_nodes);
    if (risks_data_loss) result["precondition"] = kForcedRecoveryPrecondition;
    ExecuteRemoval(invocation, request, plan, record, suspends_retention, std::move(result));
  };
  FindUnavailableRanges(invocation, std::move(marked_survey), execute);
}

}  // namespace rpstore::admin
