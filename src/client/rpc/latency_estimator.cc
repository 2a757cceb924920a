#include "client/rpc/latency_estimator.h"

#include <algorithm>

namespace rpstore::client {

void LatencyEstimator::RecordLatency(Duration latency) {
  constexpr int kSmoothedSampleCount = 16;
  ++sample_count_;
  const Duration error = std::min(latency, 2 * GetThreshold()) - mean_;
  mean_ += error / kSmoothedSampleCount;
  deviation_ += (std::chrono::abs(error) - deviation_) / kSmoothedSampleCount;
}

Duration LatencyEstimator::GetThreshold() const {
  return sample_count_ < 2 ? initial_threshold_ : std::max(min_threshold_, mean_ + 2 * deviation_);
}

}  // namespace rpstore::client
