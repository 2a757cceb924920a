#pragma once

#include <memory>
#include <vector>

#include "server/lifecycle/lifecycle_context.h"

namespace rpstore {

// Hands leaderships away when this node has more than its peers, is draining, or is shutting down.
class LeaderBalancer {
 public:
  explicit LeaderBalancer(LifecycleContext& context) : context_(context) {}

  // Called every second.
  void RunRound();
  // See Lifecycle::PrepareShutdown.
  void ReleaseLeaderships(Task done);

 private:
  void ContinueRelease();

  LifecycleContext& context_;
  int imbalanced_round_count_ = 0;
  TimePoint release_deadline_;
  TimePoint next_transfer_time_;
  std::vector<Task> release_callbacks_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace rpstore
