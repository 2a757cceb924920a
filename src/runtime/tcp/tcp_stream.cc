#include "runtime/tcp/tcp_stream.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <boost/asio/post.hpp>

#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/logger.h"
#include "base/prefetch.h"
#include "runtime/address.h"
#include "runtime/tcp/socket_activity.h"

namespace rpstore {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kConnectTimeout = std::chrono::seconds(3);
constexpr Duration kAddressTimeout = std::chrono::milliseconds(900);  // If a name has several.
constexpr std::chrono::seconds kIncompleteFrameTimeout{60};
// Encrypting in steps lets the peer decrypt one step while this side encrypts the next.
constexpr std::size_t kEncryptionStepBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxOffloadedBytes = 2048;
// Bounds the memory of a peer that is not authenticated yet.
constexpr std::size_t kMaxHandshakeStepBytes = 4096;

constexpr int kKeepAliveIdleSeconds = 120;
// Frames wait for the TLS handshake, so only a keepalive shows that the peer's machine has lost the
// connection. A timeout would also end the handshakes that wait for a busy server.
constexpr int kHandshakeKeepAliveIdleSeconds = 2;

void SetKeepAliveIdleTime(int descriptor, int seconds) {
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof(seconds));
}

// The receive window otherwise starts at 64 KiB, which costs a connection's first large reply
// several round trips. Unlike SO_RCVBUF, a low-water mark raises the buffer's limit without ending
// autotuning, and net.core.rmem_max does not cap it. Call it before connecting.
void OpenReceiveWindow(int descriptor) {
  constexpr int kWindowBytes = 1 << 20;
  for (const int low_water_bytes : {kWindowBytes, 1})
    setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &low_water_bytes, sizeof(low_water_bytes));
  const int no_clamp = 0;  // Some kernels have just set one, which would limit the window's scale.
  setsockopt(descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, &no_clamp, sizeof(no_clamp));
}

void ConfigureSocket(int descriptor) {
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // A restarting server can then bind its port even if this socket took it as an ephemeral port.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  // Ends a connection whose peer neither acknowledges nor reads. It also caps the retransmission
  // backoff, which would otherwise outlast a partition by minutes.
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 6000);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 2);
  SetKeepAliveIdleTime(descriptor, kKeepAliveIdleSeconds);
}

// Returns the age of the SO_TIMESTAMPNS in `message`, or zero if it has none.
Duration GetTimestampAge(const msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr) return {};
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
  return std::chrono::system_clock::now().time_since_epoch() -
         std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_nsec);
}

}  // namespace

TcpStream::TcpStream(TcpContext& context, bool accepted)
    : context_(context), accepted_(accepted), socket_(context.reactor.get_executor()) {}

void TcpStream::Connect(const std::string& address) {
  peer_address_ = address;
  const Result<NetworkAddress> parsed = ParseAddress(address);
  deadline_timer_ = context_.reactor.StartTimer(
      parsed ? kConnectTimeout : Duration::zero(), Duration::zero(),
      [this, reason = parsed ? "Connection timed out" : parsed.error().message()] {
        Fail(StatusCode::kUnavailable, reason);
      });
  if (!parsed) return;
  const auto kind = context_.tls ? Preamble::Kind::kTlsRequest : Preamble::Kind::kPlainRequest;
  socket_queue_.AppendCopy(Preamble{.kind = kind, .loop_index = parsed->loop_index}.GetBytes());

  error_code not_numeric;
  const auto ip_address = boost::asio::ip::make_address(parsed->host, not_numeric);
  if (!not_numeric) return ConnectToAddress({ip_address}, parsed->port);
  context_.resolver.Resolve(parsed->host, [reference = weak_from_this(), port = parsed->port](
                                              const Result<NameResolver::Addresses>& addresses) {
    const auto self = reference.lock();
    if (!self || self->state_ == State::kClosed) return;
    if (!addresses) return self->Fail(StatusCode::kUnavailable, addresses.error().message());
    self->ConnectToAddress(*addresses, port);
  });
}

// Tries the first of `addresses`, and the next one if that fails or is slow. A slow attempt
// continues, and the first that succeeds ends the others.
void TcpStream::ConnectToAddress(NameResolver::Addresses addresses, std::uint16_t port) {
  const tcp::endpoint endpoint(addresses.front(), port);
  addresses.erase(addresses.begin());
  const auto socket =
      connecting_sockets_.emplace(connecting_sockets_.end(), socket_.get_executor());
  error_code open_error;  // async_connect opens the socket again and reports the error.
  socket->open(endpoint.protocol(), open_error);
  if (!open_error) {
    ConfigureSocket(socket->native_handle());
    OpenReceiveWindow(socket->native_handle());
    DelayAcknowledgments(socket->native_handle());
  }
  socket->async_connect(endpoint, [self = shared_from_this(), socket, addresses, port,
                                   attempt = ++connect_attempt_count_](error_code error) {
    if (self->state_ == State::kClosed || self->connecting_sockets_.empty()) return;
    if (!error) {
      self->socket_ = std::move(*socket);
      self->connecting_sockets_.clear();
      self->address_timer_ = nullptr;
      return self->StartTransfer();
    }
    self->connecting_sockets_.erase(socket);
    if (attempt == self->connect_attempt_count_ && !addresses.empty())
      return self->ConnectToAddress(addresses, port);
    if (self->connecting_sockets_.empty())
      self->Fail(StatusCode::kUnavailable, error.message(), std::errc{error.value()});
  });
  address_timer_ = addresses.empty()
                       ? nullptr
                       : context_.reactor.StartTimer(
                             kAddressTimeout, Duration::zero(),
                             [this, addresses, port] { ConnectToAddress(addresses, port); });
}

void TcpStream::Adopt(TcpSocket socket) {
  socket_ = std::move(socket);
  set_traffic_class(TrafficClass::kRead);
  error_code ignored;
  const tcp::endpoint peer = socket_.remote_endpoint(ignored);
  peer_address_ = NetworkAddress{peer.address().to_string(), peer.port()}.ToString();
  ConfigureSocket(socket_.native_handle());
  // The kernel also completes connections for a paused process.
  const Duration age = GetSocketActivity(socket_.native_handle()).send_age;
  if (age >= StallDetector::kMinStall) wait_start_time_ = std::chrono::steady_clock::now() - age;
  socket_queue_.AppendCopy(Preamble{.kind = Preamble::Kind::kAccepted}.GetBytes());
  StartTransfer();
}

void TcpStream::StartTransfer() {
  // While Asio owns a socket, every packet also wakes Asio's epoll set.
  error_code ignored;
  descriptor_ = socket_.release(ignored);
  if (!context_.poller.AddSocket(descriptor_, *this)) {
    // An accepted stream has no callbacks yet.
    deadline_timer_ =
        context_.reactor.StartTimer(Duration::zero(), Duration::zero(),
                                    [this, reason = std::generic_category().message(errno)] {
                                      Fail(StatusCode::kUnavailable, reason);
                                    });
    return;
  }
  state_ = State::kOpen;
  deadline_timer_ = nullptr;
  if (!accepted_) lost_packet_count_ = CountLostPackets(descriptor_);
  context_.tls ? StartHandshake() : ScheduleFlush();
}

void TcpStream::SetCallbacks(Callback<Slice> on_frame, Callback<Status> on_close) {
  on_frame_ = std::move(on_frame);
  on_close_ = std::move(on_close);
}

void TcpStream::Prefetch() const {
  PrefetchBytes(this,
                reinterpret_cast<const char*>(&socket_) - reinterpret_cast<const char*>(this));
}

SocketPoller::ReadResult TcpStream::HandleReadable() {
  // These cache misses overlap with the system call.
  Prefetch();
  for (const MemoryRange range : receiver_state_) PrefetchRange(range);
  if (tls_) PrefetchBytes(tls_.get(), sizeof(TlsSession));
  const auto self = shared_from_this();  // A callback may release the last other reference.
  if (unsent_bytes_ > kMaxUnsentBytes && traffic_class() != TrafficClass::kControl &&
      !has_ended()) {
    is_reading_paused_ = true;
    return {};
  }
  // With its open connections, the node would keep leaderships that no new client can reach.
  if (context_.has_node_certificate_expired && tls_) {
    Fail(StatusCode::kOutcomeUnknown, "this node's certificate has expired");
    return {};
  }
  if (!handshake_) return ReceiveBytes();
  ReadHandshakeBytes();
  return {};
}

// Each side's preamble leaves with its first flight.
void TcpStream::StartHandshake() {
  handshake_ = std::make_shared<Handshake>();
  handshake_->session =
      std::make_unique<TlsSession>(context_.tls, accepted_, std::move(ticket_cache_));
  if (accepted_) return;
  SetKeepAliveIdleTime(descriptor_, kHandshakeKeepAliveIdleSeconds);
  StartHandshakeStep({}, 0);
}

// Only peeks, so that the frames behind the handshake keep their arrival time.
void TcpStream::ReadHandshakeBytes() {
  constexpr char kClosedByPeer[] = "Connection closed by peer";
  if (accepted_ && !has_finished_handshake_step_ && has_ended())
    return Fail(StatusCode::kUnavailable, kClosedByPeer);
  if (is_handshake_step_pending_) return;
  char* const buffer = context_.ciphertext_scratch.get();
  const ssize_t count = TEMP_FAILURE_RETRY(
      recv(descriptor_, buffer, kMaxHandshakeStepBytes, MSG_DONTWAIT | MSG_PEEK));
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) {
    return Fail(StatusCode::kUnavailable,
                count == 0 ? kClosedByPeer : std::generic_category().message(errno));
  }
  std::string_view bytes(buffer, count);
  if (const Status status = ConsumePreamble(bytes); !status.ok()) return FailReception(status);
  StartHandshakeStep(bytes, count);
}

void TcpStream::StartHandshakeStep(std::string_view input, std::size_t unread_bytes) {
  is_handshake_step_pending_ = true;
  handshake_->input = input;
  context_.handshakes.AddStep(
      handshake_, has_finished_handshake_step_,
      [reference = weak_from_this(), unread_bytes, start_time = std::chrono::steady_clock::now()] {
        const auto self = reference.lock();
        if (self && self->state_ == State::kOpen)
          self->FinishHandshakeStep(unread_bytes, start_time);
      });
}

void TcpStream::FinishHandshakeStep(std::size_t unread_bytes, TimePoint start_time) {
  is_handshake_step_pending_ = false;
  has_finished_handshake_step_ = true;
  socket_queue_.AppendCopy(std::exchange(handshake_->output, {}));
  if (const Status status = handshake_->status; !status.ok()) {
    DiscardReceivedBytes(TcpContext::kScratchBytes);  // Otherwise closing would reset the alert.
    return FailReception(status);
  }
  DiscardReceivedBytes(unread_bytes - handshake_->input.size());
  if (handshake_->session->IsEstablished()) {
    tls_ = std::move(std::exchange(handshake_, nullptr)->session);
    tls_->SetCiphertextWriter([this](std::string_view bytes) { socket_queue_.AppendCopy(bytes); });
    has_waited_for_handshake_ = accepted_;
    HandshakeCounts& counts = context_.handshake_counts;
    if (accepted_) ++(tls_->IsResumed() ? counts.resumed : counts.full);
    if (!accepted_) {
      SetKeepAliveIdleTime(descriptor_, kKeepAliveIdleSeconds);
    } else if (std::chrono::steady_clock::now() - start_time >= StallDetector::kMinStall) {
      wait_start_time_ = wait_start_time_.value_or(start_time);
    }
  }
  ScheduleFlush();
  context_.poller.RequestRead(*this);
}

void TcpStream::DiscardReceivedBytes(std::size_t max_bytes) const {
  if (max_bytes == 0) return;
  TEMP_FAILURE_RETRY(
      recv(descriptor_, context_.ciphertext_scratch.get(), max_bytes, MSG_DONTWAIT | MSG_TRUNC));
}

// Waiting for readiness, rather than for data, leaves an idle connection without a buffer.
SocketPoller::ReadResult TcpStream::ReceiveBytes() {
  const std::span<char> buffer =
      tls_ ? std::span(context_.ciphertext_scratch.get(), TcpContext::kScratchBytes)
           : reader_.SelectBuffer({context_.plaintext_scratch.get(), TcpContext::kScratchBytes});
  const ssize_t count = ReadSocket(buffer);
  if (count < 0 && errno == EAGAIN) return {};
  if (count <= 0) {
    Fail(StatusCode::kOutcomeUnknown,
         count == 0 ? "Connection closed by peer" : std::generic_category().message(errno));
    return {};
  }
  const bool continues_frame = !accepted_ && HasIncompleteFrame();
  Status status = ConsumeBytes(std::string_view(buffer.data(), count));
  if (continues_frame || (!accepted_ && HasIncompleteFrame()))
    last_transfer_time_ = std::chrono::steady_clock::now();
  if (status.ok() && accepted_ && state_ == State::kOpen) TrackIncompleteFrame();
  const bool may_have_more = std::cmp_equal(count, buffer.size());
  if (!context_.received_frames.empty() && !may_have_more && reader_.GetBufferBytes() == 0) {
    wait_start_time_.reset();
  }
  context_.receiving_stream = this;
  for (Slice& frame : context_.received_frames) {
    if (state_ == State::kOpen) on_frame_(std::move(frame));
  }
  context_.receiving_stream = nullptr;
  context_.received_frames.clear();
  if (!status.ok()) FailReception(status);
  return {static_cast<std::size_t>(count), may_have_more};
}

void TcpStream::FailReception(const Status& status) {
  if (accepted_)
    GetLogger().error("closed the connection with {}: {}", peer_address_, status.message());
  const bool is_rejected = status.code() == StatusCode::kPermissionDenied;
  Fail(status.code(), status.message(), is_rejected ? std::errc::permission_denied : std::errc{});
}

ssize_t TcpStream::ReadSocket(std::span<char> buffer) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t count = TEMP_FAILURE_RETRY(recvmsg(descriptor_, &message, MSG_DONTWAIT));
  if (count <= 0) return count;
  const TimePoint now = std::chrono::steady_clock::now();
  // The bounds limit the error if the wall clock has been set meanwhile.
  const Duration delay = std::clamp(GetTimestampAge(message), Duration{}, now - drained_time());
  context_.arrival_time = now - delay;
  StallDetector& stalls = context_.poller.stalls();
  stalls.RecordProgress(now);
  if (accepted_ && !wait_start_time_) wait_start_time_ = stalls.FindWaitStart(drained_time());
  context_.arrival_uncertainty =
      std::max(context_.arrival_time - wait_start_time_.value_or(now), Duration{});
  if (!std::exchange(has_waited_for_handshake_, false))
    context_.load_meter.RecordQueueDelay(now, delay);
  return count;
}

Status TcpStream::ConsumeBytes(std::string_view bytes) {
  RP_RETURN_IF_ERROR(ConsumePreamble(bytes));
  if (!tls_) return reader_.Consume(bytes, context_.received_frames);
  tls_->SetReceivedCiphertext(bytes);
  while (true) {
    const std::span<char> buffer =
        reader_.SelectBuffer({context_.plaintext_scratch.get(), TcpContext::kScratchBytes});
    const Result<std::size_t> count = tls_->Decrypt(buffer);
    if (!count) return count.error();
    if (*count == 0) return Status::Ok();
    RP_RETURN_IF_ERROR(reader_.Consume({buffer.data(), *count}, context_.received_frames));
  }
}

Status TcpStream::ConsumePreamble(std::string_view& bytes) {
  if (accepted_ || received_preamble_.size() == sizeof(Preamble)) return Status::Ok();
  const std::string_view part = bytes.substr(0, sizeof(Preamble) - received_preamble_.size());
  received_preamble_.append(part);
  bytes.remove_prefix(part.size());
  if (received_preamble_.size() < sizeof(Preamble)) return Status::Ok();
  const auto has_kind = [this](Preamble::Kind kind) {
    return received_preamble_ == Preamble{.kind = kind}.GetBytes();
  };
  if (has_kind(Preamble::Kind::kAccepted)) return Status::Ok();
  if (has_kind(Preamble::Kind::kTlsRequired)) {
    return {StatusCode::kPermissionDenied, "the server requires TLS: give a TLS directory"};
  }
  if (has_kind(Preamble::Kind::kTlsUnsupported)) {
    return {StatusCode::kPermissionDenied, "the server does not use TLS"};
  }
  if (has_kind(Preamble::Kind::kNoFreeDescriptors)) {
    return {StatusCode::kUnavailable, "the server is at its limit of open files"};
  }
  return {StatusCode::kUnavailable, has_kind(Preamble::Kind::kNoSuchLoop)
                                        ? "the server has no such event loop"
                                        : "the peer is not an rpstore server"};
}

// Bounds the time and the memory that slow senders can occupy.
void TcpStream::TrackIncompleteFrame() {
  ForgetIncompleteFrame();
  if (!context_.received_frames.empty()) deadline_timer_ = nullptr;
  incomplete_frame_bytes_ = reader_.GetBufferBytes();
  if (incomplete_frame_bytes_ == 0) return;
  context_.incomplete_frame_bytes += incomplete_frame_bytes_;
  auto& streams = context_.incomplete_frame_streams;
  incomplete_frame_position_ = streams.insert(streams.end(), this);
  if (!deadline_timer_) {
    deadline_timer_ =
        context_.reactor.StartTimer(kIncompleteFrameTimeout, Duration::zero(), [this] {
          Fail(StatusCode::kOutcomeUnknown, "a frame stayed incomplete past its timeout");
        });
  }
  CloseStalledSenders();
}

void TcpStream::ForgetIncompleteFrame() {
  if (incomplete_frame_bytes_ == 0) return;
  context_.incomplete_frame_bytes -= std::exchange(incomplete_frame_bytes_, 0);
  context_.incomplete_frame_streams.erase(incomplete_frame_position_);
}

// May close this stream too.
void TcpStream::CloseStalledSenders() {
  auto& streams = context_.incomplete_frame_streams;
  while (context_.incomplete_frame_bytes > context_.max_incomplete_frame_bytes) {
    const auto stalled = std::ranges::find_if(streams, [](const TcpStream* stream) {
      return stream->traffic_class() != TrafficClass::kControl;
    });
    if (stalled == streams.end()) return;
    const std::string reason = fmt::format("incomplete frames exceed {} bytes in total",
                                           context_.max_incomplete_frame_bytes);
    GetLogger().error("closed the connection with {}: {}", (*stalled)->peer_address_, reason);
    (*stalled)->Fail(StatusCode::kOutcomeUnknown, reason);
  }
}

void TcpStream::Send(std::string_view head, std::span<const Slice> tail) {
  if (state_ == State::kClosed) return;
  std::size_t frame_bytes = head.size();
  for (const Slice& slice : tail) frame_bytes += slice.size();
  RP_CHECK(frame_bytes <= kMaxFrameBytes);
  const boost::endian::little_uint32_t prefix = frame_bytes;
  SendQueue& queue = context_.tls ? plaintext_queue_ : socket_queue_;
  queue.AppendCopy({reinterpret_cast<const char*>(prefix.data()), sizeof(prefix)});
  queue.AppendCopy(head);
  for (const Slice& slice : tail) queue.AppendSlice(slice);
  TrackUnsentBytes();
  ScheduleFlush();
}

bool TcpStream::HasIncompleteFrame() const {
  return reader_.GetBufferBytes() > 0 || (tls_ && tls_->HasIncompleteRecord());
}

bool TcpStream::IsReceivingFrame() const {
  constexpr Duration kMaxPacketGap = std::chrono::milliseconds(600);  // Outlasts a retransmission.
  return HasIncompleteFrame() && GetSocketActivity(descriptor_).receive_age < kMaxPacketGap;
}

bool TcpStream::CheckPacketLoss() {
  const int previous_count = std::exchange(lost_packet_count_, CountLostPackets(descriptor_));
  return lost_packet_count_ > previous_count;
}

void TcpStream::TrackUnsentBytes() {
  const std::size_t unsent_bytes = accepted_ && state_ != State::kClosed ? GetQueuedBytes() : 0;
  context_.unsent_bytes += unsent_bytes - std::exchange(unsent_bytes_, unsent_bytes);
  if (unsent_bytes <= kMaxUnsentBytes && std::exchange(is_reading_paused_, false)) {
    context_.poller.RequestRead(*this);
  }
}

void TcpStream::ScheduleFlush() {
  if (state_ != State::kOpen || std::exchange(flush_pending_, true)) return;
  if (traffic_class() == TrafficClass::kWrite) {
    return context_.reply_writer.ScheduleFlush(shared_from_this());
  }
  context_.reactor.DeferFlush([self = shared_from_this()] { self->Flush(); });
}

// After an error, only shuts the socket down. The read side then delivers what the peer had already
// sent, which may explain the error, and reports the failure.
void TcpStream::Flush() {
  while (state_ == State::kOpen) {
    if (tls_ && !EncryptQueuedBytes().ok()) break;
    if (socket_queue_.empty()) {
      flush_pending_ = false;
      return;
    }
    const ssize_t count = TEMP_FAILURE_RETRY(SendQueuedBytes());
    if (count < 0 && errno == EAGAIN) return SocketPoller::WaitUntilWritable(*this);
    if (count < 0) break;
    socket_queue_.Consume(count);
    TrackUnsentBytes();
  }
  if (descriptor_ >= 0) shutdown(descriptor_, SHUT_RDWR);
}

ssize_t TcpStream::SendQueuedBytes() {
  constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
  std::array<iovec, IOV_MAX> storage;
  const std::span<iovec> vectors = socket_queue_.Peek(storage);
  if (vectors.size() == 1)
    return send(descriptor_, vectors[0].iov_base, vectors[0].iov_len, kFlags);
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return sendmsg(descriptor_, &message, kFlags);
}

Status TcpStream::EncryptQueuedBytes() {
  while (!plaintext_queue_.empty() && socket_queue_.size() < kEncryptionStepBytes) {
    iovec first;
    plaintext_queue_.Peek({&first, 1});
    const std::size_t count = std::min(first.iov_len, kEncryptionStepBytes);
    RP_RETURN_IF_ERROR(tls_->Encrypt({static_cast<const char*>(first.iov_base), count}));
    plaintext_queue_.Consume(count);
  }
  return Status::Ok();
}

std::string_view TcpStream::BeginOffloadedSend() {
  if (state_ != State::kOpen || GetQueuedBytes() > kMaxOffloadedBytes ||
      (tls_ && !EncryptQueuedBytes().ok()) || socket_queue_.empty()) {
    return "";
  }
  send_offloaded_ = true;
  iovec first;
  socket_queue_.Peek({&first, 1});
  return {static_cast<const char*>(first.iov_base), first.iov_len};
}

void TcpStream::EndOffloadedSend(std::size_t sent_bytes) {
  send_offloaded_ = false;
  socket_queue_.Consume(sent_bytes);
  TrackUnsentBytes();
  const bool was_closed = std::exchange(state_, State::kOpen) == State::kClosed;
  was_closed ? Close() : Flush();
}

void TcpStream::Close() {
  if (state_ == State::kOpen && !send_offloaded_) Flush();
  state_ = State::kClosed;
  if (handshake_) handshake_->is_cancelled = true;
  deadline_timer_ = nullptr;
  address_timer_ = nullptr;
  ForgetIncompleteFrame();
  context_.poller.RemoveSocket(descriptor_, *this);
  is_reading_paused_ = false;
  TrackUnsentBytes();
  error_code ignored;
  socket_.close(ignored);
  connecting_sockets_.clear();
  if (!send_offloaded_) CloseDescriptor();
}

// Linux releases the files of an exiting process in descending order of their highest descriptor.
void TcpStream::PrioritizeCloseAtExit() {
  constexpr int kMinHighDescriptor = 12288;
  if (high_descriptor_ || descriptor_ < 0) return;
  high_descriptor_ = fcntl(descriptor_, F_DUPFD_CLOEXEC, kMinHighDescriptor);
}

void TcpStream::CloseDescriptor() {
  if (high_descriptor_ >= 0) close(std::exchange(*high_descriptor_, -1));
  if (descriptor_ >= 0) close(std::exchange(descriptor_, -1));
}

void TcpStream::Fail(StatusCode code, std::string_view reason, std::errc cause) {
  if (state_ == State::kClosed) return;
  const auto self = shared_from_this();  // `on_close_` may release the last other reference.
  Close();
  if (on_close_) on_close_(Status(code, fmt::format("{}: {}", peer_address_, reason), cause));
}

}  // namespace rpstore
