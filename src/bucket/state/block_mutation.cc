#include "bucket/state/block_mutation.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "storage/table/key_filter.h"

namespace rpstore::bucket {

ListedBlocks ListBlocks(const MutationView& mutation) {
  return ParseBlockList(mutation.value).value();
}

KeyRegion GetBlockRegion(const MutationView& mutation) {
  return {GetListBounds(ListBlocks(mutation)), mutation.slots};
}

std::size_t CountRecords(const MutationView& mutation) {
  return mutation.HasBlocks() ? CountListRecords(ListBlocks(mutation)) : 1;
}

MutationView MakeRecordMutation(const MutationView& mutation, std::size_t index,
                                const Entry& entry) {
  const bool is_insert = mutation.kind == wire::Mutation::INSERT_BLOCKS;
  return {is_insert ? wire::Mutation::INSERT : wire::Mutation::PUT, mutation.sequence + index,
          entry.key, entry.value};
}

void VisitRecordMutations(const MutationView& mutation,
                          absl::FunctionRef<void(const MutationView&)> visit) {
  if (!mutation.HasBlocks()) return visit(mutation);
  const DecodedEntries decoded = DecodeBlockList(ListBlocks(mutation)).value();
  for (std::size_t index = 0; index < decoded.entries.size(); ++index) {
    visit(MakeRecordMutation(mutation, index, decoded.entries[index]));
  }
}

bool HasRecordBefore(std::span<const ListedBlock> blocks, Timestamp cutoff) {
  const storage::KeyFilter filter{.min_time = cutoff};
  return absl::c_any_of(blocks, [&](const ListedBlock& listed) {
    if (!filter.MayHideKeys(listed.header.first_key, listed.header.last_key)) return false;
    DecodedEntries decoded;
    const std::span<const Entry> entries =
        DecodeVerifiedBlock(listed.header, {.skips_values = true}, decoded).value();
    return absl::c_any_of(entries, [&](const Entry& entry) { return filter.IsExpired(entry.key); });
  });
}

void StoreBlocks(RecordStore& store, const MutationView& mutation, const Slice& entry,
                 const KeyRegion& region) {
  if (region.slots.Covers(mutation.slots)) {
    BlockRun run = ConvertListToRun(ListBlocks(mutation), entry);
    run.clip = run.clip.Intersect(region.range);
    RP_CHECK(store.PutBlocks(run).ok());
    return;
  }
  VisitRecordMutations(mutation, [&](const MutationView& record) {
    if (region.Contains(record.key)) store.Put(record.key, record.value);
  });
}

}  // namespace rpstore::bucket
