#pragma once

#include <set>

#include "controller/controller_context.h"

namespace rpstore {

// Withdraws from gossip the routes of groups whose replicas were all deleted, as after an
// interrupted bootstrap or a lost retirement. Only a member that deleted its own replica does so:
// the route of a group that lost its disks stays, and `status` reports it, until `repair` runs.
class RouteCollector {
 public:
  explicit RouteCollector(ControllerContext& context);

 private:
  void CollectRoutes();

  ControllerContext& context_;
  std::set<GroupId> previous_candidates_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace rpstore
