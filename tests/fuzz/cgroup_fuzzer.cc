// Reads limits from control group files with arbitrary contents. The input is the text of the
// files of kFilePaths, separated by zero bytes. Each limit must be positive or absent.

#include <absl/strings/str_split.h>

#include <array>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <vector>

#include "base/error.h"
#include "runtime/cgroup.h"
#include "support/local_resources.h"

namespace rpstore {
namespace {

constexpr std::array kFilePaths = {"/proc/self/cgroup",
                                   "/sys/fs/cgroup/cpu.max",
                                   "/sys/fs/cgroup/cpu.stat",
                                   "/sys/fs/cgroup/memory.max",
                                   "/sys/fs/cgroup/a/cpu.max",
                                   "/sys/fs/cgroup/a/memory.high",
                                   "/sys/fs/cgroup/cpu/cpu.cfs_quota_us",
                                   "/sys/fs/cgroup/cpu/cpu.cfs_period_us",
                                   "/sys/fs/cgroup/memory/memory.limit_in_bytes"};

void WriteFile(const std::filesystem::path& path, const std::string& text) {
  std::filesystem::create_directories(path.parent_path());
  RP_CHECK(std::ofstream(path, std::ios::binary) << text);
}

void CheckLimits(const std::string& input) {
  // A path with ".." would lead out of the temporary directory. The kernel writes one only for a
  // process outside its cgroup namespace.
  if (input.find("..") != std::string::npos) return;
  static const TemporaryDirectory directory;
  const std::string& root = directory.path();
  std::vector<std::string> texts = absl::StrSplit(input, '\0');
  texts.resize(kFilePaths.size() + 1);
  for (std::size_t index = 0; index < kFilePaths.size(); ++index) {
    WriteFile(root + kFilePaths.at(index), texts[index]);
  }

  RP_CHECK(ReadCgroupMemoryLimit(root) != 0U);
  const std::optional<CpuQuota> quota = ReadCgroupCpuQuota(root);
  RP_CHECK(!quota || (std::isfinite(quota->GetCoreCount()) && quota->GetCoreCount() > 0));

  CpuQuotaSampler sampler(root);
  for (const int second_count : {1, 2}) {
    const double fraction =
        sampler.SampleUsedFraction(std::chrono::seconds(1), std::chrono::seconds(second_count));
    RP_CHECK(std::isfinite(fraction) && (quota ? fraction > 0 : fraction == 0));
    // The last text is the cpu.stat of the second sample.
    WriteFile(root + "/sys/fs/cgroup/cpu.stat", texts.back());
  }
}

}  // namespace
}  // namespace rpstore

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rpstore::CheckLimits(std::string(data, data + size));
  return 0;
}
