#pragma once

#include <string>

#include "workload/bench/report.h"

namespace rpstore::workload {

// The JSON format is described in docs/internals/benchmarking.md. The record lists, whose size
// grows with the number of failed inserts, are in a second file, `path` + ".records", unless they
// are empty.
Status WriteReportFile(const std::string& path, const Report& report);
Result<Report> ReadReportFile(const std::string& path);
// Checks, before a long run, that `path` is writable. An existing file is unchanged.
Status CheckReportPath(const std::string& path);

}  // namespace rpstore::workload
