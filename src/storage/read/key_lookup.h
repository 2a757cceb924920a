#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/partition/partition_map.h"
#include "storage/store_context.h"

namespace rpstore::storage {

// Point lookups. The contracts are those of RecordStore::FindCached and RecordStore::LoadKey.
class KeyLookup {
 public:
  KeyLookup(StoreContext& context, PartitionMap& partitions)
      : context_(context), partitions_(partitions) {}

  // Returns the filter of all runs of `partition`, which is much faster than FindCached. It is
  // valid until the next call of another method.
  const PartitionFilter& GetRunFilter(Partition& partition);
  Lookup FindCached(std::string_view key, bool may_be_in_memtable) {
    return Search(key, may_be_in_memtable).lookup;
  }
  void LoadKey(std::string_view key, Callback<Status> done) {
    ContinueLoad(std::string(key), {}, std::move(done));
  }

 private:
  struct SearchResult {
    Lookup lookup;
    const TableRef* uncached_table = nullptr;  // Set for kNotCached.
  };
  // Everything that the search for one key needs from one table.
  struct LoadedTable {
    std::shared_ptr<Table> table;
    std::shared_ptr<const TableContents> contents;  // Null if the table was in memory.
    std::size_t block_index = 0;
    std::shared_ptr<const DecodedEntries> block;  // Null if no block can contain the key.
  };

  SearchResult Search(std::string_view key, bool may_be_in_memtable);
  // Returns nullopt if `table` has no version of `key`.
  std::optional<Lookup> SearchTable(const std::shared_ptr<Table>& table, std::string_view key,
                                    std::uint64_t key_hash);
  // Loads one table at a time and searches again, because the runs may change during a disk read.
  void ContinueLoad(std::string key, std::vector<LoadedTable> loaded, Callback<Status> done);
  static Result<LoadedTable> LoadTable(ReadSource source, std::string_view key);

  StoreContext& context_;
  PartitionMap& partitions_;
};

}  // namespace rpstore::storage
