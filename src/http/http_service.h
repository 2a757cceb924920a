#pragma once

#include <functional>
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

// Gets the service's client, which outlives the monitor.
using MonitorFactory = std::function<std::unique_ptr<const ServiceMonitor>(Client&)>;

// Serves the JSON API, the dashboard, and the metrics and health checks of a monitor.
Result<std::unique_ptr<HttpServer>> StartHttpService(HttpServiceOptions options,
                                                     const MonitorFactory& create_monitor);

}  // namespace rpstore
