#pragma once

#include <cstdint>

#include "controller/controller_context.h"

namespace rpstore {

// Measures this node's load for gossip to sample, and sends it to the leaders of the node's groups,
// whose placement decisions need current figures for their own members.
class LoadReporter {
 public:
  explicit LoadReporter(ControllerContext& context) : context_(context) { MeasureDiskSpace(); }

  // Called every second.
  void ReportLoad();

 private:
  void MeasureDiskSpace();

  ControllerContext& context_;
  std::uint64_t report_count_ = 0;
  std::uint64_t disk_available_bytes_ = 0;
  bool measuring_disk_ = false;
};

}  // namespace rpstore
