#include "storage/memtable/record_arena.h"

#include <algorithm>
#include <bit>
#include <iterator>

#include "base/error.h"
#include "base/prefetch.h"
#include "format/exponential_search.h"
#include "storage/bloom_filter.h"

namespace rpstore::storage {
namespace {

// Bounds the unused end of each chunk, and the size of a lane's last chunk.
constexpr std::size_t kUsedBytesPerWastedByte = 8;
// Below the allocator's mmap threshold, so that chunks are reused without page faults.
constexpr std::size_t kMaxChunkBytes = std::size_t{64} << 10;
constexpr std::size_t kPrefetchDistanceBytes = 512;
// 14 filter bits per record of 200 bytes, if one store fills the whole memory budget.
constexpr std::uint64_t kArenaBytesPerFilterBucket = 4096;

}  // namespace

void AppendRecordEntries(std::span<const ArenaRecord* const> records, std::vector<Entry>& entries) {
  VisitRecords(records, [&](const ArenaRecord* record) { entries.push_back(record->ToEntry()); });
}

std::vector<const ArenaRecord*> MergeRecords(std::span<const ArenaRecord* const> newer,
                                             std::span<const ArenaRecord* const> older) {
  std::vector<const ArenaRecord*> merged;
  merged.reserve(newer.size() + older.size());
  std::set_union(newer.begin(), newer.end(), older.begin(), older.end(), std::back_inserter(merged),
                 HasLowerKey);
  return merged;
}

std::size_t CountRecordsBelow(std::span<const ArenaRecord* const> records, std::string_view key) {
  return CountLeadingMatches(records, [key](const auto* record) { return record->key() < key; });
}

std::string_view RecordArena::GetFilter() const {
  if (chunks_.empty()) {
    static constexpr std::array<char, kFilterBucketBytes> kFilterWithoutKeys{};
    return {kFilterWithoutKeys.data(), kFilterWithoutKeys.size()};
  }
  if (filter_.empty())
    filter_.resize((max_bytes_ / kArenaBytesPerFilterBucket + 1) * kFilterBucketBytes);
  AddKeysToFilter(unfiltered_key_hashes_, filter_);
  unfiltered_key_hashes_.clear();
  return filter_;
}

char* RecordArena::AllocateChunk(std::size_t size_bytes) {
  return chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(size_bytes)).get();
}

char* RecordArena::AllocateRecord(std::size_t lane_hash, std::size_t size_bytes) {
  Lane& lane = lanes_[lane_hash % lanes_.size()];
  lane.used_bytes += size_bytes;
  if (size_bytes > lane.available.size()) {
    const std::size_t chunk_bytes =
        std::min(std::bit_floor(lane.used_bytes / kUsedBytesPerWastedByte), kMaxChunkBytes);
    if (size_bytes > chunk_bytes / kUsedBytesPerWastedByte) return AllocateChunk(size_bytes);
    lane.available = {AllocateChunk(chunk_bytes), chunk_bytes};
  }
  char* const memory = lane.available.data();
  lane.available = lane.available.subspan(size_bytes);
  // The caller reads a record at once, which would wait for the cache misses of the copy.
  const std::size_t end = std::min(kPrefetchDistanceBytes + size_bytes, lane.available.size());
  for (std::size_t offset = kPrefetchDistanceBytes; offset < end; offset += kCacheLineBytes) {
    __builtin_prefetch(&lane.available[offset], /*rw=*/1);
  }
  return memory;
}

const ArenaRecord* RecordArena::Append(const Entry& entry, std::uint64_t key_hash,
                                       std::size_t lane_hash) {
  RP_CHECK(entry.key.size() <= UINT16_MAX);
  unfiltered_key_hashes_.push_back(key_hash);
  constexpr std::size_t kAlignmentMask = alignof(ArenaRecord) - 1;
  const std::size_t size =
      (sizeof(ArenaRecord) + entry.key.size() + entry.value.size() + kAlignmentMask) &
      ~kAlignmentMask;
  char* const memory = AllocateRecord(lane_hash, size);
  char* const value = std::copy(entry.key.begin(), entry.key.end(), memory + sizeof(ArenaRecord));
  std::copy(entry.value.begin(), entry.value.end(), value);
  return new (memory)
      ArenaRecord{.value_bytes = static_cast<std::uint32_t>(entry.value.size()),
                  .tombstone = entry.tombstone,
                  .key_bytes = static_cast<std::uint16_t>(entry.key.size()),
                  .commit_time_high = static_cast<std::uint16_t>(entry.commit_time >> 32),
                  .commit_time_low = static_cast<std::uint32_t>(entry.commit_time)};
}

}  // namespace rpstore::storage
