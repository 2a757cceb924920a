#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/callback.h"
#include "base/slice.h"
#include "rpstore/status.h"
#include "runtime/role.h"

namespace rpstore {

inline constexpr std::size_t kMaxFrameBytes = std::size_t{32} << 20;
inline constexpr std::size_t kMaxUnsentBytes = std::size_t{4} << 20;

// In each iteration, an event loop reads all readable connections of class kControl, and then a
// bounded share of each other class, in this order.
enum class TrafficClass : std::uint8_t { kControl, kRead, kWrite, kBulk };

class RevocationList;
struct SessionTicket;
struct TicketKey;

// The TLS session that one client has got from a node, and resumes with the others.
struct TicketCache {
  std::shared_ptr<const SessionTicket> ticket;
};

// Of the TLS connections that an event loop has accepted.
struct HandshakeCounts {
  std::uint64_t full = 0;
  std::uint64_t resumed = 0;
};

// A bidirectional sequence of frames. Destruction closes it and stops its callbacks, and is
// allowed inside them. The simulator also drops, duplicates and reorders frames, so no safety
// property may depend on delivery.
class Connection {
 public:
  virtual ~Connection() = default;
  // A small frame may share its buffer with others: copy bytes that are kept for long.
  // `on_close` runs at most once, with kUnavailable (or kPermissionDenied) if the connection was
  // never established, so that nothing was delivered, and with kOutcomeUnknown otherwise. Its
  // cause is std::errc::connection_refused if the host is reachable and nothing listens there, and
  // std::errc::permission_denied if either side rejected the handshake.
  virtual void Start(Callback<Slice> on_frame, Callback<Status> on_close) = 0;
  // Queues one frame: a copy of `head` followed by `tail`, whose large slices are not copied. All
  // frames queued in one loop iteration are written together.
  virtual void Send(std::string_view head, std::span<const Slice> tail) = 0;
  virtual std::size_t GetQueuedBytes() const = 0;
  // Returns whether several packets wait for the link, and the peer's host keeps acknowledging.
  virtual bool IsSendingBacklog() const = 0;
  // Returns whether a frame is incomplete, and its bytes keep arriving.
  virtual bool IsReceivingFrame() const = 0;
  // Returns when bytes of a frame that needed several reads last arrived, or TimePoint::min().
  virtual std::chrono::steady_clock::time_point GetLastTransferTime() const = 0;
  // Returns whether the peer's host has not accepted the connection yet, or has let a
  // retransmission timeout pass. That of a paused process does both in time.
  virtual bool IsUnacknowledged() const = 0;
  // An outbound connection starts as kControl, and an accepted one as kRead. Except for kControl,
  // an accepted connection is not read while over kMaxUnsentBytes are queued. Only a hint.
  virtual void SetTrafficClass(TrafficClass /*traffic_class*/) {}
  // With thousands of connections, the state of each has left the processor's cache between two
  // frames. These hints start loading the connection's own state now, and `state` whenever it
  // becomes readable.
  virtual void Prefetch() const {}
  virtual void SetReceiverState(std::span<const std::byte> /*state*/) {}
  // Call directly after Network::Connect.
  virtual void SetTicketCache(const std::shared_ptr<TicketCache>& /*cache*/) {}
  // Returns the role in the peer's certificate, or kNode without TLS.
  virtual Role GetPeerRole() const = 0;
  // Returns the common name in the peer's certificate, or nullopt without TLS.
  virtual std::optional<std::string> GetPeerName() const { return std::nullopt; }
  // Returns the id of the peer's certificate, or "" without TLS or before the handshake has ended.
  virtual std::string GetPeerCertificateId() const { return ""; }
  // Returns whether the peer is a client whose certificate has expired since the handshake. Its
  // frames are still delivered, and must be refused.
  virtual bool HasClientExpired() const { return false; }
  // For logs and error messages only.
  virtual std::string GetPeerAddress() const = 0;
};

// An address is "HOST:PORT", or "HOST:PORT/N" for event loop N > 0 of a multi-threaded server.
class Network {
 public:
  virtual ~Network() = default;
  // Accepts connections until StopListening. One address per runtime.
  virtual Status Listen(const std::string& address,
                        Callback<std::unique_ptr<Connection>> on_accept) = 0;
  virtual void StopListening() = 0;
  // Returns at once. Frames are queued until the connection is established.
  virtual std::unique_ptr<Connection> Connect(const std::string& address) = 0;
  // Passes to `done`, possibly inline, the numeric forms of `address`: none if its name is unknown.
  virtual void ResolveAddress(const std::string& address, Callback<std::vector<std::string>> done) {
    done({address});
  }

  // Inside a frame's callback, returns when the kernel received the frame.
  virtual std::chrono::steady_clock::time_point GetArrivalTime() const = 0;
  // Returns how much earlier than that a frame of an accepted connection may have been ready. After
  // a pause of the process, the time of a single frame is unknown.
  virtual std::chrono::nanoseconds GetArrivalUncertainty() const { return {}; }
  // Inside a frame's callback, returns whether the network has dropped data of its connection since
  // the previous check. A retransmission to a host that was only late does not count.
  virtual bool CheckPacketLoss() = 0;
  // Returns whether the loop has had to postpone reading frames that have arrived.
  virtual bool HasUnreadInput() const = 0;
  // Returns the bytes that the process holds for all accepted connections until they can be sent.
  virtual std::size_t GetUnsentBytes() const { return 0; }
  // Returns when this side's certificate or its authority expires, or nullopt without TLS.
  virtual std::optional<std::chrono::sys_seconds> GetCertificateExpiry() const {
    return std::nullopt;
  }
  // Replaces the keys with which this process issues and resumes TLS session tickets.
  virtual void SetTicketKeys(const std::vector<TicketKey>& /*keys*/) {}
  // Returns the certificates that the handshakes of this process reject, or null without TLS.
  virtual std::shared_ptr<RevocationList> GetRevocationList() const { return nullptr; }
  virtual HandshakeCounts GetHandshakeCounts() const { return {}; }
  // Returns whether TLS handshakes wait for this side's CPU time, so that more would delay them
  // all.
  virtual bool HasHandshakeBacklog() const { return false; }
  virtual bool UsesTls() const { return GetCertificateExpiry().has_value(); }
};

}  // namespace rpstore
