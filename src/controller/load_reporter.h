#pragma once

#include <cstdint>
#include <memory>

#include "controller/controller_context.h"
#include "placement/delay_tracker.h"

namespace rpstore {

// Measures this node's load for gossip to sample, and sends it to the leaders of the node's groups,
// whose placement decisions need current figures for their own members.
class LoadReporter {
 public:
  explicit LoadReporter(ControllerContext& context) : context_(context) { MeasureDiskSpace(); }

  // Called every second. It also runs when congestion starts, and once that has lasted a second.
  void ReportLoad();

 private:
  void MeasureDiskSpace();
  // Samples the delays only while `load` has a busy fraction, so that an idle node wakes up less
  // often.
  void UpdateDelayTimer(const NodeLoad& load);
  void ScheduleDelaySample();
  void SampleDelays(TimePoint due_time);

  ControllerContext& context_;
  std::uint64_t report_count_ = 0;
  std::uint64_t received_message_count_ = 0;  // At the last report.
  std::uint64_t disk_available_bytes_ = 0;
  bool measuring_disk_ = false;
  placement::DelayTracker delays_;
  std::unique_ptr<Timer> delay_timer_;
};

}  // namespace rpstore
