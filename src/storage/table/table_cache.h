#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "runtime/runtime.h"
#include "storage/table/table.h"

namespace rpstore::storage {

// Bounds the memory that a node's table indexes, filters and decoded blocks use. Encoded blocks are
// left to the page cache. Eviction runs as a task of its own, so whatever is inserted stays cached
// until the current task returns. Confined to the event loop.
class TableCache {
 public:
  TableCache(Runtime& runtime, std::uint64_t capacity_bytes);

  // Sets the contents of `table`, which must be on disk, unless they are already cached.
  void InsertContents(const std::shared_ptr<Table>& table,
                      std::shared_ptr<const TableContents> contents);
  // Marks `table` as on disk, as described by `written`, and caches its contents.
  void InstallWrittenTable(const std::shared_ptr<Table>& table, WrittenTable written);

  // Returns nullptr if the block is not cached.
  const DecodedEntries* FindBlock(const Table& table, std::size_t block_index) const;
  const DecodedEntries* InsertBlock(const std::shared_ptr<Table>& table, std::size_t block_index,
                                    std::shared_ptr<const DecodedEntries> block);

  std::uint64_t GetUsedBytes() const { return *index_bytes_ + block_bytes_; }
  // Whether the current task has inserted so much that it must load no more.
  bool IsOverflowing() const {
    return block_bytes_ > 2 * block_capacity_bytes_ ||
           *index_bytes_ > index_capacity_bytes_ + block_capacity_bytes_;
  }
  // Changes whenever a table's contents are evicted or replaced.
  std::uint64_t generation() const { return generation_; }

 private:
  using BlockKey = std::pair<const Table*, std::size_t>;
  struct CachedBlock {
    std::shared_ptr<const DecodedEntries> entries;
    // Keeps the table's allocation, and so the address in the key, from being reused.
    std::weak_ptr<Table> table;
    std::uint64_t size_bytes = 0;
  };

  void ScheduleEviction();
  void EvictEntries();

  Runtime& runtime_;
  const std::uint64_t block_capacity_bytes_;
  const std::uint64_t index_capacity_bytes_;
  const std::shared_ptr<MemoryCounter> index_bytes_ = std::make_shared<MemoryCounter>(0);
  std::deque<std::weak_ptr<Table>> clock_;  // Second-chance order of the tables with contents.
  std::size_t clock_purge_size_ = 0;        // The size at which destroyed tables are removed.
  absl::flat_hash_map<BlockKey, CachedBlock> blocks_;
  std::deque<BlockKey> block_order_;  // Oldest first.
  std::uint64_t block_bytes_ = 0;
  std::uint64_t generation_ = 0;
  bool eviction_scheduled_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::storage
