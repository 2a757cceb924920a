#include "protocol/transport.h"

#include <gmock/gmock.h>

#include <map>
#include <optional>

#include "base/metrics.h"
#include "protocol/client.pb.h"
#include "protocol/frame.h"
#include "simulated_runtime/recording_endpoint.h"
#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

constexpr NodeId kServerId{11};

wire::Range MakeBody(const std::string& text) {
  wire::Range body;
  body.set_low(text);
  return body;
}

class TransportTest : public testing::Test {
 protected:
  TransportTest() {
    StartServer({.self = kServerId});
    client_.AddDisconnectListener([this](NodeId node) { disconnected_nodes_.push_back(node); });
  }

  static Transport& StartTransport(SimulatedMachine& machine, const TransportOptions& options) {
    return machine.Own(Transport::Create(machine.StartProcess(), options));
  }

  // The server echoes the body and attachment of every kWrite.
  void StartServer(const TransportOptions& options) {
    server_machine_.Crash();
    server_ = &StartTransport(server_machine_, options);
    ASSERT_TRUE(server_->Listen(peer_.address).ok());
    server_->SetHandler(MessageType::kWrite, [this](Incoming request) {
      wire::Range body;
      ASSERT_TRUE(request.ParseBody(body));
      ++delivery_counts_[body.low()];
      last_sender_ = request.sender;
      server_->Reply(request.reply_token, body, {&request.attachment, 1});
    });
  }

  Result<Incoming> CallServer(Transport& caller, const std::string& text = "request",
                              const SendOptions& options = {}) {
    std::optional<Result<Incoming>> result;
    caller.Call(peer_, MessageType::kWrite, MakeBody(text), options, seconds(1),
                [&](Result<Incoming> reply) { result = std::move(reply); });
    EXPECT_FALSE(result) << "the callback ran inline";
    EXPECT_TRUE(world_.RunUntil([&] { return result.has_value(); }));
    return result.value();
  }

  std::string GetCallStatus(Transport& caller) {
    const Result<Incoming> reply = CallServer(caller);
    return reply ? "ok" : reply.error().ToString();
  }

  void SetFaultOnReplies(FrameFault fault) {
    world_.network().SetFrameFilter([fault](auto&, auto&, const Slice& frame) {
      return DecodeFrame(frame)->header.kind == FrameKind::kReply ? fault : FrameFault{};
    });
  }

  SimulatedWorld world_{1};
  SimulatedMachine& server_machine_ = world_.AddMachine();
  SimulatedMachine& client_machine_ = world_.AddMachine();
  Peer peer_{kServerId, server_machine_.address()};
  Transport* server_ = nullptr;
  Transport& client_ = StartTransport(client_machine_, {});
  std::map<std::string, int> delivery_counts_;
  NodeId last_sender_{};
  std::vector<NodeId> disconnected_nodes_;
};

TEST_F(TransportTest, SeedRepliesWithItsIdBodyAndAttachment) {
  peer_.id = NodeId{};
  const std::vector<Slice> attachment = {Slice(std::string("ab")), Slice(std::string("cd"))};
  for (const std::string& text : {std::string("small"), std::string(100000, 'x')}) {
    const Incoming reply = CallServer(client_, text, {Lane::kBulk, attachment}).value();
    EXPECT_EQ(reply.sender, kServerId);
    EXPECT_TRUE(reply.body.view() == MakeBody(text).SerializeAsString());
    EXPECT_EQ(reply.attachment.view(), "abcd");
  }
}

TEST_F(TransportTest, CountsFramesByPeerKindAndType) {
  Transport& node = StartTransport(world_.AddMachine(), {.self = NodeId{12}});
  for (Transport* caller : {&client_, &node, &node, &node}) ASSERT_TRUE(CallServer(*caller));
  const MessageCounts& sent = server_->GetSentCounts();
  EXPECT_EQ(sent.GetCount(PeerKind::kClient, MessageType::kWrite), 1);
  EXPECT_EQ(sent.GetCount(PeerKind::kNode, MessageType::kWrite), 3);
  EXPECT_EQ(sent.GetCount(PeerKind::kNode, MessageType::kScan), 0);
  // The frame with the node's first hello counts as a client's.
  EXPECT_EQ(server_->GetReceivedCounts().GetCount(PeerKind::kClient, MessageType::kWrite), 2);
  EXPECT_EQ(server_->GetReceivedCounts().GetCount(PeerKind::kNode, MessageType::kWrite), 2);
}

TEST_F(TransportTest, DeferredRepliesReachTheirCallsAndSkipClosedConnections) {
  server_->SetHandler(MessageType::kWrite, [this](const Incoming& request) {
    wire::Range body;
    ASSERT_TRUE(request.ParseBody(body));
    ReplyToken closed_token = request.reply_token;
    closed_token.connection_id += 1000;
    server_->DeferReply(closed_token, MakeBody("dropped"));
    server_->DeferReply(request.reply_token, body);
  });
  constexpr int kCallCount = 101;
  int reply_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    const wire::Range body = MakeBody(std::to_string(index));
    client_.Call(peer_, MessageType::kWrite, body, {}, seconds(1),
                 [&reply_count, body](const Result<Incoming>& reply) {
                   EXPECT_EQ(reply.value().body.view(), body.SerializeAsString());
                   ++reply_count;
                 });
  }
  EXPECT_TRUE(world_.RunUntil([&] { return reply_count == kCallCount; }));
}

TEST_F(TransportTest, ClientRequestWithTooManyFieldsIsNotParsed) {
  wire::WriteRequest request;
  for (const int field_count : {65536, 65537}) {
    while (request.mutations_size() < field_count) request.add_mutations()->set_sequence(1);
    std::optional<Result<Incoming>> result;
    client_.Call(peer_, MessageType::kWrite, request, {}, seconds(1),
                 [&](Result<Incoming> reply) { result = std::move(reply); });
    ASSERT_TRUE(world_.RunUntil([&] { return result.has_value(); }));
    EXPECT_EQ(*result ? "ok" : result->error().ToString(),
              field_count == 65536 ? "ok" : "invalid_argument: the request has over 65536 fields");
    EXPECT_EQ(delivery_counts_[""], 1);
  }
}

TEST_F(TransportTest, SeedAndItsNodeShareOneConnectionUntilTheNodeIsReplaced) {
  for (const NodeId id : {kServerId, NodeId{}}) {
    peer_.id = id;
    EXPECT_EQ(GetCallStatus(client_), "ok");
  }
  EXPECT_EQ(client_.GetStats().open_connections, 1);

  StartServer({.self = NodeId{12}});
  ASSERT_TRUE(world_.RunUntil([&] { return client_.GetStats().open_connections == 0; }));
  for (const NodeId id : {NodeId{}, NodeId{12}}) {
    peer_.id = id;
    EXPECT_EQ(GetCallStatus(client_), "ok");
  }
  EXPECT_EQ(client_.GetStats().open_connections, 1);
  peer_.id = kServerId;
  EXPECT_THAT(GetCallStatus(client_), StartsWith("unavailable"));
}

TEST_F(TransportTest, NodeCanCallItself) {
  EXPECT_EQ(GetCallStatus(*server_), "ok");
  EXPECT_EQ(last_sender_, kServerId);
}

TEST_F(TransportTest, GroupBatchesOfTwoNodesShareOneConnection) {
  SimulatedMachine& machine = world_.AddMachine();
  const Peer lower_peer{NodeId{1}, machine.address()};
  Transport& lower = StartTransport(machine, {.self = lower_peer.id});  // Does not listen.
  std::vector<NodeId> senders;
  lower.SetHandler(MessageType::kGroupBatch,
                   [&](const Incoming& batch) { senders.push_back(batch.sender); });
  server_->AddDisconnectListener([this](NodeId node) { disconnected_nodes_.push_back(node); });

  lower.Send(peer_, MessageType::kGroupBatch, MakeBody("append"), {});
  world_.RunFor(milliseconds(50));
  server_->Send(lower_peer, MessageType::kGroupBatch, MakeBody("acknowledgment"), {});
  world_.RunFor(milliseconds(50));
  EXPECT_THAT(senders, ElementsAre(kServerId));

  machine.Crash();
  world_.RunFor(milliseconds(50));
  EXPECT_THAT(disconnected_nodes_, ElementsAre(lower_peer.id));
}

TEST_F(TransportTest, ErrorReplyKeepsCodeAndMessage) {
  server_->SetHandler(MessageType::kWrite, [this](Incoming request) {
    server_->ReplyError(request.reply_token, {StatusCode::kDiskFull, "0 bytes free"});
  });
  EXPECT_EQ(GetCallStatus(client_), "disk_full: 0 bytes free");
}

TEST_F(TransportTest, RequestsExecuteAtMostOnceOnFaultyNetwork) {
  world_.network().SetConditions(
      {.drop_probability = 0.2, .duplicate_probability = 0.5, .delay_probability = 0.3});
  int completed_count = 0;
  int reply_count = 0;
  for (int index = 0; index < 1000; ++index) {
    if (index % 20 == 0) world_.RunFor(seconds(100));  // Forces a new handshake.
    client_.Call(peer_, MessageType::kWrite, MakeBody(std::to_string(index)), {}, seconds(1),
                 [&](Result<Incoming> reply) {
                   ++completed_count;
                   reply_count += reply.has_value();
                   EXPECT_TRUE(reply || reply.error().code() == StatusCode::kOutcomeUnknown);
                 });
    world_.RunFor(milliseconds(1));
  }
  world_.RunFor(seconds(2));
  EXPECT_EQ(completed_count, 1000);
  EXPECT_GT(reply_count, 550);  // 64% are expected to survive both directions.
  EXPECT_THAT(delivery_counts_, testing::Each(testing::Pair(testing::_, 1)));
  EXPECT_GT(world_.GetProbeCount("transport.duplicate_request"), 0);
  EXPECT_TRUE(disconnected_nodes_.empty());
}

TEST_F(TransportTest, LostReplyOrBrokenConnectionIsOutcomeUnknown) {
  for (const FrameFault fault : {FrameFault{.drop = true}, {.reset_connection = true}}) {
    SetFaultOnReplies(fault);
    EXPECT_THAT(GetCallStatus(client_), StartsWith("outcome_unknown"));
  }
  EXPECT_EQ(delivery_counts_["request"], 2);
}

TEST_F(TransportTest, CallsExpireInDeadlineOrder) {
  server_machine_.Pause();
  std::vector<int> expired;
  for (const int timeout_ms : {300, 100, 200}) {
    client_.Call(peer_, MessageType::kWrite, MakeBody(""), {}, milliseconds(timeout_ms),
                 [&, timeout_ms](Result<Incoming>) { expired.push_back(timeout_ms); });
  }
  world_.RunFor(milliseconds(250));
  EXPECT_THAT(expired, ElementsAre(100, 200));
}

TEST_F(TransportTest, CrashNotifiesListenersAndRestartReconnects) {
  ASSERT_EQ(GetCallStatus(client_), "ok");
  server_machine_.Crash();
  world_.RunFor(milliseconds(10));
  EXPECT_THAT(disconnected_nodes_, ElementsAre(kServerId));
  EXPECT_THAT(GetCallStatus(client_), StartsWith("unavailable"));

  StartServer({.self = kServerId});
  world_.RunFor(milliseconds(100));
  EXPECT_EQ(GetCallStatus(client_), "ok");
}

TEST_F(TransportTest, ClientBacksOffFromANodeThatRefusesConnections) {
  server_machine_.Crash();
  int attempt_count = 0;
  for (int count = 0; count < 500; ++count) {
    client_.Send(peer_, MessageType::kWrite, MakeBody(""), {});
    attempt_count += static_cast<int>(client_.GetStats().open_connections);
    world_.RunFor(milliseconds(10));
  }
  EXPECT_LT(attempt_count, 25);
  StartServer({.self = kServerId});
  world_.RunFor(milliseconds(700));
  EXPECT_EQ(GetCallStatus(client_), "ok");
}

TEST_F(TransportTest, DistantClientReplacesAllForgottenConnectionsAfterOneTrial) {
  SimulatedMachine& other_machine = world_.AddMachine();
  const Peer other_peer{NodeId{12}, other_machine.address()};
  ASSERT_TRUE(
      StartTransport(other_machine, {.self = other_peer.id}).Listen(other_peer.address).ok());
  int reply_count = 0;
  const auto ping_node = [&](const Peer& peer) {
    client_.Call(peer, MessageType::kPing, MakeBody(""), {}, seconds(1),
                 [&](const Result<Incoming>& reply) { reply_count += reply ? 1 : 0; });
  };
  world_.network().SetConditions({.extra_connect_delay = milliseconds(600)});
  for (const Peer& peer : {peer_, other_peer}) ping_node(peer);
  world_.RunFor(seconds(1));
  ASSERT_EQ(reply_count, 2);

  world_.network().ForgetConnections(client_machine_);
  for (const Peer& peer : {peer_, other_peer}) ping_node(peer);
  for (const Peer& peer : {peer_, other_peer}) {
    world_.RunFor(milliseconds(700));
    ping_node(peer);
  }
  world_.RunFor(seconds(1));
  EXPECT_EQ(reply_count, 4);
  EXPECT_EQ(world_.GetProbeCount("transport.trial_connection_opened"), 1);
}

TEST_F(TransportTest, NewNodeAtOldAddressRefusesRequests) {
  StartServer({.self = NodeId{12}});
  EXPECT_THAT(GetCallStatus(client_), StartsWith("unavailable"));
  EXPECT_TRUE(delivery_counts_.empty());
}

TEST_F(TransportTest, ClientStaysWithTheFirstClusterItReaches) {
  server_->SetClusterId(ClusterId{1});
  ASSERT_EQ(GetCallStatus(client_), "ok");
  server_->SetClusterId(ClusterId{2});
  EXPECT_THAT(GetCallStatus(client_), HasSubstr("different clusters"));
  EXPECT_EQ(delivery_counts_["request"], 1);
}

TEST_F(TransportTest, RoleLimitsRequestsAndSenderIds) {
  SimulatedMachine& machine = world_.AddMachine();
  Transport& caller = StartTransport(machine, {.self = NodeId{5}});
  world_.network().SetRole(machine, Role::kReader);
  EXPECT_THAT(GetCallStatus(caller), StartsWith("permission_denied"));
  EXPECT_TRUE(delivery_counts_.empty());

  world_.network().SetRole(machine, Role::kWriter);
  EXPECT_EQ(GetCallStatus(caller), "ok");
  EXPECT_EQ(last_sender_, NodeId{});
}

TEST_F(TransportTest, PeerOfAnotherWireVersionIsRefusedInItsOwnVersion) {
  for (const std::uint8_t version : {1, 2, kWireVersion + 1}) {
    const FrameHeader header{FrameKind::kRequest,
                             MessageType::kWrite,
                             1,
                             version,
                             {},
                             FrameHello{.sender_version = version}};
    std::string request(header.GetEncodedSize(), '\0');
    EncodeFrameHeader(header, 0, request);
    RecordingEndpoint endpoint;
    endpoint.Connect(client_machine_.runtime(), peer_.address);
    endpoint.Send(request);
    ASSERT_TRUE(world_.RunUntil([&] { return !endpoint.frames.empty(); }, seconds(1)));
    const Frame reply = DecodeFrame(Slice(endpoint.frames[0])).value();
    EXPECT_EQ(reply.header.kind, FrameKind::kGoodbye);
    EXPECT_EQ(reply.header.version, version);
    EXPECT_EQ(reply.header.call_id, 0);
    EXPECT_THAT(DecodeStatus(reply.body.view()).message(),
                HasSubstr(fmt::format("its caller has version {}", version)));
  }
  EXPECT_TRUE(delivery_counts_.empty());
}

TEST_F(TransportTest, RaisedGateRefusesAnOldNodeOnItsOpenConnectionButNoClient) {
  constexpr ClusterVersion kOldVersion = kPreviousClusterVersion;
  const auto gate = std::make_shared<VersionGate>(kOldVersion);
  StartServer(
      {.self = kServerId, .get_required_version = [gate](NodeId) { return gate->version(); }});
  Transport& old_node =
      StartTransport(world_.AddMachine(), {.self = NodeId{1}, .supported_version = kOldVersion});
  Transport& new_node = StartTransport(world_.AddMachine(), {.self = NodeId{2}});
  Transport& old_client = StartTransport(world_.AddMachine(), {.supported_version = kOldVersion});
  EXPECT_EQ(GetCallStatus(old_node), "ok");
  gate->RaiseVersion(kLatestClusterVersion);
  const Status refusal = CallServer(old_node, "refused").error();
  EXPECT_EQ(refusal.code(), StatusCode::kUnavailable);
  EXPECT_THAT(refusal.message(), HasSubstr("needs release 0.8"));
  EXPECT_FALSE(delivery_counts_.contains("refused"));
  EXPECT_EQ(GetCallStatus(new_node), "ok");
  EXPECT_EQ(GetCallStatus(old_client), "ok");
}

TEST_F(TransportTest, ReleaseBeforeThePreviousIsRefusedWithTheUpgradeStep) {
  constexpr ClusterVersion kOldVersion = ClusterVersion::kRelease06;
  Transport& old_node =
      StartTransport(world_.AddMachine(), {.self = NodeId{1}, .supported_version = kOldVersion});
  Transport& old_client = StartTransport(world_.AddMachine(), {.supported_version = kOldVersion});
  EXPECT_THAT(GetCallStatus(old_node), HasSubstr("first upgrade the cluster to 0.7.0"));
  EXPECT_THAT(GetCallStatus(old_client), HasSubstr("upgrade the client"));
  EXPECT_TRUE(delivery_counts_.empty());
  StartServer({.self = kServerId, .supported_version = kOldVersion});
  EXPECT_THAT(GetCallStatus(StartTransport(world_.AddMachine(), {})),
              HasSubstr("first upgrade the cluster to 0.7.0"));
}

TEST_F(TransportTest, RaisedGateIgnoresTheReplyOfAnOldNode) {
  StartServer({.self = kServerId, .supported_version = kPreviousClusterVersion});
  Transport& node = StartTransport(
      world_.AddMachine(),
      {.self = NodeId{1}, .get_required_version = [](NodeId) { return kLatestClusterVersion; }});
  EXPECT_THAT(GetCallStatus(node), StartsWith("outcome_unknown"));
  StartServer({.self = kServerId});
  world_.RunFor(seconds(1));
  EXPECT_EQ(GetCallStatus(node), "ok");
}

TEST_F(TransportTest, MalformedFrameClosesOnlyItsConnection) {
  RecordingEndpoint endpoint;
  endpoint.Connect(client_machine_.runtime(), peer_.address);
  endpoint.Send(std::string(100, '\1'));
  ASSERT_TRUE(world_.RunUntil([&] { return endpoint.IsClosed(); }, seconds(1)));
  EXPECT_EQ(GetCallStatus(client_), "ok");
}

TEST_F(TransportTest, ConnectionWithoutHandshakeIsClosed) {
  RecordingEndpoint endpoint;
  endpoint.Connect(client_machine_.runtime(), peer_.address);
  EXPECT_TRUE(world_.RunUntil([&] { return endpoint.IsClosed(); }));
}

TEST_F(TransportTest, OversizedRequestIsRefusedLocally) {
  EXPECT_THAT(CallServer(client_, std::string(kMaxFrameBytes, 'x')).error().message(),
              HasSubstr("exceeds 33554432 bytes"));
  EXPECT_EQ(GetCallStatus(client_), "ok");
}

TEST_F(TransportTest, InboundLimitEvictsClientsButNotNodes) {
  StartServer({.self = kServerId, .max_inbound_connections = 1});
  Transport& node = StartTransport(world_.AddMachine(), {.self = NodeId{5}});
  EXPECT_EQ(GetCallStatus(client_), "ok");
  EXPECT_EQ(GetCallStatus(node), "ok");
  EXPECT_THAT(GetCallStatus(client_), HasSubstr("limit of 1 connections"));
  EXPECT_EQ(server_->GetStats().open_connections, 1);
  EXPECT_TRUE(disconnected_nodes_.empty());
}

TEST_F(TransportTest, OnlySlowHandlersAreRecordedByMessageType) {
  Metrics metrics;
  StartServer({.self = kServerId, .metrics = &metrics});
  const auto& slow_writes =
      metrics.GetLatencyHistogram("slow_handler_seconds", "", {{"type", "write"}});
  EXPECT_EQ(GetCallStatus(client_), "ok");
  EXPECT_EQ(slow_writes.Collect().histogram.sample_count, 0);

  server_->SetHandler(MessageType::kWrite, [this](const Incoming& request) {
    server_machine_.JumpClocksForward(milliseconds(30));
    server_->Reply(request.reply_token, MakeBody(""), {});
  });
  EXPECT_EQ(GetCallStatus(client_), "ok");
  EXPECT_EQ(slow_writes.Collect().histogram.sample_count, 1);
  EXPECT_DOUBLE_EQ(slow_writes.Collect().histogram.sample_sum, 0.03);
}

TEST_F(TransportTest, OutboundLimitClosesIdleConnections) {
  Transport& caller = StartTransport(world_.AddMachine(), {.max_outbound_connections = 1});
  EXPECT_TRUE(CallServer(caller, "", {Lane::kControl}));
  EXPECT_TRUE(CallServer(caller, "", {Lane::kBulk}));
  EXPECT_EQ(caller.GetStats().open_connections, 1);
}

TEST_F(TransportTest, ConnectionsThatExpireTogetherCloseGraduallyUnlessUsedAgain) {
  constexpr std::uint64_t kServerCount = 60;
  std::vector<Peer> servers;
  for (std::uint64_t index = 0; index < kServerCount; ++index) {
    SimulatedMachine& machine = world_.AddMachine();
    servers.push_back({NodeId{100 + index}, machine.address()});
    ASSERT_TRUE(
        StartTransport(machine, {.self = servers.back().id}).Listen(machine.address()).ok());
  }
  Transport& caller = StartTransport(world_.AddMachine(), {.idle_timeout = seconds(55)});
  const auto call_server = [&](const Peer& server) {
    caller.Call(server, MessageType::kPing, MakeBody(""), {}, seconds(1), [](auto) {});
  };
  for (const Peer& server : servers) call_server(server);
  world_.RunFor(seconds(59));
  std::uint64_t open_count = caller.GetStats().open_connections;
  ASSERT_EQ(open_count, kServerCount);
  for (int second = 0; second < 30; ++second) {
    if (second == 3) call_server(servers[kServerCount / 2]);
    world_.RunFor(seconds(1));
    const std::uint64_t previous_count =
        std::exchange(open_count, caller.GetStats().open_connections);
    EXPECT_LE(previous_count, open_count + 5) << second;
  }
  EXPECT_EQ(open_count, 1);
  EXPECT_TRUE(caller.GetHandshakeTime(servers[kServerCount / 2]));
}

TEST_F(TransportTest, BacklogClosesTheConnection) {
  Transport& caller = StartTransport(world_.AddMachine(), {.max_queued_bytes = 1000});
  server_machine_.Pause();
  Status first_status;
  caller.Call(peer_, MessageType::kWrite, MakeBody(std::string(2000, 'x')), {}, seconds(100),
              [&](Result<Incoming> reply) { first_status = reply.error(); });
  world_.RunFor(seconds(1));
  caller.Send(peer_, MessageType::kWrite, MakeBody(""), {});
  world_.RunFor(seconds(1));
  EXPECT_EQ(first_status.code(), StatusCode::kOutcomeUnknown);
  EXPECT_THAT(first_status.message(), HasSubstr("1000 bytes are unread"));
}

}  // namespace
}  // namespace rpstore
