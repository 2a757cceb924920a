#include "client/rpc/leader_clocks.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxGroups = 65536;

// Returns the least that the leader's clock advances while the local one advances by `elapsed`. A
// time daemon may slew a monotonic clock by several percent.
Duration SubtractDrift(Duration elapsed) {
  constexpr int kElapsedPerMaxDrift = 10;
  return elapsed - elapsed / kElapsedPerMaxDrift;
}

}  // namespace

std::uint64_t ClockSample::ConvertTime(TimePoint time) const {
  // The leader's clock may have passed any reading but zero at a time before the sample.
  if (time < receive_time) return 0;
  return time_us + SubtractDrift(time - receive_time) / std::chrono::microseconds(1);
}

Duration ClockSample::EstimateRemainingTime(TimePoint time, TimePoint now) const {
  return SubtractDrift(time - receive_time) - (now - receive_time);
}

void LeaderClocks::RecordSample(GroupId group, const ClockSample& sample) {
  if (sample.clock_id == 0 || group == GroupId{}) return;
  if (samples_.size() == kMaxGroups) samples_.clear();
  samples_[group] = sample;
}

ClockSample LeaderClocks::GetSample(GroupId group) const {
  const auto entry = samples_.find(group);
  return entry == samples_.end() ? ClockSample() : entry->second;
}

}  // namespace rpstore::client
