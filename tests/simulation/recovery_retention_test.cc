// The retention period and cutoff after a forced recovery or a repair.

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "protocol/frame.h"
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

// Node 0 stores a record, misses the change of its period from 3m to 1d, and is the sole survivor.
class StaleSurvivorRetentionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(client_.Put(MakeKey(client_, "R1", 0s), "value").ok());
    cluster_.world().RunFor(5s);
  }

  void SetRetention(const char* value) {
    ASSERT_TRUE(client_.Administer("config-set", {{"retention", value}}));
  }

  void LoseNodesWithLaterPeriod() {
    cluster_.world().RunFor(1s);
    cluster_.machine(0).Crash();
    cluster_.machine(0).disk().SetFull(false);
    SetRetention("1d");
    for (const std::size_t node : {1, 2}) cluster_.DestroyNode(node);
  }

  // Starts node 0, and returns the result of the forced recovery.
  json RecoverSurvivor() {
    EXPECT_TRUE(cluster_.StartNode(0).ok());
    cluster_.world().RunFor(15s);
    const json addresses = {cluster_.machine(1).address(), cluster_.machine(2).address()};
    return client_
        .Administer("node-remove", {{"nodes", addresses},
                                    {"dead", true},
                                    {"accept_data_loss", true},
                                    {"powered_off", true}})
        .value();
  }

  void AddNodesAndExpectRecord() {
    cluster_.AddNode();
    cluster_.AddNode();
    cluster_.world().RunFor(5min);
    EXPECT_EQ(client_.Scan().value().records.size(), 1);
  }

  std::string ListProblems() { return client_.Administer("status").value()["problems"].dump(); }

  SimCluster cluster_{{}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
};

TEST_F(StaleSurvivorRetentionTest, ReplacedPeriodExpiresNoRecoveredRecord) {
  SetRetention("3m");
  LoseNodesWithLaterPeriod();
  EXPECT_EQ(RecoverSurvivor().value("suspended_retention", ""), "3m");
  cluster_.machine(0).Crash();
  RecoverSurvivor();
  AddNodesAndExpectRecord();
  EXPECT_THAT(ListProblems(), HasSubstr("retention_suspended"));

  SetRetention("1d");
  EXPECT_THAT(ListProblems(), testing::Not(HasSubstr("retention_suspended")));
  EXPECT_TRUE(client_.Put(MakeKey(client_, "R1", 25h), "value").IsKeyExpired());
}

TEST_F(StaleSurvivorRetentionTest, ReplacedPeriodThatOnlyTheLogHasExpiresNoRecoveredRecord) {
  cluster_.machine(0).disk().SetFull(true);
  SetRetention("3m");
  LoseNodesWithLaterPeriod();
  RecoverSurvivor();
  AddNodesAndExpectRecord();
}

TEST_F(StaleSurvivorRetentionTest, SuspensionReachesTheSurvivorWithoutGossip) {
  SetRetention("3m");
  LoseNodesWithLaterPeriod();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  cluster_.AddNode();
  cluster_.world().RunFor(15s);
  const ClusterSettings& seed_settings = cluster_.node(3)->context().membership.settings();
  cluster_.world().network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = !seed_settings.retention && frame &&
                              frame->header.type == MessageType::kGossip};
  });
  const json addresses = {cluster_.machine(1).address(), cluster_.machine(2).address()};
  ASSERT_TRUE(cluster_.AddClient({.seeds = {cluster_.machine(3).address()}, .timeout = 30s})
                  .Administer("node-remove", {{"nodes", addresses},
                                              {"dead", true},
                                              {"accept_data_loss", true},
                                              {"powered_off", true}}));
  EXPECT_EQ(cluster_.node(0)->context().membership.settings().suspended_retention, "3m");
}

TEST_F(StaleSurvivorRetentionTest, FirstWriteAfterTheSuspensionIsNotRefusedAsExpired) {
  SetRetention("3m");
  LoseNodesWithLaterPeriod();
  ASSERT_EQ(RecoverSurvivor().value("suspended_retention", ""), "3m");
  cluster_.AddNode();
  cluster_.AddNode();
  EXPECT_EQ(client_.Put(MakeKey(client_, "R1", 1h), "value").ToString(), "ok");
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
        "node-remove",
        {{"nodes", addresses}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}}));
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
