#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>

#include "admin/commands.h"
#include "admin/seed_suggestion.h"
#include "base/units.h"
#include "cluster_report/cluster_collector.h"
#include "settings/retention_check.h"
#include "settings/setting_change.h"

namespace rpstore::admin {
namespace {

// Returns a valid retention period with the leap days of its years, so that no record expires
// before their anniversary. The stored text then has no years, which nodes of 0.7.0 count as 365
// days.
std::string AddLeapDays(const std::string& period) {
  const std::size_t unit_offset = period.find('y');
  double year_count = 0;
  if (unit_offset == std::string::npos ||
      !absl::SimpleAtod(period.substr(0, unit_offset), &year_count))
    return period;
  const std::chrono::days leap_days(static_cast<int>(std::ceil(year_count / 4)));
  return FormatDuration(
      std::min(ParseDuration(period).value() + leap_days, ParseDuration("100y").value()));
}

// Checks every value first, so that a command with one bad value changes nothing.
Result<SettingValues> ReadSettings(const Invocation& invocation) {
  auto values = invocation.arguments.get<SettingValues>();
  for (const auto& [name, value] : values) {
    const Status status = ClusterSettings().SetValue(name, value);
    if (!status.ok()) return MakeError(status);
  }
  if (values.contains("retention")) values["retention"] = AddLeapDays(values["retention"]);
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
