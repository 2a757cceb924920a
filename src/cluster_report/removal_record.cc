#include "cluster_report/removal_record.h"

#include <absl/algorithm/container.h>

#include "cluster_report/dead_leases.h"
#include "cluster_report/removal_record.pb.h"
#include "lease/lease_grantor.h"

namespace rpstore {
namespace {

const GroupReport* FindAvailableGroup(const ClusterReport& survey, GroupId id) {
  const auto group = survey.groups.find(id);
  return group != survey.groups.end() && group->second.IsAvailable() ? &group->second : nullptr;
}

bool DoesRecordExcuseOneHost(const Membership& membership, const ClusterReport& survey) {
  const RemovalRecordEntry entry = membership.GetRemovalRecord();
  // A silent host cannot report its grants, but has made none to a dead node since the record.
  wire::RemovalRecord record;
  if (entry.age < kGrantLifetime || !record.ParseFromString(entry.bytes) ||
      record.dead_nodes_digest() != ComputeDeadNodesDigest(membership)) {
    return false;
  }
  return absl::c_all_of(record.groups(), [&](std::uint64_t id) {
    return FindAvailableGroup(survey, GroupId{id}) != nullptr ||
           IsGroupRetired(membership, survey, GroupId{id});
  });
}

}  // namespace

std::optional<std::string> MakeRemovalRecord(const Membership& membership,
                                             const ClusterReport& survey, const NodeSet& nodes) {
  const auto is_dead = [&](NodeId node) {
    return nodes.contains(node) || membership.GetNodeMode(node) >= NodeMode::kDead;
  };
  const auto is_named = [&](const NodeInfo& node) { return nodes.contains(node.peer.id); };
  if (!ListUnresponsiveHosts(membership, survey, nodes).empty() ||
      !absl::c_all_of(ListRestartableNodes(membership, survey), is_named)) {
    return std::nullopt;
  }
  const std::uint64_t digest = ComputeDeadNodesDigest(membership);
  std::set<GroupId> groups;
  for (const auto& [node, report] : survey.reports) {
    if (is_dead(node)) continue;
    // A node that has not finalized the upgrade, or has not joined, reports no digest.
    if (!report.has_dead_nodes_digest() || report.dead_nodes_digest() != digest)
      return std::nullopt;
    for (const std::uint64_t id : report.held_groups()) {
      const GroupReport* group = FindAvailableGroup(survey, GroupId{id});
      if (group == nullptr || absl::c_any_of(group->possible_voters, is_dead))
        groups.insert(GroupId{id});
    }
  }
  wire::RemovalRecord record;
  record.set_dead_nodes_digest(ComputeDeadNodesDigest(membership, nodes));
  for (const GroupId group : groups) record.add_groups(ToInteger(group));
  return record.SerializeAsString();
}

Status CheckSurveyAllowsConfirmation(const Membership& membership, const ClusterReport& survey) {
  RP_RETURN_IF_ERROR(
      CheckEveryGroupIsListed(membership, survey, DoesRecordExcuseOneHost(membership, survey)));
  return CheckDeadLeasesHaveExpired(membership, survey);
}

}  // namespace rpstore
