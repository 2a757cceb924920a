#include "bucket/disk_space_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "runtime/disk_reserve.h"

namespace rpstore::bucket {
namespace {

// New replicas leave this part of the reserve free above it, for the next writes and log files.
constexpr std::uint64_t kWriteMarginDivisor = 8;

}  // namespace

void DiskSpaceMonitor::StartMeasurement() {
  if (std::exchange(measuring_, true)) return;
  RunOnWorker(
      runtime_, WorkClass::kForeground,
      [&file_system = runtime_.file_system(), directory = directory_] {
        return file_system.GetDiskSpace(directory);
      },
      guard_.Wrap([this](const Result<DiskSpace>& space) {
        measuring_ = false;
        if (space) UpdatePressure(*space);
      }));
}

void DiskSpaceMonitor::UpdatePressure(const DiskSpace& space) {
  const std::uint64_t reserve_bytes = ComputeDiskReserveBytes(space);
  reserve_gauge_.Set(reserve_bytes);
  bytes_until_measurement_ = static_cast<std::int64_t>(reserve_bytes / 16);
  const std::uint64_t pressure_bytes = ComputeDiskPressureBytes(space);
  headroom_bytes_ = space.available_bytes - std::min(space.available_bytes, pressure_bytes);
  const std::uint64_t unusable_bytes = reserve_bytes + reserve_bytes / kWriteMarginDivisor;
  usable_bytes_ = space.available_bytes - std::min(space.available_bytes, unusable_bytes);
  const DiskPressure previous = std::exchange(pressure_, DiskPressure::kNone);
  if (space.available_bytes < reserve_bytes) {
    pressure_ = DiskPressure::kFull;
  } else if (space.available_bytes < pressure_bytes) {
    pressure_ = DiskPressure::kHigh;
  }
  if (pressure_ == previous) return;
  if (pressure_ == DiskPressure::kFull) {
    runtime_.HitProbe("bucket.disk_full");
    spdlog::warn("{} has {} bytes free, below the reserve of {}; refusing new records", directory_,
                 space.available_bytes, reserve_bytes);
  } else if (pressure_ == DiskPressure::kHigh) {
    spdlog::warn("{} has only {} bytes free; its replicas move if other nodes have space",
                 directory_, space.available_bytes);
  } else {
    spdlog::info("{} has free space again", directory_);
  }
}

}  // namespace rpstore::bucket
