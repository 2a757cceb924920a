#pragma once

#include <string>

#include "salvage/copy_reader.h"
#include "salvage/salvage.h"

namespace rpstore::salvage {

// Applies the whole log of `copy` to its checkpoint, and writes the resulting records as a salvaged
// backup with the start time and the cluster of `header` into the existing `directory`. Sets the
// record counts of `result`. Requires `copy.stored`, and an empty `work_directory`. Blocks.
Result<BackupSummary> ExportCopy(const FoundCopy& copy, const BackupSummary& header,
                                 const std::string& directory, const std::string& work_directory,
                                 SalvagedCopy& result);

}  // namespace rpstore::salvage
