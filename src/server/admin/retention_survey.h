#pragma once

#include <string>

#include "server/admin/commands.h"
#include "server/survey/cluster_survey.h"

namespace rpstore::admin {

// Returns the latest cutoff of the groups that own buckets, in RFC 3339 form, or "none".
std::string FormatRetentionCutoff(const ClusterSurvey& survey);

// Passes ok to `done` if a retention of `period` would expire no stored record at `time`. Otherwise
// the error says about how many it would. Every range must answer.
void CheckRetentionIsLossless(const InvocationPointer& invocation, Duration period, WallTime time,
                              Callback<Status> done);

// Passes FormatRetentionCutoff to `done` once the owners of all keys have logged the version of
// `expected`, or a later one that this node knows. They get a few more seconds to reach its cutoff.
// Fails shortly before the deadline.
void WaitUntilRetentionIsLogged(const InvocationPointer& invocation, const RetentionState& expected,
                                Callback<Result<std::string>> done);

}  // namespace rpstore::admin
