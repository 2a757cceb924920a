// One wrong wall clock, a client's or a node's, affects no write.
#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "simulation/harness/route_load.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class ClientClockTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.Initialize().ok());
    RouteLoad load(cluster, /*inserts_per_second=*/1, /*route_count=*/1);
    cluster.world().RunFor(4min);  // The deduplication floor starts to follow the clock.
    load.Stop();
    nodes = cluster.FindReplicaNodes("key");
  }

  SimClient& AddClientOfFollower(Duration clock_error) {
    SimClient& client = cluster.AddClient({.seeds = {cluster.machine(nodes.at(1)).address()}});
    client.machine().JumpWallClock(clock_error);
    return client;
  }

  // Only a client whose first attempt goes to the paused leader is affected, so several start.
  void ExpectFirstWritesToFailOver(Duration clock_error) {
    cluster.machine(nodes.at(0)).Pause();
    std::vector<Status> statuses;
    for (int count = 0; count < 10; ++count) {
      AddClientOfFollower(clock_error)
          .StartWrite({{Mutation::Kind::kPut, "key", "value"}},
                      [&](const std::vector<Status>& result) { statuses.push_back(result.at(0)); });
    }
    ASSERT_TRUE(cluster.world().RunUntil([&] { return statuses.size() == 10; }));
    EXPECT_EQ(FindFirstError(statuses).ToString(), "ok");
  }

  SimCluster cluster{{.settings = {}}};
  std::vector<std::size_t> nodes;  // The leader first.
};

TEST_F(ClientClockTest, FirstWriteOfAClientWithASlowClockFailsOver) {
  ExpectFirstWritesToFailOver(-5min);
}

TEST_F(ClientClockTest, SeedWithASlowClockMisleadsNoClient) {
  cluster.machine(nodes.at(1)).JumpWallClock(-5min);
  ExpectFirstWritesToFailOver({});
}

TEST_F(ClientClockTest, WriteFailsOverAfterTheClockOfItsClientWasSetBack) {
  SimClient& client = AddClientOfFollower({});
  ASSERT_TRUE(client.Put("key", "value").ok());
  client.machine().JumpWallClock(-5min);
  cluster.machine(nodes.at(0)).Pause();
  EXPECT_EQ(client.Put("key", "value").ToString(), "ok");
}

// Enough results with such times would make the floor follow them, and refuse the right clocks.
TEST_F(ClientClockTest, ClientWithAFastClockSendsTheTimeOfTheCluster) {
  std::chrono::microseconds newest_time{};
  cluster.world().network().SetFrameFilter([&](const auto&, const auto&, const Slice& bytes) {
    const Frame frame = DecodeFrame(bytes).value();
    wire::WriteRequest request;
    if (frame.header.kind == FrameKind::kRequest && frame.header.type == MessageType::kWrite &&
        Incoming{.body = frame.body}.ParseBody(request)) {
      newest_time = std::max(newest_time, std::chrono::microseconds(request.first_send_time_us()));
    }
    return FrameFault{};
  });
  const Status status = AddClientOfFollower(24h).Put("key", "value");
  cluster.world().network().SetFrameFilter(nullptr);
  ASSERT_TRUE(status.ok());
  EXPECT_LT(std::chrono::abs(newest_time - cluster.machine(0).GetWallTime().time_since_epoch()),
            5s);
}

}  // namespace
}  // namespace rpstore
