#pragma once

#include <chrono>
#include <cstddef>
#include <string_view>
#include <vector>

#include "rpstore/status.h"

namespace rpstore {

// Reads a file or a pipe, and returns the bytes of a pipe as they arrive.
class InputStream {
 public:
  using Deadline = std::chrono::steady_clock::time_point;

  // The stream is interrupted once `interrupt_descriptor` is readable, unless that is -1. It owns
  // neither descriptor.
  explicit InputStream(int descriptor, int interrupt_descriptor = -1)
      : descriptor_(descriptor), interrupt_descriptor_(interrupt_descriptor) {}

  // Returns whether ReadBytes would not block.
  bool WaitForBytes(Deadline deadline);
  // Call after WaitForBytes has returned true. The view is valid until the next call, and may be
  // empty. After an interruption, one more read takes what a pipe has buffered.
  Result<std::string_view> ReadBytes();

  // After either of these, no bytes follow.
  bool is_exhausted() const { return is_exhausted_; }
  bool is_interrupted() const { return is_interrupted_; }

 private:
  static constexpr std::size_t kBufferBytes = std::size_t{256} << 10;

  int descriptor_;
  int interrupt_descriptor_;
  std::vector<char> buffer_ = std::vector<char>(kBufferBytes);
  bool is_readable_ = false;
  bool is_interrupt_requested_ = false;
  bool is_exhausted_ = false;
  bool is_interrupted_ = false;
};

}  // namespace rpstore
