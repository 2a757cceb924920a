// How long clients wait when a leader fails and when it returns. The times are simulated, so they
// measure the protocol's timeouts and round trips, and not the machine that runs the test.
#include <gtest/gtest.h>

#include <deque>

#include "simulation/harness/route_load.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using FaultInjector = absl::FunctionRef<void(SimCluster&, std::size_t node_index)>;

// Returns the longest latency of any insert.
Duration RunFailover(std::uint64_t seed, FaultInjector inject_fault) {
  SimCluster cluster({.seed = seed, .node_count = 6, .settings = {}});
  EXPECT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(seconds(10));
  std::deque<RouteLoad> loads;
  for (const int inserts_per_second : {5, 60, 60, 500}) {
    loads.emplace_back(cluster, inserts_per_second, /*route_count=*/20);
  }
  cluster.world().RunFor(seconds(1) + milliseconds(13 * seed));
  inject_fault(cluster, cluster.FindReplicaNodes("R0/2").at(0));
  cluster.world().RunFor(seconds(2));
  EXPECT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(seconds(2));

  Duration max_latency{};
  for (RouteLoad& load : loads) {
    load.Stop();
    EXPECT_EQ(load.failed_count(), 0);
    max_latency = std::max(max_latency, load.max_latency());
  }
  return max_latency;
}

void ExpectStallsBelow(milliseconds limit, FaultInjector inject_fault) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const auto stall = std::chrono::ceil<milliseconds>(RunFailover(seed, inject_fault));
    testing::Test::RecordProperty(fmt::format("stall_ms_{}", seed), std::to_string(stall.count()));
    EXPECT_LT(stall, limit) << "seed " << seed;
  }
}

TEST(FailoverTest, KilledLeaderCostsNoTimeout) {
  ExpectStallsBelow(milliseconds(100),
                    [](SimCluster& cluster, std::size_t index) { cluster.machine(index).Crash(); });
}

TEST(FailoverTest, StoppedLeaderCostsNoTimeout) {
  ExpectStallsBelow(milliseconds(100), [](SimCluster& cluster, std::size_t index) {
    cluster.node(index)->controller().PrepareShutdown(
        [&machine = cluster.machine(index)] { machine.Crash(); });
  });
}

TEST(FailoverTest, PausedLeaderCostsOneElectionTimeout) {
  ExpectStallsBelow(milliseconds(600),
                    [](SimCluster& cluster, std::size_t index) { cluster.machine(index).Pause(); });
}

TEST(FailoverTest, LeaderWithoutPowerCostsOneElectionTimeout) {
  ExpectStallsBelow(milliseconds(600), [](SimCluster& cluster, std::size_t index) {
    cluster.machine(index).CutPower();
  });
}

TEST(FailoverTest, LeaderThatOnlyClientsReachCostsOneElectionTimeout) {
  ExpectStallsBelow(milliseconds(600), [](SimCluster& cluster, std::size_t index) {
    for (std::size_t peer = 0; peer < cluster.node_count(); ++peer) {
      if (peer == index) continue;
      cluster.world().network().CutLink(cluster.machine(index), cluster.machine(peer));
    }
  });
}

// The rebooted replicas are unverified, so an election needs the vote of the slow disk.
TEST(FailoverTest, SlowVoterDoesNotPreventAnElectionAfterTwoReboots) {
  for (const milliseconds sync_time : {milliseconds(400), milliseconds(1500)}) {
    SimCluster cluster({.settings = {}});
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(seconds(10));
    cluster.machine(0).disk().SetLatency(sync_time, sync_time);
    for (const std::size_t index : {1, 2}) cluster.machine(index).CutPower();
    for (const std::size_t index : {1, 2}) ASSERT_TRUE(cluster.StartNode(index).ok());
    EXPECT_EQ(cluster.AddClient({.timeout = seconds(20)}).Put("key", "value").ToString(), "ok")
        << sync_time.count() << " ms";
  }
}

// The election and the write together need about four of the follower's syncs in sequence.
TEST(FailoverTest, WriteFailsOverInTimeBesideASlowFollower) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(seconds(60));
  SimClient& client = cluster.AddClient();
  cluster.machine(cluster.FindReplicaNodes("key").at(1))
      .disk()
      .SetLatency(milliseconds(1300), milliseconds(1300));
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(client.Put("key", "old").ok());
    cluster.world().RunFor(milliseconds(50));
  }
  cluster.machine(cluster.FindReplicaNodes("key").at(0)).Crash();
  const Status status = client.Put("key", "new");
  ASSERT_EQ(cluster.AddClient({.timeout = seconds(60)}).Put("key", "later").ToString(), "ok");
  ASSERT_TRUE(status.ok() || status.code() == StatusCode::kOutcomeUnknown) << status.ToString();
  EXPECT_KNOWN_BUG("slow-voter-blocks-reboot", status.ok());
}

// Twelve nodes and several hot groups with many buckets each. The failed node is then also a relay
// and a holder of the index page, and the clients' congestion windows fill during the election.
class RelayedFailoverTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(seconds(10));
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      cluster_.machine(index).disk().SetLatency(milliseconds(4), milliseconds(12));
    }
    for (int index = 0; index < 200; ++index) {
      loads_.emplace_back(cluster_, /*inserts_per_second=*/60, /*route_count=*/30);
      cluster_.world().RunFor(milliseconds(7));
    }
    cluster_.world().RunFor(seconds(3));
    ASSERT_GT(cluster_.world().GetProbeCount("client.write_relayed"), 0);
    for (RouteLoad& load : loads_) load.ResetMaxLatency();
  }

  SimulatedMachine& FindLeaderMachine() {
    return cluster_.machine(cluster_.FindReplicaNodes("R0/9").at(0));
  }

  void ExpectStallBelow(milliseconds limit) {
    cluster_.world().RunFor(milliseconds(1500));
    for (RouteLoad& load : loads_) load.SetSuspended(true);
    Duration stall{};
    for (RouteLoad& load : loads_) {
      load.Stop();
      EXPECT_EQ(load.failed_count(), 0) << load.last_error().ToString();
      stall = std::max(stall, load.max_latency());
    }
    fmt::print("longest write {} ms\n", stall / milliseconds(1));
    EXPECT_LT(stall, limit);
  }

  SimCluster cluster_{{.seed = GetParam(),
                       .node_count = 12,
                       .settings = {{"bucket-capacity", "256KiB"}},
                       .configure_node = [](NodeOptions& options) {
                         options.storage = {};
                         options.group_limits = {};
                       }}};
  std::deque<RouteLoad> loads_;
};

TEST_P(RelayedFailoverTest, PausedLeaderDelaysNoWriteTwice) {
  FindLeaderMachine().Pause();
  ExpectStallBelow(milliseconds(600));
  EXPECT_GT(cluster_.world().GetProbeCount("client.deposed_leader_suspected"), 0);
}

TEST_P(RelayedFailoverTest, KilledLeaderCostsNoTimeout) {
  FindLeaderMachine().Crash();
  ExpectStallBelow(milliseconds(250));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RelayedFailoverTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace rpstore
