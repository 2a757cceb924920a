#include "protocol/peer_clocks.h"

#include <algorithm>

#include "runtime/address.h"

namespace rpstore {
namespace {

// A node also connects to itself, so one sample may be of its own clock.
constexpr std::size_t kSampleCount = 2;
// A smaller error does not matter for deduplication.
constexpr std::uint64_t kToleranceUs = 1'000'000;
constexpr std::chrono::microseconds kMicrosecond{1};

}  // namespace

wire::Welcome PeerClocks::MakeWelcome() const {
  wire::Welcome welcome;
  welcome.set_time_us(GetWallTimeUs());
  if (samples_.size() < kSampleCount) return welcome;
  const auto [earliest_us, latest_us] = std::minmax(
      {welcome.time_us(), ExtrapolateSample(samples_.front()), ExtrapolateSample(samples_.back())});
  welcome.set_earliest_time_us(earliest_us);
  welcome.set_latest_time_us(latest_us);
  return welcome;
}

void PeerClocks::RecordWelcome(const std::string& address, const wire::Welcome& welcome,
                               Duration max_age) {
  const std::string host(GetHostAddress(address));
  std::erase_if(samples_, [&](const Sample& sample) { return sample.host == host; });
  if (samples_.size() == kSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({host, welcome.time_us(), runtime_.Now()});
  if (welcome.earliest_time_us() <= kToleranceUs) return;

  const std::uint64_t wall_time_us = GetWallTimeUs();
  const std::uint64_t max_time_us =
      welcome.latest_time_us() + max_age / kMicrosecond + kToleranceUs;
  const std::uint64_t time_us =
      std::max(std::min(wall_time_us, max_time_us), welcome.earliest_time_us() - kToleranceUs);
  offset_us_ = time_us - wall_time_us;
  corrected_sample_ = {.time_us = time_us, .local_time = runtime_.Now()};
}

// The monotonic clock alone would fall behind while the machine is suspended.
std::uint64_t PeerClocks::GetCorrectedTimeUs() const {
  if (!corrected_sample_) return GetWallTimeUs();
  const std::uint64_t time_us = GetWallTimeUs() + offset_us_;
  const std::uint64_t min_time_us = ExtrapolateSample(*corrected_sample_);
  return static_cast<std::int64_t>(time_us - min_time_us) > 0 ? time_us : min_time_us;
}

std::uint64_t PeerClocks::GetWallTimeUs() const {
  return runtime_.GetWallTime().time_since_epoch() / kMicrosecond;
}

std::uint64_t PeerClocks::ExtrapolateSample(const Sample& sample) const {
  return sample.time_us + (runtime_.Now() - sample.local_time) / kMicrosecond;
}

}  // namespace rpstore
