// Parses arbitrary bytes as a table index, and reads all of it.

#include "base/error.h"
#include "storage/bloom_filter.h"
#include "storage/table/table_index.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace storage = rpstore::storage;
  const rpstore::Slice bytes(std::string(data, data + size));
  if (const auto index = storage::TableIndex::Parse(bytes, /*checksum_seed=*/0)) {
    for (std::size_t block_index = 0; block_index < index->block_count(); ++block_index) {
      const storage::BlockInfo block = index->GetBlock(block_index);
      RP_CHECK(block.encoded_bytes > 0);
      const storage::BlockTimes times = index->GetBlockTimes(block_index);
      RP_CHECK(times.column_offset + times.column_bytes >= times.column_offset);
      const std::string keys = std::string(block.first_key).append(block.last_key);
      storage::MatchesFilter(index->filter(), std::hash<std::string>()(keys));
    }
  }
  return 0;
}
