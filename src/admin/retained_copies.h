#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

// The limit in the results of `status` and `repair`.
inline constexpr std::size_t kMaxSummarizedCopies = 100;

// Sets "retained_copies" in `result` to at most `max_count` copies, and "retained_copy_count" to
// the number of all. Those that may hold lost writes come first. Needs a report with
// `lists_retained_copies`.
void AddRetainedCopies(const ClusterReport& cluster, std::size_t max_count, nlohmann::json& result);

}  // namespace rpstore::admin
