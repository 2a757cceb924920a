#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "workload/parcel/dataset.h"

namespace rpstore::fleet_model {

enum class FaultKind : std::uint8_t { kNone, kPowerLoss, kCrash, kPause, kCutOff, kSteal };
// Relative to the group that owns the tail of the busiest route.
enum class FaultTarget : std::uint8_t {
  kLeader,
  kFollower,
  kFollowers,
  kLeaderAndFollower,
  kMembers,
  kZone
};

// A period in which the dataset's time, and thus the insert rate, is multiplied by `factor`.
struct Surge {
  int factor = 1;
  int start_second = 4;
  int duration_seconds = 10;
};

// Times are in simulated seconds since the first client started. main.cc describes each field.
struct FleetOptions {
  std::uint64_t seed = 1;
  std::size_t server_count = 6;
  std::size_t seed_node_count = 1000;
  double slowdown = 1;
  double speed_ratio = 2;
  double suspensions_per_second = 0;
  double long_suspensions_per_second = 0;
  double slow_periods_per_second = 0;
  double server_megabits_per_second = 700;
  bool uses_tls = false;
  bool no_membership_lease = false;
  std::map<std::string, std::string> settings;

  std::uint64_t route_count = 100;
  std::uint64_t preload_records = 0;
  workload::Profile profile = workload::Profile::kDepots;
  std::size_t writer_count = 0;
  double insert_rate = 0;
  Surge surge;
  std::size_t dispatcher_count = 20;
  double scan_rate = 0;

  std::size_t loader_count = 0;
  std::size_t loader_batch_records = 500;
  std::size_t loader_concurrency = 9;
  int loader_timeout_ms = 2000;

  double ramp_up_seconds = 1;
  int warmup_seconds = 0;
  int duration_seconds = 15;

  FaultKind fault = FaultKind::kNone;
  FaultTarget fault_target = FaultTarget::kLeader;
  int fault_second = 10;
  int fault_duration_seconds = 30;
  int steal_percent = 60;

  std::size_t listed_server_count = 5;
  bool prints_probes = false;
  bool prints_messages = false;
};

// Returns the default options of each scenario, by its name.
std::map<std::string, FleetOptions> ListScenarios();

}  // namespace rpstore::fleet_model
