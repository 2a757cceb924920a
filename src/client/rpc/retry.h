#pragma once

#include <cstdint>
#include <vector>

#include "base/peer.h"
#include "client/rpc/token_budget.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// The failed attempts of one request.
struct RetryState {
  std::uint32_t failure_count = 0;
  TimePoint first_failure_time;
  std::vector<Peer> failed_peers;  // The last two, oldest first.

  void CountFailure(TimePoint now);
  void AddFailedPeer(const Peer& peer);
};

struct Backoff {
  Duration delay{};
  bool over_budget = false;
};

// Records a failure with `code` in `retry` and returns the jittered delay before the next attempt.
// The delay is a fraction of the time since the first failure, so a request outlasts an outage by
// at most that fraction. The fraction is larger once `budget` is exhausted.
Backoff ComputeBackoff(Runtime& runtime, TokenBudget& budget, StatusCode code, RetryState& retry);

// Returns whether repeating a request that failed with `code` would fail in the same way.
inline bool IsPermanentError(StatusCode code) {
  return code == StatusCode::kInvalidArgument || code == StatusCode::kPermissionDenied;
}

}  // namespace rpstore::client
