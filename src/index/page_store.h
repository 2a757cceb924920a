#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>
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
  explicit PageStore(IndexContext& context);

  const Image& entries() const { return entries_; }
  void Insert(std::span<const BucketDescriptor> descriptors);
  // Inserts the entries that `holder` has of `page`, and then runs `done`, also after a failure.
  // Concurrent calls for one page share a request.
  void FetchPage(const KeyRange& page, NodeId holder, Task done);
  // Returns the pages that this node holds and has entries of, in ascending order.
  std::vector<KeyRange> ListHeldPages() const;
  // Returns the ranges whose entries may have changed since the previous call.
  CoverageSet TakeChangedRanges() { return std::exchange(changed_ranges_, {}); }
  // Drops the entries whose retention has ended.
  void StartPeriod();

 private:
  void RetainRange(const KeyRange& range);
  void HandleFetch(const Incoming& incoming) const;

  IndexContext& context_;
  Image entries_;
  Image retention_;  // Each epoch is the last period in which the range is kept.
  CoverageSet changed_ranges_;
  std::uint64_t period_ = 0;
  std::map<std::string, std::vector<Task>> fetch_waiters_;  // By the page's low bound.
};

}  // namespace rpstore
