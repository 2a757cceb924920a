#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

#include "base/error.h"

namespace rpstore {

// The division of the process's RLIMIT_NOFILE among the consumers that could otherwise exhaust it.
struct DescriptorBudget {
  // The kernel allocates the lowest free descriptor. Closing each accepted socket that has this
  // descriptor or a higher one therefore leaves those for files and outbound connections.
  std::size_t first_reserved_descriptor = 0;
  // These two are caches. Together they leave half of the unreserved descriptors to clients.
  std::size_t max_segment_files = 0;
  std::size_t max_http_connections = 0;
};

inline DescriptorBudget GetDescriptorBudget() {
  constexpr rlim_t kMaxReservedDescriptors = 3072;
  rlimit limit{};
  RP_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlim_t total = limit.rlim_cur;
  return {.first_reserved_descriptor = total - std::min(total / 2, kMaxReservedDescriptors),
          .max_segment_files = total / 8,
          .max_http_connections = total / 8};
}

}  // namespace rpstore
