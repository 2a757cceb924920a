// Whether `node remove` may release disks that hold retained copies.
#pragma once

#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

// Returns ok if each retained copy of the drained `nodes` has an equal one on an active node. The
// error is kUnavailable while one of them is about to retain or to delete a copy by itself.
// `cluster` needs `lists_retained_copies`. A node that did not answer is not checked.
Status CheckCopiesRemain(const ClusterReport& cluster, const NodeSet& nodes);

}  // namespace rpstore::admin
