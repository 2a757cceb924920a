#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/thread_pool.hpp>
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
  // Returns whether it has no request, or its caller has closed its side.
  virtual bool IsEvictable() = 0;
};

using ConnectionList =
    boost::intrusive::list<IdleConnection, boost::intrusive::constant_time_size<false>>;

// What the connections of one server share. Confined to its thread, except for the budgets.
struct ConnectionContext {
  HttpServer::Handler handler;
  MemoryBudget memory_budget;
  // The rest of the client's limit of pending writes is for requests that do not wait.
  MemoryBudget write_budget{std::size_t{48} << 20};
  OriginPolicy origin_policy;
  std::shared_ptr<const TlsContext> tls;
  std::shared_ptr<const RevocationList> revocations;  // May be null.
  std::size_t connection_count = 0;
  // The requests that still run after Close.
  std::size_t abandoned_read_count = 0;
  std::size_t abandoned_write_count = 0;
  // These wait for a handshake, a request header, their handler or the peer's close. The one that
  // has waited longest comes first.
  ConnectionList waiting_connections;
  StallDetector stalls;
  // These compress responses, and start on first use.
  std::optional<boost::asio::thread_pool> small_body_thread;
  std::optional<boost::asio::thread_pool> large_body_threads;
  std::size_t compression_thread_count = 1;  // Of the latter.
  bool avoids_gzip_nearby = false;
  bool is_draining = false;  // Each connection closes after its current response.
};

// Serves the requests of `socket` in turn, until it is closed.
void StartHttpConnection(ConnectionContext& context, boost::asio::ip::tcp::socket socket);

}  // namespace rpstore
