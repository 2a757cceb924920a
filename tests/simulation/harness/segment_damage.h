#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"
#include "simulated_runtime/disk.h"
#include "storage/segment/segment_parity.h"

namespace rpstore {

// Flips a bit at `offset` in the tables of the segment file `path`, and one in the parity byte that
// covers it, so that the file cannot be rebuilt.
inline void FlipBitAndItsParity(SimulatedDisk& disk, const std::string& path,
                                std::uint64_t offset) {
  const auto layout =
      storage::ParityLayout::ForFile(disk.OpenFile(path, OpenMode::kReadOnly).value()->size());
  RP_CHECK(layout && offset < layout->body_bytes);
  disk.FlipBit(path, offset);
  while (offset < layout->GetParityOffset()) offset += layout->parity_bytes;
  disk.FlipBit(path, offset);
}

}  // namespace rpstore
