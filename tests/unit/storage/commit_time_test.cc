#include <gtest/gtest.h>

#include "format/commit_time_column.h"
#include "storage/partition/manifest.pb.h"
#include "unit/storage/store_harness.h"

namespace rpstore {
namespace {

constexpr CommitTime kTime = 1'800'000'000'000;

class CommitTimeTest : public testing::Test {
 protected:
  ReadResult ReadAll(const ReadOptions& options) {
    return harness_.ReadOnce(*store().PinRange(all_), all_, options).value();
  }
  Result<RecordMap> ScanChanges(CommitTime changed_after) {
    return harness_.ScanSnapshot(*store().PinRange(all_), all_, {.changed_after = changed_after});
  }
  wire::StoreManifest WriteManifest() {
    EXPECT_TRUE(harness_.CreateAndCommitCheckpoint().ok());
    wire::StoreManifest manifest;
    EXPECT_TRUE(manifest.ParseFromString(harness_.manifest()));
    return manifest;
  }
  RecordStore& store() { return harness_.store(); }

  const KeyRange all_ = KeyRange::All();
  StoreHarness harness_{
      {.version_gate = std::make_shared<VersionGate>(ClusterVersion::kRelease06)}};
};

TEST_F(CommitTimeTest, KeepsThePreviousFormatUntilARecordHasATime) {
  harness_.PutRecords(0, 1000);
  EXPECT_EQ(WriteManifest().format_version(), 2);
  store().SetCommitTime(kTime);
  harness_.PutRecords(1000, 1001);
  EXPECT_EQ(WriteManifest().format_version(), 3);
}

TEST_F(CommitTimeTest, UnchangedTablesAreSkippedWithoutReadingTheirFiles) {
  store().SetCommitTime(kTime);
  harness_.PutRecords(0, 2000);
  const std::uint32_t index_offset = WriteManifest().tables(0).data_bytes();
  SimulatedDisk& disk = harness_.machine().disk();
  disk.FlipBit(disk.ListFiles(".seg").at(0), index_offset + 10);
  ASSERT_TRUE(harness_.Restart().ok());
  const ReadResult result = ReadAll({.max_bytes = 1, .changed_after = kTime});
  EXPECT_EQ(result.covered, all_);
  EXPECT_TRUE(result.runs.empty());
  EXPECT_FALSE(ScanChanges(kTime - 1));
}

TEST_F(CommitTimeTest, OnlyChangedBlocksAreExamined) {
  harness_.PutRecords(0, 5000);
  store().SetCommitTime(kTime);
  RecordMap changed = harness_.PutRecords(1000, 1001);
  changed.merge(harness_.PutRecords(4000, 4001));
  WriteManifest();
  EXPECT_EQ(ScanChanges(0).value(), changed);
  EXPECT_LT(ReadAll({.changed_after = 0}).examined_bytes, 3 * StorageOptions().block_bytes);
}

TEST_F(CommitTimeTest, NewerVersionWithAnEarlierTimeHidesAChangedRecord) {
  store().SetCommitTime(kTime);
  RecordMap changed = harness_.PutRecords(0, 5000);
  WriteManifest();
  store().SetCommitTime(1);
  store().Erase(MakeNumberedKey(7));
  WriteManifest();
  store().Put(MakeNumberedKey(4000), "overwritten");
  changed.erase(MakeNumberedKey(7));
  changed.erase(MakeNumberedKey(4000));
  EXPECT_EQ(ScanChanges(1).value(), changed);
}

TEST_F(CommitTimeTest, DamagedColumnFailsChangeReadsAndScrubsButNoScan) {
  store().SetCommitTime(kTime);
  const RecordMap records = harness_.PutRecords(0, 100);
  const std::uint32_t data_bytes = WriteManifest().tables(0).data_bytes();
  SimulatedDisk& disk = harness_.machine().disk();
  disk.FlipBit(disk.ListFiles(".seg").at(0), data_bytes - 4);
  ASSERT_TRUE(harness_.Restart().ok());
  EXPECT_EQ(harness_.ScanRange().value(), records);
  EXPECT_TRUE(ReadAll({}).runs.at(0).commit_time_columns.empty());
  store().ScrubRange(all_);
  EXPECT_TRUE(harness_.world().RunUntil([&] { return harness_.corruption_count() > 0; },
                                        std::chrono::seconds(1)));
  EXPECT_EQ(ScanChanges(0).error().code(), StatusCode::kCorruption);
}

TEST_F(CommitTimeTest, AddRunsRefusesTheColumnOfAnotherBlock) {
  const std::vector<Entry> entries = {{"a", "1", false, kTime}, {"b", "2", false, kTime}};
  BlockRun run = EncodeRunWithTimes(all_, entries, {.block_bytes = 1});
  run.blocks = {EncodeBlock(std::span(entries).last(1), BlockCodec::kNone)};
  EXPECT_EQ(store().AddRuns(all_, {run}).code(), StatusCode::kCorruption);
  EXPECT_TRUE(harness_.ScanRange().value().empty());
}

}  // namespace
}  // namespace rpstore
