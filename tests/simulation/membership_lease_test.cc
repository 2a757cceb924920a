// The membership lease: dead nodes stop before their ranges serve elsewhere, and others do not.
#include "lease/membership_lease.h"

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "placement/topology.h"
#include "protocol/frame.h"
#include "simulation/harness/scenario_steps.h"
#include "simulation/permanent_group_setup.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;
using testing::Not;
using NodeIndexes = std::vector<std::size_t>;

constexpr char kKey[] = "key";

class MembershipLeaseTest : public testing::Test {
 protected:
  explicit MembershipLeaseTest(std::size_t node_count = 7)
      : cluster_({.node_count = node_count,
                  .settings = {{"replace-after", "1h"}},
                  .configure_node = [this](NodeOptions& options) {
                    options.uses_membership_lease = uses_lease_;
                  }}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, kKey));
    members_ = cluster_.FindReplicaNodes(kKey);
    pair_ = {members_.at(0), members_.at(1)};
    ASSERT_EQ(stale_client_.Get(kKey), "old");
  }

  NodeIndexes ListOtherNodes(const NodeIndexes& nodes) const {
    NodeIndexes others(cluster_.node_count());
    absl::c_iota(others, 0);
    std::erase_if(others, [&](std::size_t node) { return absl::c_linear_search(nodes, node); });
    return others;
  }

  std::vector<std::string> ListAddresses(const NodeIndexes& nodes) {
    std::vector<std::string> addresses;
    for (const std::size_t node : nodes) addresses.push_back(cluster_.machine(node).address());
    return addresses;
  }

  // Leaves `nodes` with `stale_client_`, and the other nodes with `client_`.
  void CutOff(const NodeIndexes& nodes) {
    SimulatedNetwork& network = world_.network();
    for (const std::size_t other : ListOtherNodes(nodes)) {
      network.CutLink(stale_client_.machine(), cluster_.machine(other));
      for (const std::size_t node : nodes) {
        network.CutLink(cluster_.machine(node), cluster_.machine(other));
      }
    }
    for (const std::size_t node : nodes) network.CutLink(client_.machine(), cluster_.machine(node));
  }

  Result<json> TryRemoveDead(const NodeIndexes& nodes, bool are_powered_off = false) {
    return client_.Administer("node-remove", {{"nodes", ListAddresses(nodes)},
                                              {"dead", true},
                                              {"accept_data_loss", true},
                                              {"powered_off", are_powered_off}});
  }

  void ExpectRemovalNeedsPowerOff(const NodeIndexes& nodes) {
    const Result<json> result = TryRemoveDead(nodes);
    EXPECT_THAT(result ? "ok" : result.error().message(), HasSubstr("--powered-off"));
  }

  void Drain(const NodeIndexes& nodes) {
    const json arguments = {{"nodes", ListAddresses(nodes)}};
    const TimePoint deadline = world_.Now() + 5min;
    while (client_.Administer("node-drain", arguments).value()["done"] != true) {
      ASSERT_LT(world_.Now(), deadline);
      world_.RunFor(200ms);
    }
  }

  void RemoveDead(const NodeIndexes& nodes, bool are_powered_off = false) {
    const Result<json> result = TryRemoveDead(nodes, are_powered_off);
    ASSERT_TRUE(result) << result.error().ToString();
    ASSERT_FALSE(result->contains("recovery_waits_for")) << *result;
  }

  void Restart(const NodeIndexes& nodes) {
    for (const std::size_t node : nodes) {
      cluster_.machine(node).Crash();
      ASSERT_TRUE(cluster_.StartNode(node).ok());
      world_.RunFor(2s);
    }
  }

  bool HasLease(std::size_t node) const { return cluster_.node(node)->context().lease.IsHeld(); }

  // Runs until a leader outside `dead_nodes` serves kKey, which must be after their leases end.
  void WaitForNewOwner(const NodeIndexes& dead_nodes) {
    const auto is_owner = [this](std::size_t node) {
      BucketGroup* group = cluster_.node(node)->context().buckets.FindOwner(kKey);
      return group != nullptr && group->replica().IsLeader() &&
             group->FindBucket(kKey) != nullptr &&
             world_.GetProbeCount("recovery.range_confirmed") > 0;
    };
    const NodeIndexes others = ListOtherNodes(dead_nodes);
    ASSERT_TRUE(world_.RunUntil([&] { return absl::c_any_of(others, is_owner); }, 45s));
    for (const std::size_t node : dead_nodes) EXPECT_FALSE(HasLease(node)) << node;
  }

  void ExpectStaleClientIsRefused() {
    EXPECT_FALSE(stale_client_.Put(kKey, "lost").ok());
    EXPECT_EQ(stale_client_.Get(kKey).value_or("failed"), "failed");
    EXPECT_GT(world_.GetProbeCount("lease.request_refused"), 0);
  }

  std::string GetStatusField(SimClient& client, const char* name) {
    return client.Administer("status").value()[name].dump();
  }

  bool uses_lease_ = true;  // For the nodes that start from now on.
  SimCluster cluster_;
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 120s});
  SimClient& stale_client_ = cluster_.AddClient();
  NodeIndexes members_;  // Of the group that owns kKey, the leader first.
  NodeIndexes pair_;     // The first two of them.
};

TEST_F(MembershipLeaseTest, RecoveredRangeWaitsForThePairAndStatusSaysSo) {
  CutOff(pair_);
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  world_.RunFor(10s);
  ASSERT_EQ(stale_client_.Get(kKey), "old");
  EXPECT_THAT(GetStatusField(client_, "unavailable_ranges"), HasSubstr("lease of a dead node"));
  ASSERT_NO_FATAL_FAILURE(WaitForNewOwner(pair_));
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  ExpectStaleClientIsRefused();
  EXPECT_TRUE(cluster_.CheckHistory().ok()) << cluster_.CheckHistory().ToString();
}

TEST_F(MembershipLeaseTest, RequestsForARangeThatWaitsNameTheLeases) {
  CutOff(pair_);
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  world_.RunFor(5s);
  ClientOptions options{.seeds = ListAddresses(ListOtherNodes(pair_)), .timeout = 1s};
  for (int count = 0; count < 6; ++count) {
    SimClient& client = cluster_.AddClient(options);
    for (const Status& status : {client.Get(kKey).error(), client.Put(kKey, "new")}) {
      EXPECT_EQ(status.code(), StatusCode::kUnavailable);
      EXPECT_THAT(status.message(), HasSubstr("leases have expired"));
    }
  }
}

TEST_F(MembershipLeaseTest, RecoveryDoesNotWaitForNodesThatWereLostLongAgo) {
  world_.RunFor(1s);  // The survivor may not have been among the two replicas that acknowledged.
  for (const std::size_t node : pair_) cluster_.DestroyNode(node);
  world_.RunFor(35s);
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  EXPECT_EQ(cluster_.AddClient({.timeout = 10s}).Get(kKey), "old");
}

TEST_F(MembershipLeaseTest, RestartedGrantorsAssumeThatTheyHaveJustGranted) {
  const std::size_t seed = members_[2];
  CutOff(pair_);
  for (const std::size_t node : ListOtherNodes(pair_)) {
    cluster_.machine(node).Crash();
    ASSERT_TRUE(cluster_.StartNode(node).ok());
  }
  world_.RunFor(11s);
  ASSERT_LT(cluster_.node(seed)->context().lease.GetDeadLeaseTime(), 23s);
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  WaitForNewOwner(pair_);
}

// Its members reach the others, but hear nothing of their removal.
TEST_F(MembershipLeaseTest, DeadPairGetsNoGrant) {
  world_.network().SetFrameFilter([this](auto& from, auto& to, const Slice& bytes) {
    const bool crosses =
        absl::c_linear_search(pair_, from.index()) != absl::c_linear_search(pair_, to.index());
    const FrameHeader header = DecodeFrame(bytes)->header;
    return FrameFault{.drop = crosses && header.kind != FrameKind::kWelcome &&
                              header.type != MessageType::kRenewLease};
  });
  world_.RunFor(60s);
  ASSERT_TRUE(HasLease(pair_[0]));
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  WaitForNewOwner(pair_);
}

TEST_F(MembershipLeaseTest, RepairWaitsForAWholeGroupThatKeepsRunning) {
  CutOff(members_);
  ASSERT_NO_FATAL_FAILURE(RemoveDead(members_));
  const TimePoint deadline = world_.Now() + 60s;
  // It fails while other groups confirm their ranges.
  while (client_.Administer("repair", {{"accept_data_loss", true}}).value()["ok"] != true) {
    ASSERT_LT(world_.Now(), deadline);
    world_.RunFor(200ms);
  }
  for (const std::size_t node : members_) EXPECT_FALSE(HasLease(node));
  EXPECT_TRUE(client_.Put(kKey, "new").ok());
  ExpectStaleClientIsRefused();
}

TEST_F(MembershipLeaseTest, WriteThatCommitsAfterTheExpiryIsNotAcknowledged) {
  CutOff(pair_);
  world_.RunFor(10s);
  ASSERT_TRUE(stale_client_.Put(kKey, "acknowledged").ok());
  const std::size_t leader = cluster_.FindReplicaNodes(kKey).front();
  const LogIndex applied_index = cluster_.FindLeader(kKey)->replica().GetAppliedIndex();
  // To the pair this is a pause between the write's admission and its commit.
  world_.network().SetFrameFilter([&](auto& from, auto& /*to*/, const Slice& bytes) {
    if (from.index() == leader && HasLease(leader) &&
        bytes.view().find("late value") != std::string_view::npos) {
      for (const std::size_t node : pair_) cluster_.machine(node).JumpClocksForward(30s);
    }
    return FrameFault{};
  });
  EXPECT_EQ(stale_client_.Put(kKey, "late value").code(), StatusCode::kOutcomeUnknown);
  EXPECT_FALSE(HasLease(leader));
  EXPECT_GT(cluster_.FindLeader(kKey)->replica().GetAppliedIndex(), applied_index);
}

TEST_F(MembershipLeaseTest, MinorityReportsTheExpiryAndResumesAfterThePartition) {
  CutOff(pair_);
  world_.RunFor(24s);
  ASSERT_TRUE(stale_client_.Put(kKey, "new").ok());
  world_.RunFor(10s);
  const std::uint64_t release_count = world_.GetProbeCount("lease.leadership_released");
  ExpectStaleClientIsRefused();
  SimClient& minority_client = cluster_.AddClient({.seeds = ListAddresses(pair_), .timeout = 30s});
  EXPECT_THAT(GetStatusField(minority_client, "problems"), HasSubstr("lease_expired"));
  Metrics& metrics = cluster_.node(pair_[0])->context().metrics;
  EXPECT_EQ(metrics.GetGauge("membership_lease_expired", "").Value(), 1);
  EXPECT_EQ(world_.GetProbeCount("lease.leadership_released"), release_count);

  world_.network().HealAllLinks();
  EXPECT_EQ(stale_client_.Get(kKey), "new");
  world_.RunFor(5s);
  EXPECT_THAT(GetStatusField(minority_client, "problems"), Not(HasSubstr("lease")));
}

TEST_F(MembershipLeaseTest, LeaderThatReachesOnlyItsGroupHandsOverAndIsNotRebuilt) {
  const std::size_t leader = members_[0];
  for (const std::size_t other : ListOtherNodes(members_)) {
    world_.network().CutLink(cluster_.machine(leader), cluster_.machine(other));
  }
  for (const TimePoint end = world_.Now() + 90s; world_.Now() < end; world_.RunFor(200ms)) {
    ASSERT_EQ(stale_client_.Put(kKey, "new").ToString(), "ok");
    ASSERT_EQ(stale_client_.Get(kKey), "new");
  }
  EXPECT_FALSE(HasLease(leader));
  EXPECT_GT(world_.GetProbeCount("lease.leadership_released"), 0);
  EXPECT_NE(cluster_.FindReplicaNodes(kKey).front(), leader);
  EXPECT_THAT(cluster_.FindReplicaNodes(kKey), testing::UnorderedElementsAreArray(members_));
}

TEST_F(MembershipLeaseTest, MinorityServesAgainOnceTheOthersAreDeclaredDead) {
  const NodeIndexes lost_nodes = ListOtherNodes(members_);
  for (const std::size_t node : lost_nodes) cluster_.DestroyNode(node);
  world_.RunFor(35s);
  ExpectStaleClientIsRefused();
  ASSERT_NO_FATAL_FAILURE(RemoveDead(lost_nodes, /*are_powered_off=*/true));
  EXPECT_EQ(stale_client_.Get(kKey), "old");
}

TEST_F(MembershipLeaseTest, OptionLetsAMinorityServe) {
  for (const std::size_t node : ListOtherNodes(members_)) cluster_.machine(node).Crash();
  world_.RunFor(35s);
  SimClient& client = cluster_.AddClient({.seeds = ListAddresses(members_)});
  const Status refusal = client.Put(kKey, "refused");
  EXPECT_EQ(refusal.code(), StatusCode::kUnavailable);
  EXPECT_THAT(refusal.message(), HasSubstr("has no membership lease"));
  EXPECT_THAT(client.Get(kKey).error().message(), HasSubstr("has no membership lease"));
  uses_lease_ = false;
  Restart(members_);
  world_.RunFor(35s);
  EXPECT_EQ(stale_client_.Put(kKey, "new").ToString(), "ok");

  // Each of three further nodes needs a grant from one of those three.
  uses_lease_ = true;
  const NodeIndexes others = ListOtherNodes(members_);
  Restart({others[0], others[1], others[2]});
  EXPECT_TRUE(HasLease(others[0]));
  EXPECT_THAT(GetStatusField(client_, "problems"), HasSubstr("lease_disabled"));
}

TEST_F(MembershipLeaseTest, SurvivorsOfGradualLossesKeepServingAndRestart) {
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "5s"}}));
  for (const std::size_t node : {6, 5, 4, 3}) {
    cluster_.DestroyNode(node);
    world_.RunFor(90s);
    ASSERT_EQ(client_.Put(kKey, "new").ToString(), "ok");
  }
  Restart({0, 1, 2});
  world_.RunFor(60s);
  EXPECT_EQ(stale_client_.Get(kKey), "new");
  EXPECT_EQ(world_.GetProbeCount("lease.expired"), 0);
}

TEST_F(MembershipLeaseTest, DrainedMajorityCanBeSwitchedOffAtOnce) {
  const NodeIndexes drained = ListOtherNodes(members_);
  ASSERT_NO_FATAL_FAILURE(Drain(drained));
  for (const std::size_t node : drained) cluster_.DestroyNode(node);
  world_.RunFor(60s);
  EXPECT_EQ(stale_client_.Get(kKey), "old");
  EXPECT_EQ(world_.GetProbeCount("lease.expired"), 0);
}

TEST_F(MembershipLeaseTest, SuspensionUsesUpTheLease) {
  CutOff(pair_);
  for (const std::size_t node : pair_) cluster_.machine(node).Suspend();
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  ASSERT_EQ(client_.Put(kKey, "new").ToString(), "ok");
  for (const std::size_t node : pair_) cluster_.machine(node).ResumeFromSuspension();
  ExpectStaleClientIsRefused();
}

TEST_F(MembershipLeaseTest, StoppedBootClockDoesNotPreserveTheLease) {
  CutOff(pair_);
  for (const std::size_t node : pair_) cluster_.machine(node).FreezeClocks();
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  ASSERT_EQ(client_.Put(kKey, "new").ToString(), "ok");
  for (const std::size_t node : pair_) cluster_.machine(node).UnfreezeClocks();
  EXPECT_KNOWN_BUG("dead-node-lease-gaps", stale_client_.Get(kKey) != "old");
}

TEST_F(MembershipLeaseTest, MajorityMustBePoweredOff) {
  NodeIndexes majority = members_;
  majority.push_back(ListOtherNodes(members_).front());
  CutOff(majority);
  ExpectRemovalNeedsPowerOff(majority);
}

TEST_F(MembershipLeaseTest, PairWithoutTheLeaseMustBePoweredOff) {
  uses_lease_ = false;
  Restart(pair_);
  CutOff(pair_);
  ExpectRemovalNeedsPowerOff(pair_);
}

TEST_F(MembershipLeaseTest, MajorityOfTheActiveHostsMustBePoweredOffAfterACancelledDrain) {
  const NodeIndexes others = ListOtherNodes(members_);
  const NodeIndexes drained = {others[0], others[1]};
  ASSERT_NO_FATAL_FAILURE(Drain(drained));
  world_.RunFor(10s);
  const NodeIndexes majority = cluster_.FindReplicaNodes(kKey);
  CutOff(majority);
  ASSERT_TRUE(
      client_.Administer("node-drain", {{"nodes", ListAddresses(drained)}, {"cancel", true}}));
  ExpectRemovalNeedsPowerOff(majority);
}

class JoiningHostsTest : public MembershipLeaseTest {
 protected:
  JoiningHostsTest() : MembershipLeaseTest(4) {}
};

using DrainedHostTest = JoiningHostsTest;

TEST_F(DrainedHostTest, DeadPairOfFourStops) {
  const NodeIndexes drained = ListOtherNodes(members_);
  ASSERT_NO_FATAL_FAILURE(Drain(drained));
  world_.RunFor(10s);
  EXPECT_TRUE(cluster_.node(pair_[0])->context().lease.IsRequired());
  cluster_.machine(drained[0]).Crash();
  world_.RunFor(15s);
  ASSERT_TRUE(cluster_.StartNode(drained[0]).ok());
  world_.RunFor(10s);
  CutOff(pair_);
  ASSERT_TRUE(
      client_.Administer("node-drain", {{"nodes", ListAddresses(drained)}, {"cancel", true}}));
  ASSERT_NO_FATAL_FAILURE(RemoveDead(pair_));
  ASSERT_NO_FATAL_FAILURE(WaitForNewOwner(pair_));
  ExpectStaleClientIsRefused();
}

TEST_F(DrainedHostTest, TwoOfThreeServeAfterTheDrainedHostHasStopped) {
  const NodeIndexes drained = ListOtherNodes(members_);
  ASSERT_NO_FATAL_FAILURE(Drain(drained));
  cluster_.DestroyNode(drained[0]);
  world_.RunFor(15s);
  cluster_.DestroyNode(members_[2]);
  world_.RunFor(40s);
  EXPECT_EQ(stale_client_.Get(kKey), "old");
}

TEST_F(JoiningHostsTest, DeadPairDoesNotGrowIntoAMajority) {
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "40s"}}));
  NodeIndexes dead_side = pair_;
  CutOff(dead_side);
  for (int count = 0; count < 5; ++count) {
    dead_side.push_back(cluster_.AddNode());
    CutOff(dead_side);
  }
  world_.RunFor(3min);
  ASSERT_EQ(cluster_.node(pair_[0])->context().membership.nodes().size(), 9);
  ExpectStaleClientIsRefused();
  Restart(pair_);
  world_.RunFor(10s);
  ExpectStaleClientIsRefused();
}

// The new hosts count each other, so the pair's grants give them leases that never expire.
TEST_F(JoiningHostsTest, HostsThatJoinADeadPairBeforeItsLeasesExpireGetNoRecords) {
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "5s"}}));
  world_.RunFor(10s);
  NodeIndexes dead_side = pair_;
  CutOff(dead_side);
  for (int count = 0; count < 3; ++count) {
    dead_side.push_back(cluster_.AddNode());
    CutOff(dead_side);
  }
  RemoveDead(pair_);
  ASSERT_EQ(client_.Put(kKey, "new").ToString(), "ok");
  ASSERT_EQ(cluster_.node(pair_[0])->context().membership.nodes().size(), 7);
  ExpectStaleClientIsRefused();
  EXPECT_GT(world_.GetProbeCount("lease.move_target_refused"), 0);
}

// The survivors count the lost host until their first renewal after its rebuild.
TEST(SafeToStopLeaseTest, StopDirectlyAfterARebuildLeavesTheLeasesRenewable) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "5s"}}});
  SimClient& client = cluster.AddClient();
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, kKey));
  cluster.world().RunFor(10s);
  cluster.DestroyNode(3);
  const json arguments = {{"nodes", json::array({cluster.machine(2).address()})}};
  const TimePoint deadline = cluster.world().Now() + 2min;
  while (client.Administer("node-safe-to-stop", arguments).value()["safe"] != true) {
    ASSERT_LT(cluster.world().Now(), deadline);
    cluster.world().RunFor(100ms);
  }
  cluster.machine(2).Crash();
  cluster.world().RunFor(60s);
  EXPECT_EQ(client.Get(kKey).value_or("failed"), "old");
  EXPECT_EQ(cluster.world().GetProbeCount("lease.expired"), 0);
}

TEST(ReplacedDiskLeaseTest, MachineThatFailsDuringItsRebuildCountsOnce) {
  SimCluster cluster({});
  SimClient& client = cluster.AddClient();
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, kKey));
  const NodeId previous_id = cluster.node_id(2);
  cluster.machine(2).CutPower();
  cluster.machine(2).disk().Wipe();
  ASSERT_TRUE(cluster.StartNode(2).ok());
  const auto is_in_group = [&](NodeId node) {
    return absl::c_any_of(cluster.node(0)->context().membership.groups(), [&](const auto& entry) {
      return placement::FindMember(entry.second.members, node) != nullptr;
    });
  };
  ASSERT_TRUE(cluster.world().RunUntil([&] { return is_in_group(cluster.node_id(2)); }));
  cluster.DestroyNode(2);
  cluster.world().RunFor(60s);
  ASSERT_TRUE(is_in_group(previous_id));
  EXPECT_EQ(client.Get(kKey).value_or("failed"), "old");
}

TEST(LeaseUpgradeTest, LeaseStartsWithTheFinalizationAndRefusesNoRequest) {
  SimCluster cluster(
      {.node_count = 5, .starts_finalized = false, .previous_version = ClusterVersion::kRelease06});
  SimClient& client = cluster.AddClient();
  std::size_t renewal_frame_count = 0;
  cluster.world().network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    renewal_frame_count += DecodeFrame(bytes)->header.type == MessageType::kRenewLease ? 1 : 0;
    return FrameFault{};
  });
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(60s);
  EXPECT_EQ(renewal_frame_count, 0);
  EXPECT_FALSE(cluster.node(0)->context().lease.IsRequired());
  ASSERT_EQ(cluster.FinalizeUpgrade().ToString(), "ok");
  for (const TimePoint end = cluster.world().Now() + 40s; cluster.world().Now() < end;) {
    ASSERT_TRUE(client.Put(kKey, "value").ok());
    cluster.world().RunFor(50ms);
  }
  EXPECT_TRUE(cluster.node(0)->context().lease.IsRequired());
  EXPECT_EQ(cluster.world().GetProbeCount("lease.request_refused"), 0);
}

// Every group keeps its quorum without zone0, which has two of the four hosts.
TEST(UnequalZonesTest, StatusAndSafeToStopWarnOfAZoneWithHalfOfTheHosts) {
  SimCluster cluster({.node_count = 4, .zone_count = 3});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  const auto list_reasons = [&](const std::vector<std::string>& nodes) {
    return client.Administer("node-safe-to-stop", {{"nodes", nodes}}).value()["reasons"].dump();
  };
  cluster.world().RunFor(60s);
  EXPECT_THAT(client.Administer("status").value()["problems"].dump(),
              HasSubstr("Zone zone0 has half"));
  EXPECT_EQ(list_reasons({"node0:7000"}), "[]");
  EXPECT_THAT(list_reasons({"node0:7000", "node3:7000"}), HasSubstr("membership leases"));
  cluster.AddNode();
  cluster.world().RunFor(60s);
  EXPECT_EQ(client.Administer("status").value()["problems"], json::array());
  EXPECT_EQ(list_reasons({"node0:7000", "node3:7000"}), "[]");
}

// Each zone has one of the first three nodes, and one of the drained ones.
TEST(DrainedZonesTest, ZoneFailsOrStatusWarnsOfIt) {
  for (const std::size_t node_count : {4, 6}) {
    SimCluster cluster({.node_count = node_count, .zone_count = 3});
    SimClient& client = cluster.AddClient({.timeout = 30s});
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, kKey));
    json arguments;
    for (std::size_t node = 3; node < node_count; ++node) {
      arguments["nodes"] += cluster.machine(node).address();
    }
    ASSERT_TRUE(client.Administer("node-drain", arguments));
    cluster.world().RunFor(60s);
    const std::string problems = client.Administer("status").value()["problems"].dump();
    if (node_count == 4) {
      EXPECT_THAT(problems, HasSubstr("Zone zone0 has half"));
      continue;
    }
    EXPECT_EQ(problems, "[]");
    for (const std::size_t zone : {0, 1, 2}) {
      for (const std::size_t node : {zone, zone + 3}) cluster.machine(node).Crash();
      cluster.world().RunFor(40s);
      EXPECT_EQ(client.Get(kKey).value_or("failed"), "old") << zone;
      ASSERT_TRUE(cluster.HealAll().ok());
      cluster.world().RunFor(15s);
    }
  }
}

// Restart confirmation takes eight of a node's sample of 15 for a majority.
TEST(AdjacentDeadNodesTest, EightAmongFortyServeNothing) {
  SimCluster cluster({.node_count = 40, .settings = {{"replace-after", "1h"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimulatedWorld& world = cluster.world();
  world.RunFor(20s);
  const Membership& membership = cluster.node(0)->context().membership;
  std::vector<Peer> dead_nodes;
  std::vector<std::string> addresses;
  for (const auto& [id, node] : membership.nodes()) {
    if (dead_nodes.size() == 8) break;
    dead_nodes.push_back(node.peer);
    addresses.push_back(node.peer.address);
  }
  Node& founder = *cluster.node(*cluster.FindNodeIndex(dead_nodes[0].id));
  const GroupRoute route{.group = GroupId{1},
                         .members = {dead_nodes[0], dead_nodes[1], dead_nodes[2]}};
  ASSERT_TRUE(AwaitResult<Status>(world, [&](auto done) {
                founder.context().groups.FoundGroup(route.group, route.members, done);
              }).ok());
  ASSERT_EQ(cluster.MoveBucket(kKey, route).ToString(), "ok");
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_TRUE(client.Put(kKey, "old").ok());
  ASSERT_EQ(cluster.FindLeader(kKey)->replica().group(), route.group);

  for (const Peer& node : dead_nodes) GetMemberMachine(cluster, node).Crash();
  world.RunFor(10s);
  ASSERT_TRUE(client.Administer(
      "node-remove", {{"nodes", addresses}, {"dead", true}, {"accept_data_loss", true}}));
  for (const Peer& node : dead_nodes) {
    world.network().IsolateMachine(GetMemberMachine(cluster, node));
  }
  for (const Peer& node : dead_nodes) {
    for (const Peer& other : dead_nodes) {
      world.network().HealLink(GetMemberMachine(cluster, node), GetMemberMachine(cluster, other));
    }
    ASSERT_TRUE(cluster.StartNode(*cluster.FindNodeIndex(node.id)).ok());
  }
  SimClient& stale_client = cluster.AddClient({.seeds = addresses, .timeout = 30s});
  EXPECT_EQ(stale_client.Get(kKey).value_or("failed"), "failed");
  EXPECT_FALSE(stale_client.Put(kKey, "lost").ok());
  EXPECT_GT(world.GetProbeCount("lease.request_refused"), 0);
}

}  // namespace
}  // namespace rpstore
