#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "storage/memtable_leaf.h"

namespace rpstore::storage {

// The sorted index of one partition's unflushed records: a two-level B-tree with copy-on-write
// leaves. Pinning, splitting and concatenating cost one pointer per leaf. The records belong to an
// arena that must outlive the memtable and its pinned leaves.
class Memtable {
 public:
  // `records` must be non-empty with ascending keys, and replace those with the same keys.
  void InsertSorted(MemtableLeaf::Records records);
  const ArenaRecord* Find(std::string_view key) const;

  // Returns the leaves that overlap `range`. Later changes do not affect them.
  PinnedLeaves PinLeaves(const KeyRange& range);
  // Removes and returns the records whose keys are at least `key`.
  Memtable SplitAt(std::string_view key);
  // Every key of `right` must exceed every key of this memtable.
  void Append(Memtable right);
  void EraseRange(const KeyRange& range);

  bool empty() const { return slots_.empty(); }
  std::uint64_t raw_bytes() const { return raw_bytes_; }
  std::uint64_t CountRawBytes(const KeyRange& range) const;

 private:
  struct Slot {
    std::string_view first_key;
    std::shared_ptr<MemtableLeaf> leaf;
  };

  // Returns the last slot whose first key is at most `key`, or slot 0. Requires !empty().
  std::size_t FindSlot(std::string_view key) const;
  // Like FindSlot, if the result is at least `begin` and probably close to it.
  std::size_t FindSlotFrom(std::string_view key, std::size_t begin) const;
  MemtableLeaf& GetMutableLeaf(std::size_t slot_index);
  // `cuts` are ascending record indexes, at least one.
  void SplitLeaf(std::size_t slot_index, std::span<const std::size_t> cuts);

  std::vector<Slot> slots_;
  std::uint64_t raw_bytes_ = 0;
};

}  // namespace rpstore::storage
