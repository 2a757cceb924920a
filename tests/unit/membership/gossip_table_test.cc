#include "membership/gossip_table.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <vector>

namespace rpstore {
namespace {

using Updates = std::vector<std::pair<std::string, GossipValue>>;

void MergeShuffled(Updates updates, std::mt19937_64& random, GossipTable& table) {
  std::shuffle(updates.begin(), updates.end(), random);
  for (const auto& [key, value] : updates) table.Merge(key, value, NodeId{});
}

TEST(GossipTableTest, MergeOrderDoesNotAffectTheDigests) {
  std::mt19937_64 random(1);
  Updates updates;
  for (int index = 0; index < 2000; ++index) {
    updates.emplace_back(std::to_string(random() % 200),
                         GossipValue{random() % 4, std::to_string(random() % 3), random() % 3});
  }
  GossipTable first;
  GossipTable second;
  MergeShuffled(updates, random, first);
  MergeShuffled(updates, random, second);
  EXPECT_EQ(first.shard_digests(), second.shard_digests());
  EXPECT_TRUE(first.Merge("7", {9, "newer"}, NodeId{}));
  EXPECT_NE(first.root_digest(), second.root_digest());
}

TEST(GossipTableTest, KeepsOnlyTheNewestTombstones) {
  std::mt19937_64 random(2);
  Updates updates = {{"live", {1, "value"}}};
  for (std::uint64_t time = 1; time <= 50; ++time) {
    updates.emplace_back(std::to_string(time), GossipValue{1, "", time});
  }
  GossipTable table(/*max_tombstones=*/10);
  MergeShuffled(updates, random, table);
  EXPECT_EQ(table.size(), 11);
  EXPECT_NE(table.Find("41"), nullptr);
  // An evicted tombstone is no change, or two nodes would send it back and forth.
  EXPECT_FALSE(table.Merge("40", {1, "", 40}, NodeId{}));
}

TEST(GossipTableTest, VisitsEachChangedKeyOnceInOrderOfItsLastChange) {
  GossipTable table;
  table.Merge("old", {1, ""}, NodeId{});
  const std::uint64_t sequence = table.last_sequence();
  table.Merge("a", {1, ""}, NodeId{});
  table.Merge("b", {1, ""}, NodeId{});
  table.Merge("a", {2, ""}, NodeId{});
  EXPECT_FALSE(table.Merge("b", {1, ""}, NodeId{}));
  std::vector<std::string> keys;
  table.VisitChanges(sequence, [&keys](const GossipTable::Entry& entry) {
    keys.push_back(entry.first);
    return true;
  });
  EXPECT_THAT(keys, testing::ElementsAre("b", "a"));
}

}  // namespace
}  // namespace rpstore
