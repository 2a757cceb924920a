#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace rpstore::storage {

using MemoryCounter = std::atomic<std::uint64_t>;

// Adds a number of bytes to a counter for its own lifetime. Any thread may destroy it.
class MemoryCharge {
 public:
  MemoryCharge(std::shared_ptr<MemoryCounter> counter, std::uint64_t bytes)
      : counter_(std::move(counter)), bytes_(bytes) {
    *counter_ += bytes_;
  }
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { *counter_ -= bytes_; }

 private:
  const std::shared_ptr<MemoryCounter> counter_;
  const std::uint64_t bytes_;
};

}  // namespace rpstore::storage
