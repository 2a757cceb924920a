#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/transport.h"

namespace rpstore {

// A transport's calls that await a reply.
//
// Nearly every call completes long before its deadline, so deadlines are not ordered: one timer is
// set for the earliest, and scans the few calls that are still pending when it fires.
class PendingCalls {
 public:
  using Key = std::pair<std::uint64_t, std::uint64_t>;  // Connection id, call id.
  using Completion = Callback<Result<Incoming>>;
  struct Call {
    TimePoint send_time;
    TimePoint deadline;
    Completion done;
  };

  // `on_timeout` runs for each call past its deadline, in key order, and must extract it.
  PendingCalls(Runtime& runtime, Callback<Key> on_timeout)
      : runtime_(runtime), on_timeout_(std::move(on_timeout)) {}

  void Add(Key key, Call call);
  // Removes the call and returns it. Its completion is null if it is not pending.
  Call Extract(Key key);
  // Returns the keys in ascending order.
  std::vector<Key> ListCalls(std::uint64_t connection_id) const;

 private:
  std::vector<Key> SelectKeys(absl::FunctionRef<bool(Key, const Call&)> predicate) const;
  void ArmTimer(TimePoint deadline);
  void ExpireCalls();

  Runtime& runtime_;
  Callback<Key> on_timeout_;
  absl::flat_hash_map<Key, Call> calls_;
  std::unique_ptr<Timer> timer_;
  TimePoint timer_deadline_ = TimePoint::max();
};

}  // namespace rpstore
