// The leader and a follower have different damaged blocks while the third member is down.

#include <gtest/gtest.h>

#include "simulation/harness/scenario_steps.h"
#include "simulation/harness/segment_damage.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class DoubleDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(PutRecords(client_, {.record_count = kRecordCount, .value_bytes = 200}).ok());
    cluster_.world().RunFor(2min);  // The records are in segment files.
    members_ = cluster_.FindReplicaNodes("key");
    cluster_.machine(members_.at(2)).Crash();
  }

  // Flips a bit at `percent` of the size of the node's largest segment file.
  void DamageBlock(std::size_t node, std::uint64_t percent) {
    SimulatedDisk& disk = cluster_.machine(node).disk();
    const DiskImage image = disk.CopyImage();
    const std::vector<std::string> paths = disk.ListFiles(".seg");
    ASSERT_FALSE(paths.empty());
    const auto get_size = [&image](const std::string& path) { return image.at(path)->size(); };
    const std::string path = std::ranges::max(paths, {}, get_size);
    const std::uint64_t offset = get_size(path) * percent / 100;
    exceeds_parity_ ? FlipBitAndItsParity(disk, path, offset) : disk.FlipBit(path, offset);
  }

  // Damages both running members, and restarts the third once they have noticed.
  void DamageRunningMembers() {
    ASSERT_NO_FATAL_FAILURE(DamageBlock(members_[0], 25));
    ASSERT_NO_FATAL_FAILURE(DamageBlock(members_[1], 75));
    const auto have_both_noticed = [this] {
      return std::ranges::all_of(std::span(members_).first(2), [this](std::size_t node) {
        return ReadCounter(*cluster_.node(node), "replica_corruptions_total") > 0;
      });
    };
    ASSERT_TRUE(cluster_.world().RunUntil(have_both_noticed, 5min));
    cluster_.world().RunFor(10s);
    ASSERT_TRUE(cluster_.StartNode(members_[2]).ok());
    cluster_.world().RunFor(2min);
  }

  // The overwrites exceed the log, and leave one small record.
  void OutrunThirdMember() {
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(client_.Put("other", std::string(10'000, 'x')).ok());
      cluster_.world().RunFor(100ms);
    }
    cluster_.world().RunFor(2min);
  }

  static constexpr std::size_t kRecordCount = 100;
  SimCluster cluster_{{.settings = {}}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  std::vector<std::size_t> members_;
  bool exceeds_parity_ = true;
};

TEST_F(DoubleDamageTest, CurrentThirdMemberRepairsBoth) {
  ASSERT_NO_FATAL_FAILURE(DamageRunningMembers());
  EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
}

TEST_F(DoubleDamageTest, ThirdMemberThatNeedsASnapshotRepairsBoth) {
  exceeds_parity_ = false;
  ASSERT_NO_FATAL_FAILURE(OutrunThirdMember());
  ASSERT_NO_FATAL_FAILURE(DamageRunningMembers());
  EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
}

TEST_F(DoubleDamageTest, ThirdMemberWithOtherDamageRetainsItsFiles) {
  ASSERT_NO_FATAL_FAILURE(DamageBlock(members_[2], 50));
  ASSERT_TRUE(cluster_.StartNode(members_[2]).ok());
  // Its repair waits until the others have their damage too.
  cluster_.world().network().IsolateMachine(cluster_.machine(members_[2]));
  ASSERT_NO_FATAL_FAILURE(OutrunThirdMember());
  ASSERT_GT(ReadCounter(*cluster_.node(members_[2]), "replica_corruptions_total"), 0);
  for (const std::size_t node : {members_[0], members_[1]}) DamageBlock(node, 25);
  cluster_.world().RunFor(3min);
  cluster_.world().network().HealAllLinks();
  cluster_.world().RunFor(30s);
  const auto copies = cluster_.node(members_[2])->context().groups.ListRetainedCopies();
  EXPECT_EQ(std::ranges::count(copies, CopyReason::kDamage, &RetainedCopy::reason), 1);
}

TEST_F(DoubleDamageTest, ThirdMemberThatNeedsASnapshotRepairsDamageBeyondTheParity) {
  ASSERT_NO_FATAL_FAILURE(OutrunThirdMember());
  ASSERT_NO_FATAL_FAILURE(DamageRunningMembers());
  EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
  EXPECT_EQ(client_.Scan().value().records.size(), kRecordCount + 1);
}

}  // namespace
}  // namespace rpstore
