#include "bucket/leader/key_sampler.h"

#include <algorithm>
#include <utility>

namespace rpstore::bucket {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSampleSize = 1024;
constexpr Duration kMaxSampleAge = 8s;
constexpr Duration kMinIdleTime = 1s;
// Keeps one batch from looking like an enormous rate.
constexpr Duration kMinWindow = 250ms;

// An odd stride does not resonate with batches of a round size.
std::size_t ComputeStride(std::size_t write_count) { return write_count / kSampleSize | 1; }

}  // namespace

void KeySampler::StoreKey(std::string_view key) {
  if (samples_.size() < kSampleSize) samples_.emplace_back();
  Sample& sample = samples_[next_index_];
  next_index_ = (next_index_ + 1) % kSampleSize;
  sample.key = key;
  sample.time = runtime_.Now();
  sample.write_count = std::exchange(skipped_count_, 0);
  write_count_since_tick_ += sample.write_count;
  stride_ = std::max(stride_, ComputeStride(write_count_since_tick_));
}

void KeySampler::Tick() { stride_ = ComputeStride(std::exchange(write_count_since_tick_, 0)); }

std::vector<SampledKey> KeySampler::ListKeys() const {
  const TimePoint now = runtime_.Now();
  std::vector<SampledKey> keys;
  std::chrono::duration<double> window = kMinWindow;
  for (std::size_t offset = 0; offset < samples_.size(); ++offset) {
    const Sample& sample = samples_[(next_index_ + offset) % samples_.size()];
    if (now - sample.time > kMaxSampleAge) continue;
    if (keys.empty()) window = std::max(now - sample.time, kMinWindow);
    keys.push_back({sample.key, sample.write_count / window.count()});
  }
  if (keys.size() < kSampleSize) return keys;
  // The load has ended. Its fading rate would make placement move a range that has no writes.
  const TimePoint newest_time = samples_[(next_index_ + kSampleSize - 1) % kSampleSize].time;
  const Duration span = newest_time - samples_[next_index_].time;
  if (now - newest_time > std::max(span, kMinIdleTime)) keys.clear();
  return keys;
}

}  // namespace rpstore::bucket
