#include "storage/bloom_filter.h"

#include <array>
#include <cstring>

#include "base/checksum.h"

namespace rpstore::storage {
namespace {

using Bucket = std::array<std::uint32_t, 8>;
static_assert(sizeof(Bucket) == kFilterBucketBytes);

// The high 24 bits of the hash select the bucket, and the low 40 bits select the eight bits.
std::size_t GetBucketOffset(std::size_t filter_bytes, std::uint64_t key_hash) {
  return ((key_hash >> 40) * (filter_bytes / kFilterBucketBytes) >> 24) * kFilterBucketBytes;
}

std::uint32_t GetBitIndex(std::uint64_t key_hash, std::size_t word_index) {
  return (key_hash >> (5 * word_index)) & 31;
}

}  // namespace

std::uint64_t HashFilterKey(std::string_view key) { return ComputeChecksum(key); }

std::string BuildFilter(std::span<const std::uint64_t> key_hashes, std::size_t bits_per_key) {
  const std::size_t bucket_count = key_hashes.size() * bits_per_key / (8 * kFilterBucketBytes) + 1;
  std::string filter(bucket_count * kFilterBucketBytes, '\0');
  for (const std::uint64_t key_hash : key_hashes) {
    char* const bucket = &filter[GetBucketOffset(filter.size(), key_hash)];
#pragma GCC unroll 8
    for (std::size_t word_index = 0; word_index < Bucket().size(); ++word_index) {
      const std::uint32_t bit = GetBitIndex(key_hash, word_index);
      bucket[word_index * sizeof(std::uint32_t) + bit / 8] |= static_cast<char>(1 << (bit % 8));
    }
  }
  return filter;
}

void PrefetchFilter(std::string_view filter, std::uint64_t key_hash) {
  if (filter.empty()) return;
  const char* const bucket = &filter[GetBucketOffset(filter.size(), key_hash)];
  __builtin_prefetch(bucket);
  __builtin_prefetch(bucket + kFilterBucketBytes - 1);
}

bool MatchesFilter(std::string_view filter, std::uint64_t key_hash) {
  if (filter.empty()) return true;
  Bucket bucket;
  std::memcpy(bucket.data(), &filter[GetBucketOffset(filter.size(), key_hash)], sizeof(bucket));
  std::uint32_t matches = 1;
#pragma GCC unroll 8
  for (std::size_t word_index = 0; word_index < bucket.size(); ++word_index) {
    matches &= bucket[word_index] >> GetBitIndex(key_hash, word_index);
  }
  return matches != 0;
}

}  // namespace rpstore::storage
