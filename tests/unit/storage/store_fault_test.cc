#include <gtest/gtest.h>

#include "rpstore/limits.h"
#include "storage/segment/segment_checksum.h"
#include "storage/segment/segment_parity.h"
#include "unit/storage/store_harness.h"

namespace rpstore {
namespace {

using std::chrono::seconds;

// A store of one table, restarted after one bit of its middle block has flipped.
class CorruptMiddleBlockTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kRecordCount = 2700;

  void SetUp() override {
    harness_.PutRecords(0, kRecordCount);
    ASSERT_TRUE(harness_.CreateAndCommitCheckpoint().ok());
    SimulatedDisk& disk = harness_.machine().disk();
    disk.FlipBit(disk.ListFiles(".seg").at(0), harness_.store().GetDiskBytes() / 2);
    ASSERT_TRUE(harness_.Restart().ok());
  }

  bool WaitForReport(Duration timeout = seconds(1)) {
    return harness_.world().RunUntil([&] { return harness_.corruption_count() > 0; }, timeout);
  }

  StoreHarness harness_{{.block_bytes = 32 << 10}};
  const std::string damaged_key_ = MakeNumberedKey(kRecordCount / 2);
};

TEST_F(CorruptMiddleBlockTest, LargeScanFailsInTheDecoder) {
  EXPECT_EQ(harness_.ScanRange().error().code(), StatusCode::kCorruption);
}

TEST_F(CorruptMiddleBlockTest, SmallScanFailsAndReports) {
  EXPECT_EQ(harness_.ScanRange(KeyRange::ForKey(damaged_key_)).error().code(),
            StatusCode::kCorruption);
  EXPECT_TRUE(WaitForReport());
}

TEST_F(CorruptMiddleBlockTest, ExistenceCheckNeverReportsAbsence) {
  EXPECT_EQ(harness_.GetValue(damaged_key_).error().code(), StatusCode::kCorruption);
  EXPECT_EQ(harness_.store().FindCached(damaged_key_).state, Lookup::State::kNotCached);
  EXPECT_TRUE(harness_.GetValue(MakeNumberedKey(0)).value().has_value());
  EXPECT_TRUE(WaitForReport());
}

TEST_F(CorruptMiddleBlockTest, CompactionFailsAndKeepsItsInputs) {
  harness_.PutRecords(0, kRecordCount, /*step=*/2);
  harness_.SettleCompaction();
  EXPECT_GT(harness_.world().GetProbeCount("storage.compaction_failed"), 0);
  EXPECT_GT(harness_.corruption_count(), 0);
  EXPECT_EQ(harness_.ScanRange().error().code(), StatusCode::kCorruption);
}

TEST_F(CorruptMiddleBlockTest, HandoffTargetRefusesTheBlocksAndKeepsItsRecords) {
  const KeyRange all = KeyRange::All();
  const ReadResult result = harness_.ReadOnce(*harness_.store().PinRange(all), all, {}).value();
  StoreHarness target;
  const RecordMap records = target.PutRecords(0, 10);
  EXPECT_EQ(target.store().AddRuns(all, result.runs).code(), StatusCode::kCorruption);
  EXPECT_EQ(target.ScanRange().value(), records);
}

TEST_F(CorruptMiddleBlockTest, RequestedScrubReportsAtOnce) {
  harness_.store().ScrubRange(KeyRange::ForKey(damaged_key_));
  EXPECT_TRUE(WaitForReport());
}

TEST_F(CorruptMiddleBlockTest, PeriodicScrubReportsWithoutAnyRead) {
  EXPECT_TRUE(WaitForReport(2 * StorageOptions().scrub_interval));
}

TEST(StoreFaultTest, PeriodicScrubReportsDamageOutsideTheTables) {
  StoreHarness harness;
  const RecordMap records = harness.PutRecords(0, 50000);
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  SimulatedDisk& disk = harness.machine().disk();
  const std::string path = disk.ListFiles(".seg").at(0);
  disk.FlipBit(path, disk.OpenFile(path, OpenMode::kReadOnly).value()->size() - 1);
  EXPECT_EQ(harness.ScanRange().value(), records);
  EXPECT_TRUE(harness.world().RunUntil([&] { return harness.corruption_count() > 0; },
                                       2 * StorageOptions().scrub_interval));
}

TEST(StoreFaultTest, SnapshotFilePassesVerificationUntilABitFlips) {
  StoreHarness harness;
  harness.PutRecords(0, 50000);
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  SimulatedMachine& machine = harness.machine();
  const std::string path = machine.disk().ListFiles(".seg").at(0);
  FileSystem& file_system = machine.runtime().file_system();
  EXPECT_TRUE(storage::VerifySegmentFile(file_system, path).ok());
  SimulatedDisk& disk = machine.disk();
  disk.FlipBit(path, disk.OpenFile(path, OpenMode::kReadOnly).value()->size() / 2);
  EXPECT_EQ(storage::VerifySegmentFile(file_system, path).code(), StatusCode::kCorruption);
}

TEST(StoreFaultTest, CorruptIndexIsAnErrorForEveryKey) {
  StoreHarness harness;
  harness.PutRecords(0, 100, /*step=*/2);
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  SimulatedDisk& disk = harness.machine().disk();
  const auto layout = storage::ParityLayout::ForFile(harness.store().GetDiskBytes());
  ASSERT_TRUE(layout);
  disk.FlipBit(disk.ListFiles(".seg").at(0), layout->body_bytes - 72);
  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_EQ(harness.GetValue(MakeNumberedKey(51)).error().code(), StatusCode::kCorruption);
  EXPECT_EQ(harness.ScanRange().error().code(), StatusCode::kCorruption);
}

TEST(StoreFaultTest, OpenRefusesMissingFileAndMalformedManifest) {
  StoreHarness harness;
  harness.PutRecords(0, 100);
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  SimulatedDisk& disk = harness.machine().disk();
  const std::string manifest = std::exchange(harness.manifest(), "not a manifest");
  EXPECT_EQ(harness.Restart().code(), StatusCode::kCorruption);
  harness.manifest() = manifest;
  disk.Remove(disk.ListFiles(".seg").at(0));
  ASSERT_TRUE(disk.SyncDirectory(StoreHarness::kDirectory).ok());
  EXPECT_EQ(harness.Restart().code(), StatusCode::kCorruption);
}

TEST(StoreFaultTest, KeyStaysErasedAfterSplitEraseCompactionAndMerge) {
  StoreHarness harness;
  RecordMap records = harness.PutRecords(0, 10000);
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  // The right part is so small that the left keeps the shared table, erased keys included.
  harness.store().AddBoundary(MakeNumberedKey(9990));
  for (std::uint64_t number = 9990; number < 10100; ++number) {
    harness.store().Erase(MakeNumberedKey(number));
    records.erase(MakeNumberedKey(number));
  }
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  harness.world().RunFor(seconds(2));
  ASSERT_EQ(harness.world().GetProbeCount("storage.compaction_finished"), 1);
  ASSERT_EQ(harness.GetCounter("storage_compacted_bytes_total"), 0);
  harness.store().RemoveBoundary(MakeNumberedKey(9990));
  EXPECT_EQ(harness.GetValue(MakeNumberedKey(9995)).value(), std::nullopt);
  EXPECT_EQ(harness.ScanRange().value(), records);
  harness.SettleCompaction();
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(StoreFaultTest, PowerLossAtEveryFileOperationKeepsTheLastCheckpoint) {
  bool completed = false;
  for (std::uint64_t operation = 1; !completed; ++operation) {
    StoreHarness harness({}, /*seed=*/operation);
    harness.machine().CutPowerAtFileOperation(operation);
    RecordMap durable_records;
    std::size_t durable_file_count = 0;
    for (int round = 0; round < 4 && harness.machine().IsRunning(); ++round) {
      harness.store().CreateCheckpoint(
          [&, records = harness.PutRecords(0, 50)](Result<Checkpoint> checkpoint) {
            durable_records = records;
            durable_file_count = checkpoint.value().file_names.size();
            harness.CommitCheckpoint(std::move(*checkpoint));
          });
      harness.world().RunFor(seconds(15));
    }
    completed = harness.machine().IsRunning();
    EXPECT_TRUE(!completed || harness.world().GetProbeCount("storage.segments_deleted") > 0);
    harness.machine().CutPowerAtFileOperation(0);
    ASSERT_EQ(harness.Restart().ToString(), "ok") << "operation " << operation;
    EXPECT_EQ(harness.ScanRange().value(), durable_records) << "operation " << operation;
    EXPECT_EQ(harness.machine().disk().ListFiles(".seg").size(), durable_file_count);
  }
}

TEST(StoreFaultTest, RangeErasureFreesANearlyFullDisk) {
  StoreHarness harness;
  harness.PutRecords(0, 5000);
  harness.SettleCompaction();
  ASSERT_TRUE(harness.Restart().ok());
  const std::uint64_t initial_bytes = harness.store().GetDiskBytes();
  harness.machine().disk().SetCapacity(initial_bytes * 21 / 20);
  harness.store().EraseRange({MakeNumberedKey(50), GetEndKey()});
  harness.SettleCompaction();
  EXPECT_LT(harness.store().GetDiskBytes(), initial_bytes / 50);
}

TEST(StoreFaultTest, FullDiskDelaysFlushesAndLosesNothing) {
  StoreHarness harness({.memtable_bytes = 64 << 10});
  harness.machine().disk().SetFull(true);
  const RecordMap records = harness.PutRecords(0, 1000);
  EXPECT_EQ(harness.CreateAndCommitCheckpoint().code(), StatusCode::kDiskFull);
  EXPECT_TRUE(harness.engine().IsOverloaded());
  EXPECT_EQ(harness.ScanRange().value(), records);

  harness.machine().disk().SetFull(false);
  EXPECT_TRUE(harness.world().RunUntil([&] { return !harness.engine().IsOverloaded(); }));
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_EQ(harness.ScanRange().value(), records);
}

// Nothing bounds the number of runs while they cannot be merged.
TEST(StoreFaultTest, ReadOfAKeyWithManyLargeVersionsFitsAFrame) {
  StoreHarness harness({.memtable_bytes = 64 << 10});
  harness.machine().disk().SetFull(true);
  RecordMap records;
  for (int count = 0; count < 40; ++count) {
    records = harness.PutRecords(0, 1, 1, kMaxValueBytes);
    harness.world().RunFor(std::chrono::milliseconds(100));
    std::ignore = harness.CreateAndCommitCheckpoint();
  }
  const std::string key = MakeNumberedKey(0);
  for (const KeyRange& range : {KeyRange::ForKey(key), KeyRange{key, GetEndKey()}}) {
    const auto result = harness.ReadOnce(*harness.store().PinRange(range), range, {});
    ASSERT_TRUE(result);
    EXPECT_LT(CountBlockBytes(result->runs), kMaxFrameBytes / 2);
    EXPECT_TRUE(harness.ScanRange(range).value() == records);
  }
}

}  // namespace
}  // namespace rpstore
