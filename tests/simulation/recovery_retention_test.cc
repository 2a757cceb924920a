// The retention period and cutoff after a forced recovery or a repair.

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "rpstore/key_codec.h"
#include "simulation/forced_recovery_fixture.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

std::string MakeKey(SimClient& client, const char* route, Duration age) {
  const WallTime time = client.machine().GetWallTime() - age;
  return EncodeKey(route, std::chrono::floor<Timestamp::duration>(time), "id").value();
}

TEST(StaleSurvivorRetentionTest, ReplacedPeriodExpiresNoRecoveredRecord) {
  SimCluster cluster({.settings = {{"retention", "3m"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_TRUE(client.Put(MakeKey(client, "R1", 0s), "value").ok());
  cluster.world().RunFor(5s);
  cluster.machine(0).Crash();
  ASSERT_TRUE(client.Administer("config-set", {{"retention", "1d"}}));
  const json lost_addresses = {cluster.machine(1).address(), cluster.machine(2).address()};
  for (const std::size_t node : {1, 2}) cluster.DestroyNode(node);
  ASSERT_TRUE(cluster.StartNode(0).ok());
  cluster.world().RunFor(15s);
  const auto removal = client.Administer(
      "node-remove", {{"nodes", lost_addresses}, {"dead", true}, {"accept_data_loss", true}});
  EXPECT_EQ(removal.value().value("suspended_retention", ""), "3m");
  cluster.machine(0).Crash();
  ASSERT_TRUE(cluster.StartNode(0).ok());
  cluster.world().RunFor(15s);
  ASSERT_TRUE(client.Administer(
      "node-remove", {{"nodes", lost_addresses}, {"dead", true}, {"accept_data_loss", true}}));
  cluster.AddNode();
  cluster.AddNode();
  cluster.world().RunFor(5min);
  EXPECT_EQ(client.Scan().value().records.size(), 1);
  const auto list_problems = [&] { return client.Administer("status").value()["problems"].dump(); };
  EXPECT_THAT(list_problems(), HasSubstr("retention_suspended"));

  ASSERT_TRUE(client.Administer("config-set", {{"retention", "1d"}}));
  EXPECT_THAT(list_problems(), testing::Not(HasSubstr("retention_suspended")));
  EXPECT_TRUE(client.Put(MakeKey(client, "R1", 25h), "value").IsKeyExpired());
}

class LostRangeRetentionTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {
    ForcedRecoveryTest::SetUp();
    ASSERT_TRUE(client_.Administer("config-set", {{"retention", "10s"}}));
    world_.RunFor(5min);
  }

  void LoseSourceAndRepair() {
    json addresses = json::array();
    for (const Peer& member : cluster_.FindLeader("R1")->replica().GetRoute().members) {
      addresses.push_back(member.address);
      cluster_.DestroyNode(*cluster_.FindNodeIndex(member.id));
    }
    world_.RunFor(10s);
    ASSERT_TRUE(client_.Administer(
        "node-remove", {{"nodes", addresses}, {"dead", true}, {"accept_data_loss", true}}));
    world_.RunFor(30s);
    ASSERT_EQ(client_.Administer("repair", {{"accept_data_loss", true}}).value()["error"], "");
    world_.RunFor(3s);
  }
};

TEST_F(LostRangeRetentionTest, RecreatedRangeHasTheCutoffOfTheRemainingOnes) {
  cluster_.FindLeader("R2")->SplitAt("R2", [](const Status& /*status*/) {});
  world_.RunFor(100ms);
  target_ = FindDisjointGroup({cluster_.FindLeader("R2")->replica().GetRoute()});
  // The first group is the one that `repair` would prefer.
  target_ = FindDisjointGroup({cluster_.FindLeader("R2")->replica().GetRoute(), target_});
  cluster_.FindLeader("R2")->HandOff({"R2", GetEndKey()}, target_, [](const Status& /*status*/) {});
  WaitForProbe("handoff.finish_applied");
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndRepair());
  EXPECT_EQ(client_.Administer("config-get").value()["retention"], "10s");
  EXPECT_TRUE(client_.Put(MakeKey(client_, "R1", 40s), "value").IsKeyExpired());
}

TEST_F(LostRangeRetentionTest, OnlyRangeHasACurrentCutoffOnceThePeriodIsSetAgain) {
  ASSERT_NO_FATAL_FAILURE(LoseSourceAndRepair());
  EXPECT_EQ(client_.Administer("status").value()["suspended_retention"], "10s");
  ASSERT_TRUE(client_.Administer("config-set", {{"retention", "10s"}}));
  EXPECT_TRUE(client_.Put(MakeKey(client_, "R1", 40s), "value").IsKeyExpired());
}

}  // namespace
}  // namespace rpstore
