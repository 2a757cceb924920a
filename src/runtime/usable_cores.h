#pragma once

#include <sched.h>

#include <cstddef>

namespace rpstore {

// Returns the number of cores in the calling thread's affinity mask.
inline std::size_t CountUsableCores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

}  // namespace rpstore
