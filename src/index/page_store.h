#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "index/index_context.h"
#include "routing/coverage_set.h"
#include "routing/image.h"

namespace rpstore {

// The index entries on this node. They are hints kept in memory only.
//
// An entry stays while this node holds its page, and for kRetentionPeriodCount periods after the
// node last held the page or received the entry. A request therefore finds the entry whether its
// sender's page bounds are older or newer than this node's.
class PageStore {
 public:
  struct HeldPage {
    KeyRange range;
    bool is_first_holder = false;
    // The PageResizer's measure of the entries. It is reset when they change.
    std::optional<std::size_t> size;
  };
  using HeldPages = std::map<std::string, HeldPage>;

  explicit PageStore(IndexContext& context);

  const Image& entries() const { return entries_; }
  void Insert(std::span<const BucketDescriptor> descriptors);
  // Inserts the entries that `holder` has of `page`, and then runs `done`, also after a failure.
  // Concurrent calls for one page share a request.
  void FetchPage(const KeyRange& page, NodeId holder, Task done);
  // Updates held_pages(), and drops the entries whose retention has ended. It visits only the pages
  // that have received entries, and those of PageDirectory::TakeChangedRanges.
  void StartPeriod(std::span<const KeyRange> changed_ranges);
  // The pages that this node held and had entries of at the start of the period, by low bound.
  HeldPages& held_pages() { return held_pages_; }

 private:
  void RebuildHeldPages(KeyRange range);
  HeldPage DescribePage(const KeyRange& page) const;
  void DropExpiredEntries();
  void HandleFetch(const Incoming& incoming) const;

  IndexContext& context_;
  Image entries_;
  HeldPages held_pages_;
  // For each period, oldest first, the ranges that were received or ceased to be held.
  std::deque<CoverageSet> retained_ranges_{1};
  std::map<std::string, std::vector<Task>> fetch_waiters_;  // By the page's low bound.
};

}  // namespace rpstore
