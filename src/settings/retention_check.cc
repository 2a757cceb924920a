#include "settings/retention_check.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "cluster_report/completeness.h"
#include "cluster_report/coverage_search.h"

namespace rpstore::admin {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// Most groups have logged a published setting by then.
constexpr Duration kFirstPollDelay = std::chrono::milliseconds(100);
// A report asks the groups that lag or elect a leader again, for this long. It outlasts a few
// elections, since a new report would have to find every other group's leader again.
constexpr Duration kRetryPeriod = std::chrono::seconds(3);
constexpr Duration kMinPollTimeout = std::chrono::milliseconds(500);
// Outlasts an election. An unavailable group may never return, and one whose leader's clock is
// behind cannot reach the cutoff.
constexpr Duration kMaxWaitAfterLogging = std::chrono::seconds(5);
// A group whose leader changes during its estimate reports none.
constexpr int kMaxEstimateAttemptCount = 3;
constexpr std::size_t kMaxNamedGroups = 8;

using ReplicaPredicate = std::function<bool(const wire::ReplicaReport&)>;
using OwnerCheckCallback = Callback<const ClusterReport&, const Status&>;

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

// Selects the groups that elect a leader, or whose leader's report does not satisfy `predicate`.
RetrySelection SelectLaggingGroups(const ClusterReport& cluster,
                                   const ReplicaPredicate& predicate) {
  RetrySelection selection = SelectElectingGroups(cluster);
  for (const auto& [id, group] : cluster.SelectAvailableGroups()) {
    if (!predicate(group->GetBestReplica())) selection.groups.insert(id);
  }
  return selection;
}

// Returns the options of a report that waits, for at most `time_limit`, until every group has a
// leader whose report satisfies `predicate`. What a former leader has applied is committed.
CollectionOptions MakeLeaderPollOptions(const Invocation& invocation,
                                        const ReplicaPredicate& predicate, Duration time_limit) {
  const auto select = [predicate](const ClusterReport& cluster) {
    return SelectLaggingGroups(cluster, predicate);
  };
  const auto is_sufficient = [predicate](const ClusterReport& cluster) {
    // After a restart, this node may learn of a group only from a slow node's report.
    return cluster.completeness.keys != KeyCoverage::kOwnerlessKeys &&
           std::ranges::all_of(cluster.groups, [&](const auto& entry) {
             return entry.second.IsAvailable() && predicate(entry.second.GetBestReplica());
           });
  };
  return {.timeout = std::min(kReportTimeout, time_limit),
          .retries = {time_limit, select, &invocation.step_timer},
          .former_leaders = FormerLeaderPolicy::kAccept,
          .is_sufficient = is_sufficient};
}

// Passes ok to `done` if every key has an available owner whose report satisfies `predicate`.
void CheckOwners(const InvocationPointer& invocation, const CollectionOptions& options,
                 const ReplicaPredicate& predicate, OwnerCheckCallback done,
                 bool is_repetition = false) {
  auto check_report = [=, done = std::move(done)](const ClusterReportPointer& report) mutable {
    const ClusterReport& cluster = *report;
    const Status& completeness = cluster.completeness.status;
    GroupSelection satisfying;
    std::vector<std::string> group_ids;
    for (const auto& [id, group] : cluster.groups) {
      if (group.IsAvailable() && predicate(group.GetBestReplica())) {
        satisfying[id] = &group;
      } else {
        group_ids.push_back(FormatHexId(id));
      }
    }
    if (DoBoundsDigestsCoverKeySpace(satisfying)) return done(cluster, Status::Ok());
    if (const std::size_t count = group_ids.size(); count > 0) {
      group_ids.resize(std::min(count, kMaxNamedGroups));
      return done(
          cluster,
          MakeStatus(StatusCode::kUnavailable, "{} groups did not answer or confirm ({}{})", count,
                     fmt::join(group_ids, ", "), count > kMaxNamedGroups ? ", ..." : ""));
    }
    // A bucket that moved between two nodes' reports is in neither.
    if (!completeness.ok() || is_repetition) return done(cluster, completeness);
    invocation->ScheduleStep(kPollInterval, [=, done = std::move(done)]() mutable {
      CheckOwners(invocation, options, predicate, std::move(done), /*is_repetition=*/true);
    });
  };
  CollectReportAndSearchCoverage(invocation, options, std::move(check_report));
}

// A change that has succeeded is in the log of every range, and a leader with an estimate has
// applied its log. The saved settings prove nothing: a restart on full disks loses them.
bool IsLatestLoggedVersion(const ClusterReport& cluster, std::uint64_t version) {
  bool is_logged = false;
  for (const auto& [id, group] : cluster.groups) {
    const wire::ReplicaReport& replica = group.GetBestReplica();
    if (replica.retention_setting_version() > version) return false;
    is_logged |= group.IsAvailable() && replica.has_expiring_record_count() &&
                 replica.bucket_count() > 0 && replica.retention_setting_version() == version;
  }
  return is_logged;
}

// `coverage` is the status of CheckOwners.
Result<RetentionCheck> CheckEstimates(const ClusterReport& cluster, const Status& coverage,
                                      Duration period, std::int64_t cutoff_us, bool may_shorten) {
  std::uint64_t record_count = 0;
  for (const auto& [id, group] : cluster.groups) {
    record_count += group.GetBestReplica().expiring_record_count();
  }
  if (record_count == 0 && coverage.ok()) return RetentionCheck::kAllRanges;
  if (record_count == 0 && !may_shorten) return RetentionCheck::kAvailableRanges;
  if (record_count == 0) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "cannot check whether a retention of {} would permanently delete records with times before "
        "{}, because {}; nothing was changed. Repeat the command, or add --accept-data-loss. "
        "A shorter period needs every range to be available and to finish its search in time. A "
        "longer period needs only one available range, and none needs no "
        "check",
        DescribePeriod(period), FormatTime(cutoff_us), coverage.message());
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "a retention of {} would permanently delete about {} records with times before {}{}; nothing "
      "was changed. To delete them, repeat the command with --accept-data-loss",
      DescribePeriod(period), record_count, FormatTime(cutoff_us),
      coverage.ok() ? "" : ", and an unknown number of others, because " + coverage.message());
}

// Repeats the report while a missing estimate refuses the period, in at most half of the remaining
// time.
void CollectEstimates(const InvocationPointer& invocation, Duration period, std::int64_t cutoff_us,
                      std::optional<std::uint64_t> lengthened_version, int attempt_count,
                      Callback<Result<RetentionCheck>> done) {
  // A leader reports an estimate only after a read barrier.
  const ReplicaPredicate has_estimate = &wire::ReplicaReport::has_expiring_record_count;
  CollectionOptions options = MakeLeaderPollOptions(*invocation, has_estimate, kRetryPeriod);
  options.request.set_proposed_cutoff_us(cutoff_us);
  const TimePoint start_time = invocation->context.runtime.Now();
  CheckOwners(
      invocation, options, has_estimate,
      [=, done = std::move(done)](const ClusterReport& cluster, const Status& coverage) mutable {
        const bool may_shorten =
            !lengthened_version || !IsLatestLoggedVersion(cluster, *lengthened_version);
        const TimePoint now = invocation->context.runtime.Now();
        if (coverage.ok() || !may_shorten || attempt_count == 1 ||
            now + 2 * (kPollInterval + (now - start_time)) >= invocation->deadline) {
          return done(CheckEstimates(cluster, coverage, period, cutoff_us, may_shorten));
        }
        invocation->ScheduleStep(kPollInterval, [=, done = std::move(done)]() mutable {
          CollectEstimates(invocation, period, cutoff_us, lengthened_version, attempt_count - 1,
                           std::move(done));
        });
      });
}

// The target of a handoff may have adopted the version without the cutoff.
bool HaveGroupsReachedCutoff(const ClusterReport& cluster, const RetentionState& expected) {
  return std::all_of(cluster.groups.begin(), cluster.groups.end(), [&](const auto& entry) {
    const wire::ReplicaReport& replica = entry.second.GetBestReplica();
    return !entry.second.IsAvailable() || replica.bucket_count() == 0 ||
           !expected.Supersedes(
               {replica.retention_setting_version(), replica.retention_cutoff_us()});
  });
}

// After a restart on full disks, only the logs may have an earlier change with a higher version.
// Once a leader has published it again, the caller can tell that its own change has lost.
Status CheckLoggedVersionsAreKnown(const NodeContext& context, const ClusterReport& cluster) {
  const std::uint64_t known_version = context.membership.settings().GetEntry("retention").version;
  for (const auto& [node, report] : cluster.reports) {
    for (const wire::ReplicaReport& replica : report.replicas()) {
      if (replica.retention_setting_version() <= known_version) continue;
      return MakeStatus(StatusCode::kUnavailable, "group {} has logged another change",
                        FormatHexId(GroupId{replica.route().group()}));
    }
  }
  return Status::Ok();
}

Status CheckNoExpiryIsSuspended(const ClusterReport& cluster) {
  for (const auto& [id, group] : cluster.groups) {
    if (!group.IsAvailable() || !group.GetBestReplica().is_expiry_suspended()) continue;
    return MakeStatus(StatusCode::kUnavailable,
                      "group {} may store older records that the check did not see. It keeps them, "
                      "and expires nothing until they are erased or retention is set again",
                      FormatHexId(id));
  }
  return Status::Ok();
}

// A group logs no setting while it owns no bucket.
bool HasLoggedVersion(const wire::ReplicaReport& replica, std::uint64_t version) {
  return replica.retention_setting_version() >= version ||
         (replica.bucket_count() == 0 && replica.withheld().empty());
}

// Returns false if no range is available.
bool HaveAvailableRangesLoggedVersion(const ClusterReport& cluster, std::uint64_t version) {
  bool has_available_range = false;
  for (const auto& [id, group] : cluster.groups) {
    if (!group.IsAvailable() || group.GetBestReplica().bucket_count() == 0) continue;
    if (!HasLoggedVersion(group.GetBestReplica(), version)) return false;
    has_available_range = true;
  }
  return has_available_range;
}

// `logged_time` is when a report first found the version in all available ranges.
void PollRetention(const InvocationPointer& invocation, const RetentionState& expected,
                   std::optional<TimePoint> logged_time, Callback<Result<std::string>> done) {
  const std::uint64_t version = expected.setting_version;
  const TimePoint start_time = invocation->context.runtime.Now();
  const auto has_finished = [version](const wire::ReplicaReport& replica) {
    return HasLoggedVersion(replica, version) && !replica.is_expiry_suspended();
  };
  const Duration time_limit = std::clamp<Duration>(
      invocation->deadline - start_time - kPollInterval, kPollInterval, kRetryPeriod);
  CheckOwners(
      invocation, MakeLeaderPollOptions(*invocation, has_finished, time_limit),
      [version](const auto& replica) { return HasLoggedVersion(replica, version); },
      [=, done = std::move(done)](const ClusterReport& cluster, const Status& coverage) mutable {
        const TimePoint now = invocation->context.runtime.Now();
        const Status versions = CheckLoggedVersionsAreKnown(invocation->context, cluster);
        const bool is_logged =
            versions.ok() && (coverage.ok() || HaveAvailableRangesLoggedVersion(cluster, version));
        logged_time = is_logged ? std::optional(logged_time.value_or(now)) : std::nullopt;
        const bool is_last = now + kPollInterval + std::max(now - start_time, kMinPollTimeout) >=
                                 invocation->deadline ||
                             (is_logged && now - *logged_time >= kMaxWaitAfterLogging);
        const Status expiry = CheckNoExpiryIsSuspended(cluster);
        if (is_logged && coverage.ok() && expiry.ok() &&
            (is_last || HaveGroupsReachedCutoff(cluster, expected))) {
          return done(FormatRetentionCutoff(cluster));
        }
        if (is_last && is_logged && !expiry.ok()) return done(MakeError(expiry));
        if (is_last) {
          const Status& cause = coverage.ok() ? versions : coverage;
          return done(MakeError(cause.AddContext(
              is_logged ? "every available range has applied it, but the others keep their earlier "
                          "period until they hear of it"
                        : "some ranges may keep their earlier period")));
        }
        invocation->ScheduleStep(kPollInterval, [=, done = std::move(done)]() mutable {
          PollRetention(invocation, expected, logged_time, std::move(done));
        });
      });
}

}  // namespace

std::string FormatRetentionCutoff(const ClusterReport& cluster) {
  std::uint64_t cutoff_us = 0;
  for (const auto& [id, group] : cluster.groups) {
    const wire::ReplicaReport& replica = group.GetBestReplica();
    if (replica.bucket_count() > 0) cutoff_us = std::max(cutoff_us, replica.retention_cutoff_us());
  }
  return cutoff_us == 0 ? "none" : FormatTime(static_cast<std::int64_t>(cutoff_us));
}

void CheckRetentionIsLossless(const InvocationPointer& invocation, Duration period, WallTime time,
                              std::optional<std::uint64_t> lengthened_version,
                              Callback<Result<RetentionCheck>> done) {
  const std::int64_t cutoff_us = (time - period).time_since_epoch() / std::chrono::microseconds(1);
  CollectEstimates(invocation, period, cutoff_us, lengthened_version, kMaxEstimateAttemptCount,
                   std::move(done));
}

void WaitUntilRetentionIsLogged(const InvocationPointer& invocation, const RetentionState& expected,
                                Callback<Result<std::string>> done) {
  invocation->ScheduleStep(kFirstPollDelay, [=, done = std::move(done)]() mutable {
    PollRetention(invocation, expected, std::nullopt, std::move(done));
  });
}

}  // namespace rpstore::admin
