#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace rpstore {

// Returns XXH3-64 of `bytes`. The value is stable across machines and releases.
inline std::uint64_t ComputeChecksum(std::string_view bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace rpstore
