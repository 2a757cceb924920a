#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <array>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "runtime/load_meter.h"
#include "runtime/reactor.h"
#include "runtime/tcp/frame_reader.h"
#include "runtime/tcp/handshake_worker.h"
#include "runtime/tcp/name_resolver.h"
#include "runtime/tcp/preamble.h"
#include "runtime/tcp/reply_writer.h"
#include "runtime/tcp/send_queue.h"
#include "runtime/tcp/socket_poller.h"
#include "runtime/tls/tls_session.h"

namespace rpstore {

using TcpSocket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, Reactor::executor_type>;

class TcpStream;

// What the streams of one event loop share.
struct TcpContext {
  static constexpr std::size_t kScratchBytes = std::size_t{128} << 10;

  Reactor& reactor;
  std::shared_ptr<const TlsContext> tls;  // Null without TLS.
  ReplyWriter& reply_writer;
  HandshakeWorker& handshakes;
  LoadMeter& load_meter;
  std::size_t max_incomplete_frame_bytes = 0;
  std::unique_ptr<char[]> plaintext_scratch = std::make_unique_for_overwrite<char[]>(kScratchBytes);
  std::unique_ptr<char[]> ciphertext_scratch =
      std::make_unique_for_overwrite<char[]>(kScratchBytes);
  std::vector<Slice> received_frames;
  TcpStream* receiving_stream = nullptr;  // Set during the callbacks of those frames.
  // The total size of the incomplete frames of accepted connections.
  std::size_t incomplete_frame_bytes = 0;
  std::list<TcpStream*> incomplete_frame_streams;  // Least recently read first.
  std::size_t unsent_bytes = 0;                    // Of all accepted connections.
  TimePoint arrival_time;                          // Of the bytes that were read last.
  Duration arrival_uncertainty{};
  HandshakeCounts handshake_counts;
  bool has_node_certificate_expired = false;
  NameResolver resolver{reactor};
  SocketPoller poller{reactor};
};

// The state of one Connection over TCP, with or without TLS. Pending socket operations share its
// ownership. The public methods follow the contract of Connection.
class TcpStream final : public SocketPoller::Socket,
                        public std::enable_shared_from_this<TcpStream> {
 public:
  // The memory of the Connection and of its owner.
  using ReceiverState = std::array<MemoryRange, 2>;

  TcpStream(TcpContext& context, bool accepted);
  ~TcpStream() override { CloseDescriptor(); }

  // Exactly one of these two is called. The client's preamble has been read from `socket`.
  void Connect(const std::string& address);
  void Adopt(TcpSocket socket);

  void SetCallbacks(Callback<Slice> on_frame, Callback<Status> on_close);
  void Send(std::string_view head, std::span<const Slice> tail);
  // Writes what the socket takes without blocking, closes it and stops the callbacks.
  void Close();
  // Makes the peer notice the death of this process before thousands of other sockets have been
  // closed, at about 20 us each. Only a hint: it does nothing if descriptors are scarce.
  void PrioritizeCloseAtExit();

  void Prefetch() const;
  void set_receiver_state(const ReceiverState& state) { receiver_state_ = state; }
  void set_ticket_cache(std::shared_ptr<TicketCache> cache) { ticket_cache_ = std::move(cache); }

  std::size_t GetQueuedBytes() const { return plaintext_queue_.size() + socket_queue_.size(); }
  bool IsReceivingFrame() const;
  bool CheckPacketLoss();
  TimePoint last_transfer_time() const { return last_transfer_time_; }
  Role GetPeerRole() const {
    if (!context_.tls) return Role::kNode;
    return tls_ ? tls_->GetPeerRole() : Role::kReader;
  }
  std::optional<std::string> GetPeerName() const {
    return tls_ ? std::optional(tls_->GetPeerName()) : std::nullopt;
  }
  std::string GetPeerCertificateId() const { return tls_ ? tls_->GetPeerCertificateId() : ""; }
  bool HasClientExpired() const { return tls_ && tls_->HasClientExpired(); }
  const std::string& peer_address() const { return peer_address_; }

  // For ReplyWriter.
  void Flush();
  int descriptor() const { return descriptor_; }
  // Returns the queued bytes if they are few, valid until the next call of any method. Unless the
  // result is empty, the stream then neither writes to its descriptor nor closes it before
  // EndOffloadedSend.
  std::string_view BeginOffloadedSend();
  void EndOffloadedSend(std::size_t sent_bytes);

 private:
  enum class State : std::uint8_t { kConnecting, kOpen, kClosed };

  void ConnectToAddress(NameResolver::Addresses addresses, std::uint16_t port);
  void StartTransfer();
  SocketPoller::ReadResult HandleReadable() override;
  void HandleWritable() override { Flush(); }
  void StartHandshake();
  void ReadHandshakeBytes();
  // The first `unread_bytes` of the socket are to be discarded, less those that the step leaves.
  void StartHandshakeStep(std::string_view input, std::size_t unread_bytes);
  void FinishHandshakeStep(std::size_t unread_bytes, TimePoint start_time);
  void DiscardReceivedBytes(std::size_t max_bytes) const;
  void FailReception(const Status& status);
  SocketPoller::ReadResult ReceiveBytes();
  ssize_t ReadSocket(std::span<char> buffer);
  Status ConsumeBytes(std::string_view bytes);
  Status ConsumePreamble(std::string_view& bytes);
  bool HasIncompleteFrame() const;
  void TrackIncompleteFrame();
  void ForgetIncompleteFrame();
  void CloseStalledSenders();
  void TrackUnsentBytes();
  void ScheduleFlush();
  Status EncryptQueuedBytes();
  ssize_t SendQueuedBytes();
  void CloseDescriptor();
  void Fail(StatusCode code, std::string_view reason, std::errc cause = {});

  // The fields that every message uses come first: with thousands of connections, each of their
  // cache lines is a miss. Prefetch covers those before `socket_`.
  TcpContext& context_;
  int descriptor_ = -1;  // Taken from `socket_` once the connection is established.
  const bool accepted_;
  State state_ = State::kConnecting;
  bool flush_pending_ = false;  // A flush is deferred, or waits for the socket.
  bool send_offloaded_ = false;
  bool is_reading_paused_ = false;
  bool has_waited_for_handshake_ = false;  // The next read is no sample of the loop's delay.
  std::unique_ptr<TlsSession> tls_;        // Null without TLS, and during the handshake.
  // Set from a stall until its backlog, or the frames that it kept the peer from sending, are read.
  std::optional<TimePoint> wait_start_time_;
  ReceiverState receiver_state_;
  Callback<Slice> on_frame_;
  std::unique_ptr<Timer> deadline_timer_;  // For connecting, then for an incomplete frame.
  std::string received_preamble_;
  FrameReader reader_;
  std::size_t incomplete_frame_bytes_ = 0;  // This stream's share of the context's total.
  std::size_t unsent_bytes_ = 0;            // Likewise.
  SendQueue socket_queue_;

  // In `incomplete_frame_streams`, while `incomplete_frame_bytes_` is not 0.
  std::list<TcpStream*>::iterator incomplete_frame_position_;
  SendQueue plaintext_queue_;                  // Awaits encryption. Unused without TLS.
  std::shared_ptr<Handshake> handshake_;       // Null unless one is in progress.
  std::shared_ptr<TicketCache> ticket_cache_;  // May be null.
  bool is_handshake_step_pending_ = false;
  bool has_finished_handshake_step_ = false;

  TcpSocket socket_;
  TimePoint last_transfer_time_ = TimePoint::min();  // Outbound only.
  std::list<TcpSocket> connecting_sockets_;
  int connect_attempt_count_ = 0;
  int lost_packet_count_ = 0;  // At the last check, or when the connection was established.
  std::unique_ptr<Timer> address_timer_;
  std::optional<int> high_descriptor_;  // A duplicate of `descriptor_`, or -1 if that failed.
  std::string peer_address_;
  Callback<Status> on_close_;
};

}  // namespace rpstore
