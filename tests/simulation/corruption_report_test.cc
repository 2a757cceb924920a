#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// The parameter tells whether the scans have a query, with which the node meets the damage first.
class CorruptionReportTest : public testing::TestWithParam<bool> {};

TEST_P(CorruptionReportTest, DamageThatOnlyAClientSeesIsRepaired) {
  constexpr std::size_t kRecordCount = 20'000;
  SimCluster cluster({.settings = {}, .configure_node = [](NodeOptions& options) {
                        UseDefaultLimits(options);
                        options.storage.scrub_bytes_per_second = 0;
                      }});
  SimulatedWorld& world = cluster.world();
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  std::vector<Mutation> mutations;
  mutations.reserve(kRecordCount);
  for (std::size_t index = 0; index < kRecordCount; ++index) {
    mutations.push_back({Mutation::Kind::kPut, fmt::format("key{:05}", index),
                         fmt::format("{:032x}", world.random()())});
  }
  for (const Status& status : client.Write(std::move(mutations))) ASSERT_TRUE(status.ok());
  world.RunFor(70s);  // A checkpoint moves the records into segment files.

  const std::size_t leader_index = cluster.FindReplicaNodes("key").front();
  SimulatedDisk& disk = cluster.machine(leader_index).disk();
  for (const std::string& path : disk.ListFiles(".seg")) disk.FlipBit(path, 20'000);
  ScanOptions options;
  if (GetParam())
    options = {.where = {{"key", Comparison::kGreater, {"k"}}},
               .members = std::vector<std::string>()};
  for (int count = 0; count < 20 && world.GetProbeCount("client.corrupt_block") == 0; ++count) {
    EXPECT_EQ(client.Scan(options).value().records.size(), kRecordCount);
  }
  ASSERT_GT(world.GetProbeCount("client.corrupt_block"), 0);
  world.RunFor(5s);
  EXPECT_EQ(world.GetProbeCount("group.corruption_reported"), 1);
  EXPECT_EQ(world.GetProbeCount("group.snapshot_replaces_replica"), 1);
}

INSTANTIATE_TEST_SUITE_P(Queries, CorruptionReportTest, testing::Bool());

}  // namespace
}  // namespace rpstore
