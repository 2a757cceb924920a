#include "runtime/cgroup.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

namespace rpstore {
namespace {

using std::chrono::microseconds;

// An orchestrator can change the quota of a running container.
constexpr Duration kQuotaRefreshInterval = std::chrono::seconds(10);
// Version 1 reports the absence of a limit as a value close to 2^63.
constexpr std::int64_t kMaxMemoryLimitBytes = std::int64_t{1} << 60;
constexpr std::int64_t kMaxQuotaMicroseconds = std::int64_t{1} << 44;

// Returns the directories of the control groups that may limit `controller`. A container often has
// only its own group mounted, which is then the last ancestor, and the others do not exist.
std::vector<std::string> ListDirectories(const std::string& root, const std::string& controller) {
  std::vector<std::string> directories;
  std::ifstream file(root + "/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    // ID:CONTROLLERS:PATH, without controllers for version 2.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && !absl::c_linear_search(controllers, controller)) continue;
    const std::string mount = root + "/sys/fs/cgroup" + (fields[1].empty() ? "" : "/" + controller);
    for (std::filesystem::path path = fields[2]; path.has_relative_path();
         path = path.parent_path()) {
      directories.push_back(mount + path.string());
    }
    directories.push_back(mount);
  }
  return directories;
}

// Returns the first number of the file, or 0, as for "max".
std::int64_t ReadNumber(const std::string& path) {
  std::int64_t number = 0;
  std::ifstream(path) >> number;
  return number;
}

std::optional<CpuQuota> ReadCpuQuota(const std::string& directory) {
  std::int64_t run_time = 0;
  std::int64_t period = 0;
  if (std::ifstream file(directory + "/cpu.max"); file) {
    file >> run_time >> period;
  } else {
    run_time = ReadNumber(directory + "/cpu.cfs_quota_us");
    period = ReadNumber(directory + "/cpu.cfs_period_us");
  }
  if (std::min(run_time, period) <= 0 || std::max(run_time, period) > kMaxQuotaMicroseconds) {
    return std::nullopt;
  }
  return CpuQuota{directory, microseconds(run_time), microseconds(period)};
}

std::optional<std::int64_t> ReadThrottledPeriodCount(const std::string& directory) {
  std::ifstream file(directory + "/cpu.stat");
  std::string name;
  for (std::int64_t value = 0; file >> name >> value;) {
    if (name == "nr_throttled" && value >= 0) return value;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> ReadCgroupMemoryLimit(const std::string& root) {
  std::int64_t lowest_bytes = kMaxMemoryLimitBytes;
  for (const std::string& directory : ListDirectories(root, "memory")) {
    // Above memory.high, the kernel throttles a process.
    for (const char* name : {"/memory.max", "/memory.high", "/memory.limit_in_bytes"}) {
      const std::int64_t limit_bytes = ReadNumber(directory + name);
      if (limit_bytes > 0) lowest_bytes = std::min(lowest_bytes, limit_bytes);
    }
  }
  if (lowest_bytes == kMaxMemoryLimitBytes) return std::nullopt;
  return lowest_bytes;
}

std::optional<CpuQuota> ReadCgroupCpuQuota(const std::string& root) {
  std::optional<CpuQuota> lowest;
  for (const std::string& directory : ListDirectories(root, "cpu")) {
    std::optional<CpuQuota> quota = ReadCpuQuota(directory);
    if (quota && (!lowest || quota->GetCoreCount() < lowest->GetCoreCount())) {
      lowest = std::move(quota);
    }
  }
  return lowest;
}

double CpuQuotaSampler::SampleUsedFraction(Duration elapsed, Duration process_time) {
  const Duration used_time = process_time - std::exchange(process_time_, process_time);
  time_until_refresh_ -= elapsed;
  if (time_until_refresh_ <= Duration::zero()) {
    time_until_refresh_ = kQuotaRefreshInterval;
    const std::optional<CpuQuota> previous = std::exchange(quota_, ReadCgroupCpuQuota(root_));
    if (!previous || !quota_ || previous->directory != quota_->directory) {
      throttled_period_count_.reset();
    }
  }
  if (!quota_) return 0;
  const std::optional<std::int64_t> count = ReadThrottledPeriodCount(quota_->directory);
  const std::optional<std::int64_t> previous_count = std::exchange(throttled_period_count_, count);
  const double new_count =
      count && previous_count ? static_cast<double>(*count - *previous_count) : 0;
  return std::max(1.0 * used_time / elapsed / quota_->GetCoreCount(),
                  new_count * quota_->period / elapsed);
}

}  // namespace rpstore
