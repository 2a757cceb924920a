#include "group/tick_timer.h"

#include <gmock/gmock.h>

#include "unit/group/toy_cluster.h"

namespace rpstore::replication {
namespace {

using testing::ElementsAre;

class TickTimerTest : public testing::Test {
 protected:
  // Ends just after tick 48, when the timer is idle.
  void SetUp() override {
    timer_.Start([this] {
      handled_ticks_.push_back(tick_count_);
      timer_.SkipTicksBefore(INT64_MAX);
    });
    world_.RunFor(48 * raft::kTickPeriod + 10ms);
    ASSERT_EQ(handled_ticks_.size(), 42);
    handled_ticks_.clear();
  }

  SimulatedWorld world_{/*seed=*/1};
  SimulatedMachine& machine_ = world_.AddMachine();
  std::int64_t tick_count_ = 0;
  TickTimer timer_{machine_.StartProcess(), tick_count_};
  std::vector<std::int64_t> handled_ticks_;
};

TEST_F(TickTimerTest, IdleTimerHandlesOnlyHeartbeatsAndDueTicks) {
  timer_.SkipTicksBefore(52);
  world_.RunFor(12 * raft::kTickPeriod);
  EXPECT_THAT(handled_ticks_, ElementsAre(52, 54, 60));
  EXPECT_FALSE(timer_.is_tick_late());
  EXPECT_TRUE(timer_.HasPeriodEnded(8));
  EXPECT_FALSE(timer_.HasPeriodEnded(9));
}

TEST_F(TickTimerTest, ActivityCountsTheSkippedTicksAndKeepsThePhase) {
  world_.RunFor(3 * raft::kTickPeriod);
  timer_.RecordActivity();
  EXPECT_EQ(tick_count_, 51);
  world_.RunFor(5 * raft::kTickPeriod - 5ms);
  EXPECT_THAT(handled_ticks_, ElementsAre(52, 53, 54, 55, 56));
}

TEST_F(TickTimerTest, PauseCountsOnlyUpToTheDueTickWhichIsLate) {
  machine_.Pause();
  world_.RunFor(10s);
  machine_.Resume();
  world_.RunFor(1ms);
  EXPECT_THAT(handled_ticks_, ElementsAre(54));
  EXPECT_TRUE(timer_.is_tick_late());
}

// Returns how long `is_detected` takes to hold after the leader of an idle group is cut off.
Duration MeasureIdleDetection(std::uint64_t seed, bool (*is_detected)(ToyCluster&)) {
  ToyCluster cluster(seed);
  EXPECT_TRUE(cluster.FoundGroup().ok());
  cluster.world.RunFor(5s + seed * 10ms);
  const TimePoint start_time = cluster.world.Now();
  cluster.IsolateNode(cluster.a);
  EXPECT_TRUE(cluster.world.RunUntil([&] { return is_detected(cluster); }));
  return cluster.world.Now() - start_time;
}

TEST(IdleGroupTest, SkippedTicksDelayNeitherAnElectionNorAResignation) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    const auto has_campaigned = [](ToyCluster& cluster) {
      return cluster.b.FindReplica()->GetRoute().leader != cluster.a.peer.id &&
             cluster.c.FindReplica()->GetRoute().leader != cluster.a.peer.id;
    };
    const auto has_resigned = [](ToyCluster& cluster) {
      return !cluster.a.FindReplica()->IsLeader();
    };
    EXPECT_LE(MeasureIdleDetection(seed, has_campaigned), 600ms) << seed;
    EXPECT_LE(MeasureIdleDetection(seed, has_resigned), 700ms) << seed;
  }
}

class ImpairedIdleMemberTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    b.machine->Crash();
    b.open_hangs = true;
    StartNode(b);
    world.RunFor(60s);
  }
};

// The controller compares this time with `replace-after`.
TEST_F(ImpairedIdleMemberTest, StallTimeIncludesEveryTick) {
  const std::vector<MemberStatus> members = WaitForLeader().FindReplica()->GetStatus().members;
  const auto member =
      std::ranges::find(members, b.peer.id, [](const auto& status) { return status.peer.id; });
  ASSERT_NE(member, members.end());
  EXPECT_NEAR(member->stall_time / 1s, 60, 2);
}

TEST_F(ImpairedIdleMemberTest, RecordedDiskFaultExpiresAfterTenMinutes) {
  ASSERT_TRUE(ReplaceMember(b, d));
  ASSERT_TRUE(world.RunUntil([&] { return b.FindReplica() == nullptr; }));
  world.RunFor(590s);
  EXPECT_NE(b.host->DescribeDiskFault(), "");
  world.RunFor(20s);
  EXPECT_EQ(b.host->DescribeDiskFault(), "");
}

TEST(IdleGroupTest, HeartbeatsKeepTheirPeriodAndTheLeader) {
  ToyCluster cluster;
  ASSERT_TRUE(cluster.FoundGroup().ok());
  cluster.world.RunFor(5s);
  const Term term = cluster.a.FindReplica()->GetRoute().term;
  int batch_count = 0;
  cluster.SetBatchFilter([&](const auto& /*from*/, const auto& /*to*/, const auto& /*batch*/) {
    ++batch_count;
    return FrameFault{};
  });
  cluster.world.RunFor(30s);
  EXPECT_NEAR(batch_count, 4 * (30s / 300ms), 4);
  EXPECT_EQ(cluster.WaitForLeader().FindReplica()->GetRoute().term, term);
}

}  // namespace
}  // namespace rpstore::replication
