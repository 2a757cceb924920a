#include <spdlog/spdlog.h>

#include "server/admin/commands.h"
#include "server/admin/retention_survey.h"
#include "server/survey/cluster_survey.h"

namespace rpstore::admin {
namespace {

using SettingValues = std::map<std::string, std::string>;

constexpr Duration kRetentionPollInterval = std::chrono::milliseconds(500);
constexpr Duration kMaxSurveyDuration = std::chrono::seconds(3);

// Checks every value first, so that a command with one bad value changes nothing.
Result<SettingValues> ReadSettings(const Invocation& invocation) {
  auto values = invocation.arguments.get<SettingValues>();
  for (const auto& [name, value] : values) {
    const Status status = ClusterSettings().SetValue(name, value);
    if (!status.ok()) return MakeError(status);
  }
  return values;
}

// With `awaits_retention`, replies once the groups follow that setting, or at the deadline.
void ReplyWithSettings(const InvocationPointer& invocation, bool awaits_retention = false) {
  const ClusterSettings& settings = invocation->context.membership.settings();
  if (!settings.retention && !awaits_retention) {
    return invocation->reply(FormatJson(settings.ListValues()));
  }
  SurveyCluster(
      invocation->context, [invocation, &settings, awaits_retention](const ClusterSurvey& survey) {
        if (awaits_retention && !IsRetentionApplied(survey, settings) &&
            invocation->context.runtime.Now() + kMaxSurveyDuration < invocation->deadline) {
          return invocation->ScheduleStep(kRetentionPollInterval, [invocation, awaits_retention] {
            ReplyWithSettings(invocation, awaits_retention);
          });
        }
        SettingValues values = settings.ListValues();
        if (settings.retention) values["retention-cutoff"] = FormatRetentionCutoff(survey);
        invocation->reply(FormatJson(values));
      });
}

void PublishSettings(const InvocationPointer& invocation, const SettingValues& values) {
  Membership& membership = invocation->context.membership;
  for (const auto& [name, value] : values) {
    const Status status = membership.PublishSetting(name, value);
    if (!status.ok()) return invocation->reply(MakeError(status));
    spdlog::info("an operator set {} to {}", name, value);
  }
  ReplyWithSettings(invocation, values.contains("retention"));
}

}  // namespace

void RunInit(const InvocationPointer& invocation) {
  const Result<SettingValues> values = ReadSettings(*invocation);
  if (!values) return invocation->reply(MakeError(values.error()));
  const Duration timeout = invocation->deadline - invocation->context.runtime.Now();
  invocation->lifecycle.InitializeCluster(*values, timeout, [invocation](Result<bool> created) {
    if (!created) return invocation->reply(MakeError(created.error()));
    const ClusterId cluster_id = invocation->context.membership.cluster_id();
    invocation->reply(FormatJson({{"created", *created}, {"cluster_id", FormatHexId(cluster_id)}}));
  });
}

void RunConfigGet(const InvocationPointer& invocation) { ReplyWithSettings(invocation); }

void RunConfigSet(const InvocationPointer& invocation) {
  const bool accepts_data_loss = invocation->arguments.value("accept_data_loss", false);
  invocation->arguments.erase("accept_data_loss");
  const Result<SettingValues> values = ReadSettings(*invocation);
  if (!values) return invocation->reply(MakeError(values.error()));
  ClusterSettings proposed;
  if (values->contains("retention"))
    RP_CHECK(proposed.SetValue("retention", values->at("retention")).ok());
  if (accepts_data_loss || !proposed.retention) return PublishSettings(invocation, *values);
  CheckRetentionIsLossless(invocation->context, *proposed.retention,
                           [invocation, values = *values](const Status& status) {
                             status.ok() ? PublishSettings(invocation, values)
                                         : invocation->reply(MakeError(status));
                           });
}

}  // namespace rpstore::admin
