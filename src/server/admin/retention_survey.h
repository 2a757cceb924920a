#pragma once

#include <string>

#include "server/survey/cluster_survey.h"

namespace rpstore::admin {

// Returns the latest cutoff of the groups that own buckets, in RFC 3339 form, or "none".
std::string FormatRetentionCutoff(const ClusterSurvey& survey);
// Returns whether each available group with buckets follows the retention of `settings`, or a later
// one.
bool IsRetentionApplied(const ClusterSurvey& survey, const ClusterSettings& settings);

// Passes ok to `done` if a retention of `period` would expire no stored record now. Otherwise the
// error says about how many it would.
void CheckRetentionIsLossless(const NodeContext& context, Duration period, Callback<Status> done);

}  // namespace rpstore::admin
