// The steps of docs/guide/forced-recovery.md in clusters that are large or have former nodes.

#include <gmock/gmock.h>
#include <prometheus/text_serializer.h>

#include "http/node_monitor.h"
#include "protocol/frame.h"
#include "protocol/json_bytes.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/survivor_fixture.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

Result<json> RemoveDeadNodes(SimClient& client, const std::vector<std::string>& names,
                             bool accepts_data_loss) {
  return client.Administer("node-remove", {{"nodes", names},
                                           {"dead", true},
                                           {"accept_data_loss", accepts_data_loss},
                                           {"powered_off", true}});
}

// Returns whether the drain or the removal has finished within a minute.
bool RepeatUntilDone(SimCluster& cluster, SimClient& client, const std::string& command,
                     const std::vector<std::string>& names) {
  for (int attempt = 0; attempt < 30; ++attempt) {
    const Result<json> result = client.Administer(command, {{"nodes", names}});
    if (result && result->at("done") == true) return true;
    cluster.world().RunFor(2s);
  }
  return false;
}

TEST(RecoveryRunbookTest, NodeWithTheOnlyOtherCopyOfASoleSurvivorIsNotRemoved) {
  SimCluster cluster({});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  for (int count = 0; count < 2; ++count) cluster.AddNode();
  cluster.world().RunFor(2s);
  ASSERT_TRUE(RepeatUntilDone(cluster, client, "node-drain", {"node4:7000"}));
  cluster.machine(2).Crash();
  ASSERT_TRUE(RepeatUntilDone(cluster, client, "node-drain", {"node2:7000"}));
  cluster.world().RunFor(2s);
  for (const std::size_t node : {1, 3}) cluster.DestroyNode(node);
  ASSERT_TRUE(cluster.StartNode(2).ok());
  cluster.world().RunFor(15s);
  ASSERT_TRUE(RemoveDeadNodes(client, {"node1:7000", "node3:7000"}, true));
  cluster.world().RunFor(5s);
  EXPECT_FALSE(RepeatUntilDone(cluster, client, "node-remove", {"node2:7000"}));
  for (int count = 0; count < 2; ++count) cluster.AddNode();
  cluster.world().RunFor(60s);
  EXPECT_TRUE(RepeatUntilDone(cluster, client, "node-remove", {"node2:7000"}));
}

TEST(RecoveryRunbookTest, ListCoversTheKeysThatItsSearchHadNoTimeFor) {
  SimCluster cluster({.configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.seeds = {cluster.machine(0).address()}, .timeout = 15s});
  // A page of the listing holds about 250 buckets with such keys.
  const auto make_key = [](int index) { return fmt::format("{:x>1000}{:04}", "", index); };
  for (int index = 0; index < 2000; ++index)
    ASSERT_TRUE(client.Put(make_key(index), std::string(2000, 'v')).ok());
  cluster.world().RunFor(30s);
  for (const std::size_t node : {1, 2}) cluster.DestroyNode(node);
  cluster.world().RunFor(20s);
  cluster.world().network().SetFrameFilter([](auto& from, auto& to, const Slice& bytes) {
    return FrameFault{.extra_delay = &from == &to && bytes.size() > 100'000 ? 1500ms : 0ms};
  });
  const json result =
      RemoveDeadNodes(client, {cluster.machine(1).address(), cluster.machine(2).address()}, true)
          .value();
  ASSERT_GT(result["affected_ranges"].size(), 0);
  for (int index = 0; index < 2000; ++index) {
    ASSERT_TRUE(absl::c_any_of(result["affected_ranges"], [&](const json& range) {
      return GetRangeFields(range).value().Contains(make_key(index));
    })) << index;
  }
}

TEST(RecoveryRunbookTest, RemovedNodesBlockNoRangeAfterARebootOfASurvivor) {
  SimCluster cluster({.node_count = 5});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  ASSERT_TRUE(RepeatUntilDone(cluster, client, "node-remove", {"node3:7000", "node4:7000"}));
  for (const std::size_t node : {2, 3, 4}) cluster.DestroyNode(node);
  cluster.world().RunFor(10s);
  ASSERT_TRUE(RemoveDeadNodes(client, {cluster.machine(2).address()}, false));
  ASSERT_TRUE(client.Put("key", "new").ok());
  cluster.world().RunFor(5s);
  cluster.machine(cluster.FindReplicaNodes("key").front()).CutPower();
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(30s);
  EXPECT_EQ(client.Get("key").value_or("failed"), "new");
  EXPECT_EQ(cluster.world().GetProbeCount("recovery.buckets_withheld"), 0);
}

// A stale replica of `source_` has missed the handoff to `target_`, whose last copy is on a node
// that was removed while it was stopped.
TEST_F(ForcedRecoveryTest, StaleGroupWaitsForARemovedNomineeThatHasCrashed) {
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "1h"}}));
  const Peer stale = SelectSurvivor(source_);
  // Every group keeps a quorum without the two nodes.
  const auto groups = cluster_.node(0)->context().membership.groups();
  const auto removed = absl::c_find_if(target_.members, [&](const Peer& member) {
    return absl::c_none_of(groups, [&](const auto& entry) {
      return absl::c_linear_search(entry.second.members, member) &&
             absl::c_linear_search(entry.second.members, stale);
    });
  });
  ASSERT_NE(removed, target_.members.end());
  const std::size_t removed_index = *cluster_.FindNodeIndex(removed->id);
  world_.network().IsolateMachine(GetMachine(stale));
  ASSERT_TRUE(cluster_.MoveBucket("key", target_).ok());
  ASSERT_TRUE(client_.Put("key", "new").ok());
  // No group becomes surplus, so `source_` does not retire.
  for (int count = 0; count < 2; ++count) cluster_.AddNode();
  world_.RunFor(2s);
  cluster_.machine(removed_index).Crash();
  ASSERT_TRUE(RepeatUntilDone(cluster_, client_, "node-remove", {removed->address}));
  for (const Peer& member : cluster_.FindLeader("key")->replica().GetRoute().members)
    lost_nodes_.push_back(member);
  DestroyLostNodes();
  ASSERT_TRUE(cluster_.StartNode(removed_index).ok());
  world_.RunFor(15s);
  RemoveLostNodes();
  cluster_.machine(removed_index).Crash();
  world_.RunFor(60s);
  EXPECT_EQ(CountOwners(), 0);
  ASSERT_TRUE(cluster_.StartNode(removed_index).ok());
  world_.RunFor(15s);
  RemoveLostNodes();
  world_.RunFor(60s);
  EXPECT_EQ(client_.Get("key").value_or("failed"), "new");
}

TEST(RecoveryRunbookTest, RepairFoundsAGroupIfNoneHasSurvived) {
  SimCluster cluster({.node_count = 4, .configure_node = [](NodeOptions& options) {
                        options.join_addresses = {"node3:7000"};
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(20s);
  SimClient& client = cluster.AddClient({.seeds = {"node3:7000"}, .timeout = 30s});
  ASSERT_TRUE(RepeatUntilDone(cluster, client, "node-drain", {"node3:7000"}));
  cluster.world().RunFor(10s);
  for (const std::size_t node : {0, 1, 2}) cluster.DestroyNode(node);
  cluster.world().RunFor(10s);
  ASSERT_TRUE(RemoveDeadNodes(client, {"node0:7000", "node1:7000", "node2:7000"}, true));
  const auto repair = [&] {
    return client.Administer("repair", {{"accept_data_loss", true}}).value();
  };
  EXPECT_THAT(repair()["error"].dump(), HasSubstr("start more servers"));
  for (int count = 0; count < 2; ++count) cluster.AddNode();
  cluster.world().RunFor(3s);
  ASSERT_TRUE(client.Administer("node-drain", {{"nodes", {"node3:7000"}}, {"cancel", true}}));
  EXPECT_EQ(repair()["error"], "");
  EXPECT_EQ(client.Put("key", "value").ToString(), "ok");
  EXPECT_EQ(cluster.WaitUntilFullyReplicated().ToString(), "ok");
}

TEST(RecoveryRunbookTest, NodeThatRefusesToJoinIsNamedAndBlocksNoConfirmation) {
  SimCluster cluster({.configure_node = [](NodeOptions& options) {
    if (options.listen_address == "node3:7000") options.join_addresses = {"node1:7000"};
    if (options.listen_address == "node4:7000")
      options.join_addresses = {"node3:7000", "node0:7000"};
  }});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  cluster.world().RunFor(10s);
  for (const std::size_t node : {1, 2}) cluster.DestroyNode(node);
  cluster.world().RunFor(10s);
  ASSERT_TRUE(RemoveDeadNodes(client, {"node1:7000", "node2:7000"}, true));
  cluster.AddNode();
  cluster.world().network().CutLink(cluster.machine(0), cluster.machine(cluster.AddNode()));
  cluster.world().RunFor(3s);
  cluster.world().network().HealAllLinks();
  cluster.world().RunFor(60s);
  EXPECT_EQ(client.Get("key").value_or("failed"), "old");
  ASSERT_EQ(cluster.node(3)->context().membership.cluster_id(), ClusterId{});
  EXPECT_THAT(client.Administer("status").value()["problems"].dump(),
              HasSubstr("member in --join: node3:7000"));
}

void ExpectIdOfAReplacedLoopNamesOnlyThatLoop(bool stops_host, bool changes_address = false) {
  HostId host{};
  SimCluster cluster({.configure_node = [&](NodeOptions& options) {
    if (options.listen_address == "node3:7000" ||
        (changes_address && options.listen_address == "node4:7000")) {
      options.host = host;
      if (changes_address) options.listen_address += "/1";
    }
  }});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  host = HostId{ToInteger(cluster.node_id(0))};
  std::size_t loop = cluster.AddNode();
  cluster.world().RunFor(60s);
  const NodeId lost_id = cluster.node_id(loop);
  // The groups of that loop lose their quorum, so gossip does not forget it.
  for (const std::size_t node : {1, 2}) cluster.DestroyNode(node);
  if (changes_address) {
    cluster.DestroyNode(loop);
    loop = cluster.AddNode();
  } else {
    cluster.machine(loop).CutPower();
    cluster.machine(loop).disk().Wipe();
    ASSERT_TRUE(cluster.StartNode(loop).ok());
  }
  cluster.world().RunFor(20s);
  const std::vector<NodeId> live_ids = {cluster.node_id(0), cluster.node_id(loop)};
  const std::size_t observer = stops_host ? cluster.AddNode() : 0;
  if (stops_host) {
    cluster.world().RunFor(15s);
    for (const std::size_t node : {std::size_t{0}, loop}) cluster.machine(node).Crash();
  }
  const Membership& membership = cluster.node(observer)->context().membership;
  ASSERT_TRUE(membership.nodes().contains(lost_id));
  SimClient& operator_client =
      cluster.AddClient({.seeds = {cluster.machine(observer).address()}, .timeout = 30s});
  const Result<json> result =
      RemoveDeadNodes(operator_client, {"node1:7000", "node2:7000", FormatHexId(lost_id)}, true);
  ASSERT_TRUE(result) << result.error().ToString();
  EXPECT_GE(membership.GetNodeMode(lost_id), NodeMode::kDead);
  for (const NodeId node : live_ids) EXPECT_EQ(membership.GetNodeMode(node), NodeMode::kActive);
}

TEST(RecoveryRunbookTest, IdOfAReplacedEventLoopNamesOnlyThatLoop) {
  ExpectIdOfAReplacedLoopNamesOnlyThatLoop(/*stops_host=*/false);
}

TEST(RecoveryRunbookTest, IdOfAReplacedEventLoopDoesNotNameItsStoppedHost) {
  ExpectIdOfAReplacedLoopNamesOnlyThatLoop(/*stops_host=*/true);
}

TEST(RecoveryRunbookTest, IdOfAReplacedEventLoopDoesNotNameItsMovedHost) {
  ExpectIdOfAReplacedLoopNamesOnlyThatLoop(/*stops_host=*/true, /*changes_address=*/true);
}

TEST(RecoveryRunbookTest, DrainOfAStoppedNodeIsCancelledDespiteItsDeadPredecessor) {
  SimCluster cluster({.node_count = 4});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  cluster.machine(3).CutPower();
  cluster.world().RunFor(5s);
  ASSERT_TRUE(RemoveDeadNodes(client, {"node3:7000"}, false));
  cluster.machine(3).disk().Wipe();
  ASSERT_TRUE(cluster.StartNode(3).ok());
  cluster.world().RunFor(5s);
  ASSERT_TRUE(client.Administer("node-drain", {{"nodes", {"node3:7000"}}}));
  cluster.machine(3).Crash();
  const auto result =
      client.Administer("node-drain", {{"nodes", {"node3:7000"}}, {"cancel", true}});
  EXPECT_TRUE(result) << result.error().ToString();
}

TEST_F(ForcedRecoveryTest, NodeThatKeepsARangeWithheldIsNamedAndRaisesTheAlert) {
  http_address_ = "localhost:8400";
  const std::size_t observer = cluster_.AddNode();
  const NodeMonitor& monitor = cluster_.machine(observer).Own(
      std::make_unique<NodeMonitor>(std::vector{&cluster_.node(observer)->context()}));
  SimulatedMachine& silent = cluster_.machine(cluster_.AddNode());
  world_.RunFor(1s);
  ASSERT_TRUE(RepeatUntilDone(cluster_, client_, "node-drain", {silent.address()}));
  world_.RunFor(30s);
  source_ = cluster_.FindLeader("key")->replica().GetRoute();
  for (const Peer& member : source_.members) {
    if (member.id != cluster_.node_id(observer) && lost_nodes_.size() < 2)
      lost_nodes_.push_back(member);
  }
  DestroyLostNodes();
  // It fails before it has saved the removal, so it might still grant leases to the dead nodes.
  world_.network().SetFrameFilter([&silent](auto& /*from*/, auto& to, const Slice& bytes) {
    if (&to == &silent && DecodeFrame(bytes)->header.type == MessageType::kSaveRemoval)
      silent.Crash();
    return FrameFault{};
  });
  RemoveLostNodes();
  world_.network().SetFrameFilter(nullptr);
  world_.RunFor(40s);
  EXPECT_FALSE(client_.Get("key"));
  EXPECT_THAT(client_.Administer("status").value()["unavailable_ranges"].dump(),
              HasSubstr(silent.address() + " does not answer"));
  const std::string alert_input = "groups_without_quorum{thread=\"0\"} 0";
  EXPECT_THAT(prometheus::TextSerializer().Serialize(monitor.CollectMetrics()),
              testing::Not(HasSubstr(alert_input)));
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(60s);
  EXPECT_EQ(client_.Get("key"), "value");
  EXPECT_THAT(prometheus::TextSerializer().Serialize(monitor.CollectMetrics()),
              HasSubstr(alert_input));
}

TEST_F(ForcedRecoveryTest, OwnerlessKeysBeyondTheTimeLimitOfOneSearchRaiseTheAlert) {
  // A page of the listing holds about 250 buckets with such bounds.
  const auto split_buckets = [this] {
    for (int index = 0; index < 600; ++index) {
      cluster_.FindLeader("key")->SplitAt(fmt::format("{:a>1000}{:04}", "", index),
                                          [](const Status& /*status*/) {});
    }
  };
  cluster_.FindLeader("z")->SplitAt("z", [](const Status& /*status*/) {});
  world_.RunFor(100ms);
  cluster_.FindLeader("z")->HandOff({"z", GetEndKey()}, target_, [](const Status& /*status*/) {});
  WaitForProbe("handoff.finish_applied");
  lost_nodes_ = target_.members;
  DestroyLostNodes();
  RemoveLostNodes();
  world_.RunFor(120s);
  // Gossip forgets the route of the lost group, which would raise the alert by itself.
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) cluster_.machine(node).Crash();
  ASSERT_TRUE(cluster_.HealAll().ok());
  http_address_ = "localhost:8400";
  const std::size_t observer = cluster_.AddNode();
  world_.RunFor(60s);
  ASSERT_FALSE(cluster_.node(observer)->context().membership.groups().contains(target_.group));
  split_buckets();
  world_.RunFor(1s);
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    return FrameFault{.extra_delay = bytes.size() > 400'000 ? 1100ms : 0ms};
  });
  const json status = client_.Administer("status").value();
  ASSERT_EQ(status["unavailable_ranges_complete"], false);
  ASSERT_EQ(status["unavailable_ranges"], json::array());

  const NodeMonitor& monitor = cluster_.machine(observer).Own(
      std::make_unique<NodeMonitor>(std::vector{&cluster_.node(observer)->context()}));
  for (int round = 0; round < 15; ++round) {
    split_buckets();  // Empty buckets are merged again.
    world_.RunFor(3s);
  }
  EXPECT_THAT(prometheus::TextSerializer().Serialize(monitor.CollectMetrics()),
              HasSubstr("groups_without_quorum{thread=\"0\"} 1"));
  world_.network().SetFrameFilter(nullptr);
  ASSERT_EQ(client_.Administer("repair", {{"accept_data_loss", true}}).value()["error"], "");
  world_.RunFor(30s);
  EXPECT_THAT(prometheus::TextSerializer().Serialize(monitor.CollectMetrics()),
              HasSubstr("groups_without_quorum{thread=\"0\"} 0"));
}

}  // namespace
}  // namespace rpstore
