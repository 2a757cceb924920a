#pragma once

#include <vector>

#include "http/http_server.h"
#include "node_context/node_context.h"

namespace rpstore {

// Serves the JSON API, the dashboard, metrics and health checks for the `nodes` of this process.
// Call it before their event loops run. `memory_limit_bytes` is that of the whole process.
Result<std::unique_ptr<HttpServer>> StartHttpService(const std::string& listen_address,
                                                     const std::string& tls_directory,
                                                     std::size_t memory_limit_bytes,
                                                     const std::vector<const NodeContext*>& nodes);

}  // namespace rpstore
