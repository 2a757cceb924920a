#include "bucket/state/removal_list.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace rpstore::bucket {
namespace {

bool IsImplied(const Removal& removal, const std::vector<Removal>& removals) {
  return std::ranges::any_of(removals, [&](const Removal& other) {
    return other.is_lost == removal.is_lost && other.time >= removal.time &&
           other.range.Covers(removal.range);
  });
}

std::size_t CountKeyBytes(const std::vector<Removal>& removals) {
  std::size_t size_bytes = 0;
  for (const Removal& removal : removals) {
    size_bytes += removal.range.low.size() + removal.range.high.size();
  }
  return size_bytes;
}

TEST(RemovalListTest, StaysBoundedAndImpliesEveryRemoval) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    std::mt19937_64 random(seed);
    const std::size_t key_bytes = std::size_t{4} << (random() % 8);
    const auto draw_key = [&] { return fmt::format("{:<{}}", 10 + random() % 20, key_bytes); };
    const KeyRange bounds{"15", "25"};
    std::vector<Removal> added;
    RemovalList list;
    RemovalList sibling;
    for (CommitTime step = 0; step < 300; ++step) {
      added.push_back({{draw_key(), draw_key()}, 1 + step / 20, random() % 20 == 0});
      (random() % 2 == 0 ? list : sibling).AddRemoval(added.back(), KeyRange::All());
    }
    list.AddRemovals(sibling, KeyRange::All());
    list.ClipTo(bounds);

    EXPECT_LE(CountKeyBytes(list.removals()), std::max(RemovalList::kMaxBytes, 4 * key_bytes));
    std::vector<Removal> coarse = list.removals();
    CoarsenRemovals(coarse, 200);
    EXPECT_LE(CountKeyBytes(coarse), std::max<std::size_t>(200, 4 * key_bytes));
    for (Removal removal : added) {
      removal.range = removal.range.Intersect(bounds);
      if (removal.range.empty()) continue;
      ASSERT_TRUE(IsImplied(removal, list.removals())) << "seed " << seed;
      ASSERT_TRUE(IsImplied(removal, coarse)) << "seed " << seed;
    }
    RemovalList restored;  // As from a checkpoint.
    restored.AddRemovals(list, bounds);
    ASSERT_EQ(restored.removals(), list.removals()) << "seed " << seed;
  }
}

TEST(RemovalListTest, KeepsTheNewestRemovalsExact) {
  RemovalList list;
  for (CommitTime time = 1; time <= 1000; ++time) {
    list.AddRemoval({KeyRange::ForKey(fmt::format("{:020}", time)), time}, KeyRange::All());
  }
  ASSERT_GT(list.removals().size(), 30);
  for (const Removal& removal : std::span(list.removals()).subspan(1)) {
    EXPECT_EQ(removal.range, KeyRange::ForKey(fmt::format("{:020}", removal.time)));
  }
}

TEST(RemovalListTest, HullIsNotSubtractedFromALoss) {
  std::vector<Removal> removals = {
      {{"a", "z"}, 5, /*is_lost=*/true}, {{"b", "c"}, 6}, {{"x", "y"}, 7}};
  CoarsenRemovals(removals, 0);
  const std::vector<Removal> expected = {{.range = {"b", "y"}, .time = 7, .is_joined = true},
                                         {{"a", "z"}, 5, /*is_lost=*/true}};
  EXPECT_EQ(SubtractLaterErasures(removals), expected);
}

TEST(RemovalListTest, OnlyLaterErasuresAreSubtractedFromALoss) {
  const Removal earlier{{"b", "c"}, 4};
  const Removal later{{"d", "e"}, 5};
  const Removal second_loss{{"d5", "x"}, 6, /*is_lost=*/true};
  const std::vector<Removal> expected = {earlier,
                                         {{"a", "d"}, 5, /*is_lost=*/true},
                                         {{"e", "z"}, 5, /*is_lost=*/true},
                                         later,
                                         second_loss};
  EXPECT_EQ(SubtractLaterErasures({earlier, {{"a", "z"}, 5, /*is_lost=*/true}, later, second_loss}),
            expected);
}

}  // namespace
}  // namespace rpstore::bucket
