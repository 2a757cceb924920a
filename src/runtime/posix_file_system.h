#pragma once

#include "runtime/file_system.h"

namespace rpstore {

// Returns the machine's real file system, which has no state of its own.
FileSystem& GetPosixFileSystem();

}  // namespace rpstore
