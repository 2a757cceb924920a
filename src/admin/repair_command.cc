#include "admin/commands.h"
#include "admin/retained_copies.h"
#include "cluster_report/cluster_collector.h"
#include "recovery/node_removal.h"
#include "recovery/repair.h"
#include "settings/retention_suspension.h"

// Beyond the arguments in docs/reference/status.md, `repair` takes:
//
//   list_only       Changes nothing, and returns the planned `changes`.
//   listed_changes  An array of ids, which permits only those changes. If others are needed,
//                   `planned_changes` has the `id` and `description` of each.
namespace rpstore::admin {
namespace {

void ReplyWithOutcome(Invocation& invocation, const RepairOutcome& outcome) {
  nlohmann::json result = {{"ok", outcome.error.empty()},
                           {"error", outcome.error},
                           {"changes", outcome.changes},
                           {"departed_nodes", outcome.departed_nodes}};
  AddRetainedCopies(*outcome.cluster, kMaxSummarizedCopies, result);
  for (const PlannedChange& change : outcome.next_changes) {
    result["planned_changes"].push_back({{"id", change.id}, {"description", change.description}});
  }
  if (!outcome.departed_nodes.empty()) result["precondition"] = kForcedRecoveryPrecondition;
  if (outcome.error.empty()) AddSuspendedRetention(invocation.context.membership, result);
  invocation.reply(FormatJson(result));
}

void ReplyWithRefusal(const InvocationPointer& invocation) {
  CollectClusterReport(invocation->context, [invocation](const ClusterReportPointer& cluster) {
    invocation->reply(MakeError(
        StatusCode::kInvalidArgument,
        "repair may delete one of two copies of a range, and requires --accept-data-loss{}",
        PreviewDepartedNodes(cluster->ListNodes(NodeState::kRestartable))));
  });
}

}  // namespace

void RunRepair(const InvocationPointer& invocation) {
  const nlohmann::json& arguments = invocation->arguments;
  if (!arguments.value("accept_data_loss", false)) return ReplyWithRefusal(invocation);
  RepairOptions options{.lists_only = arguments.value("list_only", false),
                        .statements = ParseOperatorStatements(arguments)};
  if (arguments.contains("listed_changes")) {
    options.listed_change_ids = arguments.at("listed_changes").get<std::set<std::string>>();
  }
  RepairOwnership(invocation, std::move(options), [invocation](const RepairOutcome& outcome) {
    ReplyWithOutcome(*invocation, outcome);
  });
}

}  // namespace rpstore::admin
