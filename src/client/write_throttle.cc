#include "client/write_throttle.h"

#include <cmath>

namespace rpstore::client {
namespace {

constexpr double kSentPerAccepted = 1.25;
// Added to the allowance, so that a group that accepts nothing still receives probes.
constexpr double kProbeCount = 1;
constexpr std::chrono::duration<double> kDecayTime = std::chrono::milliseconds(500);
// Throttling ends this long after the last sign of overload.
constexpr Duration kThrottleLifetime = std::chrono::seconds(5);
constexpr std::size_t kMaxGroups = 4096;

}  // namespace

void WriteThrottle::GroupLoad::DecayCounts(TimePoint now) {
  const double factor = std::exp(-(now - decay_time) / kDecayTime);
  offered_count *= factor;
  accepted_count *= factor;
  decay_time = now;
}

WriteThrottle::GroupLoad* WriteThrottle::FindLoad(GroupId group) {
  const auto entry = loads_.find(group);
  if (entry == loads_.end()) return nullptr;
  const TimePoint now = runtime_.Now();
  if (now >= entry->second.expiry_time) {
    loads_.erase(entry);
    return nullptr;
  }
  entry->second.DecayCounts(now);
  return &entry->second;
}

bool WriteThrottle::AdmitRequest(GroupId group) {
  GroupLoad* load = FindLoad(group);
  if (load == nullptr) return true;
  const double fraction = static_cast<double>(runtime_.random()() >> 11) * 0x1p-53;
  if (fraction * load->offered_count < kSentPerAccepted * load->accepted_count + kProbeCount)
    return true;
  runtime_.HitProbe("client.write_throttled");
  ++load->offered_count;
  return false;
}

void WriteThrottle::RecordAnswer(GroupId group, StatusCode code) {
  GroupLoad* load = FindLoad(group);
  if (code == StatusCode::kOverloaded) {
    const TimePoint now = runtime_.Now();
    if (load == nullptr) {
      if (loads_.size() == kMaxGroups) loads_.erase(loads_.begin());
      load = &(loads_[group] = {.decay_time = now});
    }
    load->expiry_time = now + kThrottleLifetime;
  }
  if (load == nullptr) return;
  ++load->offered_count;
  // A redirection shows that the node had the capacity to answer.
  if (code != StatusCode::kOverloaded && code != StatusCode::kOutcomeUnknown) ++load->accepted_count;
}

}  // namespace rpstore::client
