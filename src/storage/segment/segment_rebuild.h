#pragma once

#include <string>

#include "runtime/file_system.h"

namespace rpstore::storage {

// These block. The result of each is a new file, durably renamed to `path`. The damaged one is
// never written to, so its other hard links and open descriptors still have the damage.

// Verifies the segment file `path` on the disk. If it is missing or has wrong or unreadable bytes,
// restores it from `open_file`, which may be null, from the page cache or from its own parity.
// Returns false if it is intact, true if it was rebuilt, and kCorruption if its damage exceeds its
// parity or it has none.
Result<bool> RebuildSegmentFile(FileSystem& file_system, const std::string& path, File* open_file);
// Copies `source`, which was opened at `path`. Fails unless `source` is intact.
Status RestoreSegmentFile(FileSystem& file_system, const std::string& path, File& source);
// Corrects the bytes of `source`, which was opened at `path`. Returns `damage` if that fails.
Status RebuildFromParity(FileSystem& file_system, const std::string& path, File& source,
                         const Status& damage);

}  // namespace rpstore::storage
