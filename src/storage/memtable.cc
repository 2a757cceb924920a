#include "storage/memtable.h"

#include <algorithm>
#include <iterator>

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxLeafRecords = 384;
constexpr std::uint64_t kMaxLeafBytes = std::uint64_t{96} << 10;

using RecordSpan = std::span<const ArenaRecord* const>;

std::size_t CountRecordsBelow(RecordSpan records, std::string_view key) {
  return std::partition_point(records.begin(), records.end(),
                              [key](const ArenaRecord* record) { return record->key() < key; }) -
         records.begin();
}

std::uint64_t SumRawBytes(RecordSpan records) {
  std::uint64_t raw_bytes = 0;
  for (const ArenaRecord* record : records) raw_bytes += record->raw_bytes();
  return raw_bytes;
}

// A key usually equals the previous key searched in its leaf or directly follows it.
std::size_t FindLowerBoundNearHint(const MemtableLeaf& leaf, std::string_view key) {
  const RecordSpan records = leaf.records;
  const std::size_t hint = std::min<std::size_t>(leaf.search_hint, records.size() - 1);
  if (records[hint]->key() < key) {
    if (hint + 1 == records.size() || key <= records[hint + 1]->key()) return hint + 1;
    return hint + 2 + CountRecordsBelow(records.subspan(hint + 2), key);
  }
  if (hint == 0 || records[hint - 1]->key() < key) return hint;
  return CountRecordsBelow(records.first(hint - 1), key);
}

}  // namespace

std::size_t MemtableLeaf::FindLowerBound(std::string_view key) const {
  return CountRecordsBelow(records, key);
}

const ArenaRecord* MemtableLeaf::Find(std::string_view key) const {
  const std::size_t index = FindLowerBound(key);
  return index < records.size() && records[index]->key() == key ? records[index] : nullptr;
}

void MemtableLeaf::AppendEntries(std::size_t begin, std::size_t end,
                                 std::vector<Entry>& entries) const {
  for (std::size_t index = begin; index < end; ++index) {
    entries.push_back(records[index]->ToEntry());
  }
}

std::uint64_t CountLeafBytes(const MemtableLeaf& leaf, const KeyRange& range) {
  if (range.low <= leaf.records.front()->key() && leaf.records.back()->key() < range.high) {
    return leaf.raw_bytes;
  }
  const RecordSpan below_high = RecordSpan(leaf.records).first(leaf.FindLowerBound(range.high));
  return SumRawBytes(below_high.subspan(CountRecordsBelow(below_high, range.low)));
}

void Memtable::Insert(const ArenaRecord* record) {
  raw_bytes_ += record->raw_bytes();
  if (slots_.empty()) {
    slots_.push_back({record->key(), std::make_shared<MemtableLeaf>(MemtableLeaf{
                                         .records = {record}, .raw_bytes = record->raw_bytes()})});
    return;
  }
  const Position position = Seek(record->key());
  MemtableLeaf& leaf = GetMutableLeaf(position.slot_index);
  leaf.raw_bytes += record->raw_bytes();
  if (position.found) {
    const ArenaRecord* replaced = std::exchange(leaf.records[position.record_index], record);
    leaf.raw_bytes -= replaced->raw_bytes();
    raw_bytes_ -= replaced->raw_bytes();
  } else {
    leaf.records.insert(leaf.records.begin() + position.record_index, record);
    if (position.record_index == 0) slots_[position.slot_index].first_key = record->key();
  }
  const std::size_t record_count = leaf.records.size();
  if (record_count > kMaxLeafRecords || (leaf.raw_bytes > kMaxLeafBytes && record_count > 1)) {
    SplitLeaf(position.slot_index, record_count / 2);
  }
}

const ArenaRecord* Memtable::Find(std::string_view key) {
  if (slots_.empty()) return nullptr;
  const Position position = Seek(key);
  return position.found ? slots_[position.slot_index].leaf->records[position.record_index]
                        : nullptr;
}

PinnedLeaves Memtable::PinLeaves(const KeyRange& range) {
  PinnedLeaves leaves;
  if (slots_.empty()) return leaves;
  std::size_t index = FindSlot(range.low);
  if (slots_[index].leaf->records.back()->key() < range.low) ++index;
  std::size_t end = FindSlot(range.high);
  if (slots_[end].first_key < range.high) ++end;
  for (; index < end; ++index) {
    slots_[index].leaf->pinned = true;
    leaves.push_back(slots_[index].leaf);
  }
  return leaves;
}

Memtable Memtable::SplitAt(std::string_view key) {
  Memtable right;
  if (slots_.empty()) return right;
  const Position position = Seek(key);
  std::size_t left_count = position.slot_index;
  if (position.record_index > 0) {
    if (position.record_index < slots_[left_count].leaf->records.size()) {
      SplitLeaf(left_count, position.record_index);
    }
    ++left_count;
  }
  std::move(slots_.begin() + left_count, slots_.end(), std::back_inserter(right.slots_));
  slots_.resize(left_count);
  for (const Slot& slot : right.slots_) right.raw_bytes_ += slot.leaf->raw_bytes;
  raw_bytes_ -= right.raw_bytes_;
  return right;
}

void Memtable::Append(Memtable right) {
  std::move(right.slots_.begin(), right.slots_.end(), std::back_inserter(slots_));
  raw_bytes_ += right.raw_bytes_;
}

void Memtable::EraseRange(const KeyRange& range) {
  // Splitting around a range without records would only fragment a leaf.
  if (CountRawBytes(range) == 0 && Find(range.low) == nullptr) return;
  Append(SplitAt(range.low).SplitAt(range.high));
}

std::uint64_t Memtable::CountRawBytes(const KeyRange& range) const {
  if (slots_.empty()) return 0;
  std::uint64_t raw_bytes = 0;
  for (std::size_t index = FindSlot(range.low), last = FindSlot(range.high); index <= last;
       ++index) {
    raw_bytes += CountLeafBytes(*slots_[index].leaf, range);
  }
  return raw_bytes;
}

std::size_t Memtable::FindSlot(std::string_view key) const {
  if (slot_hint_ < slots_.size() && slots_[slot_hint_].first_key <= key &&
      (slot_hint_ + 1 == slots_.size() || key < slots_[slot_hint_ + 1].first_key)) {
    return slot_hint_;
  }
  const auto next = std::partition_point(slots_.begin() + 1, slots_.end(),
                                         [key](const Slot& slot) { return slot.first_key <= key; });
  return next - slots_.begin() - 1;
}

Memtable::Position Memtable::Seek(std::string_view key) {
  slot_hint_ = FindSlot(key);
  MemtableLeaf& leaf = *slots_[slot_hint_].leaf;
  const std::size_t index = FindLowerBoundNearHint(leaf, key);
  leaf.search_hint = static_cast<std::uint32_t>(index);
  return {slot_hint_, index, index < leaf.records.size() && leaf.records[index]->key() == key};
}

MemtableLeaf& Memtable::GetMutableLeaf(std::size_t slot_index) {
  std::shared_ptr<MemtableLeaf>& leaf = slots_[slot_index].leaf;
  if (leaf->pinned) {
    leaf = std::make_shared<MemtableLeaf>(MemtableLeaf{
        .records = leaf->records, .raw_bytes = leaf->raw_bytes, .search_hint = leaf->search_hint});
  }
  return *leaf;
}

void Memtable::SplitLeaf(std::size_t slot_index, std::size_t record_index) {
  MemtableLeaf& left = GetMutableLeaf(slot_index);
  auto right = std::make_shared<MemtableLeaf>();
  right->records.assign(left.records.begin() + record_index, left.records.end());
  right->raw_bytes = SumRawBytes(right->records);
  left.records.resize(record_index);
  left.raw_bytes -= right->raw_bytes;
  const std::string_view first_key = right->records.front()->key();
  slots_.insert(slots_.begin() + slot_index + 1, {first_key, std::move(right)});
}

}  // namespace rpstore::storage
