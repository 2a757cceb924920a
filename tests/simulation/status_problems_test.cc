#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::ElementsAre;

class StatusProblemsTest : public testing::Test {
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

TEST_F(StatusProblemsTest, OutagePrecedesWarnings) {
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

TEST_F(StatusProblemsTest, DrainingTheLastNodeOfAZoneIsReported) {
  StartCluster({"a", "b", "c", "a"});
  ASSERT_TRUE(client_->Administer("node-drain", {{"nodes", {cluster_->machine(2).address()}}}));
  cluster_->world().RunFor(60s);
  EXPECT_THAT(ListProblemKinds(), ElementsAre("zone_majority"));
  EXPECT_EQ(status_["groups_with_zone_majority"], status_["groups"]);
  EXPECT_EQ(status_["group_details"][0]["majority_zone"], "a");
}

TEST_F(StatusProblemsTest, ZoneNamesThatDifferByCaseAreReported) {
  StartCluster({"rack-0", "Rack-0", "rack-1"});
  EXPECT_THAT(ListProblemKinds(), ElementsAre("zone_majority", "zone_spelling"));
  EXPECT_THAT(status_["problems"].dump(), testing::HasSubstr("Rack-0 and rack-0"));
}

}  // namespace
}  // namespace rpstore
