#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "index/index.pb.h"
#include "index/page_store.h"

namespace rpstore {

// Splits and merges the pages whose first holder is this node.
//
// Both move keys to another page by a handover: a bound changes only once the first holder of that
// page has the entries. A page takes part in one change at a time. The first holder therefore has
// the whole page under any node's view of the bounds, and the other holders can fetch it there.
class PageResizer {
 public:
  PageResizer(IndexContext& context, PageStore& store);

  void ResizePages();

 private:
  bool CanResize(const KeyRange& page) const;
  void SplitPage(const KeyRange& page, std::span<const BucketDescriptor> descriptors,
                 std::size_t starts_per_part);
  void MergePage(const KeyRange& page, std::span<const BucketDescriptor> descriptors);
  // Sends `descriptors` to the holders of `target`. `done` receives whether the first accepted.
  void HandOverEntries(const KeyRange& target, std::span<const BucketDescriptor> descriptors,
                       wire::PageHandover request, Callback<bool> done);
  void HandleHandover(const Incoming& incoming);

  IndexContext& context_;
  PageStore& store_;
  // Both by the page's low bound.
  std::map<std::string, TimePoint> underfull_since_;
  std::set<std::string> changing_pages_;
};

}  // namespace rpstore
