#include "base/object_pool.h"

#include <gtest/gtest.h>

#include <vector>

namespace rpstore {
namespace {

TEST(ObjectPoolTest, ReusesOnlyReleasedObjects) {
  ObjectPool<int> pool(/*max_idle_count=*/8);
  int& first = pool.AcquireObject();
  int& second = pool.AcquireObject();
  EXPECT_NE(&first, &second);
  pool.ReleaseObject(first);
  EXPECT_EQ(&pool.AcquireObject(), &first);
  EXPECT_NE(&pool.AcquireObject(), &second);
  EXPECT_EQ(pool.size(), 3);
}

TEST(ObjectPoolTest, KeepsObjectsInUseAndReleasesItsMemoryAfterABurst) {
  ObjectPool<int> pool(/*max_idle_count=*/8);
  std::vector<int*> objects;
  for (int index = 0; index < 1000; ++index) *objects.emplace_back(&pool.AcquireObject()) = index;
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(*objects[index], index);
    pool.ReleaseObject(*objects[index]);
  }
  EXPECT_EQ(pool.size(), 0);

  pool.ReleaseObject(pool.AcquireObject());
  EXPECT_EQ(pool.size(), 1);
}

}  // namespace
}  // namespace rpstore
