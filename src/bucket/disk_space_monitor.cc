#include "bucket/disk_space_monitor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace rpstore::bucket {
namespace {

constexpr std::uint64_t kMaxReserveBytes = std::uint64_t{1} << 30;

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
        if (!space) return;
        const std::uint64_t reserve_bytes = std::min(space->capacity_bytes / 5, kMaxReserveBytes);
        bytes_until_measurement_ = static_cast<std::int64_t>(reserve_bytes / 16);
        const bool was_full = std::exchange(full_, space->available_bytes < reserve_bytes);
        if (full_ && !was_full) {
          runtime_.HitProbe("bucket.disk_full");
          spdlog::warn("{} has {} bytes free, below the reserve of {}; refusing new records",
                       directory_, space->available_bytes, reserve_bytes);
        } else if (was_full && !full_) {
          spdlog::info("{} has free space again; accepting new records", directory_);
        }
      }));
}

}  // namespace rpstore::bucket
