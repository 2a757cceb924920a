#pragma once

#include <functional>
#include <memory>
#include <string>

#include "http/http_message.h"
#include "http/origin_policy.h"
#include "runtime/tls/revocation_list.h"

namespace rpstore {

struct HttpServerOptions {
  std::string listen_address;
  std::string server_name;  // The host name under which clients reach this node.
  std::vector<PublicUrl> public_urls;
  std::string tls_directory;                                 // Empty for plain HTTP.
  std::size_t memory_budget_bytes = std::size_t{512} << 20;  // For request and response bodies.
  std::size_t compression_core_count = 1;             // The cores that large responses may occupy.
  std::shared_ptr<const RevocationList> revocations;  // May be null.
  // Whether a nearby caller gets a large response plain instead of in gzip, unless it insists.
  bool avoids_gzip_nearby = false;
};

// An HTTP/1.1 server with its own thread, so that it never delays a node's event loop. It bounds
// connections, their memory and the time that a slow client may take.
class HttpServer {
 public:
  // Runs on the server's thread, and must not block. It may receive a GET more than once.
  using Handler = std::function<void(HttpRequest, Responder)>;

  static Result<std::unique_ptr<HttpServer>> Start(const HttpServerOptions& options,
                                                   Handler handler);
  virtual ~HttpServer() = default;

  // Refuses new connections, and blocks until the running requests are answered or `timeout` ends.
  virtual void Drain(std::chrono::seconds timeout) = 0;
};

}  // namespace rpstore
