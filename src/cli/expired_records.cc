#include "cli/expired_records.h"

#include "base/error.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "membership/cluster_settings.h"
#include "transfer/backup.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

struct RetentionSetting {
  std::string text;
  std::optional<Duration> period;
};

Result<RetentionSetting> FetchRetention(Client& client) {
  nlohmann::json values;
  if (const Status status = CallAdmin(client, "config-get", {}, values); !status.ok()) {
    return MakeError(status.AddContext("cannot compare the skipped records with `retention`"));
  }
  const std::string text = values.value("retention", "none");
  ClusterSettings settings;
  if (Status status = settings.SetValue("retention", text); !status.ok()) return MakeError(status);
  return RetentionSetting{text, settings.retention};
}

}  // namespace

Result<Timestamp> FetchRetentionCutoff(Client& client) {
  const Result<RetentionSetting> retention = FetchRetention(client);
  if (!retention) return MakeError(retention.error());
  if (!retention->period) return Timestamp::min();
  return GetCurrentTime() - std::chrono::floor<Timestamp::duration>(*retention->period);
}

Status ReportExpiredRecords(Client& client, const RestoreSummary& summary) {
  if (summary.expired_count == 0) return Status::Ok();
  RP_RETURN_IF_ERROR(WriteChangeSummary(fmt::format(
      "Skipped {} records older than the retention cutoff, with times up to {}\n",
      summary.expired_count, FormatTimestamp(summary.latest_expired_time, absl::UTCTimeZone()))));
  const Result<RetentionSetting> retention = FetchRetention(client);
  if (!retention) return retention.error();
  RP_RETURN_IF_ERROR(CheckExpiredRecords(summary, retention->period, GetCurrentTime()));
  return WriteChangeSummary(
      fmt::format("`retention` is {}. To restore them too, lengthen it and repeat the command\n",
                  retention->text));
}

}  // namespace rpstore
