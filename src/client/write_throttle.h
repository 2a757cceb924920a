#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "rpstore/status.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Limits the write requests to an overloaded group to a little more than the group has recently
// accepted, since even a refusal costs the server a parse and a reply. A group that has not answered
// kOverloaded is never throttled. See journal/client-writes.md.
class WriteThrottle {
 public:
  explicit WriteThrottle(Runtime& runtime) : runtime_(runtime) {}

  // Returns false if the request should be refused without being sent.
  [[nodiscard]] bool AdmitRequest(GroupId group);
  // `code` is kOk if no mutation of the request needs another attempt.
  void RecordAnswer(GroupId group, StatusCode code);

 private:
  // The counts decay exponentially. Requests count when they end, so pending ones have no effect.
  struct GroupLoad {
    void DecayCounts(TimePoint now);

    double offered_count = 0;  // Includes the requests that were refused locally.
    double accepted_count = 0;
    TimePoint decay_time;
    TimePoint expiry_time;
  };

  // Returns nullptr if `group` is not throttled.
  GroupLoad* FindLoad(GroupId group);

  Runtime& runtime_;
  absl::btree_map<GroupId, GroupLoad> loads_;
};

}  // namespace rpstore::client
