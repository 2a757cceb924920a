// Ranges and leaderships move only if that shortens the wait of requests.
#include <gmock/gmock.h>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class SteadyPlacementTest : public testing::Test {
 protected:
  static constexpr int kScanCount = 3300;

  explicit SteadyPlacementTest(std::uint64_t seed = 1)
      : cluster_({.seed = seed, .node_count = 6}) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(10s);
  }

  std::uint64_t GetProbeCount(const char* name) { return cluster_.world().GetProbeCount(name); }

  // Stores 20 routes in one group, and then starts a scan every 3 ms, unless `max_pending_count`
  // are pending.
  void ScanRoutes(Duration cost_per_frame, int max_pending_count) {
    RouteLoad load(cluster_, 30, 20);
    cluster_.world().RunFor(30s);
    load.Stop();
    ASSERT_EQ(GetProbeCount("handoff.commit_proposed"), 0);
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      cluster_.machine(index).cpu().SetCosts({.per_frame = cost_per_frame});
    }
    for (int index = 0; index < kScanCount; ++index) {
      ASSERT_TRUE(
          cluster_.world().RunUntil([&] { return pending_scan_count_ < max_pending_count; }, 10s));
      ++pending_scan_count_;
      ScanOptions options = ScanOptions::ForPrefix(fmt::format("R{}/", index % 20));
      options.limit = 1;
      load.client().core().Scan(options, [this](const Result<ScanResult>& result) {
        --pending_scan_count_;
        if (!result) ++failed_scan_count_;
      });
      cluster_.world().RunFor(3ms);
    }
    cluster_.world().RunFor(6s);
    ASSERT_EQ(pending_scan_count_, 0);
  }

  std::uint32_t GetLeaderCount(std::size_t index) {
    return cluster_.node(index)->context().membership.self().load.leader_count;
  }

  int pending_scan_count_ = 0;
  int failed_scan_count_ = 0;
  SimCluster cluster_;
};

TEST_F(SteadyPlacementTest, ReadsThatOneGroupSustainsMoveNothing) {
  ScanRoutes(/*cost_per_frame=*/200us, /*max_pending_count=*/kScanCount);
  EXPECT_EQ(failed_scan_count_, 0);
  EXPECT_EQ(GetProbeCount("handoff.commit_proposed"), 0);
}

TEST_F(SteadyPlacementTest, ReadsThatSaturateAGroupSpreadItsBuckets) {
  ScanRoutes(/*cost_per_frame=*/1ms, /*max_pending_count=*/8);
  EXPECT_EQ(failed_scan_count_, 0);
  EXPECT_GT(GetProbeCount("placement.moved.relieve"), 2);
}

// The parameter is the seed.
class OpenLoopOverloadTest : public SteadyPlacementTest,
                             public testing::WithParamInterface<std::uint64_t> {
 protected:
  OpenLoopOverloadTest() : SteadyPlacementTest(GetParam()) {}
};

TEST_P(OpenLoopOverloadTest, ReadsThatSaturateAGroupSucceedOnceItsBucketsHaveMoved) {
  ScanRoutes(/*cost_per_frame=*/1ms, /*max_pending_count=*/kScanCount);
  EXPECT_GT(GetProbeCount("placement.moved.relieve"), 2);
  EXPECT_EQ(failed_scan_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OpenLoopOverloadTest, testing::Values(1, 9, 11, 35, 37, 51));

TEST_F(SteadyPlacementTest, LeaderThatStalledGetsNoLeadershipBackForTwoMinutes) {
  const RouteLoad load(cluster_, 100, 100);
  cluster_.world().RunFor(10s);
  const std::size_t index = cluster_.FindReplicaNodes("R0/9").at(0);
  cluster_.machine(index).Pause();
  cluster_.world().RunFor(1s);
  cluster_.machine(index).Resume();
  cluster_.world().RunFor(115s);
  EXPECT_EQ(GetLeaderCount(index), 0);
  cluster_.world().RunFor(150s);
  EXPECT_GE(GetLeaderCount(index), 1);
  EXPECT_EQ(load.failed_count(), 0);
}

}  // namespace
}  // namespace rpstore
