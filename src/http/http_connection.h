#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/intrusive/list.hpp>

#include "http/http_server.h"
#include "runtime/tcp/stall_detector.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {

// A connection that may be closed to admit a new one.
class IdleConnection : public boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~IdleConnection() = default;
  virtual void Close() = 0;
  virtual bool HasPeerClosed() = 0;
};

using ConnectionList =
    boost::intrusive::list<IdleConnection, boost::intrusive::constant_time_size<false>>;

// What the connections of one server share. Confined to its thread, except for `memory_budget`.
struct ConnectionContext {
  HttpServer::Handler handler;
  MemoryBudget memory_budget;
  std::string server_name;  // Empty with TLS, which already authenticates the name.
  std::shared_ptr<const TlsContext> tls;
  std::size_t connection_count = 0;
  std::size_t closed_connection_count = 0;  // Closed by Close, but still referenced by a request.
  // The oldest comes first. These wait for a handshake, a request header or the peer's close.
  ConnectionList idle_connections;
  ConnectionList dispatched_connections;  // These wait for their handler.
  StallDetector stalls;
};

// Serves the requests of `socket` in turn, until it is closed.
void StartHttpConnection(ConnectionContext& context, boost::asio::ip::tcp::socket socket);

}  // namespace rpstore
