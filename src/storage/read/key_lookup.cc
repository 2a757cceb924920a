#include "storage/read/key_lookup.h"

#include "base/error.h"
#include "format/merge.h"
#include "storage/bloom_filter.h"

namespace rpstore::storage {
namespace {

// Errors on the event loop also yield this. LoadKey repeats the read and returns the error.
constexpr Lookup kNotCached{Lookup::State::kNotCached};
// Eviction waits for the end of the loop iteration, so one iteration must not load without limit.
constexpr Lookup kCacheFull{.state = Lookup::State::kNotCached, .is_cache_full = true};

Lookup ToLookup(const Entry& entry) {
  return {entry.tombstone ? Lookup::State::kAbsent : Lookup::State::kFound, entry.value};
}

// Returns the only block that can contain `key`, if the filter and the index allow one.
std::optional<std::size_t> FindCandidateBlock(const TableContents& contents, std::string_view key,
                                              std::uint64_t key_hash) {
  if (!MatchesFilter(contents.index().filter(), key_hash)) return std::nullopt;
  const std::size_t index = contents.FindBlock(key);
  if (index == contents.block_count() || key < contents.GetBlock(index).first_key) {
    return std::nullopt;
  }
  return index;
}

Result<std::shared_ptr<const DecodedEntries>> ReadDecodedBlock(const TableContents& contents,
                                                               std::size_t index, IoMode mode) {
  return contents.ReadBlocks({index, index + 1}, mode)
      .and_then([](const std::vector<Slice>& blocks) { return DecodeBlock(blocks.front()); })
      .map([](DecodedEntries block) {
        return std::make_shared<const DecodedEntries>(std::move(block));
      });
}

}  // namespace

const PartitionFilter& KeyLookup::GetRunFilter(Partition& partition) {
  const std::uint64_t generation = context_.engine().cache.generation();
  if (!partition.filter || partition.filter->cache_generation() != generation) {
    partition.filter.emplace(partition.run_list(), generation);
  }
  return *partition.filter;
}

KeyLookup::SearchResult KeyLookup::Search(std::string_view key, bool may_be_in_memtable) {
  if (!context_.filter().Matches(key)) return {};
  Partition& partition = partitions_.Find(key);
  const std::uint64_t key_hash = HashFilterKey(key);
  if (const ArenaRecord* record =
          may_be_in_memtable ? partition.memtable.Find(key, key_hash) : nullptr) {
    return {ToLookup(record->ToEntry())};
  }
  // The search may load a filter that the partition's filter lacks.
  if (partition.filter && !partition.filter->is_complete()) partition.filter.reset();
  for (const Run& run : partition.runs()) {
    const TableRef* table = run.FindTable(key);
    if (table == nullptr || !table->filter.Matches(key)) continue;
    if (const std::optional<Lookup> lookup = SearchTable(table->table, key, key_hash)) {
      return {*lookup, lookup->state == Lookup::State::kNotCached ? table : nullptr};
    }
  }
  return {};
}

std::optional<Lookup> KeyLookup::SearchTable(const std::shared_ptr<Table>& table,
                                             std::string_view key, std::uint64_t key_hash) {
  TableCache& cache = context_.engine().cache;
  if (table->contents == nullptr) {
    if (cache.IsOverflowing()) return kCacheFull;
    auto loaded = TableContents::Load(table->location, IoMode::kCachedOnly);
    if (!loaded) return kNotCached;
    cache.InsertContents(table, std::move(*loaded));
  }
  table->recently_used = true;
  const TableContents& contents = *table->contents;
  if (contents.has_leaves()) {
    const ArenaRecord* record = contents.memtable().Find(key, key_hash);
    return record == nullptr ? std::nullopt : std::optional(ToLookup(record->ToEntry()));
  }
  const std::optional<std::size_t> block_index = FindCandidateBlock(contents, key, key_hash);
  if (!block_index) return std::nullopt;
  const DecodedEntries* block = cache.FindBlock(*table, *block_index);
  if (block == nullptr) {
    if (cache.IsOverflowing()) return kCacheFull;
    auto decoded = ReadDecodedBlock(contents, *block_index, IoMode::kCachedOnly);
    if (!decoded) return kNotCached;
    context_.engine().lookup_blocks.Increment();
    block = cache.InsertBlock(table, *block_index, std::move(*decoded));
  }
  const Entry* entry = FindEntry(block->entries, key);
  return entry == nullptr ? std::nullopt : std::optional(ToLookup(*entry));
}

Result<KeyLookup::LoadedTable> KeyLookup::LoadTable(ReadSource source, std::string_view key) {
  if (Status status = LoadSources({&source, 1}, IoMode::kBlocking); !status.ok()) {
    return MakeError(std::move(status));
  }
  LoadedTable loaded;
  if (source.location.file != nullptr) loaded.contents = source.contents;
  if (const auto block_index = FindCandidateBlock(*source.contents, key, HashFilterKey(key))) {
    auto block = ReadDecodedBlock(*source.contents, *block_index, IoMode::kBlocking);
    if (!block) return MakeError(block.error());
    loaded.block_index = *block_index;
    loaded.block = std::move(*block);
  }
  return loaded;
}

void KeyLookup::ContinueLoad(std::string key, std::vector<LoadedTable> loaded,
                             Callback<Status> done) {
  // Earlier rounds' results may have been evicted since.
  TableCache& cache = context_.engine().cache;
  for (const LoadedTable& entry : loaded) {
    if (entry.contents != nullptr) cache.InsertContents(entry.table, entry.contents);
    if (entry.block != nullptr) cache.InsertBlock(entry.table, entry.block_index, entry.block);
  }
  const TableRef* uncached = Search(key, /*may_be_in_memtable=*/true).uncached_table;
  if (uncached == nullptr) return done(Status::Ok());
  context_.engine().blocking_reads.Increment();
  context_.RunJob(
      WorkClass::kForeground,
      [source = uncached->ToSource(), key]() mutable { return LoadTable(std::move(source), key); },
      [this, key, table = uncached->table, loaded = std::move(loaded),
       done = std::move(done)](Result<LoadedTable> result) mutable {
        if (!result) return done(context_.ReportIfCorrupt(result.error()));
        result->table = std::move(table);
        loaded.push_back(std::move(*result));
        ContinueLoad(std::move(key), std::move(loaded), std::move(done));
      });
}

}  // namespace rpstore::storage
