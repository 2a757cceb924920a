#pragma once

#include <cstdint>
#include <string>

#include "rpstore/status.h"

namespace rpstore::workload {

// One of `count` cooperating processes.
struct Shard {
  std::uint64_t index = 0;
  std::uint64_t count = 1;

  bool Owns(std::uint64_t item) const { return item % count == index; }
  // Returns how many of the items 0 to `total` - 1 this shard owns.
  std::uint64_t CountOwned(std::uint64_t total) const {
    return (total + count - 1 - index) / count;
  }
};

// Parses "I/N", with 0 <= I < N.
Result<Shard> ParseShard(const std::string& text);

}  // namespace rpstore::workload
