// Groups and nodes with more buckets than one round of periodic work, or one report, covers.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "index/descriptor_publisher.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class ManyBucketsTest : public testing::Test {
 protected:
  static constexpr std::size_t kBucketCount = 2300;

  static std::string MakeKey(std::size_t index) { return fmt::format("K{:06}", index); }

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    client_ = &cluster_.AddClient();
    cluster_.world().RunFor(10s);
  }

  // Publishes the descriptors of buckets that do not exist.
  void PublishEntries(std::size_t entry_count) {
    const NodeContext& node = cluster_.node(0)->context();
    IndexContext index{node.runtime, node.transport, node.membership, node.buckets};
    const GroupId group = cluster_.FindLeader("")->replica().group();
    for (std::size_t key = 0; key < entry_count;) {
      std::vector<BucketDescriptor> descriptors;
      for (; descriptors.size() < 1000; ++key) {
        descriptors.push_back({{MakeKey(key), MakeKey(key + 1)}, Epoch{100}, group});
      }
      PublishToPage(index, KeyRange::All(), descriptors, /*relayed=*/true);
    }
  }

  // The write rate is too low to move any of them to another group, and no two can merge.
  void CreateBuckets() {
    for (std::size_t index = 0; index < kBucketCount;) {
      std::vector<Mutation> batch;
      while (batch.size() < 20) {
        batch.push_back({Mutation::Kind::kPut, MakeKey(index++), std::string(3100, 'v')});
      }
      for (const Status& status : client_->Write(batch)) ASSERT_TRUE(status.ok());
      cluster_.world().RunFor(1s);
    }
    ASSERT_EQ(CountBuckets(), kBucketCount);
  }

  std::size_t CountBuckets() const { return cluster_.FindLeader("")->GetBucketCount(); }

  SimCluster cluster_{{.configure_node = UseDefaultLimits}};
  SimClient* client_ = nullptr;
};

TEST_F(ManyBucketsTest, BucketsBeyondTheFirstBatchOfASweepMerge) {
  CreateBuckets();
  // The erased buckets span the end of the first batch.
  ASSERT_TRUE(client_->EraseRange({MakeKey(2000), MakeKey(kBucketCount)}).ok());
  EXPECT_TRUE(cluster_.world().RunUntil([&] { return CountBuckets() <= 2001; }, 90s));
}

TEST_F(ManyBucketsTest, ListingFillsAPageFromOneGroup) {
  CreateBuckets();
  const nlohmann::json page = client_->Administer("buckets", {{"limit", 2000}}).value();
  ASSERT_GE(page["buckets"].size(), 1500);
  for (std::size_t index = 1; index < page["buckets"].size(); ++index) {
    ASSERT_EQ(page["buckets"][index]["low"], page["buckets"][index - 1]["high"]);
  }
}

TEST_F(ManyBucketsTest, IndexKeepsAsManyEntriesAsTheNodeHasMemoryForBuckets) {
  constexpr std::size_t kEntryCount = 70'000;
  PublishEntries(kEntryCount);
  cluster_.world().RunFor(1500ms);
  EXPECT_GE(cluster_.node(1)->context().metrics.GetGauge("index_entries", "").Value(), kEntryCount);
}

TEST_F(ManyBucketsTest, PageBoundsSurviveARestartOfAllNodes) {
  const auto get_bounds = [&] { return cluster_.node(1)->context().membership.page_bounds(); };
  PublishEntries(10'000);
  cluster_.world().RunFor(10s);
  const auto bounds = get_bounds();
  ASSERT_GT(bounds.size(), 100);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    cluster_.machine(index).CutPower();
  }
  ASSERT_TRUE(cluster_.StartNode(1).ok());
  EXPECT_GT(get_bounds().size(), bounds.size() - 64);
}

TEST(ListChangedPagesTest, RangesExtendToTheNearestCommonBounds) {
  const std::vector<std::string> previous = {"", "b", "d", "f", "h"};
  const std::vector<std::string> current = {"", "b", "c", "e", "f", "h", "k"};
  EXPECT_EQ(ListChangedPages(previous, current),
            (std::vector<KeyRange>{{"b", "f"}, {"h", GetEndKey()}}));
  EXPECT_EQ(ListChangedPages(current, previous), ListChangedPages(previous, current));
  EXPECT_TRUE(ListChangedPages(current, current).empty());
  EXPECT_EQ(ListChangedPages({}, current), std::vector{KeyRange::All()});
}

}  // namespace
}  // namespace rpstore
