#include "routing/packed_index.h"

#include <absl/algorithm/container.h>

#include "routing/wire_conversion.h"

namespace rpstore {

void PackedIndex::InsertPage(wire::PackedPage page) {
  if (!IsValidPage(page) || page.groups().empty()) return;
  KeyRange range = FromWire(page.range());
  ErasePages(range);
  entry_count_ += page.groups_size();
  encoded_bytes_ += page.ByteSizeLong();
  PageMap::const_iterator evicted =
      std::next(pages_.emplace(std::move(range.high), std::move(page)).first);
  while (entry_count_ > max_entries_) {
    evicted = RemovePage(evicted == pages_.end() ? pages_.begin() : evicted);
  }
}

void PackedIndex::EraseEntries(const KeyRange& range,
                               absl::FunctionRef<bool(const BucketDescriptor&)> predicate) {
  std::vector<wire::PackedPage> changed_pages;
  for (auto [page, end] = FindPages(range); page != end; ++page) {
    if (absl::c_none_of(UnpackPage(page->second, range), predicate)) continue;
    const KeyRange page_range = FromWire(page->second.range());
    std::vector<BucketDescriptor> entries = UnpackPage(page->second, page_range);
    std::erase_if(entries, [&](const BucketDescriptor& entry) {
      return entry.range.Overlaps(range) && predicate(entry);
    });
    changed_pages.push_back(PackPage(page_range, entries));
  }
  for (wire::PackedPage& page : changed_pages) InsertPage(std::move(page));
}

void PackedIndex::ErasePages(const KeyRange& range) {
  for (auto [page, end] = FindPages(range); page != end;) page = RemovePage(page);
}

PackedOwner PackedIndex::FindOwner(std::string_view key) const {
  const auto page = pages_.upper_bound(key);
  if (page == pages_.end() || key < page->second.range().low()) return {};
  return FindPackedOwner(page->second, key);
}

std::vector<BucketDescriptor> PackedIndex::UnpackFirstPage(const KeyRange& range,
                                                           bool reverse) const {
  const auto [begin, end] = FindPages(range);
  if (begin == end) return {};
  return UnpackPage((reverse ? std::prev(end) : begin)->second, range);
}

std::vector<std::uint64_t> PackedIndex::ListDigests(const KeyRange& range) const {
  std::vector<std::uint64_t> digests;
  for (auto [page, end] = FindPages(range); page != end; ++page) {
    digests.push_back(page->second.digest());
  }
  return digests;
}

PackedIndex::PageRange PackedIndex::FindPages(const KeyRange& range) const {
  if (range.empty()) return {pages_.end(), pages_.end()};
  auto end = pages_.lower_bound(range.high);
  if (end != pages_.end() && end->second.range().low() < range.high) ++end;
  return {pages_.upper_bound(range.low), end};
}

PackedIndex::PageMap::const_iterator PackedIndex::RemovePage(PageMap::const_iterator page) {
  entry_count_ -= page->second.groups_size();
  encoded_bytes_ -= page->second.ByteSizeLong();
  return pages_.erase(page);
}

}  // namespace rpstore
