#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "protocol/client_traffic.h"
#include "protocol/frame.h"
#include "protocol/replay_window.h"
#include "protocol/transport.h"

namespace rpstore {

// What one side states about itself in its frames.
struct TransportIdentity {
  NodeId node{};        // Zero for a client.
  ClusterId cluster{};  // Zero while unknown.
  ClusterVersion supported_version = kLatestClusterVersion;
};

inline bool AreDifferentClusters(ClusterId left, ClusterId right) {
  return left != right && left != ClusterId{} && right != ClusterId{};
}

// A body to encode: a message, or else raw bytes.
struct OutgoingBody {
  const MessageBody* message = nullptr;
  std::span<const Slice> attachment;
  std::string_view raw_bytes;
};

// A connection, its handshake, and the transport's state for it.
struct Channel {
  // Completes `header` and sends the frame. Returns its size, or kUnavailable if it is too large.
  Result<std::size_t> SendFrame(const TransportIdentity& self, FrameHeader header,
                                const OutgoingBody& body) const;
  // Checks the identities in a received `header` and, if they match, completes the handshake.
  Status AcceptHeader(const TransportIdentity& self, const FrameHeader& header);
  // Returns kUnavailable if the peer's release is older than the one before that of `self`.
  Status CheckPeerRelease(const TransportIdentity& self) const;
  // Returns kUnavailable if the hello of the peer, a node, does not support `cluster_version`.
  Status CheckPeerSupports(ClusterVersion cluster_version) const;
  bool IsReceivingFrame() const { return connection && connection->IsReceivingFrame(); }
  // Returns whether a call has waited since `time`, and the peer's host acknowledges nothing.
  bool IsUnacknowledgedSince(TimePoint time) const {
    return first_unanswered_call_time <= time && connection && connection->IsUnacknowledged();
  }

  std::uint64_t id = 0;
  bool outbound = false;
  Peer destination;  // Outbound only.
  Lane lane = Lane::kControl;
  std::unique_ptr<Connection> connection;
  TimePoint last_used_time;
  // Inbound only. Until then, it also carries this node's group batches to the peer.
  TimePoint shared_until;

  // The handshake.
  bool received_hello = false;
  TimePoint connect_time;
  TimePoint handshake_time;  // When the hello was received. Outbound only.
  bool peer_has_hello = false;
  NodeId peer_id{};
  std::uint8_t peer_hello_version = 0;
  std::uint8_t version =
      kWireVersion;  // Differs only for the goodbye to a peer of another version.

  // Outbound: why the last attempt to connect failed; `connection` is then null.
  // Inbound: why every frame is refused.
  Status failure;
  int failed_attempt_count = 0;  // Outbound only.
  TimePoint reconnect_time;      // Until then, calls get `failure`.

  std::uint64_t last_call_id = 0;                           // Outbound only.
  std::size_t pending_call_count = 0;                       // Outbound only.
  TimePoint first_unanswered_call_time = TimePoint::max();  // Since the last received frame.
  ReplayWindow replay_window;                               // Inbound only.
  ConnectionTraffic traffic;                                // Inbound only, of a client.
};

}  // namespace rpstore
