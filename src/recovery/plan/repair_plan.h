#pragma once

#include <deque>
#include <optional>
#include <string>

#include "bucket/bucket.pb.h"
#include "cluster_report/bucket_listing.h"

namespace rpstore::admin {

struct OwnershipChange {
  std::string description;  // Also identifies the change between passes.
  KeyRegion region;
  wire::HandoffRequest request;
  // Makes the group that keeps a released region report it as lost to change windows.
  std::optional<wire::HandoffRequest> loss_request;

  // Each needs the success of the previous one. A window may read the released copy until the end.
  std::deque<wire::HandoffRequest> ListRequests() const {
    if (!loss_request) return {request};
    return {*loss_request, request, *loss_request};
  }
};

// Returns the next changes towards one owner for each key and slot. `groups` list their open
// handoffs, and `listing` covers the whole key space.
std::deque<OwnershipChange> PlanRepair(const GroupSelection& groups, const BucketPage& listing);

}  // namespace rpstore::admin
