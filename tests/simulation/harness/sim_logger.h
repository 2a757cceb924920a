#pragma once

#include "simulated_runtime/world.h"

namespace rpstore {

// While it exists, log lines show the simulated time and the machine whose code is running. The
// level comes from the environment variable SPDLOG_LEVEL, and is "off" by default.
class SimLogger {
 public:
  explicit SimLogger(const SimulatedWorld& world);
  ~SimLogger();
  SimLogger(const SimLogger&) = delete;
  SimLogger& operator=(const SimLogger&) = delete;
};

}  // namespace rpstore
