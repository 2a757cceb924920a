// Writes of real clients while buckets split and move, nodes crash and disks fill.

#include <gtest/gtest.h>

#include "protocol/client.pb.h"
#include "protocol/frame.h"
#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Writes a large file that the node does not know of, which leaves `free_percent` of its disk free.
void FillDisk(SimCluster& cluster, std::size_t node_index, std::uint64_t free_percent = 10) {
  SimulatedMachine& machine = cluster.machine(node_index);
  const auto file =
      machine.runtime().file_system().OpenFile("/data/other", OpenMode::kCreateOrTruncate);
  ASSERT_TRUE(file.value()->Write(0, std::string(9 << 20, 'x')).ok());
  machine.disk().SetCapacity(machine.disk().GetUsedBytes() * 100 / (100 - free_percent));
}

class WriteFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
  }

  // Returns the number of acknowledged inserts.
  std::size_t RunLoad(Duration duration) {
    RouteLoad load(cluster_, 1000, 5);
    world_.RunFor(duration);
    load.Stop();
    EXPECT_EQ(load.failed_count(), 0);
    return load.acknowledged_count();
  }

  void IsolateAtNextWriteReply(SimClient& client) {
    world_.network().SetFrameFilter([this, &client](SimulatedMachine&, SimulatedMachine& to,
                                                    const Slice& frame) {
      if (&to != &client.machine()) return FrameFault{};
      const Frame decoded = DecodeFrame(frame).value();
      // A first put only fetches the leader's clock, and stores nothing.
      if (wire::WriteReply reply;
          decoded.header.kind != FrameKind::kReply || decoded.header.type != MessageType::kWrite ||
          !Incoming{.body = decoded.body}.ParseBody(reply) || reply.is_deadline_refused()) {
        return FrameFault{};
      }
      world_.network().IsolateMachine(to);
      world_.network().SetFrameFilter(nullptr);
      return FrameFault{.drop = true};
    });
  }

  std::size_t CountRecords() { return cluster_.AddClient().Scan().value().records.size(); }

  void TearDown() override {
    EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
    EXPECT_TRUE(cluster_.CheckHistory().ok());
  }

  SimCluster cluster_{
      {.node_count = 5, .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}}};
  SimulatedWorld& world_ = cluster_.world();
};

// The deduplication table stores a bound's size in 16 bits. The client never sends such a bound.
TEST_F(WriteFaultTest, RangeErasureWithAnOversizedBoundIsRefused) {
  for (const bool is_low_oversized : {false, true}) {
    wire::WriteRequest request;
    wire::Mutation& mutation = *request.add_mutations();
    mutation.set_kind(wire::Mutation::ERASE_RANGE);
    mutation.set_key(std::string(is_low_oversized ? 65536 : 1, 'a'));
    mutation.set_value(std::string(is_low_oversized ? 1 : 65536, 'b'));
    const auto reply = AwaitResult<Result<Incoming>>(world_, [&](auto done) {
      cluster_.node(0)->context().transport.Call(cluster_.node(1)->context().membership.self().peer,
                                                 MessageType::kWrite, request, {}, 5s, done);
    });
    ASSERT_FALSE(reply);
    EXPECT_EQ(reply.error().code(), StatusCode::kInvalidArgument);
  }
}

TEST_F(WriteFaultTest, NoNodeExecutesForwardsOrRelaysAMutationAboveItsSendersRole) {
  SimClient& client = cluster_.AddClient();
  ASSERT_TRUE(client.Insert("key", "value").ok());
  const GroupRoute route = cluster_.FindLeader("key")->replica().GetRoute();
  const auto transport = Transport::Create(client.machine().runtime(), {});
  for (const auto& [role, kind] : {std::pair(Role::kInserter, wire::Mutation::PUT),
                                   std::pair(Role::kInserter, wire::Mutation::ERASE),
                                   std::pair(Role::kWriter, wire::Mutation::ERASE_RANGE)}) {
    world_.network().SetRole(client.machine(), role);
    wire::WriteRequest request;
    request.add_mutations()->set_key("allowed");
    wire::Mutation& mutation = *request.add_mutations();
    mutation.set_kind(kind);
    mutation.set_key("key");
    mutation.set_value("z");
    request.set_relay_group(ToInteger(route.group));
    for (std::size_t index = 0; index < 10; ++index) {
      request.set_relay_leader(index % 2 == 0 ? 0 : ToInteger(route.leader));
      const auto reply = AwaitResult<Result<Incoming>>(world_, [&](auto done) {
        transport->Call(cluster_.node(index / 2)->context().membership.self().peer,
                        MessageType::kWrite, request, {}, 5s, done);
      });
      ASSERT_FALSE(reply);
      EXPECT_EQ(reply.error().code(), StatusCode::kPermissionDenied);
    }
  }
  EXPECT_EQ(client.Get("key"), "value");
  EXPECT_EQ(CountRecords(), 1);
}

TEST_F(WriteFaultTest, RetryAfterALostAcknowledgmentAndAMoveDoesNotRestoreTheOldValue) {
  SimClient& retrying_client = cluster_.AddClient({.timeout = 60s});
  IsolateAtNextWriteReply(retrying_client);
  std::vector<Status> statuses;
  retrying_client.StartWrite(
      {{Mutation::Kind::kInsert, "erased", "old"}, {Mutation::Kind::kPut, "overwritten", "old"}},
      [&](std::vector<Status> result) { statuses = std::move(result); });
  world_.RunFor(100ms);
  SimClient& other_client = cluster_.AddClient();
  ASSERT_EQ(other_client.Get("erased"), "old");

  const GroupId first_owner = cluster_.FindLeader("erased")->replica().group();
  RunLoad(2s);
  // Scattering may have left the bucket in place, or moved it back.
  const auto groups = cluster_.node(0)->context().membership.groups();
  const auto target = std::next(groups.begin(), groups.begin()->first == first_owner ? 1 : 0);
  ASSERT_EQ(cluster_.MoveBucket("erased", target->second).ToString(), "ok");
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    cluster_.machine(index).CutPower();
    ASSERT_TRUE(cluster_.StartNode(index).ok());
  }
  ASSERT_TRUE(other_client.Erase("erased").ok());
  ASSERT_TRUE(other_client.Put("overwritten", "new").ok());
  ASSERT_NE(GroupId{other_client.Locate("erased")->group}, first_owner);
  ASSERT_TRUE(statuses.empty());

  const std::uint64_t duplicate_count = world_.GetProbeCount("bucket.write_deduplicated");
  world_.network().HealAllLinks();
  ASSERT_TRUE(world_.RunUntil([&] { return !statuses.empty(); }));
  EXPECT_GT(world_.GetProbeCount("bucket.write_deduplicated"), duplicate_count);
  EXPECT_TRUE(statuses[0].ok() && statuses[1].ok());
  EXPECT_FALSE(other_client.Get("erased").has_value());
  EXPECT_EQ(other_client.Get("overwritten"), "new");
}

TEST_F(WriteFaultTest, UnansweredRangeErasureSucceedsAcrossNewOwnersAndErasesNoKeyTwice) {
  SimClient& erasing_client = cluster_.AddClient({.timeout = 60s});
  ASSERT_TRUE(erasing_client.Put("erased", "old").ok());
  IsolateAtNextWriteReply(erasing_client);
  std::optional<Status> status;
  erasing_client.StartEraseRange(KeyRange::All(),
                                 [&](Status result) { status = std::move(result); });
  world_.RunFor(100ms);
  ASSERT_EQ(CountRecords(), 0);

  const std::size_t inserted_count = RunLoad(2s);
  ASSERT_FALSE(status);
  world_.network().HealAllLinks();
  ASSERT_TRUE(world_.RunUntil([&] { return status.has_value(); }));
  EXPECT_EQ(status->ToString(), "ok");
  EXPECT_GT(world_.GetProbeCount("client.unanswered_erasure_divided"), 0);
  EXPECT_EQ(CountRecords(), inserted_count);
}

TEST_F(WriteFaultTest, ConstantMovesLoseAndDuplicateNoKey) {
  const std::size_t inserted_count = RunLoad(10s);
  EXPECT_EQ(CountRecords(), inserted_count);
  EXPECT_GT(world_.GetProbeCount("handoff.commit_proposed"), 200);
  EXPECT_GT(world_.GetProbeCount("handoff.delta_sent"), 0);
  EXPECT_GT(world_.GetProbeCount("handoff.write_held"), 0);
}

TEST_F(WriteFaultTest, ConstantMovesWithCrashesLoseAndDuplicateNoKey) {
  RouteLoad load(cluster_, 1000, 5);
  for (std::size_t round = 0; round < 30; ++round) {
    const std::size_t node_index = round % cluster_.node_count();
    cluster_.machine(node_index).Crash();
    world_.RunFor(300ms);
    ASSERT_TRUE(cluster_.StartNode(node_index).ok());
    world_.RunFor(700ms);
  }
  // One more crash certainly meets an undecided handoff.
  SimulatedMachine* source_leader = nullptr;
  world_.SetProbeHook([&](SimulatedMachine& machine, std::string_view name) {
    if (name == "handoff.freeze_proposed") source_leader = &machine;
  });
  EXPECT_TRUE(world_.RunUntil([&] { return source_leader != nullptr; }));
  world_.SetProbeHook(nullptr);
  if (source_leader != nullptr) source_leader->Crash();
  world_.RunFor(300ms);
  ASSERT_TRUE(cluster_.HealAll().ok());
  load.Stop();
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_EQ(CountRecords(), load.acknowledged_count());
  EXPECT_GT(world_.GetProbeCount("handoff.undecided_attempt_recovered"), 0);
}

TEST_F(WriteFaultTest, FullDisksRefuseInsertsButAllowReadsErasureHandoffAndRestart) {
  const std::size_t inserted_count = RunLoad(5s);
  SimClient& client = cluster_.AddClient();
  const std::size_t first_full_index = cluster_.FindReplicaNodes("key").at(0);
  FillDisk(cluster_, first_full_index);
  ASSERT_TRUE(world_.RunUntil([&] { return world_.GetProbeCount("bucket.disk_full") > 0; }));
  EXPECT_EQ(client.Insert("key", "value").code(), StatusCode::kDiskFull);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (index != first_full_index) FillDisk(cluster_, index);
  }
  world_.RunFor(25s);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    cluster_.machine(index).Crash();
  }
  ASSERT_TRUE(cluster_.HealAll().ok());
  EXPECT_EQ(CountRecords(), inserted_count);
  EXPECT_EQ(client.Insert("R1", "value").code(), StatusCode::kDiskFull);
  EXPECT_EQ(client.EraseRange(KeyRange::All()).ToString(), "ok");
  EXPECT_EQ(CountRecords(), 0);

  // The emptied buckets merge, which takes handoffs between the full groups.
  const std::uint64_t handoff_count = world_.GetProbeCount("handoff.commit_applied");
  world_.RunFor(60s);
  EXPECT_GT(world_.GetProbeCount("handoff.commit_applied"), handoff_count);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    cluster_.machine(index).disk().Remove("/data/other");
  }
  world_.RunFor(5s);
  EXPECT_EQ(client.Insert("key", "value").ToString(), "ok");
}

TEST_F(WriteFaultTest, ReplicasLeaveAFillingDiskBeforeAnyWriteIsRefused) {
  std::size_t inserted_count = RunLoad(1s);
  const std::size_t node_index = cluster_.FindReplicaNodes("key").at(0);
  FillDisk(cluster_, node_index, 24);
  RouteLoad load(cluster_, 50, 5);
  EXPECT_TRUE(world_.RunUntil(
      [&] { return cluster_.node(node_index)->context().groups.ListReplicas().empty(); }));
  world_.RunFor(20s);
  load.Stop();
  inserted_count += load.acknowledged_count();
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_TRUE(cluster_.node(node_index)->context().groups.ListReplicas().empty());
  EXPECT_EQ(CountRecords(), inserted_count);
}

TEST(FullDiskTest, FullFollowerStopsWritesUntilItIsReplaced) {
  SimCluster cluster({.node_count = 3});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Insert("old", "value").ok());
  const std::size_t follower_index = cluster.FindReplicaNodes("key").at(1);
  FillDisk(cluster, follower_index);
  for (const Duration delay : {4s, 60s}) {
    cluster.world().RunFor(delay);
    ASSERT_NE(cluster.FindReplicaNodes("key").at(0), follower_index);
    EXPECT_EQ(client.Insert("key", "refused").code(), StatusCode::kDiskFull);
    EXPECT_EQ(client.Get("old"), "value");
  }

  const std::size_t new_index = cluster.AddNode();
  cluster.world().RunFor(30s);
  EXPECT_EQ(client.Insert("key", "value").ToString(), "ok");
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes("key");
  EXPECT_EQ(std::count(replicas.begin(), replicas.end(), new_index), 1);
  EXPECT_EQ(std::count(replicas.begin(), replicas.end(), follower_index), 0);
  EXPECT_EQ(cluster.WaitUntilFullyReplicated().ToString(), "ok");
  EXPECT_EQ(cluster.CheckReplicasAgree().ToString(), "ok");
  EXPECT_TRUE(cluster.CheckHistory().ok());
}

// The memtable fills after half a second: later than the disk is suspected, and before the leader
// yields. The keys ascend, so that placement cannot divide the load among other groups first.
TEST(HungDiskTest, LeaderWithAFullMemtableFailsNoInsert) {
  SimCluster cluster({.node_count = 3, .configure_node = [](NodeOptions& options) {
                        options.storage.memtable_bytes = 512 << 10;
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "value").ok());
  cluster.world().RunFor(10s);
  cluster.machine(cluster.FindReplicaNodes("key").at(0)).disk().SetHung(true);
  std::vector<std::string> statuses;
  for (int index = 0; index < 2000; ++index) {
    client.StartWrite(
        {{Mutation::Kind::kInsert, fmt::format("{:04}", index), std::string(1000, 'v')}},
        [&](const std::vector<Status>& result) { statuses.push_back(result[0].ToString()); });
    cluster.world().RunFor(1ms);
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return statuses.size() == 2000; }));
  std::erase(statuses, "ok");
  EXPECT_EQ(statuses, std::vector<std::string>());
  EXPECT_GT(cluster.world().GetProbeCount("admission.client_paced"), 0);
}

}  // namespace
}  // namespace rpstore
