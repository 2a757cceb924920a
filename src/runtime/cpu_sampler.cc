#include "runtime/cpu_sampler.h"

#include <absl/strings/numbers.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <numeric>
#include <sstream>
#include <utility>

namespace rpstore {
namespace {

Duration ReadCpuTime(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

double CpuSampler::SampleBusyFraction(Duration elapsed) {
  const Duration thread_time = ReadCpuTime(CLOCK_THREAD_CPUTIME_ID);
  const std::chrono::duration<double> used = thread_time - std::exchange(thread_time_, thread_time);
  return std::max(
      {used / elapsed, SampleUsableCpus(),
       quota_sampler_.SampleUsedFraction(elapsed, ReadCpuTime(CLOCK_PROCESS_CPUTIME_ID))});
}

double CpuSampler::SampleUsableCpus() {
  // The columns of proc_stat(5). Niced threads yield to the loop, so their time is spare capacity.
  constexpr int kNice = 1;
  constexpr int kIdle = 3;
  constexpr int kIoWait = 4;
  constexpr int kSteal = 7;
  cpu_set_t usable_cpus{};
  sched_getaffinity(0, sizeof(usable_cpus), &usable_cpus);
  Ticks increase;
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream fields(line);
    std::string name;
    fields >> name;
    int cpu = 0;
    if (!absl::SimpleAtoi(name.substr(3), &cpu) || !CPU_ISSET(cpu, &usable_cpus)) continue;
    std::array<std::int64_t, kSteal + 1> columns{};
    for (std::int64_t& column : columns) fields >> column;
    const std::int64_t total = std::reduce(columns.begin(), columns.end());
    const Ticks ticks{total - columns[kNice] - columns[kIdle] - columns[kIoWait], total};
    const Ticks previous =
        std::exchange(ticks_by_cpu_.try_emplace(cpu, ticks).first->second, ticks);
    increase.busy += ticks.busy - previous.busy;
    increase.total += ticks.total - previous.total;
  }
  return increase.total > 0
             ? static_cast<double>(increase.busy) / static_cast<double>(increase.total)
             : 0;
}

}  // namespace rpstore
