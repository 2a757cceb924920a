#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "membership/membership.h"

namespace rpstore {

// Maps keys to index pages, and pages to the nodes that hold them. Both follow from gossip alone:
// the bounds are gossiped, and the holders are chosen by rendezvous hashing over the live nodes.
class PageDirectory {
 public:
  static constexpr std::size_t kMinHolderCount = 3;

  explicit PageDirectory(const Membership& membership) : membership_(membership) {}

  // Returns the page with the first (last, if `reverse`) key of `range`, which is not empty.
  KeyRange FindPage(const KeyRange& range, bool reverse = false) const;
  // Returns the first (last, if `reverse`) `max_count` pages that overlap `range`, in scan order.
  std::vector<KeyRange> ListPages(KeyRange range, std::size_t max_count = SIZE_MAX,
                                  bool reverse = false) const;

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
  // Changes whenever the bounds or the holders of a page may have changed.
  std::uint64_t version() const { return version_; }

 private:
  const Membership& membership_;
  std::map<std::string, std::vector<NodeId>> holders_;  // By the page's low bound.
  std::size_t cached_holder_count_ = 0;
  std::uint64_t version_ = 1;
};

}  // namespace rpstore
