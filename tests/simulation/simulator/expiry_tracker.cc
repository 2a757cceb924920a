#include "simulation/simulator/expiry_tracker.h"

#include <algorithm>
#include <set>

namespace rpstore {
namespace {

// Shorter than the shortest clock jump.
constexpr Duration kSamplingInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxInitDuration = std::chrono::seconds(5);

}  // namespace

void ExpiryTracker::Start() {
  highest_readings_.resize(cluster_.node_count());
  monotonic_readings_.resize(cluster_.node_count(), cluster_.world().Now());
  Duration elapsed = kSamplingInterval;  // Plus the jumps of the nodes' monotonic clocks.
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    const TimePoint now = cluster_.machine(index).Now();
    elapsed += std::max(now - std::exchange(monotonic_readings_[index], now) - kSamplingInterval,
                        Duration::zero());
    highest_readings_[index] =
        std::max(highest_readings_[index], cluster_.machine(index).GetWallTime());
  }
  std::vector<WallTime> highest = highest_readings_;
  std::sort(highest.begin(), highest.end(), std::greater<>());
  rate_limit_ = rate_limit_.value_or(highest[0] + kMaxInitDuration) + 2 * elapsed;
  start_times_by_cutoff_.emplace(
      std::min(highest[1], *rate_limit_) + kSamplingInterval - kSimulatedRetention,
      cluster_.world().Now() - kSamplingInterval);
  cluster_.world().ScheduleAction(kSamplingInterval, [this] { Start(); });
}

bool ExpiryTracker::MayHaveExpired(std::string_view key) const {
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  return decoded &&
         start_times_by_cutoff_.upper_bound(decoded->time) != start_times_by_cutoff_.end();
}

std::vector<history::Operation> ExpiryTracker::ListPermittedErasures() const {
  std::set<std::string> keys;
  std::vector<history::Operation> erasures;
  const auto add_erasure = [&erasures](const std::string& key, std::int64_t start_ns) {
    erasures.push_back(history::Operation::BeginWrite(0, start_ns, {Mutation::Kind::kErase, key}));
  };
  for (const history::Operation& operation : cluster_.history()) {
    const std::optional<DecodedKey> key = DecodeKey(operation.key);
    if (operation.kind > history::OperationKind::kPut || !key) continue;
    const auto expiry = start_times_by_cutoff_.upper_bound(key->time);
    if (expiry == start_times_by_cutoff_.end()) continue;
    const std::int64_t expiry_time_ns = Duration(expiry->second.time_since_epoch()).count();
    // After a handoff, a group whose cutoff is slightly earlier may accept an expired key again.
    const bool may_follow_expiry =
        operation.end_ns >= expiry_time_ns &&
        (operation.status == StatusCode::kOk || operation.status == StatusCode::kOutcomeUnknown);
    if (keys.insert(operation.key).second) add_erasure(operation.key, expiry_time_ns);
    if (may_follow_expiry) add_erasure(operation.key, std::max(expiry_time_ns, operation.start_ns));
  }
  return erasures;
}

}  // namespace rpstore
