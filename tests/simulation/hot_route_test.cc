// One route that takes more packets than its leader can receive, on machines with a finite CPU.
// Goodput must return after each disturbance while the offered load stays the same.
//
// The full size takes minutes and prints a timeline:
//   simulation_test --gtest_also_run_disabled_tests --gtest_filter='*FullSize*'
#include <gtest/gtest.h>

#include <deque>

#include "protocol/frame.h"
#include "simulation/harness/route_load.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr int kInsertsPerSecondPerClient = 5;
constexpr std::size_t kSeedsPerClient = 10;
constexpr std::size_t kZoneCount = 3;

struct FleetSize {
  std::size_t node_count;
  std::size_t client_count;
  int slowdown;  // Relative to the one-core machines of journal/fleet.md.
};

// What the clients saw in some period.
struct Period {
  std::uint64_t acknowledged_count = 0;
  std::uint64_t failed_count = 0;
  Duration max_latency{};
};

class HotRouteTest : public testing::TestWithParam<FleetSize> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(seconds(20));
    cluster_.world().network().SetConditions({.min_latency = microseconds(700),
                                              .max_latency = microseconds(2000),
                                              .extra_connect_delay = milliseconds(30)});
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) ScaleCpuCosts(index, 1);
  }

  void ScaleCpuCosts(std::size_t node_index, int factor) {
    const int slowdown = factor * GetParam().slowdown;
    cluster_.machine(node_index)
        .cpu()
        .SetCosts({.per_packet = slowdown * microseconds(100),
                   .per_frame = slowdown * microseconds(5),
                   .per_byte = slowdown * Duration(25),
                   .per_connection = slowdown * microseconds(200),
                   .per_log_sync = microseconds(400)});
  }

  // Starts `count` clients with empty images, evenly over `period`.
  void StartClients(std::size_t count, Duration period) {
    for (std::size_t index = 0; index < count; ++index) {
      ClientOptions options;
      while (options.seeds.size() < kSeedsPerClient) {
        options.seeds.push_back(
            cluster_.machine(cluster_.world().random()() % cluster_.node_count()).address());
      }
      loads_.emplace_back(cluster_, kInsertsPerSecondPerClient, /*route_count=*/1, options);
      cluster_.world().RunFor(period / count);
    }
  }

  // Raises the load slowly enough for the relays to keep up.
  void StartSteadyLoad(std::size_t client_count) {
    StartClients(client_count, seconds(3));
    ASSERT_EQ(RunSeconds(1).failed_count, 0);
  }

  Period RunOneSecond() {
    cluster_.world().RunFor(seconds(1));
    Period total;
    for (RouteLoad& load : loads_) {
      total.acknowledged_count += load.acknowledged_count();
      total.failed_count += load.failed_count();
      total.max_latency = std::max(total.max_latency, load.max_latency());
      load.ResetMaxLatency();
    }
    const Period previous = std::exchange(total_, total);
    return {total.acknowledged_count - previous.acknowledged_count,
            total.failed_count - previous.failed_count, total.max_latency};
  }

  Period RunSeconds(int count) {
    Period period;
    for (int index = 0; index < count; ++index) {
      const std::uint64_t frame_count = cluster_.world().network().sent_frame_count();
      const Period second = RunOneSecond();
      fmt::print("acknowledged {:6} failed {:6} longest {:4} ms, frames {:6}, backlogs:{}\n",
                 second.acknowledged_count, second.failed_count,
                 second.max_latency / milliseconds(1),
                 cluster_.world().network().sent_frame_count() - frame_count, FormatBacklogs());
      period.acknowledged_count += second.acknowledged_count;
      period.failed_count += second.failed_count;
      period.max_latency = std::max(period.max_latency, second.max_latency);
    }
    return period;
  }

  std::string FormatBacklogs() {
    const std::vector<std::size_t> replicas = FindReplicas();
    std::string text;
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      const Duration backlog = cluster_.machine(index).cpu().backlog();
      if (backlog < milliseconds(50)) continue;
      const auto replica = std::find(replicas.begin(), replicas.end(), index);
      const char* role = replica == replicas.begin() ? "leader" : "follower";
      text += fmt::format(" {} {}: {} ms", replica == replicas.end() ? "node" : role, index,
                          backlog / milliseconds(1));
    }
    return text;
  }

  // No insert fails, and the second after `recovery_seconds` is normal.
  void ExpectRecovery(int recovery_seconds) {
    EXPECT_EQ(RunSeconds(recovery_seconds).failed_count, 0);
    const Period last = RunSeconds(1);
    EXPECT_EQ(last.failed_count, 0);
    EXPECT_GT(last.acknowledged_count, loads_.size() * kInsertsPerSecondPerClient * 9 / 10);
    EXPECT_LT(last.max_latency, milliseconds(250));
  }

  // The leader comes first.
  std::vector<std::size_t> FindReplicas() const { return cluster_.FindReplicaNodes("R0/9"); }

  void CutZonePower(std::size_t zone) {
    for (std::size_t index = zone; index < cluster_.node_count(); index += kZoneCount) {
      cluster_.machine(index).CutPower();
    }
  }

  SimCluster cluster_{{.node_count = GetParam().node_count,
                       .zone_count = kZoneCount,
                       .settings = {},
                       .configure_node = [](NodeOptions& options) {
                         options.storage = {};
                         options.group_limits = {};
                       }}};
  std::deque<RouteLoad> loads_;
  Period total_;
};

TEST_P(HotRouteTest, AllClientsStartAtOnce) {
  StartClients(GetParam().client_count, milliseconds(200));
  ExpectRecovery(3);
  EXPECT_GT(cluster_.world().GetProbeCount("relay.write_redirected"), 0);
}

TEST_P(HotRouteTest, NewClientsDoubleTheLoad) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count / 2));
  StartClients(GetParam().client_count / 2, milliseconds(200));
  ExpectRecovery(3);
}

TEST_P(HotRouteTest, LeaderIsKilled) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count));
  cluster_.machine(FindReplicas().at(0)).Crash();
  ExpectRecovery(3);
}

TEST_P(HotRouteTest, LeaderIsPaused) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count));
  cluster_.machine(FindReplicas().at(0)).Pause();
  ExpectRecovery(3);
}

TEST_P(HotRouteTest, SlowedLeaderHandsItsGroupToAFollower) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count / 2));
  ASSERT_EQ(RunSeconds(10).failed_count, 0);  // The leader learns what load it sustains.
  const std::size_t leader = FindReplicas().at(0);
  ScaleCpuCosts(leader, 5);
  ExpectRecovery(4);
  EXPECT_NE(FindReplicas().at(0), leader);
}

TEST_P(HotRouteTest, TailLeavesAGroupWithTwoSlowedFollowers) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count / 4));
  const std::vector<std::size_t> replicas = FindReplicas();
  for (const std::size_t index : {replicas.at(1), replicas.at(2)}) ScaleCpuCosts(index, 40);
  RunSeconds(7);
  EXPECT_KNOWN_BUG("slow-replicas-saturate-group", RunSeconds(1).failed_count == 0);
}

TEST_P(HotRouteTest, AllClientsStartAtOnceOnASlowLeader) {
  ScaleCpuCosts(FindReplicas().at(0), 10);
  StartClients(GetParam().client_count / 2, milliseconds(200));
  EXPECT_INTERMITTENT_KNOWN_BUG("hot-route-spreads-late", RunSeconds(7).failed_count == 0);
}

TEST_P(HotRouteTest, SaturatedReplicasGetFewLookUpsAndRecoverWithTheirMachines) {
  constexpr int kSlowSeconds = 3;
  constexpr int kMaxLookUpsPerSecond = 100;
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count / 2));
  const std::vector<std::size_t> replicas = FindReplicas();
  int lookup_count = 0;
  cluster_.world().network().SetFrameFilter(
      [&](const SimulatedMachine& from, const SimulatedMachine& to, const Slice& frame) {
        if (to.index() == replicas.at(1) && from.index() < cluster_.node_count() &&
            DecodeFrame(frame)->header.type == MessageType::kLocate) {
          ++lookup_count;
        }
        return FrameFault{};
      });
  for (const std::size_t index : replicas) ScaleCpuCosts(index, 12);
  RunSeconds(kSlowSeconds);
  cluster_.world().network().SetFrameFilter(nullptr);
  EXPECT_GT(lookup_count, 0);
  EXPECT_LT(lookup_count, kSlowSeconds * kMaxLookUpsPerSecond);
  for (const std::size_t index : replicas) ScaleCpuCosts(index, 1);
  const TimePoint idle_time = cluster_.world().Now() + seconds(2);  // The leader has no backlog.
  RunSeconds(3);  // Inserts of the slow period may still time out.
  ExpectRecovery(1);
  const auto has_late_failure = [idle_time](const RouteLoad& load) {
    return load.last_failed_start_time() >= idle_time;
  };
  EXPECT_INTERMITTENT_KNOWN_BUG("backlogged-client-refuses-after-recovery",
                                std::ranges::none_of(loads_, has_late_failure));
}

TEST_P(HotRouteTest, ZoneOfTheLeaderLosesPower) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count));
  CutZonePower(FindReplicas().at(0) % kZoneCount);
  ExpectRecovery(3);
}

TEST_P(HotRouteTest, ZoneOfAFollowerLosesPower) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count));
  CutZonePower(FindReplicas().at(1) % kZoneCount);
  ExpectRecovery(3);
  EXPECT_GT(cluster_.world().GetProbeCount("relay.ping_failed"), 0);
}

TEST_P(HotRouteTest, ClientsThatKnowTheLeaderStartAtOnce) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count));
  // At a low rate the leader tells each client to stop using its relay.
  for (RouteLoad& load : loads_) load.SetSuspended(true);
  constexpr std::size_t kActiveCount = 50;
  for (std::size_t index = 0; index < 2 * loads_.size(); ++index) {
    loads_[index % loads_.size()].SetSuspended(true);
    loads_[(index + kActiveCount) % loads_.size()].SetSuspended(false);
    cluster_.world().RunFor(milliseconds(5));
  }
  // If a range has moved meanwhile, its new owner has renewed some relays for another 10 s.
  std::uint64_t relayed_count = 0;
  const auto count_relayed = [&] { return cluster_.world().GetProbeCount("client.write_relayed"); };
  for (int second = 0; second < 3 && count_relayed() != relayed_count; ++second) {
    relayed_count = count_relayed();
    ASSERT_EQ(RunSeconds(1).failed_count, 0);
  }
  ASSERT_EQ(count_relayed(), relayed_count);
  for (RouteLoad& load : loads_) load.SetSuspended(false);
  ExpectRecovery(3);
  ExpectRecovery(3);
}

TEST_P(HotRouteTest, QuorumReturnsAfterTheTimeout) {
  ASSERT_NO_FATAL_FAILURE(StartSteadyLoad(GetParam().client_count));
  const std::vector<std::size_t> replicas = FindReplicas();
  cluster_.machine(replicas.at(0)).Crash();
  cluster_.machine(replicas.at(1)).Pause();
  EXPECT_GT(RunSeconds(6).failed_count, 0);
  ASSERT_TRUE(cluster_.HealAll().ok());
  const TimePoint heal_time = cluster_.world().Now();
  RunSeconds(5);  // The timeout of the inserts that started during the outage.
  EXPECT_EQ(std::ranges::count_if(
                loads_,
                [&](const RouteLoad& load) { return load.last_failed_start_time() >= heal_time; }),
            0);
  ExpectRecovery(3);
}

INSTANTIATE_TEST_SUITE_P(ScaledDown, HotRouteTest, testing::Values(FleetSize{48, 2000, 2}));
INSTANTIATE_TEST_SUITE_P(DISABLED_FullSize, HotRouteTest, testing::Values(FleetSize{60, 5000, 1}));

}  // namespace
}  // namespace rpstore
