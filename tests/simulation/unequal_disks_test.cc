// Placement comes to rest in a cluster whose disks differ in size.
#include <gtest/gtest.h>

#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Shrinks one disk of an idle cluster until it is under pressure, and returns the number of
// replacements of members that start 4 to 6 minutes later.
std::uint64_t CountLateReplacements(std::uint64_t seed) {
  SimCluster cluster({.seed = seed, .node_count = 5, .settings = {{"bucket-capacity", "32KiB"}}});
  SimulatedWorld& world = cluster.world();
  EXPECT_TRUE(cluster.Initialize().ok());
  const RecordShape shape{.record_count = 400, .value_bytes = 10'000};
  EXPECT_TRUE(PutRecords(cluster.AddClient({.timeout = 60s}), shape).ok());
  world.RunFor(2min);
  SimulatedDisk& disk = cluster.machine(4).disk();
  disk.SetCapacity(disk.GetUsedBytes() * 115 / 100);
  world.RunFor(4min);
  const std::uint64_t earlier_count = world.GetProbeCount("lifecycle.replacement_started");
  world.RunFor(2min);
  return world.GetProbeCount("lifecycle.replacement_started") - earlier_count;
}

TEST(UnequalDisksTest, NodeWithASmallDiskStopsLosingAndRegainingReplicas) {
  for (std::uint64_t seed = 100; seed <= 1000; seed += 100) {
    EXPECT_EQ(CountLateReplacements(seed), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace rpstore
