#include "bucket/state/bucket_table.h"

#include <gtest/gtest.h>

#include <random>

#include "routing/bounds_digest.h"

namespace rpstore::bucket {
namespace {

using BucketList = std::vector<const OwnedBucket*>;

void ChangeRandomBucket(BucketTable& table, TimePoint now, std::mt19937& random) {
  const std::string low = std::to_string(10 + random() % 20);
  OwnedBucket* bucket = table.FindBucketAt(low + "5");
  const SlotMask slots = random() % 2 == 0 ? SlotMask::All() : SlotMask::None();
  if (bucket == nullptr) {
    table.AddBucket({{{low, low + std::string(1 + random() % 5, '~')}, Epoch{1}, {}, slots}});
  } else if (const auto choice = random() % 4; choice == 0) {
    table.RemoveBuckets(KeyRange(bucket->descriptor.range));
  } else if (choice == 1) {
    table.SetSlots(*bucket, slots);
  } else if (choice == 2) {
    table.SetLowBound(*bucket, low + std::to_string(random() % 5));
  } else {
    bucket->read_rate.AddEvent(now);
    table.MarkActive(*bucket);
  }
}

TEST(BucketTableTest, SubsetsAndTotalsEqualThoseOfAFullPass) {
  std::mt19937 random(1);
  BucketTable table;
  for (TimePoint now; now.time_since_epoch() < std::chrono::minutes(10);
       now += std::chrono::milliseconds(200)) {
    ChangeRandomBucket(table, now, random);
    BucketList spread;
    BucketList active;
    std::uint64_t bound_bytes = 0;
    std::uint64_t digest = 0;
    for (const OwnedBucket& bucket : table.GetAll()) {
      if (!bucket.descriptor.slots.IsAll()) spread.push_back(&bucket);
      if (bucket.read_rate.GetRatePerSecond(now) >= 0.001) active.push_back(&bucket);
      bound_bytes += bucket.descriptor.range.high.size();
      digest += ComputeBucketDigest(bucket.descriptor);
    }
    ASSERT_EQ(table.ListSpreadBuckets(), spread);
    ASSERT_EQ(table.ListActiveBuckets(now), active);
    ASSERT_EQ(table.bound_bytes(), bound_bytes);
    ASSERT_EQ(table.bounds_digest(), digest);
  }
}

}  // namespace
}  // namespace rpstore::bucket
