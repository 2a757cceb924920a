#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "runtime/runtime.h"

// Reads the limits of this process's control groups, v2 or v1, at their usual mount points. The
// limits of their ancestors count too. `root` is the prefix of /proc and /sys, and empty except in
// tests. An absent or malformed file counts as no limit.
namespace rpstore {

struct CpuQuota {
  std::string directory;  // Of the control group that sets it.
  Duration run_time{};    // Per period, of all its processes together.
  Duration period{};

  double GetCoreCount() const { return 1.0 * run_time / period; }
};

std::optional<std::uint64_t> ReadCgroupMemoryLimit(const std::string& root = "");
// Returns the lowest one.
std::optional<CpuQuota> ReadCgroupCpuQuota(const std::string& root = "");

// Measures how much of the CPU quota is used. The CPUs of a throttled process look idle.
class CpuQuotaSampler {
 public:
  CpuQuotaSampler() = default;
  explicit CpuQuotaSampler(std::string root) : root_(std::move(root)) {}

  // Returns the used fraction since the previous call, which was `elapsed` ago, or 0 without a
  // quota. `process_time` is the total CPU time of this process. Other processes of the control
  // group count through the periods in which they exhaust the quota.
  double SampleUsedFraction(Duration elapsed, Duration process_time);

 private:
  std::string root_;
  std::optional<CpuQuota> quota_;
  Duration time_until_refresh_{};
  Duration process_time_{};
  std::optional<std::int64_t> throttled_period_count_;
};

}  // namespace rpstore
