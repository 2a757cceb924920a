#pragma once

#include <deque>
#include <string>

#include "bucket/bucket.pb.h"
#include "cluster_report/bucket_listing.h"

namespace rpstore::admin {

struct OwnershipChange {
  std::string description;  // Also identifies the change between passes.
  KeyRegion region;
  wire::HandoffRequest request;
};

// Returns the next changes towards one owner for each key and slot. `groups` list their open
// handoffs, and `listing` covers the whole key space.
std::deque<OwnershipChange> PlanRepair(const GroupSelection& groups, const BucketPage& listing);

}  // namespace rpstore::admin
