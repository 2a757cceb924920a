// Segment files with parity in a store: their rebuild, and the rewrite of files that lack it.
#include "storage/segment/segment_rebuild.h"

#include <gmock/gmock.h>

#include "storage/partition/manifest.pb.h"
#include "storage/segment/segment_checksum.h"
#include "unit/storage/store_harness.h"

namespace rpstore::storage {
namespace {

using namespace std::chrono_literals;

std::string ReadFile(SimulatedInode& inode) { return inode.Read(0, inode.size()); }

wire::StoreManifest ParseManifest(StoreHarness& harness) {
  wire::StoreManifest manifest;
  EXPECT_TRUE(manifest.ParseFromString(harness.manifest()));
  return manifest;
}

std::uint64_t CountBytesWithoutParity(StoreHarness& harness) {
  std::uint64_t size_bytes = 0;
  const wire::StoreManifest manifest = ParseManifest(harness);
  for (const auto& segment : manifest.segments()) {
    if (segment.parity_section_bytes() == 0) size_bytes += segment.size_bytes();
  }
  return size_bytes;
}

// Fails every read of a byte in [begin, end).
class BadSectorFile final : public File {
 public:
  BadSectorFile(std::shared_ptr<File> file, std::uint64_t begin, std::uint64_t end)
      : file_(std::move(file)), begin_(begin), end_(end) {}

  Result<Slice> Read(std::uint64_t offset, std::size_t length) override {
    if (offset < end_ && begin_ < offset + length) return MakeError(StatusCode::kIoError, "EIO");
    return file_->Read(offset, length);
  }
  Result<Slice> ReadCached(std::uint64_t offset, std::size_t length) override {
    return Read(offset, length);
  }
  Status Write(std::uint64_t offset, std::string_view bytes) override {
    return file_->Write(offset, bytes);
  }
  Status Sync() override { return file_->Sync(); }
  Result<std::uint64_t> GetSize() override { return file_->GetSize(); }

 private:
  const std::shared_ptr<File> file_;
  const std::uint64_t begin_;
  const std::uint64_t end_;
};

class SegmentRebuildTest : public testing::Test {
 protected:
  void SetUp() override {
    records_ = harness_.PutRecords(0, 20'000);
    ASSERT_TRUE(harness_.CreateAndCommitCheckpoint().ok());
    paths_ = disk_.ListFiles(".seg");
    path_ = paths_.at(0);
    original_ = ReadFile(*OpenInode());
    ASSERT_GT(original_.size(), 1 << 20);
  }

  std::shared_ptr<SimulatedInode> OpenInode() {
    return disk_.OpenFile(path_, OpenMode::kReadOnly).value();
  }
  FileSystem& GetFileSystem() { return harness_.machine().runtime().file_system(); }
  Result<bool> Rebuild() {
    return RebuildSegmentFile(GetFileSystem(), path_, /*open_file=*/nullptr);
  }

  StoreHarness harness_;
  SimulatedDisk& disk_ = harness_.machine().disk();
  RecordMap records_;
  std::vector<std::string> paths_;
  std::string path_;
  std::string original_;
};

TEST_F(SegmentRebuildTest, LeavesAnIntactFile) {
  const auto inode = OpenInode();
  EXPECT_EQ(Rebuild(), false);
  EXPECT_EQ(OpenInode(), inode);
}

TEST_F(SegmentRebuildTest, DurablyReplacesADamagedFileWithoutWritingToIt) {
  for (std::size_t count = 0; count < original_.size() / 65; ++count) {
    disk_.FlipBit(path_, 700'001 + count);
  }
  const auto damaged_inode = OpenInode();
  const std::string damaged_bytes = ReadFile(*damaged_inode);
  EXPECT_EQ(Rebuild(), true);
  EXPECT_TRUE(ReadFile(*damaged_inode) == damaged_bytes);
  EXPECT_EQ(disk_.ListFiles(".seg"), paths_);
  ASSERT_TRUE(harness_.Restart().ok());
  EXPECT_TRUE(ReadFile(*OpenInode()) == original_);
  EXPECT_EQ(harness_.ScanRange().value(), records_);
}

TEST_F(SegmentRebuildTest, KeepsAFileWithWiderDamage) {
  for (std::size_t count = 0; count < original_.size() / 16; ++count) disk_.FlipBit(path_, count);
  const auto inode = OpenInode();
  EXPECT_EQ(Rebuild().error().code(), StatusCode::kCorruption);
  EXPECT_EQ(OpenInode(), inode);
  EXPECT_EQ(disk_.ListFiles(".seg"), paths_);
}

TEST_F(SegmentRebuildTest, SucceedsAfterEachFailedStep) {
  disk_.FlipBit(path_, 0);
  for (const FileOperation operation :
       {FileOperation::kOpen, FileOperation::kWrite, FileOperation::kSync}) {
    disk_.InjectErrors({".rebuilt", operation});
    EXPECT_FALSE(Rebuild());
    EXPECT_EQ(disk_.ListFiles(".seg"), paths_);
  }
  disk_.InjectErrors({".seg", FileOperation::kRead});
  EXPECT_EQ(Rebuild().error().code(), StatusCode::kCorruption);
  disk_.ClearErrors();
  EXPECT_EQ(Rebuild(), true);
}

TEST_F(SegmentRebuildTest, RebuildsUnreadableSectors) {
  const auto file = GetFileSystem().OpenFile(path_, OpenMode::kReadOnly).value();
  for (const std::uint64_t offset : {std::uint64_t{8192}, (original_.size() / 4096 - 1) * 4096}) {
    BadSectorFile bad_file(file, offset, offset + 8192);
    const auto inode = OpenInode();
    const Status damage = VerifySegmentFile(bad_file, path_, original_.size());
    ASSERT_EQ(damage.code(), StatusCode::kIoError);
    ASSERT_FALSE(RestoreSegmentFile(GetFileSystem(), path_, bad_file).ok());
    EXPECT_TRUE(RebuildFromParity(GetFileSystem(), path_, bad_file, damage).ok());
    EXPECT_NE(OpenInode(), inode);
    EXPECT_TRUE(ReadFile(*OpenInode()) == original_);
  }
}

TEST_F(SegmentRebuildTest, RestoresADeletedFileFromTheDescriptorOfACheckpoint) {
  std::optional<Checkpoint> checkpoint;
  harness_.store().CreateCheckpoint([&](Result<Checkpoint> result) { checkpoint = *result; });
  ASSERT_TRUE(harness_.world().RunUntil([&] { return checkpoint.has_value(); }));
  disk_.Remove(path_);
  const auto open_file = checkpoint->find_open_file(path_.substr(path_.rfind('/') + 1));
  EXPECT_EQ(RebuildSegmentFile(GetFileSystem(), path_, open_file.get()), true);
  EXPECT_TRUE(ReadFile(*OpenInode()) == original_);
}

TEST_F(SegmentRebuildTest, ScrubberRestoresADeletedFileBeforeItsFirstPass) {
  disk_.Remove(path_);
  harness_.world().RunFor(StorageOptions().scrub_interval / 2);
  EXPECT_EQ(harness_.GetCounter("replica_corruptions_total"), 1);
  EXPECT_EQ(harness_.corruption_count(), 0);
  ASSERT_TRUE(harness_.Restart().ok());
  EXPECT_EQ(harness_.ScanRange().value(), records_);
}

TEST_F(SegmentRebuildTest, VerificationReportsAndRestoresAReplacedFile) {
  const auto verify_files = [this] {
    std::optional<Status> result;
    harness_.store().VerifyFiles([&](const Status& status) { result = status; });
    EXPECT_TRUE(harness_.world().RunUntil([&] { return result.has_value(); }));
    return result.value().code();
  };
  disk_.Remove(path_);
  const auto file = GetFileSystem().OpenFile(path_, OpenMode::kCreateOrTruncate).value();
  ASSERT_TRUE(file->Write(0, std::string(original_.size(), 'x')).ok());
  EXPECT_EQ(verify_files(), StatusCode::kCorruption);
  EXPECT_EQ(verify_files(), StatusCode::kOk);
  EXPECT_TRUE(ReadFile(*OpenInode()) == original_);
}

TEST(SegmentParityUsageTest, ParityOfSmallFilesIsNoGarbage) {
  StoreHarness harness;
  harness.PutRecords(0, 10);
  harness.SettleCompaction();
  const std::vector<std::string> paths = harness.machine().disk().ListFiles(".seg");
  ASSERT_EQ(CountBytesWithoutParity(harness), 0);
  harness.world().RunFor(5min);
  EXPECT_EQ(harness.machine().disk().ListFiles(".seg"), paths);
  EXPECT_EQ(harness.GetCounter("storage_compacted_bytes_total"), 0);
}

class ParityUpgradeTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kScrubBytesPerSecond = 16 << 10;

  void SetUp() override {
    for (std::uint64_t begin = 0; begin < 20'000; begin += 1000) {
      harness_.store().AddBoundary(MakeNumberedKey(begin));
      records_.merge(harness_.PutRecords(begin, begin + 1000));
      ASSERT_TRUE(harness_.CreateAndCommitCheckpoint().ok());
    }
    harness_.SettleCompaction();
  }

  void RunAndCheckpoint(Duration duration) {
    harness_.world().RunFor(duration);
    ASSERT_TRUE(harness_.CreateAndCommitCheckpoint().ok());
    harness_.world().RunFor(2s);
  }

  const std::shared_ptr<VersionGate> gate_ =
      std::make_shared<VersionGate>(ClusterVersion::kRelease06);
  StoreHarness harness_{{.scrub_bytes_per_second = kScrubBytesPerSecond,
                         .scrub_interval = 1s,
                         .version_gate = gate_}};
  RecordMap records_;
};

TEST_F(ParityUpgradeTest, WritesThePreviousFormatUntilFinalized) {
  const std::vector<std::string> paths = harness_.machine().disk().ListFiles(".seg");
  RunAndCheckpoint(10min);
  EXPECT_EQ(harness_.machine().disk().ListFiles(".seg"), paths);
  EXPECT_EQ(ParseManifest(harness_).format_version(), 2);
  EXPECT_EQ(CountBytesWithoutParity(harness_), harness_.store().GetDiskBytes());
}

TEST_F(ParityUpgradeTest, RewritesEachOlderFileOnceAtTheScrubRate) {
  const std::uint64_t initial_bytes = CountBytesWithoutParity(harness_);
  const double initial_compacted_bytes = harness_.GetCounter("storage_compacted_bytes_total");
  gate_->RaiseVersion(ClusterVersion::kRelease07);
  RunAndCheckpoint(30s);
  const std::uint64_t file_bytes = initial_bytes / 20;
  EXPECT_THAT(initial_bytes - CountBytesWithoutParity(harness_),
              testing::AllOf(testing::Gt(0), testing::Le(30 * kScrubBytesPerSecond + file_bytes)));
  RunAndCheckpoint(10min);
  EXPECT_EQ(CountBytesWithoutParity(harness_), 0);
  EXPECT_EQ(ParseManifest(harness_).format_version(), 3);
  EXPECT_LT(harness_.GetCounter("storage_compacted_bytes_total") - initial_compacted_bytes,
            1.05 * initial_bytes);
  ASSERT_TRUE(harness_.Restart().ok());
  EXPECT_EQ(harness_.ScanRange().value(), records_);
}

TEST_F(ParityUpgradeTest, RewriteDoesNotUseTheDiskReserve) {
  SimulatedDisk& disk = harness_.machine().disk();
  const std::vector<std::string> paths = disk.ListFiles(".seg");
  disk.SetCapacity(disk.GetUsedBytes() * 5 / 4);
  gate_->RaiseVersion(ClusterVersion::kRelease07);
  RunAndCheckpoint(5min);
  EXPECT_EQ(disk.ListFiles(".seg"), paths);
}

TEST_F(ParityUpgradeTest, RewriteWaitsForDiskSpace) {
  SimulatedDisk& disk = harness_.machine().disk();
  const std::vector<std::string> paths = disk.ListFiles(".seg");
  disk.SetCapacity(disk.GetUsedBytes() + 1000);
  gate_->RaiseVersion(ClusterVersion::kRelease07);
  RunAndCheckpoint(5min);
  EXPECT_EQ(disk.ListFiles(".seg"), paths);
  disk.SetCapacity(std::uint64_t{1} << 30);
  RunAndCheckpoint(10min);
  EXPECT_EQ(CountBytesWithoutParity(harness_), 0);
}

}  // namespace
}  // namespace rpstore::storage
