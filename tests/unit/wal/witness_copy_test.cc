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
constexpr Verification kVerification{{Term{3}, LogIndex{40}}, Incarnation{9}};
constexpr std::size_t kReleaseWitnessBytes = 24 + 16 * Witness::kMaxGroups;  // In version 0.5.0.

class WitnessCopyTest : public testing::Test {
 protected:
  std::unique_ptr<Witness> OpenWitness() {
    return Witness::Open(GetPosixFileSystem(), directory_.path(), kNode).value();
  }

  // Returns whether the witness matches the disk of the previous call. Stores to each of its pages.
  bool RestartNode() {
    // A ctime may have the resolution of the kernel's timer tick.
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    const auto witness = OpenWitness();
    const bool is_current = witness->IsDiskCurrent(kIncarnation, 1);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    witness->SetSequence(1);
    witness->SetIncarnation(kIncarnation);
    for (std::uint64_t group = 1; group <= Witness::kMaxGroups; ++group) {
      witness->SetVerified(GroupId{group}, true, 1);
      witness->SetVerification(GroupId{group}, kVerification);
    }
    return is_current;
  }

  const TemporaryDirectory directory_{"/dev/shm"};
  const std::string path_ = Witness::GetPath(directory_.path(), kNode);
  const std::string verification_path_ =
      std::filesystem::path(path_).replace_extension("verifications");
  const std::string copy_path_ = path_ + ".copy";
};

TEST_F(WitnessCopyTest, UntouchedFileStaysValid) {
  EXPECT_FALSE(RestartNode());
  EXPECT_TRUE(RestartNode());
  EXPECT_TRUE(RestartNode());
}

TEST_F(WitnessCopyTest, FileWithoutAChangeTimeIsInvalidOnce) {
  RestartNode();
  std::filesystem::resize_file(path_, kReleaseWitnessBytes);
  EXPECT_FALSE(RestartNode());
  EXPECT_TRUE(RestartNode());
}

// Version 0.6.0 has only the first file.
TEST_F(WitnessCopyTest, FileStaysValidWithoutItsVerifications) {
  RestartNode();
  ASSERT_TRUE(std::filesystem::remove(verification_path_));
  EXPECT_EQ(OpenWitness()->GetVerification(GroupId{1}), Verification{});
  EXPECT_TRUE(OpenWitness()->IsVerified(GroupId{1}));
  EXPECT_TRUE(RestartNode());
}

TEST_F(WitnessCopyTest, VerificationsSurviveARestartButNotACopy) {
  RestartNode();
  for (const GroupId group : {GroupId{1}, GroupId{Witness::kMaxGroups}}) {
    EXPECT_EQ(OpenWitness()->GetVerification(group), kVerification);
  }
  std::filesystem::copy_file(verification_path_, copy_path_);
  std::filesystem::rename(copy_path_, verification_path_);
  EXPECT_EQ(OpenWitness()->GetVerification(GroupId{1}), Verification{});
}

TEST_F(WitnessCopyTest, ReusedSlotHasNoVerification) {
  RestartNode();
  const auto witness = OpenWitness();
  witness->SetVerified(GroupId{1}, false);
  witness->SetVerified(GroupId{1000}, true);
  ASSERT_TRUE(witness->IsVerified(GroupId{1000}));
  EXPECT_EQ(witness->GetVerification(GroupId{1000}), Verification{});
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

// A node runs with `first_directory_` and later with `second_directory_`. Then its disk returns to
// the state after the first run, and the witness of that run must not match it.
class OutdatedWitnessTest : public testing::Test {
 protected:
  std::unique_ptr<Witness> OpenWitness(const std::string& runtime_directory, bool records_path) {
    FileSystem& file_system = GetPosixFileSystem();
    EXPECT_TRUE(file_system.CreateDirectories(runtime_directory).ok());
    if (records_path) {
      EXPECT_TRUE(
          Witness::RecordDirectory(file_system, root_.path(), runtime_directory, kNode).ok());
    }
    return Witness::Open(file_system, runtime_directory, kNode).value();
  }

  void RunNode(const std::string& runtime_directory, WalSequence sequence,
               bool records_path = true) {
    const auto witness = OpenWitness(runtime_directory, records_path);
    witness->SetIncarnation(Incarnation{sequence});
    witness->SetSequence(sequence);
  }

  // Starts with `first_directory_` and the disk of the run with sequence 1.
  bool IsFirstDiskCurrent() {
    std::filesystem::remove(root_.path() + "/runtime_directory");
    return OpenWitness(first_directory_, /*records_path=*/true)->IsDiskCurrent(Incarnation{1}, 1);
  }

  const TemporaryDirectory root_{"/dev/shm"};  // Also the data directory.
  const std::string first_directory_ = root_.path() + "/first";
  const std::string second_directory_ = root_.path() + "/second";
};

TEST_F(OutdatedWitnessTest, WitnessInAPreviousRuntimeDirectoryIsInvalid) {
  RunNode(first_directory_, 1);
  ASSERT_TRUE(IsFirstDiskCurrent());
  RunNode(second_directory_, 2);
  EXPECT_FALSE(IsFirstDiskCurrent());
}

// Version 0.5.0 stores no ctime in the witness, and no runtime directory in the data directory.
class OutdatedReleaseWitnessTest : public OutdatedWitnessTest {
 protected:
  OutdatedReleaseWitnessTest() {
    RunNode(first_directory_, 1, /*records_path=*/false);
    std::filesystem::resize_file(path_, kReleaseWitnessBytes);
  }

  const std::string path_ = Witness::GetPath(first_directory_, kNode);
};

TEST_F(OutdatedReleaseWitnessTest, WitnessInAPreviousRuntimeDirectoryIsInvalid) {
  RunNode(second_directory_, 2);
  EXPECT_FALSE(IsFirstDiskCurrent());
}

TEST_F(OutdatedReleaseWitnessTest, RestoredCopyIsInvalid) {
  std::filesystem::copy_file(path_, path_ + ".copy");
  RunNode(first_directory_, 2);
  std::filesystem::rename(path_ + ".copy", path_);
  EXPECT_FALSE(IsFirstDiskCurrent());
}

}  // namespace
}  // namespace rpstore
