#pragma once

#include <google/protobuf/message_lite.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/cluster_version.h"
#include "base/ids.h"
#include "base/peer.h"
#include "protocol/message_counts.h"
#include "protocol/message_type.h"
#include "runtime/runtime.h"

namespace rpstore {

class Metrics;
struct BusyClient;

using MessageBody = google::protobuf::MessageLite;

// Each lane is a separate connection, so bulk data never queues ahead of a heartbeat.
enum class Lane : std::uint8_t { kControl, kBulk };

// Identifies a call awaiting its reply. Replying after the connection closed does nothing.
struct ReplyToken {
  std::uint64_t connection_id = 0;
  std::uint64_t call_id = 0;
  MessageType type{};
};

// The cause of a call's error if the node at its address belongs to another cluster.
inline constexpr std::errc kForeignClusterCause = std::errc::cross_device_link;

// A received request, one-way message or reply.
struct Incoming {
  NodeId sender{};  // Zero for a client.
  ReplyToken reply_token;
  Slice body;
  // The sender's attachment slices, concatenated. The frame checksum covers only their size.
  Slice attachment;
  ClusterId cluster_id{};            // The sender's, or zero if it has none yet.
  Role sender_role = Role::kReader;  // Not set in a reply.
  TimePoint arrival_time;            // When the kernel received it. Not set in a reply.
  Duration arrival_uncertainty{};    // See Network::GetArrivalUncertainty.

  // A timeout must count from this time.
  TimePoint GetEarliestArrivalTime() const { return arrival_time - arrival_uncertainty; }
  [[nodiscard]] bool ParseBody(MessageBody& message) const {
    return message.ParseFromArray(body.data(), static_cast<int>(body.size()));
  }
};

struct SendOptions {
  Lane lane = Lane::kControl;
  std::span<const Slice> attachment;
};

struct TransportOptions {
  NodeId self{};  // Zero for a client.
  // The least recently used idle connection is closed beyond this count.
  std::size_t max_outbound_connections = 1024;
  // An outbound connection is closed after this long without a message.
  Duration idle_timeout = std::chrono::seconds(60);
  // The least recently used client connection is closed beyond this count.
  std::size_t max_inbound_connections = 16384;
  // A connection whose peer does not read is closed beyond this backlog.
  std::size_t max_queued_bytes = std::size_t{64} << 20;
  // A client takes the cluster id of the first initialized node that it reaches.
  bool adopts_cluster_id = true;
  ClusterVersion supported_version = kLatestClusterVersion;  // Stated in each hello.
  // If set, a node of an earlier release is refused unless it supports the version that this
  // returns for its id.
  std::function<ClusterVersion(NodeId)> get_required_version;
  Metrics* metrics = nullptr;  // If set, receives the durations of slow handlers.
};

struct TransportStats {
  std::uint64_t messages_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t open_connections = 0;
};

// Typed messages and calls over pooled connections, for nodes and clients. Confined to one event
// loop; never runs a callback inline; destruction drops pending callbacks. The handshake adds no
// round trip. It checks the wire version, the recipient's node id and, when both
// sides have one, the cluster id. Requests are checked against GetRequiredPermission.
class Transport {
 public:
  static std::unique_ptr<Transport> Create(Runtime& runtime, const TransportOptions& options);
  virtual ~Transport() = default;

  virtual Status Listen(const std::string& address) = 0;
  virtual void SetClusterId(ClusterId cluster_id) = 0;
  virtual void SetHandler(MessageType type, Callback<Incoming> handler) = 0;
  // `listener` runs when the control connection to a node is reset or refused, but not
  // when either side closes it for being idle.
  virtual void AddDisconnectListener(Callback<NodeId> listener) = 0;
  // `listener` gets the peer of a call and the id of the other node that refused the call at that
  // address. It runs before the call's completion.
  virtual void SetWrongNodeListener(Callback<const Peer&, NodeId> listener) = 0;

  // Sends a one-way message, which may be lost.
  virtual void Send(const Peer& peer, MessageType type, const MessageBody& body,
                    const SendOptions& options) = 0;
  // Runs `done` once: with the reply; with the status passed to ReplyError; with kUnavailable or
  // kPermissionDenied if the request certainly reached no handler; or with kOutcomeUnknown after
  // `timeout` or a broken connection. `peer` may be this node.
  virtual void Call(const Peer& peer, MessageType type, const MessageBody& body,
                    const SendOptions& options, Duration timeout,
                    Callback<Result<Incoming>> done) = 0;
  virtual void Reply(ReplyToken token, const MessageBody& body,
                     std::span<const Slice> attachment) = 0;
  // Like Reply for a `body` far below kMaxFrameBytes, but may wait until the end of the loop
  // iteration, so that the cache misses of replies to many connections overlap.
  virtual void DeferReply(ReplyToken token, const MessageBody& body) = 0;
  virtual void ReplyError(ReplyToken token, const Status& status) = 0;
  // Sends a one-way message to the caller of `token`, unless that connection has closed.
  virtual void SendToCaller(ReplyToken token, MessageType type, const MessageBody& body) = 0;
  // Closes the inbound connections whose certificates are in the network's RevocationList. Call it
  // after each addition, since a connection is otherwise checked only until its first frame.
  virtual void CloseRevokedConnections() = 0;
  // Identifies the sender of the request or message whose handler is running.
  virtual Caller GetCurrentCaller() const = 0;
  // Returns whether a reply can still reach the caller of `token`.
  virtual bool IsCallerConnected(ReplyToken token) const = 0;
  // Returns the bytes of earlier replies that wait to be sent to the caller of `token`.
  virtual std::size_t GetUnsentBytes(ReplyToken token) const = 0;

  // See RoundTripEstimator. The samples are the calls that their recipients answer without another
  // node. On a node, the result is at least the queue delay of its own event loop.
  virtual Duration GetRoundTrip() const = 0;
  // Adds a sample that the caller has derived from another kind of reply.
  virtual void RecordRoundTrip(Duration round_trip) = 0;
  // Returns `min_delay`, or the time of `round_trip_count` round trips if that is longer. Every
  // timer that causes further messages uses it, so that slow nodes get no additional work.
  Duration ScaleDelay(Duration min_delay, int round_trip_count) const {
    return std::max(min_delay, round_trip_count * GetRoundTrip());
  }

  virtual TransportStats GetStats() const = 0;
  // Ranks the clients by their requests of the last seconds, except operator commands. Visits every
  // connection.
  virtual std::vector<BusyClient> ListBusiestClients(std::size_t max_count) const = 0;
  // A peer counts as a client until its hello has been accepted.
  virtual const MessageCounts& GetReceivedCounts() const = 0;
  virtual const MessageCounts& GetSentCounts() const = 0;
  // See PeerClocks.
  virtual std::uint64_t GetCorrectedTimeUs() const = 0;
  // Returns when the first frame arrived on the open control connection to `peer`, if one has.
  virtual std::optional<TimePoint> GetHandshakeTime(const Peer& peer) const = 0;
  // Returns whether the hello on that connection was of an earlier release.
  virtual bool IsPreviousRelease(const Peer& peer) const = 0;
  // Returns whether a call to `peer` would wait for a TLS handshake, which a busy node postpones.
  virtual bool NeedsTlsHandshake(const Peer& peer) const = 0;
  // Closes the control connection to `peer` if nothing has arrived on it, which spares a busy node
  // the handshake. Its calls end with kOutcomeUnknown.
  virtual void CancelHandshake(const Peer& peer) = 0;
  // See the methods of Connection and Channel. These apply to the control connection to `peer`.
  virtual bool IsSendingBacklog(const Peer& peer) const = 0;
  virtual bool IsReceivingFrame(const Peer& peer) const = 0;
  virtual TimePoint GetLastTransferTime(const Peer& peer) const = 0;
  virtual bool IsUnacknowledgedSince(const Peer& peer, TimePoint time) const = 0;
  // Like IsUnacknowledgedSince, for either lane's connection if it was opened by `time`. Also true
  // if the latest attempt to connect failed after `time`.
  virtual bool IsPortBlockedSince(const Peer& peer, TimePoint time) const = 0;
  // These two visit every connection.
  virtual bool IsReceivingAnyFrame() const = 0;
  // See Connection::GetLastTransferTime.
  virtual bool HasTransferFromNodeSince(NodeId node, TimePoint time) const = 0;
};

}  // namespace rpstore
