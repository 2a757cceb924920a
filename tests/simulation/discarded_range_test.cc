// The copies that remain after a recovery, a repair or a retirement has discarded a range.

#include <gmock/gmock.h>

#include "raft/dated_generation.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/permanent_group_setup.h"
#include "simulation/salvage_helpers.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

class DiscardedRangeTest : public ForcedRecoveryTest {
 protected:
  // Recovers `source_` from a replica that cannot write its base, and that then releases the range.
  void ReleaseRangeWithoutBase() {
    LoseHandoffAtSource();
    survivor_ = *absl::c_find_if(source_.members, [this](const Peer& member) {
      return !absl::c_linear_search(lost_nodes_, member);
    });
    GetMachine(survivor_).disk().InjectErrors({"/retained/"});
    ASSERT_NO_FATAL_FAILURE(RemoveLostNodes());
    world_.RunFor(180s);  // Checkpoints delete the files and the log of the range.
    ASSERT_GT(world_.GetProbeCount("recovery.range_released"), 0);
    ASSERT_THAT(GetMachine(survivor_).disk().ListFiles("/retained/"), testing::IsEmpty());
  }

  void ExpectCopyOnceTheDiskRecovers(const Peer& node, std::string_view reason) {
    GetMachine(node).disk().ClearErrors();
    world_.RunFor(10s);
    const std::string name = fmt::format("{:016x}-{}-", ToInteger(source_.group), reason);
    EXPECT_EQ(SalvagedDisk(GetMachine(node).disk()).ReadRecords(name),
              RecordMap({{"key", "value"}}));
  }

  Peer survivor_;
};

TEST_F(DiscardedRangeTest, BaseIsWrittenOnceTheDiskRecovers) {
  ASSERT_NO_FATAL_FAILURE(ReleaseRangeWithoutBase());
  ExpectCopyOnceTheDiskRecovers(survivor_, "base");
}

TEST_F(DiscardedRangeTest, StatusWarnsUntilTheBaseIsWritten) {
  const auto list_problems = [this] {
    return client_.Administer("status").value()["problems"].dump();
  };
  ASSERT_NO_FATAL_FAILURE(ReleaseRangeWithoutBase());
  EXPECT_THAT(
      list_problems(),
      testing::AllOf(testing::HasSubstr("unwritten_copy"),
                     testing::HasSubstr("before you stop them: " + survivor_.address + ".")));
  ExpectCopyOnceTheDiskRecovers(survivor_, "base");
  EXPECT_THAT(list_problems(), testing::Not(testing::HasSubstr("unwritten_copy")));
}

TEST_F(DiscardedRangeTest, NodeIsNotSafeToStopUntilTheBaseIsWritten) {
  const auto check_stop = [this] {
    return client_.Administer("node-safe-to-stop", {{"nodes", {survivor_.address}}}).value();
  };
  ASSERT_NO_FATAL_FAILURE(ReleaseRangeWithoutBase());
  EXPECT_THAT(check_stop()["reasons"].dump(), testing::HasSubstr("cannot write a retained copy"));
  ExpectCopyOnceTheDiskRecovers(survivor_, "base");
  EXPECT_EQ(check_stop()["safe"], true);
}

TEST_F(DiscardedRangeTest, UnwrittenBaseSurvivesARestart) {
  ASSERT_NO_FATAL_FAILURE(ReleaseRangeWithoutBase());
  GetMachine(survivor_).Crash();
  GetMachine(survivor_).disk().ClearErrors();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(10s);
  ExpectCopyOnceTheDiskRecovers(survivor_, "base");
}

TEST_F(DiscardedRangeTest, DeletionOfTheNomineeWaitsForItsBase) {
  ASSERT_NO_FATAL_FAILURE(ReleaseRangeWithoutBase());
  GroupHost& groups = cluster_.node(*cluster_.FindNodeIndex(survivor_.id))->context().groups;
  groups.DeleteReplica(source_.group, raft::kAllGenerations);
  world_.RunFor(10s);
  ASSERT_EQ(groups.FindReplica(source_.group), nullptr);
  ExpectCopyOnceTheDiskRecovers(survivor_, "base");
}

TEST_F(DiscardedRangeTest, RepairRetainsTheRecordsOfTheSecondOwner) {
  world_.RunFor(70s);  // A checkpoint moves the record into a segment file.
  GetMachine(source_.members[0]).disk().InjectErrors({"/retained/"});
  wire::BucketCommand command;
  ToWire(BucketDescriptor{{"k", "l"}, Epoch{1000}, target_.group}, *command.mutable_adopt());
  ApplyCommand(target_, command);
  ASSERT_EQ(client_.Administer("repair", {{"accept_data_loss", true}}).value()["ok"], true);
  ASSERT_EQ(client_.Get("key").error().code(), StatusCode::kNotFound);
  world_.RunFor(180s);
  for (const Peer& member : source_.members) ExpectCopyOnceTheDiskRecovers(member, "superseded");
}

TEST_F(DiscardedRangeTest, RepairRetainsTheRecordsThatALostSourceHasStaged) {
  StartHandoff(target_);
  WaitForProbe("handoff.chunk_proposed");
  lost_nodes_ = source_.members;
  DestroyLostNodes();
  ASSERT_NO_FATAL_FAILURE(RemoveLostNodes());
  world_.RunFor(40s);
  ASSERT_THAT(client_.Administer("repair", {{"accept_data_loss", true}}).value()["changes"].dump(),
              testing::HasSubstr("discarded the staged copy"));
  const SalvagedDisk salvaged(GetMachine(target_.members[0]).disk());
  EXPECT_TRUE(absl::c_any_of(salvaged.copies(), [](const SalvagedCopy& copy) {
    return copy.name.find("-superseded-") != std::string::npos && copy.staged_count == 1;
  }));
}

// Nodes 3 to 5 replace all members while node 2 is down, store "new", and retire surplus groups.
// The recovery from node 2 knows none of that.
class UnknownMembersTest : public testing::Test {
 protected:
  explicit UnknownMembersTest(bool starts_finalized = true)
      : cluster_({.settings = {{"replace-after", "5s"}},
                  .starts_finalized = starts_finalized,
                  .previous_version = ClusterVersion::kRelease06}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, "key"));
    group_ = cluster_.FindLeader("key")->replica().group();
    world_.RunFor(1s);  // Node 2 may not have been among the two replicas that acknowledged.
    surplus_group_ = GetMembership().groups().rbegin()->first;
    cluster_.machine(2).Crash();
    for (int count = 0; count < 3; ++count) cluster_.AddNode();
    world_.RunFor(60s);
    ASSERT_NO_FATAL_FAILURE(AddNode3ToSurplusGroup());
    const nlohmann::json first_nodes = {"node0:7000", "node1:7000"};
    ASSERT_TRUE(client_.Administer("node-drain", {{"nodes", first_nodes}}));
    world_.RunFor(120s);
    ASSERT_THAT(cluster_.FindReplicaNodes("key"), testing::UnorderedElementsAre(3, 4, 5));
    ASSERT_EQ(cluster_.FindLeader("key")->replica().group(), group_);
    ASSERT_TRUE(client_.Put("key", "new").ok());
    world_.RunFor(1s);
    cluster_.machine(3).Crash();
    for (const std::size_t node : {0, 1, 4, 5}) cluster_.DestroyNode(node);

    ASSERT_TRUE(cluster_.StartNode(2).ok());
    world_.RunFor(30s);
    ASSERT_TRUE(AddSurvivorClient().Administer("node-remove", {{"nodes", first_nodes},
                                                               {"dead", true},
                                                               {"accept_data_loss", true},
                                                               {"powered_off", true}}));
    for (int count = 0; count < 2; ++count) cluster_.AddNode();
    world_.RunFor(90s);
  }

  // Only a member keeps a tombstone of the retirement.
  void AddNode3ToSurplusGroup() {
    const Membership& membership = cluster_.node(3)->context().membership;
    const auto is_member = [&] {
      const GroupRoute& route = membership.groups().at(surplus_group_);
      if (absl::c_linear_search(route.members, membership.self().peer)) return true;
      const NodeId leaving = route.members.at(route.members.at(0).id == route.leader ? 1 : 0).id;
      Replica* leader =
          GetGroupHost(*cluster_.FindNodeIndex(route.leader)).FindReplica(route.group);
      std::ignore = leader->ReplaceMember(leaving, membership.self().peer);
      return false;
    };
    for (int count = 0; !is_member(); ++count, world_.RunFor(1s)) ASSERT_LT(count, 30);
  }

  GroupHost& GetGroupHost(std::size_t node) { return cluster_.node(node)->context().groups; }

  SimClient& AddSurvivorClient() {
    return cluster_.AddClient({.seeds = {cluster_.machine(2).address()}, .timeout = 60s});
  }

  const Membership& GetMembership() { return cluster_.node(2)->context().membership; }

  static std::string GetRetiredCopyPrefix(GroupId group) {
    return fmt::format("{:016x}-retired-", ToInteger(group));
  }

  SimCluster cluster_;
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  GroupId group_{};
  GroupId surplus_group_{};
};

TEST_F(UnknownMembersTest, CopyStaysIfTheRecoveredGroupHasRetired) {
  BucketGroup& source = *cluster_.FindLeader("key");
  const GroupRoute target = std::next(GetMembership().groups().begin())->second;
  ASSERT_EQ(cluster_.MoveBucket("key", target).ToString(), "ok");
  world_.RunFor(1s);
  source.Retire([](const Status& /*status*/) {});
  world_.RunFor(10s);
  ASSERT_TRUE(GetMembership().IsGroupRetired(group_));

  ASSERT_TRUE(cluster_.StartNode(3).ok());
  world_.RunFor(60s);
  SimClient& client = AddSurvivorClient();
  const Result<std::string> value = client.Get("key");
  ASSERT_EQ(value ? *value : value.error().ToString(), "old");
  const SalvagedDisk missed(cluster_.machine(3).disk());
  const SalvagedDisk base(cluster_.machine(2).disk());
  MergeRecords(client, missed.GetBackup(GetRetiredCopyPrefix(group_)), base.GetBackup("-base-"));
  EXPECT_EQ(client.Get("key"), "new");
}

// The key is in a recovered group, of which node 3 has a tombstone of the retirement.
class MissedRetirementTest : public UnknownMembersTest {
 protected:
  explicit MissedRetirementTest(bool starts_finalized = true)
      : UnknownMembersTest(starts_finalized) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(UnknownMembersTest::SetUp());
    const GroupRoute surplus = GetMembership().groups().at(surplus_group_);
    group_ = surplus.group;
    ASSERT_EQ(cluster_.MoveBucket("key", surplus).ToString(), "ok");
    ASSERT_TRUE(AddSurvivorClient().Put("key", "newest").ok());
  }

  void StartMissedNode() {
    ASSERT_TRUE(cluster_.StartNode(3).ok());
    ASSERT_TRUE(GetGroupHost(3).ListRetiredGroups().contains(group_));
  }

  void ExpectGroupServesKey() {
    EXPECT_EQ(AddSurvivorClient().Get("key"), "newest");
    for (const std::size_t node : kRunningNodes) {
      EXPECT_TRUE(cluster_.node(node)->context().membership.groups().contains(group_)) << node;
      for (const RetainedCopy& copy : GetGroupHost(node).ListRetainedCopies()) {
        EXPECT_FALSE(copy.name.starts_with(GetRetiredCopyPrefix(group_))) << node;
      }
    }
  }

  static constexpr std::array<std::size_t, 4> kRunningNodes = {2, 3, 6, 7};
};

TEST_F(MissedRetirementTest, RecoveredGroupKeepsServing) {
  ASSERT_NO_FATAL_FAILURE(StartMissedNode());
  world_.RunFor(60s);
  ExpectGroupServesKey();
}

// No saved view has routes, so the retirement is at first the only entry of the group.
TEST_F(MissedRetirementTest, RecoveredGroupKeepsServingIfItsNodesStartLater) {
  for (const std::size_t node : {2, 6, 7}) cluster_.machine(node).CutPower();
  ASSERT_NO_FATAL_FAILURE(StartMissedNode());
  for (const std::size_t node : {2, 6, 7}) {
    world_.RunFor(10s);
    ASSERT_TRUE(cluster_.StartNode(node).ok());
  }
  world_.RunFor(60s);
  ExpectGroupServesKey();
}

TEST_F(MissedRetirementTest, NodeWithTheTombstoneCanJoinTheRecoveredGroup) {
  ASSERT_NO_FATAL_FAILURE(StartMissedNode());
  world_.RunFor(10s);
  cluster_.machine(7).Crash();
  world_.RunFor(120s);
  EXPECT_NE(GetGroupHost(3).FindReplica(group_), nullptr);
  ASSERT_TRUE(cluster_.StartNode(7).ok());  // Three of six hosts have no membership lease.
  EXPECT_EQ(AddSurvivorClient().Get("key"), "newest");
}

TEST_F(MissedRetirementTest, RecoveredGroupCanRetireAgain) {
  // The missed node also gossips groups that have no quorum.
  const GroupId target = GetMembership().groups().begin()->first;
  ASSERT_NO_FATAL_FAILURE(StartMissedNode());
  world_.RunFor(10s);
  BucketGroup& source = *cluster_.FindLeader("key");
  ASSERT_EQ(source.replica().group(), group_);
  ASSERT_EQ(cluster_.MoveBucket("key", GetMembership().groups().at(target)).ToString(), "ok");
  world_.RunFor(1s);
  const std::uint64_t generation = raft::GetGeneration(source.replica().GetRoute().term);
  ASSERT_GT(generation, 0);
  source.Retire([](const Status& /*status*/) {});
  world_.RunFor(10s);
  for (const std::size_t node : kRunningNodes) {
    EXPECT_EQ(cluster_.node(node)->context().membership.FindRetiredGeneration(group_), generation);
    EXPECT_EQ(GetGroupHost(node).FindReplica(group_), nullptr);
  }
}

class RetirementBeforeUpgradeTest : public MissedRetirementTest {
 protected:
  RetirementBeforeUpgradeTest() : MissedRetirementTest(/*starts_finalized=*/false) {}
};

TEST_F(RetirementBeforeUpgradeTest, RecoveredGroupKeepsServing) {
  ASSERT_NO_FATAL_FAILURE(StartMissedNode());
  world_.RunFor(60s);
  ExpectGroupServesKey();
}

TEST_F(RetirementBeforeUpgradeTest, RecoveredGroupOutlastsARetirementAfterARecoveryOfAnEarlierDay) {
  SimClient& client = AddSurvivorClient();
  ASSERT_NO_FATAL_FAILURE(StartMissedNode());
  const auto yesterday =
      std::chrono::system_clock::to_time_t(client.machine().GetWallTime() - std::chrono::hours(24));
  cluster_.node(3)->context().membership.PublishGroupRetired(
      group_, raft::GetGeneration(raft::GetDayStartTerm(yesterday)) + 1);
  world_.RunFor(60s);
  EXPECT_EQ(client.Get("key"), "newest");
}

TEST_F(RetirementBeforeUpgradeTest, RecoveredGroupOutlastsATombstoneOfAnEarlierRelease) {
  SimClient& client = AddSurvivorClient();
  ASSERT_NO_FATAL_FAILURE(StartMissedNode());
  cluster_.node(3)->context().membership.PublishGroupRetired(group_, raft::kAllGenerations);
  world_.RunFor(60s);
  const Result<std::string> value = client.Get("key");
  ASSERT_TRUE(value == "newest" || (!value && value.error().code() == StatusCode::kUnavailable));
  EXPECT_KNOWN_BUG("missed-retirement-stops-recovered-group", value.has_value());

  ASSERT_TRUE(client.Administer("node-remove", {{"nodes", {"node4:7000", "node5:7000"}},
                                                {"dead", true},
                                                {"accept_data_loss", true},
                                                {"powered_off", true}}));
  world_.RunFor(90s);
  ASSERT_EQ(client.Administer("repair", {{"accept_data_loss", true}}).value()["ok"], true);
  const SalvagedDisk salvaged(cluster_.machine(2).disk());
  RestoreRecords(client, salvaged.ReadRecords(GetRetiredCopyPrefix(group_)));
  EXPECT_EQ(client.Get("key"), "newest");
}

// The parameter is the probe at which the disks are read, while half of the slots are handed off.
class OpenHandoffSalvageTest : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, OpenHandoffSalvageTest,
                         testing::Values("handoff.snapshot_chunk_sent", "handoff.prepare_applied",
                                         "handoff.commit_applied", "handoff.activate_applied",
                                         "handoff.finish_applied"));

TEST_P(OpenHandoffSalvageTest, EachCopyHasExactlyTheRecordsOfItsRegions) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  RecordMap records = {{"key", "old"}};
  for (int index = 0; index < 200; ++index) records[fmt::format("key{}", index)] = "value";
  RestoreRecords(client, records);
  SimulatedWorld& world = cluster.world();
  world.RunFor(1s);  // Every replica has the last record.
  const std::uint64_t probe_count = world.GetProbeCount(GetParam());
  cluster.FindLeader("key")->HandOff(
      KeyRange::All(), SlotMask::All().GetLowest(32),
      cluster.node(0)->context().membership.groups().rbegin()->second,
      [](const Status& /*status*/) {});
  ASSERT_TRUE(world.RunUntil([&] { return world.GetProbeCount(GetParam()) > probe_count; }));
  for (std::size_t node = 0; node < 3; ++node) {
    const SalvagedDisk salvaged(cluster.machine(node).disk());
    EXPECT_EQ(salvaged.ReadAllRecords(), records);
    for (const SalvagedCopy& copy : salvaged.copies()) {
      const std::vector<KeyRegion>& regions = copy.summary.value().salvage_origin->regions;
      if (regions.empty()) continue;
      RecordMap expected = records;
      std::erase_if(expected, [&](const auto& entry) {
        return absl::c_none_of(regions, [&](auto& region) { return region.Contains(entry.first); });
      });
      EXPECT_EQ(salvaged.ReadRecords(copy.name), expected) << copy.name;
    }
  }
}

}  // namespace
}  // namespace rpstore
