#pragma once

#include <cstdint>

#include "base/checksum.h"
#include "routing/descriptor.h"

namespace rpstore {

// Sums, over the bucket's slots, the difference of the hashes of its two bounds. A shared bound
// cancels, so the digests of buckets that tile the key space add up to that of one which covers it.
inline std::uint64_t ComputeBucketDigest(const BucketDescriptor& bucket) {
  constexpr std::uint64_t kUpperSlotsFactor = 0x9e3779b97f4a7c15;
  const KeyRange range = bucket.range.Intersect(KeyRange::All());
  // Additive over disjoint masks, like the bits themselves, but with under 32 trailing zeros.
  const std::uint64_t bits = bucket.slots.bits();
  const std::uint64_t weight = (bits & UINT32_MAX) + (bits >> 32) * kUpperSlotsFactor;
  return (ComputeChecksum(range.high) - ComputeChecksum(range.low)) * weight;
}

}  // namespace rpstore
