#include "base/logger.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace rpstore {

spdlog::logger& GetLogger() {
  // Never destroyed, since an I/O thread may outlive the static objects.
  static const auto* const logger = new std::shared_ptr<spdlog::logger>([] {
    const std::shared_ptr<spdlog::logger> registered = spdlog::get("rpstore");
    return registered ? registered : spdlog::stderr_logger_mt("rpstore");
  }());
  return **logger;
}

}  // namespace rpstore
