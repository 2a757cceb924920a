// What change windows deliver and cost. The simulator's seeds check their promise under faults.

#include "client/changes/change_cursor.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/harness/change_mirror.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Applies one window, and expects that the mirror then equals the store.
void ExpectExactWindow(ChangeMirror& mirror) {
  EXPECT_EQ(mirror.ApplyWindow().ToString(), "ok");
  EXPECT_EQ(mirror.CompareWithScan().ToString(), "ok");
}

class ChangeWindowTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(20s);
    ASSERT_TRUE(PutRecords(client_, {.record_count = 300, .value_bytes = 100}).ok());
  }

  // Returns a group that does not own `key`.
  GroupRoute FindOtherGroup(std::string_view key) {
    const GroupId owner = cluster_.FindLeader(key)->replica().group();
    for (const auto& [group, route] : cluster_.node(0)->context().membership.groups()) {
      if (group != owner) return route;
    }
    ADD_FAILURE() << "no other group";
    return {};
  }

  // Sets each disk's capacity to `factor` times its used bytes.
  void SetDiskCapacity(double factor) {
    for (std::size_t index = 0; index < 5; ++index) {
      SimulatedDisk& disk = cluster_.machine(index).disk();
      disk.SetCapacity(static_cast<std::uint64_t>(factor * disk.GetUsedBytes()));
    }
    world_.RunFor(10s);
  }

  SimCluster cluster_{{.node_count = 5}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
  ChangeMirror mirror_{client_, {}};
};

TEST_F(ChangeWindowTest, DeliversEachChangeOnce) {
  ExpectExactWindow(mirror_);
  EXPECT_EQ(mirror_.counts().record_count, 300);
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(client_.Put(fmt::format("key{:06}", round * 15), "new").ok());
    ASSERT_TRUE(client_.Insert(fmt::format("a late key {}", round), "late").ok());
    world_.RunFor(100ms);
    ExpectExactWindow(mirror_);
    EXPECT_EQ(mirror_.counts().record_count, 2);
  }
  world_.RunFor(100ms);
  ExpectExactWindow(mirror_);
  EXPECT_EQ(mirror_.counts().record_count, 0);
}

TEST_F(ChangeWindowTest, NamesErasuresAndDeliversTheirCurrentRecords) {
  ExpectExactWindow(mirror_);
  ASSERT_TRUE(client_.Erase("key000007").ok());
  ASSERT_TRUE(client_.EraseRange({"key000100", "key000200"}).ok());
  ASSERT_TRUE(client_.Put("key000150", "again").ok());
  ASSERT_TRUE(cluster_.MoveBucket("key000007", FindOtherGroup("key000007")).ok());
  world_.RunFor(100ms);
  ExpectExactWindow(mirror_);
  EXPECT_EQ(mirror_.counts().record_count, 1);
  const std::vector<KeyInterval>& erased = mirror_.counts().erased;
  ASSERT_GE(erased.size(), 2);
  EXPECT_EQ(erased[0], (KeyInterval{"key000007", KeyRange::ForKey("key000007").high}));
  EXPECT_EQ(erased[1].from, "key000100");
  EXPECT_EQ(erased.back().to, "key000200");
  ExpectExactWindow(mirror_);
  EXPECT_TRUE(mirror_.counts().erased.empty());
}

TEST_F(ChangeWindowTest, LogsTheClockOnlyForWindowsAndSharesItsEntries) {
  world_.RunFor(10s);
  EXPECT_EQ(world_.GetProbeCount("changes.clock_proposed"), 0);
  std::deque<ChangeMirror> mirrors;
  int completed_count = 0;
  for (int index = 0; index < 50; ++index) {
    mirrors.emplace_back(client_, ChangeOptions{.from = "key000001", .to = "key000003"})
        .StartWindow([] { return ChangeMirror::Reaction::kContinue; }, {},
                     [&](const Status& status) { completed_count += status.ok() ? 1 : 0; });
  }
  world_.RunFor(1s);
  EXPECT_EQ(completed_count, 50);
  const std::uint64_t entry_count = world_.GetProbeCount("changes.clock_proposed");
  EXPECT_LE(entry_count, 3);
  world_.RunFor(60s);
  EXPECT_EQ(world_.GetProbeCount("changes.clock_proposed"), entry_count);
}

TEST_F(ChangeWindowTest, LogsFewClocksAndRepeatsNothingWhileTheDisksAreFull) {
  ASSERT_TRUE(PutRecords(client_, {.record_count = 300, .value_bytes = 10'000}).ok());
  world_.RunFor(3min);  // Compaction and balancing would free space.
  SetDiskCapacity(1.2);
  ASSERT_EQ(client_.Put("key", "value").code(), StatusCode::kDiskFull);
  const KeyRange range = KeyRange::ForKey("key000000");  // Of one group.
  ChangeMirror mirror(client_, {.from = range.low, .to = range.high});
  for (int count = 0; count < 300; ++count) {
    ASSERT_TRUE(mirror.ApplyWindow().ok());
    world_.RunFor(100ms);
  }
  EXPECT_LT(world_.GetProbeCount("changes.clock_proposed"), 100);
  ASSERT_TRUE(client_.Erase(range.low).ok());
  for (const std::size_t expected_count : {1, 0}) {
    world_.RunFor(100ms);
    ExpectExactWindow(mirror);
    EXPECT_EQ(mirror.counts().erased.size(), expected_count);
  }
}

TEST_F(ChangeWindowTest, FirstWindowNeedsNoLogSpace) {
  SetDiskCapacity(1);
  for (int count = 0; client_.Erase(std::string(1000, 'x')).ok(); ++count) ASSERT_LT(count, 10000);
  world_.RunFor(10s);
  ExpectExactWindow(mirror_);
  ASSERT_EQ(world_.GetProbeCount("changes.clock_raised"), 0);
  SetDiskCapacity(1000);
  ASSERT_TRUE(client_.Erase("key000000").ok());
  ExpectExactWindow(mirror_);
}

TEST_F(ChangeWindowTest, OneWrongClockRepeatsNothing) {
  ExpectExactWindow(mirror_);
  for (const Duration offset : {Duration(2h), Duration(-2h)}) {
    SimulatedMachine& leader = cluster_.machine(cluster_.FindReplicaNodes("key000001").front());
    leader.JumpWallClock(offset);
    for (int round = 0; round < 3; ++round) {
      ASSERT_TRUE(client_.Put("key000001", fmt::format("{} {}", offset.count(), round)).ok());
      world_.RunFor(2s);
      ExpectExactWindow(mirror_);
      EXPECT_EQ(mirror_.counts().record_count, 1);
    }
    leader.JumpWallClock(-offset);
  }
}

TEST_F(ChangeWindowTest, NewLeaderLogsNoClockBeforeTheFirstWindow) {
  const NodeId successor = cluster_.node_id(cluster_.FindReplicaNodes("key000001").back());
  cluster_.FindLeader("key000001")->replica().TransferLeadership(successor);
  world_.RunFor(1s);
  ASSERT_EQ(cluster_.node_id(cluster_.FindReplicaNodes("key000001").front()), successor);
  EXPECT_EQ(world_.GetProbeCount("changes.clock_raised"), 0);
}

TEST_F(ChangeWindowTest, NewLeaderLogsTheMedianOfTheClocks) {
  ExpectExactWindow(mirror_);
  const CommitTime window_time = cluster_.FindLeader("key000001")->GetCommitTime();
  world_.RunFor(60s);
  const std::size_t successor = cluster_.FindReplicaNodes("key000001").back();
  cluster_.machine(successor).JumpWallClock(2h);
  cluster_.FindLeader("key000001")->replica().TransferLeadership(cluster_.node_id(successor));
  world_.RunFor(1s);
  ASSERT_EQ(cluster_.FindReplicaNodes("key000001").front(), successor);
  EXPECT_NEAR(cluster_.FindLeader("key000001")->GetCommitTime() - window_time, 60'000, 2000);
}

// The survivors' clocks disagree, so the write arrives while the leader waits for a third sample.
TEST_F(ChangeWindowTest, FirstWriteOfATermIsAboveTheCursorOfALostLog) {
  ExpectExactWindow(mirror_);
  client::ChangeCursor cursor = client::DecodeCursor(mirror_.cursor()).value();
  cursor.min_commit_time += 50'000;
  world_.RunFor(60s);
  const std::vector<std::size_t> nodes = cluster_.FindReplicaNodes("key000001");
  cluster_.machine(nodes[1]).JumpWallClock(-2min);
  world_.network().IsolateMachine(cluster_.machine(nodes[0]));
  while (cluster_.FindReplicaNodes("key000001").empty() ||
         cluster_.FindReplicaNodes("key000001").front() == nodes[0]) {
    world_.RunFor(1ms);
  }
  ASSERT_TRUE(client_.Put("key000001", "new").ok());
  ChangeMirror mirror(client_, {.cursor = client::EncodeCursor(cursor)});
  ASSERT_TRUE(mirror.ApplyWindow().ok());
  EXPECT_EQ(mirror.counts().record_count, 1);
}

TEST_F(ChangeWindowTest, MissesNothingAfterAllClocksAreSetBack) {
  ExpectExactWindow(mirror_);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    cluster_.machine(index).JumpWallClock(-60s);
  }
  for (int round = 0; round < 5; ++round) {
    world_.RunFor(1s);
    ASSERT_TRUE(client_.Put("key000001", std::to_string(round)).ok());
    ASSERT_TRUE(cluster_.MoveBucket("key000001", FindOtherGroup("key000001")).ok());
    ExpectExactWindow(mirror_);
  }
}

TEST_F(ChangeWindowTest, ShardsDivideRoutesAndSkipThoseOfOthers) {
  for (int route = 0; route < 8; ++route) {
    ASSERT_TRUE(PutRecords(client_, {fmt::format("R{}/", route), 150, 0, 100}).ok());
  }
  world_.RunFor(5s);
  ASSERT_TRUE(client_.Scan());
  std::size_t record_count = 0;
  for (std::uint32_t index = 0; index < 4; ++index) {
    ChangeMirror shard(client_, {.shard = {index, 4}});
    ExpectExactWindow(shard);
    record_count += shard.counts().record_count;
    ASSERT_TRUE(client_.EraseRange({"R2/000100", "R6/000020"}).ok());
    ExpectExactWindow(shard);
    for (int route = 2; route <= 6; ++route) {
      ASSERT_TRUE(PutRecords(client_, {fmt::format("R{}/", route), 150, 0, 100}).ok());
    }
  }
  EXPECT_EQ(record_count, 300 + 8 * 150);
  EXPECT_GT(world_.GetProbeCount("client.foreign_route_skipped"), 0);
}

TEST_F(ChangeWindowTest, FollowsOnlyTheSelectedRoutesAndTimes) {
  const Timestamp start_time{1h};
  const auto put_records = [&](const char* value) {
    for (const char* route : {"R1", "R2", "R2-B", "R3"}) {
      for (int hour = 0; hour < 4; ++hour) {
        ASSERT_TRUE(client_.Put(*EncodeKey(route, start_time + hour * 1h, "id"), value).ok());
      }
    }
  };
  put_records("old");
  ChangeMirror mirror(client_, {.routes = RouteSelection{RouteInterval{"R2", "R3"}, start_time + 1h,
                                                         start_time + 3h}});
  ExpectExactWindow(mirror);
  EXPECT_EQ(mirror.records().size(), 4);
  put_records("new");
  ASSERT_TRUE(client_.EraseRange({"R1", "R2/"}).ok());
  ExpectExactWindow(mirror);
  EXPECT_EQ(mirror.records().size(), 2);
}

TEST_F(ChangeWindowTest, ReportsTheErasureOfARecordFromAnUnsavedFirstBatch) {
  int batch_count = 0;
  const auto crash_at_first_records = [&] {
    return ++batch_count == 1 ? ChangeMirror::Reaction::kContinue
                              : ChangeMirror::Reaction::kCrashBeforeSavingCursor;
  };
  ASSERT_FALSE(AwaitResult<Status>(world_, [&](auto done) {
                 mirror_.StartWindow(crash_at_first_records, {}, done);
               }).ok());
  ASSERT_TRUE(mirror_.records().contains("key000000"));
  ASSERT_TRUE(client_.Erase("key000000").ok());
  ExpectExactWindow(mirror_);
}

TEST_F(ChangeWindowTest, RefusesTheCursorOfAnotherSelectionOrCluster) {
  ExpectExactWindow(mirror_);
  const auto expect_refusal = [](SimClient& client, ChangeOptions options, const char* cause) {
    ChangeMirror mirror(client, std::move(options));
    const Status status = mirror.ApplyWindow();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_NE(status.message().find(cause), std::string::npos) << status.ToString();
    EXPECT_TRUE(mirror.records().empty());
  };
  expect_refusal(client_, {.from = "key", .cursor = mirror_.cursor()}, "another range");
  expect_refusal(client_, {.shard = {1, 2}, .cursor = mirror_.cursor()}, "another range");
  expect_refusal(client_, {.shard = {2, 2}}, "below the count");
  expect_refusal(client_, {.cursor = mirror_.cursor() + "A"}, "damaged");

  client::ChangeCursor cursor = client::DecodeCursor(mirror_.cursor()).value();
  cursor.cluster_id = ClusterId{7};
  cursor.min_commit_time = 1;
  expect_refusal(client_, {.cursor = client::EncodeCursor(cursor)}, "belongs to cluster");
}

TEST(ChangeWindowLatencyTest, AsksTheGroupsOfAWideRangeInParallel) {
  SimCluster cluster(
      {.node_count = 24, .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  ASSERT_TRUE(PutRecords(cluster.AddClient(), {.record_count = 2000, .value_bytes = 100}).ok());
  cluster.world().RunFor(30s);
  ChangeMirror first_run(cluster.AddClient(), {});
  ASSERT_TRUE(first_run.ApplyWindow().ok());
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    cluster.machine(index).disk().SetLatency(10ms, 10ms);
  }

  // This client receives no record from which it could learn the rate of its link.
  ChangeMirror mirror(cluster.AddClient(), {.cursor = first_run.cursor()});
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(mirror.ApplyWindow().ok());
  cluster.world().RunFor(100ms);
  const std::uint64_t entry_count = cluster.world().GetProbeCount("changes.clock_proposed");
  const TimePoint start_time = cluster.world().Now();
  ASSERT_TRUE(mirror.ApplyWindow().ok());
  EXPECT_GE(cluster.world().GetProbeCount("changes.clock_proposed") - entry_count, 20);
  EXPECT_LT((cluster.world().Now() - start_time) / 1ms, 70);
}

TEST(ChangeWindowUpgradeTest, IsRefusedUntilFinalizedAndThenHasEarlierRecords) {
  SimCluster cluster({.starts_finalized = false, .previous_version = ClusterVersion::kRelease06});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(PutRecords(client, {.record_count = 100, .value_bytes = 100}).ok());
  ChangeMirror mirror(client, {});
  const Status status = mirror.ApplyWindow();
  EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  EXPECT_NE(status.message().find("upgrade finalize"), std::string::npos) << status.ToString();
  EXPECT_EQ(cluster.world().GetProbeCount("changes.clock_raised"), 0);

  ASSERT_TRUE(cluster.FinalizeUpgrade().ok());
  ExpectExactWindow(mirror);
  EXPECT_EQ(mirror.records().size(), 100);
}

class ChangeWindowRecoveryTest : public ForcedRecoveryTest {
 protected:
  // Leaves the mirror with a write that the nodes outside `lost_nodes_` lack.
  void MirrorWriteAndDestroyLostNodes() {
    ASSERT_TRUE(client_.Put("key", "lost value").ok());
    ASSERT_TRUE(client_.Put("lost key", "lost value").ok());
    ExpectExactWindow(mirror_);
    DestroyLostNodes();
    RemoveLostNodes();
  }

  void ExpectLossIsReportedOnce() {
    ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    ExpectExactWindow(mirror_);
    EXPECT_FALSE(mirror_.records().contains("lost key"));
    ASSERT_FALSE(mirror_.counts().lost.empty());
    EXPECT_EQ(mirror_.counts().lost.front().from, "");
    EXPECT_TRUE(mirror_.counts().erased.empty());
    ASSERT_TRUE(client_.Put("later key", "value").ok());
    ExpectExactWindow(mirror_);
    EXPECT_TRUE(mirror_.counts().lost.empty());
  }

  ChangeMirror mirror_{client_, {}};
};

TEST_F(ChangeWindowRecoveryTest, ReportsARecoveredRangeAsLost) {
  world_.RunFor(1s);
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
  MirrorWriteAndDestroyLostNodes();
  ExpectLossIsReportedOnce();
  EXPECT_EQ(mirror_.records().at("key"), "value");
}

TEST_F(ChangeWindowRecoveryTest, ReportsALossOfReplicasWhoseClockWasAhead) {
  world_.RunFor(1s);
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
  for (const Peer& peer : lost_nodes_) GetMachine(peer).JumpWallClock(1h);
  world_.RunFor(2s);
  MirrorWriteAndDestroyLostNodes();
  ExpectLossIsReportedOnce();
}

// The parameter is whether the reader's clock is ahead too.
class LostFastClocksTest : public ChangeWindowRecoveryTest,
                           public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ReaderClocks, LostFastClocksTest, testing::Bool());

TEST_P(LostFastClocksTest, FirstWindowAfterRealTimeHasPassedTheLostClock) {
  world_.RunFor(1s);
  if (GetParam()) client_.machine().JumpWallClock(3min);
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
  for (const Peer& peer : lost_nodes_) GetMachine(peer).JumpWallClock(3min);
  world_.RunFor(2s);
  MirrorWriteAndDestroyLostNodes();
  world_.RunFor(3min);
  ASSERT_EQ(mirror_.ApplyWindow().ToString(), "ok");
  ASSERT_EQ(client_.Get("lost key").error().code(), StatusCode::kNotFound);
  if (GetParam()) {
    EXPECT_KNOWN_BUG("changes-miss-after-recovery-or-revert",
                     !mirror_.records().contains("lost key"));
  } else {
    EXPECT_FALSE(mirror_.records().contains("lost key"));
  }
}

TEST_F(ChangeWindowRecoveryTest, ReaderWhoseClockIsBehindGetsALossOnce) {
  client_.machine().JumpWallClock(-90s);
  world_.RunFor(1s);
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
  MirrorWriteAndDestroyLostNodes();
  ExpectLossIsReportedOnce();
}

TEST_F(ChangeWindowRecoveryTest, ReportsARecreatedRangeAsLost) {
  lost_nodes_ = source_.members;
  MirrorWriteAndDestroyLostNodes();
  world_.RunFor(90s);
  const Result<nlohmann::json> repair = client_.Administer("repair", {{"accept_data_loss", true}});
  ASSERT_TRUE(repair && repair->at("ok") == true);
  ExpectLossIsReportedOnce();
  EXPECT_FALSE(mirror_.records().contains("key"));
}

}  // namespace
}  // namespace rpstore
