#include "storage/memtable/memtable.h"

#include <algorithm>
#include <iterator>

#include "format/exponential_search.h"
#include "storage/bloom_filter.h"

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxLeafRecords = 256;
constexpr std::uint64_t kMaxLeafBytes = std::uint64_t{64} << 10;

// Returns the indexes that cut `leaf` into parts of at least half the limits, if it exceeds one.
std::vector<std::size_t> FindLeafCuts(const MemtableLeaf& leaf) {
  std::vector<std::size_t> cuts;
  if (leaf.size() <= kMaxLeafRecords && leaf.raw_bytes() <= kMaxLeafBytes) return cuts;
  const std::size_t part_count =
      std::max(2 * leaf.size() / kMaxLeafRecords, 2 * leaf.raw_bytes() / kMaxLeafBytes);
  const std::size_t part_records = (leaf.size() + part_count - 1) / part_count;
  std::uint64_t part_bytes = 0;
  std::size_t start = 0;
  std::size_t index = 0;
  VisitRecords(leaf.records(), [&](const ArenaRecord* record) {
    const std::uint64_t record_bytes = record->raw_bytes();
    part_bytes += record_bytes;
    if (index - start == part_records || (part_bytes > kMaxLeafBytes && index > start)) {
      cuts.push_back(start = index);
      part_bytes = record_bytes;
    }
    ++index;
  });
  return cuts;
}

}  // namespace

Memtable::Memtable(MemtableContents contents) : buffer_(std::move(contents.buffer)) {
  for (const auto& leaf : contents.leaves) {
    // A pinned leaf is copied before any change.
    slots_.push_back({leaf->first_key(), std::const_pointer_cast<MemtableLeaf>(leaf)});
    leaf_bytes_ += leaf->raw_bytes();
  }
}

void Memtable::AddRecord(const ArenaRecord* record, std::uint64_t key_hash) {
  buffer_.AddRecord(record, key_hash);
  if (buffer_.size() == WriteBuffer::kCapacity) DrainBuffer();
}

void Memtable::DrainBuffer(bool encodes_full_leaves) {
  InsertSorted(std::exchange(buffer_, {}).SortRecords(), encodes_full_leaves);
}

std::vector<MemtableContents> Memtable::Freeze(std::uint64_t max_part_bytes) && {
  const std::uint64_t part_bytes = leaf_bytes_ / (leaf_bytes_ / max_part_bytes + 1) + 1;
  std::vector<MemtableContents> parts;
  for (std::size_t begin = 0, end = 0;; begin = end) {
    for (std::uint64_t bytes = 0; end < slots_.size() && bytes < part_bytes; ++end) {
      bytes += slots_[end].leaf->raw_bytes();
    }
    if (end == slots_.size()) {
      parts.push_back({PinSlots(begin, end), std::move(buffer_)});
      return parts;
    }
    parts.push_back(
        {PinSlots(begin, end), buffer_.TakeRange({"", std::string(slots_[end].first_key)})});
  }
}

void Memtable::InsertSorted(MemtableLeaf::Records records, bool encodes_full_leaves) {
  if (records.empty()) return;
  if (slots_.empty()) {
    slots_.push_back({records.front()->key(), std::make_shared<MemtableLeaf>(records.first(1))});
    leaf_bytes_ = records.front()->raw_bytes();
  }
  std::vector<std::pair<std::size_t, MemtableLeaf::Records>> batches;
  for (std::size_t index = 0; !records.empty(); ++index) {
    index = FindSlotFrom(records.front()->key(), index);
    __builtin_prefetch(slots_[index].leaf.get());
    __builtin_prefetch(slots_[index].leaf.get() + 1);
    const std::size_t count = index + 1 == slots_.size()
                                  ? records.size()
                                  : CountRecordsBelow(records, slots_[index + 1].first_key);
    batches.emplace_back(index, records.first(count));
    records = records.subspan(count);
  }
  // In descending order, a split does not move the slots of the remaining batches.
  for (auto batch = batches.rbegin(); batch != batches.rend(); ++batch) {
    if (batch + 1 != batches.rend()) {
      batch[1].second.front()->PrefetchKey();
      slots_[batch[1].first].leaf->Prefetch();
    }
    const std::size_t index = batch->first;
    MemtableLeaf& leaf = GetMutableLeaf(index);
    leaf_bytes_ -= leaf.raw_bytes();
    leaf.InsertSorted(batch->second);
    leaf_bytes_ += leaf.raw_bytes();
    if (index == 0) slots_[0].first_key = leaf.first_key();
    const std::vector<std::size_t> cuts = FindLeafCuts(leaf);
    if (!cuts.empty()) SplitLeaf(index, cuts);
    if (!encodes_full_leaves) continue;
    // The last part is likely to receive the next records.
    for (const Slot& slot : std::span(slots_).subspan(index, cuts.size())) slot.leaf->Encode();
  }
}

const ArenaRecord* Memtable::Find(std::string_view key, std::uint64_t key_hash) const {
  if (const ArenaRecord* record = buffer_.Find(key, key_hash)) return record;
  return slots_.empty() ? nullptr : slots_[FindSlot(key)].leaf->Find(key);
}

PinnedLeaves Memtable::PinLeaves(const KeyRange& range) {
  DrainRange(range);
  if (slots_.empty()) return {};
  std::size_t index = FindSlot(range.low);
  if (slots_[index].leaf->last_key() < range.low) ++index;
  std::size_t end = FindSlot(range.high);
  if (slots_[end].first_key < range.high) ++end;
  return PinSlots(index, end);
}

PinnedLeaves Memtable::PinSlots(std::size_t begin, std::size_t end) {
  PinnedLeaves leaves;
  for (std::size_t index = begin; index < end; ++index) {
    slots_[index].leaf->pinned = true;
    leaves.push_back(slots_[index].leaf);
  }
  return leaves;
}

Memtable Memtable::SplitAt(std::string_view key) {
  Memtable right;
  right.buffer_ = buffer_.TakeRange({std::string(key), GetEndKey()});
  if (slots_.empty()) return right;
  std::size_t left_count = FindSlot(key);
  const std::size_t record_index = slots_[left_count].leaf->FindLowerBound(key);
  if (record_index > 0) {
    if (record_index < slots_[left_count].leaf->size()) SplitLeaf(left_count, {&record_index, 1});
    ++left_count;
  }
  std::move(slots_.begin() + left_count, slots_.end(), std::back_inserter(right.slots_));
  slots_.resize(left_count);
  for (const Slot& slot : right.slots_) right.leaf_bytes_ += slot.leaf->raw_bytes();
  leaf_bytes_ -= right.leaf_bytes_;
  return right;
}

void Memtable::Append(Memtable right) {
  right.DrainBuffer();
  std::move(right.slots_.begin(), right.slots_.end(), std::back_inserter(slots_));
  leaf_bytes_ += right.leaf_bytes_;
}

void Memtable::EraseRange(const KeyRange& range) {
  DrainRange(range);  // Makes the estimate exact.
  // Splitting around a range without records would only fragment a leaf.
  if (EstimateRawBytes(range) == 0 && Find(range.low, HashFilterKey(range.low)) == nullptr) return;
  Append(SplitAt(range.low).SplitAt(range.high));
}

std::uint64_t Memtable::EstimateRawBytes(const KeyRange& range) const {
  std::uint64_t raw_bytes = buffer_.EstimateRawBytes(range);
  if (slots_.empty()) return raw_bytes;
  for (std::size_t index = FindSlot(range.low), last = FindSlot(range.high); index <= last;
       ++index) {
    raw_bytes += slots_[index].leaf->CountRawBytes(range);
  }
  return raw_bytes;
}

std::size_t Memtable::FindSlot(std::string_view key) const {
  const auto next = std::partition_point(slots_.begin() + 1, slots_.end(),
                                         [key](const Slot& slot) { return slot.first_key <= key; });
  return next - slots_.begin() - 1;
}

std::size_t Memtable::FindSlotFrom(std::string_view key, std::size_t begin) const {
  constexpr std::size_t kPrefetchedSlots = 8;
  for (std::size_t index = begin; index < std::min(begin + kPrefetchedSlots, slots_.size());
       ++index) {
    __builtin_prefetch(slots_[index].first_key.data());
    __builtin_prefetch(slots_[index].first_key.data() + slots_[index].first_key.size());
  }
  return begin + CountLeadingMatches(std::span(slots_).subspan(begin + 1),
                                     [key](const Slot& slot) { return slot.first_key <= key; });
}

MemtableLeaf& Memtable::GetMutableLeaf(std::size_t slot_index) {
  std::shared_ptr<MemtableLeaf>& leaf = slots_[slot_index].leaf;
  if (leaf->pinned) {
    leaf = std::make_shared<MemtableLeaf>(*leaf);
    leaf->pinned = false;
  }
  return *leaf;
}

void Memtable::SplitLeaf(std::size_t slot_index, std::span<const std::size_t> cuts) {
  const MemtableLeaf::Records records = slots_[slot_index].leaf->records();
  std::vector<Slot> added;
  for (std::size_t index = 0; index < cuts.size(); ++index) {
    const std::size_t end = index + 1 < cuts.size() ? cuts[index + 1] : records.size();
    added.push_back({records[cuts[index]]->key(),
                     std::make_shared<MemtableLeaf>(records.first(end).subspan(cuts[index]))});
  }
  slots_[slot_index].leaf = std::make_shared<MemtableLeaf>(records.first(cuts.front()));
  slots_.insert(slots_.begin() + slot_index + 1, std::make_move_iterator(added.begin()),
                std::make_move_iterator(added.end()));
}

}  // namespace rpstore::storage
