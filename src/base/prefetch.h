#pragma once

#include <cstddef>

namespace rpstore {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts loading `size_bytes` at `start` into the processor's cache. The range need not be
// initialized.
[[gnu::always_inline]] inline void PrefetchBytes(const void* start, std::size_t size_bytes) {
  for (std::size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  }
}

}  // namespace rpstore
