#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {

struct RecordShape {
  std::string key_prefix = "key";
  std::size_t record_count = 1;
  std::size_t key_bytes = 0;  // Shorter keys are padded.
  std::size_t value_bytes = 0;
};

// Returns puts of the keys <key_prefix><six-digit index>, with incompressible values.
std::vector<Mutation> MakePuts(SimulatedWorld& world, const RecordShape& shape);
// Returns the first error of `statuses`, or ok.
Status FindFirstError(const std::vector<Status>& statuses);
// Writes the records of MakePuts as one batch, and returns the first error.
Status PutRecords(SimClient& client, const RecordShape& shape);
// Splits the cluster's only bucket at `key`, and hands the halves to the two groups.
Status DivideKeySpace(SimCluster& cluster, const std::string& key, const GroupRoute& lower_owner,
                      const GroupRoute& upper_owner);

// Returns the number of nodes that are members of both groups.
std::size_t CountCommonMembers(const GroupRoute& first, const GroupRoute& second);
SimulatedMachine& GetMemberMachine(SimCluster& cluster, const Peer& member);
// Returns the node's counter `name`, which has no labels.
double ReadCounter(const Node& node, const std::string& name);

}  // namespace rpstore
