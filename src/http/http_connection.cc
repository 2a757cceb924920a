#include "http/http_connection.h"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/url/parse.hpp>

#include "base/error.h"
#include "http/compressed_body.h"
#include "runtime/address.h"
#include "runtime/tcp/socket_activity.h"

namespace rpstore {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Clock = std::chrono::steady_clock;
using Tcp = asio::ip::tcp;
using TlsStream = beast::ssl_stream<beast::tcp_stream>;

constexpr std::uint64_t kMaxBodyBytes = std::uint64_t{8} << 20;
constexpr std::uint32_t kMaxHeaderBytes = 16 << 10;
// For the request in a `next`, which adds an encoded key and two times to the first page's.
constexpr std::uint32_t kMaxContinuedHeaderBytes = kMaxHeaderBytes + (4 << 10);
// A body also exists as mutations, as requests to the replicas, and as their outcomes.
constexpr std::size_t kMemoryPerBodyByte = 6;
// A running write or status request outlasts its closed connection. For reads and for writes.
constexpr std::size_t kMaxAbandonedRequests = 4096;
// For a header, for each kTransferStepBytes of a body, and for the wait for memory.
constexpr std::chrono::seconds kTimeout{30};
constexpr std::size_t kTransferStepBytes = 256 << 10;
// How long a write may have waited in the kernel: half of the timeout of the node's client.
constexpr std::chrono::milliseconds kMaxWriteWait{2500};
// The same if its connection is closed. A caller that only half-closes still awaits the response.
constexpr std::chrono::milliseconds kMaxClosedWriteWait{250};
// A read may run this long if its connection is closed: the timeout of the node's client.
constexpr std::chrono::seconds kMaxClosedReadTime{5};
// A smaller body fits into one packet.
constexpr std::size_t kMinCompressedBodyBytes = 1400;
// A caller this close is in the same data centre, whose links are faster than gzip.
constexpr std::chrono::milliseconds kMaxNearbyRoundTripTime{2};

bool IsReadMethod(const http::request_header<>& header) {
  return header.method() == http::verb::get || header.method() == http::verb::head;
}

// A write that ignored its condition could overwrite or erase a record that the caller protects.
Status RefuseConditions(const http::request_header<>& header) {
  for (const http::field name :
       {http::field::if_match, http::field::if_none_match, http::field::if_unmodified_since}) {
    if (header.count(name) == 0) continue;
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the header {} is not supported; POST stores a record only if its key is new",
                      std::string_view(http::to_string(name)));
  }
  return Status::Ok();
}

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

// RFC 9112, section 3.2.2: the authority of an absolute target replaces the header Host.
Status ConvertToOriginForm(http::request_header<>& header) {
  if (header.target().starts_with('/')) return Status::Ok();
  const std::string target = header.target();
  const auto url = boost::urls::parse_absolute_uri(target);
  if (!url || url->has_userinfo() || url->encoded_host().empty() ||
      (url->scheme_id() != boost::urls::scheme::http &&
       url->scheme_id() != boost::urls::scheme::https)) {
    return {StatusCode::kInvalidArgument,
            "the target is not a path or an HTTP URL with percent-encoded parameters"};
  }
  header.set(http::field::host, std::string(url->encoded_host_and_port()));
  header.target((url->encoded_path().empty() ? "/" : "") + std::string(url->encoded_target()));
  return Status::Ok();
}

// The dashboard's URLs are relative, so its own must end in a slash.
HttpResponse MakeDirectoryRedirect(std::string target) {
  target.insert(std::min(target.find('?'), target.size()), "/");
  return {.status = 308, .location = std::move(target)};
}

// A small body has a thread of its own, where it does not wait behind the chunks of large ones.
asio::thread_pool& GetCompressionThreads(ConnectionContext& context, std::size_t body_bytes) {
  const bool is_small = body_bytes <= kMaxInlineBytes;
  auto& threads = is_small ? context.small_body_thread : context.large_body_threads;
  if (!threads) threads.emplace(is_small ? 1 : context.compression_thread_count);
  return *threads;
}

// Returns `response` if `memory` can cover it, and otherwise its replacement.
HttpResponse ChargeResponse(HttpResponse response, bool is_repeatable, MemoryReservation& memory) {
  std::size_t size_bytes = response.body.size();
  for (const std::string& part : response.further_body_parts) size_bytes += part.size();
  memory.ShrinkTo(size_bytes);
  if (memory.TryGrowTo(size_bytes) || !is_repeatable) return response;
  if (size_bytes <= memory.GetMaxBytes()) {
    return {.memory_demand = MemoryDemand{size_bytes + size_bytes / 8}};  // It may grow meanwhile.
  }
  return MakeErrorResponse(MakeStatus(StatusCode::kInvalidArgument,
                                      "the response has {} bytes; this node has memory for {}",
                                      size_bytes, memory.GetMaxBytes()));
}

template <typename Stream>
class HttpConnection final : public IdleConnection,
                             public std::enable_shared_from_this<HttpConnection<Stream>> {
 public:
  HttpConnection(ConnectionContext& context, Stream stream)
      : context_(context), stream_(std::move(stream)) {
    ++context_.connection_count;
    // Later estimates include the caller's delayed acknowledgments.
    avoids_gzip_ = context_.avoids_gzip_nearby &&
                   GetRoundTripTime(beast::get_lowest_layer(stream_).socket().native_handle()) <
                       kMaxNearbyRoundTripTime;
  }
  ~HttpConnection() override {
    if (!is_closed_) --context_.connection_count;
    if (abandoned_count_ != nullptr) --*abandoned_count_;
  }

  void Start() {
    context_.waiting_connections.push_back(*this);
    beast::error_code ignored;
    const auto peer = beast::get_lowest_layer(stream_).socket().remote_endpoint(ignored);
    caller_.address = NetworkAddress{peer.address().to_string(), peer.port()}.ToString();
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      beast::get_lowest_layer(stream_).expires_after(kTimeout);
      stream_.async_handshake(
          TlsStream::server, [self = this->shared_from_this()](beast::error_code error) {
            const X509* certificate = SSL_get0_peer_certificate(self->stream_.native_handle());
            const std::optional<Role> role = GetCertificateRole(certificate);
            if (error || !role) return;
            self->caller_.role = *role;
            self->caller_.certificate_name = GetCertificateName(certificate);
            self->caller_.certificate_id = GetCertificateId(certificate);
            self->caller_expiry_time_ = GetPeerExpiryTime(self->stream_.native_handle());
            self->ReadHeader();
          });
    } else {
      caller_.role = Role::kNode;
      ReadHeader();
    }
  }

  void Close() override {
    unlink();
    beast::get_lowest_layer(stream_).close();
    if (std::exchange(is_closed_, true)) return;
    --context_.connection_count;
    if (!is_dispatched_) return;
    abandoned_count_ = &GetAbandonedCount();
    ++*abandoned_count_;
    stop_source_.request_stop();
  }

  bool IsEvictable() override { return !is_dispatched_ || GetActivity().has_peer_closed; }

 private:
  // Returns the count for the kind of the current request.
  std::size_t& GetAbandonedCount() {
    return IsReadMethod(parser_->get()) ? context_.abandoned_read_count
                                        : context_.abandoned_write_count;
  }

  auto BindHandler(void (HttpConnection::*method)(beast::error_code)) {
    return [self = this->shared_from_this(), method](beast::error_code error, std::size_t) {
      (*self.*method)(error);
    };
  }

  void ReadHeader() {
    if (!is_linked()) context_.waiting_connections.push_back(*this);
    memory_ = std::make_shared<MemoryReservation>(context_.memory_budget);
    buffer_.shrink_to_fit();
    parser_ = std::make_unique<http::request_parser<http::string_body>>();
    parser_->body_limit(kMaxBodyBytes);
    parser_->header_limit(kMaxContinuedHeaderBytes);
    beast::get_lowest_layer(stream_).expires_after(kTimeout);
    header_bytes_ = 0;
    ParseHeaderBytes();
  }

  // Beast applies its limit to each piece of a header, not to their sum.
  void ParseHeaderBytes() {
    beast::error_code error = http::error::need_more;
    const std::size_t parsed_bytes = buffer_.size() > 0 ? parser_->put(buffer_.data(), error) : 0;
    buffer_.consume(parsed_bytes);
    header_bytes_ += parsed_bytes;
    const bool needs_more = error == http::error::need_more;
    const std::string_view target = parser_->get().target();
    const bool may_be_continued =
        target.empty() || target.find("continued=true") != std::string_view::npos;
    if (header_bytes_ + (needs_more ? buffer_.size() : 0) >
        (may_be_continued ? kMaxContinuedHeaderBytes : kMaxHeaderBytes))
      return OnHeader(http::error::header_limit);
    if (!needs_more) return OnHeader(error);
    stream_.async_read_some(
        buffer_.prepare(beast::read_size(buffer_, kMaxHeaderBytes)),
        [self = this->shared_from_this()](beast::error_code failure, std::size_t read_bytes) {
          self->buffer_.commit(read_bytes);
          if (!failure) return self->ParseHeaderBytes();
          if (failure == asio::error::eof) {
            failure = self->parser_->got_some() ? http::error::partial_message
                                                : http::error::end_of_stream;
          }
          self->OnHeader(failure);
        });
  }

  void OnHeader(beast::error_code error) {
    unlink();
    arrival_time_ = Clock::now();
    memory_wait_ = {};
    if (!error && !IsReadMethod(parser_->get())) header_wait_ = GetActivity().receive_age;
    if (!error && RefuseIfRevoked()) return;
    StartTransferStep(0);
    if (error || !beast::iequals(parser_->get()[http::field::expect], "100-continue"))
      return ReadBody(error);
    response_ = {http::status::continue_, parser_->get().version()};
    http::async_write(stream_, response_, BindHandler(&HttpConnection::ReadBody));
  }

  // While a body waits for memory, TCP's flow control holds it in the sender.
  void ReadBody(beast::error_code error) {
    if (error || parser_->is_done()) return OnRequest(error);
    const auto length = parser_->content_length();
    if (!memory_->TryGrowTo(kMemoryPerBodyByte *
                            length.value_or(parser_->get().body().size() + buffer_.max_size()))) {
      return WaitForMemory(
          {kMemoryPerBodyByte * length.value_or(kMaxBodyBytes + buffer_.max_size())},
          &HttpConnection::ReadWholeBody);
    }
    if (length) return ReadWholeBody();
    RecordTransferProgress(parser_->get().body().size());
    http::async_read_some(stream_, buffer_, *parser_, BindHandler(&HttpConnection::ReadBody));
  }

  void ReadWholeBody() {
    StartTransferStep(parser_->get().body().size());
    ContinueBody({});
  }

  void ContinueBody(beast::error_code error) {
    if (error || parser_->is_done()) return OnRequest(error);
    RecordTransferProgress(parser_->get().body().size());
    http::async_read_some(stream_, buffer_, *parser_, BindHandler(&HttpConnection::ContinueBody));
  }

  void StartTransferStep(std::size_t transferred_bytes) {
    step_end_bytes_ = transferred_bytes + kTransferStepBytes;
    beast::get_lowest_layer(stream_).expires_after(kTimeout);
  }

  void RecordTransferProgress(std::size_t transferred_bytes) {
    if (transferred_bytes >= step_end_bytes_) StartTransferStep(transferred_bytes);
  }

  // Calls `proceed` once the reservation has the size of `demand`, or refuses the request.
  void WaitForMemory(const MemoryDemand& demand, void (HttpConnection::*proceed)()) {
    const auto timer = std::make_shared<asio::steady_timer>(
        stream_.get_executor(), arrival_time_ + demand.timeout.value_or(kTimeout));
    timer->async_wait([self = this->shared_from_this(), timer, proceed,
                       start_time = Clock::now()](beast::error_code error) {
      self->memory_wait_ = Clock::now() - start_time;
      if (error == asio::error::operation_aborted) return (*self.*proceed)();
      self->memory_ = nullptr;
      self->SendResponse(MakeErrorResponse(
          {StatusCode::kOverloaded, "other HTTP requests use all of this node's memory for them"}));
    });
    memory_->WaitForSize(demand.size_bytes,
                         [executor = stream_.get_executor(), weak_timer = std::weak_ptr(timer)] {
                           asio::post(executor, [weak_timer] {
                             if (const auto pending_timer = weak_timer.lock())
                               pending_timer->cancel();
                           });
                         });
  }

  void OnRequest(beast::error_code error) {
    if (error == http::error::end_of_stream) return;
    if (error) {
      return SendResponse(MakeErrorResponse(MakeStatus(
          StatusCode::kInvalidArgument,
          "malformed request: {} (the limits are {} bytes of header and {} bytes of body)",
          error.message(), kMaxHeaderBytes, kMaxBodyBytes)));
    }
    Status status = ValidateFraming(*parser_);
    if (status.ok()) status = CheckCertificates();
    if (!status.ok()) {
      parser_->get().keep_alive(false);  // An unread body must not be taken for the next request.
      return SendResponse(MakeErrorResponse(status));
    }
    DispatchRequest();
  }

  // A connection can outlast the certificates of its handshake.
  Status CheckCertificates() {
    if (!context_.tls) return Status::Ok();
    if (HasExpired(caller_expiry_time_)) {
      return {StatusCode::kPermissionDenied, "the certificate of this connection has expired"};
    }
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      std::shared_ptr<SSL_CTX> current = context_.tls->AcquireNativeHandle();
      const SSL* connection = stream_.native_handle();
      if (current.get() != SSL_get_SSL_CTX(connection) && current != reloaded_tls_ &&
          !IsClientTrusted(connection, current.get())) {
        return {StatusCode::kPermissionDenied,
                "the authority of this connection's certificate is no longer trusted"};
      }
      reloaded_tls_ = std::move(current);
    }
    if (!HasExpired(context_.tls->GetExpiryTime())) return Status::Ok();
    return {StatusCode::kUnavailable, "this node's certificate has expired"};
  }

  // Returns whether the caller's certificate is revoked. If so, sends the connection's last
  // response.
  bool RefuseIfRevoked() {
    if (!context_.revocations ||
        !context_.revocations->IsRevoked(caller_.role, caller_.certificate_id))
      return false;
    parser_->get().keep_alive(false);
    SendResponse(MakeErrorResponse(
        {StatusCode::kPermissionDenied, "the certificate of this connection is revoked"}));
    return true;
  }

  SocketActivity GetActivity() {
    return GetSocketActivity(beast::get_lowest_layer(stream_).socket().native_handle());
  }

  // A caller that has given up may since have sent a later write of the same key to another node.
  Status RefuseLateWrite() {
    const SocketActivity activity = GetActivity();
    context_.stalls.RecordProgress(Clock::now());
    // After a stall, the caller's kernel still sends the rest of a body, which then looks new.
    const Duration unread_wait = header_wait_ + context_.stalls.MeasureStallSince(arrival_time_);
    // The same holds after a wait for memory, which a caller that is still connected has accepted.
    const Duration wait = std::max(unread_wait + memory_wait_, activity.receive_age);
    if (unread_wait <= kMaxWriteWait &&
        (!activity.has_peer_closed || wait <= kMaxClosedWriteWait)) {
      return Status::Ok();
    }
    return MakeStatus(StatusCode::kUnavailable,
                      "the write has waited for {} ms, and was not executed",
                      wait / std::chrono::milliseconds(1));
  }

  // Runs `on_abandoned` once the caller has closed its side, but not before `delay` has passed.
  void DetectAbandonment(std::function<void()> on_abandoned, Duration delay) {
    abandonment_timer_.expires_after(delay);
    abandonment_timer_.async_wait(
        [weak_self = this->weak_from_this(),
         on_abandoned = std::move(on_abandoned)](beast::error_code error) {
          const auto self = weak_self.lock();
          if (error || !self || !self->is_dispatched_) return;
          if (self->is_closed_ || self->GetActivity().has_peer_closed) return on_abandoned();
          self->DetectAbandonment(on_abandoned, kMaxClosedWriteWait);
        });
  }

  void DispatchRequest() {
    if (is_closed_ || RefuseIfRevoked()) return;
    auto& message = parser_->get();
    const bool is_get = IsReadMethod(message);
    HttpRequest request{.method = is_get ? "GET" : message.method_string(),
                        .body = std::move(message.body()),
                        .caller = caller_,
                        .memory = memory_,
                        .write_budget = &context_.write_budget,
                        .stop_token = stop_source_.get_token()};
    Status status = ConvertToOriginForm(message);
    if (status.ok()) status = ParseTarget(message.target(), request);
    request.path = context_.origin_policy.RemovePathPrefix(request.path);
    if (status.ok()) status = context_.origin_policy.CheckRequest(message, request.path);
    if (status.ok() && is_get && request.path.empty())
      return SendResponse(MakeDirectoryRedirect(message.target()));
    if (status.ok() && !is_get) status = RefuseConditions(message);
    if (status.ok() && !is_get) status = RefuseLateWrite();
    if (status.ok() && request.path.starts_with("/v1/") &&
        GetAbandonedCount() >= kMaxAbandonedRequests) {
      status = {StatusCode::kOverloaded,
                "too many requests whose callers have disconnected are still running"};
    }
    if (!status.ok()) return SendResponse(MakeErrorResponse(status));
    if (!is_linked()) context_.waiting_connections.push_back(*this);
    is_dispatched_ = true;
    if (is_get) {
      DetectAbandonment([source = stop_source_]() mutable { source.request_stop(); },
                        kMaxClosedReadTime);
    } else if (request.body.size() > kMaxInlineBytes) {
      request.abandonment_flag = std::make_shared<std::atomic<bool>>();
      DetectAbandonment([flag = request.abandonment_flag] { *flag = true; }, kMaxWriteWait);
    }
    const Responder respond = MakeResponder(is_get);
    CatchException(respond, /*is_write=*/!is_get,
                   [&] { context_.handler(std::move(request), respond); });
  }

  Responder MakeResponder(bool is_get) {
    // The responder's copies share one reference, and its first call returns that to this thread.
    // The connection is thus never destroyed on another.
    struct Reference {
      std::shared_ptr<HttpConnection> connection;
      std::atomic<bool> is_taken = false;
    };
    const auto reference = std::make_shared<Reference>();
    reference->connection = this->shared_from_this();
    return [reference, is_get, executor = stream_.get_executor()](HttpResponse response) {
      if (reference->is_taken.exchange(true)) return;
      response = ChargeResponse(std::move(response), is_get, *reference->connection->memory_);
      asio::post(executor, [self = std::move(reference->connection), is_get,
                            response = std::move(response)]() mutable {
        self->OnResponse(std::move(response), is_get);
      });
    };
  }

  void OnResponse(HttpResponse response, bool is_get) {
    // A read can wait for minutes. A write has taken effect, so its result stays.
    if (is_closed_ || (is_get && RefuseIfRevoked())) return;
    if (stop_source_.stop_requested() && (response.memory_demand || response.status == 503)) {
      return SendResponse(MakeErrorResponse(
          {StatusCode::kUnavailable, "the read was stopped: the caller has closed its side"}));
    }
    if (!response.memory_demand) return SendResponse(std::move(response));
    WaitForMemory(*response.memory_demand, &HttpConnection::DispatchRequest);
  }

  void SendResponse(HttpResponse response) {
    unlink();
    is_dispatched_ = false;
    abandonment_timer_.cancel();
    if (stop_source_.stop_requested()) stop_source_ = {};
    response_ = {};
    response_.result(response.status);
    if (parser_->is_header_done()) response_.version(parser_->get().version());
    response_.keep_alive(parser_->is_done() && parser_->get().keep_alive() &&
                         !context_.is_draining);
    response_.set(http::field::content_type, response.content_type);
    if (!response.link.empty()) response_.set(http::field::link, response.link);
    if (!response.location.empty()) response_.set(http::field::location, response.location);
    response_.set(http::field::vary, "Accept-Encoding");
    response_.set(http::field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.set("Cross-Origin-Resource-Policy", "same-origin");
    // Behind a proxy that rewrites Host, the dashboard's Referer would name another origin.
    response_.set("Referrer-Policy", "no-referrer");
    response_.set("Content-Security-Policy",
                  "default-src 'self'; img-src data:; frame-ancestors 'none'");
    response_.body() = std::move(response.body);
    body_parts_ = std::move(response.further_body_parts);
    std::size_t body_bytes = response_.body().size();
    for (const std::string& part : body_parts_) body_bytes += part.size();
    if (const std::optional<ContentCoding> coding = AdmitCompression(body_bytes))
      return SendCompressedResponse(*coding, body_bytes);
    response_.content_length(body_bytes);
    if (parser_->get().method() == http::verb::head) ReleaseBody();
    if (response_.body().size() > kTransferStepBytes) {
      body_parts_.insert(body_parts_.begin(), std::exchange(response_.body(), {}));
    }
    StartTransferStep(0);
    http::async_write(stream_, response_, BindHandler(&HttpConnection::SendBodyParts));
  }

  // Returns the requested coding if it is applicable and its memory could be reserved.
  std::optional<ContentCoding> AdmitCompression(std::size_t body_bytes) {
    // HTTP/1.0 has no chunks, without which a truncated body of unknown length looks complete.
    if (body_bytes < kMinCompressedBodyBytes || !memory_ || !parser_->is_done() ||
        response_.version() < 11 || parser_->get().method() == http::verb::head) {
      return std::nullopt;
    }
    const auto coding = SelectContentCoding(parser_->get()[http::field::accept_encoding],
                                            avoids_gzip_ && body_bytes > kMaxInlineBytes);
    const std::size_t size_bytes = body_bytes + CompressedBody::EstimateOverheadBytes(body_bytes);
    return coding && memory_->TryGrowTo(size_bytes) ? coding : std::nullopt;
  }

  void SendCompressedResponse(ContentCoding coding, std::size_t body_bytes) {
    body_parts_.insert(body_parts_.begin(), std::exchange(response_.body(), {}));
    compressed_body_ = CompressedBody::Create(coding, std::exchange(body_parts_, {}),
                                              GetCompressionThreads(context_, body_bytes));
    response_.set(http::field::content_encoding, GetContentCodingName(coding));
    response_.chunked(true);
    StartTransferStep(0);
    http::async_write_header(stream_, header_serializer_.emplace(response_),
                             BindHandler(&HttpConnection::CompressNextChunk));
  }

  // The socket's buffer holds about a chunk, so its transfer overlaps the next compression.
  void CompressNextChunk(beast::error_code error) {
    body_parts_.clear();
    if (error || compressed_body_->IsFinished()) return OnResponseSent(error);
    // The callback returns its reference to this thread, where the connection must be destroyed.
    compressed_body_->CompressNextChunk(
        [reference = std::make_shared<std::shared_ptr<HttpConnection>>(this->shared_from_this()),
         executor = stream_.get_executor()](std::string chunk) {
          asio::post(executor, [self = std::move(*reference), chunk = std::move(chunk)]() mutable {
            self->SendChunk(std::move(chunk));
          });
        });
  }

  void SendChunk(std::string chunk) {
    body_parts_.push_back(fmt::format("{:x}\r\n", chunk.size()));
    body_parts_.push_back(std::move(chunk));
    body_parts_.emplace_back(compressed_body_->IsFinished() ? "\r\n0\r\n\r\n" : "\r\n");
    WriteBodyParts(&HttpConnection::CompressNextChunk);
  }

  void SendBodyParts(beast::error_code error) {
    if (error || body_parts_.empty()) return OnResponseSent(error);
    WriteBodyParts(&HttpConnection::OnResponseSent);
  }

  void WriteBodyParts(void (HttpConnection::*proceed)(beast::error_code)) {
    std::vector<asio::const_buffer> buffers;
    buffers.reserve(body_parts_.size());
    for (const std::string& part : body_parts_) buffers.push_back(asio::buffer(part));
    StartTransferStep(0);
    const auto get_next_write_bytes = [this](beast::error_code failure, std::size_t sent_bytes) {
      if (failure) return std::size_t{0};
      RecordTransferProgress(sent_bytes);
      return kTransferStepBytes;
    };
    asio::async_write(stream_, buffers, get_next_write_bytes, BindHandler(proceed));
  }

  void ReleaseBody() {
    std::string().swap(response_.body());
    body_parts_.clear();
    compressed_body_ = nullptr;
    header_serializer_.reset();
  }

  void OnResponseSent(beast::error_code error) {
    ReleaseBody();
    if (error || context_.is_draining) return;
    if (response_.keep_alive()) return ReadHeader();
    if (parser_->is_done()) return;
    // To close a socket with unread input resets it, and the peer would lose the response.
    parser_ = nullptr;
    memory_ = nullptr;
    context_.waiting_connections.push_back(*this);
    beast::get_lowest_layer(stream_).socket().shutdown(Tcp::socket::shutdown_send, error);
    beast::get_lowest_layer(stream_).expires_after(kTimeout);
    DiscardInput(error);
  }

  void DiscardInput(beast::error_code error) {
    if (error) return;
    buffer_.clear();
    beast::get_lowest_layer(stream_).async_read_some(buffer_.prepare(buffer_.max_size()),
                                                     BindHandler(&HttpConnection::DiscardInput));
  }

  ConnectionContext& context_;
  Stream stream_;
  bool is_closed_ = false;
  bool is_dispatched_ = false;
  std::size_t* abandoned_count_ = nullptr;  // The one that includes this connection.
  std::stop_source stop_source_;
  Caller caller_;
  bool avoids_gzip_ = false;
  std::chrono::sys_seconds caller_expiry_time_;  // With TLS.
  std::shared_ptr<SSL_CTX> reloaded_tls_;        // The latest files that have admitted the caller.
  beast::flat_buffer buffer_{std::size_t{2} * kMaxHeaderBytes};
  // These belong to the current request.
  std::size_t header_bytes_ = 0;
  Clock::time_point arrival_time_;
  Duration header_wait_{};  // Of a write: how long before `arrival_time_` the kernel had it.
  Duration memory_wait_{};
  std::size_t step_end_bytes_ = 0;  // The timeout restarts once this much of a body is transferred.
  asio::steady_timer abandonment_timer_{stream_.get_executor()};
  std::shared_ptr<MemoryReservation> memory_;
  std::unique_ptr<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  std::vector<std::string> body_parts_;  // Sent after `response_`.
  std::unique_ptr<CompressedBody> compressed_body_;
  std::optional<http::response_serializer<http::string_body>> header_serializer_;  // With that.
};

}  // namespace

void StartHttpConnection(ConnectionContext& context, Tcp::socket socket) {
  beast::error_code ignored;
  socket.set_option(Tcp::no_delay(true), ignored);
  // Otherwise the socket is writable only after a third of its buffer, of megabytes, has drained,
  // which hides a slow reader's progress.
  const int max_unsent_bytes = kTransferStepBytes;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &max_unsent_bytes,
             sizeof(max_unsent_bytes));
  if (context.tls) {
    const std::shared_ptr<SSL_CTX> handle = context.tls->AcquireNativeHandle();
    SSL_CTX_up_ref(handle.get());
    asio::ssl::context tls_context(handle.get());  // The stream takes a reference of its own.
    std::make_shared<HttpConnection<TlsStream>>(context, TlsStream(std::move(socket), tls_context))
        ->Start();
  } else {
    std::make_shared<HttpConnection<beast::tcp_stream>>(context,
                                                        beast::tcp_stream(std::move(socket)))
        ->Start();
  }
}

}  // namespace rpstore
