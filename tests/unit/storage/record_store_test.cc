#include "storage/record_store.h"

#include <gtest/gtest.h>

#include "unit/storage/store_harness.h"

namespace rpstore {
namespace {

using std::chrono::seconds;

constexpr std::uint64_t kRecordBytes = 111;  // Of StoreHarness::PutRecords, by default.

KeyRange MakeNumberedRange(std::uint64_t begin, std::uint64_t end) {
  return {MakeNumberedKey(begin), MakeNumberedKey(end)};
}

TEST(RecordStoreTest, SplitHalvesTheEstimateAndWritesNothing) {
  for (const std::uint64_t record_count : {2, 40, 50000}) {
    for (const bool flushed : {false, true}) {
      StoreHarness harness;
      const RecordMap records = harness.PutRecords(0, record_count);
      if (flushed) harness.SettleCompaction();
      const std::uint64_t total_bytes = record_count * kRecordBytes;
      ASSERT_EQ(harness.store().EstimateBytes(KeyRange::All()), total_bytes);
      const KeyRange left{"", harness.FindMedian(KeyRange::All()).value()};
      EXPECT_NEAR(ClipRecords(records, left).size(), record_count * 0.5, record_count * 0.02);
      harness.store().AddBoundary(left.high);
      EXPECT_NEAR(harness.store().EstimateBytes(left), total_bytes * 0.5, total_bytes * 0.02);
      harness.SettleCompaction();
      EXPECT_EQ(harness.GetCounter("storage_compacted_bytes_total"), 0);
    }
  }
}

TEST(RecordStoreTest, LookupsOfOneTaskDecodeABoundedAmount) {
  constexpr std::uint64_t kRecordCount = 64;
  StoreHarness harness({.cache_bytes = 8 << 20});
  const RecordMap records =
      harness.PutRecords(0, kRecordCount, /*step=*/1, /*value_bytes=*/256 << 10);
  harness.SettleCompaction();
  ASSERT_EQ(harness.ScanRange().value(), records);  // Fills the page cache.
  for (const auto& [key, value] : records) harness.store().FindCached(key);
  EXPECT_GT(harness.GetCounter("storage_lookup_blocks_total"), 0);
  EXPECT_LT(harness.GetCounter("storage_lookup_blocks_total"), kRecordCount / 4);
  for (const auto& [key, value] : records) EXPECT_EQ(harness.GetValue(key).value(), value);
}

TEST(RecordStoreTest, OneOverwrittenRecordHasNoMedian) {
  StoreHarness harness;
  for (int round = 0; round < 3; ++round) {
    harness.PutRecords(0, 1, /*step=*/1, /*value_bytes=*/1 << 20);
    ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  }
  EXPECT_EQ(harness.FindMedian(KeyRange::All()), std::nullopt);
}

TEST(RecordStoreTest, FlushMergesBufferedWritesWithSortedOnes) {
  StoreHarness harness;
  RecordMap expected = harness.PutRecords(100, 120'000, /*step=*/2);
  ASSERT_EQ(harness.ScanRange().value(), expected);
  // These lie before, inside, between and after the leaves, and half of them overwrite a record.
  for (const auto& [key, value] : harness.PutRecords(0, 130'000, /*step=*/13, /*value_bytes=*/9)) {
    expected[key] = value;
  }
  harness.store().Erase(expected.extract(MakeNumberedKey(130)).key());
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_EQ(harness.ScanRange().value(), expected);
}

TEST(RecordStoreTest, StoreFlushesWhenHeavyWritesEnd) {
  for (const std::uint64_t record_count : {1000, 10000}) {
    StoreHarness harness;
    harness.PutRecords(0, record_count);
    harness.world().RunFor(seconds(3));
    EXPECT_EQ(harness.store().GetDiskBytes() > 0, record_count == 10000);
  }
}

TEST(RecordStoreTest, QuietStoreEncodesLeavesBeforeAnyScan) {
  StoreHarness harness;
  RecordMap expected;
  for (std::uint64_t begin = 0; begin < 6000; begin += 1000) {
    expected.merge(harness.PutRecords(begin, begin + 1000));
    harness.world().RunFor(seconds(1));
  }
  EXPECT_EQ(harness.ScanRange().value(), expected);
  EXPECT_EQ(harness.GetCounter("storage_blocking_reads_total"), 0);
}

TEST(RecordStoreTest, ScansReuseEncodedLeavesThatReceivedFewRecords) {
  StoreHarness harness;
  RecordMap expected = harness.PutRecords(0, 4000, /*step=*/2);
  const KeyRange all = KeyRange::All();
  const auto read_runs = [&] {
    return harness.ReadOnce(*harness.store().PinRange(all), all, {}).value().runs;
  };
  const std::vector<Slice> first_blocks = read_runs().at(0).blocks;
  expected.merge(harness.PutRecords(1, 4000, /*step=*/100));
  harness.store().Put(MakeNumberedKey(10), expected[MakeNumberedKey(10)] = "overwritten");
  harness.store().Erase(expected.extract(MakeNumberedKey(2000)).key());

  const std::vector<BlockRun> runs = read_runs();
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(runs[0].blocks.size(), 1);
  EXPECT_TRUE(std::equal(
      first_blocks.begin(), first_blocks.end(), runs[1].blocks.begin(), runs[1].blocks.end(),
      [](const Slice& left, const Slice& right) { return left.data() == right.data(); }));
  // Repeated scans eventually pay for encoding the newer records into their leaves.
  for (int round = 0; round < 300; ++round) ASSERT_TRUE(harness.ScanRange().value() == expected);
  EXPECT_EQ(read_runs().size(), 1);
}

TEST(RecordStoreTest, LookupsFindKeysWhileTheirTableIsFlushedAndItsMemoryReused) {
  StoreHarness harness;
  const RecordMap records = harness.PutRecords(0, 1000);
  const auto count_found = [&] {
    return std::count_if(records.begin(), records.end(), [&](const auto& record) {
      return harness.GetValue(record.first).value() == record.second;
    });
  };
  EXPECT_EQ(count_found(), records.size());
  harness.store().CreateCheckpoint([](const Result<Checkpoint>& /*checkpoint*/) {});
  EXPECT_EQ(count_found(), records.size());
  harness.world().RunFor(seconds(1));
  ASSERT_GT(harness.GetCounter("storage_flushed_bytes_total"), 0);
  harness.PutRecords(1000, 1001);
  EXPECT_EQ(count_found(), records.size());
}

TEST(RecordStoreTest, LargeReadIsBoundedAndProposesEqualStripes) {
  StoreHarness harness;
  const RecordMap records = harness.PutRecords(0, 50000);
  harness.SettleCompaction();
  const KeyRange all = KeyRange::All();
  ReadResult result = harness.ReadOnce(*harness.store().PinRange(all), all, {}).value();
  const double stripe_records = ClipRecords(records, result.covered).size();
  EXPECT_NEAR(stripe_records * kRecordBytes, ReadOptions().max_bytes, 200000);
  result.cut_keys.push_back(GetEndKey());
  std::string low = result.covered.high;
  for (const std::string& high : result.cut_keys) {
    EXPECT_NEAR(ClipRecords(records, {std::exchange(low, high), high}).size(), stripe_records,
                stripe_records / 4);
  }
}

TEST(RecordStoreTest, ReadAboveStripeBytesReturnsOneBlockAndCutKeys) {
  StoreHarness harness;
  const RecordMap records = harness.PutRecords(0, 9000);
  harness.SettleCompaction();
  const KeyRange all = KeyRange::All();
  for (const bool reverse : {false, true}) {
    const ReadOptions options{.reverse = reverse, .stripe_bytes = 2000 * kRecordBytes};
    const ReadResult result =
        harness.ReadOnce(*harness.store().PinRange(all), all, options).value();
    EXPECT_EQ(result.runs.at(0).blocks.size(), 1);
    EXPECT_NEAR(result.cut_keys.size(), 4, 1);
  }
}

TEST(RecordStoreTest, TinyResultIsCompressedOnlyForStorage) {
  StoreHarness harness;
  harness.PutRecords(0, 1000);
  harness.SettleCompaction();
  const KeyRange range = MakeNumberedRange(100, 120);
  for (const bool is_for_storage : {false, true}) {
    const ReadResult result =
        harness
            .ReadOnce(*harness.store().PinRange(range), range, {.is_for_storage = is_for_storage})
            .value();
    const BlockHeader header = ParseBlockHeader(result.runs.at(0).blocks.at(0).view()).value();
    EXPECT_EQ(header.entry_count, 20);
    EXPECT_EQ(header.codec != BlockCodec::kNone, is_for_storage);
  }
}

TEST(RecordStoreTest, SmallScanOfSeveralRunsAndAMemtableSendsFewBytes) {
  StoreHarness harness;
  RecordMap records;
  // Two flushed runs and the memtable interleave. Each record has 50 bytes of entropy.
  for (std::uint64_t first_number = 0; first_number < 3; ++first_number) {
    if (first_number > 0) {
      ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
    }
    for (std::uint64_t number = first_number; number < 3000; number += 3) {
      std::string& value = records[MakeNumberedKey(number)] = std::string(130, 'v');
      std::generate_n(std::back_inserter(value), 50, std::ref(harness.world().random()));
      harness.store().Put(MakeNumberedKey(number), value);
    }
  }
  for (std::uint64_t begin = 0; begin < 2900; begin += 170) {
    const KeyRange range = MakeNumberedRange(begin, begin + 100);
    for (const ReadOptions& options :
         {ReadOptions{.stripe_bytes = 1 << 20}, ReadOptions{.reverse = true, .limit = 100}}) {
      const ReadResult result =
          harness.ReadOnce(*harness.store().PinRange(range), range, options).value();
      EXPECT_LE(CountBlockBytes(result.runs), 10'000) << begin;
      const DecodedEntries decoded = DecodeRuns(result.runs, result.covered).value();
      ASSERT_EQ(decoded.entries.size(), 100);
      for (const Entry& entry : decoded.entries)
        EXPECT_EQ(entry.value, records.at(std::string(entry.key)));
    }
  }
}

TEST(RecordStoreTest, LimitedReadReturnsAtLeastTheLimitAndLittleMore) {
  StoreHarness harness;
  harness.PutRecords(0, 9000);
  harness.SettleCompaction();
  const KeyRange range = MakeNumberedRange(1234, 8765);
  for (const std::uint64_t limit : {1, 100, 2000}) {
    for (const bool reverse : {false, true}) {
      const ReadResult result =
          harness.ReadOnce(*harness.store().PinRange(range), range, {reverse, limit}).value();
      const std::size_t count = DecodeRuns(result.runs, result.covered).value().entries.size();
      EXPECT_GE(count, limit);
      EXPECT_LE(count, limit * 3 / 2);
    }
  }
}

TEST(RecordStoreTest, LimitedReadOfErasedRecordsGetsThemCompacted) {
  for (const bool reverse : {false, true}) {
    StoreHarness harness;
    harness.PutRecords(0, 14000);
    harness.SettleCompaction();
    for (int index = 0; index < 3000; ++index)
      harness.store().Erase(MakeNumberedKey(reverse ? 13999 - index : index));
    const auto count_records_of_one_read = [&] {
      const KeyRange range = KeyRange::All();
      const ReadResult result =
          harness.ReadOnce(*harness.store().PinRange(range), range, {reverse, 1}).value();
      return DecodeRuns(result.runs, result.covered).value().entries.size();
    };
    ASSERT_EQ(count_records_of_one_read(), 0);
    harness.world().RunFor(std::chrono::seconds(2));
    EXPECT_EQ(count_records_of_one_read(), 1);
  }
}

TEST(RecordStoreTest, ExistenceChecksOfNewKeysRarelyDecodeABlock) {
  StoreHarness harness({.cache_bytes = 1 << 20, .block_bytes = 1 << 10});
  harness.PutRecords(0, 40000, /*step=*/2);
  harness.SettleCompaction();
  for (std::uint64_t number = 1; number < 40000; number += 2) {
    ASSERT_EQ(harness.GetValue(MakeNumberedKey(number)).value(), std::nullopt);
  }
  EXPECT_LT(harness.GetCounter("storage_lookup_blocks_total"), 20000 * 0.02);
}

TEST(RecordStoreTest, LateRecordsDoNotRewriteTheBaseRun) {
  StoreHarness harness;
  RecordMap records = harness.PutRecords(0, 100000, /*step=*/2);
  harness.SettleCompaction();
  const double base_bytes = harness.store().GetDiskBytes();
  for (std::uint64_t round = 0; round < 20; ++round) {
    records.merge(harness.PutRecords(2 * round + 1, 100000, /*step=*/2000));
    harness.SettleCompaction();
  }
  EXPECT_GT(harness.GetCounter("storage_compacted_bytes_total"), 0);
  EXPECT_LT(harness.GetCounter("storage_compacted_bytes_total"), base_bytes / 5);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(RecordStoreTest, AppendedRunsAreJoinedWithoutRewriting) {
  StoreHarness harness;
  RecordMap records;
  for (std::uint64_t round = 0; round < 8; ++round) {
    records.merge(harness.PutRecords(round * 6000, (round + 1) * 6000));
    harness.SettleCompaction();
  }
  EXPECT_EQ(harness.GetCounter("storage_compacted_bytes_total"), 0);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(RecordStoreTest, ManyTinyPartitionsShareFewFiles) {
  StoreHarness harness;
  for (std::uint64_t number = 0; number < 40000; number += 2) {
    harness.store().AddBoundary(MakeNumberedKey(number));
  }
  const RecordMap records = harness.PutRecords(0, 40000);
  harness.SettleCompaction();
  ASSERT_TRUE(harness.Restart().ok());
  // A small store is compacted in steps, so one flush divides it into at most this many files.
  EXPECT_LE(harness.machine().disk().ListFiles(".seg").size(), 12);
  EXPECT_EQ(harness.store().EstimateBytes(MakeNumberedRange(100, 102)), 2 * kRecordBytes);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(RecordStoreTest, ManyTinyPartitionsOfALargeStoreShareOneFile) {
  StoreHarness harness;
  for (std::uint64_t number = 0; number <= 40000; number += 2) {
    harness.store().AddBoundary(MakeNumberedKey(number));
  }
  RecordMap records = harness.PutRecords(40000, 50000, /*step=*/1, /*value_bytes=*/1000);
  harness.SettleCompaction();
  ASSERT_GT(harness.store().GetDiskBytes(), 8 << 20);
  const std::size_t initial_file_count = harness.machine().disk().ListFiles(".seg").size();
  records.merge(harness.PutRecords(0, 40000));
  harness.SettleCompaction();
  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_EQ(harness.machine().disk().ListFiles(".seg").size(), initial_file_count + 1);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(RecordStoreTest, CompactionOfManyPartitionsReclaimsOverwritesAndEnds) {
  StoreHarness harness;
  for (std::uint64_t number = 0; number < 12000; ++number) {
    harness.store().AddBoundary(MakeNumberedKey(number));
  }
  harness.PutRecords(0, 12000, /*step=*/1, /*value_bytes=*/1);
  harness.SettleCompaction();
  const double initial_bytes = harness.store().GetDiskBytes();
  const RecordMap records = harness.PutRecords(0, 12000, /*step=*/1, /*value_bytes=*/1);
  harness.SettleCompaction();
  const std::uint64_t job_count = harness.world().GetProbeCount("storage.compaction_started");
  harness.SettleCompaction();
  EXPECT_EQ(harness.world().GetProbeCount("storage.compaction_started"), job_count);
  EXPECT_LT(harness.store().GetDiskBytes(), initial_bytes * 1.01);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(RecordStoreTest, CompactionOfAHighlyCompressibleSmallStoreEnds) {
  StoreHarness harness;
  for (std::uint64_t number = 0; number < 40000; number += 150) {
    harness.store().AddBoundary(MakeNumberedKey(number));
  }
  for (std::uint64_t first_number = 0; first_number < 2; ++first_number) {
    for (std::uint64_t number = first_number; number < 40000; number += 2) {
      harness.store().Put(MakeNumberedKey(number), std::string(200, 'v'));
    }
    ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  }
  for (int round = 0; round < 4; ++round) harness.SettleCompaction();
  const std::uint64_t job_count = harness.world().GetProbeCount("storage.compaction_started");
  harness.SettleCompaction();
  EXPECT_EQ(harness.world().GetProbeCount("storage.compaction_started"), job_count);
}

TEST(RecordStoreTest, CompactionDoesNotDoubleASmallStore) {
  StoreHarness harness;
  for (std::uint64_t number = 0; number < 12000; number += 100) {
    harness.store().AddBoundary(MakeNumberedKey(number));
  }
  RecordMap records = harness.PutRecords(0, 12000, /*step=*/2, /*value_bytes=*/200);
  harness.SettleCompaction();
  records.merge(harness.PutRecords(1, 12000, /*step=*/2, /*value_bytes=*/200));
  ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
  const std::uint64_t flushed_bytes = harness.store().GetDiskBytes();
  std::uint64_t peak_bytes = 0;
  for (int tick = 0; tick < 1200; ++tick) {
    harness.world().RunFor(std::chrono::milliseconds(50));
    peak_bytes = std::max(peak_bytes, harness.store().GetDiskBytes());
    if (harness.store().GetObsoleteBytes() == 0) continue;
    ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
    harness.store().DeleteUnreferencedFiles();
  }
  EXPECT_GT(harness.GetCounter("storage_compacted_bytes_total"), flushed_bytes * 0.9);
  EXPECT_LT(peak_bytes, flushed_bytes * 1.4);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(RecordStoreTest, ErasingOrShrinkingAFewLargeValuesFreesTheirDiskSpace) {
  for (const bool overwrites : {false, true}) {
    StoreHarness harness;
    RecordMap records = harness.PutRecords(0, 6000);
    const RecordMap large_records = harness.PutRecords(0, 6000, /*step=*/200, 100'000);
    harness.SettleCompaction();
    ASSERT_GT(harness.store().GetDiskBytes(), 3'500'000);
    for (const auto& [key, value] : large_records) {
      overwrites ? harness.store().Put(key, records[key] = "archived") : harness.store().Erase(key);
      if (!overwrites) records.erase(key);
    }
    // Nothing about the garbage is saved, so a new process must find it.
    ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
    ASSERT_TRUE(harness.Restart().ok());
    harness.SettleCompaction();
    EXPECT_LT(harness.store().GetDiskBytes(), 800'000);
    EXPECT_EQ(harness.ScanRange().value(), records);
  }
}

TEST(RecordStoreTest, ErasedLargeValuesAreFreedWhileTheStoreStaysBusy) {
  StoreHarness harness;
  harness.store().AddBoundary(MakeNumberedKey(6000));
  harness.PutRecords(0, 6000);
  const RecordMap large_records = harness.PutRecords(0, 6000, /*step=*/200, 100'000);
  harness.SettleCompaction();
  for (const auto& [key, value] : large_records) harness.store().Erase(key);
  for (std::uint64_t number = 6000; number < 6030; ++number) {
    harness.PutRecords(number, number + 1);
    ASSERT_TRUE(harness.CreateAndCommitCheckpoint().ok());
    harness.world().RunFor(std::chrono::seconds(3));
  }
  EXPECT_LT(harness.store().GetDiskBytes(), 800'000);
}

TEST(RecordStoreTest, LittleGarbageIsMeasuredOnceAndRemovedOnlyUnderDiskPressure) {
  StoreHarness harness;
  harness.store().AddBoundary(MakeNumberedKey(3000));
  RecordMap records = harness.PutRecords(0, 15000, /*step=*/1, 1000);
  harness.SettleCompaction();
  for (std::uint64_t number = 0; number < 3000; number += 10) {
    harness.store().Erase(MakeNumberedKey(number));
    records.erase(MakeNumberedKey(number));
  }
  harness.SettleCompaction();
  const std::uint64_t initial_bytes = harness.store().GetDiskBytes();
  const std::uint64_t job_count = harness.world().GetProbeCount("storage.garbage_measured");
  harness.SettleCompaction();
  EXPECT_EQ(harness.store().GetDiskBytes(), initial_bytes);
  EXPECT_EQ(harness.world().GetProbeCount("storage.garbage_measured"), job_count);

  SimulatedDisk& disk = harness.machine().disk();
  disk.SetCapacity(disk.GetUsedBytes() * 13 / 10);
  harness.SettleCompaction();
  EXPECT_LT(harness.store().GetDiskBytes(), initial_bytes - 280'000);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

TEST(RecordStoreTest, ErasingAFewLargeValuesByTimeFreesTheirDiskSpace) {
  StoreHarness harness;
  const auto get_time = [](int index) { return Timestamp(std::chrono::seconds(index)); };
  for (int index = 0; index < 2000; ++index) {
    std::string value(index < 20 ? 100'000 : 100, '\0');
    std::generate(value.begin(), value.end(), std::ref(harness.world().random()));
    harness.store().Put(EncodeKey("R1", get_time(index), "P").value(), value);
  }
  harness.SettleCompaction();
  harness.store().EraseOlderRecords({KeyRange::All()}, get_time(20));
  harness.SettleCompaction();
  EXPECT_LT(harness.store().GetDiskBytes(), 400'000);
  EXPECT_EQ(harness.ScanRange().value().size(), 1980);
}

TEST(RecordStoreTest, RangeErasureFreesDiskOnceNoSnapshotNeedsIt) {
  StoreHarness harness;
  const RecordMap records = harness.PutRecords(0, 10000);
  harness.SettleCompaction();
  const std::uint64_t initial_bytes = harness.store().GetDiskBytes();
  auto snapshot = harness.store().PinRange(KeyRange::All());
  harness.store().EraseRange(MakeNumberedRange(500, 9500));
  harness.SettleCompaction();
  EXPECT_EQ(harness.store().GetObsoleteBytes(), initial_bytes);
  EXPECT_EQ(harness.ScanSnapshot(*snapshot, KeyRange::All()).value(), records);

  snapshot.reset();
  harness.world().RunFor(seconds(2));
  EXPECT_EQ(harness.store().GetObsoleteBytes(), 0);
  EXPECT_LT(harness.machine().disk().GetUsedBytes(), initial_bytes / 8);
}

TEST(RecordStoreTest, ExpiryFreesDiskAndMemoryWithoutFurtherWrites) {
  StoreHarness harness;
  const auto start = std::chrono::time_point_cast<seconds>(harness.machine().GetWallTime());
  for (const char* route : {"R1", "R2", "R3"}) {
    harness.SettleCompaction();
    for (int second = 0; second < 1000; ++second) {
      harness.store().Put(*EncodeKey(route, start + seconds(second), "id"), "value");
    }
  }
  const std::uint64_t initial_bytes = harness.store().EstimateBytes(KeyRange::All());
  harness.store().SetExpiryCutoff(start + seconds(900));
  EXPECT_EQ(harness.ScanRange().value().size(), 300);
  harness.world().RunFor(seconds(15));
  EXPECT_EQ(harness.store().EstimateBytes(KeyRange::All()), initial_bytes / 10);

  const std::uint64_t compaction_count =
      harness.world().GetProbeCount("storage.compaction_started");
  harness.store().SetExpiryCutoff(start + seconds(1000));
  harness.SettleCompaction();
  EXPECT_EQ(harness.world().GetProbeCount("storage.compaction_started"), compaction_count);
  EXPECT_EQ(harness.store().GetDiskBytes(), 0);
}

}  // namespace
}  // namespace rpstore
