#include "simulated_runtime/world.h"

#include <gmock/gmock.h>

#include "simulated_runtime/recording_endpoint.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;

// Two machines with an established connection.
struct ConnectedWorld {
  explicit ConnectedWorld(std::uint64_t seed = 1) : world(seed) {
    server.Listen(server_machine.StartProcess(), server_machine.address());
    client.Connect(client_machine.StartProcess(), server_machine.address());
    world.RunFor(seconds(1));
  }

  void SendAndRun(std::string_view frame) {
    client.Send(frame);
    world.RunFor(seconds(1));
  }

  SimulatedWorld world;
  SimulatedMachine& server_machine = world.AddMachine();
  SimulatedMachine& client_machine = world.AddMachine();
  RecordingEndpoint server;
  RecordingEndpoint client;
};

class WorldTest : public testing::Test, protected ConnectedWorld {};

std::vector<std::string> RecordFaultyDelivery(std::uint64_t seed) {
  ConnectedWorld run(seed);
  run.world.network().SetConditions(
      {.drop_probability = 0.1, .duplicate_probability = 0.1, .delay_probability = 0.1});
  for (int index = 0; index < 200; ++index) run.client.Send(std::to_string(index));
  run.world.RunFor(seconds(1));
  return run.server.frames;
}

TEST_F(WorldTest, SeedDeterminesTheRun) {
  EXPECT_EQ(RecordFaultyDelivery(5), RecordFaultyDelivery(5));
  EXPECT_NE(RecordFaultyDelivery(5), RecordFaultyDelivery(6));
}

TEST_F(WorldTest, OneWayCutDropsOrHoldsOneDirection) {
  world.network().CutOneWayLink(client_machine, server_machine);
  server.Send("reverse");
  SendAndRun("dropped");
  world.network().CutOneWayLink(client_machine, server_machine, LinkCutMode::kHold);
  SendAndRun("held");
  EXPECT_TRUE(server.frames.empty());
  world.network().HealAllLinks();
  SendAndRun("healed");
  EXPECT_THAT(server.frames, ElementsAre("held", "healed"));
  EXPECT_THAT(client.frames, ElementsAre("reverse"));
}

TEST_F(WorldTest, PausedProcessReceivesAfterResuming) {
  server_machine.Pause();
  SendAndRun("queued");
  EXPECT_TRUE(server.frames.empty());
  server_machine.Resume();
  world.RunFor(milliseconds(1));
  EXPECT_THAT(server.frames, ElementsAre("queued"));
}

TEST_F(WorldTest, PowerLossIsSilentUntilTheMachineReboots) {
  server_machine.CutPower();
  SendAndRun("lost");
  EXPECT_FALSE(client.IsClosed());
  server_machine.StartProcess();
  SendAndRun("reset");
  EXPECT_TRUE(client.IsClosed());
}

TEST_F(WorldTest, CrashAtProbeCancelsLaterEffectsBeforeDestroyingObjects) {
  const auto token = std::make_shared<int>();
  client_machine.Own(std::make_unique<std::shared_ptr<int>>(token));
  world.SetProbeHook([](SimulatedMachine& machine, std::string_view) { machine.Crash(); });
  client_machine.runtime().Post([&] {
    client.Send("before");
    client_machine.runtime().HitProbe("test.step");
    client.Send("after");
    EXPECT_EQ(token.use_count(), 2);
  });
  ASSERT_TRUE(world.RunUntil([&] { return server.IsClosed(); }));
  EXPECT_THAT(server.frames, ElementsAre("before"));
  EXPECT_EQ(world.GetProbeCount("test.step"), 1);
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(WorldTest, StopProcessReachesTheExitHandler) {
  Status exit_status;
  client_machine.SetExitHandler([&](const Status& reason) { exit_status = reason; });
  client_machine.runtime().StopProcess({StatusCode::kIoError, "sync failed"});
  world.RunFor({});
  EXPECT_EQ(exit_status.message(), "sync failed");
}

TEST_F(WorldTest, FrozenClockStopsTimers) {
  bool fired = false;
  const auto timer = client_machine.runtime().Schedule(seconds(1), [&] { fired = true; });
  const WallTime frozen_time = client_machine.GetWallTime();
  client_machine.FreezeClocks();
  client_machine.JumpWallClock(-seconds(5));
  EXPECT_FALSE(world.RunUntil([&] { return fired; }));
  EXPECT_EQ(client_machine.GetWallTime(), frozen_time - seconds(5));
  client_machine.UnfreezeClocks();
  EXPECT_TRUE(world.RunUntil([&] { return fired; }));
}

}  // namespace
}  // namespace rpstore
