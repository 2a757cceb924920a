// Runs randomized fault scenarios on the real node and client. See docs/internals/testing.md.
#include <CLI/CLI.hpp>
#include <cstdlib>
#include <optional>

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "simulation/simulator/seed_pool.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxSummaryBytes = 240;

struct SimulatorFlags {
  std::optional<std::uint64_t> seed;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  std::size_t job_count = 1;
  std::uint64_t max_failure_count = UINT64_MAX;
  SimulatorProfile profile = SimulatorProfile::kMixed;
  int verbosity = 0;
  bool check_replay = false;
  bool print_probes = false;
};

int RunSimulator(const SimulatorFlags& flags) {
  if (flags.verbosity > 0) {
    setenv("SPDLOG_LEVEL",
           flags.verbosity == 1   ? "info"
           : flags.verbosity == 2 ? "debug"
                                  : "trace",
           1);
  }
  const auto run = [&](std::uint64_t seed) {
    SeedResult result = RunSeed(seed, flags.profile);
    if (flags.check_replay && RunSeed(seed, flags.profile).fingerprint != result.fingerprint) {
      result.failure = "the replay differs from the first run";
    }
    return result;
  };
  std::uint64_t passed_count = 0;
  std::uint64_t failed_count = 0;
  std::map<std::string, std::uint64_t> totals;
  const auto report = [&](std::uint64_t seed, const SeedResult& result) {
    ++(result.failure.empty() ? passed_count : failed_count);
    if (!result.failure.empty()) {
      fmt::print("seed {} FAILED: {}\n", seed,
                 flags.seed ? result.failure
                            : absl::StrReplaceAll(result.failure.substr(0, kMaxSummaryBytes),
                                                  {{"\n", " "}}));
    }
    for (const auto& [name, count] : result.counts) totals[name] += count;
    return failed_count < flags.max_failure_count;
  };
  if (flags.seed) {
    report(*flags.seed, run(*flags.seed));
  } else {
    RunSeedsInProcesses(flags.first_seed, flags.seed_count, flags.job_count, run, report);
  }

  if (flags.print_probes) {
    for (const auto& [name, count] : totals) fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("{} seeds passed, {} failed; {} operations in {} simulated seconds\n", passed_count,
             failed_count, totals["total.operations"], totals["total.simulated_seconds"]);
  return failed_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace rpstore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  rpstore::SimulatorFlags flags;
  CLI::App app("Runs rpstore clusters under random faults, deterministically from seeds.");
  CLI::Option* seed = app.add_option("--seed", flags.seed, "Run only this seed, without forking");
  app.add_option("--first-seed", flags.first_seed, "The first seed of a range")->excludes(seed);
  app.add_option("--seed-count", flags.seed_count, "The number of seeds")->excludes(seed);
  app.add_option("--jobs", flags.job_count, "Seeds run in parallel")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", flags.max_failure_count, "Start no seed after this many failed");
  using rpstore::SimulatorProfile;
  const std::map<std::string, SimulatorProfile> profiles = {
      {"mixed", SimulatorProfile::kMixed},
      {"data-loss", SimulatorProfile::kDataLoss},
      {"quorum-loss", SimulatorProfile::kQuorumLoss},
      {"hot-group", SimulatorProfile::kHotGroup},
      {"one-failure", SimulatorProfile::kOneFailure},
      {"site-power-loss", SimulatorProfile::kSitePowerLoss},
      {"aged", SimulatorProfile::kAged},
      {"upgrade", SimulatorProfile::kUpgrade}};
  app.add_option_function<std::string>(
         "--profile", [&](const std::string& name) { flags.profile = profiles.at(name); },
         "The faults and workload to draw")
      ->check(CLI::IsMember(profiles));
  app.add_flag("-v,--verbose", flags.verbosity,
               "Print logs; -vv adds the history, -vvv the probes");
  app.add_flag("--check-replay", flags.check_replay, "Run each seed twice and compare the runs");
  app.add_flag("--probes", flags.print_probes, "Print how often each probe was hit");
  CLI11_PARSE(app, argc, argv);
  return rpstore::RunSimulator(flags);
}
