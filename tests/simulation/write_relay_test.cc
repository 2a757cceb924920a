// The relays of a hot group, with faults of a relay and of the leader.
#include <gtest/gtest.h>

#include <deque>

#include "placement/topology.h"
#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using std::chrono::seconds;

class WriteRelayTest : public testing::Test {
 protected:
  void StartLoad(SimClusterOptions options, int inserts_per_second_per_client) {
    cluster_ = std::make_unique<SimCluster>(std::move(options));
    ASSERT_TRUE(cluster_->Initialize().ok());
    cluster_->world().RunFor(seconds(10));
    cluster_->world().SetProbeHook([this](SimulatedMachine& machine, std::string_view name) {
      if (name == "relay.batch_sent") last_relay_ = &machine;
    });
    for (int index = 0; index < kClientCount; ++index) {
      loads_.emplace_back(*cluster_, inserts_per_second_per_client, /*route_count=*/1);
      cluster_->world().RunFor(std::chrono::microseconds(97));
    }
    cluster_->world().RunFor(seconds(1));
  }

  void StartHotLoad() {
    StartLoad({.node_count = 9, .settings = {}}, kHotRate);
    ASSERT_NE(last_relay_, nullptr);
  }

  // Scatters 500 routes over more than 64 groups.
  void FillLargeCluster() {
    cluster_ = std::make_unique<SimCluster>(
        SimClusterOptions{.node_count = kLargeNodeCount,
                          .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}});
    ASSERT_TRUE(cluster_->Initialize().ok());
    cluster_->world().RunFor(seconds(10));
    loads_.emplace_back(*cluster_, 300, /*route_count=*/500);
    cluster_->world().RunFor(seconds(20));
  }

  void ExpectEveryInsertStored() {
    cluster_->world().RunFor(seconds(1));
    std::uint64_t acknowledged_count = 0;
    for (RouteLoad& load : loads_) {
      load.Stop();
      EXPECT_EQ(load.failed_count(), 0) << load.last_error().ToString();
      EXPECT_LT(load.max_latency(), seconds(1));
      acknowledged_count += load.acknowledged_count();
    }
    ASSERT_TRUE(cluster_->HealAll().ok());
    const auto result = cluster_->AddClient().Scan();
    ASSERT_TRUE(result);
    EXPECT_EQ(result->records.size(), acknowledged_count);
    EXPECT_TRUE(cluster_->CheckHistory().ok());
  }

  SimulatedMachine& FindLeaderMachine() const {
    return cluster_->machine(cluster_->FindReplicaNodes("R0/9").at(0));
  }

  std::uint64_t CountProbes(std::string_view name) const {
    return cluster_->world().GetProbeCount(name);
  }

  static constexpr std::size_t kLargeNodeCount = 36;
  static constexpr int kClientCount = 40;
  static constexpr int kHotRate = 250;
  std::unique_ptr<SimCluster> cluster_;
  std::deque<RouteLoad> loads_;
  SimulatedMachine* last_relay_ = nullptr;
};

TEST_F(WriteRelayTest, LightLoadIsNotRelayed) {
  StartLoad({.node_count = 9, .settings = {}}, /*inserts_per_second_per_client=*/10);
  ExpectEveryInsertStored();
  EXPECT_EQ(last_relay_, nullptr);
}

TEST_F(WriteRelayTest, SuddenLoadOnAllGroupsIsNotRelayed) {
  constexpr int kRouteCount = 200;
  cluster_ = std::make_unique<SimCluster>(SimClusterOptions{.node_count = 3, .settings = {}});
  ASSERT_TRUE(cluster_->Initialize().ok());
  cluster_->world().RunFor(seconds(10));
  loads_.emplace_back(*cluster_, 1000, kRouteCount);
  cluster_->world().RunFor(seconds(15));  // Placement spreads the routes.
  for (int index = 0; index < kClientCount; ++index) {
    loads_.emplace_back(*cluster_, 1000, kRouteCount);
    cluster_->world().RunFor(std::chrono::microseconds(997));  // Keeps the keys distinct.
  }
  ExpectEveryInsertStored();
  EXPECT_EQ(CountProbes("relay.batch_sent"), 0);
}

TEST_F(WriteRelayTest, OnlyAClientsFirstWritesToALargeClusterAreRelayed) {
  ASSERT_NO_FATAL_FAILURE(FillLargeCluster());
  loads_.emplace_back(*cluster_, 300, /*route_count=*/500);  // A new client fetches all routes.
  cluster_->world().RunFor(seconds(3));
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("client.first_contact_relayed"), 0);
  EXPECT_LE(CountProbes("client.write_relayed"), 2 * kLargeNodeCount * loads_.size());
  EXPECT_EQ(CountProbes("client.connection_postponed"), 0);
}

TEST_F(WriteRelayTest, TlsClientRelaysWritesUntilItHasConnectedToEachLeader) {
  ASSERT_NO_FATAL_FAILURE(FillLargeCluster());
  cluster_->world().network().SetConditions(
      {.extra_connect_delay = std::chrono::milliseconds(50), .uses_tls = true});
  loads_.emplace_back(*cluster_, 300, /*route_count=*/500);
  cluster_->world().RunFor(seconds(8));
  const std::uint64_t postponed_count = CountProbes("client.connection_postponed");
  EXPECT_GT(postponed_count, 0);
  // A group whose last reply kept the relay still uses it for its next write within 10 s.
  const std::uint64_t early_relayed_count = CountProbes("client.write_relayed");
  cluster_->world().RunFor(seconds(10));
  const std::uint64_t relayed_count = CountProbes("client.write_relayed");
  EXPECT_LE(relayed_count - early_relayed_count, 5);  // Of 6,000 writes.
  ExpectEveryInsertStored();
  EXPECT_EQ(CountProbes("client.write_relayed"), relayed_count);
  EXPECT_EQ(CountProbes("client.connection_postponed"), postponed_count);
}

TEST_F(WriteRelayTest, TlsClientKeepsItsRelaysWhileItsHandshakesWaitForTheCpu) {
  ASSERT_NO_FATAL_FAILURE(FillLargeCluster());
  SimulatedNetwork& network = cluster_->world().network();
  network.SetConditions({.uses_tls = true, .has_handshake_backlog = true});
  const ClientCore& client =
      loads_.emplace_back(*cluster_, 300, /*route_count=*/500).client().core();
  cluster_->world().RunFor(seconds(3));
  const std::uint64_t connection_count = client.GetStats().connections;
  network.SetConditions({.uses_tls = true});
  cluster_->world().RunFor(seconds(3));
  EXPECT_LT(connection_count, client.GetStats().connections / 2);
  ExpectEveryInsertStored();
}

TEST_F(WriteRelayTest, OnlySlowLookupsMakeANodeSkipPolls) {
  ASSERT_NO_FATAL_FAILURE(FillLargeCluster());
  for (int index = 0; index < 10; ++index) loads_.emplace_back(*cluster_, 100, /*route_count=*/500);
  cluster_->world().RunFor(seconds(3));
  cluster_->machine(0).Pause();
  cluster_->world().RunFor(seconds(2));
  cluster_->machine(0).Resume();
  EXPECT_GT(CountProbes("client.leader_polled"), 0);
  EXPECT_EQ(CountProbes("lookup.poll_skipped"), 0);

  constexpr Duration kLatency = std::chrono::milliseconds(70);
  cluster_->world().network().SetConditions({.min_latency = kLatency, .max_latency = kLatency});
  cluster_->world().RunFor(seconds(2));
  cluster_->machine(1).Pause();
  cluster_->world().RunFor(seconds(6));
  EXPECT_GT(CountProbes("lookup.poll_skipped"), 0);
  for (RouteLoad& load : loads_) {
    load.Stop();
    EXPECT_EQ(load.failed_count(), 0) << load.last_error().ToString();
  }
}

TEST_F(WriteRelayTest, RelayingEndsWithTheLoad) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  ExpectEveryInsertStored();
  cluster_->world().RunFor(seconds(5));
  SimClient& client = loads_.front().client();
  ASSERT_TRUE(client.Insert("R0/9a", "value").ok());
  const std::uint64_t batch_count = CountProbes("relay.batch_sent");
  ASSERT_TRUE(client.Insert("R0/9b", "value").ok());
  EXPECT_EQ(CountProbes("relay.batch_sent"), batch_count);
}

TEST_F(WriteRelayTest, RelaysObserveTheBatchInterval) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("relay.batch_delayed"), 0);
}

TEST_F(WriteRelayTest, KilledRelayFailsNoInsert) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  last_relay_->Crash();
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("client.write_retried"), 0);
  EXPECT_GT(CountProbes("client.lost_relay_replaced"), 0);
}

TEST_F(WriteRelayTest, PausedRelayFailsNoInsert) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  last_relay_->Pause();
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("client.resent_to_new_leader"), 0);
}

TEST_F(WriteRelayTest, RelayCutOffFromTheLeaderFailsNoInsert) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  cluster_->world().network().CutOneWayLink(FindLeaderMachine(), *last_relay_);
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("relay.cut_off"), 0);
}

// The leader's pings succeed, so it keeps assigning this relay.
TEST_F(WriteRelayTest, RelayCutOffFromItsClientsFailsNoInsert) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  for (RouteLoad& load : loads_) {
    cluster_->world().network().CutLink(load.client().machine(), *last_relay_);
  }
  cluster_->world().RunFor(seconds(2));
  for (RouteLoad& load : loads_) {
    EXPECT_LT(load.max_latency(), seconds(1));
    load.ResetMaxLatency();
  }
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("client.resent_to_new_leader"), 0);
  for (const RouteLoad& load : loads_)
    EXPECT_LT(load.max_latency(), std::chrono::milliseconds(100));
}

TEST_F(WriteRelayTest, RelayWhoseConnectionsToTheLeaderAreResetFailsNoInsert) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  cluster_->world().network().SetFrameFilter(
      [relay = last_relay_, leader = &FindLeaderMachine()](auto& from, auto& to, const Slice&) {
        return FrameFault{.reset_connection = &from == relay && &to == leader};
      });
  cluster_->world().RunFor(seconds(1));
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("client.failing_relay_replaced"), 0);
}

TEST_F(WriteRelayTest, KilledLeaderFailsNoInsert) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  // The leader crashes with a batch in flight.
  const std::uint64_t batch_count = CountProbes("relay.batch_sent");
  ASSERT_TRUE(
      cluster_->world().RunUntil([&] { return CountProbes("relay.batch_sent") > batch_count; }));
  FindLeaderMachine().Crash();
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("relay.outcome_unknown"), 0);
}

TEST_F(WriteRelayTest, PausedLeaderFailsNoInsert) {
  ASSERT_NO_FATAL_FAILURE(StartHotLoad());
  FindLeaderMachine().Pause();
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("relay.new_leader_found"), 0);
}

TEST_F(WriteRelayTest, RelayedInsertsFollowAMovedTail) {
  StartLoad({.node_count = 9, .settings = {{"bucket-capacity", "1MiB"}, {"placement", "scatter"}}},
            kHotRate);
  // A former leader that follows the new owner names its leader instead of declining.
  ASSERT_TRUE(
      cluster_->world().RunUntil([this] { return cluster_->FindLeader("R0/9") != nullptr; }));
  const NodeId leader = cluster_->FindLeader("R0/9")->replica().GetRoute().leader;
  GroupRoute target;
  for (const auto& [group, route] : cluster_->node(0)->context().membership.groups()) {
    if (placement::FindMember(route.members, leader) == nullptr) target = route;
  }
  ASSERT_EQ(cluster_->MoveBucket("R0/9", target).ToString(), "ok");
  EXPECT_TRUE(cluster_->world().RunUntil(
      [this] { return CountProbes("relay.write_refused_by_member") > 0; }, seconds(15)));
  ExpectEveryInsertStored();
  EXPECT_GT(CountProbes("relay.moved_key_refused"), 0);
}

}  // namespace
}  // namespace rpstore
