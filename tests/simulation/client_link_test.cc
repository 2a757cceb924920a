// Requests succeed if a link is slow, or if the network drops the packets of open connections.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "rpstore/limits.h"
#include "simulation/harness/route_load.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class SlowLinkTest : public testing::Test {
 protected:
  static constexpr std::size_t kScanBytes = 1000 * 300;

  void SetUp() override {
    ASSERT_TRUE(cluster.Initialize().ok());
    client = &cluster.AddClient();
    ASSERT_TRUE(PutRecords(*client, {.record_count = 1000, .value_bytes = 300}).ok());
    for (int count = 0; count < 10; ++count) ASSERT_TRUE(client->Scan({.limit = 10}));
  }

  void SetClientBandwidth(double megabits_per_second) {
    client->machine().network_interface().SetBandwidth(megabits_per_second);
  }
  std::uint64_t GetWireBytes() const { return client->core().GetStats().wire_bytes; }

  void ExpectScansToSucceed() {
    for (int count = 0; count < 8; ++count) {
      const Result<ScanResult> result = client->Scan();
      ASSERT_TRUE(result) << result.error().ToString();
    }
  }

  SimCluster cluster{
      {.settings = {{"bucket-capacity", "256MiB"}}, .configure_node = UseDefaultLimits}};
  SimClient* client = nullptr;
};

TEST_F(SlowLinkTest, ScansThatNeedHalfOfTheirTimeoutAreNotDuplicated) {
  SetClientBandwidth(1);
  const std::uint64_t start_bytes = GetWireBytes();
  ExpectScansToSucceed();
  EXPECT_LT(GetWireBytes() - start_bytes, 10 * kScanBytes);
}

TEST_F(SlowLinkTest, ScansSucceedAfterAFastLinkHasBecomeSlow) {
  ExpectScansToSucceed();
  SetClientBandwidth(2);
  ExpectScansToSucceed();
}

TEST_F(SlowLinkTest, LargestValueIsWrittenAndReadWithoutADuplicate) {
  SetClientBandwidth(3);
  const std::string value =
      MakePuts(cluster.world(), {.value_bytes = kMaxValueBytes}).front().value;
  const std::uint64_t start_bytes = GetWireBytes();
  ASSERT_EQ(client->Put("large", value).ToString(), "ok");
  EXPECT_TRUE(client->Get("large") == value);
  EXPECT_LT(GetWireBytes() - start_bytes, 3 * kMaxValueBytes);
}

// The reply keeps arriving, but would take twice the timeout.
TEST_F(SlowLinkTest, ScanLeavesANodeWhoseLinkIsTooSlow) {
  for (const std::size_t node : cluster.FindReplicaNodes("key")) {
    SimulatedNetworkInterface& link = cluster.machine(node).network_interface();
    link.SetBandwidth(0.25);
    for (int count = 0; count < 5; ++count) EXPECT_TRUE(cluster.AddClient().Scan());
    link.SetBandwidth(10'000);
    cluster.world().RunFor(1min);
  }
}

struct SlowStreamCase {
  const char* bucket_capacity;
  std::size_t value_bytes;
  double megabits_per_second;
};

class SlowStreamTest : public testing::TestWithParam<SlowStreamCase> {};

TEST_P(SlowStreamTest, StreamThatNeedsManyTimeoutsSucceeds) {
  const auto [bucket_capacity, value_bytes, megabits_per_second] = GetParam();
  SimCluster cluster({.node_count = 9,
                      .settings = {{"bucket-capacity", bucket_capacity}, {"placement", "scatter"}},
                      .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& writer = cluster.AddClient({.timeout = 1min});
  ASSERT_TRUE(PutRecords(writer, {"key", 12'000'000 / value_bytes, 0, value_bytes}).ok());
  cluster.world().RunFor(1min);
  SimClient& client = cluster.AddClient();
  client.machine().network_interface().SetBandwidth(megabits_per_second);
  for (int count = 0; count < 2; ++count) {
    const auto end = AwaitResult<ScanEnd>(
        cluster.world(), [&](auto done) { client.StartScanStream({}, {}, std::move(done)); });
    EXPECT_EQ(end.status.ToString(), "ok");
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, SlowStreamTest,
                         testing::Values(SlowStreamCase{"256MiB", 10'000, 3},
                                         SlowStreamCase{"256MiB", 10'000, 1},
                                         SlowStreamCase{"256KiB", 2000, 1},
                                         SlowStreamCase{"2MiB", 500'000, 5}));

TEST_F(SlowLinkTest, StreamOfSmallAndLargeValuesSucceeds) {
  for (int index = 10; index < 40; ++index) {
    ASSERT_TRUE(PutRecords(*client, {fmt::format("m{}-", index), 100, 0, 200}).ok());
    ASSERT_TRUE(PutRecords(*client, {fmt::format("m{}.", index), 1, 0, 500'000}).ok());
  }
  cluster.world().RunFor(1min);
  for (const bool reverse : {false, true}) {
    SimClient& reader = cluster.AddClient();
    reader.machine().network_interface().SetBandwidth(3);
    const auto end = AwaitResult<ScanEnd>(cluster.world(), [&](auto done) {
      reader.StartScanStream({.from = "m", .reverse = reverse}, {}, std::move(done));
    });
    EXPECT_EQ(end.status.ToString(), "ok");
  }
}

class ConcurrentStreamsTest : public SlowLinkTest {
 protected:
  // Starts `stream_count` streams at once, and returns the first error.
  Status RunStreams(int stream_count) {
    SetClientBandwidth(2);
    for (int count = 0; count < stream_count; ++count)
      client->StartScanStream({}, {},
                              [this](const ScanEnd& end) { statuses_.push_back(end.status); });
    EXPECT_TRUE(cluster.world().RunUntil(
        [&] { return std::ssize(statuses_) == stream_count || !FindFirstError(statuses_).ok(); },
        10min));
    return FindFirstError(statuses_);
  }

 private:
  std::vector<Status> statuses_;
};

TEST_F(ConcurrentStreamsTest, ThirtySucceedOnASlowLink) {
  EXPECT_EQ(RunStreams(30).ToString(), "ok");
}

TEST_F(ConcurrentStreamsTest, HundredsSucceedOnASlowLink) {
  EXPECT_KNOWN_BUG("concurrent-streams-fail-on-slow-link", RunStreams(300).ok());
}

// The client has streamed all records over a fast link.
class LinkSlowdownTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(PutRecords(cluster_.AddClient({.timeout = 1min}), {"key", 2400, 0, 10'000}).ok());
    cluster_.world().RunFor(1min);
    ASSERT_EQ(RunStream({}).status.ToString(), "ok");
  }

  ScanEnd RunStream(const ScanOptions& options) {
    return AwaitResult<ScanEnd>(cluster_.world(), [&](auto done) {
      client_.StartScanStream(options, {}, std::move(done));
    });
  }

  SimCluster cluster_{{.node_count = 5,
                       .settings = {{"bucket-capacity", "256KiB"}, {"placement", "scatter"}},
                       .configure_node = UseDefaultLimits}};
  SimClient& client_ = cluster_.AddClient();
};

TEST_F(LinkSlowdownTest, StreamSucceeds) {
  client_.machine().network_interface().SetBandwidth(1);
  const Status status = RunStream({}).status;
  ASSERT_TRUE(status.ok() || status.code() == StatusCode::kUnavailable) << status.ToString();
  EXPECT_KNOWN_BUG("slow-link-streams-fail", status.ok()) << status.ToString();
}

TEST_F(LinkSlowdownTest, ResumedStreamSucceedsOnceTheEarlierRepliesHaveArrived) {
  client_.machine().network_interface().SetBandwidth(1);
  ScanEnd end = RunStream({});
  for (int count = 0; count < 100 && !end.status.ok(); ++count) end = RunStream(end.resume.value());
  EXPECT_EQ(end.status.ToString(), "ok");
}

TEST(ForgottenConnectionTest, FirstRequestSucceedsOverNewConnections) {
  SimCluster cluster(
      {.node_count = 12, .settings = {{"placement", "scatter"}, {"bucket-capacity", "4KiB"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(PutRecords(cluster.AddClient(), {.record_count = 500, .value_bytes = 300}).ok());
  cluster.world().RunFor(1min);
  SimClient& client = cluster.AddClient();
  const auto forget_connections = [&] {
    for (int count = 0; count < 20; ++count) ASSERT_TRUE(client.Scan());
    cluster.world().RunFor(1s);
    cluster.world().network().ForgetConnections(client.machine());
  };
  forget_connections();
  EXPECT_EQ(client.Put("key", "value").ToString(), "ok");
  forget_connections();
  EXPECT_TRUE(client.Get("key"));
  forget_connections();
  EXPECT_TRUE(client.Scan());
  forget_connections();
  EXPECT_TRUE(client.Administer("config-get"));
}

TEST(CongestedLinkTest, ClientKeepsItsConnectionsAndSendsFewerMessages) {
  SimCluster cluster(
      {.node_count = 12, .settings = {{"placement", "scatter"}, {"bucket-capacity", "32KiB"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimulatedWorld& world = cluster.world();
  RouteLoad load(cluster, 100, /*route_count=*/100);
  world.RunFor(30s);
  const ClientStats before = load.client().core().GetStats();
  // Most packets get through only when TCP has retransmitted them twice.
  for (int count = 0; count < 12; ++count) {
    world.network().IsolateMachine(load.client().machine(), LinkCutMode::kHold);
    world.RunFor(850ms);
    world.network().HealAllLinks();
    world.RunFor(3ms);
  }
  const ClientStats after = load.client().core().GetStats();
  EXPECT_GT(world.GetProbeCount("client.loss_recorded"), 0);
  EXPECT_EQ(world.GetProbeCount("transport.dropped_connection_replaced"), 0);
  EXPECT_LE(world.GetProbeCount("transport.trial_connection_opened"), 2);
  EXPECT_LT(after.messages - before.messages, (after.operations - before.operations) / 2);

  world.RunFor(5s);
  EXPECT_LT(load.max_latency(), 5010ms);
  for (int route = 0; route < 100; ++route) {
    const TimePoint start_time = world.Now();
    ASSERT_TRUE(load.client().Insert(fmt::format("R{}/9a", route), "value").ok());
    ASSERT_LT(world.Now() - start_time, 100ms);
  }
}

TEST(UnreachableMajorityTest, EveryWriteReturnsWithinItsTimeout) {
  for (const bool is_silent : {false, true}) {
    SimCluster cluster({.node_count = 12,
                        .zone_count = 3,
                        .settings = {{"placement", "scatter"}, {"bucket-capacity", "32KiB"}}});
    ASSERT_TRUE(cluster.Initialize().ok());
    RouteLoad load(cluster, 200, /*route_count=*/100);
    cluster.world().RunFor(15s);
    for (std::size_t index = 0; index < cluster.node_count(); ++index) {
      if (index % 3 == 0) continue;
      is_silent ? cluster.machine(index).CutPower() : cluster.machine(index).Crash();
    }
    RouteLoad new_load(cluster, 200, /*route_count=*/100);
    cluster.world().RunFor(15s);
    for (RouteLoad* each : {&load, &new_load}) {
      each->Stop();
      EXPECT_GT(each->failed_count(), 2000);
      EXPECT_LT(each->max_latency(), 5010ms);
    }
  }
}

TEST(ForgottenConnectionTest, PausedClusterGetsNoNewConnection) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "value").ok());
  for (std::size_t index = 0; index < cluster.node_count(); ++index) cluster.machine(index).Pause();
  EXPECT_FALSE(client.Get("key"));
  EXPECT_EQ(cluster.world().GetProbeCount("transport.dropped_connection_replaced"), 0);
}

}  // namespace
}  // namespace rpstore
