#pragma once

#include <cstdint>
#include <ctime>
#include <memory>

#include "runtime/runtime.h"

// Both have no effect in a build without mimalloc.
namespace rpstore {

// Makes the allocator keep freed memory for reuse. Call it before any thread starts.
void ConfigureAllocator();

// Returns freed memory to the kernel once the process is idle after a burst of allocation. The
// allocator does not: each reuse of one freed page postpones the release of its whole segment.
class IdleMemoryReleaser {
 public:
  explicit IdleMemoryReleaser(Runtime& runtime);

 private:
  void ReleaseMemoryIfIdle();

  std::clock_t last_cpu_time_ = 0;
  std::int64_t fault_count_at_release_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace rpstore
