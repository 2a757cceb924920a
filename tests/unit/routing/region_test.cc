#include <gtest/gtest.h>

#include <array>
#include <random>

#include "routing/coverage_set.h"
#include "routing/image.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// The models divide the key space into cells: one letter by one quarter of the slots.
constexpr std::size_t kLetterCount = 8;
constexpr std::size_t kQuarterCount = 4;
constexpr std::size_t kCellCount = kLetterCount * kQuarterCount;

std::string MakeBound(std::size_t index) { return {static_cast<char>('a' + index)}; }

SlotMask MakeQuarter(std::size_t index) { return SlotMask(std::uint64_t{0xffff} << (16 * index)); }

std::string FindKeyInCell(std::size_t cell) {
  std::string key = MakeBound(cell / kQuarterCount);
  while (!MakeQuarter(cell % kQuarterCount).Contains(key)) key += 'x';
  return key;
}

KeyRegion DrawRegion(std::mt19937_64& random) {
  KeyRegion region{
      {MakeBound(random() % (kLetterCount + 1)), MakeBound(random() % (kLetterCount + 1))}};
  for (std::size_t count = random() % 6; count > 0; --count) {
    region.slots -= MakeQuarter(random() % kQuarterCount);
  }
  return region;
}

void ExpectListsMatchFind(const Image& image, const KeyRegion& region) {
  std::vector<BucketDescriptor> expected;
  for (std::size_t cell = 0; cell < kCellCount; ++cell) {
    const BucketDescriptor* entry = image.Find(FindKeyInCell(cell));
    if (entry == nullptr || !region.Contains(FindKeyInCell(cell))) continue;
    if (std::ranges::count(expected, *entry) == 0) expected.push_back(*entry);
  }
  for (const bool reverse : {false, true}) {
    auto list = image.List(region.range, kCellCount, reverse, region.slots);
    ASSERT_TRUE(std::ranges::is_permutation(list, expected));
    if (reverse) std::ranges::reverse(list);
    ASSERT_TRUE(std::ranges::is_sorted(list, {}, [](auto& entry) { return entry.range.high; }));
    const auto* first = image.FindFirst(region.range.low, region.range.high, reverse, region.slots);
    ASSERT_EQ(first == nullptr, expected.empty());
    if (first == nullptr) continue;
    ASSERT_EQ(std::ranges::count(expected, *first), 1);
    for (const BucketDescriptor& entry : expected) {
      ASSERT_TRUE(reverse ? entry.range.high <= first->range.high
                          : entry.range.low >= first->range.low);
    }
  }
}

TEST(SlotMaskTest, SlotIsTheTopSixBitsOfXxh3) {
  EXPECT_EQ(GetKeySlot(""), 0x2d06800538d394c2 >> 58);
  EXPECT_EQ(GetKeySlot("abc"), 0x78af5f94892f3950 >> 58);
}

TEST(SlotMaskTest, PrintsIntervals) {
  EXPECT_EQ(SlotMask::All().ToString(), "0-63");
  EXPECT_EQ((SlotMask::All().GetLowest(16) | SlotMask::ForSlot(32)).ToString(), "0-15,32");
}

TEST(SlotMaskTest, WireRangeWithoutSlotsHasAll) {
  EXPECT_TRUE(ParseRegion(wire::Range()).slots.IsAll());
  const BucketDescriptor bucket{{"a", "b"}, Epoch{1}, GroupId{2}, MakeQuarter(1)};
  wire::Bucket message;
  ToWire(bucket, message);
  EXPECT_EQ(FromWire(message), bucket);
}

TEST(ImageTest, HighestEpochWinsForEachKeyAndSlot) {
  std::mt19937_64 random(4);
  Image image(kCellCount);
  std::array<std::pair<Epoch, GroupId>, kCellCount> model{};
  for (int step = 0; step < 10'000; ++step) {
    const KeyRegion region = DrawRegion(random);
    const BucketDescriptor update{region.range, Epoch{1 + random() % 5}, GroupId{random()},
                                  region.slots};
    const bool erases = random() % 3 == 0;
    erases ? image.Erase(region.range, region.slots) : image.Insert(update);
    for (std::size_t cell = 0; cell < kCellCount; ++cell) {
      const std::string key = FindKeyInCell(cell);
      if (region.Contains(key)) {
        if (update.epoch > model[cell].first) model[cell] = {update.epoch, update.group};
        if (erases) model[cell] = {};
      }
      const BucketDescriptor* entry = image.Find(key);
      ASSERT_EQ(entry ? entry->group : GroupId{}, model[cell].second);
    }
    ASSERT_NO_FATAL_FAILURE(ExpectListsMatchFind(image, DrawRegion(random)));
  }
}

TEST(CoverageSetTest, MatchesASetOfKeysAndSlots) {
  std::mt19937_64 random(5);
  CoverageSet coverage;
  std::array<bool, kCellCount> model{};
  for (int step = 0; step < 10'000; ++step) {
    const KeyRegion changed = DrawRegion(random);
    const KeyRegion queried = DrawRegion(random);
    const bool adds = random() % 2 == 0;
    adds ? coverage.Add(changed.range, changed.slots)
         : coverage.Remove(changed.range, changed.slots);
    const std::vector<KeyRegion> covered = coverage.ListCoveredRegions(queried);
    const std::vector<KeyRegion> gaps = coverage.ListGapRegions(queried);
    for (std::size_t cell = 0; cell < kCellCount; ++cell) {
      const std::string key = FindKeyInCell(cell);
      const auto has_key = [&](const KeyRegion& region) { return region.Contains(key); };
      if (has_key(changed)) model[cell] = adds;
      ASSERT_EQ(std::ranges::count_if(covered, has_key), has_key(queried) && model[cell] ? 1 : 0);
      ASSERT_EQ(std::ranges::count_if(gaps, has_key), has_key(queried) && !model[cell] ? 1 : 0);
    }
  }
  coverage.Remove(KeyRange::All());
  EXPECT_TRUE(coverage.empty());
}

}  // namespace
}  // namespace rpstore
