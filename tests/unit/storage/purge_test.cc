// Purges stores with random histories, and searches their files for the values that must be gone.

#include <gtest/gtest.h>

#include "format/block_builder.h"
#include "simulated_runtime/file_contents.h"
#include "unit/storage/store_harness.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kKeyCount = 600;
// The values are random bytes, which every codec stores as they are.
constexpr std::size_t kValueBytes = 64;

// Polls `purge`, with a checkpoint whenever it awaits one, until its state is final.
Result<PurgeState> FinishPurge(
    StoreHarness& harness, RangePurge& purge, const std::function<void()>& between_polls = [] {}) {
  Result<PurgeState> state = PurgeState::kRunning;
  for (int poll = 0; poll < 1000; ++poll) {
    state = purge.PollState();
    if (state == PurgeState::kAwaitsDeletion) {
      EXPECT_TRUE(harness.CreateAndCommitCheckpoint().ok());
    } else if (state != PurgeState::kRunning) {
      break;
    }
    between_polls();
    harness.world().RunFor(std::chrono::milliseconds(50));
  }
  return state;
}

class PurgeRun {
 public:
  explicit PurgeRun(std::uint64_t seed)
      : random_(seed),
        harness_({.memtable_bytes = std::uint64_t{4096} << random_() % 8,
                  .cache_bytes = random_() % 2 << 20,
                  .block_bytes = std::uint64_t{256} << random_() % 6},
                 seed) {}

  // Returns how many of the purged values were in a file before.
  std::size_t Run() {
    for (int step = 0; step < 60; ++step) ChangeStore();
    const KeyRange range = DrawRange();
    std::vector<std::string> purged_values;
    for (const auto& [key, value] : written_records_) {
      const auto current = records_.find(key);
      if (range.Contains(key) && (current == records_.end() || current->second != value)) {
        purged_values.push_back(value);
      }
    }
    const std::size_t stored_count = CountStoredValues(purged_values);
    int change_count = 0;
    const auto state = FinishPurge(harness_, *harness_.store().StartPurge(range), [&] {
      if (++change_count < 20) ChangeStore();
    });
    EXPECT_EQ(state.value(), PurgeState::kFinished);
    EXPECT_EQ(CountStoredValues(purged_values), 0);
    EXPECT_EQ(harness_.ScanRange().value(), records_);
    return stored_count;
  }

 private:
  std::string DrawKey() { return MakeNumberedKey(random_() % kKeyCount); }
  KeyRange DrawRange() {
    const std::uint64_t begin = random_() % kKeyCount;
    return {MakeNumberedKey(begin), MakeNumberedKey(begin + 1 + random_() % 200)};
  }

  void ChangeStore() {
    RecordStore& store = harness_.store();
    const KeyRegion region{DrawRange(), SlotMask(random_())};
    const std::uint64_t begin = random_() % kKeyCount;
    switch (random_() % 12) {
      case 0:
        store.EraseRange(region.range);
        std::erase_if(records_,
                      [&](const auto& entry) { return region.range.Contains(entry.first); });
        return;
      case 1:
        store.EraseSlots(region);
        std::erase_if(records_, [&](const auto& entry) { return region.Contains(entry.first); });
        return;
      case 2:
        store.Erase(region.range.low);
        records_.erase(region.range.low);
        return;
      case 3:
        return store.AddBoundary(boundaries_.emplace_back(DrawKey()));
      case 4:
        return store.RemoveBoundary(boundaries_[random_() % boundaries_.size()]);
      case 5:
      case 6:
        EXPECT_TRUE(harness_.CreateAndCommitCheckpoint().ok());
        return;
      case 7:
        return harness_.world().RunFor(std::chrono::milliseconds(random_() % 2000));
      default:
        for (const auto& [key, value] :
             harness_.PutRecords(begin, begin + random_() % 200, 1 + random_() % 3, kValueBytes)) {
          written_records_.emplace_back(key, records_[key] = value);
        }
    }
  }

  std::size_t CountStoredValues(const std::vector<std::string>& values) {
    const std::string bytes = ReadAllFiles(harness_.machine());
    return std::ranges::count_if(
        values, [&](const std::string& value) { return bytes.find(value) != std::string::npos; });
  }

  std::mt19937_64 random_;
  StoreHarness harness_;
  RecordMap records_;
  std::vector<std::pair<std::string, std::string>> written_records_;
  std::vector<std::string> boundaries_ = {"x"};
};

TEST(PurgeTest, LeavesNoErasedOrOverwrittenValueInAnyFile) {
  std::size_t stored_count = 0;
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    stored_count += PurgeRun(seed).Run();
  }
  EXPECT_GT(stored_count, 1000);
}

TEST(PurgeTest, KeepsTheFilesOfOtherRanges) {
  StoreHarness harness;
  harness.store().AddBoundary(MakeNumberedKey(5000));
  harness.PutRecords(0, 5000);
  harness.SettleCompaction();
  const std::vector<std::string> paths = harness.machine().disk().ListFiles(".seg");
  const auto purge = harness.store().StartPurge({MakeNumberedKey(5000), GetEndKey()});
  EXPECT_EQ(FinishPurge(harness, *purge).value(), PurgeState::kFinished);
  EXPECT_EQ(harness.machine().disk().ListFiles(".seg"), paths);
}

TEST(PurgeTest, WaitsForAPinnedRangeAndEndsWithTheStore) {
  StoreHarness harness;
  harness.PutRecords(0, 100);
  harness.SettleCompaction();
  auto snapshot = harness.store().PinRange(KeyRange::All());
  const auto purge = harness.store().StartPurge(KeyRange::All());
  EXPECT_EQ(FinishPurge(harness, *purge).value(), PurgeState::kAwaitsDeletion);
  snapshot.reset();
  EXPECT_EQ(FinishPurge(harness, *purge).value(), PurgeState::kFinished);
  ASSERT_TRUE(harness.Restart().ok());
  EXPECT_EQ(purge->PollState().value(), PurgeState::kOutdated);
}

TEST(PurgeTest, IsOutdatedByAReceivedBlockWithAClippedKeyOfItsRange) {
  StoreHarness harness;
  const auto purge = harness.store().StartPurge({"m", "n"});
  const std::vector<Entry> entries = {{"a", "current"}, {"m1", "erased"}};
  const KeyRange clip{"a", "b"};
  ASSERT_TRUE(harness.store().AddRuns(clip, {{clip, EncodeBlocks({entries.data(), 1})}}).ok());
  EXPECT_EQ(FinishPurge(harness, *purge).value(), PurgeState::kFinished);
  harness.store().EraseRange(clip);
  ASSERT_TRUE(harness.store().AddRuns(clip, {{clip, EncodeBlocks(entries)}}).ok());
  EXPECT_EQ(purge->PollState().value(), PurgeState::kOutdated);
}

TEST(PurgeTest, FailsOnAFullDisk) {
  StoreHarness harness;
  const RecordMap records = harness.PutRecords(0, 100);
  harness.SettleCompaction();
  harness.machine().disk().SetFull(true);
  EXPECT_EQ(FinishPurge(harness, *harness.store().StartPurge(KeyRange::All())).error().code(),
            StatusCode::kDiskFull);
  EXPECT_EQ(harness.ScanRange().value(), records);
}

}  // namespace
}  // namespace rpstore
