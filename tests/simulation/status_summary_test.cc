#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "protocol/frame.h"
#include "rpstore/key_codec.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::ElementsAre;

class StatusSummaryTest : public testing::Test {
 protected:
  // Node i is in zones[i].
  void StartCluster(const std::vector<std::string>& zones) {
    const auto assign_zone = [zones](NodeOptions& options) {
      options.zone = zones.at(std::stoul(options.listen_address.substr(std::size("node") - 1)));
    };
    cluster_.emplace(SimClusterOptions{.node_count = zones.size(), .configure_node = assign_zone});
    ASSERT_TRUE(cluster_->Initialize().ok());
    client_ = &cluster_->AddClient({.timeout = 30s});
    cluster_->world().RunFor(60s);
    ASSERT_TRUE(cluster_->WaitUntilFullyReplicated().ok());
  }

  std::vector<std::string> ListProblemKinds() {
    status_ = client_->Administer("status").value();
    std::vector<std::string> kinds;
    for (const json& problem : status_["problems"]) kinds.push_back(problem["kind"]);
    return kinds;
  }

  std::optional<SimCluster> cluster_;
  SimClient* client_ = nullptr;
  json status_;
};

TEST_F(StatusSummaryTest, OutagePrecedesWarnings) {
  StartCluster({"a", "b", "c", "a", "b", "c"});
  EXPECT_THAT(ListProblemKinds(), ElementsAre());
  ASSERT_EQ(status_["versions"].size(), 1);
  EXPECT_EQ(status_["versions"].front(), 6);
  for (const std::size_t index : cluster_->FindReplicaNodes("key")) cluster_->DestroyNode(index);
  cluster_->world().RunFor(10s);
  EXPECT_THAT(ListProblemKinds(), ElementsAre("ranges_unavailable", "groups_unavailable",
                                              "nodes_down", "groups_under_replicated"));
  ASSERT_EQ(status_["zones"].size(), 3);
  for (const json& zone : status_["zones"]) {
    EXPECT_EQ(zone["nodes_up"], 1);
    EXPECT_EQ(zone["nodes_down"], 1);
  }
}

TEST_F(StatusSummaryTest, DrainingTheLastNodeOfAZoneIsReported) {
  StartCluster({"a", "b", "c", "a"});
  ASSERT_TRUE(client_->Administer("node-drain", {{"nodes", {cluster_->machine(2).address()}}}));
  cluster_->world().RunFor(60s);
  EXPECT_THAT(ListProblemKinds(), ElementsAre("zone_majority", "zone_needed_for_leases"));
  EXPECT_EQ(status_["groups_with_zone_majority"], status_["groups"]);
  EXPECT_EQ(status_["group_details"][0]["majority_zone"], "a");
}

TEST_F(StatusSummaryTest, FullDisksAreCritical) {
  StartCluster({"a", "b", "c"});
  for (std::size_t index = 0; index < 3; ++index) {
    SimulatedMachine& machine = cluster_->machine(index);
    const auto ballast =
        machine.runtime().file_system().OpenFile("/data/ballast", OpenMode::kCreateOrTruncate);
    ASSERT_TRUE(ballast.value()->Write(0, std::string(16 << 20, 'x')).ok());
    machine.disk().SetCapacity(machine.disk().GetUsedBytes() + (512 << 10));
  }
  cluster_->world().RunFor(5s);
  ASSERT_EQ(client_->Put("key", "value").code(), StatusCode::kDiskFull);
  EXPECT_THAT(ListProblemKinds(), ElementsAre("disk_full"));
}

TEST_F(StatusSummaryTest, DamagedReplicaIsReportedAndMakesStoppingUnsafe) {
  StartCluster({"a", "b", "c"});
  cluster_->world().network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kOpenSnapshot};
  });
  const std::vector<std::size_t> members = cluster_->FindReplicaNodes("key");
  const NodeContext& damaged = cluster_->node(members[1])->context();
  Replica* replica = damaged.groups.FindReplica(cluster_->FindLeader("key")->replica().group());
  damaged.runtime.Post([replica] { replica->ReportCorruption({StatusCode::kCorruption, "test"}); });
  cluster_->world().RunFor(5s);
  EXPECT_THAT(ListProblemKinds(), ElementsAre("groups_under_replicated", "replicas_damaged"));
  const json nodes = json::array({cluster_->machine(members[2]).address()});
  EXPECT_EQ(client_->Administer("node-safe-to-stop", {{"nodes", nodes}}).value()["safe"], false);
}

TEST_F(StatusSummaryTest, TwoHungDisksAreAnOutageAndMakeStoppingUnsafe) {
  StartCluster({"a", "b", "c"});
  const std::vector<std::size_t> members = cluster_->FindReplicaNodes("key");
  for (const std::size_t index : {members[1], members[2]})
    cluster_->machine(index).disk().SetHung(true);
  const json nodes = json::array({cluster_->machine(members[0]).address()});
  EXPECT_EQ(client_->Administer("node-safe-to-stop", {{"nodes", nodes}}).value()["safe"], false);
  ASSERT_FALSE(cluster_->AddClient({.timeout = 10s}).Put("key", "value").ok());
  EXPECT_THAT(ListProblemKinds(), testing::Contains("ranges_unavailable"));
  ASSERT_TRUE(cluster_->HealAll().ok());
  cluster_->world().RunFor(10s);
  EXPECT_THAT(ListProblemKinds(), ElementsAre());
}

TEST_F(StatusSummaryTest, DrainThatLeavesTwoActiveNodesIsReported) {
  StartCluster({"a", "b", "c"});
  cluster_->node(0)->context().membership.PublishNodeMode(cluster_->node_id(0),
                                                          NodeMode::kDraining);
  cluster_->world().RunFor(5s);
  EXPECT_THAT(ListProblemKinds(), ElementsAre("few_active_nodes"));
}

TEST_F(StatusSummaryTest, ZoneNamesThatDifferByCaseAreReported) {
  StartCluster({"rack-0", "Rack-0", "rack-1"});
  EXPECT_THAT(ListProblemKinds(), ElementsAre("zone_majority", "zone_spelling"));
  EXPECT_THAT(status_["problems"].dump(), testing::HasSubstr("Rack-0 and rack-0"));
}

TEST_F(StatusSummaryTest, BusiestRoutesAndRangesAreRankedWithTheirNodes) {
  StartCluster({"a", "b", "c", "a", "b", "c"});
  ASSERT_TRUE(client_->Administer("config-set", {{"bucket-capacity", "32MiB"}}));
  SimulatedWorld& world = cluster_->world();
  ASSERT_TRUE(AwaitResult<Status>(world, [&](auto done) {
                cluster_->FindLeader("R2")->SplitAt("R2", done);
              }).ok());
  // R2 receives 300 writes a second, and R1 100.
  for (int index = 0; index < 2000; ++index) {
    const std::string key =
        EncodeKey(index % 4 == 0 ? "R1" : "R2", {}, std::to_string(index)).value();
    client_->StartWrite({{.key = key}}, [](const auto& /*statuses*/) {});
    world.RunFor(2500us);
  }
  const json status = client_->Administer("status").value();
  const json& routes = status["busiest_routes"];
  ASSERT_EQ(routes.size(), 2) << routes;
  EXPECT_EQ(routes[0]["route"], "R2");
  EXPECT_NEAR(routes[0]["writes_per_second"].get<double>(), 300, 60);
  EXPECT_NEAR(routes[1]["writes_per_second"].get<double>(), 100, 60);
  ASSERT_EQ(routes[0]["nodes"].size(), 3);
  EXPECT_EQ(routes[0]["nodes"][0],
            cluster_->machine(cluster_->FindReplicaNodes("R2/")[0]).address());
  const json& range = status["busiest_ranges"].at(0);
  EXPECT_EQ(range["low"], "R2");
  EXPECT_NEAR(range["writes_per_second"].get<double>(), 300, 60);
  EXPECT_EQ(range["nodes"], routes[0]["nodes"]);

  world.RunFor(60s);
  EXPECT_EQ(client_->Administer("status").value()["busiest_routes"], json::array());
}

}  // namespace
}  // namespace rpstore
