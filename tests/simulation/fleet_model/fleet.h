#pragma once

#include <deque>
#include <vector>

#include "simulation/fleet_model/fleet_options.h"
#include "simulation/fleet_model/host_contention.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore::fleet_model {

// An initialized cluster in three zones, with the default limits of a real server.
class Fleet {
 public:
  explicit Fleet(const FleetOptions& options);

  SimCluster& cluster() { return cluster_; }
  // Gives the servers and the network the costs measured on one-core virtual machines. Until then
  // they are infinitely fast.
  void ApplyHardwareModel();
  // Each client has its own machine, with an infinitely fast CPU, and ten random seeds.
  std::vector<SimClient*> AddClients(std::size_t count, const ClientOptions& options = {});
  // Injects the fault of the options into the group that owns `key`, and schedules its end.
  void InjectFault(std::string_view key);

 private:
  const FleetOptions& options_;
  SimCluster cluster_;
  std::deque<HostContention> hosts_;  // By server index.
};

}  // namespace rpstore::fleet_model
