#pragma once

#include <functional>
#include <memory>
#include <string>

#include "http/http_message.h"

namespace rpstore {

struct HttpServerOptions {
  std::string listen_address;
  std::string server_name;    // The host name under which clients reach this node.
  std::string tls_directory;  // Empty for plain HTTP.
};

// An HTTP/1.1 server with its own threads, so that it never delays a node's event loop. It bounds
// connections, request sizes and the time that a slow client may take.
class HttpServer {
 public:
  // Runs on a worker thread, and may block.
  using Handler = std::function<HttpResponse(HttpRequest)>;

  static Result<std::unique_ptr<HttpServer>> Start(const HttpServerOptions& options,
                                                   Handler handler);
  // Waits for the running handlers.
  virtual ~HttpServer() = default;
};

}  // namespace rpstore
