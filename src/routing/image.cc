#include "routing/image.h"

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "routing/coverage_set.h"

namespace rpstore {

bool EndsBefore(const KeyRange& range, Timestamp cutoff) {
  const std::optional<DecodedKey> low = DecodeKey(range.low);
  const std::optional<DecodedKey> high = DecodeKey(range.high);
  return low && high && low->route == high->route && high->time < cutoff;
}

Image::SearchKey::SearchKey(std::string_view key) : text(key) {
  key.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
  for (std::uint64_t& word : prefix) boost::endian::big_to_native_inplace(word);
}

void Image::AddEntry(BucketDescriptor descriptor) {
  const KeyPrefix prefix = SearchKey(descriptor.range.high).prefix;
  entries_.insert(Entry{prefix, std::make_unique<BucketDescriptor>(std::move(descriptor))});
}

Image::EntrySet::iterator Image::RemoveEntry(EntrySet::iterator entry) {
  for (const BucketDescriptor*& recent : recent_entries_) {
    if (recent == entry->descriptor.get()) recent = nullptr;
  }
  return entries_.erase(entry);
}

Image::EntryList Image::ListFrom(EntrySet::const_iterator entry, std::string_view high,
                                 SlotMask slots, std::size_t max_count) const {
  EntryList list;
  for (; entry != entries_.end() && !slots.empty() && list.size() < max_count; ++entry) {
    const BucketDescriptor& descriptor = *entry->descriptor;
    if (!descriptor.slots.Overlaps(slots)) continue;
    if (descriptor.range.low < high) list.push_back(&descriptor);
    if (descriptor.range.high >= high) slots -= descriptor.slots;
  }
  return list;
}

void Image::Insert(const BucketDescriptor& descriptor) {
  const auto& [range, epoch, group, slots] = descriptor;
  if (range.empty()) return;
  CoverageSet current;
  for (const BucketDescriptor* existing :
       ListFrom(entries_.upper_bound(SearchKey(range.low)), range.high, slots)) {
    if (existing->epoch < epoch) continue;
    if (existing->range.Covers(range) && existing->slots.Covers(slots)) return;
    // Otherwise a bucket of which a part was erased would count as several entries for good.
    const bool is_fragment = existing->epoch == epoch && existing->group == group &&
                             range.Covers(existing->range) && slots.Covers(existing->slots);
    if (!is_fragment) current.Add(existing->range, existing->slots);
  }
  for (KeyRegion& part : current.ListGapRegions(descriptor.GetRegion())) {
    Erase(part.range, part.slots);
    AddEntry({std::move(part.range), epoch, group, part.slots});
  }
  while (entries_.size() > max_entries_) EvictOneEntry(range);
}

void Image::Erase(const KeyRange& range, SlotMask slots) {
  // `range` may belong to an entry, which the loop moves or destroys.
  const KeyRange erased = range;  // NOLINT(performance-unnecessary-copy-initialization)
  if (erased.empty()) return;
  std::vector<BucketDescriptor> remainders;
  auto entry = entries_.upper_bound(SearchKey(erased.low));
  for (const BucketDescriptor* overlapping : ListFrom(entry, erased.high, slots)) {
    const auto& [bounds, epoch, group, held] = *overlapping;
    if (bounds.low < erased.low) {
      remainders.push_back({{bounds.low, erased.low}, epoch, group, held});
    }
    if (!slots.Covers(held)) {
      remainders.push_back({bounds.Intersect(erased), epoch, group, held - slots});
    }
    if (erased.high < bounds.high) {
      remainders.push_back({{erased.high, bounds.high}, epoch, group, held});
    }
    while (entry->descriptor.get() != overlapping) ++entry;
    entry = RemoveEntry(entry);
  }
  for (BucketDescriptor& remainder : remainders) AddEntry(std::move(remainder));
}

void Image::EraseExpired(Timestamp cutoff, std::size_t max_count) {
  auto entry = entries_.lower_bound(SearchKey(expiry_cursor_));
  for (; max_count > 0 && entry != entries_.end(); --max_count) {
    entry = EndsBefore(entry->range(), cutoff) ? RemoveEntry(entry) : std::next(entry);
  }
  expiry_cursor_ = entry == entries_.end() ? "" : entry->key();
}

const BucketDescriptor*& Image::GetRecentSlot(std::string_view key) const {
  return recent_entries_[ComputeChecksum(key.substr(0, key.find('/'))) % recent_entries_.size()];
}

const BucketDescriptor* Image::Find(std::string_view key) const {
  const BucketDescriptor*& recent = GetRecentSlot(key);
  if (recent != nullptr && recent->Contains(key)) return recent;
  auto entry = entries_.upper_bound(SearchKey(key));
  if (entry != entries_.end() && !entry->descriptor->slots.IsAll()) {
    const SlotMask slot = SlotMask::ForKey(key);
    while (entry != entries_.end() && !entry->descriptor->slots.Overlaps(slot)) ++entry;
  }
  recent = entry != entries_.end() && entry->range().low <= key ? entry->descriptor.get() : nullptr;
  return recent;
}

const BucketDescriptor* Image::FindFirst(std::string_view low, std::string_view high, bool reverse,
                                         SlotMask slots) const {
  if (low >= high) return nullptr;
  if (reverse) {
    const EntryList last = ListDescending(low, high, slots, 1);
    return last.empty() ? nullptr : last.front();
  }
  const BucketDescriptor* first = nullptr;
  for (auto entry = entries_.upper_bound(SearchKey(low)); entry != entries_.end() && !slots.empty();
       ++entry) {
    const BucketDescriptor& descriptor = *entry->descriptor;
    if (descriptor.slots.Overlaps(slots) && descriptor.range.low < high) {
      first = &descriptor;
      high = descriptor.range.low;
    }
    slots -= descriptor.slots;
  }
  return first;
}

Image::EntryList Image::ListDescending(std::string_view low, std::string_view high, SlotMask slots,
                                       std::size_t max_count) const {
  auto entry = entries_.lower_bound(SearchKey(high));
  EntryList list = ListFrom(entry, high, slots);
  std::ranges::reverse(list);
  list.resize(std::min(list.size(), max_count));
  while (list.size() < max_count && entry != entries_.begin() && low < (--entry)->key()) {
    if (entry->descriptor->slots.Overlaps(slots)) list.push_back(entry->descriptor.get());
  }
  return list;
}

std::vector<BucketDescriptor> Image::List(const KeyRange& range, std::size_t max_count,
                                          bool reverse, SlotMask slots) const {
  std::vector<BucketDescriptor> descriptors;
  if (range.empty()) return descriptors;
  const EntryList list =
      reverse ? ListDescending(range.low, range.high, slots, max_count)
              : ListFrom(entries_.upper_bound(SearchKey(range.low)), range.high, slots, max_count);
  descriptors.reserve(list.size());
  for (const BucketDescriptor* descriptor : list) descriptors.push_back(*descriptor);
  return descriptors;
}

void Image::EvictOneEntry(const KeyRange& protected_range) {
  auto evicted = entries_.upper_bound(SearchKey(eviction_cursor_));
  if (evicted == entries_.end()) evicted = entries_.begin();
  if (evicted->range().Overlaps(protected_range)) {
    evicted = entries_.upper_bound(SearchKey(protected_range.high));
  }
  if (evicted == entries_.end()) evicted = entries_.begin();
  eviction_cursor_ = evicted->key();
  RemoveEntry(evicted);
}

}  // namespace rpstore
