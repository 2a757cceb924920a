#include "storage/memtable/memtable.h"

#include <map>
#include <random>

#include <gtest/gtest.h>

#include "storage/bloom_filter.h"
#include "storage/memtable/pinned_memtable.h"

namespace rpstore::storage {
namespace {

// The keys are prefixes of each other, and differ in extreme bytes near and far from their start.
class MemtableTest : public testing::Test {
 protected:
  std::string DrawKey() {
    const std::string parts[] = {{'\0'},     "\x01", "\x7f", "\x80", "\xff", std::string(9, '\0'),
                                 "aaaaaaaaa"};
    std::string key;
    for (std::uint64_t count = 1 + random_() % 6; count > 0; --count) key += parts[random_() % 7];
    return key;
  }

  void AddRecord(const std::string& key) {
    expected_[key] = arena_->Append({key, "value"}, HashFilterKey(key));
    memtable_.AddRecord(expected_[key], HashFilterKey(key));
  }

  // Returns the raw bytes of the records.
  std::uint64_t ExpectAllRecords(const PinnedLeaves& leaves) const {
    std::vector<const ArenaRecord*> records;
    for (const auto& leaf : leaves) {
      records.insert(records.end(), leaf->records().begin(), leaf->records().end());
    }
    std::vector<const ArenaRecord*> expected_records;
    std::uint64_t raw_bytes = 0;
    for (const auto& [key, record] : expected_) {
      expected_records.push_back(record);
      raw_bytes += record->raw_bytes();
    }
    EXPECT_EQ(records, expected_records);
    return raw_bytes;
  }

  std::mt19937_64 random_{1};
  std::shared_ptr<RecordArena> arena_ = std::make_shared<RecordArena>(0);
  Memtable memtable_;
  std::map<std::string, const ArenaRecord*> expected_;
};

TEST(RecordArenaTest, InterleavedRecordsOfOneLaneAreMostlyAdjacent) {
  constexpr std::size_t kRecordCount = 5000;
  RecordArena arena(/*max_bytes=*/1 << 20);
  std::array<std::vector<const ArenaRecord*>, 3> lanes;
  for (std::size_t index = 0; index < kRecordCount; ++index) {
    for (std::size_t lane = 0; lane < lanes.size(); ++lane)
      lanes[lane].push_back(arena.Append({std::to_string(lane), std::to_string(index)}, 0, lane));
  }
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    std::size_t adjacent_count = 0;
    const char* previous_end = nullptr;
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      const Entry entry = lanes[lane][index]->ToEntry();
      ASSERT_EQ(entry, (Entry{std::to_string(lane), std::to_string(index)}));
      const auto gap_bytes = reinterpret_cast<std::uintptr_t>(lanes[lane][index]) -
                             reinterpret_cast<std::uintptr_t>(previous_end);
      adjacent_count += gap_bytes < alignof(ArenaRecord) ? 1 : 0;
      previous_end = entry.value.end();
    }
    EXPECT_GT(adjacent_count, kRecordCount * 9 / 10);
  }
}

TEST_F(MemtableTest, OrdersKeysThatAbbreviationsCannotDistinguish) {
  for (int round = 0; round < 30000; ++round) {
    const std::string key = DrawKey();
    if (round % 2 == 0) memtable_.PinLeaves(KeyRange::ForKey(key));
    ASSERT_EQ(memtable_.Find(key, HashFilterKey(key)), expected_[key]);
    AddRecord(key);
  }
  const std::uint64_t raw_bytes = ExpectAllRecords(memtable_.PinLeaves(KeyRange::All()));
  EXPECT_EQ(memtable_.buffer().raw_bytes(), 0);
  EXPECT_EQ(memtable_.raw_bytes(), raw_bytes);
}

TEST_F(MemtableTest, FrozenPartsHaveExactBoundsAndTheLatestRecords) {
  for (std::size_t count = 0; count < WriteBuffer::kCapacity * 3 / 2; ++count) AddRecord(DrawKey());
  ASSERT_EQ(memtable_.buffer().size(), WriteBuffer::kCapacity / 2);
  std::vector<MemtableContents> parts = std::move(memtable_).Freeze(/*max_part_bytes=*/30'000);
  EXPECT_GT(parts.size(), 3);
  PinnedLeaves all_leaves;
  for (MemtableContents& part : parts) {
    const PinnedMemtable pinned(std::move(part), arena_);
    const KeyRange bounds = pinned.FindBounds();
    for (const auto& [key, record] : expected_) {
      ASSERT_EQ(pinned.Find(key, HashFilterKey(key)), bounds.Contains(key) ? record : nullptr);
    }
    const PinnedLeaves& leaves = pinned.GetCompleteLeaves();
    EXPECT_EQ(bounds.low, leaves.front()->first_key());
    EXPECT_EQ(bounds.high, KeyRange::ForKey(leaves.back()->last_key()).high);
    all_leaves.insert(all_leaves.end(), leaves.begin(), leaves.end());
  }
  ExpectAllRecords(all_leaves);
}

}  // namespace
}  // namespace rpstore::storage
