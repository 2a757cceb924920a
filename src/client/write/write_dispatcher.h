#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/rpc/group_caller.h"
#include "client/rpc/request_slots.h"
#include "client/rpc/throttle.h"
#include "client/write/request_builder.h"
#include "client/write/write_outcome.h"

namespace rpstore::client {

// What the writes of one client to all groups share.
struct SharedWriteState {
  SharedWriteState(Context& context, CongestionWindow& congestion)
      : builder(context.runtime, *context.transport),
        throttle(context.runtime, *context.transport, builder.client_id(), clocks),
        slots(context.runtime, congestion),
        callers(context, slots) {}

  RequestBuilder builder;
  LeaderClocks clocks;
  Throttle throttle;
  BlockEncoder blocks{throttle};
  RequestSlots slots;
  SharedCallerState callers;
  TimePoint closed_loop_until;  // See WriteRequest::is_closed_loop.
  // See WriteRequest::members_digest.
  TimePoint next_route_check_time;
  absl::flat_hash_map<GroupId, TimePoint> route_check_deadlines;
};

// Returns whether the call of `part` has taken longer than a healthy write does.
inline bool IsCallStalled(const Context& context, const WritePart& part) {
  const TimePoint call_time = part.batch->deadline - context.timeout;
  return context.runtime.Now() - call_time >= SharedCallerState::kMinStallThreshold;
}

// Takes over the parts that leave a group's queue or requests. No method sends anything inline.
class WriteDispatcher {
 public:
  virtual ~WriteDispatcher() = default;

  // Queues the mutations of `part` for their current owners.
  virtual void RoutePart(WritePart part) = 0;
  // Gives the mutations of `part` the status that follows from their history.
  virtual void FailPart(const WritePart& part) = 0;
  // Refuses the mutations of `part`, which has had no unanswered attempt, to free their memory.
  virtual void EvictPart(WritePart part) = 0;
  // Reports all mutations of `batch` as stored, unless its call has returned. Its parts are not
  // sent again.
  virtual void AcknowledgeBatch(WriteBatch& batch) = 0;
  // Takes a status for each mutation of `part`, and finishes or retries it. A misdirected mutation
  // invalidates its image entry if that is no newer than `refusing_owner`.
  virtual void ApplyStatuses(WritePart part, ReplyStatuses& statuses,
                             const OwnerHint& refusing_owner) = 0;
};

}  // namespace rpstore::client
