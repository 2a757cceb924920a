#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace rpstore::bucket {

// A systematic sample of the written keys that spans about the last second, or longer at low rates.
class KeySampler {
 public:
  void AddKey(std::string_view key) {
    if (++skipped_count_ < stride_) return;
    skipped_count_ = 0;
    if (keys_.size() < kSampleSize) {
      keys_.emplace_back(key);
    } else {
      keys_[oldest_index_] = key;
      oldest_index_ = (oldest_index_ + 1) % kSampleSize;
    }
  }
  void SetRate(double keys_per_second) {
    // An odd stride does not resonate with batches of a round size.
    stride_ = static_cast<std::size_t>(keys_per_second / kSampleSize) | 1;
  }
  // Oldest first.
  std::vector<std::string> ListKeys() const {
    std::vector<std::string> keys(keys_.size());
    std::rotate_copy(keys_.begin(), keys_.begin() + oldest_index_, keys_.end(), keys.begin());
    return keys;
  }

 private:
  static constexpr std::size_t kSampleSize = 1024;

  std::vector<std::string> keys_;
  std::size_t oldest_index_ = 0;
  std::size_t stride_ = 1;
  std::size_t skipped_count_ = 0;
};

}  // namespace rpstore::bucket
