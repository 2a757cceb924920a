#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bucket/bucket_group.h"

namespace rpstore::bucket {

// A systematic sample of the written keys that spans about the last second, or longer at low rates.
// Each key records how many writes it stands for, so the rates stay right while the load changes.
class KeySampler {
 public:
  explicit KeySampler(Runtime& runtime) : runtime_(runtime) {}

  // `key` stands for `write_count` writes of adjacent keys.
  void AddKey(std::string_view key, std::size_t write_count = 1) {
    skipped_count_ += write_count;
    if (skipped_count_ >= stride_) StoreKey(key);
  }
  // Called every second.
  void Tick();
  // Oldest first.
  std::vector<SampledKey> ListKeys() const;

 private:
  struct Sample {
    std::string key;
    TimePoint time;
    std::size_t write_count = 0;
  };

  void StoreKey(std::string_view key);

  Runtime& runtime_;
  std::vector<Sample> samples_;  // A ring buffer.
  std::size_t next_index_ = 0;
  std::size_t stride_ = 1;
  std::size_t skipped_count_ = 0;
  std::size_t write_count_since_tick_ = 0;
};

}  // namespace rpstore::bucket
