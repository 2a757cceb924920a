#pragma once

#include <cstdint>
#include <string>

#include "runtime/file_system.h"

namespace rpstore {

// The unit in which the page cache fails.
inline constexpr std::uint64_t kBadSectorBytes = 4096;

// Reads a file whose disk has unreadable sectors, and substitutes zeros for them. It blocks.
class BadSectorReader {
 public:
  // A bad sector can take seconds, so reading fails once those exceed `max_zeroed_bytes`.
  explicit BadSectorReader(File& file, std::uint64_t max_zeroed_bytes = UINT64_MAX)
      : file_(file), max_zeroed_bytes_(max_zeroed_bytes) {}

  // `offset` is a multiple of kBadSectorBytes.
  Result<std::string> Read(std::uint64_t offset, std::uint64_t length);
  // The error of the first sector that was replaced, or ok.
  const Status& first_error() const { return first_error_; }

 private:
  File& file_;
  std::uint64_t max_zeroed_bytes_;
  Status first_error_;
};

}  // namespace rpstore
