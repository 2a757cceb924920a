// Recovery of a group from one replica that has missed a part of a handoff.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

struct RepairCase {
  const char* name;
  bool source_is_recovered;  // Otherwise the target is.
  // The survivor is cut off at the first probe, and the other two replicas die at the second.
  const char* isolation_probe;
  const char* destruction_probe;
  const char* expected_change;  // Empty if the groups settle the handoff by themselves.
  bool record_survives;
};

void PrintTo(const RepairCase& repair_case, std::ostream* stream) { *stream << repair_case.name; }

class RepairTest : public testing::TestWithParam<RepairCase> {
 protected:
  // Returns a group that shares no node with `route`.
  GroupRoute FindDisjointGroup(const GroupRoute& route) {
    for (const auto& [id, other] : cluster_.node(0)->context().membership.groups()) {
      if (std::find_first_of(other.members.begin(), other.members.end(), route.members.begin(),
                             route.members.end()) == other.members.end()) {
        return other;
      }
    }
    return {};
  }

  void WaitForProbe(const char* probe) {
    ASSERT_TRUE(world_.RunUntil([&] { return world_.GetProbeCount(probe) > 0; })) << probe;
  }

  SimCluster cluster_{{.node_count = 12, .settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
};

TEST_P(RepairTest, EveryKeyHasOneOwnerAgain) {
  ASSERT_TRUE(cluster_.Initialize().ok());
  world_.RunFor(60s);
  SimClient& client = cluster_.AddClient({.timeout = 120s});
  ASSERT_TRUE(client.Put("key", "value").ok());
  const GroupRoute source = cluster_.FindLeader("key")->replica().GetRoute();
  const GroupRoute target = FindDisjointGroup(source);
  const GroupRoute& recovered = GetParam().source_is_recovered ? source : target;
  const Peer survivor =
      recovered.members.at(recovered.members.at(0).id == recovered.leader ? 1 : 0);
  // The survivor's disk is the faster one, so it holds every entry that is committed.
  for (const Peer& member : recovered.members) {
    if (member == survivor) continue;
    cluster_.machine(*cluster_.FindNodeIndex(member.id)).disk().SetLatency(5ms, 5ms);
  }

  cluster_.FindLeader("key")->HandOff(KeyRange::All(), target, [](const Status& /*status*/) {});
  WaitForProbe(GetParam().isolation_probe);
  world_.network().IsolateMachine(cluster_.machine(*cluster_.FindNodeIndex(survivor.id)));
  WaitForProbe(GetParam().destruction_probe);
  std::vector<std::string> dead_addresses;
  for (const Peer& member : recovered.members) {
    if (member == survivor) continue;
    cluster_.DestroyNode(*cluster_.FindNodeIndex(member.id));
    dead_addresses.push_back(member.address);
  }
  world_.RunFor(1s);
  world_.network().HealAllLinks();
  world_.RunFor(10s);
  const Result<json> removal = client.Administer(
      "node-remove", {{"nodes", dead_addresses}, {"dead", true}, {"accept_data_loss", true}});
  ASSERT_TRUE(removal) << removal.error().ToString();
  ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  world_.RunFor(5s);

  const json result = client.Administer("repair", {{"accept_data_loss", true}}).value();
  EXPECT_EQ(result["ok"], true) << result;
  EXPECT_EQ(result["changes"].empty(), *GetParam().expected_change == '\0') << result;
  EXPECT_NE(result["changes"].dump().find(GetParam().expected_change), std::string::npos) << result;
  EXPECT_EQ(client.Administer("verify").value()["problems"], json::array());
  EXPECT_EQ(client.Scan().value().records.size(), GetParam().record_survives ? 1 : 0);
  EXPECT_TRUE(client.Put("key", "new").ok());
}

INSTANTIATE_TEST_SUITE_P(
    , RepairTest,
    testing::Values(RepairCase{"SourceLostTheCommit", true, "handoff.begin_proposed",
                               "handoff.finish_proposed", "deleted its copy", true},
                    RepairCase{"SourceLostTheBegin", true, "handoff.begin_proposed",
                               "handoff.prepare_applied", "discarded the staged copy", true},
                    RepairCase{"TargetLostAllBeforeConfirming", false, "handoff.begin_proposed",
                               "handoff.commit_proposed", "", true},
                    RepairCase{"TargetLostTheActivation", false, "handoff.commit_proposed",
                               "handoff.finish_proposed", "activated the staged copy", true},
                    RepairCase{"TargetLostAllAfterConfirming", false, "handoff.begin_proposed",
                               "handoff.finish_proposed", "created an empty bucket", false}),
    testing::PrintToStringParamName());

TEST(HealthyRepairTest, ChangesNothingWhileBucketsMove) {
  SimCluster cluster(
      {.node_count = 6, .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  SimClient& client = cluster.AddClient({.timeout = 30s});
  EXPECT_EQ(client.Administer("repair").error().code(), StatusCode::kInvalidArgument);
  RouteLoad load(cluster, 2000, 10);
  for (const TimePoint end = cluster.world().Now() + 5s; cluster.world().Now() < end;) {
    const json result = client.Administer("repair", {{"accept_data_loss", true}}).value();
    ASSERT_EQ(result["changes"], json::array());
    cluster.world().RunFor(20ms);
  }
  load.Stop();
  EXPECT_EQ(client.Scan().value().records.size(), load.acknowledged_count());
}

}  // namespace
}  // namespace rpstore
