#pragma once

#include <cstdint>
#include <string>

#include "base/metrics.h"
#include "membership/membership.h"
#include "runtime/runtime.h"

namespace rpstore::bucket {

// Reports a disk as full while a reserve is still free, so that the log, compaction, erasures and
// outgoing handoffs continue to work.
class DiskSpaceMonitor {
 public:
  DiskSpaceMonitor(Runtime& runtime, Metrics& metrics, std::string directory)
      : runtime_(runtime),
        reserve_gauge_(metrics.GetGauge("disk_reserve_bytes",
                                        "The free space below which writes are refused.")),
        directory_(std::move(directory)) {}

  DiskPressure pressure() const { return pressure_; }
  // Returns how many bytes can be written before there is pressure, as of the last measurement.
  std::uint64_t headroom_bytes() const { return headroom_bytes_; }
  // Likewise before the disk is nearly full.
  std::uint64_t usable_bytes() const { return usable_bytes_; }
  // Measures the free space on a worker thread.
  void StartMeasurement();
  // Starts a measurement if the writes since the last one may have consumed much of the reserve.
  void AddWrittenBytes(std::size_t size_bytes) {
    bytes_until_measurement_ -= static_cast<std::int64_t>(size_bytes);
    if (bytes_until_measurement_ < 0) StartMeasurement();
  }

 private:
  void UpdatePressure(const DiskSpace& space);

  Runtime& runtime_;
  prometheus::Gauge& reserve_gauge_;
  const std::string directory_;
  DiskPressure pressure_ = DiskPressure::kNone;
  std::uint64_t headroom_bytes_ = 0;
  std::uint64_t usable_bytes_ = 0;
  bool measuring_ = false;
  std::int64_t bytes_until_measurement_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
