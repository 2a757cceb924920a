// Look-ups while index pages split, merge and change their holders.

#include <gtest/gtest.h>

#include "index/index.pb.h"
#include "index/page_directory.h"
#include "protocol/frame.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class IndexPageTest : public testing::Test {
 protected:
  static std::string MakeKey(std::size_t index) { return fmt::format("K{:06}", index); }

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    writer_ = &cluster_.AddClient();
    initial_broadcast_count_ = world_.GetProbeCount("index.broadcast");
  }

  void InjectFault(const std::set<MessageType>& types, FrameFault fault) {
    world_.network().SetFrameFilter([=](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
      return types.contains(DecodeFrame(bytes).value().header.type) ? fault : FrameFault{};
    });
  }

  void AppendRecord() {
    ASSERT_TRUE(writer_->Insert(MakeKey(record_count_++), std::string(500, 'v')).ok());
  }

  // Reads a random one of the last `max_age` keys, which may have been erased.
  void ReadWithNewClient(std::size_t max_age) {
    const std::size_t end = record_count_ - world_.random()() % std::min(max_age, record_count_);
    EXPECT_TRUE(cluster_.AddClient().Scan({MakeKey(end - 1), MakeKey(end)}));
  }

  const Membership& GetMembership() const { return cluster_.node(0)->context().membership; }
  std::uint64_t CountBroadcasts() const {
    return world_.GetProbeCount("index.broadcast") - initial_broadcast_count_;
  }

  SimCluster cluster_{
      {.node_count = 16, .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient* writer_ = nullptr;
  std::size_t record_count_ = 0;
  std::uint64_t initial_broadcast_count_ = 0;
};

TEST_F(IndexPageTest, SplitsNeedNoBroadcastWhenBoundsArriveLongAfterEntries) {
  InjectFault({MessageType::kGossip}, {.extra_delay = 600ms});
  const std::uint64_t fetch_count = world_.GetProbeCount("index.page_fetched");
  while (record_count_ < 600) {
    AppendRecord();
    for (int count = 0; count < 4; ++count) {
      ReadWithNewClient(40);
      world_.RunFor(70ms);
    }
  }
  EXPECT_GT(world_.GetProbeCount("index.page_split"), 10);
  EXPECT_EQ(world_.GetProbeCount("index.page_fetched"), fetch_count);
  EXPECT_EQ(CountBroadcasts(), 0);
}

TEST_F(IndexPageTest, MergesOfAdjacentPagesNeedNoBroadcast) {
  while (record_count_ < 700) AppendRecord();
  world_.RunFor(15s);
  // Several pages become due for a merge, and then all attempt it within one round of gossip.
  InjectFault({MessageType::kHandOverPage}, {.drop = true});
  ASSERT_TRUE(writer_->EraseRange(KeyRange::All()).ok());
  world_.RunFor(500s);
  InjectFault({MessageType::kGossip, MessageType::kHandOverPage}, {.extra_delay = 600ms});
  for (int count = 0; count < 1500; ++count) {
    ReadWithNewClient(record_count_);
    world_.RunFor(10ms);
  }
  EXPECT_GT(world_.GetProbeCount("index.page_merged"), 3);
  EXPECT_GT(world_.GetProbeCount("index.merge_refused"), 0);
  EXPECT_EQ(CountBroadcasts(), 0);
}

TEST_F(IndexPageTest, PageSplitsOnlyAfterItsHandoverIsAcknowledged) {
  InjectFault({MessageType::kHandOverPage}, {.drop = true});
  while (record_count_ < 100) AppendRecord();
  world_.RunFor(10s);
  EXPECT_EQ(GetMembership().page_bounds().size(), 1);
  world_.network().SetFrameFilter(nullptr);
  EXPECT_TRUE(world_.RunUntil([&] { return GetMembership().page_bounds().size() > 1; }, 10s));
}

TEST_F(IndexPageTest, RestartedHolderFetchesItsPageFromAnother) {
  while (record_count_ < 100) AppendRecord();
  world_.RunFor(15s);
  InjectFault({MessageType::kPublishDescriptors}, {.drop = true});
  PageDirectory pages(GetMembership());
  const NodeId holder = pages.GetHolders(pages.FindPage(KeyRange::ForKey(MakeKey(50)))).front();
  const std::size_t node_index = cluster_.FindNodeIndex(holder).value_or(0);
  cluster_.machine(node_index).CutPower();
  ASSERT_TRUE(cluster_.StartNode(node_index).ok());
  world_.RunFor(5s);
  for (int count = 0; count < 600; ++count) ReadWithNewClient(record_count_);
  EXPECT_GT(world_.GetProbeCount("index.page_fetched"), 0);
  EXPECT_EQ(CountBroadcasts(), 0);
}

TEST_F(IndexPageTest, GroupOfManyPagesRefreshesThemRarelyUnlessAHolderRestarts) {
  int publication_count = 0;
  // Without handovers, the empty pages are not merged.
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Frame frame = DecodeFrame(bytes).value();
    if (wire::DescriptorPublication message;
        frame.header.type == MessageType::kPublishDescriptors &&
        message.ParseFromString(std::string(frame.body.view())) && message.has_page()) {
      ++publication_count;
    }
    return FrameFault{.drop = frame.header.type == MessageType::kHandOverPage};
  });
  for (int index = 0; index < 600; ++index)
    cluster_.node(0)->context().membership.PublishPageBound(MakeKey(index), true);
  world_.RunFor(10s);
  ASSERT_GT(std::exchange(publication_count, 0), 600);
  world_.RunFor(50s);
  EXPECT_LT(std::exchange(publication_count, 0), 10);

  const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes(MakeKey(0));
  cluster_.machine(replicas.back()).Crash();
  ASSERT_TRUE(cluster_.StartNode(replicas.back()).ok());
  world_.RunFor(65s);
  EXPECT_GT(publication_count, 50);
}

}  // namespace
}  // namespace rpstore
