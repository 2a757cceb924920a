#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "storage/memtable/memtable_leaf.h"
#include "storage/memtable/write_buffer.h"

namespace rpstore::storage {

struct MemtableContents {
  PinnedLeaves leaves;
  WriteBuffer buffer;  // Its records override those of `leaves`.
};

// One partition's unflushed records: a buffer of the latest ones, and a two-level B-tree with
// copy-on-write leaves. A record enters the tree only when its order is needed. Pinning, splitting
// and concatenating the tree cost one pointer per leaf. The records belong to an arena that must
// outlive the memtable and its pinned leaves.
class Memtable {
 public:
  Memtable() = default;
  explicit Memtable(MemtableContents contents);

  // `record` replaces any with the same key. `key_hash` is HashFilterKey of the key in both.
  void AddRecord(const ArenaRecord* record, std::uint64_t key_hash);
  const ArenaRecord* Find(std::string_view key, std::uint64_t key_hash) const;
  // Moves the buffered records to the leaves. With `encodes_full_leaves`, it also encodes the
  // leaves that this fills, which the first scan of them would otherwise wait for.
  void DrainBuffer(bool encodes_full_leaves = false);

  // Divides the records into parts of about equal size, each with leaves of at most about
  // `max_part_bytes`, without sorting any. Requires !empty().
  std::vector<MemtableContents> Freeze(std::uint64_t max_part_bytes) &&;
  // Returns the leaves that overlap `range`. Later changes do not affect them.
  PinnedLeaves PinLeaves(const KeyRange& range);
  // Removes and returns the records whose keys are at least `key`.
  Memtable SplitAt(std::string_view key);
  // Every key of `right` must exceed every key of this memtable.
  void Append(Memtable right);
  void EraseRange(const KeyRange& range);

  bool empty() const { return slots_.empty() && buffer_.empty(); }
  // Both include records that a buffered one overwrites.
  std::uint64_t raw_bytes() const { return leaf_bytes_ + buffer_.raw_bytes(); }
  // Sorts nothing, since placement asks for thousands of ranges in one loop iteration.
  std::uint64_t EstimateRawBytes(const KeyRange& range) const;
  const WriteBuffer& buffer() const { return buffer_; }

 private:
  struct Slot {
    std::string_view first_key;
    std::shared_ptr<MemtableLeaf> leaf;
  };

  void DrainRange(const KeyRange& range) { InsertSorted(buffer_.TakeRange(range).SortRecords()); }
  // `records` must have ascending keys.
  void InsertSorted(MemtableLeaf::Records records, bool encodes_full_leaves = false);
  PinnedLeaves PinSlots(std::size_t begin, std::size_t end);
  // Returns the last slot whose first key is at most `key`, or slot 0. Requires a slot.
  std::size_t FindSlot(std::string_view key) const;
  // Like FindSlot, if the result is at least `begin` and probably close to it.
  std::size_t FindSlotFrom(std::string_view key, std::size_t begin) const;
  MemtableLeaf& GetMutableLeaf(std::size_t slot_index);
  // `cuts` are ascending record indexes, at least one.
  void SplitLeaf(std::size_t slot_index, std::span<const std::size_t> cuts);

  std::vector<Slot> slots_;
  std::uint64_t leaf_bytes_ = 0;
  WriteBuffer buffer_;
};

}  // namespace rpstore::storage
