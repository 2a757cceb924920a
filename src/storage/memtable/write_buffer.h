#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "storage/memtable/record_arena.h"

namespace rpstore::storage {

// Records in order of arrival. Sorting many of them at once is far cheaper than inserting each into
// a sorted structure, and a flush can do it on a worker thread. The const methods are thread-safe.
class WriteBuffer {
 public:
  // Sorting this many records takes about 2 ms.
  static constexpr std::size_t kCapacity = 16384;

  // Requires size() < kCapacity. `key_hash` is HashFilterKey of the key, here and in Find.
  void AddRecord(const ArenaRecord* record, std::uint64_t key_hash);
  // Removes and returns the records of `range`.
  WriteBuffer TakeRange(const KeyRange& range);

  // Returns the latest record of `key`, or nullptr. It takes linear time.
  const ArenaRecord* Find(std::string_view key, std::uint64_t key_hash) const;
  // Returns the bytes of the records of `range`, extrapolated from a few hundred records.
  std::uint64_t EstimateRawBytes(const KeyRange& range) const;
  // Returns the latest record of each key, in ascending order.
  std::vector<const ArenaRecord*> SortRecords() const;
  // Returns the smallest range that contains every key. Requires !empty().
  KeyRange FindBounds() const;

  bool empty() const { return records_.empty(); }
  // Both count overwritten records too.
  std::size_t size() const { return records_.size(); }
  std::uint64_t raw_bytes() const { return raw_bytes_; }
  // An upper bound, which TakeRange does not lower.
  CommitTime max_commit_time() const { return max_commit_time_; }

 private:
  void AppendRow(const ArenaRecord* record, std::uint64_t abbreviation, std::uint32_t hash);

  std::string_view reference_key_;
  // These three have one element per record.
  std::vector<const ArenaRecord*> records_;
  std::vector<std::uint64_t> abbreviations_;  // Relative to `reference_key_`.
  std::vector<std::uint32_t> hashes_;
  std::uint64_t raw_bytes_ = 0;
  CommitTime max_commit_time_ = 0;
};

}  // namespace rpstore::storage
