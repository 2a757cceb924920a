// Which groups `rpstore node confirm-disks` can restore, and what the others wait for.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "cluster_report/cluster_report.h"
#include "raft/authorization.h"

namespace rpstore {

// The first three resolve themselves while the command runs.
enum class DiskVerdict : std::uint8_t {
  kNeedsAuthorization,   // Its eligible voters are a majority in each half of its configuration.
  kAwaitsRollbackCheck,  // They are if the comparison with an observer finds no old disk.
  kElecting,             // It has a quorum without an authorization.
  kAwaitsForcedRecovery,
  kAwaitsVoters,  // Too few of its voters are running and eligible.
};

// Returns the name of `verdict` in the result of the command.
std::string_view GetDiskVerdictName(DiskVerdict verdict);

struct DiskDecision {
  DiskVerdict verdict = DiskVerdict::kAwaitsVoters;
  raft::Authorization authorization;  // Only for kNeedsAuthorization.
  std::string reason;                 // For display: what the group waits for.
};

// Requires that `group` is unavailable.
DiskDecision DecideDiskConfirmation(const ClusterReport& cluster, const GroupReport& group);

// Returns whether `group` is unavailable, and the command would restore it.
bool NeedsDiskConfirmation(const ClusterReport& cluster, const GroupReport& group);

// Returns a decision for each of `cluster.groups` that is unavailable.
std::map<GroupId, DiskDecision> PlanDiskConfirmation(const ClusterReport& cluster);

// Returns an empty string if the available `group` answers reads and writes, and otherwise what it
// still waits for. A leader reports a quorum for a moment after it has lost it.
std::string DescribeServingObstacle(const ClusterReport& cluster, const GroupReport& group);

}  // namespace rpstore
