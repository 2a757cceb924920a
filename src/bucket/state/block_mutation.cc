#include "bucket/state/block_mutation.h"

#include <algorithm>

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

void VisitRecordMutations(const MutationView& mutation,
                          absl::FunctionRef<void(const MutationView&)> visit) {
  if (!mutation.HasBlocks()) return visit(mutation);
  const wire::Mutation::Kind kind =
      mutation.kind == wire::Mutation::INSERT_BLOCKS ? wire::Mutation::INSERT : wire::Mutation::PUT;
  std::uint64_t sequence = mutation.sequence;
  VisitListedRecords(ListBlocks(mutation), {}, [&](const Entry& entry) {
    visit({kind, sequence++, entry.key, entry.value});
  });
}

void VisitClippedMutations(const MutationView& mutation, const KeyRange& range,
                           absl::FunctionRef<void(const MutationView&)> visit) {
  const auto is_inside = [&range](const ListedBlock& listed) {
    return range.Contains(listed.header.first_key) && range.Contains(listed.header.last_key);
  };
  const ListedBlocks blocks = ListBlocks(mutation);
  MutationView part = mutation;
  for (auto begin = blocks.begin(), end = begin; begin != blocks.end(); begin = end) {
    end = is_inside(*begin) ? std::find_if_not(begin, blocks.end(), is_inside) : begin + 1;
    const std::span<const ListedBlock> part_blocks(begin, end);
    part.key = begin->header.first_key;
    part.value = GetListBytes(part_blocks);
    if (is_inside(*begin)) {
      visit(part);
    } else if (range.Overlaps(GetListBounds(part_blocks))) {
      VisitRecordMutations(part, [&](const MutationView& record) {
        if (range.Contains(record.key)) visit(record);
      });
    }
    part.sequence += CountListRecords(part_blocks);
  }
}

bool HasRecordBefore(std::span<const ListedBlock> blocks, Timestamp cutoff) {
  const storage::KeyFilter filter{.min_time = cutoff};
  bool has_record = false;
  for (const ListedBlock& listed : blocks) {
    if (!filter.MayHideKeys(listed.header.first_key, listed.header.last_key)) continue;
    VisitListedRecords({&listed, 1}, {.skips_values = true},
                       [&](const Entry& entry) { has_record |= filter.IsExpired(entry.key); });
  }
  return has_record;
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
