#pragma once

#include <algorithm>
#include <cstddef>

namespace rpstore::client {

// Estimates how large a reply may be whatever its request's `max_bytes`, since it has a whole
// record.
class ReplySizeEstimator {
 public:
  static constexpr std::size_t kMinBytes = std::size_t{64} << 10;

  explicit ReplySizeEstimator(std::size_t initial_bytes) : min_reply_bytes_(initial_bytes) {}

  std::size_t min_reply_bytes() const { return min_reply_bytes_; }
  // A reply of over `expected_bytes` shows large records.
  void RecordReply(std::size_t size_bytes, std::size_t expected_bytes) {
    min_reply_bytes_ =
        size_bytes > expected_bytes
            ? std::max(size_bytes, min_reply_bytes_)
            : std::max(kMinBytes, min_reply_bytes_ - min_reply_bytes_ / kDecayDivisor);
  }

 private:
  static constexpr std::size_t kDecayDivisor = 32;  // Large records may be rare among small ones.

  std::size_t min_reply_bytes_;
};

}  // namespace rpstore::client
