#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/random_source.h"

namespace rpstore {

// An operator who follows the manual while machines are lost, replaced, drained, removed and
// restarted, and thousands of groups retire. One machine is off throughout.
class ClusterAging {
 public:
  ClusterAging(SimCluster& cluster, std::uint64_t seed) : cluster_(cluster), random_(seed) {}

  // Fails unless the cluster serves, and `status`, `verify` and `config set` work, after each step.
  Status Run();

 private:
  using NodeIndexes = std::vector<std::size_t>;

  Status RunStep();
  // Adds `count` machines, and returns as many of the running ones.
  NodeIndexes AddAndDrawMachines(std::size_t count);
  Status LoseMachine(bool declares_dead);
  Status StopDrainedMachines(const std::string& command);
  Status RestartEachNode();
  Status CutAllPower();
  void RetireGroups();
  Status CheckService();

  NodeIndexes ListRunningIndexes() const;
  nlohmann::json NameNodes(const NodeIndexes& indexes);
  // Repeats `command` until `field` of its result has the `expected` value.
  Status RepeatCommand(const std::string& command, const nlohmann::json& arguments,
                       const std::string& field, const nlohmann::json& expected);
  SimClient& AddClient();

  SimCluster& cluster_;
  SimulatedWorld& world_ = cluster_.world();
  RandomSource random_;
};

}  // namespace rpstore
