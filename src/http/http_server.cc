#include "http/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include <future>
#include <thread>

#include "base/error.h"
#include "http/http_connection.h"
#include "runtime/address.h"
#include "runtime/descriptor_budget.h"

namespace rpstore {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Tcp = asio::ip::tcp;

constexpr std::size_t kMaxConnections = 1024;
constexpr std::size_t kMaxCompressionThreads = 8;

class TcpHttpServer : public HttpServer {
 public:
  TcpHttpServer(Handler handler, std::size_t memory_budget_bytes)
      : context_{std::move(handler), MemoryBudget(memory_budget_bytes)} {}

  ~TcpHttpServer() override {
    io_context_.stop();
    if (thread_.joinable()) thread_.join();
    // These still post to `io_context_`.
    if (context_.small_body_thread) context_.small_body_thread->join();
    if (context_.large_body_threads) context_.large_body_threads->join();
    context_.handler = nullptr;
  }

  Status Listen(const HttpServerOptions& options) {
    const Result<NetworkAddress> address = ParseAddress(options.listen_address);
    if (!address) return address.error();
    context_.compression_thread_count =
        std::clamp<std::size_t>(options.compression_core_count, 1, kMaxCompressionThreads);
    context_.avoids_gzip_nearby = options.avoids_gzip_nearby;
    const std::string& name = options.server_name.empty() ? address->host : options.server_name;
    context_.origin_policy = {options.tls_directory.empty() ? name : "", options.public_urls};
    if (!options.tls_directory.empty()) {
      const auto context = TlsContext::Load(options.tls_directory);
      if (!context) return context.error();
      context_.tls = *context;
      context_.revocations = options.revocations;
    }
    try {
      const auto endpoints =
          Tcp::resolver(io_context_).resolve(address->host, std::to_string(address->port));
      acceptor_ = Tcp::acceptor(io_context_, endpoints.begin()->endpoint());
    } catch (const boost::system::system_error& error) {
      return MakeStatus(StatusCode::kUnavailable, "cannot listen on {}: {}", options.listen_address,
                        error.code().message());
    }
    AcceptConnection();
    RecordProgress();
    thread_ = std::thread([this] { io_context_.run(); });
    return Status::Ok();
  }

  void Drain(std::chrono::seconds timeout) override {
    const std::future<void> is_drained = drain_promise_.get_future();
    asio::post(io_context_, [this] {
      context_.is_draining = true;
      acceptor_.close();
      CloseIdleConnections();
    });
    is_drained.wait_for(timeout);
  }

 private:
  // Repeats until no connection is left.
  void CloseIdleConnections() {
    ConnectionList& waiting = context_.waiting_connections;
    for (auto position = waiting.begin(); position != waiting.end();) {
      IdleConnection& connection = *position++;
      if (connection.IsEvictable()) connection.Close();
    }
    if (context_.connection_count == 0) return drain_promise_.set_value();
    drain_timer_.expires_after(std::chrono::milliseconds(20));
    drain_timer_.async_wait([this](error_code) { CloseIdleConnections(); });
  }

  void AcceptConnection() {
    if (context_.is_draining) return;
    acceptor_.async_accept([this](error_code error, Tcp::socket socket) {
      if (error) {
        // Usually the descriptor limit, which an immediate retry would spin on.
        retry_timer_.expires_after(std::chrono::milliseconds(100));
        return retry_timer_.async_wait([this](error_code) { AcceptConnection(); });
      }
      AdmitConnection(std::move(socket));
      AcceptConnection();
    });
  }

  void RecordProgress() {
    context_.stalls.RecordProgress(std::chrono::steady_clock::now());
    context_.memory_budget.RequestReclamation();
    context_.write_budget.RequestReclamation();
    progress_timer_.expires_after(StallDetector::kProgressInterval);
    progress_timer_.async_wait([this](error_code) { RecordProgress(); });
  }

  // At the limit a new connection replaces the oldest one that is idle or whose caller has
  // disconnected, so that neither can fail a health check. A caller that has only half-closed looks
  // disconnected, but is usually answered long before its connection is the oldest.
  void AdmitConnection(Tcp::socket socket) {
    if (context_.connection_count >= max_connections_) {
      ConnectionList& waiting = context_.waiting_connections;
      const auto evicted =
          std::find_if(waiting.begin(), waiting.end(), std::mem_fn(&IdleConnection::IsEvictable));
      if (evicted == waiting.end()) return;
      evicted->Close();
    }
    StartHttpConnection(context_, std::move(socket));
  }

  const std::size_t max_connections_ =
      std::min(kMaxConnections, GetDescriptorBudget().max_http_connections);
  ConnectionContext context_;
  asio::io_context io_context_;  // Owns the connections.
  Tcp::acceptor acceptor_{io_context_};
  asio::steady_timer retry_timer_{io_context_};
  asio::steady_timer progress_timer_{io_context_};
  asio::steady_timer drain_timer_{io_context_};
  std::promise<void> drain_promise_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpServerOptions& options,
                                                      Handler handler) {
  auto server = std::make_unique<TcpHttpServer>(std::move(handler), options.memory_budget_bytes);
  if (const Status status = server->Listen(options); !status.ok()) return MakeError(status);
  return server;
}

}  // namespace rpstore
