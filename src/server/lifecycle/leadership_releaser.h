#pragma once

#include <memory>
#include <vector>

#include "server/lifecycle/lifecycle_context.h"

namespace rpstore {

// Hands over the leaderships of a node that is about to stop, or has no membership lease.
class LeadershipReleaser {
 public:
  explicit LeadershipReleaser(LifecycleContext& context) : context_(context) {}

  // Implements Lifecycle::PrepareShutdown.
  void ReleaseLeaderships(Task done);
  // Keeps a leadership if no other voter has a lease, since operator commands need stable leaders.
  void ReleaseLeadershipsWithoutLease();

 private:
  void ContinueRelease();

  LifecycleContext& context_;
  TimePoint release_deadline_;
  TimePoint next_transfer_time_;
  std::vector<Task> release_callbacks_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace rpstore
