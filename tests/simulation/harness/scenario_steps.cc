#include "simulation/harness/scenario_steps.h"

#include <algorithm>

#include "placement/topology.h"

namespace rpstore {

std::vector<Mutation> MakePuts(SimulatedWorld& world, const RecordShape& shape) {
  std::vector<Mutation> puts;
  puts.reserve(shape.record_count);
  for (std::size_t index = 0; index < shape.record_count; ++index) {
    std::string key = fmt::format("{}{:06}", shape.key_prefix, index);
    key.resize(std::max(key.size(), shape.key_bytes), '.');
    std::string value(shape.value_bytes, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(world.random()()); });
    puts.push_back({Mutation::Kind::kPut, std::move(key), std::move(value)});
  }
  return puts;
}

Status FindFirstError(const std::vector<Status>& statuses) {
  const auto error = std::ranges::find_if_not(statuses, &Status::ok);
  return error == statuses.end() ? Status::Ok() : *error;
}

Status PutRecords(SimClient& client, const RecordShape& shape) {
  return FindFirstError(client.Write(MakePuts(client.machine().world(), shape)));
}

Status DivideKeySpace(SimCluster& cluster, const std::string& key, const GroupRoute& lower_owner,
                      const GroupRoute& upper_owner) {
  RP_RETURN_IF_ERROR(AwaitResult<Status>(
      cluster.world(), [&](auto done) { cluster.FindLeader(key)->SplitAt(key, done); }));
  cluster.world().RunFor(std::chrono::seconds(1));  // Placement `scatter` moves one of the halves.
  RP_RETURN_IF_ERROR(cluster.MoveBucket("\x01", lower_owner));
  return cluster.MoveBucket(key, upper_owner);
}

std::size_t CountCommonMembers(const GroupRoute& first, const GroupRoute& second) {
  return std::ranges::count_if(first.members, [&](const Peer& member) {
    return placement::FindMember(second.members, member.id) != nullptr;
  });
}

SimulatedMachine& GetMemberMachine(SimCluster& cluster, const Peer& member) {
  return cluster.machine(cluster.FindNodeIndex(member.id).value());
}

double ReadCounter(const Node& node, const std::string& name) {
  for (const auto& family : node.context().metrics.registry().Collect()) {
    if (family.name == "rpstore_" + name) return family.metric.at(0).counter.value;
  }
  return 0;
}

}  // namespace rpstore
