#pragma once

#include <array>
#include <cstdint>

#include "membership/membership.h"

namespace rpstore::bucket {

// Bounds the memory of one node's buckets, which no cache can evict, by making them larger.
class BucketMemory {
 public:
  explicit BucketMemory(std::uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Counts a replica's buckets: their state, partitions, checkpoint and index entries.
  // `bound_bytes` is the total size of one bound of each.
  void AddBuckets(std::uint64_t bucket_count, std::uint64_t bound_bytes);
  // Starts a new count. Call it about once a second.
  void Clear();

  // Returns the size above which a bucket splits. It is `capacity_bytes` up to half of the budget,
  // and doubles with each further 1/64, up to 1 GiB, so the largest buckets still split.
  std::uint64_t GetSplitThreshold(std::uint64_t capacity_bytes) const;
  // The same for another node. Its `load` is up to a few seconds old, so it is assumed to have
  // gained as many buckets since then as this node.
  std::uint64_t EstimateSplitThreshold(const NodeLoad& load, std::uint64_t capacity_bytes) const;

  // Returns the number of buckets with short keys that fill the budget.
  std::uint64_t GetMaxBucketCount() const;
  std::uint64_t budget_bytes() const { return budget_bytes_; }
  std::uint64_t used_bytes() const { return used_bytes_; }

 private:
  const std::uint64_t budget_bytes_;
  std::uint64_t used_bytes_ = 0;
  std::array<std::uint64_t, 3> earlier_used_bytes_{};  // At the last calls of Clear, oldest first.
};

}  // namespace rpstore::bucket
