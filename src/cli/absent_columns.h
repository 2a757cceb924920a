#pragma once

#include <string>
#include <vector>

#include "rpstore/client.h"

// Finds the column names of a complete scan that are probably misspelled. Both functions may read
// its first records again.
namespace rpstore {

// `names` are the selected columns that no record had. That is kInvalidArgument, unless conditions
// chose the records.
Status CheckAbsentColumns(Client& client, const ScanOptions& options,
                          const std::vector<std::string>& names);
// For a scan without a match. Prints a notice for each condition that its first records cannot
// meet.
void ReportAbsentConditionColumns(Client& client, const ScanOptions& options);

}  // namespace rpstore
