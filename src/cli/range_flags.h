#pragma once

#include "cli/command.h"
#include "transfer/scan_query.h"

namespace rpstore {

// Adds the options that select a key range. `query` must outlive parsing.
void AddRangeOptions(Command& command, ScanQuery& query);

}  // namespace rpstore
