#include "runtime/tcp/tcp_network.h"

#include <fcntl.h>
#include <unistd.h>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/logger.h"
#include "runtime/address.h"
#include "runtime/descriptor_budget.h"
#include "runtime/tcp/socket_activity.h"

namespace rpstore {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kPreambleTimeout = std::chrono::seconds(10);
constexpr std::size_t kMaxSocketsAwaitingPreamble = 4096;
// With one, a saturated loop would take many seconds to accept thousands of clients.
constexpr std::size_t kMaxAcceptsPerIteration = 64;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(std::shared_ptr<TcpStream> stream) : stream_(std::move(stream)) {}
  ~TcpConnection() override { stream_->Close(); }

  void Start(Callback<Slice> on_frame, Callback<Status> on_close) override {
    stream_->SetCallbacks(std::move(on_frame), std::move(on_close));
  }
  void Send(std::string_view head, std::span<const Slice> tail) override {
    stream_->Send(head, tail);
  }
  std::size_t GetQueuedBytes() const override { return stream_->GetQueuedBytes(); }
  bool IsSendingBacklog() const override { return HasMovingBacklog(stream_->descriptor()); }
  bool IsReceivingFrame() const override { return stream_->IsReceivingFrame(); }
  TimePoint GetLastTransferTime() const override { return stream_->last_transfer_time(); }
  bool IsUnacknowledged() const override {
    return stream_->descriptor() < 0 || IsRetransmitting(stream_->descriptor());
  }
  void SetTrafficClass(TrafficClass traffic_class) override {
    stream_->set_traffic_class(traffic_class);
    if (traffic_class == TrafficClass::kControl) stream_->PrioritizeCloseAtExit();
  }
  void Prefetch() const override { stream_->Prefetch(); }
  void SetReceiverState(MemoryRange state) override {
    stream_->set_receiver_state({GetMemoryRange(*this), state});
  }
  void SetTicketCache(const std::shared_ptr<TicketCache>& cache) override {
    stream_->set_ticket_cache(cache);
  }
  Role GetPeerRole() const override { return stream_->GetPeerRole(); }
  std::optional<std::string> GetPeerName() const override { return stream_->GetPeerName(); }
  std::string GetPeerCertificateId() const override { return stream_->GetPeerCertificateId(); }
  bool HasClientExpired() const override { return stream_->HasClientExpired(); }
  std::string GetPeerAddress() const override { return stream_->peer_address(); }

 private:
  std::shared_ptr<TcpStream> stream_;
};

void RefuseSocket(TcpSocket socket, Preamble::Kind reason) {
  error_code ignored;
  socket.send(boost::asio::buffer(Preamble{.kind = reason}.GetBytes()), 0, ignored);
}

}  // namespace

TcpNetwork::TcpNetwork(Reactor& reactor, std::shared_ptr<const TlsContext> tls,
                       ReplyWriter& reply_writer, HandshakeWorker& handshakes,
                       LoadMeter& load_meter, std::size_t max_incomplete_frame_bytes,
                       std::shared_ptr<Group> group)
    : context_{reactor,    std::move(tls), reply_writer,
               handshakes, load_meter,     max_incomplete_frame_bytes},
      group_(std::move(group)),
      acceptor_(reactor.get_executor()) {
  group_->push_back(this);
}

Status TcpNetwork::Listen(const std::string& address,
                          Callback<std::unique_ptr<Connection>> on_accept) {
  const Result<NetworkAddress> parsed = ParseAddress(address);
  if (!parsed) return parsed.error();
  if (this == group_->front()) {
    try {
      const auto executor = context_.reactor.get_executor();
      const auto endpoints = tcp::resolver(executor).resolve(
          parsed->host, std::to_string(parsed->port), tcp::resolver::numeric_service);
      acceptor_ = {executor, endpoints.begin()->endpoint()};
      acceptor_.non_blocking(true);
      // Otherwise Asio blocks for the next connection after an aborted one.
      acceptor_.set_option(tcp::acceptor::enable_connection_aborted(true));
    } catch (const boost::system::system_error& error) {
      return MakeStatus(StatusCode::kUnavailable, "cannot listen on {}: {}", address,
                        error.code().message());
    }
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    DelayAcknowledgments(acceptor_.native_handle());
    AcceptNext();
  }
  on_accept_ = std::move(on_accept);
  RP_RETURN_IF_ERROR(context_.poller.StartStallDetection());
  if (context_.tls) {
    constexpr std::chrono::seconds kPeriod{1};
    expiry_timer_ =
        context_.reactor.StartTimer(kPeriod, kPeriod, [this] { CheckCertificateExpiry(); });
  }
  return Status::Ok();
}

std::optional<std::chrono::sys_seconds> TcpNetwork::GetCertificateExpiry() const {
  return context_.tls ? std::optional(context_.tls->GetExpiryTime()) : std::nullopt;
}

void TcpNetwork::CheckCertificateExpiry() {
  const bool has_expired = HasExpired(context_.tls->GetExpiryTime());
  if (!std::exchange(context_.has_node_certificate_expired, has_expired) && has_expired) {
    GetLogger().error(
        "this node's certificate or its authority has expired; the node serves nothing until the "
        "files in its TLS directory are replaced");
  }
}

void TcpNetwork::StopListening() {
  error_code ignored;
  acceptor_.close(ignored);
  accept_retry_timer_ = nullptr;
  expiry_timer_ = nullptr;
  on_accept_ = nullptr;
}

std::unique_ptr<Connection> TcpNetwork::Connect(const std::string& address) {
  auto stream = std::make_shared<TcpStream>(context_, /*accepted=*/false);
  stream->Connect(address);
  return std::make_unique<TcpConnection>(std::move(stream));
}

void TcpNetwork::ResolveAddress(const std::string& address,
                                Callback<std::vector<std::string>> done) {
  Result<NetworkAddress> parsed = ParseAddress(address);
  if (!parsed) return done({});
  error_code not_numeric;
  const auto ip_address = boost::asio::ip::make_address(parsed->host, not_numeric);
  if (!not_numeric) return done({NetworkAddress{ip_address.to_string(), parsed->port}.ToString()});
  context_.resolver.Resolve(
      parsed->host, [numeric = *parsed,
                     done = std::move(done)](const Result<NameResolver::Addresses>& hosts) mutable {
        std::vector<std::string> addresses;
        for (const auto& host : hosts.value_or(NameResolver::Addresses())) {
          numeric.host = host.to_string();
          addresses.push_back(numeric.ToString());
        }
        done(std::move(addresses));
      });
}

void TcpNetwork::AcceptNext() {
  acceptor_.async_wait(tcp::acceptor::wait_read, [this](error_code error) {
    if (error == boost::asio::error::operation_aborted || !acceptor_.is_open()) return;
    if (AcceptWaitingSockets()) return AcceptNext();
    accept_retry_timer_ =
        context_.reactor.StartTimer(kAcceptRetryDelay, Duration::zero(), [this] { AcceptNext(); });
  });
}

bool TcpNetwork::AcceptWaitingSockets() {
  for (std::size_t count = 0; count < kMaxAcceptsPerIteration; ++count) {
    if (sockets_awaiting_preamble_ >= kMaxSocketsAwaitingPreamble) return false;
    error_code error;
    TcpSocket socket = acceptor_.accept(error);
    if (error == boost::asio::error::would_block) break;
    if (error == boost::asio::error::connection_aborted) continue;
    if (error) {
      GetLogger().error("cannot accept a connection: {}", error.message());
      return false;
    }
    if (std::cmp_greater_equal(socket.native_handle(),
                               GetDescriptorBudget().first_reserved_descriptor)) {
      RefuseSocket(std::move(socket), Preamble::Kind::kNoFreeDescriptors);
    } else {
      ReadPreamble(std::move(socket));
    }
  }
  return true;
}

void TcpNetwork::ReadPreamble(TcpSocket socket) {
  struct PendingSocket {
    TcpSocket socket;
    Preamble preamble;
    std::unique_ptr<Timer> timer;
  };
  auto pending = std::make_shared<PendingSocket>(PendingSocket{std::move(socket)});
  pending->timer =
      context_.reactor.StartTimer(kPreambleTimeout, Duration::zero(), [&expired = pending->socket] {
        error_code ignored;
        expired.cancel(ignored);
        expired.shutdown(tcp::socket::shutdown_both, ignored);
      });
  ++sockets_awaiting_preamble_;
  boost::asio::async_read(pending->socket,
                          boost::asio::buffer(&pending->preamble, sizeof(Preamble)),
                          [this, pending](error_code error, std::size_t /*byte_count*/) {
                            --sockets_awaiting_preamble_;
                            if (!error) RouteSocket(std::move(pending->socket), pending->preamble);
                          });
}

void TcpNetwork::RouteSocket(TcpSocket socket, const Preamble& preamble) {
  using Kind = Preamble::Kind;
  error_code error;
  const tcp::endpoint peer = socket.remote_endpoint(error);
  if (error) return;
  if (preamble.magic != Preamble::kMagic) {
    return GetLogger().error("closed the connection with {}: it does not use the rpstore protocol",
                             peer.address().to_string());
  }
  if (preamble.kind != (context_.tls ? Kind::kTlsRequest : Kind::kPlainRequest)) {
    return RefuseSocket(std::move(socket),
                        context_.tls ? Kind::kTlsRequired : Kind::kTlsUnsupported);
  }
  if (preamble.loop_index >= group_->size()) {
    return RefuseSocket(std::move(socket), Kind::kNoSuchLoop);
  }
  TcpNetwork* target = (*group_)[preamble.loop_index];
  if (target == this) return AdoptSocket(std::move(socket));
  const auto executor = target->context_.reactor.get_executor();
  boost::asio::post(executor, [target, executor, peer, descriptor = socket.release(error)] {
    TcpSocket moved_socket(executor);
    error_code assign_error;
    moved_socket.assign(peer.protocol(), descriptor, assign_error);
    if (!assign_error) return target->AdoptSocket(std::move(moved_socket));
    close(descriptor);
  });
}

void TcpNetwork::AdoptSocket(TcpSocket socket) {
  if (!on_accept_) return RefuseSocket(std::move(socket), Preamble::Kind::kNoSuchLoop);
  auto stream = std::make_shared<TcpStream>(context_, /*accepted=*/true);
  stream->Adopt(std::move(socket));
  on_accept_(std::make_unique<TcpConnection>(std::move(stream)));
}

}  // namespace rpstore
