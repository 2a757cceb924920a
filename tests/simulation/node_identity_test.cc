// Nodes that start without their volume, or with a copy of another node's.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "simulation/harness/sim_cluster.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class NodeIdentityTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(client_.Put("key", "old").ok());
    cluster_.world().RunFor(10s);
  }

  // Returns the previous contents of the disk.
  DiskImage RebootWithDisk(std::size_t node_index, const DiskImage& image) {
    SimulatedMachine& machine = cluster_.machine(node_index);
    machine.CutPower();
    DiskImage previous_image = machine.disk().CopyImage();
    machine.disk().RestoreImage(image);
    EXPECT_TRUE(cluster_.StartNode(node_index).ok());
    cluster_.world().RunFor(20s);
    return previous_image;
  }

  std::string FormatNodeId(std::size_t node_index) const {
    return fmt::format("{:016x}", ToInteger(cluster_.node_id(node_index)));
  }

  // Stops node 0, and starts a new machine with a copy of its disk. Returns that machine's index.
  std::size_t StartCopy() {
    cluster_.machine(0).Crash();
    const std::size_t copy_index = cluster_.AddNode();
    RebootWithDisk(copy_index, cluster_.machine(0).disk().CopyImage());
    return copy_index;
  }

  SimCluster cluster_{{.settings = {{"replace-after", "1h"}}}};
  SimClient& client_ = cluster_.AddClient();
};

TEST_F(NodeIdentityTest, RollingRebootWithoutVolumesLosesNoWrite) {
  std::vector<DiskImage> volumes;
  for (const std::size_t index : {0, 1, 2}) {
    const nlohmann::json arguments = {{"nodes", {FormatNodeId(index)}}};
    if (client_.Administer("node-safe-to-stop", arguments).value().at("safe") != true) break;
    volumes.push_back(RebootWithDisk(index, {}));
  }
  ASSERT_EQ(volumes.size(), 2);
  ASSERT_TRUE(client_.Put("key", "new").ok());
  RebootWithDisk(1, volumes[1]);
  RebootWithDisk(0, volumes[0]);
  EXPECT_EQ(client_.Get("key"), "new");
}

TEST_F(NodeIdentityTest, SecondReplacedDiskJoinsOnceTheOperatorConfirmsOne) {
  const std::string first_id = FormatNodeId(0);
  RebootWithDisk(0, {});
  ASSERT_TRUE(cluster_.CheckFullyReplicated().ok());
  RebootWithDisk(1, {});
  ASSERT_FALSE(cluster_.CheckFullyReplicated().ok());
  EXPECT_THAT(client_.Administer("status").value().at("problems").dump(),
              testing::HasSubstr("rpstore node remove --dead " + first_id));

  const auto removal = client_.Administer("node-remove", {{"nodes", {first_id}}, {"dead", true}});
  ASSERT_TRUE(removal) << removal.error().ToString();
  EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  EXPECT_EQ(client_.Get("key"), "old");
}

TEST_F(NodeIdentityTest, EmptyNodeThatSwapsItsAddressAtOnceStaysUnconfirmed) {
  cluster_.machine(0).CutPower();
  cluster_.machine(0).disk().Wipe();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.world().RunFor(1s);
  const NodeId empty_node = cluster_.node_id(0);
  for (const std::size_t index : {0, 1}) cluster_.machine(index).CutPower();
  const DiskImage empty_node_image = cluster_.machine(0).disk().CopyImage();
  cluster_.machine(0).disk().RestoreImage(cluster_.machine(1).disk().CopyImage());
  cluster_.machine(1).disk().RestoreImage(empty_node_image);
  ASSERT_TRUE(cluster_.HealAll().ok());
  cluster_.world().RunFor(60s);
  ASSERT_EQ(cluster_.node_id(1), empty_node);
  const std::string unconfirmed_nodes =
      client_.Administer("status").value().at("unconfirmed_nodes").dump();
  EXPECT_KNOWN_BUG("unconfirmed-mark-stays-with-address",
                   unconfirmed_nodes.find(cluster_.machine(1).address()) != std::string::npos);
}

TEST_F(NodeIdentityTest, TwoProcessesWithOneIdFormNoQuorumUntilOneIsRestartedAlone) {
  const std::size_t copy_index = StartCopy();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.world().RunFor(8s);
  EXPECT_TRUE(client_.Put("key", "new").ok());
  for (const std::size_t index : {1, 2}) {
    cluster_.world().network().IsolateMachine(cluster_.machine(index));
    cluster_.world().RunFor(3s);
    EXPECT_FALSE(client_.Put("other", "value").ok());
    cluster_.world().network().HealAllLinks();
    cluster_.world().RunFor(3s);
  }

  cluster_.DestroyNode(copy_index);
  cluster_.machine(0).Crash();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.world().RunFor(10s);
  cluster_.machine(1).Crash();
  EXPECT_EQ(client_.Get("key"), "new");
}

TEST_F(NodeIdentityTest, OriginalKnowsTheWritesOfACopyThatRanWhileItWasStopped) {
  const std::size_t copy_index = StartCopy();
  cluster_.world().network().IsolateMachine(cluster_.machine(2));
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.DestroyNode(copy_index);
  cluster_.machine(1).Crash();
  cluster_.world().network().HealAllLinks();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.world().RunFor(10s);
  EXPECT_KNOWN_BUG("k11-cloned-node-splits-group", client_.Get("key") != "old");
}

}  // namespace
}  // namespace rpstore
