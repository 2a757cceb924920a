#include "recovery/plan/copy_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "group/retained_copy_files.h"
#include "raft/generation.h"

namespace rpstore::admin {
namespace {

constexpr std::size_t kMaxListedCopies = 20;

using CopyContent = std::tuple<GroupId, CopyReason, LogPosition>;

CopyContent GetContent(const RetainedCopy& copy) {
  return {copy.group, copy.reason, copy.position};
}

// A draining node may be removed concurrently. The description of a kUnknown copy proves nothing.
std::set<CopyContent> ListRemainingCopies(const ClusterReport& cluster) {
  std::set<CopyContent> contents;
  for (const auto& [node, report] : cluster.reports) {
    if (!report.active() || cluster.nodes.at(node).mode != NodeMode::kActive) continue;
    for (const wire::RetainedCopy& message : report.retained_copies()) {
      const RetainedCopy copy = replication::DecodeCopy(message);
      if (copy.reason != CopyReason::kUnknown) contents.insert(GetContent(copy));
    }
  }
  return contents;
}

// Whether `replica` has missed the retirement or a forced recovery of its group.
bool MayBecomeCopy(const ClusterReport& cluster, const wire::ReplicaReport& replica) {
  const GroupId id{replica.route().group()};
  const auto group = cluster.groups.find(id);
  if (group == cluster.groups.end()) {
    return !replica.retired() &&
           (cluster.retired_groups.contains(id) || cluster.unpublished_retirements.contains(id));
  }
  return raft::GetGeneration(Term{replica.last_term()}) <
         raft::GetGeneration(Term{group->second.GetBestReplica().last_term()});
}

Status CheckCopiesAreSettled(const ClusterReport& cluster, const wire::NodeReport& report) {
  for (const auto* replicas : {&report.replicas(), &report.closed_replicas()}) {
    for (const wire::ReplicaReport& replica : *replicas) {
      if (!MayBecomeCopy(cluster, replica)) continue;
      return MakeStatus(StatusCode::kUnavailable,
                        "its replica of group {} may become a retained copy",
                        FormatHexId(GroupId{replica.route().group()}));
    }
  }
  if (!report.has_discardable_copy()) return Status::Ok();
  return {StatusCode::kUnavailable, "it retains a `retired` copy until every key has an owner"};
}

}  // namespace

Status CheckCopiesRemain(const ClusterReport& cluster, const NodeSet& nodes) {
  const std::set<CopyContent> remaining_copies = ListRemainingCopies(cluster);
  std::vector<std::string> descriptions;
  for (const auto& [node, report] : cluster.reports) {
    if (!nodes.contains(node)) continue;
    const Peer& peer = cluster.nodes.at(node).peer;
    RP_RETURN_IF_ERROR(CheckCopiesAreSettled(cluster, report).AddContext(DescribeNode(peer)));
    for (const wire::RetainedCopy& message : report.retained_copies()) {
      const RetainedCopy copy = replication::DecodeCopy(message);
      if (remaining_copies.contains(GetContent(copy))) continue;
      descriptions.push_back(fmt::format("{} on {}", copy.name, peer.address));
    }
    if (report.retained_copy_count() > static_cast<std::uint64_t>(report.retained_copies_size())) {
      descriptions.push_back("further copies on " + peer.address);
    }
    if (report.unwritten_copy_count() > 0) {
      descriptions.push_back(peer.address + " cannot write a copy; free or repair its disk");
    }
  }
  if (descriptions.empty()) return Status::Ok();
  descriptions.resize(std::min(descriptions.size(), kMaxListedCopies));
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the nodes are drained but not removed, because their retained copies may hold "
                    "records that no other node has. Run `rpstore salvage` there, then `rpstore "
                    "copies delete`, and repeat this command:\n  {}",
                    fmt::join(descriptions, "\n  "));
}

}  // namespace rpstore::admin
