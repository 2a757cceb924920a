#include "storage/table/key_gap.h"

namespace rpstore::storage {
namespace {

// Requires that `range` lies strictly between the first and the last key of the block.
KeyGap FindGapInBlock(const TableContents& contents, std::size_t index, const KeyRange& range) {
  Result<DecodedEntries> decoded;
  if (contents.has_leaves()) {
    const MemtableLeaf& leaf = *contents.leaves()[index];
    const std::size_t next_index = leaf.FindLowerBound(range.low);
    leaf.AppendEntries(next_index - 1, next_index + 1, decoded->entries);
  } else {
    decoded = contents.ReadBlocks({index, index + 1}, IoMode::kCachedOnly)
                  .and_then([](const std::vector<Slice>& blocks) {
                    return DecodeBlock(blocks.front(), {.skips_values = true});
                  });
    if (!decoded) return {.uncached_key = std::string(contents.GetBlock(index).first_key)};
  }
  const std::size_t next_index = CountEntriesBelow(decoded->entries, range.low);
  const std::string_view next_key = decoded->entries[next_index].key;
  if (next_key < range.high) return {};
  return {
      KeyRange{KeyRange::ForKey(decoded->entries[next_index - 1].key).high, std::string(next_key)}};
}

KeyGap FindGapInTable(const TableContents& contents, const KeyRange& range) {
  const BlockInterval interval = contents.FindOverlappingBlocks(range);
  if (!interval.empty()) {
    const BlockInfo block = contents.GetBlock(interval.begin);
    if (range.Contains(block.first_key) || range.Contains(block.last_key)) return {};
    return FindGapInBlock(contents, interval.begin, range);
  }
  KeyRange gap = KeyRange::All();
  if (interval.begin > 0)
    gap.low = KeyRange::ForKey(contents.GetBlock(interval.begin - 1).last_key).high;
  if (interval.begin < contents.block_count())
    gap.high = contents.GetBlock(interval.begin).first_key;
  return {std::move(gap)};
}

}  // namespace

KeyGap FindKeyGap(const TableRef& reference, const KeyRange& range, TableCache& cache) {
  const KeyRange searched = range.Intersect(reference.clip);
  const std::shared_ptr<Table>& table = reference.table;
  if (table->contents == nullptr) {
    if (cache.IsOverflowing()) return {};
    auto loaded = TableContents::Load(table->location, IoMode::kCachedOnly);
    if (!loaded) return {.uncached_key = searched.low};
    cache.InsertContents(table, std::move(*loaded));
  }
  KeyGap gap = FindGapInTable(*table->contents, searched);
  if (gap.range) gap.range = gap.range->Intersect(reference.clip);
  return gap;
}

}  // namespace rpstore::storage
