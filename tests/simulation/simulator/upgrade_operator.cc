#include "simulation/simulator/upgrade_operator.h"

#include <nlohmann/json.hpp>

#include "node_context/data_directory.h"
#include "simulation/simulator/operator_commands.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr int kCommandCount = 6;
// Gossip may still list a node that has just lost its disk.
constexpr int kMaxFinalAttempts = 5;

Status CheckNodeIsFinalized(const NodeContext& context) {
  const std::string& address = context.membership.self().peer.address;
  if (!context.membership.version_gate().IsEnabled(kLatestClusterVersion) ||
      context.directory.upgrade_state().published != kLatestClusterVersion) {
    return MakeStatus(StatusCode::kCorruption, "{} is not finalized", address);
  }
  for (BucketGroup* group : context.buckets.groups()) {
    if (group->GetBucketCount() == 0 || !group->replica().IsLeader() ||
        group->GetClusterVersion() == kLatestClusterVersion) {
      continue;
    }
    return MakeStatus(StatusCode::kCorruption, "group {:016x} on {} has not logged the version",
                      ToInteger(group->replica().group()), address);
  }
  return Status::Ok();
}

}  // namespace

void UpgradeOperator::ScheduleCommands(Duration duration) {
  for (int count = 0; count < kCommandCount; ++count) {
    cluster_.world().ScheduleAction(Duration(random_.DrawIndex(duration.count())), [this] {
      if (const Node* node = cluster_.node(random_.DrawIndex(cluster_.node_count()))) {
        StartFinalization(*node);
      }
    });
  }
}

Status UpgradeOperator::FinishUpgrade(const std::set<NodeId>& lost_nodes) {
  Status status = cluster_.FinalizeUpgrade();
  for (int attempt = 1; attempt < kMaxFinalAttempts && !status.ok(); ++attempt) {
    for (const NodeId node : lost_nodes) {
      StartRemoval(*cluster_.ListRunningNodes().front(), {node}, /*accept_data_loss=*/false);
    }
    cluster_.world().RunFor(5s);
    status = cluster_.FinalizeUpgrade();
  }
  RP_RETURN_IF_ERROR(status.AddContext("upgrade finalize"));
  for (const Node* node : cluster_.ListRunningNodes()) {
    if (node->context().membership.self().mode >= NodeMode::kRemoved) continue;
    RP_RETURN_IF_ERROR(CheckNodeIsFinalized(node->context()));
  }
  return Status::Ok();
}

}  // namespace rpstore
