#pragma once

#include <cstddef>
#include <functional>

namespace rpstore {

// Calls `run_job(job_index, worker_index)` for each index below `job_count`, and returns when all
// calls have. Calls that overlap have different worker indexes, below kMaxParallelWorkers.
using ParallelJob = std::function<void(std::size_t job_index, std::size_t worker_index)>;
using ParallelFor = std::function<void(std::size_t job_count, const ParallelJob& run_job)>;

inline constexpr std::size_t kMaxParallelWorkers = 4;

// The ParallelFor that uses only the calling thread.
inline void RunJobsInOrder(std::size_t job_count, const ParallelJob& run_job) {
  for (std::size_t index = 0; index < job_count; ++index) run_job(index, 0);
}

}  // namespace rpstore
