// Applies random operations and faults to a store and to a std::map, and compares the two.

#include <deque>

#include <gtest/gtest.h>

#include "format/commit_time_column.h"
#include "unit/storage/store_harness.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;

constexpr int kSeedsPerTest = 25;
constexpr int kStepsPerSeed = 500;
constexpr std::uint64_t kRouteCount = 3;

class ModelRun {
 public:
  ModelRun(std::uint64_t seed, bool filters_times)
      : filters_times_(filters_times),
        random_(seed),
        commit_random_(~seed),
        time_count_(4 << DrawBelow(8)),
        harness_(DrawOptions(), seed) {
    harness_.machine().disk().SetLatency(milliseconds(0), milliseconds(1 + DrawBelow(20)));
  }

  void RunSteps(bool puts_blocks) {
    using Step = void (ModelRun::*)();
    const std::vector<Step> steps = {
        &ModelRun::WriteKeys,      &ModelRun::AdvanceTime,      &ModelRun::CheckKey,
        &ModelRun::CheckSnapshot,  &ModelRun::CheckMedian,      &ModelRun::AddBoundary,
        &ModelRun::RemoveBoundary, &ModelRun::StartCheckpoint,  &ModelRun::EraseRange,
        &ModelRun::ReplaceRegion,  &ModelRun::ChangeExpiry,     &ModelRun::InjectDiskFault,
        &ModelRun::LosePower,      &ModelRun::EraseOlderRecords};
    std::discrete_distribution<std::size_t> weights{60, 40, 20, 20, 4, 8, 6, 8, 3, 4, 2, 3, 1, 2};
    for (int step = 0; step < kStepsPerSeed && !testing::Test::HasFailure(); ++step) {
      (this->*steps[weights(random_)])();
      if (puts_blocks && DrawBelow(4) == 0) PutBlocks();
    }
    harness_.machine().disk().SetFull(false);
    // An injected sync failure may still be pending.
    if (!harness_.CreateAndCommitCheckpoint().ok()) harness_.SettleCompaction();
    durable_model_ = model_;
    RecoverAndCompare();
  }

  const SimulatedWorld::ProbeCounts& probe_counts() { return harness_.world().probe_counts(); }

 private:
  struct Model {
    RecordMap records;
    CommitTimeMap commit_times;  // Of the latest write of each key, even if it is erased.
    Timestamp cutoff = Timestamp::min();
  };
  struct PinnedRange {
    KeyRange range;
    std::shared_ptr<RangeSnapshot> snapshot;
    RecordMap expected;
    CommitTimeMap commit_times;
  };

  std::uint64_t DrawBelow(std::uint64_t bound) { return random_() % bound; }
  StorageOptions DrawOptions() {
    return {.memtable_bytes = std::uint64_t{512} << DrawBelow(11),
            .cache_bytes = DrawBelow(2) << DrawBelow(22),
            .block_bytes = std::uint64_t{64} << DrawBelow(8),
            .scrub_interval = std::chrono::seconds(5),
            .max_open_files = std::size_t{1} << DrawBelow(8)};
  }
  // Draws codec keys, and keys between them that never expire.
  std::string DrawKey() {
    const Timestamp time(std::chrono::seconds(DrawBelow(time_count_)));
    std::string key = *EncodeKey(fmt::format("R{}", DrawBelow(kRouteCount)), time, "id");
    if (DrawBelow(16) == 0) key.resize(key.find('.'));
    if (DrawBelow(16) == 0) key.push_back('\0');
    return key;
  }
  std::string DrawValue() {
    if (DrawBelow(10) == 0) return "";
    const std::size_t padding = DrawBelow(DrawBelow(200) == 0 ? 50000 : 8);
    return fmt::format("value={},padding={}", random_(), std::string(padding, 'x'));
  }
  KeyRange DrawRange() {
    KeyRange range{DrawBelow(8) == 0 ? "" : DrawKey(), DrawBelow(8) == 0 ? GetEndKey() : DrawKey()};
    if (range.low > range.high) std::swap(range.low, range.high);
    return range.empty() ? KeyRange::ForKey(range.low) : range;
  }
  SlotMask DrawSlots() { return DrawBelow(2) == 0 ? SlotMask::All() : SlotMask(random_()); }

  // Mostly the latest time or a later one, as in a group, and sometimes any, as in a handoff.
  CommitTime DrawCommitTime() {
    switch (commit_random_() % 32) {
      case 0:
        return 0;
      case 1:
        return commit_random_() % (latest_commit_time_ + 1);
      default:
        return latest_commit_time_ += commit_random_() % 2 << commit_random_() % 30;
    }
  }

  RecordStore& store() { return harness_.store(); }
  bool IsExpired(const std::string& key) const {
    const auto decoded = DecodeKey(key);
    return decoded && decoded->time < model_.cutoff;
  }
  void WriteModel(const std::string& key, const std::optional<std::string>& value,
                  CommitTime commit_time) {
    model_.commit_times[key] = commit_time;
    model_.records.erase(key);
    if (value && !IsExpired(key)) model_.records[key] = *value;
  }
  void EraseModelRange(const KeyRange& range) {
    RecordMap& records = model_.records;
    records.erase(records.lower_bound(range.low), records.lower_bound(range.high));
  }

  void WriteKeys() {
    for (std::uint64_t count = 1 << DrawBelow(8); count > 0; --count) {
      const std::string key = DrawKey();
      const auto value = DrawBelow(8) == 0 ? std::nullopt : std::optional(DrawValue());
      if (commit_random_() % 8 == 0) store().SetCommitTime(DrawCommitTime());
      value ? store().Put(key, *value) : store().Erase(key);
      WriteModel(key, value, store().GetCommitTime());
    }
  }
  void AdvanceTime() {
    harness_.world().RunFor(milliseconds(DrawBelow(DrawBelow(30) == 0 ? 20000 : 10)));
  }
  void AddBoundary() {
    const std::string& key = boundaries_.emplace_back(DrawKey());
    store().AddBoundary(key);
    // The total is maintained incrementally, and the parts are not.
    EXPECT_EQ(store().EstimateBytes(KeyRange::All()),
              store().EstimateBytes({"", key}) + store().EstimateBytes({key, GetEndKey()}));
  }
  void RemoveBoundary() {
    if (!boundaries_.empty()) store().RemoveBoundary(boundaries_[DrawBelow(boundaries_.size())]);
  }
  void EraseRange() {
    const KeyRange range = DrawRange();
    store().EraseRange(range);
    EraseModelRange(range);
    EXPECT_EQ(store().EstimateBytes(range), 0);
  }
  void ReplaceRegion() {
    const KeyRegion region{DrawRange(), DrawSlots()};
    const KeyRange& range = region.range;
    region.slots.IsAll() ? store().EraseRange(range) : store().EraseSlots(region);
    std::erase_if(model_.records,
                  [&](const auto& record) { return region.Contains(record.first); });
    std::vector<BlockRun> runs(DrawBelow(4));
    for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
      run->clip = DrawRange();
      RecordMap records;
      for (std::uint64_t count = DrawBelow(100); count > 0; --count) {
        if (const std::string key = DrawKey(); region.slots.Contains(key)) {
          records[key] = DrawValue();
        }
      }
      std::vector<Entry> entries;
      const bool has_commit_times = commit_random_() % 2 == 0;
      for (const auto& [key, value] : records) {
        const CommitTime time = has_commit_times ? DrawCommitTime() + 1 : store().GetCommitTime();
        entries.push_back({key, value, /*tombstone=*/value.empty(), time});
        if (!range.Contains(key) || !run->clip.Contains(key)) continue;
        WriteModel(key, value.empty() ? std::nullopt : std::optional(value), time);
      }
      *run = EncodeRunWithTimes(run->clip, entries, {.block_bytes = 500});
      if (!has_commit_times) run->commit_time_columns.clear();
    }
    EXPECT_TRUE(store().AddRuns(range, runs).ok());
  }
  // Writes adjacent keys in several calls, mostly into a gap, as a bulk load does.
  void PutBlocks() {
    const std::string prefix = DrawKey() + std::to_string(DrawBelow(1000));
    for (std::uint64_t call_count = 1 + DrawBelow(4); call_count > 0; --call_count) {
      RecordMap records;
      const std::string call_prefix = prefix + std::to_string(DrawBelow(10));
      for (std::uint64_t count = 1 + DrawBelow(12); count > 0; --count) {
        records[DrawBelow(50) == 0 ? DrawKey() : call_prefix + std::to_string(DrawBelow(100))] =
            DrawValue();
      }
      const KeyRange bounds{records.begin()->first, records.rbegin()->first + '\0'};
      const KeyRange clip = DrawBelow(8) == 0 ? bounds.Intersect(DrawRange()) : bounds;
      if (store().IsRangeEmpty(bounds)) {
        harness_.machine().runtime().HitProbe("test.range_was_empty");
        EXPECT_EQ(ClipRecords(model_.records, bounds), RecordMap());
      }
      store().SetCommitTime(DrawCommitTime());
      std::vector<Entry> entries;
      for (const auto& [key, value] : records) {
        entries.push_back({key, value});
        if (clip.Contains(key)) WriteModel(key, value, store().GetCommitTime());
      }
      EXPECT_TRUE(store().PutBlocks({clip, EncodeBlocks(entries, {.block_bytes = 200})}).ok());
    }
  }
  void ChangeExpiry() {
    const Timestamp cutoff(std::chrono::seconds(DrawBelow(time_count_ * 3 / 4)));
    store().SetExpiryCutoff(cutoff);
    model_.cutoff = cutoff;
    std::erase_if(model_.records, [this](const auto& record) { return IsExpired(record.first); });
  }
  void EraseOlderRecords() {
    const KeyRegion region{DrawRange(),
                           DrawBelow(2) == 0 ? SlotMask::All() : SlotMask(DrawBelow(UINT64_MAX))};
    const Timestamp time(std::chrono::seconds(DrawBelow(time_count_)));
    const auto is_older = [time](const auto& record) {
      const auto decoded = DecodeKey(record.first);
      return decoded && decoded->time < time;
    };
    std::optional<Result<std::uint64_t>> estimate;
    store().EstimateOlderRecords(time, TimePoint::max(),
                                 [&](Result<std::uint64_t> count) { estimate = count; });
    ASSERT_TRUE(harness_.world().RunUntil([&] { return estimate.has_value(); }));
    EXPECT_EQ(estimate->value(),
              std::count_if(model_.records.begin(), model_.records.end(), is_older));
    store().EraseOlderRecords(region, time);
    std::erase_if(model_.records, [&](const auto& record) {
      return region.Contains(record.first) && is_older(record);
    });
  }
  void StartCheckpoint() {
    if (std::exchange(checkpoint_running_, true)) return;
    store().CreateCheckpoint([this, model = model_](Result<Checkpoint> checkpoint) {
      checkpoint_running_ = false;
      if (!checkpoint) return;
      harness_.CommitCheckpoint(std::move(*checkpoint));
      durable_model_ = model;
    });
  }
  void InjectDiskFault() {
    harness_.machine().disk().SetFull(DrawBelow(5) == 0);
    if (DrawBelow(3) == 0) harness_.machine().disk().FailNextSync();
  }
  void LosePower() {
    StartCheckpoint();
    harness_.machine().CutPowerAtFileOperation(DrawBelow(10));
    harness_.world().RunFor(milliseconds(DrawBelow(1500)));
    harness_.machine().CutPowerAtFileOperation(0);
    RecoverAndCompare();
  }
  void RecoverAndCompare() {
    ASSERT_EQ(harness_.Restart().ToString(), "ok");
    pinned_.clear();
    checkpoint_running_ = false;
    model_ = durable_model_;
    store().SetExpiryCutoff(model_.cutoff);
    CheckKey();
    EXPECT_EQ(harness_.ScanRange().value(), model_.records);
    const KeyRange all = KeyRange::All();
    CheckCommitTimes({all, store().PinRange(all), model_.records, model_.commit_times}, {});
    EXPECT_EQ(harness_.corruption_count(), 0);
  }

  void CheckKey() {
    const std::string key = DrawKey();
    const auto record = model_.records.find(key);
    EXPECT_EQ(harness_.GetValue(key).value(),
              record == model_.records.end() ? std::nullopt : std::optional(record->second));
    const KeyRange range = KeyRange::ForKey(key);
    EXPECT_EQ(harness_.ScanRange(range).value(), ClipRecords(model_.records, range));
  }
  // Reads either a new snapshot or one that has outlived many changes.
  void CheckSnapshot() {
    const KeyRange range = DrawRange();
    const SlotMask slots = DrawSlots();
    pinned_.push_back({range, store().PinRegion(range, slots), ClipRecords(model_.records, range),
                       model_.commit_times});
    std::erase_if(pinned_.back().expected,
                  [&](const auto& record) { return !slots.Contains(record.first); });
    if (pinned_.size() > 3) pinned_.pop_front();
    const PinnedRange& pinned = pinned_[DrawBelow(pinned_.size())];
    const ReadOptions options{.reverse = DrawBelow(2) == 0,
                              .limit = DrawBelow(2) * DrawBelow(300),
                              .max_bytes = std::uint64_t{256} << DrawBelow(12)};
    EXPECT_EQ(harness_.ScanSnapshot(*pinned.snapshot, pinned.range, options).value(),
              pinned.expected);
    CheckCommitTimes(pinned, options);
    if (filters_times_) CheckTimeFilter(pinned, options);
  }
  // The result is unspecified for the keys that the filter does not match.
  void CheckTimeFilter(const PinnedRange& pinned, ReadOptions options) {
    const Timestamp since(std::chrono::seconds(DrawBelow(time_count_)));
    const Timestamp until = since + std::chrono::seconds(DrawBelow(2 << DrawBelow(9)));
    options.time_filter = {since, until};
    options.stripe_bytes = DrawBelow(2) * options.max_bytes;
    if (DrawBelow(3) == 0) options.changed_after = DrawBelow(latest_commit_time_ + 1);
    const auto is_unmatched = [&](const auto& record) {
      const auto decoded = DecodeKey(record.first);
      return !decoded || decoded->time < since || decoded->time >= until;
    };
    RecordMap records = harness_.ScanSnapshot(*pinned.snapshot, pinned.range, options).value();
    std::erase_if(records, is_unmatched);
    RecordMap expected = pinned.expected;
    std::erase_if(expected, [&](const auto& record) {
      return is_unmatched(record) || pinned.commit_times.at(record.first) <= options.changed_after;
    });
    EXPECT_EQ(records, expected);
  }
  // Reads the times of all records, and then the records that changed after one of those times.
  void CheckCommitTimes(const PinnedRange& pinned, ReadOptions options) {
    options.includes_commit_times = true;
    CommitTimeMap commit_times;
    EXPECT_EQ(harness_.ScanSnapshot(*pinned.snapshot, pinned.range, options, &commit_times).value(),
              pinned.expected);
    std::vector<CommitTime> cursors = {0, latest_commit_time_};
    for (const auto& [key, time] : commit_times) {
      EXPECT_EQ(time, pinned.commit_times.at(key)) << key;
      cursors.push_back(time);
    }
    options.includes_commit_times = commit_random_() % 2 == 0;
    options.stripe_bytes = commit_random_() % 2 * options.max_bytes;
    options.changed_after = cursors[commit_random_() % cursors.size()];
    RecordMap changed_records = pinned.expected;
    std::erase_if(changed_records, [&](const auto& record) {
      return pinned.commit_times.at(record.first) <= *options.changed_after;
    });
    EXPECT_EQ(harness_.ScanSnapshot(*pinned.snapshot, pinned.range, options).value(),
              changed_records);
  }
  void CheckMedian() {
    const KeyRange range = DrawRange();
    const std::optional<std::string> median = harness_.FindMedian(range);
    EXPECT_TRUE(median ? range.low < *median && *median < range.high
                       : ClipRecords(model_.records, range).size() < 2);
  }

  const bool filters_times_;
  std::mt19937_64 random_;
  std::mt19937_64 commit_random_;  // Separate, so that commit times do not alter the steps.
  CommitTime latest_commit_time_ = 0;
  const std::uint64_t time_count_;
  StoreHarness harness_;
  Model model_;
  Model durable_model_;
  std::vector<std::string> boundaries_;
  std::deque<PinnedRange> pinned_;
  bool checkpoint_running_ = false;
};

class StoreModelTest : public testing::TestWithParam<int> {};

SimulatedWorld::ProbeCounts RunSeeds(int first_seed, int seed_count, bool puts_blocks,
                                     bool filters_times = false) {
  SimulatedWorld::ProbeCounts probe_counts;
  for (int seed = first_seed; seed < first_seed + seed_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ModelRun run(seed, filters_times);
    run.RunSteps(puts_blocks);
    for (const auto& [name, count] : run.probe_counts()) probe_counts[name] += count;
  }
  return probe_counts;
}

TEST_P(StoreModelTest, MatchesModelWithPutBlocks) {
  constexpr int kSeedCount = 3;
  SimulatedWorld::ProbeCounts probe_counts =
      RunSeeds(GetParam() * kSeedCount, kSeedCount, /*puts_blocks=*/true);
  EXPECT_GT(probe_counts["test.range_was_empty"], 0);
  EXPECT_GT(probe_counts["storage.blocks_put_above_entries"], 0);
}

TEST_P(StoreModelTest, MatchesModelWithTimeFilters) {
  constexpr int kSeedCount = 3;
  RunSeeds(GetParam() * kSeedCount, kSeedCount, /*puts_blocks=*/true, /*filters_times=*/true);
}

TEST_P(StoreModelTest, MatchesModelThroughFaults) {
  SimulatedWorld::ProbeCounts probe_counts =
      RunSeeds(GetParam() * kSeedsPerTest, kSeedsPerTest, /*puts_blocks=*/false);
  for (const char* probe :
       {"storage.flush_failed", "storage.compaction_finished", "storage.compaction_failed",
        "storage.erased_during_compaction", "storage.segments_deleted", "storage.scrub_passed"}) {
    EXPECT_GT(probe_counts[probe], 0) << probe;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreModelTest, testing::Range(0, 8));

}  // namespace
}  // namespace rpstore
