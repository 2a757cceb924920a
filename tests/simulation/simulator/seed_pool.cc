#include "simulation/simulator/seed_pool.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <memory>

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace rpstore {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeedResult, failure, fingerprint, counts)

namespace {

struct Job {
  std::uint64_t seed = 0;
  std::shared_ptr<std::FILE> result_file;
};

[[noreturn]] void RunChild(const Job& job, const std::function<SeedResult(std::uint64_t)>& run) {
  const std::vector<std::uint8_t> bytes = nlohmann::json::to_cbor(run(job.seed));
  RP_CHECK(std::fwrite(bytes.data(), bytes.size(), 1, job.result_file.get()) == 1);
  std::exit(0);
}

SeedResult ReadResult(const Job& job, int wait_status) {
  if (WIFSIGNALED(wait_status))
    return {fmt::format("signal: {}", strsignal(WTERMSIG(wait_status)))};
  if (wait_status != 0) return {fmt::format("exit status {}", WEXITSTATUS(wait_status))};
  std::rewind(job.result_file.get());
  return nlohmann::json::from_cbor(job.result_file.get()).get<SeedResult>();
}

}  // namespace

void RunSeedsInProcesses(std::uint64_t first_seed, std::uint64_t seed_count, std::size_t job_count,
                         const std::function<SeedResult(std::uint64_t)>& run,
                         const std::function<bool(std::uint64_t, const SeedResult&)>& report) {
  std::map<pid_t, Job> jobs;
  for (std::uint64_t started_count = 0; started_count < seed_count || !jobs.empty();) {
    if (started_count < seed_count && jobs.size() < job_count) {
      Job job{first_seed + started_count++, {std::tmpfile(), std::fclose}};
      RP_CHECK(job.result_file != nullptr && std::fflush(stdout) == 0);
      const pid_t child = fork();
      RP_CHECK(child >= 0);
      if (child == 0) RunChild(job, run);
      jobs[child] = std::move(job);
      continue;
    }
    int wait_status = 0;
    const auto finished = jobs.extract(wait(&wait_status));
    RP_CHECK(!finished.empty());
    const Job& job = finished.mapped();
    if (!report(job.seed, ReadResult(job, wait_status))) seed_count = started_count;
  }
}

}  // namespace rpstore
