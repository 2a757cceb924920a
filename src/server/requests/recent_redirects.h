#pragma once

#include <memory>
#include <span>
#include <vector>

#include "index/adjustment_builder.h"

namespace rpstore {

// The moved buckets for which this node currently receives writes from outdated images.
//
// A congested node hands off a dozen ranges at once. If each client learned of each from a separate
// redirect, the node would keep their requests for seconds. See
// journal/bugs/relief-costs-a-redirect-per-range.md.
class RecentRedirects {
 public:
  using Adjustment = std::shared_ptr<const wire::ImageAdjustment>;

  explicit RecentRedirects(const AdjustmentBuilder& adjustments) : adjustments_(adjustments) {}

  // Records a write that was sent to a former owner of `bucket`. Returns the buckets that its
  // client probably misdirects too, or null: those that moved at about the same time or later.
  Adjustment RecordRedirect(const BucketDescriptor& bucket, TimePoint now);

 private:
  struct Entry {
    BucketDescriptor bucket;
    TimePoint first_time;
    TimePoint last_time;
    std::size_t redirect_count = 0;
    Adjustment adjustment;  // Of this entry and the later ones.
    TimePoint adjustment_expiry_time;
  };

  Adjustment BuildAdjustment(std::span<const Entry> entries) const;

  const AdjustmentBuilder& adjustments_;
  std::vector<Entry> entries_;  // Ascending by `first_time`.
};

}  // namespace rpstore
