// A node that starts with a damaged `membership` or `init_ballot` file.

#include <gtest/gtest.h>

#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

TEST(DamagedStateFileTest, DamageSetsTheCorruptionMetrics) {
  for (const char* path : {"/data/membership", "/data/init_ballot"}) {
    SimCluster cluster({});
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(10s);
    for (const std::size_t node : {0, 1}) cluster.machine(node).Crash();
    cluster.machine(1).disk().FlipBit(path, 9);
    ASSERT_TRUE(cluster.HealAll().ok());
    const auto get_corruption_time = [&](std::size_t node) {
      Metrics& metrics = cluster.node(node)->context().metrics;
      return metrics.GetGauge("last_corruption_timestamp_seconds", "").Value();
    };
    EXPECT_EQ(ReadCounter(*cluster.node(0), "replica_corruptions_total"), 0) << path;
    EXPECT_EQ(get_corruption_time(0), 0) << path;
    EXPECT_EQ(ReadCounter(*cluster.node(1), "replica_corruptions_total"), 1) << path;
    EXPECT_GT(get_corruption_time(1), 0) << path;
  }
}

}  // namespace
}  // namespace rpstore
