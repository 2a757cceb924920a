#pragma once

#include <memory>

#include "http/http_server.h"
#include "http/service_monitor.h"
#include "rpstore/client.h"

namespace rpstore {

struct HttpServiceOptions {
  HttpServerOptions server;  // Its TLS directory is also that of `client`.
  ClientOptions client;      // Of the client that executes the requests.
  // The part of the process's memory for bodies, which determines both budgets above.
  std::size_t body_memory_bytes = 0;
};

// Serves the JSON API, the dashboard, and the metrics and health checks of `monitor`.
Result<std::unique_ptr<HttpServer>> StartHttpService(HttpServiceOptions options,
                                                     std::shared_ptr<const ServiceMonitor> monitor);

}  // namespace rpstore
