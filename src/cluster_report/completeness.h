// The rules by which a ClusterReport has every group. spec/survey.pml is their model.
#pragma once

#include "cluster_report/cluster_report.h"

namespace rpstore {

// Requires the other fields of `cluster`, whose reports answer `request`. The keys are
// kUndetermined unless that has `computes_bounds_digest` and `lists_handoffs`.
Completeness AssessCompleteness(const ClusterReport& cluster,
                                const wire::NodeReportRequest& request,
                                const RemovalRecordEntry& removal_record);

// Returns ok if every member that answered has `node_list_digest`.
Status CheckNodeListsAgree(const ClusterReport& cluster, std::uint64_t node_list_digest);

// Returns ok if `cluster`, with its unlisted groups, has every group that may store a withheld
// range, and no dead node can serve one.
Status CheckAllowsConfirmation(const ClusterReport& cluster);

// Returns whether the buckets of `available_groups` tile the key space. False during some steps of
// a handoff. Needs reports with `computes_bounds_digest`.
bool DoBoundsDigestsCoverKeySpace(const GroupSelection& available_groups);

// Such a target may become the owner of a key at any moment.
bool HasHandoffToUnknownGroup(const ClusterReport& cluster);

}  // namespace rpstore
