#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cluster_report/cluster_report.h"

namespace rpstore {

void ReportBusiestClients(const Transport& transport, wire::NodeReport& report);

// Returns the field "busiest_clients" of `status`. The rates are lower bounds, since each event
// loop reports only its own busiest clients.
nlohmann::json ListBusiestClients(const ClusterReport& cluster);

}  // namespace rpstore
