// The witness on a real tmpfs, whose ctime semantics the simulated disk only imitates.
#include <gtest/gtest.h>

#include <chrono>
#include <filesystem>
#include <thread>

#include "runtime/posix_file_system.h"
#include "storage/wal/witness.h"
#include "support/local_resources.h"

namespace rpstore {
namespace {

constexpr NodeId kNode{7};
constexpr Incarnation kIncarnation{5};

class WitnessCopyTest : public testing::Test {
 protected:
  // Returns whether the witness matches the disk of the previous call. Stores to each of its pages.
  bool RestartNode() {
    // A ctime may have the resolution of the kernel's timer tick.
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    const auto witness = Witness::Open(GetPosixFileSystem(), directory_.path(), kNode).value();
    const bool is_current = witness->IsDiskCurrent(kIncarnation, 1);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    witness->SetSequence(1);
    witness->SetIncarnation(kIncarnation);
    for (std::uint64_t group = 1; group <= Witness::kMaxGroups; ++group) {
      witness->SetVerified(GroupId{group}, true, 1);
    }
    return is_current;
  }

  const TemporaryDirectory directory_{"/dev/shm"};
  const std::string path_ = Witness::GetPath(directory_.path(), kNode);
  const std::string copy_path_ = path_ + ".copy";
};

TEST_F(WitnessCopyTest, UntouchedFileStaysValid) {
  EXPECT_FALSE(RestartNode());
  EXPECT_TRUE(RestartNode());
  EXPECT_TRUE(RestartNode());
}

TEST_F(WitnessCopyTest, FileOfAnEarlierReleaseIsValid) {
  RestartNode();
  std::filesystem::resize_file(path_, 24 + 16 * Witness::kMaxGroups);
  EXPECT_TRUE(RestartNode());
  EXPECT_TRUE(RestartNode());
}

TEST_F(WitnessCopyTest, FileThatIsReplacedByItsCopyIsInvalidOnce) {
  RestartNode();
  std::filesystem::copy_file(path_, copy_path_);
  std::filesystem::rename(copy_path_, path_);
  EXPECT_FALSE(RestartNode());
  EXPECT_TRUE(RestartNode());
}

TEST_F(WitnessCopyTest, FileThatIsOverwrittenWithItsContentsAndMtimeIsInvalid) {
  RestartNode();
  const auto write_time = std::filesystem::last_write_time(path_);
  std::filesystem::copy_file(path_, copy_path_);
  std::filesystem::copy_file(copy_path_, path_, std::filesystem::copy_options::overwrite_existing);
  std::filesystem::last_write_time(path_, write_time);
  EXPECT_FALSE(RestartNode());
}

}  // namespace
}  // namespace rpstore
