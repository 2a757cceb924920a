#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "membership/membership.h"

namespace rpstore {

// Returns the ranges between consecutive common bounds in which two ascending lists differ.
std::vector<KeyRange> ListChangedPages(std::span<const std::string> previous_bounds,
                                       std::span<const std::string> bounds);

// Removes and returns the values whose key, the low bound of a page, lies in `range`.
template <typename Value>
std::map<std::string, Value> ExtractPages(std::map<std::string, Value>& pages,
                                          const KeyRange& range) {
  std::map<std::string, Value> extracted;
  for (auto page = pages.lower_bound(range.low); page != pages.end() && page->first < range.high;) {
    extracted.insert(extracted.end(), pages.extract(page++));
  }
  return extracted;
}

// Returns whether the nodes hold summaries of the index. A small one is only about one section.
bool HasSummaries(const Membership& membership);

// Maps keys to index pages, and pages to the nodes that hold them. Both follow from gossip alone:
// the bounds are gossiped, and the holders are chosen by rendezvous hashing over the live nodes.
class PageDirectory {
 public:
  static constexpr std::size_t kMinHolderCount = 3;

  explicit PageDirectory(const Membership& membership) : membership_(membership) {}

  // Returns the page with the first (last, if `reverse`) key of `range`, which is not empty.
  KeyRange FindPage(const KeyRange& range, bool reverse = false) const;
  // Returns the union of the pages that overlap `range`, which is not empty.
  KeyRange ExtendToPages(const KeyRange& range) const {
    return {FindPage(range).low, FindPage(range, /*reverse=*/true).high};
  }
  // Returns the first (last, if `reverse`) `max_count` pages that overlap `range`, in scan order.
  std::vector<KeyRange> ListPages(KeyRange range, std::size_t max_count = SIZE_MAX,
                                  bool reverse = false) const;

  // Returns the ranges of the summaries, in ascending order. Each has some hundred whole pages.
  const std::vector<KeyRange>& GetSummaries();
  const KeyRange& FindSummary(std::string_view key);
  // Returns the nodes that hold `summary`, which are at most kMinHolderCount.
  std::span<const NodeId> GetSummaryHolders(const KeyRange& summary);

  // Returns the number of holders per page. It is higher while a large cluster has few pages, so
  // that no node serves more than a few percent of the look-ups.
  std::size_t GetHolderCount() const;
  // Returns the holders of `page`, on distinct hosts and not all in one zone. The first one splits
  // and merges the page.
  const std::vector<NodeId>& GetHolders(const KeyRange& page);
  bool IsHeldLocally(const KeyRange& page);
  // Returns the nodes that would hold `page` if `excluded` were down.
  std::vector<NodeId> ComputeHolders(const KeyRange& page, std::span<const NodeId> excluded) const;
  // Call after the nodes change.
  void ClearCache();
  // Call after the page bounds change. The holders of the other pages usually stay the same.
  void TrimCache();
  // Returns the ranges in which a bound or a holder may have changed since the previous call. Each
  // consists of whole pages, under both the previous and the current bounds.
  std::vector<KeyRange> TakeChangedRanges();

 private:
  const Membership& membership_;
  std::map<std::string, std::vector<NodeId>> holders_;  // By the page's low bound.
  std::vector<KeyRange> summaries_;                     // Empty after the bounds have changed.
  std::size_t cached_holder_count_ = 0;
  std::vector<std::string> previous_bounds_;  // At the last call of TakeChangedRanges.
  bool have_bounds_changed_ = true;
  bool have_holders_changed_ = true;
};

}  // namespace rpstore
