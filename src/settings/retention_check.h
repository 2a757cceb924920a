#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster_report/cluster_report.h"
#include "node_context/invocation.h"

namespace rpstore::admin {

// Returns the latest cutoff of the groups that own buckets, in RFC 3339 form, or "none".
std::string FormatRetentionCutoff(const ClusterReport& cluster);

// The ranges in which a period expires no record.
enum class RetentionCheck : std::uint8_t { kAllRanges, kAvailableRanges };

// Succeeds if a retention of `period` would expire no stored record at `time`. Otherwise the error
// says about how many it would. Every range must answer, unless `period` is not shorter than that
// of `lengthened_version`, and an available range shows that no later change has succeeded.
void CheckRetentionIsLossless(const InvocationPointer& invocation, Duration period, WallTime time,
                              std::optional<std::uint64_t> lengthened_version,
                              Callback<Result<RetentionCheck>> done);

// Passes FormatRetentionCutoff to `done` once the owners of all keys have logged the version of
// `expected`, or a later one that this node knows. They get a few more seconds to reach its cutoff.
// Fails a few seconds after only the available ranges have logged it, or if a group's expiry
// stays suspended that long, or shortly before the deadline.
void WaitUntilRetentionIsLogged(const InvocationPointer& invocation, const RetentionState& expected,
                                Callback<Result<std::string>> done);

}  // namespace rpstore::admin
