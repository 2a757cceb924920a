#include "runtime/tcp/reply_writer.h"

#include <gmock/gmock.h>

#include "simulated_runtime/recording_endpoint.h"
#include "unit/runtime/runtime_fixture.h"

namespace rpstore {
namespace {

class ReplyWriterTest : public testing::Test {
 protected:
  void ConnectClients(const EventLoopOptions& options, std::size_t client_count) {
    loop = EventLoop::Create(options).value();
    const std::string address = PickFreeAddress();
    const auto on_accept = [this](auto accepted) {
      accepted->SetTrafficClass(TrafficClass::kWrite);
      servers.emplace_back().Attach(std::move(accepted));
    };
    ASSERT_TRUE(loop->network().Listen(address, on_accept).ok());
    while (clients.size() < client_count) clients.emplace_back().Connect(*loop, address);
    ASSERT_TRUE(RunLoopUntil(*loop, [&] { return CountFlushedServers() == client_count; }));
  }

  std::size_t CountFlushedServers() const {
    return std::count_if(servers.begin(), servers.end(), [](const RecordingEndpoint& server) {
      return server.connection->GetQueuedBytes() == 0;
    });
  }

  std::unique_ptr<EventLoop> loop;
  std::deque<RecordingEndpoint> servers;
  std::deque<RecordingEndpoint> clients;
};

TEST_F(ReplyWriterTest, BurstOfRepliesDoesNotDelayAHigherPriority) {
  ASSERT_NO_FATAL_FAILURE(ConnectClients({}, 100));
  servers.back().connection->SetTrafficClass(TrafficClass::kRead);
  for (RecordingEndpoint& server : servers) server.Send("reply");
  loop->Post([this] {
    EXPECT_EQ(servers.back().connection->GetQueuedBytes(), 0);
    EXPECT_LT(CountFlushedServers(), servers.size() / 2);
  });
  for (RecordingEndpoint& client : clients) {
    ASSERT_TRUE(RunLoopUntil(*loop, [&] { return client.frames.size() == 1; }));
  }
}

TEST_F(ReplyWriterTest, FramesAndClosesFollowAnOffloadedSendInOrder) {
  ASSERT_NO_FATAL_FAILURE(
      ConnectClients({.offload_replies = true}, 2 * ReplyWriter::kMinOffloadedStreams));
  for (RecordingEndpoint& server : servers) server.Send("first");
  // This task runs after the flush, and before the completion of the worker thread's job.
  loop->Post([&] {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      EXPECT_GT(servers[index].connection->GetQueuedBytes(), 0);
      servers[index].Send("second");
      if (index % 2 == 0) servers[index].connection = nullptr;
    }
  });
  for (RecordingEndpoint& client : clients) {
    ASSERT_TRUE(RunLoopUntil(*loop, [&] { return client.frames.size() >= 2; }));
  }
  servers.clear();
  for (RecordingEndpoint& client : clients) {
    ASSERT_TRUE(RunLoopUntil(*loop, [&] { return client.IsClosed(); }));
    EXPECT_THAT(client.frames, testing::ElementsAre("first", "second"));
  }
}

}  // namespace
}  // namespace rpstore
