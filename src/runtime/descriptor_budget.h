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
  constexpr rlim_t kOtherReservedDescriptors = 2560;
  // 200 million records take about 5,000 files. Only a worker thread can read one that is not open.
  constexpr rlim_t kMaxSegmentFiles = 65536;
  rlimit limit{};
  RP_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlim_t total = limit.rlim_cur;
  const rlim_t file_count = std::min(total / 8, kMaxSegmentFiles);
  return {.first_reserved_descriptor =
              total - std::min(total / 2, file_count + kOtherReservedDescriptors),
          .max_segment_files = file_count,
          .max_http_connections = total / 8};
}

}  // namespace rpstore
