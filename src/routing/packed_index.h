#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "routing/packed_page.h"

namespace rpstore {

// A bounded set of disjoint index pages, searched in their packed form. Unlike an Image, it takes
// no allocation and no tree insertion per bucket. Not thread-safe.
class PackedIndex {
 public:
  using PageMap = std::map<std::string, wire::PackedPage, std::less<>>;  // By high bound.
  struct PageRange {
    PageMap::const_iterator begin() const { return first; }
    PageMap::const_iterator end() const { return last; }

    PageMap::const_iterator first;
    PageMap::const_iterator last;
  };

  // Beyond `max_entries`, inserting evicts other pages.
  explicit PackedIndex(std::size_t max_entries) : max_entries_(max_entries) {}

  // Replaces the pages that overlap `page`, unless it is invalid.
  void InsertPage(wire::PackedPage page);
  // Forgets the entries that overlap `range` and satisfy `predicate`.
  void EraseEntries(const KeyRange& range,
                    absl::FunctionRef<bool(const BucketDescriptor&)> predicate);
  // Forgets the pages that overlap `range`.
  void ErasePages(const KeyRange& range);
  void Clear() { *this = PackedIndex(max_entries_); }

  PackedOwner FindOwner(std::string_view key) const;
  // Returns the entries that overlap `range` from the first (last, if `reverse`) page that does.
  std::vector<BucketDescriptor> UnpackFirstPage(const KeyRange& range, bool reverse) const;
  // Returns the digests of the pages that overlap `range`.
  std::vector<std::uint64_t> ListDigests(const KeyRange& range) const;
  PageRange FindPages(const KeyRange& range) const;
  const PageMap& pages() const { return pages_; }
  std::size_t size() const { return entry_count_; }
  std::size_t max_entries() const { return max_entries_; }
  std::size_t encoded_bytes() const { return encoded_bytes_; }

 private:
  PageMap::const_iterator RemovePage(PageMap::const_iterator page);

  std::size_t max_entries_;
  std::size_t entry_count_ = 0;
  std::size_t encoded_bytes_ = 0;
  PageMap pages_;
};

}  // namespace rpstore
