// A data directory on which this release has started must keep 0.5.0 out.

#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Node 0 is stopped, and has the identity file of 0.5.0.
class DowngradeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(cluster_.AddClient().Put("key", "value").ok());
    cluster_.world().RunFor(10s);
    ASSERT_TRUE(IsEarlierReleaseRefused());
    const std::string identity = ReadCheckedFile(GetFileSystem(), kPath, 4).value();
    ASSERT_TRUE(WriteCheckedFile(GetFileSystem(), kPath, 2, identity).ok());
    ASSERT_FALSE(IsEarlierReleaseRefused());
    machine_.Crash();
  }

  void TearDown() override {
    machine_.disk().SetFull(false);
    machine_.Crash();
    ASSERT_TRUE(cluster_.StartNode(0).ok());
    EXPECT_TRUE(cluster_.former_node_ids().empty());
    EXPECT_EQ(cluster_.AddClient().Get("key"), "value");
    EXPECT_EQ(cluster_.world().GetProbeCount("server.inventory_rebuilt"), 0);
  }

  FileSystem& GetFileSystem() { return machine_.runtime().file_system(); }

  bool IsEarlierReleaseRefused() {
    return !ReadCheckedFile(GetFileSystem(), kPath, 1) &&
           !ReadCheckedFile(GetFileSystem(), kPath, 2);
  }

  static constexpr const char* kPath = "/data/identity";
  SimCluster cluster_{{.starts_finalized = false, .previous_version = ClusterVersion::kRelease06}};
  SimulatedMachine& machine_ = cluster_.machine(0);
};

TEST_F(DowngradeTest, IsRefusedAfterTheFirstStart) {
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  EXPECT_TRUE(IsEarlierReleaseRefused());
}

TEST_F(DowngradeTest, IsRefusedAfterAStartOnAFullDisk) {
  machine_.disk().SetFull(true);
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  EXPECT_TRUE(IsEarlierReleaseRefused());
}

TEST_F(DowngradeTest, IsRefusedOnceAFullCopyOnWriteDiskHasSpace) {
  machine_.disk().SetCopyOnWrite(true);
  machine_.disk().SetFull(true);
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.world().RunFor(3s);
  machine_.disk().SetFull(false);
  cluster_.world().RunFor(2s);
  EXPECT_TRUE(IsEarlierReleaseRefused());
  EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
}

}  // namespace
}  // namespace rpstore
