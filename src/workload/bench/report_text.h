#pragma once

#include <string>

#include "workload/bench/report.h"

namespace rpstore::workload {

// Returns the summary that `rpstore bench` prints.
std::string FormatReport(const Report& report);

}  // namespace rpstore::workload
