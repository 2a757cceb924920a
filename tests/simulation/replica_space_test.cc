// Drains and rebuilds whose only target has little disk space.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "placement/topology.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

// Three nodes store 3 MiB of records. A fourth has about 2 MiB above its reserve of 12.8 MiB.
class ReplicaSpaceTest : public testing::TestWithParam</*has_large_memtables=*/bool> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    SimulatedMachine& machine = cluster_.machine(cluster_.AddNode());
    machine.disk().SetCapacity(64 << 20);
    ASSERT_TRUE(
        WriteCheckedFile(machine.runtime().file_system(), "/filler", 1, std::string(49 << 20, 'x'))
            .ok());
    cluster_.world().RunFor(60s);
    ASSERT_EQ(GetTargetPressure(), DiskPressure::kHigh);
    std::mt19937 generator(1);
    std::string value(64 << 10, 0);
    for (int index = 0; index < 48; ++index) {
      std::ranges::generate(value, [&] { return static_cast<char>(generator()); });
      ASSERT_TRUE(client_.Put(fmt::format("key{}", index), value).ok());
    }
  }

  DiskPressure GetTargetPressure() {
    return cluster_.node(kTarget)->context().membership.self().load.disk_pressure;
  }

  std::string ListProblems() { return client_.Administer("status").value().at("problems").dump(); }

  // Checks that the replica of node 2 moves only once the target has space.
  void ExpectReplacementWaitsForSpace() {
    const NodeId leaving = cluster_.node_id(2);
    cluster_.world().RunFor(2min);
    EXPECT_EQ(GetTargetPressure(), DiskPressure::kHigh);
    EXPECT_EQ(client_.Put("key0", "after").ToString(), "ok");
    EXPECT_THAT(ListProblems(), HasSubstr("lack the disk space for a replica: " +
                                          cluster_.machine(kTarget).address()));

    // Twice the replica now fits above the reserve, but without a margin for further writes.
    cluster_.machine(kTarget).disk().SetCapacity(70 << 20);
    cluster_.world().RunFor(60s);
    EXPECT_THAT(ListProblems(), HasSubstr("no_replica_space"));

    cluster_.machine(kTarget).disk().SetCapacity(256 << 20);
    cluster_.world().RunFor(60s);
    for (const Peer& member : cluster_.FindLeader("key0")->replica().GetRoute().members) {
      EXPECT_NE(member.id, leaving);
    }
    EXPECT_THAT(ListProblems(), Not(HasSubstr("no_replica_space")));
  }

  static constexpr std::size_t kTarget = 3;
  SimCluster cluster_{
      {.settings = {{"replace-after", "5s"}}, .configure_node = [](NodeOptions& options) {
         if (GetParam() && options.listen_address != "node3:7000") UseDefaultLimits(options);
       }}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
};

TEST_P(ReplicaSpaceTest, DrainMovesNoReplicaThatFillsTheTargetDisk) {
  ASSERT_TRUE(client_.Administer("node-drain", {{"nodes", {cluster_.machine(2).address()}}}));
  ExpectReplacementWaitsForSpace();
}

TEST_P(ReplicaSpaceTest, RebuildCreatesNoReplicaThatFillsTheTargetDisk) {
  cluster_.machine(2).Crash();
  ExpectReplacementWaitsForSpace();
}

TEST_P(ReplicaSpaceTest, SoleSurvivorRebuildsIntoTheReserve) {
  for (const std::size_t node : {1, 2}) cluster_.DestroyNode(node);
  cluster_.world().RunFor(15s);
  ASSERT_TRUE(client_.Administer(
      "node-remove", {{"nodes", {cluster_.machine(1).address(), cluster_.machine(2).address()}},
                      {"dead", true},
                      {"accept_data_loss", true},
                      {"powered_off", true}}));
  cluster_.world().RunFor(60s);
  const BucketGroup* leader = cluster_.FindLeader("key0");
  ASSERT_NE(leader, nullptr);
  EXPECT_THAT(cluster_.FindReplicaNodes("key0"), testing::Contains(kTarget));
}

INSTANTIATE_TEST_SUITE_P(MemtableSizes, ReplicaSpaceTest, testing::Bool());

// A leader offers its group once a second, and remembers a refusal for ten.
TEST(SmallSpareTest, ManyNodesWithoutSpaceBlockNoRebuildOnALargeOne) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "5s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_TRUE(PutRecords(client, {.record_count = 48, .value_bytes = 64 << 10}).ok());
  cluster.world().RunFor(2min);
  for (int count = 0; count < 16; ++count) {
    cluster.machine(cluster.AddNode()).disk().SetCapacity(4 << 20);
  }
  cluster.world().RunFor(2min);
  const std::size_t lost_node = cluster.FindReplicaNodes("key").at(1);
  cluster.DestroyNode(lost_node);
  cluster.world().RunFor(12s);
  EXPECT_EQ(placement::FindMember(cluster.FindLeader("key")->replica().GetRoute().members,
                                  cluster.node_id(lost_node)),
            nullptr);
}

TEST(SmallSpareTest, SpaceStaysReservedDuringALongCopy) {
  SimCluster cluster(
      {.settings = {{"replace-after", "5s"}}, .configure_node = [](NodeOptions& options) {
         options.group_limits.snapshot_bytes_per_second = 64 << 10;
       }});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(
      PutRecords(cluster.AddClient({.timeout = 30s}), {.record_count = 48, .value_bytes = 64 << 10})
          .ok());
  cluster.world().RunFor(2min);
  cluster.DestroyNode(cluster.FindReplicaNodes("key").at(1));
  const NodeContext& spare = cluster.node(cluster.AddNode())->context();
  const auto reserve_space = [&spare] {
    return spare.disk_reservations->ReserveSpace(GroupId{2}, 1 << 20, 4 << 20, spare.runtime.Now())
        .code();
  };
  cluster.world().RunFor(35s);
  EXPECT_EQ(reserve_space(), StatusCode::kOverloaded);
  cluster.world().RunFor(2min);
  EXPECT_EQ(reserve_space(), StatusCode::kOk);
}

// Gossip has no free space of the new node yet when the repairs begin.
TEST(SmallSpareTest, ReplacedDiskTakesEveryReplicaOfItsZone) {
  SimCluster cluster({.node_count = 5,
                      .zone_count = 3,
                      .settings = {{"placement", "scatter"}, {"bucket-capacity", "4KiB"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  ASSERT_TRUE(PutRecords(cluster.AddClient(), {.record_count = 400, .value_bytes = 1000}).ok());
  cluster.world().RunFor(2min);
  SimClient& client = cluster.AddClient();
  const auto count_zone_majorities = [&client] {
    return client.Administer("status").value().at("groups_with_zone_majority").get<int>();
  };
  ASSERT_EQ(count_zone_majorities(), 0);
  cluster.machine(2).CutPower();  // The only node of its zone.
  cluster.machine(2).disk().Wipe();
  ASSERT_TRUE(cluster.StartNode(2).ok());
  for (int count = 0; count < 30; ++count) {
    cluster.world().RunFor(500ms);
    ASSERT_EQ(count_zone_majorities(), 0);
  }
}

TEST(DiskReservationsTest, ConcurrentCopiesShareTheUsableSpace) {
  DiskReservations reservations;
  const auto reserve_space = [&](std::uint64_t group, std::uint64_t replica_bytes, Duration time) {
    return reservations.ReserveSpace(GroupId{group}, replica_bytes, 100, TimePoint{} + time).code();
  };
  EXPECT_EQ(reserve_space(1, 30, 0s), StatusCode::kOk);
  EXPECT_EQ(reserve_space(1, 30, 0s), StatusCode::kOk);
  EXPECT_EQ(reserve_space(2, 30, 0s), StatusCode::kOverloaded);
  reservations.RenewReservation(GroupId{1}, TimePoint{} + 4s);
  EXPECT_EQ(reserve_space(2, 30, 8s), StatusCode::kOverloaded);
  EXPECT_EQ(reserve_space(2, 30, 10s), StatusCode::kOk);
  EXPECT_FALSE(reservations.HasRefusedReplica(TimePoint{} + 10s));

  EXPECT_EQ(reserve_space(3, 60, 20s), StatusCode::kDiskFull);
  EXPECT_TRUE(reservations.HasRefusedReplica(TimePoint{} + 21s));
  EXPECT_FALSE(reservations.HasRefusedReplica(TimePoint{} + 60s));
}

}  // namespace
}  // namespace rpstore
