#include "storage/memtable/pinned_memtable.h"

#include <algorithm>

#include "storage/bloom_filter.h"

namespace rpstore::storage {

const ArenaRecord* PinnedMemtable::Find(std::string_view key, std::uint64_t key_hash) const {
  if (!MatchesFilter(arena_->GetFilter(), key_hash)) return nullptr;
  if (const ArenaRecord* record = contents_.buffer.Find(key, key_hash)) return record;
  const auto position =
      std::partition_point(contents_.leaves.begin(), contents_.leaves.end(),
                           [key](const auto& leaf) { return leaf->last_key() < key; });
  return position == contents_.leaves.end() ? nullptr : (*position)->Find(key);
}

KeyRange PinnedMemtable::FindBounds() const {
  const auto& [leaves, buffer] = contents_;
  if (leaves.empty()) return buffer.FindBounds();
  KeyRange bounds{std::string(leaves.front()->first_key()),
                  KeyRange::ForKey(leaves.back()->last_key()).high};
  if (buffer.empty()) return bounds;
  const KeyRange buffer_bounds = buffer.FindBounds();
  return {std::min(bounds.low, buffer_bounds.low), std::max(bounds.high, buffer_bounds.high)};
}

const PinnedLeaves& PinnedMemtable::GetMergedLeaves() const {
  if (merged_leaves_.empty()) merged_leaves_ = Memtable(contents_).PinLeaves(KeyRange::All());
  return merged_leaves_;
}

}  // namespace rpstore::storage
