#include "simulation/simulator/seed_run.h"

#include <spdlog/spdlog.h>

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "base/checksum.h"
#include "simulation/simulator/bucket_shuffler.h"
#include "simulation/simulator/change_follower.h"
#include "simulation/simulator/cluster_aging.h"
#include "simulation/simulator/fault_injector.h"
#include "simulation/simulator/history_check.h"
#include "simulation/simulator/progress_watchdog.h"
#include "simulation/simulator/random_workload.h"
#include "simulation/simulator/recovery_check.h"
#include "simulation/simulator/site_outage.h"
#include "simulation/simulator/upgrade_operator.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

SimClusterOptions DrawClusterOptions(RandomSource& random, SimulatorProfile profile) {
  SimClusterOptions options{.seed = random.engine()()};
  options.node_count =
      random.DrawBoolean(0.02) ? 10 + random.DrawIndex(30) : random.DrawOneOf({3, 3, 4, 4, 5, 7});
  options.zone_count = random.DrawOneOf({0, 0, 3, 4});
  options.settings = {
      {"bucket-capacity", random.DrawOneOf({"4KiB", "4KiB", "16KiB", "64KiB", "32MiB"})},
      {"placement", random.DrawOneOf({"scatter", "scatter", "balanced"})},
      {"addressing", random.DrawOneOf({"index", "index", "index", "index", "image", "broadcast"})},
      {"replace-after", random.DrawOneOf({"1s", "3s", "10s"})}};
  if (random.DrawBoolean(0.15) && profile == SimulatorProfile::kMixed) {
    options.settings["retention"] = fmt::format("{}s", kSimulatedRetention.count());
  }
  if (profile == SimulatorProfile::kHotGroup) {
    options.node_count = random.DrawOneOf({3, 5, 9});
    options.settings["bucket-capacity"] = random.DrawOneOf({"64KiB", "32MiB"});
  }
  if (profile == SimulatorProfile::kSitePowerLoss) {
    // Without a zone, a majority remains for the leases, and some node observes the old disk.
    options.node_count = random.DrawBoolean(0.05) ? 30 : random.DrawOneOf({5, 6, 7, 9});
    options.zone_count = 3;
    options.settings["replace-after"] = random.DrawOneOf({"10s", "1h"});
  }
  if (profile == SimulatorProfile::kAged) options.node_count = random.DrawOneOf({4, 5, 6, 7});
  options.starts_finalized = profile != SimulatorProfile::kUpgrade;
  const std::uint64_t memtable_bytes = random.DrawOneOf({16 << 10, 64 << 10, 4 << 20});
  const std::uint64_t cache_bytes = random.DrawOneOf({4 << 10, 1 << 20});
  const std::uint64_t block_bytes = random.DrawOneOf({256, 1 << 10, 32 << 10});
  const std::uint64_t wal_file_bytes = random.DrawOneOf({16 << 10, 64 << 10, 256 << 10});
  options.configure_node = [=](NodeOptions& node) {
    node.storage.memtable_bytes = memtable_bytes;
    node.storage.cache_bytes = cache_bytes;
    node.storage.block_bytes = block_bytes;
    node.storage.scrub_interval = 5s;
    node.group_limits.initial_wal_file_bytes = wal_file_bytes;
    node.group_limits.max_wal_bytes = 4 * wal_file_bytes;
  };
  return options;
}

std::uint64_t ComputeFingerprint(SimCluster& cluster) {
  SimulatedWorld& world = cluster.world();
  return ComputeChecksum(fmt::format("{} {} {} {}", world.Now().time_since_epoch().count(),
                                     world.network().sent_bytes(), world.random()(),
                                     world.probe_counts()));
}

void LogHistory(const SimCluster& cluster) {
  if (!spdlog::should_log(spdlog::level::debug)) return;
  for (const history::Operation& operation : cluster.history()) {
    spdlog::debug("HISTORY {:.6f}-{:.6f} machine {} {} '{}' '{}' value {:x}: {}, {} records",
                  operation.start_ns / 1e9, operation.end_ns / 1e9, operation.client,
                  GetOperationKindName(operation.kind), absl::CHexEscape(operation.key),
                  absl::CHexEscape(operation.end_key.substr(0, 64)), ToInteger(operation.value),
                  GetStatusCodeName(operation.status), operation.records.size());
  }
}

// A request that was pending when its client restarted has no result.
Status CheckNoRequestFailed(const SimCluster& cluster) {
  for (const history::Operation& operation : cluster.history()) {
    const bool is_abandoned =
        operation.end_ns == history::kNeverNs || (operation.kind == history::OperationKind::kScan &&
                                                  operation.status == StatusCode::kOutcomeUnknown);
    if (is_abandoned || history::IsAnswer(operation.status)) continue;
    return MakeStatus(operation.status, "{} of machine {} from {:.3f} to {:.3f} ended as {}",
                      GetOperationKindName(operation.kind), operation.client,
                      operation.start_ns / 1e9, operation.end_ns / 1e9,
                      GetStatusCodeName(operation.status));
  }
  return Status::Ok();
}

}  // namespace

SeedResult RunSeed(std::uint64_t seed, SimulatorProfile profile) {
  RandomSource random(seed);
  const SimClusterOptions options = DrawClusterOptions(random, profile);
  SimCluster cluster(options);
  const ProgressWatchdog watchdog([&world = cluster.world()] { return world.Now(); });
  spdlog::warn("seed {}: {} nodes, {} zones, {}", seed, options.node_count, options.zone_count,
               options.settings);
  const TimePoint start_time = cluster.world().Now();
  if (const Status status = cluster.Initialize(); !status.ok())
    return {"init: " + status.ToString()};

  ExpiryTracker expiry(cluster);
  std::optional<Timestamp> retention_cutoff;
  if (options.settings.contains("retention")) {
    expiry.Start();
    retention_cutoff = std::chrono::floor<Timestamp::duration>(cluster.machine(0).GetWallTime() -
                                                               kSimulatedRetention);
  }
  RandomWorkload workload(cluster, random.engine()(), retention_cutoff, profile);
  FaultInjector faults(cluster, workload, random.engine()(), profile);
  const Duration calm_duration = random.DrawDuration(10ms, 5s);
  const bool has_site_outage =
      profile == SimulatorProfile::kSitePowerLoss && random.DrawBoolean(0.7);
  const Duration fault_duration =
      has_site_outage ? SiteOutage::kDuration
                      : random.DrawDuration(2s, profile == SimulatorProfile::kHotGroup ? 3s : 40s);
  workload.Start(calm_duration + fault_duration + 1s, random.DrawOneOf({400, 400, 1000, 2500}));
  const double spread_probability = random.DrawOneOf({0.0, 0.1, 0.3, 0.5, 0.5, 0.9});
  BucketShuffler shuffler(cluster, random.engine()(), spread_probability);
  if (random.DrawBoolean(0.85)) {
    shuffler.Start(calm_duration + fault_duration, random.DrawDuration(5ms, 300ms));
  }
  // Without a window, no group logs its clock, so some seeds have none.
  std::optional<ChangeFollower> follower;
  if (seed % 3 != 0 && profile != SimulatorProfile::kOneFailure) {
    follower.emplace(cluster, workload.keys(), ~seed);
    follower->Start(calm_duration + fault_duration + 2s);
  }
  cluster.world().RunFor(calm_duration);
  if (profile == SimulatorProfile::kHotGroup) {
    workload.StartHotRoute(fault_duration + 1s);
    cluster.world().RunFor(700ms);
  }
  UpgradeOperator upgrade(cluster, seed);
  if (!options.starts_finalized) upgrade.ScheduleCommands(fault_duration);
  Status recovery;
  if (has_site_outage) {
    const TimePoint end_time = cluster.world().Now() + fault_duration;
    recovery = SiteOutage(cluster, random.engine()(), options.zone_count)
                   .Run(workload.keys().DrawUsedKey());
    cluster.world().RunFor(std::max(end_time - cluster.world().Now(), Duration::zero()));
  } else if (profile == SimulatorProfile::kAged) {
    const TimePoint end_time = cluster.world().Now() + fault_duration;
    recovery = ClusterAging(cluster, random.engine()()).Run();
    cluster.world().RunFor(std::max(end_time - cluster.world().Now(), Duration::zero()));
  } else {
    faults.Start();
    cluster.world().RunFor(fault_duration);
  }
  if (const Status status = faults.Stop(); recovery.ok()) recovery = status.AddContext("restart");
  // Lets the workload end and its last operations time out.
  cluster.world().RunFor(6s);
  if (recovery.ok()) recovery = CheckRecovery(cluster, faults, expiry);
  if (recovery.ok() && !options.starts_finalized)
    recovery = upgrade.FinishUpgrade(faults.lost_nodes());
  if (recovery.ok() && follower) recovery = follower->CheckFinalState(expiry);
  if (recovery.ok() && profile == SimulatorProfile::kOneFailure)
    recovery = CheckNoRequestFailed(cluster);

  LogHistory(cluster);
  // A mirror keeps its expired records, unlike a scan.
  const history::CheckReport report = CheckSeedHistory(
      cluster, expiry, faults.quorum_loss_times(),
      follower && !retention_cutoff ? follower->scans() : std::vector<history::Operation>());
  SeedResult result{.fingerprint = ComputeFingerprint(cluster)};
  if (!report.ok()) {
    result.failure = "history: " + report.ToString();
  } else if (!recovery.ok()) {
    result.failure = recovery.message();
  }
  result.counts = {{"total.operations", report.operation_count},
                   {"total.failed_operations", report.failed_count + report.unknown_count},
                   {"total.simulated_seconds", (cluster.world().Now() - start_time) / 1s}};
  result.counts.insert(cluster.world().probe_counts().begin(),
                       cluster.world().probe_counts().end());
  return result;
}

}  // namespace rpstore
