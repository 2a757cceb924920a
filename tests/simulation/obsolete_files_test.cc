// When a lightly loaded group releases the files that its records no longer need.
#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class ObsoleteFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    SimClient& client = cluster_.AddClient();
    for (int index = 0; index < 100; ++index) {
      ASSERT_TRUE(client.Put(std::to_string(index), std::string(100, 'v')).ok());
      cluster_.world().RunFor(1s);
    }
    cluster_.world().RunFor(2min);
    group_ = cluster_.FindLeader(range_.low);
    ASSERT_GT(group_->GetDiskBytes(), 0);
  }

  bool WaitUntilFilesAreDeleted(Duration timeout) {
    return cluster_.world().RunUntil([this] { return group_->GetDiskBytes() == 0; }, timeout);
  }

  SimCluster cluster_{{.node_count = 3, .settings = {}}};
  const KeyRange range_{"0", "A"};
  BucketGroup* group_ = nullptr;
};

TEST_F(ObsoleteFilesTest, AreDeletedAsSoonAsTheCompactorFindsThem) {
  ASSERT_TRUE(cluster_.AddClient().EraseRange(range_).ok());
  EXPECT_TRUE(WaitUntilFilesAreDeleted(1200ms));  // The compactor runs every second.
}

TEST_F(ObsoleteFilesTest, PinnedByAReaderCauseNoSeriesOfCheckpoints) {
  auto pinned = AwaitResult<Result<std::vector<PinnedInterval>>>(
      cluster_.world(), [this](auto done) { group_->PinIntervals({range_}, {1s}, done); });
  ASSERT_TRUE(pinned);
  const auto checkpoint_count = cluster_.world().GetProbeCount("group.checkpoint_written");
  ASSERT_TRUE(cluster_.AddClient().EraseRange(range_).ok());
  EXPECT_FALSE(WaitUntilFilesAreDeleted(3s));
  EXPECT_LE(cluster_.world().GetProbeCount("group.checkpoint_written") - checkpoint_count, 6);
  pinned->clear();
  EXPECT_TRUE(WaitUntilFilesAreDeleted(1200ms));
}

}  // namespace
}  // namespace rpstore
