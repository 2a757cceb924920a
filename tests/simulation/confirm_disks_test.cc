// `rpstore node confirm-disks`. The simulator's profile site-power-loss draws many more outages.

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "protocol/frame.h"
#include "simulation/harness/scenario_steps.h"
#include "simulation/permanent_group_setup.h"
#include "storage/wal/wal_reader.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class ConfirmDisksTest : public testing::Test {
 protected:
  explicit ConfirmDisksTest(bool starts_finalized = true)
      : cluster_({.node_count = 7,
                  .settings = {{"replace-after", "1h"}},
                  .starts_finalized = starts_finalized,
                  .previous_version = ClusterVersion::kRelease06}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, "key"));
    members_ = cluster_.FindReplicaNodes("key");
  }

  void RebootAllBut(const std::set<std::size_t>& absent_indexes) {
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      cluster_.machine(index).CutPower();
      if (absent_indexes.contains(index)) continue;
      EXPECT_TRUE(cluster_.StartNode(index).ok());
    }
    cluster_.world().RunFor(5s);
  }

  bool DoesStatusNameTheCommand() {
    return absl::StrContains(client_.Administer("status")->at("problems").dump(),
                             "rpstore node confirm-disks");
  }

  std::map<std::string, std::uint64_t> ListTermsOfAvailableGroups() {
    std::map<std::string, std::uint64_t> terms;
    const nlohmann::json status = client_.Administer("status").value();
    for (const nlohmann::json& group : status.at("group_details")) {
      if (group.at("available") == true) terms[group.at("id")] = group.at("term");
    }
    return terms;
  }

  nlohmann::json ConfirmDisks() { return client_.Administer("node-confirm-disks").value(); }

  SimCluster cluster_;
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  std::vector<std::size_t> members_;
};

TEST_F(ConfirmDisksTest, ChangesOnlyTheGroupsThatWait) {
  RebootAllBut({members_[0]});
  EXPECT_TRUE(DoesStatusNameTheCommand());
  const auto earlier_terms = ListTermsOfAvailableGroups();
  ASSERT_THAT(earlier_terms, testing::Not(testing::IsEmpty()));

  EXPECT_THAT(ConfirmDisks().at("waiting_groups"), testing::IsEmpty());
  EXPECT_EQ(client_.Get("key"), "old");
  EXPECT_FALSE(DoesStatusNameTheCommand());
  const auto terms = ListTermsOfAvailableGroups();
  EXPECT_THAT(terms, testing::IsSupersetOf(earlier_terms));
  EXPECT_THAT(ConfirmDisks().at("restored_groups"), testing::IsEmpty());
  EXPECT_EQ(ListTermsOfAvailableGroups(), terms);

  const NodeId absent_id = cluster_.node_id(members_[0]);
  ASSERT_TRUE(cluster_.HealAll().ok());
  EXPECT_TRUE(cluster_.WaitUntilFullyReplicated().ok());
  EXPECT_THAT(cluster_.FindReplicaNodes("key"), testing::UnorderedElementsAreArray(members_));
  EXPECT_EQ(cluster_.node(members_[1])->context().membership.GetNodeMode(absent_id),
            NodeMode::kActive);
}

TEST_F(ConfirmDisksTest, AuthorizesAVoterAgainAfterItsSnapshot) {
  cluster_.machine(members_[2]).Crash();
  // Replaces the log several times, without growing the bucket.
  for (int count = 0; count < 1500; ++count) {
    ASSERT_TRUE(client_.Put("key", std::string(1000, 'x')).ok());
  }
  ASSERT_TRUE(client_.Put("key", "new").ok());
  const auto snapshot_count = cluster_.world().GetProbeCount("group.snapshot_replaces_replica");
  RebootAllBut({members_[0]});

  EXPECT_THAT(ConfirmDisks().at("waiting_groups"), testing::IsEmpty());
  EXPECT_GT(cluster_.world().GetProbeCount("group.snapshot_replaces_replica"), snapshot_count);
  EXPECT_EQ(client_.Get("key"), "new");
}

TEST_F(ConfirmDisksTest, ObserversRevealDamageToTheLastBatch) {
  cluster_.machine(members_[2]).Crash();
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.world().RunFor(7s);
  SimulatedMachine& machine = cluster_.machine(members_[1]);
  const WalContents wal = ReadWal(machine.runtime().file_system(), "/data/wal", {}).value();
  machine.CutPower();
  machine.disk().FlipBit(wal.files.back().path, wal.newest_batch.value().offset);
  RebootAllBut({members_[0]});

  EXPECT_THAT(ConfirmDisks().at("waiting_groups").dump(),
              testing::HasSubstr(machine.address() + " may have lost writes"));
  EXPECT_FALSE(DoesStatusNameTheCommand());
  EXPECT_EQ(cluster_.world().GetProbeCount("wal.damage_detected"), 0);
}

TEST_F(ConfirmDisksTest, DoesNotSucceedWhileAGroupHasNoRunningReplica) {
  RebootAllBut({members_.begin(), members_.end()});
  const nlohmann::json result = ConfirmDisks();
  EXPECT_TRUE(result.at("has_ownerless_keys") == true || !result.at("waiting_groups").empty());
}

// Node 0 runs on a disk from before two commands that node 1 has missed.
TEST(ForgottenConfirmationsTest, CommandOnALaterDayOutranksThem) {
  SimCluster cluster({.settings = {{"replace-after", "1h"}}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  const auto reboot_without = [&](std::size_t absent_node) {
    for (const std::size_t node : {0, 1, 2}) cluster.machine(node).CutPower();
    for (const std::size_t node : {0, 1, 2}) {
      if (node == absent_node) continue;
      EXPECT_TRUE(cluster.StartNode(node).ok());
    }
    cluster.world().RunFor(5s);
  };
  const auto confirm_and_write = [&](std::size_t absent_node, const char* value) {
    reboot_without(absent_node);
    EXPECT_TRUE(client.Administer("node-confirm-disks"));
    EXPECT_TRUE(client.Put("key", value).ok());
  };
  for (const std::size_t node : {0, 1}) cluster.machine(node).CutPower();
  const DiskImage old_disk = cluster.machine(0).disk().CopyImage();
  for (const char* value : {"first", "second"}) confirm_and_write(1, value);
  cluster.machine(0).CutPower();
  cluster.machine(0).disk().RestoreImage(old_disk);
  for (const std::size_t node : {0, 1, 2}) cluster.machine(node).JumpWallClock(24h);
  confirm_and_write(2, "third");
  reboot_without(3);
  EXPECT_EQ(cluster.AddClient({.timeout = 30s}).Get("key"), "third");
}

TEST(OpenHandoffConfirmDisksTest, DoesNotSucceedWhileTheTargetHasNoRunningReplica) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "1h"}}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  SimulatedWorld& world = cluster.world();
  GroupRoute target{.group = GroupId{1}};
  for (int count = 0; count < 3; ++count) {
    target.members.push_back(cluster.node(cluster.AddNode())->context().membership.self().peer);
  }
  world.RunFor(100ms);
  ASSERT_TRUE(AwaitResult<Status>(world, [&](auto done) {
                cluster.node(4)->context().groups.FoundGroup(target.group, target.members, done);
              }).ok());
  const std::uint64_t decision_count = world.GetProbeCount("handoff.decision_proposed");
  cluster.FindLeader("key")->HandOff(KeyRange::All(), target, [](const Status& /*status*/) {});
  ASSERT_TRUE(world.RunUntil(
      [&] { return world.GetProbeCount("handoff.decision_proposed") > decision_count; }));
  for (const std::size_t node : {4, 5, 6}) cluster.DestroyNode(node);
  world.RunFor(100ms);
  for (const std::size_t node : {0, 1, 2, 3}) cluster.machine(node).CutPower();
  ASSERT_TRUE(cluster.HealAll().ok());
  world.RunFor(5s);
  const nlohmann::json result = client.Administer("node-confirm-disks").value();
  ASSERT_THAT(result.at("waiting_groups"), testing::IsEmpty());
  EXPECT_EQ(result.at("has_ownerless_keys"), true);
}

// The reports are taken before the new nodes' groups exist, and arrive after their routes.
TEST_F(ConfirmDisksTest, ListsNoGroupThatIsFoundedDuringTheSurvey) {
  cluster_.world().network().SetFrameFilter(
      [](const SimulatedMachine& /*from*/, const SimulatedMachine& /*to*/, const Slice& frame) {
        const FrameHeader header = DecodeFrame(frame)->header;
        const bool is_report =
            header.type == MessageType::kNodeReport && header.kind == FrameKind::kReply;
        return FrameFault{.extra_delay = is_report ? 500ms : 0ms};
      });
  const std::size_t group_count = ConfirmDisks().at("groups");
  for (int count = 0; count < 150; ++count) {
    if (count % 30 == 0) cluster_.AddNode();
    EXPECT_EQ(ConfirmDisks().at("waiting_groups").dump(), "[]");
  }
  EXPECT_GT(ConfirmDisks().at("groups"), group_count);
}

TEST_F(ConfirmDisksTest, IdleNodesReportNoPositions) {
  std::size_t frame_count = 0;
  cluster_.world().RunFor(30s);
  cluster_.world().network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    frame_count += frame && frame->header.type == MessageType::kExchangeWalPosition ? 1 : 0;
    return FrameFault{};
  });
  cluster_.world().RunFor(30s);
  EXPECT_EQ(frame_count, 0);
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.world().RunFor(4s);
  EXPECT_GT(frame_count, 0);
  cluster_.world().network().SetFrameFilter(nullptr);
}

class UnfinalizedConfirmDisksTest : public ConfirmDisksTest {
 protected:
  UnfinalizedConfirmDisksTest() : ConfirmDisksTest(/*starts_finalized=*/false) {}
};

TEST_F(UnfinalizedConfirmDisksTest, IsRefusedAndNotSuggested) {
  RebootAllBut({members_[0]});
  EXPECT_FALSE(DoesStatusNameTheCommand());
  const Result<nlohmann::json> result = client_.Administer("node-confirm-disks");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message(), testing::HasSubstr("rpstore upgrade finalize"));
  EXPECT_EQ(cluster_.world().GetProbeCount("group.replica_authorized"), 0);
}

}  // namespace
}  // namespace rpstore
