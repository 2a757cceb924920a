#include "simulation/fleet_model/fleet.h"

#include <cmath>

namespace rpstore::fleet_model {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr std::size_t kZoneCount = 3;
constexpr std::size_t kSeedsPerClient = 10;
constexpr double kClientMegabitsPerSecond = 1400;
constexpr Duration kGroupFoundingTime = std::chrono::seconds(20);

// `replicas` starts with the leader.
std::vector<std::size_t> ListFaultTargets(const FleetOptions& options,
                                          const std::vector<std::size_t>& replicas) {
  switch (options.fault_target) {
    case FaultTarget::kLeader:
      return {replicas[0]};
    case FaultTarget::kFollower:
      return {replicas[1]};
    case FaultTarget::kFollowers:
      return {replicas[1], replicas[2]};
    case FaultTarget::kLeaderAndFollower:
      return {replicas[0], replicas[1]};
    case FaultTarget::kMembers:
      return replicas;
    case FaultTarget::kZone:
      break;
  }
  std::vector<std::size_t> zone;
  for (std::size_t index = replicas[0] % kZoneCount; index < options.server_count;
       index += kZoneCount)
    zone.push_back(index);
  return zone;
}

}  // namespace

Fleet::Fleet(const FleetOptions& options)
    : options_(options),
      cluster_({.seed = options.seed,
                .node_count = options.server_count,
                .zone_count = kZoneCount,
                .settings = options.settings,
                .configure_node = [uses_lease = !options.no_membership_lease](NodeOptions& node) {
                  UseDefaultLimits(node);
                  node.uses_membership_lease = uses_lease;
                }}) {
  if (const Status status = cluster_.Initialize(); !status.ok()) {
    throw std::runtime_error("cannot initialize the cluster: " + status.ToString());
  }
  cluster_.world().RunFor(kGroupFoundingTime);
}

void Fleet::ApplyHardwareModel() {
  cluster_.world().network().SetConditions({.min_latency = microseconds(500),
                                            .max_latency = microseconds(1500),
                                            .extra_connect_delay = milliseconds(34),
                                            .extra_delay_after_idle = milliseconds(34),
                                            .uses_tls = options_.uses_tls});
  // Not the world's generator: two builds must get the same machines from one seed.
  workload::RandomStream random(options_.seed);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    hosts_.emplace_back(options_, cluster_.machine(index))
        .Start(options_.slowdown * std::pow(options_.speed_ratio, random.DrawFraction()));
    cluster_.machine(index).network_interface().SetBandwidth(options_.server_megabits_per_second);
  }
}

std::vector<SimClient*> Fleet::AddClients(std::size_t count, const ClientOptions& options) {
  const std::size_t seed_node_count = std::min(options_.seed_node_count, cluster_.node_count());
  std::vector<SimClient*> clients;
  while (clients.size() < count) {
    ClientOptions seeded = options;
    while (seeded.seeds.size() < kSeedsPerClient) {
      seeded.seeds.push_back(
          cluster_.machine(cluster_.world().random()() % seed_node_count).address());
    }
    clients.push_back(&cluster_.AddClient(std::move(seeded)));
    clients.back()->machine().network_interface().SetBandwidth(kClientMegabitsPerSecond);
  }
  return clients;
}

void Fleet::InjectFault(std::string_view key) {
  SimulatedWorld& world = cluster_.world();
  const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes(key);
  if (replicas.size() < 3) {
    return world.ScheduleAction(milliseconds(10),
                                [this, key = std::string(key)] { InjectFault(key); });
  }
  const std::chrono::seconds duration(options_.fault_duration_seconds);
  for (const std::size_t index : ListFaultTargets(options_, replicas)) {
    SimulatedMachine& machine = cluster_.machine(index);
    fmt::print("fault at {}\n", machine.name());
    if (options_.fault == FaultKind::kSteal) {
      hosts_[index].StealCpuTime(options_.steal_percent / 100.0, world.Now() + duration);
      continue;
    }
    if (options_.fault == FaultKind::kPowerLoss) machine.CutPower();
    if (options_.fault == FaultKind::kCrash) machine.Crash();
    if (options_.fault == FaultKind::kPause) hosts_[index].PauseServer(duration);
    if (options_.fault == FaultKind::kCutOff) {
      world.network().IsolateMachine(machine, LinkCutMode::kHold);
    }
    world.ScheduleAction(duration, [this, index] {
      cluster_.world().network().HealAllLinks();
      RP_CHECK(cluster_.StartNode(index).ok());
    });
  }
}

}  // namespace rpstore::fleet_model
