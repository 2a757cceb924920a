#include "runtime/tcp/reply_writer.h"

#include <gmock/gmock.h>

#include "simulated_runtime/recording_endpoint.h"
#include "unit/runtime/runtime_fixture.h"

namespace rpstore {
namespace {

TEST(ReplyWriterTest, FramesAndClosesFollowAnOffloadedSendInOrder) {
  const auto loop = EventLoop::Create({.offload_replies = true}).value();
  const std::string address = PickFreeAddress();
  std::deque<RecordingEndpoint> servers;
  const auto on_accept = [&](auto accepted) { servers.emplace_back().Attach(std::move(accepted)); };
  ASSERT_TRUE(loop->network().Listen(address, on_accept).ok());
  std::deque<RecordingEndpoint> clients(2 * ReplyWriter::kMinOffloadedStreams);
  for (RecordingEndpoint& client : clients) client.Connect(*loop, address);
  ASSERT_TRUE(RunLoopUntil(*loop, [&] {
    return servers.size() == clients.size() &&
           std::all_of(servers.begin(), servers.end(),
                       [](const auto& server) { return server.connection->GetQueuedBytes() == 0; });
  }));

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
