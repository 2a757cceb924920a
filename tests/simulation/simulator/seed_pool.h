#pragma once

#include <cstdint>
#include <functional>

#include "simulation/simulator/seed_run.h"

namespace rpstore {

// Calls `run` for each seed in a child process of its own, `job_count` at a time, and passes each
// result to `report`, until that returns false. A child that crashes yields a failure.
void RunSeedsInProcesses(std::uint64_t first_seed, std::uint64_t seed_count, std::size_t job_count,
                         const std::function<SeedResult(std::uint64_t)>& run,
                         const std::function<bool(std::uint64_t, const SeedResult&)>& report);

}  // namespace rpstore
