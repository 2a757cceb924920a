#pragma once

#include <memory>

#include "runtime/file_system.h"

namespace rpstore {

class SimulatedProcess;

// Returns the view that `process` has of its machine's disk. Once the process has ended, every
// operation that would modify the disk fails with kIoError.
std::unique_ptr<FileSystem> CreateSimulatedFileSystem(SimulatedProcess& process);

}  // namespace rpstore
