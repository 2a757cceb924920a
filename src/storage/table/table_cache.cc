#include "storage/table/table_cache.h"

#include <algorithm>

#include "format/block_builder.h"

namespace rpstore::storage {
namespace {

// Decoded blocks only serve point lookups that follow each other closely.
constexpr std::uint64_t kMaxBlockCacheBytes = std::uint64_t{16} << 20;

}  // namespace

TableCache::TableCache(Runtime& runtime, std::uint64_t capacity_bytes)
    : runtime_(runtime),
      block_capacity_bytes_(std::min(capacity_bytes / 8, kMaxBlockCacheBytes)),
      index_capacity_bytes_(capacity_bytes - block_capacity_bytes_) {}

void TableCache::InsertContents(const std::shared_ptr<Table>& table,
                                std::shared_ptr<const TableContents> contents) {
  table->recently_used = true;
  if (table->cache_charge) return;
  table->cache_charge.emplace(index_bytes_, sizeof(TableContents) + contents->index().size_bytes());
  table->contents = std::move(contents);
  clock_.push_back(table);
  if (clock_.size() > clock_purge_size_) {
    std::erase_if(clock_, [](const std::weak_ptr<Table>& entry) { return entry.expired(); });
    clock_purge_size_ = 2 * clock_.size();
  }
  if (*index_bytes_ > index_capacity_bytes_) ScheduleEviction();
}

void TableCache::InstallWrittenTable(const std::shared_ptr<Table>& table, WrittenTable written) {
  ++generation_;
  table->stats = written.stats;
  table->location = std::move(written.location);
  InsertContents(table, std::move(written.contents));
}

const DecodedEntries* TableCache::FindBlock(const Table& table, std::size_t block_index) const {
  const auto position = blocks_.find(BlockKey(&table, block_index));
  return position == blocks_.end() ? nullptr : position->second.entries.get();
}

const DecodedEntries* TableCache::InsertBlock(const std::shared_ptr<Table>& table,
                                              std::size_t block_index,
                                              std::shared_ptr<const DecodedEntries> block) {
  const BlockKey key(table.get(), block_index);
  CachedBlock& cached = blocks_[key];
  if (cached.entries == nullptr) {
    const std::uint64_t size_bytes =
        sizeof(Table) + CountRawBytes(block->entries) + block->entries.capacity() * sizeof(Entry);
    cached = {std::move(block), table, size_bytes};
    block_order_.push_back(key);
    block_bytes_ += size_bytes;
    if (block_bytes_ > block_capacity_bytes_) ScheduleEviction();
  }
  return cached.entries.get();
}

void TableCache::ScheduleEviction() {
  if (std::exchange(eviction_scheduled_, true)) return;
  runtime_.Defer(guard_.Wrap([this] {
    eviction_scheduled_ = false;
    EvictEntries();
  }));
}

void TableCache::EvictEntries() {
  for (; block_bytes_ > block_capacity_bytes_; block_order_.pop_front()) {
    block_bytes_ -= blocks_.extract(block_order_.front()).mapped().size_bytes;
  }
  for (; *index_bytes_ > index_capacity_bytes_ && !clock_.empty(); clock_.pop_front()) {
    const std::shared_ptr<Table> table = clock_.front().lock();
    if (table == nullptr) continue;
    if (std::exchange(table->recently_used, false)) {
      clock_.push_back(table);
    } else {
      ++generation_;
      table->contents.reset();
      table->cache_charge.reset();
    }
  }
}

}  // namespace rpstore::storage
