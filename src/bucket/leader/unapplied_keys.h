#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string_view>
#include <vector>

#include "base/key_range.h"

namespace rpstore::bucket {

// A superset of the keys in a leader's unapplied write entries: two generations of a Bloom filter,
// of which the older one is cleared once all its entries are applied.
class UnappliedKeys {
 public:
  // Call before the keys of each entry. The latest `unapplied_entry_count` earlier entries are not
  // applied yet.
  void StartEntry(std::size_t unapplied_entry_count);
  void Prefetch(std::uint64_t key_hash) const {
    __builtin_prefetch(&slots_[key_hash % kSlotCount]);
  }
  // Adds a key of the current entry. Returns false only if neither that entry nor an unapplied one
  // has a key with `key_hash`.
  bool TestAndAdd(std::uint64_t key_hash) {
    const std::uint64_t mask = GetBit(key_hash >> 40) | GetBit(key_hash >> 46) |
                               GetBit(key_hash >> 52) | GetBit(key_hash >> 58);
    Slot& slot = slots_[key_hash % kSlotCount];
    const bool may_contain = (mask & ~slot[0]) == 0 || (mask & ~slot[1]) == 0;
    slot[generation_] |= mask;
    ++generation_key_count_;
    return may_contain;
  }
  // Adds every key of `range` to the current entry. Only IsInRange finds those.
  void AddRange(KeyRange range) { ranges_.push_back({entry_count_, std::move(range)}); }
  bool has_ranges() const { return !ranges_.empty(); }
  bool IsInRange(std::string_view key) const;
  // The current entry was appended to the log.
  void FinishEntry() {
    ++generation_entry_count_;
    ++entry_count_;
  }

 private:
  using Slot = std::array<std::uint64_t, 2>;  // One word for each generation.
  static constexpr std::size_t kSlotCount = 4096;

  struct EntryRange {
    std::uint64_t entry_number = 0;
    KeyRange range;
  };

  static std::uint64_t GetBit(std::uint64_t number) { return std::uint64_t{1} << (number & 63); }

  std::vector<Slot> slots_;  // Empty until the first entry.
  std::size_t generation_ = 0;
  std::size_t generation_key_count_ = 0;
  std::size_t generation_entry_count_ = 0;
  std::uint64_t entry_count_ = 0;
  std::deque<EntryRange> ranges_;
};

}  // namespace rpstore::bucket
