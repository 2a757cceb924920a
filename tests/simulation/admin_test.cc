// The operator commands, against real nodes in the simulator.

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "cluster_report/cluster_report.h"
#include "cluster_report/report_collection.h"
#include "protocol/json_bytes.h"
#include "routing/wire_conversion.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using nlohmann::json;
using std::chrono::seconds;
using testing::HasSubstr;

constexpr int kRecordCount = 400;
constexpr char kKey[] = "key0200";

class AdminTest : public testing::Test {
 protected:
  void StartCluster(std::size_t node_count) {
    cluster_.emplace(SimClusterOptions{
        .node_count = node_count,
        .settings = {
            {"bucket-capacity", "4KiB"}, {"placement", "scatter"}, {"replace-after", "1h"}}});
    ASSERT_EQ(cluster_->Initialize().ToString(), "ok");
    client_ = &cluster_->AddClient({.timeout = seconds(30)});
    cluster_->world().RunFor(seconds(10));
    for (int index = 0; index < kRecordCount; ++index) {
      ASSERT_TRUE(client_->Put(fmt::format("key{:04}", index), std::string(100, 'v')).ok());
    }
    cluster_->world().RunFor(seconds(30));
    ASSERT_EQ(cluster_->WaitUntilFullyReplicated().ToString(), "ok");
  }

  json RunCommand(const std::string& command, const json& arguments = json::object()) {
    const Result<json> result = client_->Administer(command, arguments);
    EXPECT_TRUE(result) << command << ": " << result.error().ToString();
    return result.value();
  }

  std::string GetRefusal(const std::string& command, const json& arguments) {
    const Result<json> result = client_->Administer(command, arguments);
    return result ? "accepted" : result.error().ToString();
  }

  json NameNodes(const std::vector<std::size_t>& indexes, json arguments = json::object()) {
    for (const auto index : indexes) arguments["nodes"] += cluster_->machine(index).address();
    return arguments;
  }

  // Destroys `count` replicas of the group that owns kKey.
  std::vector<std::size_t> DestroyReplicas(std::size_t count) {
    std::vector<std::size_t> indexes = cluster_->FindReplicaNodes(kKey);
    indexes.resize(count);
    for (const std::size_t index : indexes) cluster_->DestroyNode(index);
    cluster_->world().RunFor(seconds(10));
    return indexes;
  }

  static bool ListsKey(const json& ranges, const std::string& key) {
    return std::any_of(ranges.begin(), ranges.end(),
                       [&](const json& range) { return GetRangeFields(range)->Contains(key); });
  }

  void ExpectAllRecords() {
    const Result<ScanResult> result = client_->Scan();
    ASSERT_TRUE(result) << result.error().ToString();
    EXPECT_EQ(result->records.size(), kRecordCount);
  }

  std::optional<SimCluster> cluster_;
  SimClient* client_ = nullptr;
};

TEST_F(AdminTest, StatusReachesRebootedNodesAtOnce) {
  StartCluster(25);
  client_ = &cluster_->AddClient({.seeds = {cluster_->machine(0).address()}});
  EXPECT_EQ(RunCommand("status")["nodes_up"], 25);
  for (std::size_t index = 1; index < 25; ++index) cluster_->machine(index).CutPower();
  ASSERT_TRUE(cluster_->HealAll().ok());
  EXPECT_EQ(RunCommand("status")["nodes_up"], 25);
  EXPECT_GT(cluster_->world().GetProbeCount("admin.report_retried"), 0);
}

TEST_F(AdminTest, BucketPagesTileTheKeySpaceAndMatchStatus) {
  StartCluster(5);
  std::string covered_until;
  std::size_t bucket_count = 0;
  for (json arguments = json::object(); !arguments.is_null();) {
    arguments["limit"] = 3;
    json page = RunCommand("buckets", arguments);
    EXPECT_LE(page["buckets"].size(), 3);
    for (const json& bucket : page["buckets"]) {
      EXPECT_EQ(bucket["low"], std::exchange(covered_until, GetRangeFields(bucket)->high));
      ++bucket_count;
    }
    arguments = page["next"];
  }
  EXPECT_EQ(covered_until, GetEndKey());
  EXPECT_GT(bucket_count, 10);

  json status = RunCommand("status");
  EXPECT_EQ(status["buckets"], bucket_count);
  EXPECT_EQ(status["nodes_up"], 5);
  EXPECT_EQ(status["groups_under_replicated"], 0);
  EXPECT_GT(status["handoffs"], 0);
  EXPECT_EQ(status["unavailable_ranges"], json::array());
}

TEST_F(AdminTest, StatusListsExactlyTheUnreadableKeys) {
  for (const std::size_t destroyed_count : {2, 3}) {
    StartCluster(8);
    const std::vector<std::size_t> destroyed = DestroyReplicas(destroyed_count);
    json status = RunCommand("status");
    EXPECT_EQ(status["nodes_down"], destroyed_count);
    const json& ranges = status["unavailable_ranges"];
    EXPECT_TRUE(ListsKey(ranges, kKey));
    EXPECT_THAT(ranges.dump(), HasSubstr(cluster_->machine(destroyed[0]).address()));
    for (int index = 0; index < kRecordCount; index += 20) {
      const std::string key = fmt::format("key{:04}", index);
      EXPECT_NE(ListsKey(ranges, key), client_->Get(key).has_value()) << key;
    }
  }
}

TEST_F(AdminTest, StatusCountsNodesWhoseFirstPacketIsSlowAsUp) {
  constexpr std::size_t kNodeCount = 40;
  // Lease renewals would use most links of so small a cluster.
  cluster_.emplace(SimClusterOptions{
      .node_count = kNodeCount,
      .configure_node = [](NodeOptions& options) { options.uses_membership_lease = false; }});
  ASSERT_TRUE(cluster_->Initialize().ok());
  client_ = &cluster_->AddClient({.seeds = {cluster_->machine(kNodeCount - 1).address()}});
  std::set<std::pair<const SimulatedMachine*, const SimulatedMachine*>> used_links;
  bool delays_new_links = false;
  cluster_->world().network().SetFrameFilter(
      [&](const SimulatedMachine& from, const SimulatedMachine& to, const Slice& /*frame*/) {
        if (!delays_new_links || &to == &client_->machine()) used_links.emplace(&from, &to);
        const bool is_slow =
            &from == &cluster_->machine(kNodeCount - 1) && !used_links.contains({&from, &to});
        return FrameFault{.extra_delay = seconds(is_slow ? 3 : 0)};
      });
  cluster_->world().RunFor(seconds(4));
  delays_new_links = true;
  json status = RunCommand("status");
  EXPECT_GT(cluster_->world().GetProbeCount("admin.report_relayed"), kNodeCount / 4);
  EXPECT_EQ(status["nodes_up"], kNodeCount);
  EXPECT_EQ(status["groups_unavailable"], 0);
}

TEST_F(AdminTest, StatusOfALargeClusterOpensFewConnectionsAndOutlastsASilentRelay) {
  constexpr std::size_t kNodeCount = 100;
  cluster_.emplace(SimClusterOptions{
      .node_count = kNodeCount,
      .configure_node = [](NodeOptions& options) { options.uses_membership_lease = false; }});
  ASSERT_TRUE(cluster_->Initialize().ok());
  cluster_->world().RunFor(seconds(4));
  std::map<NodeId, std::size_t> indexes;
  for (std::size_t index = 0; index < kNodeCount; ++index)
    indexes[cluster_->node(index)->context().membership.self().peer.id] = index;
  const std::size_t first_relay = indexes.begin()->second;
  const std::size_t collector = kNodeCount - (first_relay == kNodeCount - 1 ? 2 : 1);
  client_ = &cluster_->AddClient({.seeds = {cluster_->machine(collector).address()}});
  const Transport& transport = cluster_->node(collector)->context().transport;
  const std::uint64_t connection_count = transport.GetStats().open_connections;

  std::map<NodeId, wire::NodeReportRequest> requests;
  for (const auto& [id, index] : indexes) requests[id] = {};
  const auto reports =
      AwaitResult<std::map<NodeId, wire::NodeReport>>(cluster_->world(), [&](auto done) {
        // The timeout of a first retry.
        CollectReports(cluster_->node(collector)->context(), requests, done,
                       std::chrono::milliseconds(250));
      });
  EXPECT_EQ(reports.size(), kNodeCount);
  EXPECT_EQ(RunCommand("status")["nodes_up"], kNodeCount);
  EXPECT_LE(transport.GetStats().open_connections, connection_count + 20);

  cluster_->machine(first_relay).Pause();
  EXPECT_EQ(RunCommand("status")["nodes_up"], kNodeCount - 1);
}

TEST_F(AdminTest, VerifyPassesWhileBucketsSplitAndMove) {
  StartCluster(5);
  const json handoffs_before = RunCommand("status")["handoffs"];
  int write_count = 0;
  const auto writer =
      client_->machine().runtime().ScheduleRepeating(std::chrono::milliseconds(1), [&] {
        client_->StartWrite({{.key = fmt::format("{}/{}", write_count % 50, write_count),
                              .value = std::string(500, 'v')}},
                            [](const auto&) {});
        ++write_count;
      });
  for (int round = 0; round < 5; ++round)
    EXPECT_EQ(RunCommand("verify")["problems"], json::array());
  EXPECT_GT(RunCommand("status")["handoffs"], handoffs_before.get<int>() + 20);
}

TEST_F(AdminTest, VerifyFinishesWhenAReplicaIsRepairedMeanwhile) {
  StartCluster(3);
  SimulatedDisk& disk = cluster_->machine(0).disk();
  for (const std::string& path : disk.ListFiles(".seg")) disk.FlipBit(path, 0);
  EXPECT_EQ(RunCommand("verify")["problems"], json::array());
  EXPECT_GT(cluster_->world().GetProbeCount("group.corruption_reported"), 0);
}

TEST_F(AdminTest, VerifyRepeatsAHashThatAReplicaHasLost) {
  StartCluster(3);
  // A replica retains only its latest hashes, so these displace the command's before its next poll.
  cluster_->world().ScheduleAction(std::chrono::milliseconds(100), [this] {
    for (std::uint64_t hash_id = 1; hash_id <= 8; ++hash_id) {
      cluster_->FindLeader(kKey)->StartHash(hash_id, [](const Status&) {});
    }
  });
  EXPECT_EQ(RunCommand("verify")["problems"], json::array());
  EXPECT_EQ(cluster_->world().GetProbeCount("admin.hash_repeated"), 1);
}

TEST_F(AdminTest, VerifyWaitsForAMemberAlthoughThreeReplicasReport) {
  StartCluster(4);
  const std::vector<std::size_t> members = cluster_->FindReplicaNodes(kKey);
  const std::size_t outsider = 0 + 1 + 2 + 3 - members.at(0) - members.at(1) - members.at(2);
  const GroupRoute& route = cluster_->node(outsider)->context().membership.groups().at(
      GroupId{client_->Locate(kKey).value().group});
  wire::NodeReport report;
  wire::ReplicaReport& replica = *report.add_replicas();
  ToWire(route, *replica.mutable_route());
  replica.set_node(ToInteger(cluster_->node_id(outsider)));
  replica.set_starts_recovery(true);
  Transport& transport = cluster_->node(outsider)->context().transport;
  transport.SetHandler(MessageType::kNodeReport, [&transport, report](const Incoming& incoming) {
    transport.Reply(incoming.reply_token, report, {});
  });
  cluster_->DestroyNode(members.back());
  client_ = &cluster_->AddClient({.seeds = {cluster_->machine(members.front()).address()},
                                  .timeout = std::chrono::minutes(5)});
  EXPECT_THAT(RunCommand("verify")["problems"].dump(),
              HasSubstr(fmt::format("group {:016x} cannot be checked", replica.route().group())));
}

TEST_F(AdminTest, VerifyReportsKeysWithoutOwnerOrWithTwo) {
  StartCluster(8);
  DestroyReplicas(3);
  EXPECT_THAT(RunCommand("verify")["problems"].dump(), HasSubstr("no reachable owner"));

  // CreateFirstBucket on a second group is the misuse that its contract forbids.
  cluster_.emplace(SimClusterOptions{});
  ASSERT_TRUE(cluster_->Initialize().ok());
  client_ = &cluster_->AddClient({.timeout = seconds(30)});
  cluster_->world().RunFor(seconds(10));
  for (BucketGroup* group : cluster_->node(0)->context().buckets.groups()) {
    if (group->replica().IsLeader()) group->CreateFirstBucket([](const Status&) {});
  }
  EXPECT_THAT(RunCommand("verify")["problems"].dump(), HasSubstr("two owners"));
}

TEST_F(AdminTest, ConfigSetReachesEveryNodeOrChangesNothing) {
  StartCluster(3);
  EXPECT_THAT(GetRefusal("config-set", {{"addressing", "image"}, {"placement", "random"}}),
              HasSubstr("invalid_argument: placement"));
  RunCommand("config-set", {{"replace-after", "5m"}});
  cluster_->world().RunFor(seconds(5));
  for (Node* node : cluster_->ListRunningNodes()) {
    EXPECT_EQ(node->context().membership.settings().replace_after, seconds(300));
    EXPECT_EQ(node->context().membership.settings().addressing, Addressing::kIndex);
  }
}

TEST_F(AdminTest, MalformedCommandsAreRefusedWithoutLeakingSlots) {
  StartCluster(3);
  for (int repetition = 0; repetition < 50; ++repetition) {
    for (const char* command : {"config-set", "node-drain", "buckets", "no-such-command"}) {
      EXPECT_THAT(GetRefusal(command, {{"limit", {1}}}), HasSubstr("invalid_argument")) << command;
    }
  }
  EXPECT_THAT(GetRefusal("node-drain", {{"nodes", {"absent:1"}}}), HasSubstr("not_found"));
  EXPECT_EQ(RunCommand("status")["nodes_up"], 3);
}

TEST_F(AdminTest, WriterMayInspectButNotAdminister) {
  StartCluster(3);
  cluster_->world().network().SetRole(client_->machine(), Role::kWriter);
  EXPECT_EQ(RunCommand("config-get")["placement"], "scatter");
  EXPECT_THAT(GetRefusal("config-set", {{"retention", "1s"}}), HasSubstr("permission_denied"));
}

TEST_F(AdminTest, StoppingIsUnsafeWhileAnotherReplicaIsDown) {
  StartCluster(3);
  EXPECT_EQ(RunCommand("node-safe-to-stop", NameNodes({0}))["safe"], true);
  EXPECT_EQ(RunCommand("node-safe-to-stop", NameNodes({0, 1}))["safe"], false);
  cluster_->machine(1).Pause();
  json result = RunCommand("node-safe-to-stop", NameNodes({0}));
  EXPECT_EQ(result["safe"], false);
  EXPECT_THAT(result["reasons"].dump(), HasSubstr(cluster_->machine(1).address()));
}

TEST_F(AdminTest, RemoveMovesReplicasButNeverBelowThreeNodes) {
  StartCluster(4);
  for (int attempt = 0; RunCommand("node-remove", NameNodes({0}))["done"] != true; ++attempt) {
    ASSERT_LT(attempt, 120);
    cluster_->world().RunFor(seconds(1));
  }
  cluster_->DestroyNode(0);
  cluster_->world().RunFor(seconds(5));
  json status = RunCommand("status");
  EXPECT_EQ(status["nodes_down"], 0);
  EXPECT_EQ(status["groups_under_replicated"], 0);
  EXPECT_THAT(GetRefusal("node-drain", NameNodes({1})), HasSubstr("add a node first"));
  ExpectAllRecords();
}

TEST_F(AdminTest, DeadNodeIsReplacedWithoutWaiting) {
  StartCluster(5);
  EXPECT_THAT(GetRefusal("node-remove", NameNodes({0}, {{"dead", true}})), HasSubstr("is up"));
  json result = RunCommand("node-remove", NameNodes(DestroyReplicas(1), {{"dead", true}}));
  EXPECT_EQ(result["affected_ranges"], json::array());
  EXPECT_EQ(cluster_->WaitUntilFullyReplicated().ToString(), "ok");
  ExpectAllRecords();
}

TEST_F(AdminTest, RecoveryFromOneReplicaNeedsAcceptDataLoss) {
  StartCluster(5);
  json arguments = NameNodes(DestroyReplicas(2), {{"dead", true}});
  EXPECT_THAT(GetRefusal("node-remove", arguments), HasSubstr("--accept-data-loss"));
  EXPECT_FALSE(client_->Get(kKey));

  arguments.update({{"accept_data_loss", true}, {"powered_off", true}});
  EXPECT_TRUE(ListsKey(RunCommand("node-remove", arguments)["affected_ranges"], kKey));
  EXPECT_EQ(cluster_->WaitUntilFullyReplicated().ToString(), "ok");
  ExpectAllRecords();
  EXPECT_EQ(RunCommand("verify")["problems"], json::array());
}

}  // namespace
}  // namespace rpstore
