#include "admin/commands.h"
#include "admin/seed_suggestion.h"
#include "cluster_report/cluster_collector.h"
#include "settings/retention_check.h"
#include "settings/setting_change.h"

namespace rpstore::admin {
namespace {

// Checks every value first, so that a command with one bad value changes nothing.
Result<SettingValues> ReadSettings(const Invocation& invocation) {
  auto values = invocation.arguments.get<SettingValues>();
  for (const auto& [name, value] : values) {
    const Status status = ClusterSettings().SetValue(name, value);
    if (!status.ok()) return MakeError(status);
  }
  return values;
}

// An empty `cutoff` is taken from a report.
void ReplyWithSettings(const InvocationPointer& invocation, const std::string& cutoff = "") {
  const ClusterSettings& settings = invocation->context.membership.settings();
  if (settings.retention && cutoff.empty()) {
    return CollectClusterReport(invocation->context,
                                [invocation](const ClusterReportPointer& cluster) {
                                  ReplyWithSettings(invocation, FormatRetentionCutoff(*cluster));
                                });
  }
  SettingValues values = settings.ListValues();
  if (settings.retention) values["retention-cutoff"] = cutoff;
  invocation->reply(FormatJson(values));
}

}  // namespace

void RunInit(const InvocationPointer& invocation) {
  const Result<SettingValues> values = ReadSettings(*invocation);
  if (!values) return invocation->reply(MakeError(values.error()));
  const Duration timeout = invocation->deadline - invocation->context.runtime.Now();
  invocation->controller.InitializeCluster(*values, timeout, [invocation](Result<bool> created) {
    if (!created) return invocation->reply(MakeError(created.error()));
    const ClusterId cluster_id = invocation->context.membership.cluster_id();
    nlohmann::json result = {{"created", *created}, {"cluster_id", FormatHexId(cluster_id)}};
    AddSuggestedSeeds(invocation->context.membership, result);
    invocation->reply(FormatJson(result));
  });
}

void RunConfigGet(const InvocationPointer& invocation) { ReplyWithSettings(invocation); }

void RunConfigSet(const InvocationPointer& invocation) {
  const bool accepts_data_loss = invocation->arguments.value("accept_data_loss", false);
  invocation->arguments.erase("accept_data_loss");
  const Result<SettingValues> values = ReadSettings(*invocation);
  if (!values) return invocation->reply(MakeError(values.error()));
  ChangeSettings(invocation, *values, accepts_data_loss,
                 [invocation](const Result<std::string>& cutoff) {
                   cutoff ? ReplyWithSettings(invocation, *cutoff) : invocation->reply(cutoff);
                 });
}

}  // namespace rpstore::admin
