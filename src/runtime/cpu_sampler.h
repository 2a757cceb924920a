#pragma once

#include <cstdint>
#include <map>

#include "runtime/cgroup.h"
#include "runtime/runtime.h"

namespace rpstore {

// Measures how busy the calling thread, its CPUs and its CPU quota are. On a small virtual machine
// most of a packet's cost arises outside the process, so a loop can look idle on a saturated core.
class CpuSampler {
 public:
  // Returns the highest of these utilizations since the previous call, which was `elapsed` ago.
  double SampleBusyFraction(Duration elapsed);

 private:
  struct Ticks {
    std::int64_t busy = 0;
    std::int64_t total = 0;
  };

  double SampleUsableCpus();

  Duration thread_time_{};
  CpuQuotaSampler quota_sampler_;
  std::map<int, Ticks> ticks_by_cpu_;
};

}  // namespace rpstore
