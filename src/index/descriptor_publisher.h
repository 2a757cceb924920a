#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "index/index_context.h"
#include "routing/coverage_set.h"

namespace rpstore {

std::vector<BucketDescriptor> SelectOverlapping(std::span<const BucketDescriptor> buckets,
                                                const KeyRange& page);

// Sends `descriptors` to every holder of `page`. The first three pass them on to the others, so
// that the new owner of a hot bucket does not open up to 32 connections while scans wait.
void PublishToPage(IndexContext& context, const KeyRange& page,
                   std::span<const BucketDescriptor> descriptors, bool relayed);

// Keeps the index pages informed of the buckets that this node leads: at every change of
// ownership, when a page's bounds or holders change, when the connection to a holder has failed
// since then, and periodically.
class DescriptorPublisher {
 public:
  explicit DescriptorPublisher(IndexContext& context);

  void PublishEvent(const BucketEvent& event);
  // Passes on the `descriptors` of an owner that has not learned of a page split or
  // merge.
  void RelayToOtherPages(std::span<const BucketDescriptor> descriptors,
                         const KeyRange& addressed_page);
  // Publishes to the pages that changed within `changed_ranges`, or whose refresh is due.
  void RefreshPages(std::span<const KeyRange> changed_ranges);

 private:
  struct Publication {
    std::string page_high;
    std::vector<NodeId> holders;
    TimePoint refresh_time;
    TimePoint change_time =
        TimePoint::min();  // When a holder was last sent entries that it lacked.
  };

  // The pages that the buckets of one led group overlap.
  struct GroupPages {
    std::map<std::string, Publication> publications;  // By the page's low bound.
    TimePoint next_listing_time;                      // Of all its pages.
    CoverageSet moved_ranges;                         // Since the previous call of RefreshPages.
  };

  void UpdatePages(BucketGroup& group, KeyRange range, GroupPages& pages);
  // Returns a time between one and two `period`s from now.
  TimePoint DrawRefreshTime(Duration period);
  void Publish(BucketGroup& group, const KeyRange& page, Duration refresh_period,
               Publication& publication);
  // Publishes again to the holders whose connections may have lost the page's latest change.
  void RepeatLostChange(BucketGroup& group, const KeyRange& page, Publication& publication);

  IndexContext& context_;
  std::map<GroupId, GroupPages> groups_;
  std::map<NodeId, TimePoint> disconnect_times_;  // Since the previous call of RefreshPages.
};

}  // namespace rpstore
