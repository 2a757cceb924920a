#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "rpstore/key_codec.h"
#include "storage/table/memory_charge.h"
#include "storage/table/table_contents.h"

namespace rpstore::storage {

struct TableStats {
  std::uint64_t entry_count = 0;
  std::uint64_t tombstone_count = 0;
  std::uint64_t raw_bytes = 0;
  // Over GetKeyTime of the keys. They are known once the table is on disk.
  Timestamp median_key_time = Timestamp::max();
  Timestamp max_key_time = Timestamp::max();
  Timestamp min_key_time = Timestamp::min();  // Not known for a table of format version 1.
  CommitTime max_commit_time = 0;             // An upper bound, which includes tombstones.

  void AddBlock(const BlockHeader& header, CommitTime block_max_commit_time) {
    max_commit_time = std::max(max_commit_time, block_max_commit_time);
    entry_count += header.entry_count;
    tombstone_count += header.tombstone_count;
    raw_bytes += header.raw_bytes;
  }
};

// The disk bytes that are no longer needed, as measured for one reference to a table.
struct TableGarbage {
  KeyRange clip;
  KeyFilter filter;
  std::uint64_t hidden_bytes = 0;    // Of the versions in older runs that its entries hide.
  std::uint64_t filtered_bytes = 0;  // Of its own entries that do not match `filter`.
};

// A fixed set of sorted entries. A table starts in memory or on disk. A flush moves it to disk in
// place, so the runs, snapshots and checkpoints that refer to it need no update. It is confined to
// the event loop, except that `stats` and `location` are immutable once it is on disk.
struct Table {
  bool is_on_disk() const { return location.file != nullptr; }

  // Never null while the table is in memory. Afterwards TableCache loads and evicts it.
  std::shared_ptr<const TableContents> contents;
  bool recently_used = false;
  std::optional<MemoryCharge> cache_charge;
  std::vector<TableGarbage> garbage;  // With disjoint clips. Not saved.

  TableStats stats;
  TableLocation location;
};

// A table as a flush or a compaction has written it.
struct WrittenTable {
  TableStats stats;
  TableLocation location;
  std::shared_ptr<const TableContents> contents;
};

// The entries of a table that lie in `clip` and match `filter`. Splits and bulk erasures only
// narrow these two.
struct TableRef {
  // Returns a reference to every entry of `table`, whose contents must be loaded.
  static TableRef ForWholeTable(std::shared_ptr<Table> table);

  // Returns the part inside `range`, or nullopt if that is known to have no entry.
  std::optional<TableRef> ClipTo(const KeyRange& range) const;
  // Scales a quantity of the whole table to the estimated fraction inside `clip`.
  std::uint64_t ScaleToClip(std::uint64_t table_quantity) const;
  ReadSource ToSource() const { return {clip, table->contents, table->location, filter}; }

  KeyRange clip;
  std::shared_ptr<Table> table;
  std::uint64_t raw_bytes = 0;  // An estimate, which includes the entries that `filter` hides.
  KeyFilter filter;
};

// Returns an in-memory table of `contents`, which must not be empty. Its sizes include overwritten
// records.
TableRef CreateLeafTable(MemtableContents contents, std::shared_ptr<const RecordArena> arena);

// Verifies the blocks of `run` and returns in-memory tables of those that overlap its clip and
// `range`, in ascending order. A block without a commit time column gets `default_commit_time`.
Result<std::vector<TableRef>> CreateBlockTables(const BlockRun& run, const KeyRange& range,
                                                CommitTime default_commit_time);

// Returns one in-memory table of all blocks of `tables`, which come from CreateBlockTables, ascend,
// hide none of their entries and are not on disk.
TableRef ConcatenateBlockTables(std::span<const TableRef> tables);

}  // namespace rpstore::storage
