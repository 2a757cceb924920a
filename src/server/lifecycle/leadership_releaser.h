#pragma once

#include <memory>
#include <vector>

#include "server/lifecycle/lifecycle_context.h"

namespace rpstore {

// Implements Lifecycle::PrepareShutdown.
class LeadershipReleaser {
 public:
  explicit LeadershipReleaser(LifecycleContext& context) : context_(context) {}

  void ReleaseLeaderships(Task done);

 private:
  void ContinueRelease();

  LifecycleContext& context_;
  TimePoint release_deadline_;
  TimePoint next_transfer_time_;
  std::vector<Task> release_callbacks_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace rpstore
