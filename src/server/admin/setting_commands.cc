#include <spdlog/spdlog.h>

#include "server/admin/cluster_survey.h"
#include "server/admin/commands.h"

namespace rpstore::admin {
namespace {

using SettingValues = std::map<std::string, std::string>;

// Checks every value first, so that a command with one bad value changes nothing.
Result<SettingValues> ReadSettings(const Invocation& invocation) {
  auto values = invocation.arguments.get<SettingValues>();
  for (const auto& [name, value] : values) {
    const Status status = ClusterSettings().SetValue(name, value);
    if (!status.ok()) return MakeError(status);
  }
  return values;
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

void RunConfigGet(const InvocationPointer& invocation) {
  invocation->reply(FormatJson(invocation->context.membership.settings().ListValues()));
}

void RunConfigSet(const InvocationPointer& invocation) {
  const Result<SettingValues> values = ReadSettings(*invocation);
  if (!values) return invocation->reply(MakeError(values.error()));
  for (const auto& [name, value] : *values) {
    const Status status = invocation->context.membership.PublishSetting(name, value);
    if (!status.ok()) return invocation->reply(MakeError(status));
    spdlog::info("an operator set {} to {}", name, value);
  }
  RunConfigGet(invocation);
}

}  // namespace rpstore::admin
