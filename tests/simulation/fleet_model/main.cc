// Runs the real node and client on a model of one-core servers. It omits the clients' CPU time,
// packet loss, full TLS handshakes, and the CPU time of compaction, encryption and encoding.
// See docs/internals/benchmarking.md.
#include <CLI/CLI.hpp>
#include <cstdlib>

#include "simulation/fleet_model/fleet_run.h"

namespace rpstore::fleet_model {
namespace {

template <typename T>
void AddChoice(CLI::App& command, const std::string& name, T& value,
               const std::map<std::string, T>& choices, const std::string& description) {
  const auto set_value = [&value, choices](const std::string& text) { value = choices.at(text); };
  command.add_option_function<std::string>(name, set_value, description)
      ->check(CLI::IsMember(choices));
}

void AddClusterOptions(CLI::App& command, FleetOptions& options) {
  command.add_option("--seed", options.seed, "Determines the whole run");
  command.add_option("--servers", options.server_count, "Number of servers")
      ->check(CLI::Range(3, 1000));
  command
      .add_option("--seed-nodes", options.seed_node_count,
                  "Most servers that clients have as seeds")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--slowdown", options.slowdown, "Multiplies the CPU cost of packets and bytes")
      ->check(CLI::PositiveNumber);
  command.add_option("--speed-ratio", options.speed_ratio, "Of the fastest to the slowest server")
      ->check(CLI::Range(1.0, 100.0));
  command
      .add_option("--suspension-rate", options.suspensions_per_second,
                  "Suspensions of 5 to 100 ms per server and second")
      ->check(CLI::Range(0.0, 10.0));
  command
      .add_option("--long-suspension-rate", options.long_suspensions_per_second,
                  "Suspensions of 100 to 1,200 ms, mostly under 200 ms, per server and second")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--slow-period-rate", options.slow_periods_per_second,
                  "Periods of about 20 s with 20 to 60% steal time, per server and second")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--link-mbit", options.server_megabits_per_second, "Bandwidth of a server")
      ->check(CLI::PositiveNumber);
  command.add_flag("--tls", options.uses_tls, "Add a TLS handshake's CPU time to each connection");
  command.add_flag("--no-membership-lease", options.no_membership_lease, "As for a server");
  command.add_option_function<std::map<std::string, std::string>>(
      "--set",
      [&options](const std::map<std::string, std::string>& settings) {
        for (const auto& [name, value] : settings) options.settings[name] = value;
      },
      "The name and value of a cluster setting");
}

void AddLoadOptions(CLI::App& command, FleetOptions& options) {
  command.add_option("--routes", options.route_count, "Number of routes")
      ->check(CLI::PositiveNumber);
  command.add_option("--preload", options.preload_records, "Records stored before the run");
  AddChoice(command, "--profile", options.profile,
            {{"depots", workload::Profile::kDepots}, {"any-route", workload::Profile::kAnyRoute}},
            "How writers choose routes and timestamps");
  command.add_option("--writers", options.writer_count, "Clients that insert single records");
  command.add_option("--insert-rate", options.insert_rate, "Inserts per second of all writers");
  command
      .add_option("--surge-factor", options.surge.factor, "Multiplies the insert rate in a surge")
      ->check(CLI::PositiveNumber);
  command.add_option("--surge-time", options.surge.start_second, "The second in which it starts");
  command.add_option("--surge-duration", options.surge.duration_seconds, "Seconds until it ends")
      ->check(CLI::PositiveNumber);
  command.add_option("--dispatchers", options.dispatcher_count, "Clients that scan")
      ->check(CLI::PositiveNumber);
  command.add_option("--scan-rate", options.scan_rate, "Scans per second of all dispatchers");
  command.add_option("--loaders", options.loader_count, "Clients that insert batches");
  command.add_option("--loader-batch", options.loader_batch_records, "Records per batch")
      ->check(CLI::PositiveNumber);
  command.add_option("--loader-concurrency", options.loader_concurrency, "Batches per loader");
  command.add_option("--loader-timeout-ms", options.loader_timeout_ms, "Timeout of a batch")
      ->check(CLI::PositiveNumber);
  command.add_option("--ramp-up", options.ramp_up_seconds, "Seconds over which the writers start");
  command.add_option("--warmup", options.warmup_seconds, "Seconds that the summary leaves out");
  command.add_option("--duration", options.duration_seconds, "Seconds, including the warm-up")
      ->check(CLI::PositiveNumber);
}

void AddFaultOptions(CLI::App& command, FleetOptions& options) {
  AddChoice(command, "--fault", options.fault,
            {{"power-loss", FaultKind::kPowerLoss},
             {"crash", FaultKind::kCrash},
             {"pause", FaultKind::kPause},
             {"cut-off", FaultKind::kCutOff},
             {"steal", FaultKind::kSteal}},
            "The fault to inject");
  AddChoice(command, "--fault-target", options.fault_target,
            {{"leader", FaultTarget::kLeader},
             {"follower", FaultTarget::kFollower},
             {"followers", FaultTarget::kFollowers},
             {"leader-and-follower", FaultTarget::kLeaderAndFollower},
             {"members", FaultTarget::kMembers},
             {"zone", FaultTarget::kZone}},
            "Replicas of the busiest tail (by default its leader), or the leader's zone");
  command
      .add_option("--steal-percent", options.steal_percent, "CPU time that `--fault steal` takes")
      ->check(CLI::Range(1, 99));
  command.add_option("--fault-time", options.fault_second, "The second in which the fault starts");
  command.add_option("--fault-duration", options.fault_duration_seconds, "Seconds until it ends");
}

void AddReportOptions(CLI::App& command, FleetOptions& options) {
  command.add_option("--list-servers", options.listed_server_count, "Busiest servers to list");
  command.add_flag("--probes", options.prints_probes, "Print how often each probe was hit");
  command.add_flag("--messages", options.prints_messages, "Print the traffic by message type");
}

}  // namespace
}  // namespace rpstore::fleet_model

int main(int argc, char** argv) try {
  using namespace rpstore::fleet_model;  // NOLINT(google-build-using-namespace)
  CLI::App app("Runs a scenario on simulated one-core servers. Exits with 1 if a request fails.");
  app.require_subcommand(1)->option_defaults()->always_capture_default();
  std::map<std::string, FleetOptions> scenarios = ListScenarios();
  for (auto& [name, options] : scenarios) {
    CLI::App& command = *app.add_subcommand(name);
    AddClusterOptions(command, options);
    AddLoadOptions(command, options);
    AddFaultOptions(command, options);
    AddReportOptions(command, options);
  }
  CLI11_PARSE(app, argc, argv);
  const FleetOptions& options = scenarios.at(app.get_subcommands().front()->get_name());
  return RunFleetModel(options) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
