#include "protocol/transport.h"

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <utility>

#include "base/error.h"
#include "base/logger.h"
#include "base/metrics.h"
#include "base/prefetch.h"
#include "protocol/channel_pool.h"
#include "protocol/dropped_connections.h"
#include "protocol/field_count.h"
#include "protocol/frame.h"
#include "protocol/peer_clocks.h"
#include "protocol/pending_calls.h"
#include "protocol/round_trip_estimator.h"
#include "runtime/tls/revocation_list.h"

namespace rpstore {
namespace {

// After a failed attempt to connect, calls to that peer fail at once for this long. A node may have
// thousands of clients, so their delay doubles with each further failure.
constexpr Duration kReconnectDelay = std::chrono::milliseconds(20);
constexpr int kMaxReconnectDelayDoublings = 5;
// Also the time within which an inbound connection must send a valid frame.
constexpr Duration kSweepInterval = std::chrono::seconds(10);
// Connections that were opened together expire together, on every node. Closing hundreds at once
// stalls all replicas of a group at the same time. See journal/synchronized-stalls.md.
constexpr Duration kIdleCloseInterval = std::chrono::milliseconds(250);
// Two nodes send their group batches over the connection that the one with the lower id opened, so
// that TCP acknowledgments travel with data. The other node falls back to a connection of its own
// after this long without a batch.
constexpr Duration kSharedConnectionTimeout = std::chrono::milliseconds(500);
constexpr std::size_t kMaxClientRequestFields = 65536;

constexpr char kRevokedMessage[] = "the client's certificate is revoked";

// Whether the disconnect listeners are told of a closed channel.
enum class CloseCause : std::uint8_t { kIdle, kFailure };

// A connection has the class of its last frame. Replication never waits for clients, a scan never
// waits for a backlog of writes, and a small write never waits for a backlog of large ones.
TrafficClass GetTrafficClass(const Channel& channel, const Frame& frame) {
  if (channel.peer_id != NodeId{}) return TrafficClass::kControl;
  if (frame.header.type == MessageType::kRequestCredit) return TrafficClass::kBulk;
  if (frame.header.type != MessageType::kWrite) return TrafficClass::kRead;
  return frame.body.size() > kMaxUncreditedWriteBytes ? TrafficClass::kBulk : TrafficClass::kWrite;
}

// Whether requests of `type`, and their replies, count toward the traffic of a client.
bool IsMeasured(const Channel& channel, MessageType type) {
  return channel.peer_id == NodeId{} && !channel.outbound && type != MessageType::kInspect &&
         type != MessageType::kAdminister && type != MessageType::kPing;
}

void RecordHandlerDuration(Metrics& metrics, MessageType type, Duration duration) {
  if (duration < std::chrono::milliseconds(1)) return;
  metrics
      .GetLatencyHistogram("slow_handler_seconds",
                           "Handlers of messages that held the event loop for 1 ms or more.",
                           {{"type", std::string(GetMessageTypeLabel(type))}})
      .Observe(std::chrono::duration<double>(duration).count());
}

// Whether the recipient of a call of `type` replies without waiting for its disk or another node.
bool IsAnsweredAtOnce(MessageType type) {
  return type == MessageType::kPing || type == MessageType::kCheckTerm ||
         type == MessageType::kFetchRoutes || type == MessageType::kGossip ||
         type == MessageType::kFetchPage || type == MessageType::kFetchPackedPage;
}

class PooledTransport final : public Transport {
 public:
  PooledTransport(Runtime& runtime, const TransportOptions& options)
      : runtime_(runtime),
        options_(options),
        pending_calls_(runtime, [this](PendingCalls::Key key) { FailExpiredCall(key); }),
        sweep_timer_(runtime.ScheduleRepeating(kSweepInterval, [this] { SweepChannels(); })) {}

  ~PooledTransport() override {
    if (listening_) runtime_.network().StopListening();
  }

  Status Listen(const std::string& address) override {
    RP_RETURN_IF_ERROR(runtime_.network().Listen(
        address,
        [this](std::unique_ptr<Connection> connection) { Accept(std::move(connection)); }));
    listening_ = true;
    return Status::Ok();
  }

  void SetClusterId(ClusterId cluster_id) override { self_.cluster = cluster_id; }

  void SetHandler(MessageType type, Callback<Incoming> handler) override {
    handlers_[type] = std::move(handler);
  }

  void AddDisconnectListener(Callback<NodeId> listener) override {
    disconnect_listeners_.push_back(std::move(listener));
  }

  void SetWrongNodeListener(Callback<const Peer&, NodeId> listener) override {
    wrong_node_listener_ = std::move(listener);
  }

  void Send(const Peer& peer, MessageType type, const MessageBody& body,
            const SendOptions& options) override {
    const TimePoint now = runtime_.Now();
    Channel* shared = type == MessageType::kGroupBatch ? channels_.FindShared(peer.id) : nullptr;
    Channel& channel =
        shared != nullptr && now < shared->shared_until && !CloseIfBacklogged(*shared)
            ? *shared
            : OpenChannel(peer, options.lane, now);
    if (!channel.connection) return;
    std::ignore = SendFrame(channel, {FrameKind::kMessage, type}, {&body, options.attachment});
  }

  void Call(const Peer& peer, MessageType type, const MessageBody& body, const SendOptions& options,
            Duration timeout, Callback<Result<Incoming>> done) override {
    const TimePoint now = runtime_.Now();
    Channel* trial =
        self_.node == NodeId{} ? VerifySilentChannel(peer, options.lane, now) : nullptr;
    Channel& channel = trial != nullptr ? *trial : OpenChannel(peer, options.lane, now);
    if (!channel.connection) return PostFailure(std::move(done), channel.failure);
    dropped_connections_.RecordCall(channel, now);
    StartCall(channel, type, {&body, options.attachment}, now, timeout, std::move(done));
  }

  void Reply(ReplyToken token, const MessageBody& body,
             std::span<const Slice> attachment) override {
    const Status status = SendReply(token, FrameKind::kReply, {&body, attachment});
    if (!status.ok()) ReplyError(token, {StatusCode::kOutcomeUnknown, status.message()});
  }

  void DeferReply(ReplyToken token, const MessageBody& body) override {
    if (deferred_replies_.empty()) runtime_.Defer(guard_.Wrap([this] { SendDeferredReplies(); }));
    deferred_replies_.emplace_back(token, body.SerializeAsString());
    if (deferred_replies_.size() == ChannelPool::kPrefetchCount) SendDeferredReplies();
  }

  void ReplyError(ReplyToken token, const Status& status) override {
    std::ignore = SendReply(token, FrameKind::kErrorReply, {.raw_bytes = EncodeStatus(status)});
  }

  void SendToCaller(ReplyToken token, MessageType type, const MessageBody& body) override {
    std::ignore = SendReply({token.connection_id, 0, type}, FrameKind::kMessage, {&body});
  }

  Caller GetCurrentCaller() const override {
    const Channel* channel = channels_.Find(current_channel_id_);
    if (channel == nullptr || !channel->connection) return {};
    return GetCaller(*channel->connection);
  }

  void CloseRevokedConnections() override {
    const auto is_revoked = [this](const Channel& channel) { return IsClientRevoked(channel); };
    for (Channel* channel : channels_.SelectChannels(is_revoked)) {
      // With link-time optimization, GCC 12 falsely warns of an overflow in a plain copy of the
      // text.
      SendGoodbye(*channel, MakeStatus(StatusCode::kUnavailable, "{}", kRevokedMessage));
      RemoveChannel(*channel);
    }
  }

  bool IsCallerConnected(ReplyToken token) const override {
    return channels_.Find(token.connection_id) != nullptr;
  }

  std::size_t GetUnsentBytes(ReplyToken token) const override {
    const Channel* channel = channels_.Find(token.connection_id);
    return channel == nullptr ? 0 : channel->connection->GetQueuedBytes();
  }

  Duration GetRoundTrip() const override {
    const Duration round_trip = round_trips_.GetRoundTrip(runtime_.Now());
    if (self_.node == NodeId{}) return round_trip;
    return std::max(round_trip, runtime_.GetLoad().queue_delay);
  }

  void RecordRoundTrip(Duration round_trip) override {
    round_trips_.RecordSample(round_trip, runtime_.Now());
  }

  TransportStats GetStats() const override { return stats_; }

  std::vector<BusyClient> ListBusiestClients(std::size_t max_count) const override {
    std::vector<ClientRanking::OpenConnection> connections;
    channels_.VisitChannels([&connections](const Channel& channel) {
      if (channel.traffic.client_key != 0)
        connections.push_back({channel.connection.get(), &channel.traffic});
    });
    return client_ranking_.ListBusiest(connections, max_count, runtime_.Now());
  }

  const MessageCounts& GetReceivedCounts() const override { return received_counts_; }
  const MessageCounts& GetSentCounts() const override { return sent_counts_; }

  std::uint64_t GetCorrectedTimeUs() const override { return clocks_.GetCorrectedTimeUs(); }

  std::optional<TimePoint> GetHandshakeTime(const Peer& peer) const override {
    const Channel* channel = channels_.FindOutbound(peer, Lane::kControl);
    if (channel == nullptr || !channel->received_hello) return std::nullopt;
    return channel->handshake_time;
  }

  bool IsPreviousRelease(const Peer& peer) const override {
    const Channel* channel = channels_.FindOutbound(peer, Lane::kControl);
    return channel != nullptr && channel->received_hello &&
           channel->peer_hello_version < GetHelloVersion(self_.supported_version);
  }

  bool NeedsTlsHandshake(const Peer& peer) const override {
    return runtime_.network().UsesTls() && !GetHandshakeTime(peer);
  }

  void CancelHandshake(const Peer& peer) override {
    Channel* channel = channels_.FindOutbound(peer, Lane::kControl);
    if (channel == nullptr || !channel->connection || channel->received_hello) return;
    FailChannel(*channel, {StatusCode::kOutcomeUnknown, "the connection is no longer needed"},
                CloseCause::kIdle);
  }

  bool IsSendingBacklog(const Peer& peer) const override {
    const Channel* channel = channels_.FindOutbound(peer, Lane::kControl);
    return channel != nullptr && channel->connection && channel->connection->IsSendingBacklog();
  }

  bool IsReceivingFrame(const Peer& peer) const override {
    const Channel* channel = channels_.FindOutbound(peer, Lane::kControl);
    return channel != nullptr && channel->IsReceivingFrame();
  }

  TimePoint GetLastTransferTime(const Peer& peer) const override {
    const Channel* channel = channels_.FindOutbound(peer, Lane::kControl);
    return channel != nullptr && channel->connection ? channel->connection->GetLastTransferTime()
                                                     : TimePoint::min();
  }

  bool IsUnacknowledgedSince(const Peer& peer, TimePoint time) const override {
    const Channel* channel = channels_.FindOutbound(peer, Lane::kControl);
    return channel != nullptr && channel->IsUnacknowledgedSince(time);
  }

  bool IsPortBlockedSince(const Peer& peer, TimePoint time) const override {
    return std::ranges::any_of(std::array{Lane::kControl, Lane::kBulk}, [&](Lane lane) {
      const Channel* channel = channels_.FindOutbound(peer, lane);
      if (channel == nullptr) return false;
      if (!channel->connection) return channel->last_used_time >= time;  // The failure's time.
      return channel->connect_time <= time && channel->IsUnacknowledgedSince(time);
    });
  }

  bool IsReceivingAnyFrame() const override {
    return !channels_.SelectChannels(std::mem_fn(&Channel::IsReceivingFrame)).empty();
  }

  bool HasTransferFromNodeSince(NodeId node, TimePoint time) const override {
    const auto has_transfer = [&](const Channel& channel) {
      return channel.peer_id == node && channel.connection &&
             channel.connection->GetLastTransferTime() >= time;
    };
    return !channels_.SelectChannels(has_transfer).empty();
  }

 private:
  bool IsClientRevoked(const Channel& channel) const {
    if (channel.outbound) return false;
    const std::shared_ptr<RevocationList> revocations = runtime_.network().GetRevocationList();
    return revocations && revocations->IsRevoked(channel.connection->GetPeerRole(),
                                                 channel.connection->GetPeerCertificateId());
  }

  void StartCall(Channel& channel, MessageType type, const OutgoingBody& body, TimePoint now,
                 Duration timeout, PendingCalls::Completion done) {
    Status status = SendFrame(channel, {FrameKind::kRequest, type, ++channel.last_call_id}, body);
    if (!status.ok()) return PostFailure(std::move(done), std::move(status));
    ++channel.pending_call_count;
    pending_calls_.Add({channel.id, channel.last_call_id}, {now, now + timeout, std::move(done)});
  }

  // Starts a trial if one is due. Returns it if the call to `peer` should use it.
  Channel* VerifySilentChannel(const Peer& peer, Lane lane, TimePoint now) {
    const Channel* next_channel = channels_.FindOutbound(peer, lane);
    const Channel* suspect = dropped_connections_.FindSuspect(next_channel, now);
    if (suspect == nullptr) return nullptr;
    runtime_.HitProbe("transport.trial_connection_opened");
    Channel& trial =
        channels_.Add({.outbound = true,
                       .destination = suspect == next_channel ? peer : suspect->destination,
                       .lane = suspect->lane,
                       .last_used_time = now});
    StartConnection(trial, runtime_.network().Connect(trial.destination.address));
    dropped_connections_.StartTrial(*suspect, trial);
    StartCall(trial, MessageType::kPing, {}, now, dropped_connections_.GetTrialTimeout(),
              [this, id = trial.id](const Result<Incoming>& reply) {
                FinishTrial(id, reply.has_value());
              });
    return suspect == next_channel ? &trial : nullptr;
  }

  void FinishTrial(std::uint64_t trial_id, bool is_answered) {
    // The pending calls keep their connection, in case its packets were only delayed.
    for (const Channel* channel : dropped_connections_.FinishTrial(is_answered)) {
      runtime_.HitProbe("transport.dropped_connection_replaced");
      channels_.RemoveDestinations(*channel);
      if (IsAbandoned(*channel)) RemoveChannel(*channel);
    }
    Channel* trial = channels_.Find(trial_id);
    if (trial == nullptr) return;
    if (is_answered) channels_.AddAliases(*trial);
    if (IsAbandoned(*trial)) RemoveChannel(*trial);
  }

  // Returns whether an outbound `channel` has no pending call, and will get no further one.
  bool IsAbandoned(const Channel& channel) const {
    return channel.pending_call_count == 0 &&
           channels_.FindOutbound(channel.destination, channel.lane) != &channel;
  }

  // Returns the channel to `peer`. Its connection is null during the reconnect delay.
  Channel& OpenChannel(const Peer& peer, Lane lane, TimePoint now) {
    Channel* channel = channels_.FindOutbound(peer, lane);
    if (channel == nullptr || (channel->connection && CloseIfBacklogged(*channel))) {
      if (channels_.GetOutboundCount() >= options_.max_outbound_connections) {
        Channel* idle_channel = channels_.FindLeastRecentlyUsed(
            [](const Channel& other) { return other.outbound && other.pending_call_count == 0; });
        if (idle_channel != nullptr) RemoveChannel(*idle_channel);
      }
      channel = &channels_.Add({.outbound = true, .destination = peer, .lane = lane});
    }
    if (!channel->connection) {
      if (now < channel->reconnect_time) return *channel;
      StartConnection(*channel, runtime_.network().Connect(peer.address));
    }
    channel->last_used_time = now;
    return *channel;
  }

  void Accept(std::unique_ptr<Connection> connection) {
    Channel& channel = channels_.Add({.last_used_time = runtime_.Now()});
    StartConnection(channel, std::move(connection));
    if (channels_.GetInboundCount() <= options_.max_inbound_connections) return;
    // Only clients are evicted, so that nodes can always connect. The new channel is a candidate.
    Channel& evicted = *channels_.FindLeastRecentlyUsed(
        [](const Channel& other) { return !other.outbound && other.peer_id == NodeId{}; });
    SendGoodbye(evicted, MakeStatus(StatusCode::kOverloaded, "at the limit of {} connections",
                                    options_.max_inbound_connections));
    RemoveChannel(evicted);
    runtime_.HitProbe("transport.inbound_evicted");
  }

  void StartConnection(Channel& channel, std::unique_ptr<Connection> connection) {
    ++stats_.open_connections;
    channel.failure = Status::Ok();
    channel.connect_time = runtime_.Now();
    channel.connection = std::move(connection);
    if (self_.node == NodeId{} && channel.outbound) channel.connection->SetTicketCache(tickets_);
    channel.connection->SetReceiverState(GetMemoryRange(channel));
    channel.connection->Start(
        [this, &channel](Slice bytes) { ReceiveFrame(channel, bytes); },
        [this, &channel](Status status) { FailChannel(channel, status, CloseCause::kFailure); });
  }

  void RemoveChannel(const Channel& channel) {
    if (channel.connection) --stats_.open_connections;
    if (channel.traffic.client_key != 0)
      client_ranking_.AddClosedConnection(*channel.connection, channel.traffic, runtime_.Now());
    channels_.Remove(channel);
  }

  // Fails the channel's calls. An outbound channel that never completed its handshake stays in the
  // pool without a connection, to enforce the reconnect delay.
  void FailChannel(Channel& channel, const Status& status, CloseCause cause) {
    FailCalls(channel, channel.last_call_id, status);
    const NodeId node = channel.received_hello ? channel.peer_id : channel.destination.id;
    const bool carries_control_messages =
        channel.outbound ? channel.lane == Lane::kControl : runtime_.Now() < channel.shared_until;
    if (cause == CloseCause::kFailure && carries_control_messages && node != NodeId{}) {
      for (std::size_t index = 0; index < disconnect_listeners_.size(); ++index) {
        runtime_.Post(guard_.Wrap([this, index, node] { disconnect_listeners_[index](node); }));
      }
    }
    if (!channel.outbound || channel.received_hello ||
        status.code() == StatusCode::kOutcomeUnknown) {
      return RemoveChannel(channel);
    }
    --stats_.open_connections;
    channel.failure = status;
    channel.last_used_time = runtime_.Now();
    channel.reconnect_time =
        channel.last_used_time + DrawReconnectDelay(channel.failed_attempt_count++);
    channel.connection = nullptr;
  }

  Duration DrawReconnectDelay(int earlier_failure_count) {
    if (self_.node != NodeId{} || earlier_failure_count == 0) return kReconnectDelay;
    const Duration ceiling =
        kReconnectDelay * (1 << std::min(earlier_failure_count, kMaxReconnectDelayDoublings));
    return ceiling - Duration(runtime_.random()() % (ceiling.count() / 2));
  }

  void AbortChannel(Channel& channel, const std::string& reason) {
    const std::string message = fmt::format("closed the connection with {}: {}",
                                            channel.connection->GetPeerAddress(), reason);
    GetLogger().error("{}", message);
    const Status status(StatusCode::kOutcomeUnknown, message);
    if (!channel.outbound) SendGoodbye(channel, status);
    FailChannel(channel, status, CloseCause::kFailure);
  }

  bool CloseIfBacklogged(Channel& channel) {
    if (channel.connection->GetQueuedBytes() <= options_.max_queued_bytes) return false;
    AbortChannel(channel, fmt::format("over {} bytes are unread", options_.max_queued_bytes));
    return true;
  }

  bool IsIdle(const Channel& channel, TimePoint now) const {
    return channel.outbound && channel.pending_call_count == 0 &&
           now - channel.last_used_time >= options_.idle_timeout;
  }

  void SweepChannels() {
    const TimePoint now = runtime_.Now();
    const auto is_unusable = [&](const Channel& channel) {
      if (channel.outbound)
        return IsAbandoned(channel) || (!channel.connection && IsIdle(channel, now));
      return (!channel.received_hello || !channel.failure.ok()) &&
             now - channel.last_used_time >= kSweepInterval;
    };
    const auto has_expired = [&](const Channel& channel) {
      return is_unusable(channel) || IsIdle(channel, now);
    };
    idle_channel_ids_.clear();
    for (const Channel* channel : channels_.SelectChannels(has_expired)) {
      if (is_unusable(*channel)) {
        RemoveChannel(*channel);
      } else {
        idle_channel_ids_.push_back(channel->id);
      }
    }
    CloseNextIdleChannel();
  }

  void CloseNextIdleChannel() {
    while (!idle_channel_ids_.empty()) {
      const Channel* channel = channels_.Find(idle_channel_ids_.back());
      idle_channel_ids_.pop_back();
      if (channel == nullptr || !IsIdle(*channel, runtime_.Now())) continue;
      RemoveChannel(*channel);
      idle_close_timer_ = runtime_.Schedule(kIdleCloseInterval, [this] { CloseNextIdleChannel(); });
      return;
    }
  }

  void PostFailure(PendingCalls::Completion done, Status status) {
    runtime_.Post(guard_.Wrap([done = std::move(done), status = std::move(status)]() mutable {
      done(MakeError(std::move(status)));
    }));
  }

  PendingCalls::Call ExtractCall(Channel& channel, std::uint64_t call_id) {
    PendingCalls::Call call = pending_calls_.Extract({channel.id, call_id});
    if (call.done) --channel.pending_call_count;
    return call;
  }

  void SampleReply(const Channel& channel, MessageType type, TimePoint send_time) {
    if (IsAnsweredAtOnce(type) && send_time >= channel.handshake_time) {
      RecordRoundTrip(runtime_.Now() - send_time);
    } else if (self_.node == NodeId{}) {
      // A writer may get no exact sample after its first ones.
      const TimePoint now = runtime_.Now();
      round_trips_.RecordUpperBound(now - send_time, now);
    }
  }

  void FailCalls(Channel& channel, std::uint64_t max_call_id, const Status& status) {
    if (channel.pending_call_count == 0) return;
    for (const auto& [channel_id, call_id] : pending_calls_.ListCalls(channel.id)) {
      if (call_id <= max_call_id) PostFailure(ExtractCall(channel, call_id).done, status);
    }
  }

  void FailExpiredCall(PendingCalls::Key key) {
    Channel& channel = *channels_.Find(key.first);
    PostFailure(ExtractCall(channel, key.second).done,
                MakeStatus(StatusCode::kOutcomeUnknown, "no reply from {} before the timeout",
                           channel.destination.address));
  }

  Status SendFrame(Channel& channel, FrameHeader header, const OutgoingBody& body) {
    const Result<std::size_t> frame_bytes = channel.SendFrame(self_, header, body);
    if (!frame_bytes) return frame_bytes.error();
    ++stats_.messages_sent;
    sent_counts_.CountFrame(channel.peer_id, header.type);
    stats_.bytes_sent += *frame_bytes;
    if (header.kind == FrameKind::kReply && IsMeasured(channel, header.type))
      channel.traffic.counter.AddReply(*frame_bytes);
    return Status::Ok();
  }

  Status SendReply(ReplyToken token, FrameKind kind, const OutgoingBody& body) {
    Channel* channel = channels_.Find(token.connection_id);
    if (channel == nullptr || CloseIfBacklogged(*channel)) return Status::Ok();
    return SendFrame(*channel, {kind, token.type, token.call_id}, body);
  }

  void SendDeferredReplies() {
    ChannelPool::PrefetchedIds ids;
    for (const auto& [token, body] : deferred_replies_) ids.push_back(token.connection_id);
    channels_.PrefetchChannels(std::move(ids));
    for (const auto& [token, body] : deferred_replies_) {
      std::ignore = SendReply(token, FrameKind::kReply, {.raw_bytes = body});
    }
    deferred_replies_.clear();
  }

  void SendGoodbye(Channel& channel, const Status& reason) {
    std::ignore = SendFrame(channel, {FrameKind::kGoodbye, {}, channel.replay_window.highest_id()},
                            {.raw_bytes = EncodeStatus(reason)});
  }

  // A handler or completion may destroy the transport, so each runs as the last step.
  void ReceiveFrame(Channel& channel, const Slice& bytes) {
    ++stats_.messages_received;
    dropped_connections_.RecordFrame(channel);
    stats_.bytes_received += bytes.size();
    Result<Frame> frame = DecodeFrame(bytes);
    if (!frame) return AbortChannel(channel, frame.error().message());
    received_counts_.CountFrame(channel.peer_id, frame->header.type);
    const FrameKind kind = frame->header.kind;
    const bool is_expected =
        kind == FrameKind::kMessage ||
        (channel.outbound ? kind >= FrameKind::kReply && kind <= FrameKind::kGoodbye
                          : kind == FrameKind::kRequest);
    if (!is_expected || (!channel.received_hello && !frame->header.hello)) {
      return AbortChannel(channel, fmt::format("unexpected frame of kind {}", ToInteger(kind)));
    }
    if (kind == FrameKind::kGoodbye) return ReceiveGoodbye(channel, *frame);
    if (channel.outbound) return ReceiveReply(channel, std::move(*frame));
    ReceiveRequest(channel, std::move(*frame));
  }

  Status AcceptHeader(Channel& channel, const FrameHeader& header) {
    const bool is_client = self_.node == NodeId{};
    if (is_client && options_.adopts_cluster_id && self_.cluster == ClusterId{}) {
      self_.cluster = header.cluster_id;
    }
    const bool is_first_reply = channel.outbound && !channel.received_hello;
    RP_RETURN_IF_ERROR(channel.AcceptHeader(self_, header));
    if (is_first_reply) {
      channel.handshake_time = runtime_.Now();
      // Connecting may take tens of milliseconds more than a round trip, and a TLS handshake
      // seconds.
      constexpr Duration kMaxPromptConnectTime = std::chrono::milliseconds(125);
      const Duration connect_time = channel.handshake_time - channel.connect_time;
      if (!round_trips_.has_sample() ||
          (is_client && connect_time > kMaxPromptConnectTime && !runtime_.network().UsesTls())) {
        RecordRoundTrip(connect_time);
      }
    }
    if (is_client && is_first_reply) channels_.AddAliases(channel);
    return Status::Ok();
  }

  // Applies to every frame, since the gate may rise while a connection is open.
  Status CheckPeerVersion(const Channel& channel) const {
    if (channel.peer_hello_version >= GetHelloVersion(self_.supported_version)) return Status::Ok();
    RP_RETURN_IF_ERROR(channel.CheckPeerRelease(self_));
    if (!options_.get_required_version || channel.peer_id == NodeId{}) return Status::Ok();
    return channel.CheckPeerSupports(options_.get_required_version(channel.peer_id));
  }

  void ReceiveGoodbye(Channel& channel, const Frame& frame) {
    const Status reason = DecodeStatus(frame.body.view()).AddContext(channel.destination.address);
    const bool is_foreign = AreDifferentClusters(self_.cluster, frame.header.cluster_id);
    const Peer& peer = channel.destination;
    const NodeId sender = frame.header.hello ? frame.header.hello->sender : peer.id;
    if (wrong_node_listener_ && frame.header.cluster_id == self_.cluster && peer.id != NodeId{} &&
        sender != peer.id) {
      runtime_.Post(guard_.Wrap([this, peer, sender] { wrong_node_listener_(peer, sender); }));
    }
    FailCalls(channel, frame.header.call_id, {StatusCode::kOutcomeUnknown, reason.message()});
    FailChannel(
        channel,
        {StatusCode::kUnavailable, reason.message(),
         is_foreign ? kForeignClusterCause : std::errc{}},
        reason.code() == StatusCode::kOverloaded ? CloseCause::kIdle : CloseCause::kFailure);
  }

  void ReceiveWelcome(const Channel& channel, const Frame& frame) {
    wire::Welcome welcome;
    if (!Incoming{.body = frame.body}.ParseBody(welcome)) return;
    clocks_.RecordWelcome(channel.destination.address, welcome,
                          runtime_.Now() - channel.connect_time);
  }

  void ReceiveReply(Channel& channel, Frame frame) {
    if (const Status status = AcceptHeader(channel, frame.header); !status.ok()) {
      return AbortChannel(channel, status.message());
    }
    if (const Status status = CheckPeerVersion(channel); !status.ok()) {
      // The peer may have handled the calls. Without a handshake, the reconnect delay applies.
      FailCalls(channel, channel.last_call_id, {StatusCode::kOutcomeUnknown, status.message()});
      channel.received_hello = channel.peer_has_hello = false;
      return FailChannel(channel, status, CloseCause::kFailure);
    }
    if (frame.header.kind == FrameKind::kWelcome) return ReceiveWelcome(channel, frame);
    if (frame.header.kind == FrameKind::kMessage) {
      channel.connection->SetTrafficClass(GetTrafficClass(channel, frame));
      return RunHandler(channel, {}, std::move(frame));
    }
    auto [send_time, deadline, done] = ExtractCall(channel, frame.header.call_id);
    if (!done) return;
    SampleReply(channel, frame.header.type, send_time);
    if (frame.header.kind != FrameKind::kReply) {
      return done(MakeError(DecodeStatus(frame.body.view())));
    }
    done(Incoming{channel.peer_id,
                  {},
                  std::move(frame.body),
                  std::move(frame.attachment),
                  frame.header.cluster_id});
  }

  void ReceiveRequest(Channel& channel, Frame frame) {
    const FrameHeader& header = frame.header;
    if (CloseIfBacklogged(channel)) return;
    // The handshake may have verified the certificate just before its revocation.
    if (!channel.received_hello && IsClientRevoked(channel))
      channel.failure = {StatusCode::kUnavailable, kRevokedMessage};
    if (channel.failure.ok()) {
      Status status = AcceptHeader(channel, header);
      if (status.ok()) status = CheckPeerVersion(channel);
      if (!status.ok()) channel.failure = std::move(status);
    }
    // The goodbye proves that the request reached no handler. The next handshake is then rejected.
    if (channel.connection->HasClientExpired()) {
      channel.failure = {StatusCode::kUnavailable, "the client's certificate has expired"};
    }
    if (!channel.failure.ok()) return SendGoodbye(channel, channel.failure);
    if (!channel.peer_has_hello) {
      const wire::Welcome welcome = clocks_.MakeWelcome();
      std::ignore = SendFrame(channel, {FrameKind::kWelcome}, {&welcome});
    }
    channel.last_used_time = runtime_.Now();
    channel.connection->SetTrafficClass(GetTrafficClass(channel, frame));
    if (header.type == MessageType::kGroupBatch && channel.peer_id != NodeId{} &&
        channel.peer_id < options_.self) {
      channel.shared_until = channel.last_used_time + kSharedConnectionTimeout;
      channels_.MarkShared(channel);
    }

    if (IsMeasured(channel, header.type)) {
      ConnectionTraffic& traffic = channel.traffic;
      if (traffic.client_key == 0)
        traffic.client_key = ComputeClientKey(GetCaller(*channel.connection));
      traffic.counter.AddRequest(channel.last_used_time,
                                 frame.body.size() + frame.attachment.size());
    }

    ReplyToken token;
    if (header.kind == FrameKind::kRequest) {
      if (!channel.replay_window.Admit(header.call_id)) {
        return runtime_.HitProbe("transport.duplicate_request");
      }
      token = {channel.id, header.call_id, header.type};
      if (header.type == MessageType::kPing) {
        std::ignore = SendReply(token, FrameKind::kReply, {});
        return;
      }
    }
    RunHandler(channel, token, std::move(frame));
  }

  void RunHandler(const Channel& channel, ReplyToken token, Frame frame) {
    const FrameHeader& header = frame.header;
    const Role role = channel.connection->GetPeerRole();
    const Permission permission = GetRequiredPermission(header.type);
    if (!HasPermission(role, permission))
      return ReplyError(token, CheckPermission(role, permission));
    if (permission != Permission::kReplicate &&
        ExceedsFieldCount(frame.body.view(), kMaxClientRequestFields)) {
      return ReplyError(token,
                        MakeStatus(StatusCode::kInvalidArgument, "the request has over {} fields",
                                   kMaxClientRequestFields));
    }
    const auto handler = handlers_.find(header.type);
    if (handler == handlers_.end() || !handler->second) {
      return ReplyError(token,
                        MakeStatus(StatusCode::kUnavailable, "no handler for message type {}",
                                   ToInteger(header.type)));
    }
    current_channel_id_ = channel.id;
    Metrics* const metrics = options_.metrics;  // The handler may destroy the transport.
    const Runtime& runtime = runtime_;
    const TimePoint start_time = runtime.Now();
    handler->second({channel.peer_id, token, std::move(frame.body), std::move(frame.attachment),
                     header.cluster_id, role, runtime_.network().GetArrivalTime(),
                     runtime_.network().GetArrivalUncertainty()});
    if (metrics != nullptr)
      RecordHandlerDuration(*metrics, header.type, runtime.Now() - start_time);
  }

  Runtime& runtime_;
  const TransportOptions options_;
  TransportIdentity self_{.node = options_.self, .supported_version = options_.supported_version};
  bool listening_ = false;
  std::uint64_t current_channel_id_ = 0;  // Of the last frame that was passed to a handler.
  std::map<MessageType, Callback<Incoming>> handlers_;
  std::vector<Callback<NodeId>> disconnect_listeners_;
  Callback<const Peer&, NodeId> wrong_node_listener_;
  PeerClocks clocks_{runtime_};
  RoundTripEstimator round_trips_;
  const std::shared_ptr<TicketCache> tickets_ = std::make_shared<TicketCache>();
  ChannelPool channels_;
  DroppedConnectionDetector dropped_connections_{runtime_, channels_};
  PendingCalls pending_calls_;  // Invariant: the channel of every call is in `channels_`.
  std::vector<std::pair<ReplyToken, std::string>> deferred_replies_;
  TransportStats stats_;
  ClientRanking client_ranking_;
  MessageCounts received_counts_;
  MessageCounts sent_counts_;
  std::vector<std::uint64_t> idle_channel_ids_;  // As of the last sweep.
  std::unique_ptr<Timer> idle_close_timer_;
  std::unique_ptr<Timer> sweep_timer_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<Transport> Transport::Create(Runtime& runtime, const TransportOptions& options) {
  return std::make_unique<PooledTransport>(runtime, options);
}

}  // namespace rpstore
