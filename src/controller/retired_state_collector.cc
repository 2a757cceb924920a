#include "controller/retired_state_collector.h"

#include <absl/algorithm/container.h>

#include <functional>

#include "cluster_report/cluster_collector.h"
#include "cluster_report/completeness.h"
#include "cluster_report/recovery_node.h"

namespace rpstore {
namespace {

constexpr Duration kCollectionInterval = std::chrono::seconds(5);

bool HasDamagedReplica(const ClusterReport& cluster) {
  return absl::c_any_of(cluster.groups, [](const auto& entry) {
    return absl::c_any_of(ListAllReplicas(entry.second),
                          std::mem_fn(&wire::ReplicaReport::damaged));
  });
}

bool HasDeadNode(const ClusterReport& cluster) {
  return cluster.dead_nodes_digest != 0 || absl::c_any_of(cluster.reports, [](const auto& entry) {
           return entry.second.dead_nodes_digest() != 0;
         });
}

}  // namespace

bool MayStoreRecords(BucketHost& buckets, const Replica& replica) {
  const BucketGroup* group = buckets.FindGroup(replica.group());
  if (group == nullptr) return true;
  if (group->IsRetired()) return false;
  return group->GetBucketCount() > 0 || !group->ListWithheldBuckets().empty() ||
         !group->ListOpenHandoffs().empty() ||
         replica.GetAppliedIndex() < replica.GetStatus().last_entry.index;
}

void RetiredStateCollector::RunRound() {
  const TimePoint now = context_.runtime.Now();
  if (now < next_collection_time_ || !context_.groups.HasDiscardableState()) return;
  next_collection_time_ = now + kCollectionInterval;
  wire::NodeReportRequest request;
  request.set_computes_bounds_digest(true);
  request.set_computes_dead_nodes_digest(true);
  const auto decide = [this](const ClusterReportPointer& cluster) {
    // The group may have retired after a forced recovery that missed the replica's writes. That
    // recovery need not have known any member of the replica.
    if (HasDeadNode(*cluster)) return context_.groups.KeepRetiredState();
    if (DoBoundsDigestsCoverKeySpace(cluster->SelectAvailableGroups()) &&
        !HasDamagedReplica(*cluster)) {
      context_.groups.DiscardRetiredState();
    }
  };
  CollectClusterReport(context_, context_.Guard(decide), {.request = request});
}

}  // namespace rpstore
