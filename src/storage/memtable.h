#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "storage/record_arena.h"

namespace rpstore::storage {

// About one block of consecutive memtable records. Never empty.
struct MemtableLeaf {
  // Returns the index of the first record whose key is at least `key`.
  std::size_t FindLowerBound(std::string_view key) const;
  const ArenaRecord* Find(std::string_view key) const;
  // Appends the records with indexes in [begin, end) to `entries`.
  void AppendEntries(std::size_t begin, std::size_t end, std::vector<Entry>& entries) const;

  // These two are immutable once `pinned` is set, and any thread may then read them.
  std::vector<const ArenaRecord*> records;
  std::uint64_t raw_bytes = 0;

  // The remaining fields are confined to the event loop.
  bool pinned = false;
  std::uint32_t search_hint = 0;  // The result of the last search.
  mutable Slice encoded;          // `records` as a block, if a scan has encoded them.
};

using PinnedLeaves = std::vector<std::shared_ptr<const MemtableLeaf>>;

// The sorted index of one partition's unflushed records: a two-level B-tree with copy-on-write
// leaves. Pinning, splitting and concatenating cost one pointer per leaf. The records belong to an
// arena that must outlive the memtable and its pinned leaves.
class Memtable {
 public:
  // Replaces any record with the same key. It is fastest directly after Find for that key.
  void Insert(const ArenaRecord* record);
  const ArenaRecord* Find(std::string_view key);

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
  struct Position {
    std::size_t slot_index;
    std::size_t record_index;
    bool found;
  };

  // Returns the last slot whose first key is at most `key`, or slot 0. Requires !empty().
  std::size_t FindSlot(std::string_view key) const;
  Position Seek(std::string_view key);
  MemtableLeaf& GetMutableLeaf(std::size_t slot_index);
  void SplitLeaf(std::size_t slot_index, std::size_t record_index);

  std::vector<Slot> slots_;
  std::size_t slot_hint_ = 0;  // The slot of the last Seek. It may be out of range.
  std::uint64_t raw_bytes_ = 0;
};

// Returns the raw bytes of the records of `leaf` that lie in `range`.
std::uint64_t CountLeafBytes(const MemtableLeaf& leaf, const KeyRange& range);

}  // namespace rpstore::storage
