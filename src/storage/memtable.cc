#include "storage/memtable.h"

#include <algorithm>
#include <iterator>

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxLeafRecords = 256;
constexpr std::uint64_t kMaxLeafBytes = std::uint64_t{64} << 10;

}  // namespace

void Memtable::Insert(const ArenaRecord* record) {
  if (slots_.empty()) {
    slots_.push_back({record->key(), std::make_shared<MemtableLeaf>(std::span(&record, 1))});
    raw_bytes_ = record->raw_bytes();
    return;
  }
  const std::size_t slot_index = FindSlot(record->key());
  MemtableLeaf& leaf = GetMutableLeaf(slot_index);
  raw_bytes_ -= leaf.raw_bytes();
  if (leaf.Insert(record) == 0) slots_[slot_index].first_key = record->key();
  raw_bytes_ += leaf.raw_bytes();
  if (leaf.size() > kMaxLeafRecords || (leaf.raw_bytes() > kMaxLeafBytes && leaf.size() > 1)) {
    SplitLeaf(slot_index, leaf.size() / 2);
  }
}

const ArenaRecord* Memtable::Find(std::string_view key) const {
  return slots_.empty() ? nullptr : slots_[FindSlot(key)].leaf->Find(key);
}

PinnedLeaves Memtable::PinLeaves(const KeyRange& range) {
  PinnedLeaves leaves;
  if (slots_.empty()) return leaves;
  std::size_t index = FindSlot(range.low);
  if (slots_[index].leaf->last_key() < range.low) ++index;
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
  std::size_t left_count = FindSlot(key);
  const std::size_t record_index = slots_[left_count].leaf->FindLowerBound(key);
  if (record_index > 0) {
    if (record_index < slots_[left_count].leaf->size()) SplitLeaf(left_count, record_index);
    ++left_count;
  }
  std::move(slots_.begin() + left_count, slots_.end(), std::back_inserter(right.slots_));
  slots_.resize(left_count);
  for (const Slot& slot : right.slots_) right.raw_bytes_ += slot.leaf->raw_bytes();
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
    raw_bytes += slots_[index].leaf->CountRawBytes(range);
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
  return slot_hint_ = next - slots_.begin() - 1;
}

MemtableLeaf& Memtable::GetMutableLeaf(std::size_t slot_index) {
  std::shared_ptr<MemtableLeaf>& leaf = slots_[slot_index].leaf;
  if (leaf->pinned) {
    leaf = std::make_shared<MemtableLeaf>(*leaf);
    leaf->pinned = false;
    leaf->encoded = {};
  }
  return *leaf;
}

void Memtable::SplitLeaf(std::size_t slot_index, std::size_t record_index) {
  const MemtableLeaf::Records records = slots_[slot_index].leaf->records();
  auto right = std::make_shared<MemtableLeaf>(records.subspan(record_index));
  slots_[slot_index].leaf = std::make_shared<MemtableLeaf>(records.first(record_index));
  const std::string_view first_key = right->first_key();
  slots_.insert(slots_.begin() + slot_index + 1, {first_key, std::move(right)});
}

}  // namespace rpstore::storage
