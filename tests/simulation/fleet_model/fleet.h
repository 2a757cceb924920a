#pragma once

#include <vector>

#include "simulation/fleet_model/fleet_options.h"
#include "simulation/harness/sim_cluster.h"
#include "workload/random_stream.h"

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
  // Suspends the server `index` at random times, as a host does when its CPU quota is exhausted.
  void ScheduleSuspension(std::size_t index, workload::RandomStream random);
  // Pauses of one server may overlap. It resumes at the end of the last.
  void PauseServer(std::size_t index, Duration duration);

  const FleetOptions& options_;
  SimCluster cluster_;
  std::vector<int> pause_counts_ = std::vector<int>(options_.server_count);
};

}  // namespace rpstore::fleet_model
