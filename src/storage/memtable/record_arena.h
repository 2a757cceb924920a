#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/block.h"

namespace rpstore::storage {

// The header of an entry in an arena. The key and the value follow it.
struct ArenaRecord {
  std::uint32_t value_bytes : 31;
  std::uint32_t tombstone : 1;
  std::uint16_t key_bytes;
  std::uint16_t commit_time_high;
  std::uint32_t commit_time_low;

  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_bytes}; }
  std::uint32_t raw_bytes() const { return key_bytes + value_bytes; }
  CommitTime commit_time() const { return (CommitTime{commit_time_high} << 32) | commit_time_low; }
  Entry ToEntry() const {
    return {key(), {key().data() + key_bytes, value_bytes}, tombstone != 0, commit_time()};
  }
  // Starts loading the header and a typical key, without reading either.
  [[gnu::always_inline]] void PrefetchKey() const {
    __builtin_prefetch(this);
    __builtin_prefetch(reinterpret_cast<const char*>(this) + 48);
  }
};

inline bool HasLowerKey(const ArenaRecord* left, const ArenaRecord* right) {
  return left->key() < right->key();
}

// Calls `visit` for each record, and prefetches the keys of the next ones.
template <typename Visitor>
void VisitRecords(std::span<const ArenaRecord* const> records, Visitor visit) {
  constexpr std::size_t kPrefetchDistance = 16;
  for (const ArenaRecord* record : records.first(std::min(kPrefetchDistance, records.size()))) {
    record->PrefetchKey();
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (index + kPrefetchDistance < records.size())
      records[index + kPrefetchDistance]->PrefetchKey();
    visit(records[index]);
  }
}

void AppendRecordEntries(std::span<const ArenaRecord* const> records, std::vector<Entry>& entries);
// Returns the ascending union of two ascending lists. Of equal keys it keeps the one in `newer`.
std::vector<const ArenaRecord*> MergeRecords(std::span<const ArenaRecord* const> newer,
                                             std::span<const ArenaRecord* const> older);
// Returns how many of the ascending `records` are below `key`, in time logarithmic in the result.
std::size_t CountRecordsBelow(std::span<const ArenaRecord* const> records, std::string_view key);

// Append-only memory for the entries that one store receives between two flushes. Records never
// move or change, so other threads may read them while the event loop appends more.
class RecordArena {
 public:
  // `max_bytes` only sizes the filter, which becomes less selective beyond that.
  explicit RecordArena(std::uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // The key has less than 64 KiB, and `key_hash` is its HashFilterKey. Records with the same
  // `lane_hash` lie close together.
  const ArenaRecord* Append(const Entry& entry, std::uint64_t key_hash, std::size_t lane_hash = 0);
  // Returns a Bloom filter of all keys so far, valid until the next Append. It is built on
  // demand, because followers rarely look up a key. Confined to the event loop.
  std::string_view GetFilter() const;

 private:
  // The records of one partition share a lane's chunks. Sorting and encoding visit them together,
  // and would otherwise miss the processor's caches and its TLB for each record.
  struct Lane {
    std::span<char> available;
    std::size_t used_bytes = 0;
  };
  static constexpr std::size_t kLaneCount = 32;

  char* AllocateChunk(std::size_t size_bytes);
  char* AllocateRecord(std::size_t lane_hash, std::size_t size_bytes);

  const std::uint64_t max_bytes_;
  mutable std::string filter_;
  mutable std::vector<std::uint64_t> unfiltered_key_hashes_;
  std::vector<std::unique_ptr<char[]>> chunks_;
  std::array<Lane, kLaneCount> lanes_;
};

}  // namespace rpstore::storage
