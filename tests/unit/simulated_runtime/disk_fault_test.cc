#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

using testing::ElementsAre;

class DiskFaultTest : public testing::Test {
 protected:
  DiskFaultTest() { machine_.StartProcess(); }

  FileSystem& files() { return machine_.runtime().file_system(); }

  void Reboot() {
    machine_.CutPower();
    machine_.StartProcess();
  }

  std::shared_ptr<File> CreateDurableFile(const std::string& contents) {
    auto file = files().OpenFile("/file", OpenMode::kCreateOrTruncate).value();
    EXPECT_TRUE(file->Write(0, contents).ok() && file->Sync().ok());
    EXPECT_TRUE(files().SyncDirectory("/").ok());
    return file;
  }

  std::string ReadFile() {
    const auto file = files().OpenFile("/file", OpenMode::kExisting).value();
    return std::string(file->Read(0, file->GetSize().value())->view());
  }

  SimulatedWorld world_{1};
  SimulatedMachine& machine_ = world_.AddMachine();
};

TEST_F(DiskFaultTest, PowerLossLosesTearsOrKeepsUnsyncedSectors) {
  std::set<std::ptrdiff_t> surviving_byte_counts;
  for (int trial = 0; trial < 100; ++trial) {
    ASSERT_TRUE(CreateDurableFile(std::string(2048, 'o'))->Write(512, std::string(1024, 'n')).ok());
    Reboot();
    const std::string contents = ReadFile();
    EXPECT_EQ(contents.substr(0, 512) + contents.substr(1536), std::string(1024, 'o'));
    surviving_byte_counts.insert(std::count(contents.begin(), contents.end(), 'n'));
  }
  EXPECT_THAT(surviving_byte_counts, ElementsAre(0, 512, 1024));
}

TEST_F(DiskFaultTest, PowerLossMayUndoUnsyncedRemoval) {
  std::set<std::size_t> file_counts;
  for (int trial = 0; trial < 50; ++trial) {
    CreateDurableFile("contents");
    ASSERT_TRUE(files().Remove("/file").ok());
    Reboot();
    file_counts.insert(machine_.disk().ListFiles().size());
  }
  EXPECT_THAT(file_counts, ElementsAre(0, 1));
}

TEST_F(DiskFaultTest, CheckedFileIsAtomicUnderPowerLossAtEveryOperation) {
  std::set<std::string> payloads;
  for (int trial = 0; trial < 200; ++trial) {
    ASSERT_TRUE(WriteCheckedFile(files(), "/checked", 1, "old").ok());
    machine_.CutPowerAtFileOperation(1 + trial % 5);
    EXPECT_FALSE(WriteCheckedFile(files(), "/checked", 1, "new").ok());
    ASSERT_FALSE(machine_.IsRunning());
    machine_.StartProcess();
    payloads.insert(ReadCheckedFile(files(), "/checked", 1).value());
  }
  EXPECT_THAT(payloads, ElementsAre("new", "old"));
}

TEST_F(DiskFaultTest, CheckedFileNeverReportsDiskFullAfterItsRename) {
  machine_.disk().FailNextDirectorySync();
  EXPECT_EQ(WriteCheckedFile(files(), "/checked", 1, "new").code(), StatusCode::kIoError);
  EXPECT_EQ(ReadCheckedFile(files(), "/checked", 1).value(), "new");
}

TEST_F(DiskFaultTest, CrashKeepsWhatOnlyARebootLoses) {
  const std::string boot_id = files().GetBootId();
  const auto file = CreateDurableFile("old");
  ASSERT_TRUE(file->Write(0, "new").ok());
  const auto mapping = files().MapFile("/witness", 1).value();
  mapping->bytes()[0] = 'a';
  machine_.Crash();
  mapping->bytes()[0] = 'b';
  EXPECT_FALSE(file->Write(0, "bad").ok());

  machine_.StartProcess();
  EXPECT_EQ(ReadFile(), "new");
  EXPECT_EQ(files().MapFile("/witness", 1).value()->bytes()[0], 'a');
  EXPECT_EQ(files().GetBootId(), boot_id);
  Reboot();
  EXPECT_EQ(files().MapFile("/witness", 1).value()->bytes()[0], '\0');
  EXPECT_NE(files().GetBootId(), boot_id);
}

TEST_F(DiskFaultTest, FailedSyncDiscardsUnsyncedWrites) {
  const auto file = CreateDurableFile("old");
  ASSERT_TRUE(file->Write(0, "new").ok());
  machine_.disk().FailNextSync();
  EXPECT_EQ(file->Sync().code(), StatusCode::kIoError);
  EXPECT_TRUE(file->Sync().ok());
  EXPECT_EQ(ReadFile(), "old");
}

TEST_F(DiskFaultTest, FullDiskRefusesOnlyGrowth) {
  const auto file = CreateDurableFile("old");
  machine_.disk().SetCapacity(3);
  EXPECT_TRUE(file->Write(0, "new").ok());
  EXPECT_EQ(file->Write(3, "x").code(), StatusCode::kDiskFull);
}

TEST_F(DiskFaultTest, RollbackUndoesBitFlip) {
  CreateDurableFile("old");
  const DiskImage image = machine_.disk().CopyImage();
  EXPECT_EQ(machine_.disk().FlipRandomBit(), "/file");
  EXPECT_NE(ReadFile(), "old");
  machine_.Crash();
  machine_.disk().RestoreImage(image);
  machine_.StartProcess();
  EXPECT_EQ(ReadFile(), "old");
}

TEST_F(DiskFaultTest, HungDiskHoldsJobs) {
  bool completed = false;
  machine_.disk().SetHung(true);
  machine_.runtime().RunBlocking(
      WorkClass::kLog, [] {}, [&] { completed = true; });
  EXPECT_FALSE(world_.RunUntil([&] { return completed; }));
  machine_.disk().SetHung(false);
  EXPECT_TRUE(world_.RunUntil([&] { return completed; }));
}

}  // namespace
}  // namespace rpstore
