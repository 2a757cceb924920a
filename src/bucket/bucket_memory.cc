#include "bucket/bucket_memory.h"

#include <algorithm>

namespace rpstore::bucket {
namespace {

// Measured: 3.5 KiB per bucket with keys of 40 bytes, and 30 KiB with keys of 1 KiB.
constexpr std::uint64_t kFixedBucketBytes = 2560;
constexpr std::uint64_t kBytesPerBoundByte = 14;
constexpr std::uint64_t kStepsPerBudget = 64;
constexpr std::uint64_t kMaxThresholdBytes = std::uint64_t{1} << 30;  // The largest capacity.

}  // namespace

void BucketMemory::AddBucket(const KeyRange& range) {
  // The high bound is another bucket's low bound, or the long end key.
  used_bytes_ += kFixedBucketBytes + 2 * kBytesPerBoundByte * range.low.size();
}

std::uint64_t BucketMemory::GetSplitThreshold(std::uint64_t capacity_bytes) const {
  const std::uint64_t step = std::clamp(used_bytes_ * kStepsPerBudget / budget_bytes_,
                                        kStepsPerBudget / 2, kStepsPerBudget);
  return std::min(capacity_bytes << (step - kStepsPerBudget / 2), kMaxThresholdBytes);
}

}  // namespace rpstore::bucket
