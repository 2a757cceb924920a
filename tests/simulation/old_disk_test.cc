#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Parameters: whether the disk returns empty instead of old, and whether the witness survives.
using OldDiskClusterTest = testing::TestWithParam<std::tuple<bool, bool>>;

TEST_P(OldDiskClusterTest, WriteSurvivesAlthoughItsOnlyOtherCopyIsUnreachable) {
  const auto [is_disk_empty, witness_survives] = GetParam();
  SimCluster cluster({.settings = {{"replace-after", "30s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "old").ok());
  ASSERT_TRUE(cluster.WaitUntilFullyReplicated().ok());
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes("key");
  SimulatedMachine& victim = cluster.machine(replicas.at(1));
  const DiskImage image = is_disk_empty ? DiskImage() : victim.disk().CopyImage();

  SimulatedNetwork& network = cluster.world().network();
  network.IsolateMachine(cluster.machine(replicas[2]));
  ASSERT_TRUE(client.Put("key", "new").ok());
  witness_survives ? victim.Crash() : victim.CutPower();
  victim.disk().RestoreImage(image);
  network.HealAllLinks();
  network.IsolateMachine(cluster.machine(replicas[0]));
  ASSERT_TRUE(cluster.StartNode(replicas[1]).ok());
  cluster.world().RunFor(5s);
  const Result<std::string> value = client.Get("key");
  ASSERT_FALSE(value) << *value;
  EXPECT_EQ(value.error().code(), StatusCode::kUnavailable);

  network.HealAllLinks();
  EXPECT_TRUE(cluster.WaitUntilFullyReplicated().ok());
  EXPECT_EQ(client.Get("key"), "new");
}

INSTANTIATE_TEST_SUITE_P(OldOrEmptyWithOrWithoutWitness, OldDiskClusterTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace rpstore
