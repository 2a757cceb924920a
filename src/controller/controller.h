#pragma once

#include <map>
#include <memory>
#include <string>

#include "node_context/node_context.h"

namespace rpstore {

// Acts on this node's local decisions: publishes routes and load; bootstraps, repairs, balances and
// retires groups; obeys node modes; and applies the placement policy to the buckets that it leads.
class Controller {
 public:
  static std::unique_ptr<Controller> Start(const NodeContext& context);
  virtual ~Controller() = default;

  // Waits for three hosts, then creates the cluster with `settings`, its first group and its first
  // bucket. `done` receives true when the file accepts writes, or false, with nothing changed, if
  // the cluster already existed.
  virtual void InitializeCluster(std::map<std::string, std::string> settings, Duration timeout,
                                 Callback<Result<bool>> done) = 0;
  // Bootstraps one empty group, led by this node.
  virtual void BootstrapGroup(Callback<Result<GroupId>> done) = 0;
  virtual void OnRouteChanged(GroupId group) = 0;
  // Returns the time since this node started, or resumed from a pause of several seconds.
  virtual Duration GetContinuousUptime() const = 0;
  // Hands every leadership to a peer and runs `done`, after at most two seconds.
  virtual void PrepareShutdown(Task done) = 0;
};

}  // namespace rpstore
