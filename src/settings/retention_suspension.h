#pragma once

#include <nlohmann/json.hpp>

#include "cluster_report/cluster_report.h"
#include "membership/membership.h"

namespace rpstore::admin {

// Returns whether a forced recovery or a repair may bring an outdated retention period back into
// force. A period that was set successfully is in the log of every range. If no range is available,
// only the lost nodes may have had it.
bool MayRetentionBeOutdated(const GroupSelection& available_groups);

// Replaces the retention period with `none`, until the operator sets one again. That includes a
// period that only a replica's log has. See ClusterSettings::suspended_retention.
void SuspendRetention(Membership& membership);

// Returns whether the setting `retention` is the one of SuspendRetention.
bool HasRetentionSuspension(const Membership& membership);

// Sets "suspended_retention" in `result` if `membership` has one.
void AddSuspendedRetention(const Membership& membership, nlohmann::json& result);

}  // namespace rpstore::admin
