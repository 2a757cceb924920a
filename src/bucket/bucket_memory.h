#pragma once

#include <cstdint>

#include "base/key_range.h"

namespace rpstore::bucket {

// Bounds the memory of one node's buckets, which no cache can evict, by making them larger.
class BucketMemory {
 public:
  explicit BucketMemory(std::uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Counts a replica's bucket: its state, its partition, its part of the checkpoint and its index
  // entries.
  void AddBucket(const KeyRange& range);
  void Clear() { used_bytes_ = 0; }

  // Returns the size above which a bucket splits. It is `capacity_bytes` up to half of the budget,
  // and doubles with each further 1/64, up to 1 GiB, so the largest buckets still split.
  std::uint64_t GetSplitThreshold(std::uint64_t capacity_bytes) const;

 private:
  const std::uint64_t budget_bytes_;
  std::uint64_t used_bytes_ = 0;
};

}  // namespace rpstore::bucket
