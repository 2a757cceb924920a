#pragma once

#include <spdlog/logger.h>

namespace rpstore {

// Returns the spdlog logger "rpstore", which writes to standard error unless the program registered
// its own under that name first. Code in the client library must log through it: the default logger
// belongs to the application, and writes to standard output.
spdlog::logger& GetLogger();

}  // namespace rpstore
