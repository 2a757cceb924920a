#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/file_system.h"

namespace rpstore {

// Returns the free space below which new records are refused.
inline std::uint64_t ComputeDiskReserveBytes(const DiskSpace& space) {
  constexpr std::uint64_t kMaxReserveBytes = std::uint64_t{1} << 30;
  return std::min(space.capacity_bytes / 5, kMaxReserveBytes);
}

// Returns the free space below which replicas start to leave. It exceeds the reserve, so that they
// have usually left before any write is refused.
inline std::uint64_t ComputeDiskPressureBytes(const DiskSpace& space) {
  return ComputeDiskReserveBytes(space) + space.capacity_bytes / 20;
}

}  // namespace rpstore
