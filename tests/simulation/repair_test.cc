// Recovery of a group from one replica that has missed a part of a handoff.

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "bucket/state/deduplication_table.h"
#include "bucket/state/log_entry.h"
#include "placement/topology.h"
#include "protocol/frame.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/harness/change_mirror.h"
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

TEST_F(ForcedRecoveryTest, RemovalListsBucketsThatShareALowBound) {
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
  StartHandoff(target_);
  WaitForProbe("handoff.finish_applied");
  world_.RunFor(1s);
  SelectSurvivor(target_);
  DestroyLostNodes();
  RemoveLostNodes();
  EXPECT_EQ(
      absl::c_count_if(affected_ranges_,
                       [](const json& range) { return range["low"].get<std::string>().empty(); }),
      2)
      << affected_ranges_;
}

TEST_F(ForcedRecoveryTest, SourceThatLostAHandoffNeverServesTheRange) {
  LoseHandoffAtSource();
  RemoveLostNodes();
  ExpectOneOwnerDuringRecovery();
  EXPECT_GT(world_.GetProbeCount("recovery.range_released"), 0);
}

TEST_F(ForcedRecoveryTest, SoleSurvivorServesNoReadBeforeItsElection) {
  LoseHandoffAtSource();
  RemoveLostNodes();
  std::size_t read_count = 0;
  while (world_.GetProbeCount("recovery.range_released") == 0 && read_count < 100'000) {
    for (const Node* node : cluster_.ListRunningNodes()) {
      BucketGroup* group = node->context().buckets.FindGroup(source_.group);
      if (group == nullptr) continue;
      ++read_count;
      group->PinIntervals({KeyRange::All()}, {100ms},
                          [](const auto& pinned) { EXPECT_TRUE(!pinned || pinned->empty()); });
    }
    world_.RunFor(5ms);
  }
  EXPECT_GT(world_.GetProbeCount("recovery.range_released"), 0);
}

TEST_F(ForcedRecoveryTest, RangeStaysWithheldWhileItsOwnerIsUnreachable) {
  LoseHandoffAtSource();
  RemoveLostNodes();  // It would start no recovery after the pause.
  for (const Peer& member : target_.members) GetMachine(member).Pause();
  world_.RunFor(30s);
  EXPECT_GT(world_.GetProbeCount("recovery.confirmation_postponed"), 0);
  EXPECT_EQ(world_.GetProbeCount("recovery.range_confirmed"), 0);
  EXPECT_NE(client_.Administer("status").value()["unavailable_ranges"].dump().find("to confirm"),
            std::string::npos);
  ASSERT_TRUE(cluster_.HealAll().ok());
  ExpectOneOwnerDuringRecovery();
}

TEST_F(ForcedRecoveryTest, RangeThatMovesBetweenTwoClaimsIsNotConfirmed) {
  const GroupRoute third = FindDisjointGroup({source_, target_});
  LoseHandoffAtSource();
  // `third` answers before it receives the range, and `target_` after it has handed the range off.
  std::size_t delayed_count = 0;
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    wire::ClaimsRequest request;
    if (!frame || frame->header.type != MessageType::kListClaims ||
        !request.ParseFromString(std::string(frame->body.view())) ||
        GroupId{request.requester()} != source_.group ||
        GroupId{request.group()} != target_.group) {
      return FrameFault{};
    }
    ++delayed_count;
    return FrameFault{.extra_delay = 500ms};
  });
  RemoveLostNodes();
  ASSERT_TRUE(world_.RunUntil([&] { return delayed_count > 0; }));
  world_.network().SetFrameFilter(nullptr);
  world_.RunFor(100ms);
  StartHandoff(third);
  WaitForProbe("handoff.finish_applied");
  ExpectOneOwnerDuringRecovery();
  EXPECT_EQ(world_.GetProbeCount("recovery.range_confirmed"), 0);
}

TEST_F(ForcedRecoveryTest, NewerCopyWinsIfSourceAndTargetAreBothRecovered) {
  SelectSurvivor(target_);
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
  StartHandoff(target_);
  WaitForProbe("handoff.finish_applied");
  ASSERT_TRUE(client_.Put("later", "value").ok());
  DestroyLostNodes();
  // The four lost nodes may include all members of an empty group, which only `repair` removes.
  Membership& membership = cluster_.ListRunningNodes().front()->context().membership;
  const auto is_lost = [&](const Peer& peer) { return absl::c_linear_search(lost_nodes_, peer); };
  for (const auto& [group, route] : std::map(membership.groups())) {
    if (absl::c_all_of(route.members, is_lost))
      membership.PublishGroupRetired(group, raft::kAllGenerations);
  }
  RemoveLostNodes();
  ExpectOneOwnerDuringRecovery();
  EXPECT_EQ(client_.Get("later"), "value");
}

TEST_F(ForcedRecoveryTest, SourceDoesNotTakeBackARangeThatTheTargetPassedOn) {
  const GroupRoute third = FindDisjointGroup({source_, target_});
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(target_)));
  StartChainedHandoff(third);
  WaitForProbe("handoff.finish_applied");
  DestroyLostNodes();
  RemoveLostNodes();
  ExpectOneOwnerDuringRecovery();
  EXPECT_GT(world_.GetProbeCount("recovery.copy_withheld"), 0);
}

class RepairTest : public ForcedRecoveryTest, public testing::WithParamInterface<RepairCase> {};

TEST_P(RepairTest, EveryKeyHasOneOwnerAgain) {
  const Peer survivor = SelectSurvivor(GetParam().source_is_recovered ? source_ : target_);
  StartHandoff(target_);
  if (world_.GetProbeCount(GetParam().isolation_probe) == 0) {
    WaitForProbe(GetParam().isolation_probe);
  }
  world_.network().IsolateMachine(GetMachine(survivor));
  WaitForProbe(GetParam().destruction_probe);
  DestroyLostNodes();
  RemoveLostNodes();
  ASSERT_FALSE(world_.RunUntil([&] { return CountOwners() > 1; }, 10s));
  ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  world_.RunFor(5s);

  const json result = client_.Administer("repair", {{"accept_data_loss", true}}).value();
  EXPECT_EQ(result["ok"], true) << result;
  EXPECT_EQ(result["changes"].empty(), *GetParam().expected_change == '\0') << result;
  EXPECT_NE(result["changes"].dump().find(GetParam().expected_change), std::string::npos) << result;
  EXPECT_EQ(client_.Administer("verify").value()["problems"], json::array());
  EXPECT_EQ(client_.Scan().value().records.size(), GetParam().record_survives ? 1 : 0);
  EXPECT_TRUE(client_.Put("key", "new").ok());
}

INSTANTIATE_TEST_SUITE_P(
    , RepairTest,
    testing::Values(RepairCase{"SourceLostTheCommit", true, "handoff.begin_proposed",
                               "handoff.finish_proposed", "", true},
                    RepairCase{"SourceLostTheBegin", true, "handoff.begin_proposed",
                               "handoff.prepare_applied", "", true},
                    RepairCase{"TargetLostAllBeforeConfirming", false, "handoff.begin_proposed",
                               "handoff.commit_proposed", "", true},
                    RepairCase{"TargetLostTheActivation", false, "handoff.commit_proposed",
                               "handoff.finish_proposed", "", true},
                    RepairCase{"TargetLostAllAfterConfirming", false, "handoff.begin_proposed",
                               "handoff.finish_proposed", "created an empty bucket", false}),
    testing::PrintToStringParamName());

// Sets up the states that a forced recovery of version 0.1.0, which confirmed no ownership, could
// leave behind.
class InconsistentOwnershipTest : public ForcedRecoveryTest {
 protected:
  // Prepares `target_` for a handoff of `range_`, which is empty, that `source` does not know.
  void StageUnknownHandoff(GroupId source) {
    wire::BucketCommand command;
    wire::HandoffChunk& chunk = *command.mutable_chunk();
    chunk.mutable_id()->set_source(ToInteger(source));
    chunk.mutable_id()->set_attempt(1000);
    ToWire(range_, *chunk.mutable_range());
    chunk.set_checksum(ComputeChecksum("", bucket::ComputeRegionChecksum({range_})));
    ToWire(BucketDescriptor{range_, Epoch{100}, target_.group},
           *chunk.mutable_preparation()->add_buckets());
    chunk.mutable_preparation()->set_deduplication(bucket::DeduplicationTable().Export({range_}));
    ApplyCommand(target_, command);
  }

  void ExpectOnlyChange(std::string_view action) {
    const json result = client_.Administer("repair", {{"accept_data_loss", true}}).value();
    EXPECT_EQ(result["ok"], true) << result;
    EXPECT_EQ(result["changes"],
              json::array({fmt::format("group {:016x} {} {}", ToInteger(target_.group), action,
                                       range_.ToString())}));
    EXPECT_EQ(client_.Administer("verify").value()["problems"], json::array());
    EXPECT_EQ(client_.Get("key"), "value");
    EXPECT_TRUE(client_.Put(range_.low, "value").ok());
  }

  const KeyRange range_{"a", "b"};
};

TEST_F(InconsistentOwnershipTest, RepairDeletesTheCopyWithTheLowerEpoch) {
  wire::BucketCommand command;
  ToWire(BucketDescriptor{range_, Epoch{}, target_.group}, *command.mutable_adopt());
  ApplyCommand(target_, command);
  ChangeMirror mirror(client_, {.from = range_.low, .to = range_.high});
  ASSERT_TRUE(mirror.ApplyWindow().ok());
  ExpectOnlyChange("deleted its copy of");
  ASSERT_TRUE(mirror.ApplyWindow().ok());
  EXPECT_FALSE(mirror.counts().lost.empty());
}

TEST_F(InconsistentOwnershipTest, RepairDiscardsAStagedCopyOfAnOwnedRange) {
  StageUnknownHandoff(source_.group);
  ExpectOnlyChange("discarded the staged copy of");
}

TEST_F(InconsistentOwnershipTest, RepairSaysIfTheSourceOfAStagedCopyIsLost) {
  StageUnknownHandoff(GroupId{1});
  ExpectOnlyChange("discarded the staged copy from a lost group of");
}

TEST_F(InconsistentOwnershipTest, RepairActivatesAStagedCopyOfARangeWithoutOwner) {
  StageUnknownHandoff(source_.group);
  BucketDescriptor part = *cluster_.FindLeader("key")->FindBucket("key");
  part.range = range_;
  wire::BucketCommand command;
  ToWire(part, *command.mutable_release());
  ApplyCommand(source_, command);
  EXPECT_EQ(client_.Administer("status").value()["unavailable_ranges"].size(), 1);
  ExpectOnlyChange("activated the staged copy of");
}

TEST(HealthyRepairTest, OutlastsAnElection) {
  SimCluster cluster({.node_count = 3});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  cluster.world().network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    const bool is_raft = frame && frame->header.type == MessageType::kGroupBatch;
    return FrameFault{.extra_delay = is_raft ? 30ms : 0ms};
  });
  cluster.FindLeader("key")->replica().TransferLeadership(NodeId{});
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.FindLeader("key") == nullptr; }));
  EXPECT_EQ(cluster.AddClient().Administer("repair", {{"accept_data_loss", true}}).value()["error"],
            "");
}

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
