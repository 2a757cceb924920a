#include "bucket/leader/unapplied_keys.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace rpstore::bucket {
namespace {

TEST(UnappliedKeysTest, ReportsEveryUnappliedKeyAndFewOthers) {
  constexpr int kEntryCount = 2000;
  constexpr int kKeysPerEntry = 300;
  constexpr std::size_t kMaxUnappliedEntries = 30;
  std::mt19937_64 random(1);
  UnappliedKeys keys;
  std::deque<std::vector<std::uint64_t>> unapplied_entries;
  int false_positive_count = 0;
  for (int entry_number = 0; entry_number < kEntryCount; ++entry_number) {
    const std::size_t unapplied_count = random() % 50 == 0 ? 0 : kMaxUnappliedEntries;
    while (unapplied_entries.size() > unapplied_count) unapplied_entries.pop_front();
    keys.StartEntry(unapplied_entries.size());
    for (std::vector<std::uint64_t>& hashes : unapplied_entries) {
      ASSERT_TRUE(keys.TestAndAdd(hashes.back()));
      hashes.pop_back();
    }
    for (std::uint64_t& hash : unapplied_entries.emplace_back(kKeysPerEntry)) {
      hash = random();
      if (keys.TestAndAdd(hash)) ++false_positive_count;
    }
    keys.FinishEntry();
  }
  EXPECT_LT(false_positive_count, kEntryCount * kKeysPerEntry / 100);
}

}  // namespace
}  // namespace rpstore::bucket
