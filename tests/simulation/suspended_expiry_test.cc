// A drain while groups have suspended their expiry, and so hand off no range.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "rpstore/key_codec.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class SuspendedExpiryTest : public testing::Test {
 protected:
  static constexpr std::size_t kNodeCount = 10;
  static constexpr std::size_t kSeed = kNodeCount - 1;

  // The period changes to 30d, and each route gets an older record after the command's check.
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    for (int count = 0; count < 8; ++count) ASSERT_NO_FATAL_FAILURE(PutInEachRoute(0s));
    world_.RunFor(30s);
    cluster_.AddClient({.seeds = {cluster_.machine(kSeed).address()}, .timeout = 20s})
        .core()
        .Administer("config-set", R"({"retention":"30d"})", [](const auto& /*result*/) {});
    const ClusterSettings& settings = cluster_.node(0)->context().membership.settings();
    ASSERT_TRUE(world_.RunUntil([&] {
      return settings.GetEntry(GetReservationName("retention")).text.starts_with("30d");
    }));
    cluster_.machine(kSeed).Pause();
    ASSERT_NO_FATAL_FAILURE(PutInEachRoute(960h));
    cluster_.machine(kSeed).Resume();
    world_.RunFor(30s);
    ASSERT_THAT(client_.Administer("status").value()["problems"].dump(),
                testing::HasSubstr("expiry_suspended"));
  }

  void PutInEachRoute(Duration age) {
    const auto time = std::chrono::time_point_cast<Timestamp::duration>(
        client_.machine().runtime().GetWallTime() - age);
    std::vector<Mutation> puts(200, {Mutation::Kind::kPut, "", std::string(500, 'v')});
    for (std::size_t route = 0; route < puts.size(); ++route) {
      puts[route].key = EncodeKey(fmt::format("R{}", route), time, "id").value();
    }
    ASSERT_EQ(FindFirstError(client_.Write(puts)).ToString(), "ok");
  }

  // Returns whether all but three nodes are drained within two minutes.
  bool DrainToThreeNodes() {
    nlohmann::json arguments;
    for (std::size_t index = 3; index < kNodeCount; ++index) {
      arguments["nodes"] += cluster_.machine(index).address();
    }
    for (int round = 0; round < 24; ++round) {
      const Result<nlohmann::json> reply = client_.Administer("node-drain", arguments);
      if (reply && reply->at("done") == true) return true;
      world_.RunFor(5s);
    }
    return false;
  }

  SimCluster cluster_{{.node_count = kNodeCount,
                       .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
};

TEST_F(SuspendedExpiryTest, LargeDrainFinishes) { EXPECT_TRUE(DrainToThreeNodes()); }

}  // namespace
}  // namespace rpstore
