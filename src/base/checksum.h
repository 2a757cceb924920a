#pragma once

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Makes XXH3 choose the widest vector instructions at run time.
#endif

#include <cstdint>
#include <string_view>

namespace rpstore {

// Returns XXH3-64 of `bytes`. The value is stable across machines and releases.
inline std::uint64_t ComputeChecksum(std::string_view bytes, std::uint64_t seed = 0) {
#ifdef FUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION
  // A fuzzer cannot forge checksums, and would never reach the code behind them.
  bytes = {};
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace rpstore
