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
constexpr std::chrono::duration<double> kMinSuspension = milliseconds(5);
constexpr Duration kMaxSuspension = milliseconds(100);
constexpr Duration kTlsHandshakeCost = microseconds(1500);  // Measured in journal/transport.md.

// journal/fleet-model.md fits these costs to measurements.
CpuCosts ScaleCpuCosts(double slowdown, bool uses_tls) {
  const auto scale = [slowdown](Duration cost) {
    return std::chrono::round<Duration>(cost * slowdown);
  };
  return {.per_packet = scale(microseconds(42)),
          .per_frame = scale(microseconds(15)),
          .per_byte = scale(Duration(10)),
          .per_connection = scale(microseconds(200) + (uses_tls ? kTlsHandshakeCost : Duration{})),
          .per_log_sync = microseconds(400),
          .per_received_byte = scale(Duration(25)),
          .per_wake_up = microseconds(420)};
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
    const double slowdown =
        options_.slowdown * std::pow(options_.speed_ratio, random.DrawFraction());
    cluster_.machine(index).cpu().SetCosts(ScaleCpuCosts(slowdown, options_.uses_tls));
    cluster_.machine(index).network_interface().SetBandwidth(options_.server_megabits_per_second);
    if (options_.suspensions_per_second > 0) {
      ScheduleSuspension(index, workload::RandomStream((options_.seed << 32) + index));
    }
  }
}

void Fleet::ScheduleSuspension(std::size_t index, workload::RandomStream random) {
  const Duration delay(random.DrawIntervalNs(options_.suspensions_per_second));
  const auto duration = std::chrono::round<Duration>(
      kMinSuspension * std::pow(kMaxSuspension / kMinSuspension, random.DrawFraction()));
  cluster_.world().ScheduleAction(delay, [this, index, random, duration] {
    PauseServer(index, duration);
    ScheduleSuspension(index, random);
  });
}

void Fleet::PauseServer(std::size_t index, Duration duration) {
  ++pause_counts_[index];
  cluster_.machine(index).Pause();
  cluster_.world().ScheduleAction(duration, [this, index] {
    if (--pause_counts_[index] == 0) cluster_.machine(index).Resume();
  });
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
  if (replicas.size() < 2) {
    return world.ScheduleAction(milliseconds(10),
                                [this, key = std::string(key)] { InjectFault(key); });
  }
  const std::size_t target = replicas[options_.fault_target == FaultTarget::kFollower ? 1 : 0];
  const std::size_t stride =
      options_.fault_target == FaultTarget::kZone ? kZoneCount : cluster_.node_count();
  const std::chrono::seconds duration(options_.fault_duration_seconds);
  fmt::print("fault at {}\n", cluster_.machine(target).name());
  for (std::size_t index = target % stride; index < cluster_.node_count(); index += stride) {
    SimulatedMachine& machine = cluster_.machine(index);
    if (options_.fault == FaultKind::kPowerLoss) machine.CutPower();
    if (options_.fault == FaultKind::kCrash) machine.Crash();
    if (options_.fault == FaultKind::kPause) PauseServer(index, duration);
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
