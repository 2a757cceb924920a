// `rpstore upgrade finalize`. Each round of requests both asks the nodes to save a stage and reads
// their saved stages, so the command keeps no state of its own, and a repetition continues where it
// stopped.

#include "admin/commands.h"
#include "cluster_report/cluster_collector.h"
#include "cluster_report/node_report.h"
#include "settings/upgrade_plan.h"

namespace rpstore::admin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// A round that starts later could delay the reply past the caller's timeout.
constexpr Duration kMinRemainingTime = 2s;

void ReplyWithFailure(Invocation& invocation, const std::string& cause) {
  const bool is_published =
      invocation.context.membership.version_gate().IsEnabled(kLatestClusterVersion);
  const char* outcome = is_published ? "the cluster version is published, but not confirmed"
                        : invocation.has_mutated
                            ? "the upgrade is not finalized, and some nodes may no longer go back"
                            : "the upgrade is not finalized";
  invocation.reply(MakeError(StatusCode::kUnavailable, "{}: {}", outcome, cause));
}

void RequestStage(const InvocationPointer& invocation, UpgradeStage requested_stage);

void HandleReport(const InvocationPointer& invocation, UpgradeStage previous_stage,
                  const ClusterReport& cluster) {
  const NodeContext& context = invocation->context;
  const Result<UpgradeStep> step =
      PlanUpgradeStep(cluster, ComputeNodeListDigest(context.membership));
  if (!step) return ReplyWithFailure(*invocation, step.error().message());
  if (step->pending_cause.empty()) {
    return invocation->reply(
        FormatJson({{"cluster_version", GetClusterVersionName(kLatestClusterVersion)},
                    {"changed", invocation->has_mutated}}));
  }
  if (step->requested_stage > previous_stage)
    return RequestStage(invocation, step->requested_stage);
  if (context.runtime.Now() + kMinRemainingTime >= invocation->deadline) {
    return ReplyWithFailure(*invocation, step->pending_cause);
  }
  invocation->ScheduleStep(kPollInterval, [invocation, stage = step->requested_stage] {
    RequestStage(invocation, stage);
  });
}

void RequestStage(const InvocationPointer& invocation, UpgradeStage requested_stage) {
  if (requested_stage != UpgradeStage::kReversible) {
    if (const Status status = invocation->BeginMutation(); !status.ok()) {
      return invocation->reply(MakeError(status));
    }
    invocation->context.runtime.HitProbe(requested_stage == UpgradeStage::kPrepared
                                             ? "upgrade.preparation_requested"
                                             : "upgrade.finalization_requested");
  }
  wire::NodeReportRequest request;
  request.set_upgrade_stage(ToInteger(requested_stage));
  request.set_upgrade_version(ToInteger(kLatestClusterVersion));
  CollectClusterReport(invocation->context,
                       [invocation, requested_stage](const ClusterReportPointer& cluster) {
                         HandleReport(invocation, requested_stage, *cluster);
                       },
                       {.request = request});
}

}  // namespace

void RunUpgradeFinalize(const InvocationPointer& invocation) {
  RequestStage(invocation, UpgradeStage::kReversible);
}

}  // namespace rpstore::admin
