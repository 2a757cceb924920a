#include "bucket/bucket_memory.h"

#include <algorithm>
#include <utility>

namespace rpstore::bucket {
namespace {

// Measured: 3.5 KiB per bucket with keys of 40 bytes, and 30 KiB with keys of 1 KiB.
constexpr std::uint64_t kFixedBucketBytes = 2560;
constexpr std::uint64_t kBytesPerBoundByte = 14;
constexpr std::uint64_t kStepsPerBudget = 64;
constexpr std::uint64_t kMaxThresholdBytes = std::uint64_t{1} << 30;  // The largest capacity.

std::uint64_t ScaleCapacity(std::uint64_t capacity_bytes, std::uint64_t used_bytes,
                            std::uint64_t budget_bytes) {
  const std::uint64_t step =
      std::clamp(used_bytes * kStepsPerBudget / budget_bytes, kStepsPerBudget / 2, kStepsPerBudget);
  return std::min(capacity_bytes << (step - kStepsPerBudget / 2), kMaxThresholdBytes);
}

}  // namespace

void BucketMemory::AddBuckets(std::uint64_t bucket_count, std::uint64_t bound_bytes) {
  used_bytes_ += bucket_count * kFixedBucketBytes + 2 * kBytesPerBoundByte * bound_bytes;
}

std::uint64_t BucketMemory::GetMaxBucketCount() const { return budget_bytes_ / kFixedBucketBytes; }

void BucketMemory::Clear() {
  std::shift_left(earlier_used_bytes_.begin(), earlier_used_bytes_.end(), 1);
  earlier_used_bytes_.back() = std::exchange(used_bytes_, 0);
}

std::uint64_t BucketMemory::GetSplitThreshold(std::uint64_t capacity_bytes) const {
  return ScaleCapacity(capacity_bytes, used_bytes_, budget_bytes_);
}

std::uint64_t BucketMemory::EstimateSplitThreshold(const NodeLoad& load,
                                                   std::uint64_t capacity_bytes) const {
  if (load.bucket_budget_bytes == 0) return capacity_bytes;  // No report has arrived yet.
  const std::uint64_t gained_bytes =
      used_bytes_ - std::min(used_bytes_, earlier_used_bytes_.front());
  return ScaleCapacity(capacity_bytes, load.bucket_memory_bytes + gained_bytes,
                       load.bucket_budget_bytes);
}

}  // namespace rpstore::bucket
