// Change windows after all disks of a group have returned to earlier copies.

#include <gtest/gtest.h>

#include "client/changes/change_cursor.h"
#include "simulation/harness/change_mirror.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// `mirror_` follows the keys below "m", which start in `followed_group_`. The other keys start in
// `other_group_`, which shares no node with it. The parameters give the other and the followed
// group a clock that is a minute below the mirror's cursor, instead of 0, and finalize the upgrade.
class RevertedWindowTest : public testing::TestWithParam<std::tuple<bool, bool, bool>> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(30s);
    followed_group_ = cluster_.FindLeader("a")->replica().GetRoute();
    const auto& routes = cluster_.node(0)->context().membership.groups();
    const auto other = std::ranges::find_if(routes, [this](const auto& entry) {
      return CountCommonMembers(followed_group_, entry.second) == 0;
    });
    ASSERT_NE(other, routes.end());
    other_group_ = other->second;
    ASSERT_EQ(DivideKeySpace(cluster_, "m", followed_group_, other_group_).ToString(), "ok");
    for (const char* key : {"erased", "kept", "z"}) ASSERT_TRUE(client_.Put(key, "old").ok());
    if (std::get<0>(GetParam())) {
      ASSERT_TRUE(ChangeMirror(client_, {.from = "m"}).ApplyWindow().ok());
    }
    if (std::get<1>(GetParam())) {
      ASSERT_TRUE(mirror_.ApplyWindow().ok());
    }
    world_.RunFor(60s);
  }

  void RevertFollowedGroupAndWrite() {
    std::map<std::size_t, DiskImage> images;
    for (const std::size_t index : cluster_.FindReplicaNodes("a")) {
      images[index] = cluster_.machine(index).disk().CopyImage();
    }
    ASSERT_TRUE(client_.Put("forgotten", "reverted").ok());
    ASSERT_TRUE(mirror_.ApplyWindow().ok());
    for (const auto& [index, image] : images) {
      cluster_.machine(index).CutPower();
      cluster_.machine(index).disk().RestoreImage(image);
    }
    ASSERT_TRUE(cluster_.HealAll().ok());
    ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    ASSERT_EQ(cluster_.FindLeader("a")->GetCommitTime() != 0, std::get<1>(GetParam()));
    ASSERT_TRUE(client_.Put("added", "new").ok());
    ASSERT_TRUE(client_.Erase("erased").ok());
  }

  void ExpectOneRereadRepairsTheMirror() {
    ASSERT_TRUE(client_.Put("later", "new").ok());
    world_.RunFor(5s);
    ASSERT_TRUE(ChangeMirror(client_, {}).ApplyWindow().ok());  // Another consumer comes first.
    ASSERT_EQ(mirror_.ApplyWindow().ToString(), "ok");
    EXPECT_EQ(mirror_.records(),
              (ChangeMirror::Records{{"added", "new"}, {"kept", "old"}, {"later", "new"}}));
    EXPECT_FALSE(mirror_.counts().lost.empty());
    ASSERT_EQ(mirror_.ApplyWindow().ToString(), "ok");
    EXPECT_EQ(mirror_.counts().record_count, 0);
    EXPECT_TRUE(mirror_.counts().erased.empty() && mirror_.counts().lost.empty());
    EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
  }

  SimCluster cluster_{{.node_count = 12, .starts_finalized = std::get<2>(GetParam())}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
  ChangeMirror mirror_{client_, {.to = "m"}};
  GroupRoute followed_group_;
  GroupRoute other_group_;
};

TEST_P(RevertedWindowTest, RereadsKeysWhoseClockAWindowStarts) {
  ASSERT_NO_FATAL_FAILURE(RevertFollowedGroupAndWrite());
  ExpectOneRereadRepairsTheMirror();
}

TEST_P(RevertedWindowTest, RereadsKeysThatMoveToAGroupWithAnOlderTerm) {
  ASSERT_NO_FATAL_FAILURE(RevertFollowedGroupAndWrite());
  ASSERT_EQ(cluster_.MoveBucket("a", other_group_).ToString(), "ok");
  ExpectOneRereadRepairsTheMirror();
}

TEST_P(RevertedWindowTest, RereadsKeysWhoseGroupReceivesOthers) {
  ASSERT_NO_FATAL_FAILURE(RevertFollowedGroupAndWrite());
  ASSERT_EQ(cluster_.MoveBucket("z", followed_group_).ToString(), "ok");
  ExpectOneRereadRepairsTheMirror();
}

TEST_P(RevertedWindowTest, RereadsKeysAfterAMoveAndACheckpointWithTheirNewClock) {
  ASSERT_NO_FATAL_FAILURE(RevertFollowedGroupAndWrite());
  ASSERT_TRUE(ChangeMirror(client_, {}).ApplyWindow().ok());
  ASSERT_EQ(cluster_.MoveBucket("a", other_group_).ToString(), "ok");
  world_.RunFor(130s);
  for (const std::size_t index : cluster_.FindReplicaNodes("a")) cluster_.machine(index).Crash();
  ASSERT_TRUE(cluster_.HealAll().ok());
  ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  ExpectOneRereadRepairsTheMirror();
}

// The cursor is that of a log which the source has lost, and no new term has raised its clock.
TEST_P(RevertedWindowTest, FirstWriteAfterAHandoffIsAboveTheCursorOfALostLog) {
  ASSERT_TRUE(mirror_.ApplyWindow().ok());
  client::ChangeCursor cursor = client::DecodeCursor(mirror_.cursor()).value();
  cursor.min_commit_time += 5000;
  world_.RunFor(6s);
  ASSERT_EQ(cluster_.MoveBucket("a", other_group_).ToString(), "ok");
  ASSERT_TRUE(client_.Put("added", "new").ok());
  ChangeMirror mirror(client_, {.to = "m", .cursor = client::EncodeCursor(cursor)});
  ASSERT_TRUE(mirror.ApplyWindow().ok());
  EXPECT_EQ(mirror.records(), (ChangeMirror::Records{{"added", "new"}}));
}

// A long first window reaches its groups at different times, and its cursor is the earliest.
TEST_P(RevertedWindowTest, ClockThatStartsAfterTheCursorRepeatsNothingWithoutAnElection) {
  const std::string stale_cursor = [this] {
    ChangeMirror mirror(client_, {.from = "m"});
    EXPECT_TRUE(mirror.ApplyWindow().ok());
    return mirror.cursor();
  }();
  world_.RunFor(10s);
  ASSERT_TRUE(mirror_.ApplyWindow().ok());
  client::ChangeCursor cursor = client::DecodeCursor(mirror_.cursor()).value();
  cursor.min_commit_time = client::DecodeCursor(stale_cursor).value().min_commit_time;
  ChangeMirror mirror(client_, {.to = "m", .cursor = client::EncodeCursor(cursor)});
  ASSERT_TRUE(mirror.ApplyWindow().ok());
  EXPECT_EQ(mirror.counts().record_count, 0);
  EXPECT_TRUE(mirror.counts().erased.empty());
}

// The cursor is the lowest clock of a window, which may have read another group before the copy.
TEST_P(RevertedWindowTest, CursorBelowTheClockOfTheCopy) {
  if (!std::get<1>(GetParam())) return;
  const std::string cursor = mirror_.cursor();
  ASSERT_NO_FATAL_FAILURE(RevertFollowedGroupAndWrite());
  ChangeMirror mirror(client_, {.to = "m", .cursor = cursor});
  ASSERT_TRUE(mirror.ApplyWindow().ok());
  ASSERT_TRUE(mirror.records().contains("added"));
  EXPECT_KNOWN_BUG("reverted-disks-drop-backed-up-records", !mirror.counts().lost.empty());
}

TEST_P(RevertedWindowTest, PowerLossBetweenWindowsIsNoLoss) {
  ASSERT_TRUE(mirror_.ApplyWindow().ok());
  world_.RunFor(10s);
  for (const std::size_t index : cluster_.FindReplicaNodes("a")) cluster_.machine(index).CutPower();
  ASSERT_TRUE(cluster_.HealAll().ok());
  ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
  ASSERT_TRUE(mirror_.ApplyWindow().ok());
  EXPECT_EQ(mirror_.counts().record_count, 0);
  EXPECT_TRUE(mirror_.counts().lost.empty());
}

INSTANTIATE_TEST_SUITE_P(GroupsWithoutAndWithClock, RevertedWindowTest,
                         testing::Values(std::tuple(false, false, true),
                                         std::tuple(true, false, true),
                                         std::tuple(true, true, true),
                                         std::tuple(true, true, false)));

}  // namespace
}  // namespace rpstore
