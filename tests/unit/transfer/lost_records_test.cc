// What a backup chain keeps after losses and erasures. A model of a cluster has real removal lists,
// and passes them through the code of replies, windows, runs and restores.

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <random>

#include "bucket/state/removal_list.h"
#include "client/changes/window_state.h"
#include "routing/wire_conversion.h"
#include "server/requests/window_piece.h"
#include "support/memory_object_store.h"
#include "transfer/chain/chain_backup.h"
#include "transfer/chain/point_restore.h"
#include "transfer/chain/run_reader.h"

namespace rpstore::chain {
namespace {

constexpr int kLossModelKeyCount = 100;
constexpr SlotMask kFirstSiblingSlots(0x00ff00ff00ff00ff);

// How often the runs have met each case, for a record that the cluster lacked.
struct CaseCounts {
  int erased_count = 0;
  int erased_after_loss_count = 0;  // An earlier point had kept it as lost.
  int kept_in_hull_count = 0;       // Nobody has erased it, but a hull encloses it.
  int undecidable_count = 0;        // It was erased, and is kept.
};

class LossModel {
 public:
  // Long keys fill the lists early.
  LossModel(std::uint64_t seed, std::size_t key_bytes, CaseCounts& counts)
      : random_(seed), key_bytes_(key_bytes), counts_(counts) {
    for (int index = 0; index < kLossModelKeyCount; ++index) live_[MakeKey(index)] = {"first"};
  }

  void ChangeCluster() {
    const int kind = Draw(100);
    const int index = Draw(kLossModelKeyCount);
    const std::string key = MakeKey(index);
    if (kind < 55) {
      live_[key] = {fmt::format("v{}", random_()), clock_};
    } else if (kind < 88) {
      EraseRegion(KeyRegion::ForKey(key));
    } else if (kind < 91) {
      EraseRegion({{key, MakeKey(index + 1 + Draw(8))}});
    } else if (kind < 93) {
      LoseBucket(key);
    } else if (kind < 95) {
      SplitBuckets(key);
    } else if (kind < 97) {
      SpreadOrGather(key);
    } else {
      ++clock_;  // By another window.
    }
  }

  void BackUpAndCheck() {
    const RunSource source{
        7,
        [this](const auto& options, const auto& consume) { return ReadWindow(options, consume); },
        [this] { return Timestamp(std::chrono::seconds(clock_)); }};
    ASSERT_TRUE(AddRun(store_, source, {{}, /*is_incremental=*/true, 1 + random_() % 5000}));
    const Catalog catalog = Catalog::List(store_).value();
    const Point point = catalog.FindPoint({}).value();
    const Lineage lineage = catalog.ReadLineage(point.runs.at(0)).value();
    std::map<std::string, Copy> copies;
    std::vector<std::string> lost_keys;
    LineageReader reader(store_, lineage, KeyRange::All());
    while (const Entry* entry = reader.ReadRecord().value()) {
      copies[std::string(entry->key)] = {std::string(entry->value), reader.is_record_lost(), step_};
      if (reader.is_record_lost()) lost_keys.emplace_back(entry->key);
    }
    for (int index = 0; index < kLossModelKeyCount; ++index) {
      const auto copy = copies.find(MakeKey(index));
      SCOPED_TRACE(index);
      ASSERT_NO_FATAL_FAILURE(
          CheckKey(MakeKey(index), copy == copies.end() ? nullptr : &copy->second));
    }
    copies_ = std::move(copies);
    const LostRecords lost =
        PointRestore::Verify(store_, catalog, point, {})->FindLostRecords().value();
    ASSERT_EQ(lost.count, lost_keys.size());
    ASSERT_EQ(lost.first_key, lost_keys.empty() ? "" : lost_keys.front());
    ASSERT_EQ(lost.last_key, lost_keys.empty() ? "" : lost_keys.back());
  }

  int Draw(int count) { return static_cast<int>(random_() % count); }

 private:
  struct Version {
    std::string value;
    CommitTime time = 1;
  };
  struct Copy {
    std::string value;
    bool is_lost = false;
    int live_step = 0;  // Of the last run at which the cluster had it.
  };
  struct Event {
    KeyRegion region;
    int step = 0;
    CommitTime time = 0;
  };
  struct Bucket {
    KeyRegion region;
    bucket::RemovalList list;
  };

  std::string MakeKey(int index) const { return fmt::format("{:<{}}", 100 + index, key_bytes_); }

  std::vector<Bucket>::iterator FindBucket(const std::string& key) {
    return std::ranges::find_if(buckets_,
                                [&](const Bucket& bucket) { return bucket.region.Contains(key); });
  }

  void EraseRegion(const KeyRegion& region) {
    erasures_.push_back({region, ++step_, clock_});
    std::erase_if(live_, [&](const auto& record) { return region.Contains(record.first); });
    for (Bucket& bucket : buckets_) {
      if (!bucket.region.Overlaps(region)) continue;
      bucket.list.AddRemoval({region.range, clock_}, bucket.region.range);
    }
  }

  // A repair loses the list and all records, and a forced recovery only some records.
  void LoseBucket(const std::string& key) {
    Bucket& bucket = *FindBucket(key);
    const bool is_repair = Draw(2) == 0;
    losses_.push_back({bucket.region, ++step_, ++clock_});
    std::erase_if(live_, [&](const auto& record) {
      return bucket.region.Contains(record.first) && (is_repair || Draw(3) == 0);
    });
    if (is_repair) bucket.list = {};
    bucket.list.AddRemoval({.range = bucket.region.range,
                            .time = clock_,
                            .is_lost = true,
                            .slots = bucket.region.slots},
                           bucket.region.range);
  }

  void SplitBuckets(const std::string& key) {
    for (std::size_t index = buckets_.size(); index-- > 0;) {
      Bucket right = buckets_[index];
      if (key <= right.region.range.low || key >= right.region.range.high) continue;
      buckets_[index].region.range.high = right.region.range.low = key;
      buckets_[index].list.ClipTo(buckets_[index].region.range);
      right.list.ClipTo(right.region.range);
      buckets_.push_back(std::move(right));
    }
  }

  void SpreadOrGather(const std::string& key) {
    const auto bucket = FindBucket(key);
    const KeyRegion region = bucket->region;
    if (region.slots.IsAll()) {
      bucket->region.slots = kFirstSiblingSlots;
      buckets_.push_back({{region.range, ~kFirstSiblingSlots}, bucket->list});
      return;
    }
    const auto sibling =
        std::ranges::find(buckets_, KeyRegion{region.range, ~region.slots}, &Bucket::region);
    bucket->list.AddRemovals(sibling->list, region.range);
    bucket->region.slots = SlotMask::All();
    buckets_.erase(sibling);
  }

  void AddPieces(client::WindowState& state) {
    hulls_ = {};
    for (const Bucket& bucket : buckets_) {
      std::vector<Removal> removals = bucket.list.removals();
      std::erase_if(removals, [&](const Removal& removal) { return removal.time < min_time_; });
      if (key_bytes_ > 100 && Draw(8) == 0) bucket::CoarsenRemovals(removals, 1000);
      for (const Removal& removal : removals) {
        if (removal.is_joined) hulls_.Add(removal.range, bucket.region.slots);
      }
      wire::ScanPiece piece;
      ToWire(bucket.region, *piece.mutable_range());
      FillWindowPiece(ClusterId{7},
                      {.commit_time = clock_, .removals = bucket::SubtractLaterErasures(removals)},
                      bucket.region.range, *piece.mutable_window());
      ASSERT_TRUE(state.AddPiece(piece).ok());
    }
  }

  ChangeEnd ReadWindow(const ChangeOptions& options,
                       const std::function<bool(ChangeBatch)>& consume) {
    min_time_ = options.cursor.empty() ? 0 : std::stoull(options.cursor);
    ++clock_;
    client::WindowState state({.min_commit_time = min_time_}, {}, !options.cursor.empty(), {}, 0);
    AddPieces(state);
    client::WindowState reread_state = state.MakeRereadState();
    AddPieces(reread_state);
    std::vector<RemovedInterval> removals;
    for (const KeyRange& range : state.ListRemovedRanges(KeyRange::All())) {
      reread_state.DescribeRemovals(range, removals);
    }
    ChangeBatch batch{.removals = std::make_shared<const std::vector<RemovedInterval>>(removals)};
    for (const RemovedInterval& removal : removals) {
      (removal.lost_slots.empty() ? batch.erased : batch.lost)
          .push_back({removal.range.low, removal.range.high});
    }
    for (const auto& [key, version] : live_) {
      if (version.time >= min_time_ || !state.ListRemovedRanges(KeyRange::ForKey(key)).empty()) {
        batch.records.push_back({key, version.value});
      }
    }
    EXPECT_TRUE(consume(std::move(batch)));
    // A group whose clock is behind makes the next window repeat removals.
    const CommitTime next_time = Draw(4) > 0 ? clock_ : std::max(min_time_, clock_ - 1);
    return {.cursor = std::to_string(next_time), .is_complete = true};
  }

  static int FindLastStep(const std::vector<Event>& events, const std::string& key) {
    int step = 0;
    for (const Event& event : events) {
      if (event.region.Contains(key)) step = std::max(step, event.step);
    }
    return step;
  }

  // Whether the lists must show that the last erasure of `key` has followed each loss of it.
  bool IsErasureCertain(const std::string& key, const Copy& previous) const {
    const auto is_new = [this](const Event& loss) { return loss.time >= min_time_; };
    if (!previous.is_lost && std::ranges::none_of(losses_, is_new)) return true;
    return key_bytes_ < 10 && hulls_.empty() &&
           std::ranges::any_of(erasures_, [&](const Event& erasure) {
             return is_new(erasure) && erasure.region.Contains(key) &&
                    erasure.step > FindLastStep(losses_, key);
           });
  }

  // `copy` is the record of `key` in the new point, if it has one.
  void CheckKey(const std::string& key, Copy* copy) {
    if (const auto live = live_.find(key); live != live_.end()) {
      ASSERT_TRUE(copy != nullptr && copy->value == live->second.value && !copy->is_lost);
      return;
    }
    const auto previous = copies_.find(key);
    if (previous == copies_.end()) {
      ASSERT_EQ(copy, nullptr) << "the record has returned";
      return;
    }
    const bool was_erased = FindLastStep(erasures_, key) > previous->second.live_step;
    if (copy == nullptr) {
      ASSERT_TRUE(was_erased) << "the chain has dropped a record that nobody erased";
      ++(previous->second.is_lost ? counts_.erased_after_loss_count : counts_.erased_count);
      return;
    }
    ASSERT_TRUE(copy->is_lost && copy->value == previous->second.value);
    ASSERT_FALSE(was_erased && IsErasureCertain(key, previous->second)) << "an erasure is undone";
    copy->live_step = previous->second.live_step;
    if (was_erased) {
      ++counts_.undecidable_count;
    } else if (!hulls_.ListCoveredRegions(KeyRegion::ForKey(key)).empty()) {
      ++counts_.kept_in_hull_count;
    }
  }

  std::mt19937_64 random_;
  const std::size_t key_bytes_;
  CaseCounts& counts_;
  int step_ = 0;
  CommitTime clock_ = 1;
  std::map<std::string, Version> live_;
  std::vector<Bucket> buckets_ = {{{KeyRange::All()}}};
  std::vector<Event> erasures_;
  std::vector<Event> losses_;

  MemoryObjectStore store_;
  CommitTime min_time_ = 0;             // Of the last window.
  CoverageSet hulls_;                   // That it has reported.
  std::map<std::string, Copy> copies_;  // The records of the last checked point.
};

TEST(LostRecordsTest, ChainDropsOnlyErasedRecordsAndNamesTheOthersAsLost) {
  CaseCounts counts;
  for (int seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    LossModel model(seed, std::array{3, 40, 200}[seed % 3], counts);
    for (int run = 0; run < 10; ++run) {
      ASSERT_NO_FATAL_FAILURE(model.BackUpAndCheck());
      for (int count = model.Draw(seed % 3 == 0 ? 50 : 150); count > 0; --count) {
        model.ChangeCluster();
      }
    }
  }
  EXPECT_GT(std::min({counts.erased_count, counts.erased_after_loss_count,
                      counts.kept_in_hull_count, counts.undecidable_count}),
            100);
}

}  // namespace
}  // namespace rpstore::chain
