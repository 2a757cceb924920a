// Requests succeed if a link is slow, or if the network drops the packets of open connections.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "rpstore/limits.h"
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

TEST_F(SlowLinkTest, StreamThatNeedsManyTimeoutsSucceeds) {
  ASSERT_TRUE(PutRecords(*client, {"large", 2000, 0, 10'000}).ok());
  SetClientBandwidth(3);
  const auto end = AwaitResult<ScanEnd>(
      cluster.world(), [&](auto done) { client->StartScanStream({}, {}, std::move(done)); });
  EXPECT_KNOWN_BUG("slow-link-streams-fail", end.status.ok()) << end.status.ToString();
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
