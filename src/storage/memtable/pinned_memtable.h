#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "storage/memtable/memtable.h"

namespace rpstore::storage {

// Memtable records that no longer change: those of a snapshot, or of a table that awaits its flush.
// Never empty. Thread-safe, except where stated.
class PinnedMemtable {
 public:
  PinnedMemtable(MemtableContents contents, std::shared_ptr<const RecordArena> arena)
      : arena_(std::move(arena)), contents_(std::move(contents)) {}

  // Returns leaves that include the buffered records. The first call sorts those, and must be made
  // on the event loop. Most tables are flushed without any.
  const PinnedLeaves& GetCompleteLeaves() const {
    return contents_.buffer.empty() ? contents_.leaves : GetMergedLeaves();
  }
  // Confined to the event loop.
  const ArenaRecord* Find(std::string_view key, std::uint64_t key_hash) const;
  // Returns the smallest range that contains every key.
  KeyRange FindBounds() const;

  const MemtableContents& contents() const { return contents_; }
  const RecordArena& arena() const { return *arena_; }

 private:
  const PinnedLeaves& GetMergedLeaves() const;

  std::shared_ptr<const RecordArena> arena_;
  MemtableContents contents_;
  mutable PinnedLeaves merged_leaves_;
};

}  // namespace rpstore::storage
