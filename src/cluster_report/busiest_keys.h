#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cluster_report/cluster_report.h"

namespace rpstore {

class BucketHost;

// Adds this node's ten busiest buckets and parcel routes to `report`.
void ReportBusiest(const BucketHost& buckets, wire::NodeReport& report);

// Both add up those reports, and return the cluster's ten busiest as fields of `status`. A rate
// omits the nodes on which the entry is not among the busiest.
nlohmann::json ListBusiestRanges(const ClusterReport& cluster);
nlohmann::json ListBusiestRoutes(const ClusterReport& cluster);

}  // namespace rpstore
