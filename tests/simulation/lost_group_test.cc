// Groups that retire or lose all three disks, and what the other groups may conclude from that.

#include <prometheus/text_serializer.h>

#include "bucket/bucket.pb.h"
#include "cluster_report/cluster_report.h"
#include "controller/controller.pb.h"
#include "http/node_monitor.h"
#include "placement/topology.h"
#include "protocol/frame.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"
#include "simulation/forced_recovery_fixture.h"

namespace rpstore {
namespace {

using nlohmann::json;

class LostGroupTest : public ForcedRecoveryTest {
 protected:
  void CrashAllNodes() {
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      cluster_.machine(index).Crash();
    }
  }

  // Retires the empty groups that have lost their quorum. Their remaining replicas would keep the
  // lost nodes in gossip, and make every recovery wait for them.
  void RetireUnavailableGroups() {
    Membership& membership = cluster_.ListRunningNodes().front()->context().membership;
    const auto is_running = [&](const Peer& peer) {
      const std::optional<std::size_t> index = cluster_.FindNodeIndex(peer.id);
      return index && cluster_.node(*index) != nullptr;
    };
    for (const auto& [group, route] : std::map(membership.groups())) {
      if (group == source_.group || group == target_.group) continue;
      if (absl::c_count_if(route.members, is_running) < 2)
        membership.PublishGroupRetired(group, raft::kAllGenerations);
    }
  }

  // As when machines boot without mounting their data volumes.
  void DetachDisks(const GroupRoute& route, Duration settle_time = 120s) {
    for (const Peer& member : route.members) {
      SimulatedMachine& machine = GetMachine(member);
      machine.CutPower();
      detached_disks_.emplace_back(&machine, machine.disk().CopyImage());
      machine.disk().Wipe();
    }
    ASSERT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(10s);
    RetireUnavailableGroups();
    world_.RunFor(settle_time);
  }

  // `command` is "node-drain" or "node-remove".
  void RepeatUntilDone(const char* command, const json& addresses) {
    for (int round = 0; client_.Administer(command, {{"nodes", addresses}}).value()["done"] != true;
         ++round) {
      ASSERT_LT(round, 120);
      world_.RunFor(1s);
    }
  }

  void ExpectOneOwnerAfterDisksReturn() {
    // The nodes that started with empty directories may by now be a quorum of the new owner.
    json addresses = json::array();
    for (const auto& [machine, image] : detached_disks_) addresses.push_back(machine->address());
    ASSERT_NO_FATAL_FAILURE(RepeatUntilDone("node-drain", addresses));
    for (const auto& [machine, image] : detached_disks_) {
      machine->CutPower();
      machine->disk().RestoreImage(image);
    }
    ASSERT_TRUE(cluster_.HealAll().ok());
    EXPECT_FALSE(world_.RunUntil([&] { return CountOwners() > 1; }, 30s));
    EXPECT_EQ(CountOwners(), 1);
  }

  void ExpectNoUnavailableRangeDuringHandoff() {
    source_ = cluster_.FindLeader("key")->replica().GetRoute();
    // The evacuation of a surplus group may have committed a handoff already.
    const std::uint64_t commit_count = world_.GetProbeCount("handoff.commit_applied");
    StartHandoff(FindDisjointGroup({source_}));
    // The target does not learn of the decision, so the range has no owner.
    world_.network().SetFrameFilter(
        [this, commit_count](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
          const Result<Frame> frame = DecodeFrame(bytes);
          return FrameFault{.drop = frame && frame->header.type == MessageType::kHandoff &&
                                    world_.GetProbeCount("handoff.commit_applied") > commit_count};
        });
    WaitForProbe("handoff.commit_applied");
    EXPECT_EQ(client_.Administer("status").value()["unavailable_ranges"], json::array());
    EXPECT_EQ(world_.GetProbeCount("admin.gap_search_started"), 1);
    EXPECT_EQ(CountOwners(), 0);
  }

  bool IsRouteKnown(const GroupRoute& route) const {
    return cluster_.ListRunningNodes().front()->context().membership.groups().contains(route.group);
  }

  json Repair() { return client_.Administer("repair", {{"accept_data_loss", true}}).value(); }

  // Starts `command`, and kills its caller once `has_begun` holds, which must precede the reply.
  void InterruptCommand(const char* command, const json& arguments,
                        const std::function<bool()>& has_begun) {
    SimClient& caller =
        cluster_.AddClient({.seeds = {target_.members[0].address}, .timeout = 120s});
    caller.core().Administer(command, arguments.dump(), [](const auto& /*result*/) {
      ADD_FAILURE() << "the reply preceded the interruption";
    });
    ASSERT_TRUE(world_.RunUntil(has_begun, 60s));
    caller.machine().Crash();
  }

  Replica* FindSourceReplica(const Peer& peer) {
    const Node& node = *cluster_.node(*cluster_.FindNodeIndex(peer.id));
    return node.context().groups.FindReplica(source_.group);
  }

  // Leaves `learner` with the only replica of `source_`.
  void LoseAllVoters(const Peer& learner, LogIndex min_applied_index = {}) {
    const Peer& follower = source_.members.at(source_.members[0].id == source_.leader ? 1 : 0);
    ASSERT_TRUE(cluster_.FindLeader("key")->replica().ReplaceMember(follower.id, learner).ok());
    ASSERT_TRUE(world_.RunUntil([&] {
      const Replica* replica = FindSourceReplica(learner);
      return replica != nullptr && !replica->GetRoute().members.empty() &&
             replica->GetAppliedIndex() >= min_applied_index;
    }));
    DetachDisks(source_);
    lost_nodes_ = source_.members;
  }

  // Declares the voters dead in a way that recovers no group.
  void RemoveVotersWhileLearnerIsSilent(const Peer& learner, LogIndex min_applied_index = {}) {
    ASSERT_NO_FATAL_FAILURE(LoseAllVoters(learner, min_applied_index));
    GetMachine(learner).Pause();
    RemoveLostNodes();
    GetMachine(learner).Resume();
    world_.RunFor(10s);
  }

  // Recreates the range of `source_` although `learner` keeps its replica, as version 0.5.0 did.
  void RepairWithoutLearner(const Peer& learner) {
    ASSERT_NO_FATAL_FAILURE(RemoveVotersWhileLearnerIsSilent(learner));
    const GroupRoute owner = FindDisjointGroup({source_});
    wire::BucketCommand command;
    ToWire(BucketDescriptor{KeyRange::All(), Epoch{kRecoveryEpochStep}, owner.group},
           *command.mutable_adopt());
    ASSERT_NO_FATAL_FAILURE(ApplyCommand(owner, command));
    EXPECT_EQ(Repair()["error"], "");
    world_.RunFor(30s);
    ASSERT_NE(FindSourceReplica(learner), nullptr);
  }

  void ExpectRepairToWaitForRecovery(const Peer& learner) {
    EXPECT_NE(client_.Administer("status").value()["unavailable_ranges"], json::array());
    const json refusal = Repair();
    EXPECT_EQ(refusal["changes"], json::array());
    EXPECT_NE(refusal["error"].dump().find(DescribeNode(learner)), std::string::npos) << refusal;
    json removal = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
    for (const Peer& member : source_.members) removal["nodes"] += FormatHexId(member.id);
    ASSERT_TRUE(client_.Administer("node-remove", removal));
    world_.RunFor(30s);
    EXPECT_EQ(client_.Get("key").value_or("failed"), "value");
  }

  std::vector<std::pair<SimulatedMachine*, DiskImage>> detached_disks_;
};

TEST_F(LostGroupTest, AbortedHandoffEndsAfterItsTargetRetiredAndAllNodesRestarted) {
  StartHandoff(target_);
  for (const Peer& member : source_.members) {
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      if (placement::FindMember(source_.members, cluster_.node_id(index)) != nullptr) continue;
      world_.network().CutLink(GetMachine(member), cluster_.machine(index));
    }
  }
  WaitForProbe("handoff.abort_applied");
  world_.RunFor(30s);  // No later change of a node's state makes the views be saved.
  const NodeContext& leader = cluster_.node(*cluster_.FindNodeIndex(target_.leader))->context();
  leader.buckets.FindGroup(target_.group)->Retire([](const Status& /*status*/) {});
  ASSERT_TRUE(
      world_.RunUntil([&] { return world_.GetProbeCount("lifecycle.group_retired") >= 3; }));
  world_.RunFor(400ms);
  ASSERT_EQ(cluster_.FindLeader("key")->ListOpenHandoffs().size(), 1);

  CrashAllNodes();
  ASSERT_TRUE(cluster_.HealAll().ok());
  WaitForProbe("handoff.target_retired");
  WaitForProbe("handoff.finish_applied");
}

TEST_F(LostGroupTest, StatusNamesTheRangeOfAForgottenGroupUntilRepair) {
  CrashAllNodes();
  DetachDisks(source_);
  ASSERT_FALSE(IsRouteKnown(source_));
  const json status = client_.Administer("status").value();
  ASSERT_EQ(status["unavailable_ranges"].size(), 1) << status;
  const json& range = status["unavailable_ranges"][0];
  EXPECT_EQ(range["low"], "");
  EXPECT_EQ(range["high"], nullptr);
  EXPECT_EQ(range["group"], nullptr);
  EXPECT_EQ(status["unavailable_ranges_complete"], true);
  for (const Peer& member : source_.members) {
    EXPECT_NE(range["waiting_for"].dump().find(DescribeNode(member)), std::string::npos) << range;
  }

  Repair();
  const std::uint64_t search_count = world_.GetProbeCount("admin.gap_search_started");
  EXPECT_EQ(client_.Administer("status").value()["unavailable_ranges"], json::array());
  EXPECT_EQ(world_.GetProbeCount("admin.gap_search_started"), search_count);
}

TEST_F(LostGroupTest, MetricsCountAForgottenGroupUntilRepair) {
  http_address_ = "localhost:8400";
  CrashAllNodes();
  DetachDisks(source_);
  ASSERT_FALSE(IsRouteKnown(source_));
  std::vector<const NodeMonitor*> monitors;
  for (const Node* node : cluster_.ListRunningNodes()) {
    monitors.push_back(&GetMachine(node->context().membership.self().peer)
                            .Own(std::make_unique<NodeMonitor>(std::vector{&node->context()})));
  }
  const auto count_alerting_nodes = [&] {
    world_.RunFor(15s);
    return absl::c_count_if(monitors, [](const NodeMonitor* monitor) {
      return prometheus::TextSerializer()
                 .Serialize(monitor->CollectMetrics())
                 .find("groups_without_quorum{thread=\"0\"} 1") != std::string::npos;
    });
  };
  EXPECT_EQ(count_alerting_nodes(), 1);
  Repair();
  EXPECT_EQ(count_alerting_nodes(), 0);
}

TEST_F(LostGroupTest, StatusReportsARangeThatARecoveredTargetHasLost) {
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(target_)));
  StartHandoff(target_);
  WaitForProbe("handoff.finish_applied");
  DestroyLostNodes();
  RemoveLostNodes();
  world_.RunFor(60s);
  ASSERT_EQ(CountOwners(), 0);
  const json status = client_.Administer("status").value();
  ASSERT_EQ(status["groups_unavailable"], 0);
  ASSERT_EQ(status["unavailable_ranges"].size(), 1);
  EXPECT_EQ(status["unavailable_ranges"][0]["waiting_for"], "`rpstore repair`");
}

TEST_F(LostGroupTest, HandoffToAnUnknownGroupMakesARemovalRiskALoss) {
  CrashAllNodes();
  for (const Peer& member : target_.members)
    cluster_.DestroyNode(*cluster_.FindNodeIndex(member.id));
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(10s);
  RetireUnavailableGroups();
  world_.RunFor(120s);
  ASSERT_FALSE(IsRouteKnown(target_));
  json removal = {{"dead", true}};
  for (const Peer& member : target_.members) removal["nodes"] += member.address;
  SimClient& client = cluster_.AddClient({.seeds = {source_.members[0].address}});
  StartHandoff(target_);
  world_.RunFor(100ms);
  EXPECT_FALSE(client.Administer("node-remove", removal));
  WaitForProbe("handoff.abort_applied");
  EXPECT_TRUE(client.Administer("node-remove", removal));
}

TEST_F(LostGroupTest, RepairWaitsForOneSilentNodeWithTheOnlyCopy) {
  CrashAllNodes();
  const std::size_t survivor = *cluster_.FindNodeIndex(source_.members[0].id);
  json lost_addresses = json::array();
  for (const Peer& member : {source_.members[1], source_.members[2]}) {
    lost_addresses.push_back(member.address);
    cluster_.DestroyNode(*cluster_.FindNodeIndex(member.id));
  }
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (index == survivor) continue;
    ASSERT_TRUE(cluster_.StartNode(index).ok());
  }
  world_.RunFor(10s);
  RetireUnavailableGroups();
  world_.RunFor(10s);
  ASSERT_FALSE(IsRouteKnown(source_));
  const json removal = {
      {"nodes", lost_addresses}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
  ASSERT_TRUE(client_.Administer("node-remove", removal));
  world_.RunFor(30s);
  const json refusal = Repair();
  EXPECT_EQ(refusal["changes"], json::array());
  EXPECT_NE(refusal["error"].dump().find(source_.members[0].address), std::string::npos) << refusal;

  ASSERT_TRUE(cluster_.StartNode(survivor).ok());
  world_.RunFor(10s);
  ASSERT_TRUE(client_.Administer("node-remove", removal));
  world_.RunFor(30s);
  EXPECT_EQ(client_.Get("key").value_or("failed"), "value");
}

// The first round discards the staged copy of the keys from "m". Only the second recreates the gap.
TEST_F(LostGroupTest, InterruptedRepairListsTheRangeThatALaterRoundRecreates) {
  ASSERT_TRUE(AwaitResult<Status>(world_, [&](auto done) {
                cluster_.FindLeader("key")->SplitAt("m", done);
              }).ok());
  ASSERT_TRUE(client_.Put("staged", "value").ok());
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kHandoff &&
                              world_.GetProbeCount("handoff.offer_applied") > 0};
  });
  cluster_.FindLeader("staged")->HandOff({"m", GetEndKey()}, target_,
                                         [](const Status& /*status*/) {});
  WaitForProbe("handoff.offer_applied");
  world_.RunFor(100ms);
  CrashAllNodes();
  world_.network().SetFrameFilter(nullptr);
  DetachDisks(source_);

  json arguments = {{"accept_data_loss", true}, {"listed_changes", json::array()}};
  for (const char* action : {"discarded the staged copy", "created an empty bucket"}) {
    const json plan = client_.Administer("repair", arguments).value().at("planned_changes");
    ASSERT_EQ(plan.size(), 1);
    ASSERT_NE(plan.dump().find(action), std::string::npos) << plan;
    world_.RunFor(10s);
    ASSERT_EQ(CountOwners(), 0);
    arguments["listed_changes"] = json::array({plan[0]["id"]});
  }
  ASSERT_NO_FATAL_FAILURE(
      InterruptCommand("repair", arguments, [&] { return CountOwners() == 1; }));
  EXPECT_EQ(Repair()["error"], "");
  EXPECT_EQ(client_.Get("key").error().code(), StatusCode::kNotFound);
}

// The group has two current disks during the preview, and loses one before the removal.
TEST_F(LostGroupTest, InterruptedRecoveryListsAGroupThatCameAtRiskAfterThePreview) {
  const std::vector<std::size_t> members = cluster_.FindReplicaNodes("key");
  SimulatedMachine& current = cluster_.machine(members.at(1));
  SimulatedMachine& lagging = cluster_.machine(members.at(2));
  const DiskImage old_image = current.disk().CopyImage();
  world_.network().CutLink(lagging, cluster_.machine(members[0]));
  world_.network().CutLink(lagging, current);
  ASSERT_TRUE(client_.Put("key", "new").ok());
  cluster_.DestroyNode(members[0]);
  world_.RunFor(10s);

  json removal = {{"nodes", {cluster_.machine(members[0]).address()}},
                  {"dead", true},
                  {"accept_data_loss", true},
                  {"powered_off", true},
                  {"list_only", true}};
  SimClient& client = cluster_.AddClient({.seeds = {target_.members[0].address}, .timeout = 120s});
  const json preview = client.Administer("node-remove", removal).value();
  current.CutPower();
  current.disk().RestoreImage(old_image);
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(10s);
  ASSERT_EQ(CountOwners(), 0);

  removal["list_only"] = false;
  removal["list_id"] = preview.at("list_id");
  const json refusal = client.Administer("node-remove", removal).value();
  EXPECT_TRUE(preview.at("affected_ranges").empty());
  EXPECT_FALSE(refusal.at("affected_ranges").empty());
  ASSERT_EQ(refusal.at("done"), false);
  world_.RunFor(30s);
  const Membership& membership =
      cluster_.node(*cluster_.FindNodeIndex(target_.members[0].id))->context().membership;
  ASSERT_NE(membership.GetNodeMode(cluster_.node_id(members[0])), NodeMode::kDead);
  ASSERT_EQ(CountOwners(), 0);

  removal["list_id"] = refusal.at("list_id");
  ASSERT_NO_FATAL_FAILURE(InterruptCommand("node-remove", removal, [&] {
    return membership.GetNodeMode(cluster_.node_id(members[0])) == NodeMode::kDead;
  }));
  world_.RunFor(60s);
  ASSERT_TRUE(client.Administer("node-remove", {{"nodes", removal["nodes"]},
                                                {"dead", true},
                                                {"accept_data_loss", true},
                                                {"powered_off", true}}));
  EXPECT_EQ(client_.Get("key"), "value");
}

TEST_F(LostGroupTest, RepairMakesOnlyTheListedChangesOfAPlan) {
  for (const char* key : {"m", "t"}) {
    ASSERT_TRUE(AwaitResult<Status>(world_, [&](auto done) {
                  cluster_.FindLeader(key)->SplitAt(key, done);
                }).ok());
  }
  cluster_.FindLeader("m")->HandOff({"m", "t"}, target_, [](const Status& /*status*/) {});
  WaitForProbe("handoff.finish_applied");
  world_.RunFor(1s);
  CrashAllNodes();
  DetachDisks(source_);
  json arguments = {{"accept_data_loss", true}, {"listed_changes", json::array()}};
  const json plan = client_.Administer("repair", arguments).value().at("planned_changes");
  ASSERT_EQ(plan.size(), 2);
  arguments["listed_changes"] = json::array({plan[0]["id"]});
  const json result = client_.Administer("repair", arguments).value();
  EXPECT_EQ(result["changes"], json::array({plan[0]["description"]}));
  EXPECT_EQ(result.value("planned_changes", json::array()).size(), 1);
  EXPECT_EQ(cluster_.FindLeader("t"), nullptr);
}

TEST_F(LostGroupTest, RepairWithoutAnAvailableRangeSuspendsRetention) {
  ASSERT_TRUE(client_.Administer("config-set", {{"retention", "10s"}}));
  CrashAllNodes();
  DetachDisks(source_);
  EXPECT_EQ(Repair().value("suspended_retention", ""), "10s");
  world_.RunFor(3s);  // The other nodes learn of it by gossip.
  EXPECT_EQ(client_.Administer("config-get").value()["retention"], "none");
}

TEST_F(LostGroupTest, ListOnlyPreviewsARepair) {
  CrashAllNodes();
  DetachDisks(source_);
  const json preview =
      client_.Administer("repair", {{"accept_data_loss", true}, {"list_only", true}}).value();
  EXPECT_EQ(CountOwners(), 0);
  EXPECT_EQ(preview["departed_nodes"], json::array());
  ASSERT_EQ(preview["changes"].size(), 1);
  EXPECT_EQ(Repair()["changes"], preview["changes"]);
}

TEST_F(LostGroupTest, RepairRecreatesARangeAlthoughItsPlannedOwnerRetires) {
  CrashAllNodes();
  DetachDisks(source_);
  // The first two passes plan the range for the group with the lowest id.
  const GroupRoute planned_owner = cluster_.node(0)->context().membership.groups().begin()->second;
  const NodeContext& leader =
      cluster_.node(*cluster_.FindNodeIndex(planned_owner.leader))->context();
  const auto retirement_timer = leader.runtime.Schedule(700ms, [&] {
    leader.buckets.FindGroup(planned_owner.group)->Retire([](const Status& /*status*/) {});
  });
  EXPECT_EQ(Repair()["error"], "");
  EXPECT_EQ(CountOwners(), 1);
  EXPECT_GT(world_.GetProbeCount("admin.repair_round_repeated"), 0);
}

TEST_F(LostGroupTest, StatusDoesNotReportAMovingRangeAsOwnerless) {
  CrashAllNodes();
  DetachDisks(target_);
  ExpectNoUnavailableRangeDuringHandoff();
}

TEST_F(LostGroupTest, StatusRechecksTheGapOfAHandoffThatItsSurveyMissed) {
  CrashAllNodes();
  DetachDisks(target_);
  source_ = cluster_.FindLeader("key")->replica().GetRoute();
  target_ = FindDisjointGroup({source_});
  SimClient& client = cluster_.AddClient({.seeds = {target_.members[0].address}});
  // The target reports before the handoff and the source after its Commit. The decision reaches
  // the target between the two listings.
  std::unique_ptr<Timer> handoff_timer;
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    const auto is_recipient = [&](const Peer& member) { return member.address == to.address(); };
    if (frame && frame->header.type == MessageType::kNodeReport &&
        absl::c_any_of(source_.members, is_recipient)) {
      if (handoff_timer == nullptr) {
        handoff_timer = cluster_.node(*cluster_.FindNodeIndex(source_.leader))
                            ->context()
                            .runtime.Schedule(20ms, [&] { StartHandoff(target_); });
      }
      return FrameFault{.extra_delay = 150ms};
    }
    const bool is_decision = frame && frame->header.type == MessageType::kHandoff &&
                             world_.GetProbeCount("handoff.commit_applied") > 0;
    return FrameFault{.extra_delay = is_decision ? 300ms : 0ms};
  });
  EXPECT_EQ(client.Administer("status").value()["unavailable_ranges"], json::array());
  EXPECT_EQ(world_.GetProbeCount("admin.gap_rechecked"), 1);
  world_.network().SetFrameFilter(nullptr);
}

TEST_F(LostGroupTest, StatusDoesNotBlameStoppedFormerNodesForAMovingRange) {
  json addresses = json::array();
  for (const Peer& member : target_.members) addresses.push_back(member.address);
  ASSERT_NO_FATAL_FAILURE(RepeatUntilDone("node-remove", addresses));
  world_.RunFor(60s);  // The surplus groups retire.
  for (const Peer& member : target_.members) GetMachine(member).Crash();
  ExpectNoUnavailableRangeDuringHandoff();
}

TEST_F(LostGroupTest, RepairDoesNotRecreateARangeThatALearnerStores) {
  ASSERT_NO_FATAL_FAILURE(RemoveVotersWhileLearnerIsSilent(
      target_.members[0], cluster_.FindLeader("key")->replica().GetAppliedIndex()));
  ExpectRepairToWaitForRecovery(target_.members[0]);
}

TEST_F(LostGroupTest, RestartOfAllNodesDoesNotHideTheCopyOfALearner) {
  ASSERT_NO_FATAL_FAILURE(RemoveVotersWhileLearnerIsSilent(
      target_.members[0], cluster_.FindLeader("key")->replica().GetAppliedIndex()));
  CrashAllNodes();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(30s);
  ASSERT_FALSE(IsRouteKnown(source_));
  ExpectRepairToWaitForRecovery(target_.members[0]);
}

TEST_F(LostGroupTest, PausedRepairSparesDisksThatWereRestoredMeanwhile) {
  CrashAllNodes();
  DetachDisks(source_);
  json addresses = json::array();
  for (const Peer& member : source_.members) addresses.push_back(member.address);
  ASSERT_NO_FATAL_FAILURE(RepeatUntilDone("node-drain", addresses));
  // The clock jump stands for a pause within one event, during which the disks return.
  world_.SetProbeHook([&](SimulatedMachine& coordinator, std::string_view probe) {
    if (probe != "admin.repair_confirmed") return;
    coordinator.JumpClocksForward(20s);
    world_.ScheduleAction(0s, [&] {
      world_.SetProbeHook(nullptr);
      for (const auto& [machine, image] : detached_disks_) {
        machine->CutPower();
        machine->disk().RestoreImage(image);
      }
      EXPECT_TRUE(cluster_.HealAll().ok());
    });
  });
  SimClient& client = cluster_.AddClient({.seeds = {target_.members[0].address}, .timeout = 600s});
  std::ignore = client.Administer("repair", {{"accept_data_loss", true}});
  ASSERT_EQ(world_.GetProbeCount("admin.repair_confirmed"), 1);
  world_.RunFor(30s);
  EXPECT_EQ(client_.Get("key").value_or("failed"), "value");
}

TEST_F(LostGroupTest, DelayedChangeOfAnEarlierRepairIsRefused) {
  CrashAllNodes();
  DetachDisks(source_);
  std::optional<wire::HandoffRequest> delayed_change;
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    if (!frame || frame->header.type != MessageType::kHandoff || delayed_change)
      return FrameFault{};
    EXPECT_TRUE(delayed_change.emplace().ParseFromString(std::string(frame->body.view())));
    return FrameFault{.drop = true};
  });
  ASSERT_EQ(Repair()["error"], "");
  world_.network().SetFrameFilter(nullptr);
  ASSERT_TRUE(delayed_change && delayed_change->command().has_adopt());
  const GroupRoute first_owner = cluster_.FindLeader("key")->replica().GetRoute();
  ASSERT_EQ(first_owner.group, GroupId{delayed_change->target()});
  ASSERT_TRUE(cluster_.MoveBucket("key", FindDisjointGroup({first_owner})).ok());
  world_.RunFor(1s);
  EXPECT_NE(SendHandoffRequest(first_owner, *delayed_change).code(), 0);
  EXPECT_EQ(CountOwners(), 1);
}

TEST_F(LostGroupTest, LearnerOfALostGroupDoesNotRepublishItAfterRepair) {
  const Peer learner = target_.members[0];
  ASSERT_NO_FATAL_FAILURE(RepairWithoutLearner(learner));
  NodeMonitor& monitor = GetMachine(learner).Own(std::make_unique<NodeMonitor>(
      std::vector{&cluster_.node(*cluster_.FindNodeIndex(learner.id))->context()}));
  world_.RunFor(1s);
  EXPECT_EQ(monitor.CheckReadiness().ToString(), "ok");
  // As the look-up reply of a dead node with its old disk does.
  for (const Node* node : cluster_.ListRunningNodes()) {
    node->context().membership.PublishGroup(source_);
  }
  EXPECT_EQ(client_.Administer("status").value()["groups_unavailable"], 0);
  EXPECT_EQ(client_.Administer("verify").value()["problems"], json::array());
}

TEST_F(LostGroupTest, RepeatedRemovalDoesNotElectALearnerAfterRepair) {
  const Peer learner = target_.members[0];
  ASSERT_NO_FATAL_FAILURE(RepairWithoutLearner(learner));
  ASSERT_TRUE(client_.Put("key", "new").ok());
  json removal = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
  for (const Peer& member : source_.members) removal["nodes"] += FormatHexId(member.id);
  ASSERT_TRUE(client_.Administer("node-remove", removal));
  const auto is_elected = [&] {
    const Replica* replica = FindSourceReplica(learner);
    return replica != nullptr && replica->IsLeader();
  };
  EXPECT_FALSE(world_.RunUntil(is_elected, 30s));
  EXPECT_EQ(cluster_.AddClient().Get("key"), "new");
}

TEST_F(LostGroupTest, LearnerElectedDuringRepairIsNoSecondOwner) {
  const Peer learner = target_.members[0];
  ASSERT_NO_FATAL_FAILURE(LoseAllVoters(learner));
  GetMachine(learner).disk().SetHung(true);  // Delays its election.
  RemoveLostNodes();
  world_.RunFor(5s);
  // After its last survey, `repair` waits 3 s for one node that does not save the removal.
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    if (!frame || frame->header.type != MessageType::kSaveRemoval ||
        &to != &GetMachine(target_.members[1])) {
      return FrameFault{};
    }
    world_.ScheduleAction(1ms, [&] { GetMachine(learner).disk().SetHung(false); });
    return FrameFault{.drop = true};
  });
  std::size_t max_owner_count = 0;
  world_.SetProbeHook([&](SimulatedMachine& /*machine*/, std::string_view /*name*/) {
    max_owner_count = std::max(max_owner_count, CountOwners());
  });
  const json result = Repair();
  world_.network().SetFrameFilter(nullptr);
  GetMachine(learner).disk().SetHung(false);
  world_.RunFor(30s);
  world_.SetProbeHook(nullptr);
  EXPECT_EQ(max_owner_count, 1) << result;
}

TEST_F(LostGroupTest, LearnersOfLostGroupsDoNotBlockFurtherReplicas) {
  const Peer learner = target_.members[0];
  const NodeContext& context = cluster_.node(*cluster_.FindNodeIndex(learner.id))->context();
  std::vector<GroupId> groups;  // As many as a node receives at once.
  for (const Node* node : cluster_.ListRunningNodes()) {
    for (Replica* replica : node->context().groups.ListReplicas()) {
      const NodeId leaving = replica->GetRoute().members.at(1).id;
      if (groups.size() < 3 && replica->ReplaceMember(leaving, learner).ok()) {
        groups.push_back(replica->group());
      }
    }
  }
  ASSERT_EQ(groups.size(), 3);
  const auto is_learner_of = [&](GroupId group) {
    const Replica* replica = context.groups.FindReplica(group);
    return replica != nullptr &&
           placement::FindMember(replica->GetRoute().members, learner.id) == nullptr;
  };
  ASSERT_TRUE(world_.RunUntil([&] { return absl::c_all_of(groups, is_learner_of); }));
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (cluster_.node_id(index) != learner.id) cluster_.DestroyNode(index);
  }
  world_.RunFor(10s);
  ASSERT_TRUE(absl::c_all_of(groups, is_learner_of));

  wire::ReplicaOffer offer;
  offer.set_group(1);
  offer.set_membership_limit(100);
  const auto reply = AwaitResult<Result<Incoming>>(world_, [&](auto done) {
    context.transport.Call(learner, MessageType::kOfferReplica, offer, {}, 1s, done);
  });
  EXPECT_TRUE(reply) << reply.error().ToString();
}

TEST_F(LostGroupTest, RepairDeclaresNodesWithoutALeaseDeadOnlyIfTheyArePoweredOff) {
  uses_membership_lease_ = false;
  CrashAllNodes();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(10s);
  CrashAllNodes();
  DetachDisks(source_);
  const json refusal = Repair();
  EXPECT_NE(refusal.value("error", "").find("--powered-off"), std::string::npos) << refusal;
  EXPECT_EQ(refusal["departed_nodes"], json::array());
  json arguments = {{"accept_data_loss", true}, {"powered_off", true}, {"remaining_nodes", 19}};
  EXPECT_EQ(client_.Administer("repair", arguments).value()["ok"], false);
  EXPECT_EQ(CountOwners(), 0);
  arguments["remaining_nodes"] = 18;
  EXPECT_EQ(client_.Administer("repair", arguments).value()["departed_nodes"].size(), 3);
  EXPECT_EQ(CountOwners(), 1);
}

TEST_F(LostGroupTest, ForgottenGroupNeverServesARangeThatRepairRecreated) {
  CrashAllNodes();
  DetachDisks(source_);
  ASSERT_FALSE(IsRouteKnown(source_));
  EXPECT_EQ(client_.Administer("verify").value()["ok"], false);
  EXPECT_NE(client_.Administer("repair").error().message().find(DescribeNode(source_.members[0])),
            std::string::npos);
  const json result = Repair();
  EXPECT_NE(result["changes"].dump().find("created an empty bucket"), std::string::npos) << result;
  ASSERT_TRUE(client_.Put("key", "new").ok());
  ExpectOneOwnerAfterDisksReturn();
  EXPECT_NE(stale_client_.Get("key"), "value");
  EXPECT_EQ(result.value("departed_nodes", json()).size(), 3) << result;
  for (const Node* node : cluster_.ListRunningNodes()) {
    const Membership& membership = node->context().membership;
    if (membership.self().mode >= NodeMode::kDead) continue;
    EXPECT_FALSE(membership.groups().contains(source_.group));
  }
}

TEST_F(LostGroupTest, ForgottenGroupNeverServesARangeThatARecoveredSourceConfirmed) {
  LoseHandoffAtSource();
  CrashAllNodes();
  DetachDisks(target_);
  ASSERT_FALSE(IsRouteKnown(target_));
  const Result<json> refusal = client_.Administer(
      "node-remove",
      {{"nodes", json::array({lost_nodes_[0].address, lost_nodes_[1].address})}, {"dead", true}});
  EXPECT_NE(refusal.error().message().find(DescribeNode(target_.members[0])), std::string::npos);
  RemoveLostNodes();
  WaitForProbe("recovery.range_confirmed");
  ExpectOneOwnerAfterDisksReturn();
}

TEST_F(LostGroupTest, RecoveredSourceWaitsForAKnownGroupWhoseDisksMayReturn) {
  LoseHandoffAtSource();
  ASSERT_TRUE(client_.Put("key", "new").ok());
  DetachDisks(target_);
  RemoveLostNodes();
  world_.RunFor(30s);
  EXPECT_GT(world_.GetProbeCount("recovery.confirmation_postponed"), 0);
  ExpectOneOwnerAfterDisksReturn();
  EXPECT_EQ(cluster_.AddClient().Get("key"), "new");
}

TEST_F(LostGroupTest, RecoveredSourceWaitsAcrossARestartUntilTheFormerNodesAreDead) {
  LoseHandoffAtSource();
  DetachDisks(target_);
  RemoveLostNodes();
  world_.RunFor(30s);
  CrashAllNodes();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(30s);
  ASSERT_FALSE(IsRouteKnown(target_));
  EXPECT_EQ(CountOwners(), 0);

  const std::string ranges = client_.Administer("status").value()["unavailable_ranges"].dump();
  json ids = json::array();
  for (const Peer& member : target_.members) {
    EXPECT_NE(ranges.find(DescribeNode(member)), std::string::npos) << ranges;
    ids.push_back(FormatHexId(member.id));
  }
  EXPECT_EQ(client_.Administer("node-remove", {{"nodes", ids}, {"dead", true}}).error().code(),
            StatusCode::kInvalidArgument);
  ASSERT_TRUE(client_.Administer(
      "node-remove",
      {{"nodes", ids}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}}));
  WaitForProbe("recovery.range_confirmed");
  ExpectOneOwnerAfterDisksReturn();
}

TEST_F(LostGroupTest, RecoveryDoesNotWaitForRemovedNodesThatACheckpointStillNames) {
  // The members change between two periodic checkpoints of the survivor.
  const std::string checkpoint_path = "/data/groups/" + FormatHexId(source_.group) + "/checkpoint";
  const auto read_checkpoint = [&] {
    const auto inode = GetMachine(source_.members[0])
                           .disk()
                           .OpenFile(checkpoint_path, OpenMode::kExisting)
                           .value();
    return inode->Read(0, inode->size());
  };
  std::string checkpoint = read_checkpoint();
  ASSERT_TRUE(world_.RunUntil([&] { return read_checkpoint() != checkpoint; }, 120s));
  checkpoint = read_checkpoint();

  RepeatUntilDone("node-remove",
                  json::array({source_.members[1].address, source_.members[2].address}));
  for (const std::size_t index : {1, 2}) {
    cluster_.DestroyNode(*cluster_.FindNodeIndex(source_.members[index].id));
  }
  world_.RunFor(5s);
  lost_nodes_ = cluster_.FindLeader("key")->replica().GetRoute().members;
  ASSERT_EQ(std::erase(lost_nodes_, source_.members[0]), 1);
  ASSERT_TRUE(read_checkpoint() == checkpoint);
  CrashAllNodes();
  DestroyLostNodes();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(10s);
  RemoveLostNodes();
  WaitForProbe("recovery.range_confirmed");
  EXPECT_EQ(client_.Get("key"), "value");
}

TEST_F(LostGroupTest, RepairDeclaresNodesDeadThatOtherGroupsAreStillReplacing) {
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kOpenSnapshot};
  });
  CrashAllNodes();
  DetachDisks(source_, 10s);
  ASSERT_GT(client_.Administer("status").value()["groups_under_replicated"], 0);
  const json result = Repair();
  EXPECT_EQ(result["departed_nodes"].size(), 3) << result;
  world_.network().SetFrameFilter(nullptr);
  ASSERT_TRUE(client_.Put("key", "new").ok());
  ExpectOneOwnerAfterDisksReturn();
  EXPECT_NE(stale_client_.Get("key"), "value");
}

TEST_F(LostGroupTest, StoppedNodesThatLastRanAtOneAddressBlockRepair) {
  std::vector<std::size_t> indexes = cluster_.FindReplicaNodes("key");
  std::vector<DiskImage> images;
  for (const std::size_t index : indexes) {
    cluster_.machine(index).CutPower();
    images.push_back(cluster_.machine(index).disk().CopyImage());
  }
  world_.RunFor(5s);
  RetireUnavailableGroups();
  for (const DiskImage& image : images) {
    cluster_.machine(indexes[0]).disk().RestoreImage(image);
    ASSERT_TRUE(cluster_.StartNode(indexes[0]).ok());
    world_.RunFor(5s);
    cluster_.machine(indexes[0]).CutPower();
  }
  world_.RunFor(10s);
  CrashAllNodes();
  for (const std::size_t index : indexes) cluster_.DestroyNode(index);
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(20s);
  ASSERT_FALSE(IsRouteKnown(source_));
  EXPECT_EQ(Repair()["ok"], false);
  EXPECT_EQ(CountOwners(), 0);
}

TEST_F(LostGroupTest, RepairFinishesAlthoughItsFirstDecisionIsLost) {
  const GroupRoute third = FindDisjointGroup({source_, target_});
  StartChainedHandoff(third);
  WaitForProbe("handoff.prepare_applied");
  lost_nodes_ = target_.members;
  DestroyLostNodes();
  RemoveLostNodes();
  world_.RunFor(60s);

  std::size_t decision_count = 0;
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    wire::HandoffRequest request;
    return FrameFault{.drop = frame && frame->header.type == MessageType::kHandoff &&
                              request.ParseFromString(std::string(frame->body.view())) &&
                              GroupId{request.target()} == third.group && decision_count++ == 0};
  });
  const json result = Repair();
  EXPECT_EQ(result["error"], "");
  EXPECT_GT(decision_count, 1);
  EXPECT_NE(result["changes"].dump().find("abandoned its handoff"), std::string::npos) << result;
  EXPECT_EQ(client_.Get("key"), "value");
  EXPECT_EQ(CountOwners(), 1);
}

}  // namespace
}  // namespace rpstore
