#include "protocol/round_trip_estimator.h"

#include <algorithm>
#include <span>
#include <utility>

namespace rpstore {
namespace {

constexpr Duration kMinSampleInterval = std::chrono::milliseconds(20);
// A sample counts within that interval too if it is shorter by this factor.
constexpr int kPromptSampleRatio = 4;
constexpr Duration kLifetime = std::chrono::seconds(10);
constexpr Duration kMaxRoundTrip = std::chrono::seconds(2);

}  // namespace

void RoundTripEstimator::RecordSample(Duration round_trip, TimePoint now) {
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kMinSampleInterval;
  } else if (kPromptSampleRatio * round_trip >= median_) {
    if (kPromptSampleRatio * round_trip >= samples_[(sample_count_ - 1) % samples_.size()]) return;
    --sample_count_;  // A late reply does not displace the prompt ones that arrive with it.
  }
  // Expired samples count as zero, so that one stall after an idle period is no majority.
  if (now >= std::exchange(expiry_time_, now + kLifetime)) samples_ = {};
  samples_[sample_count_++ % samples_.size()] = std::clamp(round_trip, {}, kMaxRoundTrip);
  auto copy = samples_;
  const auto recent = std::span(copy).first(std::min(sample_count_, copy.size()));
  const auto middle = recent.begin() + (std::ssize(recent) - 1) / 2;
  std::ranges::nth_element(recent, middle);
  median_ = *middle;
}

void RoundTripEstimator::RecordUpperBound(Duration latency, TimePoint now) {
  if (now >= expiry_time_) return;
  expiry_time_ = now + kLifetime;
  if (2 * latency < median_) RecordSample(latency, now);
}

}  // namespace rpstore
