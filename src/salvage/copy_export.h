#pragma once

#include <string>

#include "salvage/copy_reader.h"
#include "transfer/backup_format.h"

namespace rpstore::salvage {

// Applies the whole log of `copy` to its checkpoint, and writes the resulting records with `writer`
// as a complete salvaged backup. Requires `copy.stored`, and an empty `work_directory`. Blocks.
Status ExportCopy(const FoundCopy& copy, const std::string& work_directory, BackupWriter& writer);

}  // namespace rpstore::salvage
