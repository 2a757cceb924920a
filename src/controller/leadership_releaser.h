#pragma once

#include <memory>
#include <vector>

#include "controller/controller_context.h"

namespace rpstore {

// Hands over the leaderships of a node that is about to stop, or has no membership lease.
class LeadershipReleaser {
 public:
  explicit LeadershipReleaser(ControllerContext& context) : context_(context) {}

  // Implements Controller::PrepareShutdown.
  void ReleaseLeaderships(Task done);
  // Keeps a leadership if no other voter has a lease, since operator commands need stable leaders.
  void ReleaseLeadershipsWithoutLease();

 private:
  void ContinueRelease();

  ControllerContext& context_;
  TimePoint release_deadline_;
  TimePoint next_transfer_time_;
  std::vector<Task> release_callbacks_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace rpstore
