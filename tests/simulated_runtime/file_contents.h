#pragma once

#include <string>

#include "simulated_runtime/world.h"

namespace rpstore {

// Returns the concatenated contents of all files of `machine`, which must be running.
inline std::string ReadAllFiles(SimulatedMachine& machine) {
  std::string bytes;
  for (const std::string& path : machine.disk().ListFiles()) {
    const auto file = machine.runtime().file_system().OpenFile(path, OpenMode::kReadOnly).value();
    bytes += file->Read(0, file->GetSize().value()).value().view();
  }
  return bytes;
}

}  // namespace rpstore
