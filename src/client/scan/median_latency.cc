#include "client/scan/median_latency.h"

#include <algorithm>
#include <span>

namespace rpstore::client {

void MedianLatency::RecordLatency(Duration latency) {
  samples_[sample_count_++ % samples_.size()] = latency;
  auto copy = samples_;
  const auto recent = std::span(copy).first(std::min<std::size_t>(sample_count_, copy.size()));
  const auto middle = recent.begin() + (std::ssize(recent) - 1) / 2;
  std::ranges::nth_element(recent, middle);
  median_ = *middle;
}

}  // namespace rpstore::client
