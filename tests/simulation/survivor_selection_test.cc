// Which replica a forced recovery starts from, and for how long its nomination holds.
#include <gmock/gmock.h>

#include "group/group.pb.h"
#include "protocol/frame.h"
#include "raft/generation.h"
#include "simulation/harness/segment_damage.h"
#include "simulation/survivor_fixture.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class SurvivorSelectionTest : public SurvivorFixture {
 protected:
  // Destroys `nodes`, starts all others, and waits until gossip knows which are down.
  void LoseNodes(const std::vector<std::size_t>& nodes) {
    for (const std::size_t node : nodes) cluster_.DestroyNode(node);
    ASSERT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(10s);
  }

  void RestartAllNodes() {
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) cluster_.machine(node).Crash();
    ASSERT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(20s);
  }

  void ExpectRecoveryInOneCommand(const std::vector<std::size_t>& lost_nodes, const char* value) {
    EXPECT_FALSE(RemoveDead(lost_nodes).value().contains("recovery_waits_for"));
    world_.RunFor(60s);
    EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), value);
  }

  // Moves the group from the first two members to the first two others, while the third is down.
  void ReplaceTwoMembersUnnoticed() {
    world_.RunFor(1s);
    cluster_.machine(members_[2]).Crash();
    for (const std::size_t index : {1, 0}) {
      ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[index], others_[index]));
      world_.RunFor(2s);
      ASSERT_EQ(FindReplica(members_[index]), nullptr);
    }
  }

  // Elects the third member alone, before it has recruited a second replica.
  void ElectSoleSurvivor() {
    world_.RunFor(1s);
    ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[0], members_[1]}));
    ASSERT_TRUE(RemoveDead({members_[0], members_[1]}));
    ASSERT_TRUE(world_.RunUntil([&] { return FindReplica(members_[2])->IsLeader(); }));
  }

  // Stops the first member, and flips a bit in each segment file of its replica.
  void DamageFirstMember() {
    cluster_.machine(members_[0]).Crash();
    SimulatedDisk& disk = cluster_.machine(members_[0]).disk();
    std::size_t file_count = 0;
    for (const std::string& path : disk.ListFiles(FormatHexId(group_))) {
      if (!path.ends_with(".seg")) continue;
      exceeds_parity_ ? FlipBitAndItsParity(disk, path, 0) : disk.FlipBit(path, 0);
      ++file_count;
    }
    ASSERT_GT(file_count, 0);
  }

  bool IsLeader(std::size_t node) {
    return FindReplica(node) != nullptr && FindReplica(node)->IsLeader();
  }

  bool exceeds_parity_ = true;  // Applies to DamageFirstMember.
};

TEST_P(SurvivorSelectionTest, OldDiskOfTheSurvivorDoesNotRepeatTheRecovery) {
  ASSERT_NO_FATAL_FAILURE(ElectSoleSurvivor());
  SimulatedMachine& survivor = cluster_.machine(members_[2]);
  const DiskImage old_disk = survivor.disk().CopyImage();
  ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  ASSERT_EQ(client_.Put(kKey, "new").ToString(), "ok");
  world_.RunFor(1s);
  for (const std::size_t member : cluster_.FindReplicaNodes(kKey)) {
    if (member != members_[2]) world_.network().CutLink(survivor, cluster_.machine(member));
  }
  survivor.CutPower();
  survivor.disk().RestoreImage(old_disk);
  ASSERT_TRUE(cluster_.StartNode(members_[2]).ok());
  EXPECT_FALSE(world_.RunUntil([&] { return IsLeader(members_[2]); }, 20s));
  world_.network().HealAllLinks();
  EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "new");
}

TEST_P(SurvivorSelectionTest, SurvivorConfirmsItsRangesWithoutALinkToAnotherLeader) {
  ASSERT_NO_FATAL_FAILURE(ElectSoleSurvivor());
  ASSERT_TRUE(
      world_.RunUntil([&] { return FindReplica(members_[2])->GetRoute().members.size() == 3; }));
  const GroupRoute route = FindReplica(members_[2])->GetRoute();
  const auto other_leader = absl::c_find_if(others_, [&](std::size_t node) {
    return !absl::c_any_of(route.members, [&](const Peer& member) {
      return member.id == cluster_.node_id(node);
    }) && cluster_.node(node)->context().membership.self().load.leader_count > 0;
  });
  ASSERT_NE(other_leader, others_.end());
  ASSERT_EQ(world_.GetProbeCount("recovery.claims_sent"), 0);
  // All members lose the link, so that no change of the recovered group's leader avoids it.
  for (const Peer& member : route.members) {
    world_.network().CutLink(cluster_.machine(*cluster_.FindNodeIndex(member.id)),
                             cluster_.machine(*other_leader));
  }
  world_.RunFor(60s);
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "old");
  EXPECT_GT(world_.GetProbeCount("recovery.claims_forwarded"), 0);
}

TEST_P(SurvivorSelectionTest, StatusNamesTheCommandThatARestartedSurvivorNeeds) {
  ASSERT_NO_FATAL_FAILURE(ElectSoleSurvivor());
  cluster_.machine(members_[2]).Crash();
  ASSERT_TRUE(cluster_.StartNode(members_[2]).ok());
  world_.RunFor(20s);
  const auto list_problems = [&] {
    return client_.Administer("status").value()["problems"].dump();
  };
  EXPECT_THAT(list_problems(), HasSubstr("repeat `rpstore node remove --dead --accept-data-loss"));
  ExpectRecoveryInOneCommand({members_[1]}, "old");
  EXPECT_THAT(list_problems(), testing::Not(HasSubstr("recovery_pending")));
}

TEST_P(SurvivorSelectionTest, CommandIsIncompleteIfTheNomineeRestartsAfterTheSurvey) {
  world_.RunFor(1s);
  ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[0], members_[1]}));
  SimulatedMachine& survivor = cluster_.machine(members_[2]);
  SimClient& operator_client =
      cluster_.AddClient({.seeds = {cluster_.machine(others_[0]).address()}, .timeout = 30s});
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    if (!frame || frame->header.type != MessageType::kSaveRemoval ||
        &to != &cluster_.machine(others_[1])) {
      return FrameFault{};
    }
    world_.ScheduleAction(1ms, [&] {
      survivor.Crash();
      EXPECT_TRUE(cluster_.StartNode(members_[2]).ok());
    });
    return FrameFault{.drop = true};  // The nominations wait for this call's timeout.
  });
  const json result =
      operator_client.Administer("node-remove", MakeRemoval({members_[0], members_[1]})).value();
  world_.network().SetFrameFilter(nullptr);
  EXPECT_THAT(result.value("recovery_waits_for", json()).dump(), HasSubstr("did not accept"));
  world_.RunFor(10s);  // A node that has just started refuses to execute the command.
  ExpectRecoveryInOneCommand({members_[0]}, "old");
}

TEST_P(SurvivorSelectionTest, PausedCommandDeclaresNoNodeDeadAfterItsDeadline) {
  cluster_.machine(members_[0]).Pause();
  SimulatedMachine& coordinator = cluster_.machine(others_[0]);
  world_.ScheduleAction(1s, [&] { coordinator.Pause(); });  // The survey waits for the member.
  SimClient& operator_client = cluster_.AddClient({.seeds = {coordinator.address()}});
  ASSERT_FALSE(operator_client.Administer("node-remove", MakeRemoval({members_[0]})));
  coordinator.Resume();
  world_.RunFor(10s);
  const Membership& membership = cluster_.node(others_[0])->context().membership;
  EXPECT_EQ(membership.GetNodeMode(cluster_.node_id(members_[0])), NodeMode::kActive);
}

TEST_P(SurvivorSelectionTest, SurvivorWhoseLogNamesOnlyStoppedFormerNodesRecoversTheGroup) {
  ASSERT_NO_FATAL_FAILURE(ReplaceTwoMembersUnnoticed());
  const json addresses = json::array(
      {cluster_.machine(members_[0]).address(), cluster_.machine(members_[1]).address()});
  ASSERT_TRUE(client_.Administer("node-drain", {{"nodes", addresses}}));
  for (const std::size_t index : {0, 1}) {
    cluster_.node(others_[2])
        ->context()
        .membership.PublishNodeMode(cluster_.node_id(members_[index]), NodeMode::kRemoved);
  }
  world_.RunFor(20s);
  ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[0], members_[1], others_[0], others_[1]}));
  ExpectRecoveryInOneCommand({others_[0], others_[1]}, "old");
}

TEST_P(SurvivorSelectionTest, SurvivorWhoseLogNamesNoDeadNodeRecoversTheGroup) {
  ASSERT_NO_FATAL_FAILURE(ReplaceTwoMembersUnnoticed());
  ASSERT_NO_FATAL_FAILURE(LoseNodes({others_[0], others_[1]}));
  ASSERT_NO_FATAL_FAILURE(RestartAllNodes());  // No route names the lost nodes any more.
  ExpectRecoveryInOneCommand({others_[0], others_[1]}, "old");
}

TEST_P(SurvivorSelectionTest, SurvivorThatStoppedDuringAReplacementRecoversTheGroup) {
  ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[1], others_[1]));
  cluster_.machine(members_[2]).Crash();
  world_.RunFor(2s);
  ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[0], others_[0]));
  world_.RunFor(2s);
  ASSERT_NO_FATAL_FAILURE(LoseNodes({others_[0], others_[1]}));
  ExpectRecoveryInOneCommand({others_[0], others_[1]}, "old");
}

TEST_P(SurvivorSelectionTest, SecondRecoveryFromASnapshotStartsALaterGeneration) {
  world_.RunFor(70s);                     // A checkpoint includes the record.
  cluster_.machine(members_[2]).Crash();  // Postpones the next one.
  ASSERT_NO_FATAL_FAILURE(ElectSoleSurvivor());
  const Term first_term = FindReplica(members_[2])->GetRoute().term;
  // The learner gets a snapshot from before the recovery, and no log.
  std::optional<std::size_t> learner;
  ASSERT_TRUE(world_.RunUntil([&] {
    for (const std::size_t node : others_) {
      if (FindReplica(node) != nullptr) learner = node;
    }
    return learner.has_value();
  }));
  cluster_.machine(*learner).Crash();
  ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[2]}));
  ASSERT_EQ(raft::GetGeneration(FindReplica(learner.value_or(0))->GetStatus().last_entry.term), 0);
  // Another group on the same three nodes has lost every replica, and waits for `repair`.
  std::set<GroupId> lost_groups;
  for (const auto& entry : cluster_.node(learner.value_or(0))->context().membership.groups()) {
    lost_groups.insert(entry.first);
  }
  for (const std::size_t node : others_) {
    std::erase_if(lost_groups, [&](GroupId group) {
      return cluster_.node(node)->context().groups.FindReplica(group) != nullptr;
    });
  }
  ExpectRecoveryInOneCommand({members_[2]}, "old");
  EXPECT_EQ(client_.Administer("status").value()["groups_unavailable"], lost_groups.size());
  ASSERT_TRUE(client_.Administer("repair", {{"accept_data_loss", true}}));
  EXPECT_EQ(client_.Administer("status").value()["groups_unavailable"], 0);
  EXPECT_GE(FindReplica(learner.value_or(0))->GetRoute().term,
            raft::GetNextGenerationTerm(first_term));
}

TEST_P(SurvivorSelectionTest, LearnerWithTheNewestLogIsPreferredToAStaleVoter) {
  cluster_.machine(members_[2]).Crash();
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  ReplaceWithStoppedLearner(members_[2], others_[0]);
  ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[0], members_[1]}));
  ExpectRecoveryInOneCommand({members_[0], members_[1]}, "new");
}

class DamagedNomineeTest : public SurvivorSelectionTest {
 protected:
  // Leaves a damaged voter and its intact learner others_[0], which has the older log.
  void LoseTheOtherVoters() {
    world_.RunFor(70s);  // A checkpoint moves the record into a segment file.
    cluster_.machine(members_[2]).Crash();
    const Peer learner = cluster_.node(others_[0])->context().membership.self().peer;
    ASSERT_TRUE(
        FindReplica(members_[0])->ReplaceMember(cluster_.node_id(members_[2]), learner).ok());
    ASSERT_TRUE(world_.RunUntil([&] { return FindReplica(others_[0]) != nullptr; }));
    cluster_.machine(others_[0]).Crash();
    ASSERT_NO_FATAL_FAILURE(DamageFirstMember());
    ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[1], members_[2]}));
    ASSERT_LT(FindReplica(others_[0])->GetStatus().last_entry,
              FindReplica(members_[0])->GetStatus().last_entry);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DamagedNomineeTest, testing::Values(1, 2, 3));

TEST_P(DamagedNomineeTest, IsRepairedFromItsLearner) {
  ASSERT_NO_FATAL_FAILURE(LoseTheOtherVoters());
  ExpectRecoveryInOneCommand({members_[1], members_[2]}, "old");
}

TEST_P(DamagedNomineeTest, PausedLearnerKeepsTheOnlyIntactCopy) {
  ASSERT_NO_FATAL_FAILURE(LoseTheOtherVoters());
  ASSERT_TRUE(RemoveDead({members_[1], members_[2]}));
  cluster_.machine(others_[0]).Pause();
  world_.RunFor(7s);
  cluster_.machine(others_[0]).Resume();
  world_.RunFor(60s);
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "old");
}

class IntactCopyTest : public SurvivorSelectionTest {
 protected:
  // Replaces the stopped third member. After `delay`, leaves only the first, which is damaged.
  void LoseTheGroupAfterAReplacement(Duration delay) {
    world_.RunFor(70s);                     // A checkpoint moves the record into a segment file.
    cluster_.machine(members_[0]).Crash();  // Postpones the next one by at least 30 s.
    ASSERT_TRUE(cluster_.StartNode(members_[0]).ok());
    world_.RunFor(2s);
    cluster_.machine(members_[2]).Crash();
    world_.RunFor(1s);
    ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[2], others_[0]));
    world_.RunFor(delay);
    ASSERT_NO_FATAL_FAILURE(DamageFirstMember());
    ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[1], others_[0]}));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, IntactCopyTest, testing::Values(1, 2, 3));

TEST_P(IntactCopyTest, RepairsTheSurvivorWhoseLogReachesBackToIt) {
  ASSERT_NO_FATAL_FAILURE(LoseTheGroupAfterAReplacement(2s));
  ASSERT_TRUE(RemoveDead({members_[1], others_[0]}));
  world_.RunFor(60s);
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "old");
}

TEST_P(IntactCopyTest, RepairsTheSurvivorThatHasCheckpointedSince) {
  exceeds_parity_ = false;
  ASSERT_NO_FATAL_FAILURE(LoseTheGroupAfterAReplacement(70s));
  ASSERT_TRUE(RemoveDead({members_[1], others_[0]}));
  world_.RunFor(60s);
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "old");
}

TEST_P(IntactCopyTest, RepairsDamageBeyondTheParityOfASurvivorThatHasCheckpointedSince) {
  ASSERT_NO_FATAL_FAILURE(LoseTheGroupAfterAReplacement(70s));
  ASSERT_TRUE(RemoveDead({members_[1], others_[0]}));
  world_.RunFor(60s);
  const Result<std::string> value = cluster_.AddClient().Get(kKey);
  ASSERT_THAT(value ? *value : value.error().ToString(),
              testing::MatchesRegex("old|unavailable: .*corruption: checksum mismatch.*"));
  EXPECT_KNOWN_BUG("former-member-deletes-intact-copy", value.has_value());
}

TEST_P(IntactCopyTest, StartsTheRecoveryIfTheDamagedSurvivorIsGivenUp) {
  ASSERT_NO_FATAL_FAILURE(LoseTheGroupAfterAReplacement(70s));
  world_.RunFor(60s);
  ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[0]}));
  ExpectRecoveryInOneCommand({members_[0], members_[1], others_[0]}, "old");
}

TEST_P(IntactCopyTest, RetainsAnOlderCopyAndItsNodeIsRemovedOnlyWithoutIt) {
  ASSERT_NO_FATAL_FAILURE(LoseTheGroupAfterAReplacement(70s));
  SimulatedMachine& former = cluster_.machine(members_[2]);
  std::vector<std::string> segment_paths = former.disk().ListFiles(FormatHexId(group_));
  std::erase_if(segment_paths, [](const std::string& path) { return !path.ends_with(".seg"); });
  ASSERT_FALSE(segment_paths.empty());
  ASSERT_TRUE(RemoveDead({members_[1], others_[0]}));
  const auto remove_node = [&]() -> std::string {
    for (int count = 0; count < 60; ++count) {
      world_.RunFor(5s);
      const auto result = client_.Administer("node-remove", {{"nodes", {former.address()}}});
      if (result && result->value("done", false)) return "removed";
      if (!result && result.error().code() != StatusCode::kUnavailable) {
        return result.error().message();
      }
    }
    return "timeout";
  };
  EXPECT_THAT(remove_node(), HasSubstr(FormatHexId(group_) + "-damage-"));
  for (const std::string& path : segment_paths) {
    EXPECT_THAT(former.disk().ListFiles("/retained/" + FormatHexId(group_)),
                testing::Contains(testing::EndsWith(path.substr(path.rfind('/')))));
  }
  for (const char* reason : {"damage", "superseded"}) {
    ASSERT_TRUE(client_.Administer("copies-delete", {{"reason", reason}}));
  }
  EXPECT_EQ(remove_node(), "removed");
}

TEST_P(SurvivorSelectionTest, FormerMemberWithTheNewestLogIsPreferredToAStaleVoter) {
  cluster_.machine(members_[2]).Crash();
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  // The leaving member stores the final configuration, and stops before it learns of its commit.
  cluster_.machine(others_[0]).disk().SetLatency(30ms, 30ms);
  ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[1], others_[0]));
  ASSERT_TRUE(world_.RunUntil([&] {
    return absl::c_none_of(FindReplica(members_[1])->GetStatus().members, [&](const auto& member) {
      return member.peer.id == cluster_.node_id(members_[1]);
    });
  }));
  world_.RunFor(10ms);
  cluster_.machine(members_[1]).Crash();
  ASSERT_NO_FATAL_FAILURE(LoseNodes({members_[0], others_[0]}));
  ASSERT_NE(FindReplica(members_[1]), nullptr);
  ExpectRecoveryInOneCommand({members_[0], others_[0]}, "new");
}

TEST_P(SurvivorSelectionTest, RecoveryWaitsForTheNewestReplicaWhileItsStateIsClosed) {
  world_.RunFor(70s);  // A checkpoint moves the record into a segment file.
  cluster_.machine(members_[2]).Crash();
  ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[2], others_[0]));
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  world_.RunFor(1s);
  for (const std::size_t index : {0, 1}) cluster_.DestroyNode(members_[index]);
  SimulatedMachine& newest = cluster_.machine(others_[0]);
  newest.Crash();
  newest.disk().InjectErrors({.path_substring = ".seg"});
  for (const std::size_t node : {others_[0], members_[2]}) {
    ASSERT_TRUE(cluster_.StartNode(node).ok());
  }
  world_.RunFor(10s);
  const json result = RemoveDead({members_[0], members_[1]}).value();
  EXPECT_THAT(result.value("recovery_waits_for", json()).dump(), HasSubstr(newest.address()));
  world_.RunFor(20s);
  newest.disk().ClearErrors();
  world_.RunFor(5s);
  ExpectRecoveryInOneCommand({members_[0], members_[1]}, "new");
}

TEST_P(SurvivorSelectionTest, RecoveryWaitsForAClosedReplicaWhosePeerNeedsASnapshot) {
  cluster_.machine(members_[2]).Crash();
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  world_.RunFor(70s);  // The checkpoint follows the end of the stopped member's log.
  cluster_.DestroyNode(members_[0]);
  SimulatedMachine& newest = cluster_.machine(members_[1]);
  newest.Crash();
  newest.disk().InjectErrors({.path_substring = ".seg"});
  for (const std::size_t index : {1, 2}) ASSERT_TRUE(cluster_.StartNode(members_[index]).ok());
  world_.RunFor(10s);
  const json result = RemoveDead({members_[0]}).value();
  EXPECT_THAT(result.value("recovery_waits_for", json()).dump(), HasSubstr("cannot read"));
}

TEST_P(SurvivorSelectionTest, LeaderThatHasJustResumedIsNotPreferredToANewerLog) {
  SimulatedMachine& old_leader = cluster_.machine(members_[0]);
  world_.network().IsolateMachine(old_leader);
  old_leader.Pause();
  world_.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[0], others_[0]));
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  world_.RunFor(1s);
  for (const std::size_t index : {1, 2}) cluster_.DestroyNode(members_[index]);
  world_.RunFor(60s);
  SimClient& operator_client =
      cluster_.AddClient({.seeds = {cluster_.machine(others_[1]).address()}, .timeout = 30s});
  world_.network().HealAllLinks();
  old_leader.Resume();
  ASSERT_TRUE(operator_client.Administer("node-remove", MakeRemoval({members_[1], members_[2]})));
  world_.RunFor(10s);
  ExpectRecoveryInOneCommand({members_[1], members_[2]}, "new");
}

TEST_P(SurvivorSelectionTest, RangeIsListedAlthoughAResumedLeaderReportsAQuorum) {
  SimulatedMachine& old_leader = cluster_.machine(members_[0]);
  world_.network().IsolateMachine(old_leader);
  old_leader.Pause();
  for (const std::size_t index : {1, 2}) cluster_.DestroyNode(members_[index]);
  world_.RunFor(60s);
  SimClient& operator_client =
      cluster_.AddClient({.seeds = {cluster_.machine(others_[0]).address()}, .timeout = 30s});
  world_.network().HealAllLinks();
  old_leader.Resume();
  const json result =
      operator_client.Administer("node-remove", MakeRemoval({members_[1], members_[2]})).value();
  EXPECT_THAT(result["affected_ranges"].dump(), HasSubstr(FormatHexId(group_)));
}

TEST_P(SurvivorSelectionTest, StatusNamesTheCommandForAGroupThatGossipHasForgotten) {
  ReplaceWithStoppedLearner(members_[2], others_[0]);
  for (const std::size_t node : members_) cluster_.DestroyNode(node);
  world_.RunFor(10s);
  ASSERT_TRUE(RemoveDead(members_).value().contains("recovery_waits_for"));
  // The learner publishes the route until it has saved the removal.
  for (int count = 0; count < 2; ++count) ASSERT_NO_FATAL_FAILURE(RestartAllNodes());
  Membership& membership = cluster_.node(others_[1])->context().membership;
  ASSERT_FALSE(membership.groups().contains(group_));
  // Leaves no other group that needs the command.
  for (const auto& [group, route] : std::map(membership.groups())) {
    const auto is_dead = [&](const Peer& member) {
      return membership.GetNodeMode(member.id) >= NodeMode::kDead;
    };
    if (absl::c_count_if(route.members, is_dead) > 1)
      membership.PublishGroupRetired(group, raft::kAllGenerations);
  }
  world_.RunFor(120s);  // A group that is retiring looks unavailable, and would explain the gap.
  EXPECT_THAT(client_.Administer("status").value()["problems"].dump(),
              HasSubstr("recovery_pending"));
}

// The parameter is the number of machines that replace the two lost ones.
using NominatedLearnerTest = testing::TestWithParam<std::size_t>;
INSTANTIATE_TEST_SUITE_P(NewMachines, NominatedLearnerTest, testing::Values(1, 2));

TEST_P(NominatedLearnerTest, AcknowledgesNoWriteWithOnlyAVoterOnItsHost) {
  HostId host{};
  SimCluster cluster(
      {.settings = {{"replace-after", "1h"}}, .configure_node = [&](NodeOptions& options) {
         if (options.listen_address == "node3:7000") options.host = host;
       }});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  SimulatedWorld& world = cluster.world();
  const std::vector<std::size_t> members = cluster.FindReplicaNodes("key");
  host = HostId{ToInteger(cluster.node_id(members[2]))};
  cluster.machine(members[2]).Crash();
  const std::size_t learner = cluster.AddNode();
  Replica& leader = cluster.FindLeader("key")->replica();
  const Peer peer = cluster.node(learner)->context().membership.self().peer;
  ASSERT_TRUE(leader.ReplaceMember(cluster.node_id(members[2]), peer).ok());
  ASSERT_TRUE(world.RunUntil([&] {
    const Replica* replica = cluster.node(learner)->context().groups.FindReplica(leader.group());
    return replica != nullptr && replica->GetStatus().last_entry == leader.GetStatus().last_entry;
  }));
  // Only the other groups can be rebuilt at first.
  world.network().SetFrameFilter([group = leader.group()](auto&, auto&, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    wire::OpenSnapshotRequest request;
    return FrameFault{.drop = frame && frame->header.type == MessageType::kOpenSnapshot &&
                              request.ParseFromString(std::string(frame->body.view())) &&
                              GroupId{request.group()} == group};
  });
  nlohmann::json arguments = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
  for (const std::size_t node : {members[0], members[1]}) {
    arguments["nodes"] += cluster.machine(node).address();
    cluster.DestroyNode(node);
  }
  for (std::size_t count = 0; count < GetParam(); ++count) cluster.AddNode();
  ASSERT_TRUE(cluster.HealAll().ok());
  world.RunFor(20s);
  ASSERT_TRUE(client.Administer("node-remove", arguments));
  world.RunFor(20s);
  EXPECT_FALSE(client.Put("key", "on one host").ok());
  world.network().SetFrameFilter(nullptr);
  world.RunFor(20s);
  const std::vector<std::size_t> voters = cluster.FindReplicaNodes("key");
  ASSERT_EQ(voters.size(), 3);
  EXPECT_THAT(voters, testing::Not(testing::IsSupersetOf({learner, members[2]})));
  EXPECT_EQ(client.Put("key", "new").ToString(), "ok");
  for (std::size_t node = learner + 1; node < cluster.node_count(); ++node) {
    cluster.machine(node).Crash();
  }
  EXPECT_FALSE(client.Put("key", "newer").ok());
}

// The parameter is whether the stale member is paused, instead of stopped.
using StaleCoordinatorTest = testing::TestWithParam<bool>;

TEST_P(StaleCoordinatorTest, WaitsForANodeThatJoinedInItsAbsence) {
  SimCluster cluster({.settings = {{"replace-after", "5s"}}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  SimulatedWorld& world = cluster.world();
  SimulatedMachine& stale = cluster.machine(2);
  GetParam() ? stale.Pause() : stale.Crash();
  cluster.AddNode();
  for (const std::size_t node : {0, 1, 3}) world.network().CutLink(stale, cluster.machine(node));
  world.RunFor(60s);
  ASSERT_TRUE(client.Put("key", "new").ok());
  world.RunFor(1s);
  nlohmann::json arguments = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
  for (const std::size_t node : {0, 1}) {
    arguments["nodes"] += cluster.machine(node).address();
    cluster.DestroyNode(node);
  }
  world.RunFor(60s);
  if (GetParam()) stale.Resume();
  ASSERT_TRUE(cluster.StartNode(2).ok());
  SimClient& operator_client = cluster.AddClient({.seeds = {stale.address()}, .timeout = 30s});
  EXPECT_FALSE(operator_client.Administer("node-remove", arguments));
  world.network().HealAllLinks();
  world.RunFor(15s);
  ASSERT_TRUE(operator_client.Administer("node-remove", arguments));
  world.RunFor(30s);
  EXPECT_EQ(operator_client.Get("key").value_or("failed"), "new");
}

INSTANTIATE_TEST_SUITE_P(StoppedAndPaused, StaleCoordinatorTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Seeds, SurvivorSelectionTest, testing::Values(1, 2, 3));

TEST(SharedHostTest, SoleSurvivorDoesNotPromoteALearnerOnItsOwnHost) {
  HostId host{};
  SimCluster cluster(
      {.settings = {{"replace-after", "1h"}}, .configure_node = [&](NodeOptions& options) {
         if (options.listen_address == "node3:7000") options.host = host;
       }});
  SimClient& client = cluster.AddClient();
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  const std::vector<std::size_t> members = cluster.FindReplicaNodes("key");
  const NodeId survivor = cluster.node_id(members[0]);
  host = HostId{ToInteger(survivor)};
  const Peer learner = cluster.node(cluster.AddNode())->context().membership.self().peer;
  cluster.world().RunFor(1s);
  ASSERT_TRUE(cluster.FindLeader("key")->replica().ReplaceMember(survivor, learner).ok());
  for (const std::size_t index : {1, 2}) cluster.DestroyNode(members[index]);
  cluster.world().RunFor(20s);
  const nlohmann::json lost_addresses = {cluster.machine(members[1]).address(),
                                         cluster.machine(members[2]).address()};
  SimClient& operator_client = cluster.AddClient({.timeout = 30s});
  ASSERT_TRUE(operator_client.Administer("node-remove", {{"nodes", lost_addresses},
                                                         {"dead", true},
                                                         {"accept_data_loss", true},
                                                         {"powered_off", true}}));
  cluster.world().RunFor(20s);
  cluster.AddNode();
  cluster.world().RunFor(30s);
  ASSERT_EQ(client.Get("key"), "old");
  cluster.machine(cluster.node_count() - 1).Crash();
  EXPECT_FALSE(client.Put("key", "new").ok());
}

}  // namespace
}  // namespace rpstore
