#include <gmock/gmock.h>

#include <thread>

#include "runtime/address.h"
#include "simulated_runtime/recording_endpoint.h"
#include "unit/runtime/runtime_fixture.h"

namespace rpstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_P(RuntimeContractTest, FramesOfEverySizeArriveInOrder) {
  const std::string address = PickFreeAddress();
  RecordingEndpoint server;
  RecordingEndpoint client;
  server.Listen(runtime(), address);
  client.Connect(runtime(), address);
  std::vector<std::string> expected;
  for (const std::size_t size : {0, 1, 1023, 70000, 5, 12 << 20, 3}) {
    const std::vector<Slice> tail = {Slice(std::string(size, 'a')), Slice(std::string(size, 'b'))};
    client.connection->Send("head", tail);
    expected.push_back(fmt::format("head{}{}", tail[0].view(), tail[1].view()));
  }
  ASSERT_TRUE(RunUntil([&] { return server.frames.size() == expected.size(); }));
  EXPECT_TRUE(server.frames == expected);
  EXPECT_EQ(client.connection->GetQueuedBytes(), 0);

  server.Send("last frame");
  server.connection = nullptr;
  ASSERT_TRUE(RunUntil([&] { return client.IsClosed(); }));
  EXPECT_THAT(client.frames, ElementsAre("last frame"));
  EXPECT_EQ(client.close_status->code(), StatusCode::kOutcomeUnknown);
}

class TcpConnectionTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string address = PickFreeAddress();
    server_.Listen(*server_loop_, address);
    client_.Connect(*client_loop_, address);
    client_.Send("first");
    ASSERT_TRUE(RunBothLoopsUntil([&] { return server_.frames.size() == 1; }));
  }

  static void RunBriefly(EventLoop& loop) {
    int poll_count = 0;
    ASSERT_TRUE(RunLoopUntil(loop, [&] { return ++poll_count > 3; }));
  }

  bool RunBothLoopsUntil(absl::FunctionRef<bool()> condition) {
    return RunLoopUntil(*client_loop_, [&] {
      RunBriefly(*server_loop_);
      return condition();
    });
  }

  std::unique_ptr<EventLoop> server_loop_ = EventLoop::Create({}).value();
  std::unique_ptr<EventLoop> client_loop_ = EventLoop::Create({}).value();
  RecordingEndpoint server_;
  RecordingEndpoint client_;
};

TEST_F(TcpConnectionTest, ArrivalTimeIsTheKernelsReceipt) {
  // Linux starts to take timestamps a moment after the first socket has asked for them.
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  const TimePoint send_time = client_loop_->Now();
  client_.Send("second");
  RunBriefly(*client_loop_);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  const TimePoint resume_time = server_loop_->Now();
  ASSERT_TRUE(RunLoopUntil(*server_loop_, [&] { return server_.frames.size() == 2; }));
  EXPECT_GT(server_loop_->network().GetArrivalTime(), send_time - std::chrono::milliseconds(100));
  EXPECT_LT(server_loop_->network().GetArrivalTime(), resume_time);
}

constexpr std::chrono::milliseconds kStall{600};

TimePoint GetEarliestArrivalTime(EventLoop& loop) {
  return loop.network().GetArrivalTime() - loop.network().GetArrivalUncertainty();
}

TEST_F(TcpConnectionTest, LaterFrameDoesNotHideHowLongAStallHasDelayedAnEarlierOne) {
  client_.Send("second");
  RunBriefly(*client_loop_);
  const TimePoint send_time = client_loop_->Now();
  std::this_thread::sleep_for(kStall);
  client_.Send("third");
  RunBriefly(*client_loop_);
  ASSERT_TRUE(RunLoopUntil(*server_loop_, [&] { return server_.frames.size() == 3; }));
  EXPECT_LE(GetEarliestArrivalTime(*server_loop_), send_time);

  const TimePoint drain_time = client_loop_->Now();
  RunBriefly(*server_loop_);
  client_.Send("fourth");
  ASSERT_TRUE(RunBothLoopsUntil([&] { return server_.frames.size() == 4; }));
  EXPECT_GE(GetEarliestArrivalTime(*server_loop_), drain_time - kStall / 2);
}

TEST_F(TcpConnectionTest, FrameOfAConnectionThatIsAcceptedAfterAStallIsNotNew) {
  RecordingEndpoint second_client;
  second_client.Connect(*client_loop_, client_.connection->GetPeerAddress());
  second_client.Send("second");
  ASSERT_TRUE(
      RunLoopUntil(*client_loop_, [&] { return second_client.connection->GetQueuedBytes() == 0; }));
  const TimePoint send_time = client_loop_->Now();
  std::this_thread::sleep_for(kStall);
  second_client.Send("third");
  RunBriefly(*client_loop_);
  ASSERT_TRUE(RunLoopUntil(*server_loop_, [&] { return server_.frames.size() == 3; }));
  EXPECT_LE(GetEarliestArrivalTime(*server_loop_), send_time + kStall / 2);
}

TEST_F(TcpConnectionTest, ClientWithUnsentOutputIsNotReadUntilItCatchesUp) {
  server_.Send(std::string(kMaxFrameBytes, 'r'));
  client_.Send("second");
  RunBriefly(*client_loop_);
  RunBriefly(*server_loop_);
  EXPECT_GT(server_loop_->network().GetUnsentBytes(), kMaxUnsentBytes);
  EXPECT_EQ(server_.frames.size(), 1);
  ASSERT_TRUE(
      RunBothLoopsUntil([&] { return server_.frames.size() == 2 && client_.frames.size() == 1; }));
  EXPECT_EQ(server_loop_->network().GetUnsentBytes(), 0);
}

TEST_F(TcpConnectionTest, NodeWithUnsentOutputIsStillRead) {
  server_.connection->SetTrafficClass(TrafficClass::kControl);
  server_.Send(std::string(kMaxFrameBytes, 'r'));
  client_.Send("second");
  RunBriefly(*client_loop_);
  EXPECT_TRUE(RunLoopUntil(*server_loop_, [&] { return server_.frames.size() == 2; }));
}

TEST_P(RuntimeContractTest, ConnectingAfterStopListeningIsUnavailable) {
  const std::string address = PickFreeAddress();
  RecordingEndpoint endpoint;
  endpoint.Listen(runtime(), address);
  runtime().network().StopListening();
  endpoint.Connect(runtime(), address);
  ASSERT_TRUE(RunUntil([&] { return endpoint.IsClosed(); }));
  EXPECT_EQ(endpoint.close_status->code(), StatusCode::kUnavailable);
  EXPECT_EQ(endpoint.close_status->cause(), std::errc::connection_refused);
  EXPECT_THAT(endpoint.close_status->message(), HasSubstr(address));
}

TEST_P(RuntimeContractTest, DestroyingConnectionInCallbackStopsDelivery) {
  const std::string address = PickFreeAddress();
  std::unique_ptr<Connection> accepted;
  int frame_count = 0;
  const auto on_frame = [&](const Slice&) {
    ++frame_count;
    accepted = nullptr;
  };
  const auto on_accept = [&](std::unique_ptr<Connection> connection) {
    accepted = std::move(connection);
    accepted->Start(on_frame, [](const Status&) { ADD_FAILURE() << "on_close ran"; });
  };
  ASSERT_TRUE(runtime().network().Listen(address, on_accept).ok());
  RecordingEndpoint client;
  client.Connect(runtime(), address);
  client.Send("first");
  client.Send("second");
  ASSERT_TRUE(RunUntil([&] { return client.IsClosed(); }));
  EXPECT_EQ(frame_count, 1);
}

TEST(TcpNetworkTest, PreambleSelectsTheLoopBehindOnePort) {
  const auto loops = EventLoop::CreateGroup({}, 2).value();
  const std::string address = fmt::format("localhost:{}", ParseAddress(PickFreeAddress())->port);
  std::array<RecordingEndpoint, 2> servers;
  servers[0].Listen(*loops[0], address);
  const auto send_greeting = [&](std::unique_ptr<Connection> connection) {
    servers[1].Attach(std::move(connection));
    servers[1].Send("loop 1");
  };
  ASSERT_TRUE(loops[1]->network().Listen(address + "/1", send_greeting).ok());
  const std::jthread second_thread([&] { loops[1]->Run(); });

  std::array<RecordingEndpoint, 2> clients;
  clients[0].Connect(*loops[0], address + "/1");
  clients[1].Connect(*loops[0], address + "/2");
  const bool answered =
      RunLoopUntil(*loops[0], [&] { return !clients[0].frames.empty() && clients[1].IsClosed(); });
  loops[1]->Stop();
  ASSERT_TRUE(answered);
  EXPECT_THAT(clients[0].frames, ElementsAre("loop 1"));
  EXPECT_EQ(clients[1].close_status->code(), StatusCode::kUnavailable);
  EXPECT_EQ(servers[0].connection, nullptr);
}

TEST(TcpNetworkTest, BurstOfConnectionsIsAcceptedInFewIterations) {
  const auto server_loop = EventLoop::Create({}).value();
  const auto client_loop = EventLoop::Create({}).value();
  const std::string address = PickFreeAddress();
  std::size_t accepted_count = 0;
  ASSERT_TRUE(server_loop->network().Listen(address, [&](auto) { ++accepted_count; }).ok());
  std::array<RecordingEndpoint, 100> clients;
  for (RecordingEndpoint& client : clients) client.Connect(*client_loop, address);
  for (const RecordingEndpoint& client : clients) {
    ASSERT_TRUE(
        RunLoopUntil(*client_loop, [&] { return client.connection->GetQueuedBytes() == 0; }));
  }
  int iteration_count = 0;
  const std::function<void()> count_iteration = [&] {
    if (accepted_count == clients.size()) return server_loop->Stop();
    ++iteration_count;
    server_loop->Post(count_iteration);
  };
  count_iteration();
  server_loop->Run();
  EXPECT_LT(iteration_count, 20);
}

TEST(TcpNetworkTest, ListeningOnUsedPortFails) {
  const std::string address = PickFreeAddress();
  const auto loop = EventLoop::Create({}).value();
  RecordingEndpoint server;
  server.Listen(*loop, address);
  const Status status = EventLoop::Create({}).value()->network().Listen(address, nullptr);
  EXPECT_THAT(status.message(), HasSubstr("cannot listen on " + address));
}

TEST(AddressTest, ParsesAndFormatsValidAddresses) {
  for (const char* text : {"depot:7000", "10.0.0.1:1/3", "[::1]:65535"}) {
    EXPECT_EQ(ParseAddress(text).value().ToString(), text);
  }
  EXPECT_TRUE(ParseAddress("[::1]:1")->IsLoopback());
  EXPECT_FALSE(ParseAddress("depot:1")->IsLoopback());
  EXPECT_TRUE(ParseAddress("0.0.0.0:1")->IsWildcard());
  EXPECT_FALSE(ParseAddress("depot:1")->IsWildcard());
}

TEST(AddressTest, RejectsMalformedAddresses) {
  for (const char* text : {"", "7000", ":1", "a:", "a:0", "a:65536", "a:1x", "a:1/", "::1:1"}) {
    EXPECT_FALSE(ParseAddress(text)) << text;
  }
}

}  // namespace
}  // namespace rpstore
