// Nodes that start without their volume, or with a copy of another node's.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::Not;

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

  // Returns the new id, as soon as the node can have saved the cluster id.
  NodeId JoinWithEmptyDisk(std::size_t node_index) {
    cluster_.machine(node_index).CutPower();
    cluster_.machine(node_index).disk().Wipe();
    EXPECT_TRUE(cluster_.StartNode(node_index).ok());
    const Membership& membership = cluster_.node(node_index)->context().membership;
    EXPECT_TRUE(cluster_.world().RunUntil([&] { return membership.cluster_id() != ClusterId{}; }));
    EXPECT_EQ(membership.self().predecessors.size(), 1);
    cluster_.world().RunFor(100ms);
    return cluster_.node_id(node_index);
  }

  void SwapAddresses(std::size_t first_index, std::size_t second_index) {
    SimulatedMachine& first = cluster_.machine(first_index);
    SimulatedMachine& second = cluster_.machine(second_index);
    first.CutPower();
    second.CutPower();
    const DiskImage first_image = first.disk().CopyImage();
    first.disk().RestoreImage(second.disk().CopyImage());
    second.disk().RestoreImage(first_image);
    EXPECT_TRUE(cluster_.HealAll().ok());
    cluster_.world().RunFor(60s);
  }

  std::set<std::string> ListUnconfirmedAddresses() {
    const nlohmann::json status = client_.Administer("status").value();
    std::set<std::string> addresses;
    for (const auto& node : status.at("unconfirmed_nodes")) addresses.insert(node.at("address"));
    return addresses;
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
  const NodeId empty_node = JoinWithEmptyDisk(0);
  SwapAddresses(0, 1);
  ASSERT_EQ(cluster_.node_id(1), empty_node);
  EXPECT_THAT(ListUnconfirmedAddresses(), Contains(cluster_.machine(1).address()));
}

// The other two nodes have had the address of the lost directory too.
TEST_F(NodeIdentityTest, OnlyTheEmptyNodeStaysUnconfirmedThroughSeveralAddressChanges) {
  JoinWithEmptyDisk(0);
  SwapAddresses(0, 1);
  SwapAddresses(0, 2);
  SwapAddresses(0, 1);
  EXPECT_THAT(ListUnconfirmedAddresses(), ElementsAre(cluster_.machine(0).address()));
}

TEST_F(NodeIdentityTest, NewNodeAtAFormerAddressIsConfirmedOnceItsPredecessorRunsElsewhere) {
  cluster_.machine(0).CutPower();
  const DiskImage volume = cluster_.machine(0).disk().CopyImage();
  JoinWithEmptyDisk(0);
  const std::size_t moved_index = cluster_.AddNode();
  RebootWithDisk(moved_index, volume);
  cluster_.machine(moved_index).Crash();
  cluster_.world().RunFor(10s);
  EXPECT_THAT(ListUnconfirmedAddresses(), Not(Contains(cluster_.machine(0).address())));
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

class CopiedDirectoryTest : public NodeIdentityTest, public testing::WithParamInterface<bool> {};

TEST_P(CopiedDirectoryTest, OriginalKnowsTheWritesOfACopyThatRanWhileItWasStopped) {
  const std::size_t copy_index = StartCopy();
  cluster_.world().network().IsolateMachine(cluster_.machine(2));
  ASSERT_TRUE(client_.Put("key", "new").ok());
  if (const bool restarts_copy = GetParam(); restarts_copy) {
    cluster_.machine(copy_index).Crash();
    ASSERT_TRUE(cluster_.StartNode(copy_index).ok());
    cluster_.world().RunFor(5s);
    ASSERT_TRUE(client_.Put("key", "new").ok());
  }
  cluster_.DestroyNode(copy_index);
  cluster_.machine(1).Crash();
  cluster_.world().network().HealAllLinks();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.world().RunFor(10s);
  EXPECT_NE(client_.Get("key"), "old");
  EXPECT_GT(cluster_.world().GetProbeCount("group.verification_revoked"), 0);

  ASSERT_TRUE(cluster_.StartNode(1).ok());
  cluster_.world().RunFor(10s);
  cluster_.machine(1).Crash();
  EXPECT_EQ(client_.Get("key"), "new");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutARestart, CopiedDirectoryTest, testing::Bool());

}  // namespace
}  // namespace rpstore
