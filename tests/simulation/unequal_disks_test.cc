// Placement comes to rest in a cluster whose disks differ in size, or are all under pressure.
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

TEST(EqualDisksTest, NothingMovesWhileEveryDiskIsUnderPressure) {
  SimCluster cluster({.node_count = 8, .settings = {{"bucket-capacity", "32KiB"}}});
  SimulatedWorld& world = cluster.world();
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 60s});
  ASSERT_TRUE(PutRecords(client, {.record_count = 200, .value_bytes = 10'000}).ok());
  world.RunFor(2min);
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    SimulatedMachine& machine = cluster.machine(index);
    machine.disk().SetCapacity(20'000'000);  // Under pressure from 75%, and full from 80%.
    const std::uint64_t other_bytes = 15'300'000 - machine.disk().GetUsedBytes();
    const auto file =
        machine.runtime().file_system().OpenFile("/other", OpenMode::kCreateOrTruncate);
    ASSERT_TRUE(file.value()->Write(other_bytes, "x").ok());
  }
  world.RunFor(10s);  // A node accepts replicas until its next measurement of its disk.
  const std::uint64_t replacement_count = world.GetProbeCount("lifecycle.replacement_started");
  const std::uint64_t transfer_count = world.GetProbeCount("lifecycle.leader_transfer");
  ASSERT_TRUE(
      PutRecords(client, {.key_prefix = "new", .record_count = 200, .value_bytes = 1000}).ok());
  world.RunFor(3min);
  for (const Node* node : cluster.ListRunningNodes()) {
    EXPECT_EQ(node->context().buckets.GetDiskPressure(), DiskPressure::kHigh);
  }
  EXPECT_EQ(world.GetProbeCount("lifecycle.replacement_started"), replacement_count);
  EXPECT_EQ(world.GetProbeCount("lifecycle.leader_transfer"), transfer_count);
}

}  // namespace
}  // namespace rpstore
