#include "client/rpc/retry.h"

#include <algorithm>

namespace rpstore::client {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxFailedPeers = 2;
// Enough to try each member of a group without waiting.
constexpr std::uint32_t kImmediateRetryCount = 2;
constexpr Duration kMinBackoff = milliseconds(3);
constexpr Duration kMaxBackoff = milliseconds(500);

}  // namespace

void RetryState::CountFailure(TimePoint now) {
  if (failure_count++ == 0) first_failure_time = now;
}

void RetryState::AddFailedPeer(const Peer& peer) {
  std::erase(failed_peers, peer);
  if (failed_peers.size() == kMaxFailedPeers) failed_peers.erase(failed_peers.begin());
  failed_peers.push_back(peer);
}

Backoff ComputeBackoff(Runtime& runtime, TokenBudget& budget, StatusCode code, RetryState& retry) {
  const TimePoint now = runtime.Now();
  retry.CountFailure(now);
  const bool overloaded = code == StatusCode::kOverloaded;
  if (!overloaded && retry.failure_count <= kImmediateRetryCount) return {};

  const bool over_budget = !budget.TryWithdraw();
  const Duration elapsed = now - retry.first_failure_time;
  const Duration ceiling =
      std::clamp(overloaded || over_budget ? elapsed : elapsed / 4, kMinBackoff, kMaxBackoff);
  const Duration jitter(runtime.random()() % (ceiling.count() / 2));
  return {ceiling - jitter, over_budget};
}

}  // namespace rpstore::client
