#include "http/http_server.h"

#include <optional>
#include <thread>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "base/error.h"
#include "runtime/address.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;
using TlsStream = beast::ssl_stream<beast::tcp_stream>;

constexpr int kMaxConnections = 1024;
constexpr std::uint64_t kMaxBodyBytes = std::uint64_t{8} << 20;
constexpr std::uint32_t kMaxHeaderBytes = 16 << 10;
// API requests are refused while the responses that clients have yet to read exceed this.
constexpr std::size_t kMaxUnsentBytes = std::size_t{256} << 20;
constexpr std::size_t kApiThreadCount = 16;
constexpr auto kTransferTimeout = std::chrono::seconds(30);

struct ServerState {
  HttpServer::Handler handler;
  std::string server_name;
  std::atomic<int> connection_count = 0;
  std::atomic<std::size_t> unsent_bytes = 0;
  std::shared_ptr<const TlsContext> tls;
  asio::io_context io_context;
  asio::thread_pool api_threads{kApiThreadCount};
};

// Refuses a header under which the bytes that Beast delivers would not be the intended body.
Status ValidateFraming(const http::request_parser<http::string_body>& parser) {
  const auto& header = parser.get();
  for (const auto& field : header) {
    const bool is_unsupported = (field.name() == http::field::transfer_encoding &&
                                 !beast::iequals(field.value(), "chunked")) ||
                                (field.name() == http::field::content_encoding &&
                                 !beast::iequals(field.value(), "identity")) ||
                                field.name() == http::field::content_range;
    if (!is_unsupported) continue;
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the header \"{}: {}\" is not supported; send the whole body unencoded, with "
                      "Content-Length or Transfer-Encoding: chunked",
                      std::string_view(field.name_string()), std::string_view(field.value()));
  }
  const std::string_view method = header.method_string();
  if (method == "POST" || method == "PUT") {
    if (parser.chunked() || parser.content_length()) return Status::Ok();
    return MakeStatus(StatusCode::kInvalidArgument,
                      "{} requires Content-Length or Transfer-Encoding: chunked", method);
  }
  // `curl -X GET -d route=R17` would otherwise scan every route.
  if (header.body().empty()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "{} takes no body; put the parameters in the URL",
                    method);
}

template <typename Stream>
class HttpConnection : public std::enable_shared_from_this<HttpConnection<Stream>> {
 public:
  HttpConnection(ServerState& server, Stream stream) : server_(server), stream_(std::move(stream)) {
    ++server_.connection_count;
  }
  ~HttpConnection() { --server_.connection_count; }

  void Start() {
    beast::error_code ignored;
    const auto peer = beast::get_lowest_layer(stream_).socket().remote_endpoint(ignored);
    caller_.address = NetworkAddress{peer.address().to_string(), peer.port()}.ToString();
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      beast::get_lowest_layer(stream_).expires_after(kTransferTimeout);
      stream_.async_handshake(
          TlsStream::server, [self = this->shared_from_this()](beast::error_code error) {
            const X509* certificate = SSL_get0_peer_certificate(self->stream_.native_handle());
            const std::optional<Role> role = GetCertificateRole(certificate);
            if (error || !role) return;
            self->caller_.role = *role;
            self->caller_.certificate_name = GetCertificateName(certificate);
            self->ReadHeader();
          });
    } else {
      caller_.role = Role::kNode;
      ReadHeader();
    }
  }

 private:
  auto BindHandler(void (HttpConnection::*method)(beast::error_code)) {
    return [self = this->shared_from_this(), method](beast::error_code error, std::size_t) {
      (*self.*method)(error);
    };
  }

  void ReadHeader() {
    parser_ = std::make_unique<http::request_parser<http::string_body>>();
    parser_->body_limit(kMaxBodyBytes);
    parser_->header_limit(kMaxHeaderBytes);
    beast::get_lowest_layer(stream_).expires_after(kTransferTimeout);
    http::async_read_header(stream_, buffer_, *parser_, BindHandler(&HttpConnection::OnHeader));
  }

  void OnHeader(beast::error_code error) {
    if (error || !beast::iequals(parser_->get()[http::field::expect], "100-continue"))
      return ReadBody(error);
    response_ = {http::status::continue_, parser_->get().version()};
    http::async_write(stream_, response_, BindHandler(&HttpConnection::ReadBody));
  }

  void ReadBody(beast::error_code error) {
    if (error) return OnRequest(error);
    http::async_read(stream_, buffer_, *parser_, BindHandler(&HttpConnection::OnRequest));
  }

  void OnRequest(beast::error_code error) {
    if (error == http::error::end_of_stream) return;
    if (error) {
      return SendResponse(MakeErrorResponse(MakeStatus(
          StatusCode::kInvalidArgument,
          "malformed request: {} (the limits are {} bytes of header and {} bytes of body)",
          error.message(), kMaxHeaderBytes, kMaxBodyBytes)));
    }
    if (const Status status = ValidateFraming(*parser_); !status.ok()) {
      parser_->get().keep_alive(false);  // An unread body must not be taken for the next request.
      return SendResponse(MakeErrorResponse(status));
    }
    auto& message = parser_->get();
    HttpRequest request{
        .method = message.method_string(), .body = std::move(message.body()), .caller = caller_};
    Status status = ParseTarget(message.target(), request);
    const bool is_api = request.path.starts_with("/v1/");
    // A link from another site may open the dashboard, but not the API.
    if (status.ok())
      status = CheckSameOrigin(message[http::field::host], message[http::field::origin],
                               is_api ? message["Sec-Fetch-Site"] : "", server_.server_name);
    if (status.ok() && is_api && server_.unsent_bytes > kMaxUnsentBytes)
      status = {StatusCode::kOverloaded, "too many response bytes are unsent"};
    if (!status.ok()) return SendResponse(MakeErrorResponse(status));
    // Health checks and metrics never block, and must not queue behind API calls that do.
    if (!is_api) return SendResponse(server_.handler(std::move(request)));
    asio::post(server_.api_threads,
               [self = this->shared_from_this(), request = std::move(request)]() mutable {
                 asio::post(self->server_.io_context,
                            [self, response = self->server_.handler(std::move(request))]() mutable {
                              self->SendResponse(std::move(response));
                            });
               });
  }

  void SendResponse(HttpResponse response) {
    response_ = {};
    response_.result(response.status);
    response_.keep_alive(parser_->is_done() && parser_->get().keep_alive());
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.set("Cross-Origin-Resource-Policy", "same-origin");
    response_.set("Content-Security-Policy",
                  "default-src 'self'; img-src data:; frame-ancestors 'none'");
    response_.body() = std::move(response.body);
    body_parts_ = std::move(response.further_body_parts);
    body_bytes_ = response_.body().size();
    for (const std::string& part : body_parts_) body_bytes_ += part.size();
    response_.content_length(body_bytes_);
    if (parser_->get().method() == http::verb::head) ReleaseBody();
    server_.unsent_bytes += body_bytes_;
    beast::get_lowest_layer(stream_).expires_after(kTransferTimeout);
    http::async_write(stream_, response_, BindHandler(&HttpConnection::SendBodyParts));
  }

  void SendBodyParts(beast::error_code error) {
    if (error || body_parts_.empty()) return OnResponseSent(error);
    std::vector<asio::const_buffer> buffers;
    buffers.reserve(body_parts_.size());
    for (const std::string& part : body_parts_) buffers.push_back(asio::buffer(part));
    asio::async_write(stream_, buffers, BindHandler(&HttpConnection::OnResponseSent));
  }

  void ReleaseBody() {
    std::string().swap(response_.body());
    body_parts_.clear();
  }

  void OnResponseSent(beast::error_code error) {
    server_.unsent_bytes -= body_bytes_;
    ReleaseBody();
    if (!error && response_.keep_alive()) ReadHeader();
  }

  ServerState& server_;
  Stream stream_;
  Caller caller_;
  beast::flat_buffer buffer_;
  std::unique_ptr<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  std::vector<std::string> body_parts_;  // Sent after `response_`.
  std::size_t body_bytes_ = 0;
};

class BeastServer : public HttpServer {
 public:
  explicit BeastServer(Handler handler) : state_{std::move(handler)} {}

  ~BeastServer() override {
    state_.io_context.stop();
    if (thread_.joinable()) thread_.join();
  }

  Status Listen(const HttpServerOptions& options) {
    const Result<NetworkAddress> address = ParseAddress(options.listen_address);
    if (!address) return address.error();
    if (options.tls_directory.empty()) {
      state_.server_name = options.server_name.empty() ? address->host : options.server_name;
    } else {
      const auto context = TlsContext::Load(options.tls_directory);
      if (!context) return context.error();
      state_.tls = *context;
    }
    try {
      const auto endpoints =
          Tcp::resolver(state_.io_context).resolve(address->host, std::to_string(address->port));
      acceptor_ = Tcp::acceptor(state_.io_context, endpoints.begin()->endpoint());
    } catch (const boost::system::system_error& error) {
      return MakeStatus(StatusCode::kUnavailable, "cannot listen on {}: {}", options.listen_address,
                        error.code().message());
    }
    AcceptConnection();
    thread_ = std::thread([this] { state_.io_context.run(); });
    return Status::Ok();
  }

 private:
  void AcceptConnection() {
    acceptor_.async_accept([this](beast::error_code error, Tcp::socket socket) {
      if (error) {
        // Usually the descriptor limit, which an immediate retry would spin on.
        retry_timer_.expires_after(std::chrono::milliseconds(100));
        return retry_timer_.async_wait([this](beast::error_code) { AcceptConnection(); });
      }
      if (state_.connection_count < kMaxConnections) StartConnection(std::move(socket));
      AcceptConnection();
    });
  }

  void StartConnection(Tcp::socket socket) {
    beast::error_code ignored;
    socket.set_option(Tcp::no_delay(true), ignored);
    if (state_.tls) {
      const std::shared_ptr<SSL_CTX> handle = state_.tls->AcquireNativeHandle();
      SSL_CTX_up_ref(handle.get());
      asio::ssl::context context(handle.get());  // The stream takes a reference of its own.
      std::make_shared<HttpConnection<TlsStream>>(state_, TlsStream(std::move(socket), context))
          ->Start();
    } else {
      std::make_shared<HttpConnection<beast::tcp_stream>>(state_,
                                                          beast::tcp_stream(std::move(socket)))
          ->Start();
    }
  }

  ServerState state_;
  Tcp::acceptor acceptor_{state_.io_context};
  asio::steady_timer retry_timer_{state_.io_context};
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpServerOptions& options,
                                                      Handler handler) {
  auto server = std::make_unique<BeastServer>(std::move(handler));
  if (const Status status = server->Listen(options); !status.ok()) return MakeError(status);
  return server;
}

}  // namespace rpstore
