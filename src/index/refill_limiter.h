#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "index/routing_target.h"
#include "runtime/runtime.h"

namespace rpstore {

// Limits the attempts of a page holder to correct an entry that no attempt has corrected.
//
// A group without a quorum publishes nothing, and its replicas may know only old buckets. Its
// entries are then missing or wrong until it has a leader again, which publishes them unasked.
// Failures count per page and per named owner, so they do not delay the refills for other groups.
// Performs no I/O. See journal/unavailable-range-broadcasts.md.
class RefillLimiter {
 public:
  // Returns the holder's routable entry in which a target starts.
  using FindEntry = absl::FunctionRef<std::optional<BucketDescriptor>(const RoutingTarget&)>;

  // These return whether a request for `target`, whose entry is missing or wrong, may cause a
  // refill of `page` now. If so, they count it.
  bool TryStartFetch(const KeyRange& page, TimePoint now);
  bool TryStartBroadcast(const KeyRange& page, const RoutingTarget& target, FindEntry find_entry,
                         std::size_t node_count, TimePoint now);

  // Call when a node joins, fails or returns, since a broadcast may then have other answers.
  void ClearFailures() { *this = {}; }
  void DropExpiredFailures(TimePoint now);

 private:
  // The broadcasts since an entry last changed.
  struct Failure {
    RoutingTarget target;  // Of the latest one, with its entry before it.
    std::optional<BucketDescriptor> entry;
    int broadcast_count = 0;
    TimePoint request_time;  // Of the latest request, also if it was refused.
    TimePoint fetch_time;
  };

  bool IsLimited(const Failure& failure) const;

  // By the page's low bound, and the entry's group or zero.
  std::map<std::pair<std::string, GroupId>, Failure> failures_;
  std::optional<TimePoint> repetition_time_;  // The start of the current interval.
  bool has_refused_ = false;
};

}  // namespace rpstore
