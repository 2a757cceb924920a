#pragma once

#include <string>

#include "workload/bench/report.h"

namespace rpstore::workload {

// The file is the JSON form of Report. A histogram's bucket `[i, n]` counts `n` latencies of at
// most 1.02^i microseconds. In the timeline, `index_deltas` and `counts` hold the differences
// between consecutive `i`, and the `n`. The record lists, whose size grows with the number of
// failed inserts, are in a second file, `path` + ".records", unless they are empty.
Status WriteReportFile(const std::string& path, const Report& report);
Result<Report> ReadReportFile(const std::string& path);
// Checks, before a long run, that `path` is writable. An existing file is unchanged.
Status CheckReportPath(const std::string& path);

}  // namespace rpstore::workload
