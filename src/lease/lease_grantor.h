#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "lease/lease_holder.h"

namespace rpstore {

// After this long on the grantor's clock, a grant has expired on a clock that is up to 9% slower.
inline constexpr Duration kGrantLifetime = kLeaseDuration + kLeaseDuration / 10;

// The grants of one node that may still be part of another node's lease. Performs no I/O.
class LeaseGrantor {
 public:
  // Grants are not saved, so an earlier process with this node id may have made any grant until
  // `start_time`. Pass TimePoint::min() if there was none.
  explicit LeaseGrantor(TimePoint start_time)
      : unknown_grant_expiry_(start_time + kGrantLifetime) {}

  void RecordGrant(NodeId holder, TimePoint now) { expiry_times_[holder] = now + kGrantLifetime; }

  void DropExpiredGrants(TimePoint now) {
    std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  }

  // Returns the time until no node for which `is_dead` is true can rely on a grant of this node.
  Duration GetRemainingTime(TimePoint now, absl::FunctionRef<bool(NodeId)> is_dead) const {
    TimePoint last_expiry = std::max(now, unknown_grant_expiry_);
    for (const auto& [holder, expiry] : expiry_times_) {
      if (is_dead(holder)) last_expiry = std::max(last_expiry, expiry);
    }
    return last_expiry - now;
  }

 private:
  TimePoint unknown_grant_expiry_;
  std::map<NodeId, TimePoint> expiry_times_;
};

}  // namespace rpstore
