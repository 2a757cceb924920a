#include "runtime/allocation_cache.h"

#include <gtest/gtest.h>

#include <thread>

namespace rpstore {
namespace {

TEST(AllocationCacheTest, ReturnsTheLatestBlockOfTheSameRoundedSize) {
  AllocationCache cache;
  void* const older = std::malloc(48);
  void* const newer = std::malloc(48);
  EXPECT_TRUE(cache.TryAddBlock(older, 48));
  EXPECT_TRUE(cache.TryAddBlock(newer, 33));
  EXPECT_EQ(cache.TakeBlock(32), nullptr);
  EXPECT_EQ(cache.TakeBlock(49), nullptr);
  EXPECT_EQ(cache.TakeBlock(48), newer);
  EXPECT_EQ(cache.TakeBlock(33), older);
  EXPECT_EQ(cache.TakeBlock(48), nullptr);
  std::free(older);
  std::free(newer);
}

TEST(AllocationCacheTest, LeavesEmptyAndLargeBlocksToTheAllocator) {
  AllocationCache cache;
  for (const std::size_t size_bytes : {0UL, AllocationCache::kMaxBlockBytes + 1, SIZE_MAX}) {
    EXPECT_EQ(AllocationCache::RoundUpSize(size_bytes), size_bytes);
    EXPECT_FALSE(cache.TryAddBlock(&cache, size_bytes));
    EXPECT_EQ(cache.TakeBlock(size_bytes), nullptr);
  }
  EXPECT_EQ(AllocationCache::RoundUpSize(1), 16);
  EXPECT_EQ(AllocationCache::RoundUpSize(1024), 1024);
}

TEST(AllocationCacheTest, KeepsABoundedNumberOfBlocks) {
  AllocationCache cache;
  for (std::size_t count = 0; count < AllocationCache::kMaxBlocksPerSize; ++count) {
    EXPECT_TRUE(cache.TryAddBlock(std::malloc(16), 16));
  }
  void* const excess = std::malloc(16);
  EXPECT_FALSE(cache.TryAddBlock(excess, 16));
  cache.FreeAllBlocks();
  EXPECT_EQ(cache.TakeBlock(16), nullptr);
  EXPECT_TRUE(cache.TryAddBlock(excess, 16));
}

TEST(AllocationCacheTest, ServesOnlyItsThreadDuringItsLifetime) {
  {
    const AllocationCache cache;
    EXPECT_EQ(AllocationCache::GetCurrent(), &cache);
    std::thread([] { EXPECT_EQ(AllocationCache::GetCurrent(), nullptr); }).join();
  }
  EXPECT_EQ(AllocationCache::GetCurrent(), nullptr);
}

}  // namespace
}  // namespace rpstore
