#include "server/admin/retention_survey.h"

#include <absl/time/time.h>

#include <algorithm>

namespace rpstore::admin {
namespace {

std::string FormatTime(std::int64_t time_us) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
}

// Names the unit, since "18m" is easily meant as months.
std::string DescribePeriod(Duration period) {
  const double minute_count = std::chrono::duration<double>(period).count() / 60;
  if (period < std::chrono::hours(2)) return fmt::format("{:.4g} minutes", minute_count);
  if (period < std::chrono::days(2)) return fmt::format("{:.4g} hours", minute_count / 60);
  return fmt::format("{:g} days", minute_count / (24 * 60));
}

Status CheckEstimates(const ClusterSurvey& survey, Duration period, std::int64_t cutoff_us,
                      bool is_shortened) {
  std::uint64_t record_count = 0;
  std::size_t unknown_group_count = 0;
  for (const auto& [id, group] : survey.groups) {
    const wire::ReplicaReport& replica = group.GetBestReplica();
    record_count += replica.expiring_record_count();
    if (is_shortened && !replica.has_expiring_record_count()) ++unknown_group_count;
  }
  if (record_count == 0 && unknown_group_count == 0) return Status::Ok();
  return MakeStatus(
      StatusCode::kInvalidArgument,
      "a retention of {} would permanently delete about {} records with times before {}{}; nothing "
      "was changed. To delete them, repeat the command with --accept-data-loss",
      DescribePeriod(period), record_count, FormatTime(cutoff_us),
      unknown_group_count == 0
          ? ""
          : fmt::format(", and an unknown number in {} groups that did not answer",
                        unknown_group_count));
}

}  // namespace

std::string FormatRetentionCutoff(const ClusterSurvey& survey) {
  std::uint64_t cutoff_us = 0;
  for (const auto& [id, group] : survey.groups) {
    const wire::ReplicaReport& replica = group.GetBestReplica();
    if (replica.bucket_count() > 0) cutoff_us = std::max(cutoff_us, replica.retention_cutoff_us());
  }
  return cutoff_us == 0 ? "none" : FormatTime(static_cast<std::int64_t>(cutoff_us));
}

bool IsRetentionApplied(const ClusterSurvey& survey, const ClusterSettings& settings) {
  // The target of a handoff may have adopted the version without the cutoff.
  const RetentionState confirmed{settings.retention_version, settings.GetConfirmedCutoffUs()};
  return std::all_of(survey.groups.begin(), survey.groups.end(), [&](const auto& entry) {
    const wire::ReplicaReport& replica = entry.second.GetBestReplica();
    return !entry.second.IsAvailable() || replica.bucket_count() == 0 ||
           !confirmed.Supersedes(
               {replica.retention_setting_version(), replica.retention_cutoff_us()});
  });
}

void CheckRetentionIsLossless(const NodeContext& context, Duration period, Callback<Status> done) {
  const std::int64_t cutoff_us =
      (context.runtime.GetWallTime() - period).time_since_epoch() / std::chrono::microseconds(1);
  const bool is_shortened =
      period < context.membership.settings().retention.value_or(Duration::max());
  wire::NodeReportRequest request;
  request.set_proposed_cutoff_us(cutoff_us);
  SurveyCluster(
      context,
      [period, cutoff_us, is_shortened,
       done = std::move(done)](const ClusterSurvey& survey) mutable {
        done(CheckEstimates(survey, period, cutoff_us, is_shortened));
      },
      request);
}

}  // namespace rpstore::admin
