#pragma once

#include <string>

#include "runtime/file_system.h"

namespace rpstore::storage {

// Verifies the segment file `path`, and rebuilds it from its own parity if it has wrong or
// unreadable bytes. Returns false if it is intact, true if it was rebuilt, and kCorruption if its
// damage exceeds its parity or it has none. It blocks.
//
// The result is a new file, durably renamed to `path`. The damaged one is never written to, so its
// other hard links and open descriptors still have the damage.
Result<bool> RebuildSegmentFile(FileSystem& file_system, const std::string& path);
// Reads from `file`, which is open at `path`.
Result<bool> RebuildSegmentFile(FileSystem& file_system, const std::string& path, File& file);

}  // namespace rpstore::storage
