#pragma once

#include "cluster_report/cluster_report.h"
#include "node_context/invocation.h"

namespace rpstore::admin {

// Runs CollectClusterReport, and passes ok as the status if the survey is complete: no group that
// is missing from its `groups` can own a key. Otherwise the status is kUnavailable and names the
// cause, and `groups` also has the `unlisted_groups` of which a replica has reported.
//
// Group routes are not saved, so a node that has restarted knows only the groups of the nodes that
// answer. A command must not conclude anything from the absence of a group in an incomplete survey.
//
// A survey is complete if the buckets of its available groups cover the key space, or if
// CheckEveryGroupIsListed passes. In the second case it may have unavailable groups.
void SurveyAndCheckCompleteness(const InvocationPointer& invocation,
                                Callback<const ClusterReport&, const Status&> done,
                                wire::NodeReportRequest request = {});

}  // namespace rpstore::admin
