#include "runtime/cgroup.h"

#include <gtest/gtest.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <random>

#include "support/local_resources.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class CgroupTest : public testing::Test {
 protected:
  void WriteFile(const std::string& path, const std::string& text) {
    std::filesystem::create_directories(std::filesystem::path(root_ + path).parent_path());
    std::ofstream(root_ + path) << text;
  }
  void SetGroups(const std::string& text) { WriteFile("/proc/self/cgroup", text); }
  void SetValue(const std::string& path, const std::string& text) {
    WriteFile("/sys/fs/cgroup/" + path, text + "\n");
  }
  double ReadCoreCount() const {
    const std::optional<CpuQuota> quota = ReadCgroupCpuQuota(root_);
    return quota ? quota->GetCoreCount() : 0;
  }

  TemporaryDirectory directory_;
  const std::string root_ = directory_.path();
};

TEST_F(CgroupTest, VersionTwoTakesTheLowestLimitsOfAllAncestors) {
  EXPECT_EQ(ReadCgroupMemoryLimit(root_), std::nullopt);
  SetGroups("0::/pod/app:1\n");
  SetValue("pod/app:1/memory.max", "max");
  SetValue("pod/app:1/cpu.max", "max 100000");
  EXPECT_EQ(ReadCgroupMemoryLimit(root_), std::nullopt);
  EXPECT_EQ(ReadCoreCount(), 0);
  SetValue("pod/memory.max", "3000");
  SetValue("pod/cpu.max", "150000 100000");
  EXPECT_EQ(ReadCgroupMemoryLimit(root_), 3000);
  EXPECT_EQ(ReadCoreCount(), 1.5);
  SetValue("pod/app:1/memory.high", "2000");
  SetValue("pod/app:1/cpu.max", "250000 1000000");
  EXPECT_EQ(ReadCgroupMemoryLimit(root_), 2000);
  EXPECT_EQ(ReadCoreCount(), 0.25);
}

TEST_F(CgroupTest, VersionOneFindsTheGroupOfAContainerAtTheMountPoint) {
  SetGroups("5:cpuset:/other\n4:memory:/docker/1\n3:cpu,cpuacct:/docker/1\n0::/\n");
  SetValue("memory/memory.limit_in_bytes", "9223372036854771712");
  SetValue("memory/other/memory.limit_in_bytes", "1");
  SetValue("cpu/cpu.cfs_quota_us", "-1");
  SetValue("cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(ReadCgroupMemoryLimit(root_), std::nullopt);
  EXPECT_EQ(ReadCoreCount(), 0);
  SetValue("memory/memory.limit_in_bytes", "1073741824");
  SetValue("cpu/cpu.cfs_quota_us", "50000");
  EXPECT_EQ(ReadCgroupMemoryLimit(root_), 1 << 30);
  EXPECT_EQ(ReadCoreCount(), 0.5);
}

TEST_F(CgroupTest, SamplerCountsOwnTimeAndThrottledPeriodsAndNoticesANewQuota) {
  SetGroups("0::/\n");
  CpuQuotaSampler sampler(root_);
  EXPECT_EQ(sampler.SampleUsedFraction(1s, 1s), 0);
  SetValue("cpu.max", "10000 100000");
  SetValue("cpu.stat", "usage_usec 1\nnr_periods 900\nnr_throttled 500");
  EXPECT_DOUBLE_EQ(sampler.SampleUsedFraction(10s, 1500ms), 0.5);
  SetValue("cpu.stat", "usage_usec 2\nnr_periods 910\nnr_throttled 509");
  EXPECT_DOUBLE_EQ(sampler.SampleUsedFraction(1s, 1510ms), 0.9);
  EXPECT_DOUBLE_EQ(sampler.SampleUsedFraction(1s, 1520ms), 0.1);
}

TEST_F(CgroupTest, RandomContentsGiveAValidLimitOrNone) {
  const std::vector<std::string> tokens = {"0",   "7",  "-1",  "9223372036854775807",
                                           "max", ":",  "/",   ",",
                                           " ",   "\n", "cpu", "nr_throttled"};
  std::mt19937 random(1);
  const auto draw_text = [&] {
    std::string text;
    for (auto count = random() % 8; count > 0; --count) text += tokens[random() % tokens.size()];
    return text;
  };
  CpuQuotaSampler sampler(root_);
  int quota_count = 0;
  for (int round = 0; round < 2000; ++round) {
    SetGroups(draw_text() + "\n0::" + draw_text());
    for (const char* name : {"memory.max", "cpu.max", "cpu.stat"}) SetValue(name, draw_text());
    ASSERT_NE(ReadCgroupMemoryLimit(root_), 0);
    const double fraction = sampler.SampleUsedFraction(10s, round * 1ms);
    ASSERT_TRUE(std::isfinite(fraction) && fraction >= 0) << fraction;
    if (fraction > 0) ++quota_count;
  }
  EXPECT_GT(quota_count, 0);
}

}  // namespace
}  // namespace rpstore
