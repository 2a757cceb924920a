#pragma once

#include <optional>

#include "controller/controller_context.h"

namespace rpstore {

// Keeps the cluster at about kGroupsPerNode groups per node, by bootstrapping those that this node
// lacks.
class GroupBootstrapper {
 public:
  explicit GroupBootstrapper(ControllerContext& context);

  // Founds one group, led by this node.
  void BootstrapGroup(Callback<Result<GroupId>> done);
  // Called periodically. A node that has never had a replica founds its groups at once. Any other
  // waits until the shortage has lasted, since the groups that it misses may only be restarting.
  void BootstrapMissingGroups();

 private:
  bool IsNewNode() const {
    return started_empty_ && bootstrapped_count_ < placement::kGroupsPerNode;
  }
  bool IsShortOfGroups();

  ControllerContext& context_;
  const bool started_empty_;
  bool is_bootstrapping_ = false;
  std::size_t attempt_count_ = 0;
  std::size_t bootstrapped_count_ = 0;
  std::optional<TimePoint> bootstrap_time_;  // Set during a shortage.
  std::size_t observed_group_count_ = 0;     // When `bootstrap_time_` was set.
};

}  // namespace rpstore
