#pragma once

#include <string>

#include "workload/bench/report.h"

namespace rpstore::workload {

// The JSON format is described in docs/benchmarking.md.
Status WriteReportFile(const std::string& path, const Report& report);
Result<Report> ReadReportFile(const std::string& path);
// Checks, before a long run, that `path` is writable. An existing file is unchanged.
Status CheckReportPath(const std::string& path);

}  // namespace rpstore::workload
