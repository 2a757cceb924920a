#include "settings/retention_suspension.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

namespace rpstore::admin {

bool MayRetentionBeOutdated(const GroupSelection& available_groups) {
  return absl::c_none_of(available_groups, [](const auto& entry) {
    return entry.second->GetBestReplica().bucket_count() > 0;
  });
}

void SuspendRetention(Membership& membership) {
  const ClusterSettings& settings = membership.settings();
  if (settings.retention)
    spdlog::warn("retention is set to none, because the lost nodes may have had a later period");
  membership.MergeSettings({{"retention", settings.CreateRetentionSuspension()}}, nullptr);
}

bool HasRetentionSuspension(const Membership& membership) {
  // Only its entry has a line for the replaced period, which may be empty. See SettingEntry::text.
  return absl::c_count(membership.settings().GetEntry("retention").text, '\n') == 3;
}

void AddSuspendedRetention(const Membership& membership, nlohmann::json& result) {
  const std::string& period = membership.settings().suspended_retention;
  if (!period.empty()) result["suspended_retention"] = period;
}

}  // namespace rpstore::admin
