// Forwarding, index pages and the three RP* variants.

#include <gtest/gtest.h>

#include "index/page_directory.h"
#include "protocol/frame.h"
#include "routing/wire_conversion.h"
#include "server/requests/recent_readers.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using std::chrono::seconds;

class AddressingTest : public testing::Test {
 protected:
  static std::string MakeKey(std::size_t index) { return fmt::format("R17/{:08}", index); }

  void StartCluster(const std::string& addressing, std::size_t node_count = 24) {
    cluster_ = std::make_unique<SimCluster>(SimClusterOptions{
        .node_count = node_count,
        .settings = {
            {"bucket-capacity", "4KiB"}, {"placement", "scatter"}, {"addressing", addressing}}});
    ASSERT_TRUE(cluster_->Initialize().ok());
    cluster_->world().RunFor(seconds(10));
  }

  // Appends to the tail. About four records fill half a bucket.
  void AppendRecords(std::size_t count, Duration settling_time = seconds(15)) {
    SimClient& writer = cluster_->AddClient();
    for (const std::size_t end = record_count_ + count; record_count_ < end; ++record_count_) {
      ASSERT_TRUE(writer.Insert(MakeKey(record_count_), std::string(500, 'v')).ok());
    }
    cluster_->world().RunFor(settling_time);
  }

  ClientStats GetWithNewClient(std::size_t index) {
    SimClient& client = cluster_->AddClient();
    EXPECT_TRUE(client.Get(MakeKey(index)));
    return client.core().GetStats();
  }

  const Membership& GetMembership() const {
    return cluster_->ListRunningNodes().front()->context().membership;
  }

  std::unique_ptr<SimCluster> cluster_;
  std::size_t record_count_ = 0;
};

TEST_F(AddressingTest, NewAndStaleClientsNeedTwoForwardsAndNoBroadcast) {
  StartCluster("index");
  AppendRecords(1);
  SimClient& stale_client = cluster_->AddClient();
  ASSERT_TRUE(stale_client.Get(MakeKey(0)));
  AppendRecords(3000);
  ASSERT_GT(GetMembership().page_bounds().size(), 4U);

  const auto result = stale_client.Scan({.from = MakeKey(1500)});
  ASSERT_TRUE(result);
  EXPECT_EQ(result->records.size(), 1501U);
  EXPECT_LE(result->stats.forwards, 2U);
  for (std::size_t index = 0; index < record_count_; index += 60) {
    const ClientStats stats = GetWithNewClient(index);
    EXPECT_LE(stats.forwards, 2U);
    EXPECT_EQ(stats.broadcasts, 0U);
  }
}

TEST_F(AddressingTest, PublicationsReachEveryHolderOfASmallFile) {
  StartCluster("index", 64);
  AppendRecords(60);
  ASSERT_EQ(PageDirectory(GetMembership()).GetHolderCount(), 8U);
  const std::uint64_t fetch_count = cluster_->world().GetProbeCount("index.page_fetched");
  for (std::size_t index = 0; index < 4 * record_count_; ++index) {
    EXPECT_LE(GetWithNewClient(index / 4).forwards, 2U);
  }
  EXPECT_EQ(cluster_->world().GetProbeCount("index.page_fetched"), fetch_count);
}

TEST_F(AddressingTest, PageSplitAddsNoForwards) {
  StartCluster("index");
  SimulatedWorld& world = cluster_->world();
  SimClient& writer = cluster_->AddClient();
  std::size_t pending_count = 0;
  // Reads keys of the last page that have stopped moving, while gossip spreads its new bounds.
  const auto start_reads = [&] {
    for (std::size_t age = 24; age < std::min<std::size_t>(record_count_, 84); ++age) {
      SimClient& reader = cluster_->AddClient();
      ++pending_count;
      reader.StartGet(MakeKey(record_count_ - age), [&](const Result<std::string>& value) {
        EXPECT_TRUE(value);
        EXPECT_LE(reader.core().GetStats().forwards, 2U);
        --pending_count;
      });
    }
  };
  for (int round = 0; round < 12; ++round) {
    for (const std::size_t end = record_count_ + 100; record_count_ < end; ++record_count_) {
      ASSERT_TRUE(writer.Insert(MakeKey(record_count_), std::string(500, 'v')).ok());
    }
    const auto split_count = world.GetProbeCount("index.page_split");
    if (world.RunUntil([&] { return world.GetProbeCount("index.page_split") > split_count; },
                       seconds(2)))
      start_reads();
    ASSERT_TRUE(world.RunUntil([&] { return pending_count == 0; }));
  }
  EXPECT_GT(world.GetProbeCount("index.answered_during_page_move"), 0U);
}

TEST_F(AddressingTest, RefusalUsuallyNamesEveryOwnerInAChainOfMoves) {
  StartCluster("index");
  SimulatedWorld& world = cluster_->world();
  SimClient& writer = cluster_->AddClient();
  SimClient& reader = cluster_->AddClient();
  world.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    return FrameFault{.drop = DecodeFrame(bytes).value().header.type == MessageType::kAdjustImage};
  });
  for (std::size_t index = 0; index < 20; ++index) {
    ASSERT_TRUE(writer.Insert(MakeKey(index), std::string(500, 'v')).ok());
  }
  // Descending keys land in the half that has just moved, so each split extends a chain of moves.
  std::size_t index = 1000;
  std::uint64_t refusal_count = 0;
  for (int round = 0; round < 20; ++round) {
    const ScanOptions options{.from = MakeKey(100), .to = MakeKey(index)};
    ASSERT_TRUE(reader.Scan(options));
    for (int count = 0; count < 16; ++count) {
      ASSERT_TRUE(writer.Insert(MakeKey(--index), std::string(500, 'v')).ok());
      world.RunFor(std::chrono::milliseconds(40));
    }
    refusal_count -= world.GetProbeCount("client.piece_refused");
    const ScanStats stats = reader.Scan(options).value().stats;
    refusal_count += world.GetProbeCount("client.piece_refused");
    EXPECT_EQ(stats.records, 16);
    EXPECT_EQ(stats.forwards, 0);
  }
  EXPECT_LE(refusal_count, 42);  // 50 to 60 if each owner names only the next.
  EXPECT_GT(world.GetProbeCount("index.handoff_reported"), 20);
}

TEST_F(AddressingTest, RecentReaderLearnsOfMovesBeforeItsNextScan) {
  StartCluster("index");
  AppendRecords(1);
  SimulatedWorld& world = cluster_->world();
  SimClient& reader = cluster_->AddClient();
  for (int round = 0; round < 10; ++round) ASSERT_TRUE(reader.Scan());
  for (int round = 0; round < 20; ++round) {
    AppendRecords(8, std::chrono::milliseconds(700));
    const ScanStats stats = reader.Scan().value().stats;
    EXPECT_EQ(stats.records, record_count_);
    EXPECT_GT(stats.iams, 0);
    EXPECT_EQ(stats.forwards, 0);
  }
  EXPECT_EQ(reader.core().GetStats().retries, 0);

  world.RunFor(RecentReaders::kMaxReadAge);
  const std::uint64_t push_count = world.GetProbeCount("scan.adjustment_pushed");
  EXPECT_GE(push_count, 20);
  AppendRecords(20);
  EXPECT_EQ(world.GetProbeCount("scan.adjustment_pushed"), push_count);
}

TEST_F(AddressingTest, NewClientsBarrierAsksOnePeerAndSurvivesItsLoss) {
  StartCluster("index");
  AppendRecords(1);
  cluster_->DestroyNode(cluster_->FindReplicaNodes(MakeKey(0)).front());
  for (int index = 0; index < 10; ++index) GetWithNewClient(0);
  EXPECT_GT(cluster_->world().GetProbeCount("group.barrier_asked_one_peer"), 0U);
}

TEST_F(AddressingTest, NewClientScansScatteredBucketsWithFewMissesPerPage) {
  StartCluster("index");
  AppendRecords(3000);
  const ScanResult result = cluster_->AddClient().Scan({}).value();
  EXPECT_EQ(result.records.size(), record_count_);
  EXPECT_GT(cluster_->world().GetProbeCount("scan.scattered_range_refused"), 0U);
  EXPECT_LE(result.stats.iams, 2 * GetMembership().page_bounds().size());
}

// The client names a read position in stripes of any part of its request, also of a refused one.
TEST_F(AddressingTest, ReadPositionCoversWritesInTheRefusedPartOfAScatteredRange) {
  StartCluster("index");
  AppendRecords(600);
  SimClient& writer = cluster_->AddClient();
  for (std::size_t index = 0; index < record_count_; ++index)
    ASSERT_TRUE(writer.Insert(MakeKey(index) + "/", "").ok());
  SimulatedWorld& world = cluster_->world();
  world.RunFor(seconds(1));
  wire::ScanRequest request;
  request.mutable_header()->set_epoch(1);
  request.set_max_bytes(1);
  ToWire(KeyRange::All(), *request.add_intervals());
  const std::vector<Node*> nodes = cluster_->ListRunningNodes();
  for (const Node* node : std::span(nodes).subspan(1)) {
    const auto incoming = AwaitResult<Result<Incoming>>(world, [&](auto done) {
      nodes.front()->context().transport.Call(node->context().membership.self().peer,
                                              MessageType::kScan, request, {}, seconds(1), done);
    });
    wire::ScanReply reply;
    ASSERT_TRUE(incoming && incoming->ParseBody(reply));
    for (const wire::ReadPosition& position : reply.read_positions()) {
      BucketGroup* group = node->context().buckets.FindGroup(GroupId{position.group()});
      ASSERT_NE(group, nullptr);
      const LogPosition required = group->replica().FindRequiredPosition(
          std::array{KeyRange::All()}, group->replica().GetAppliedPosition());
      EXPECT_GE(position.index(), ToInteger(required.index));
    }
  }
  EXPECT_GT(world.GetProbeCount("scan.scattered_range_refused"), 0U);
}

TEST_F(AddressingTest, EstablishedClientFollowsAtMostTwoRedirects) {
  StartCluster("index");
  AppendRecords(1);
  SimClient& stale_client = cluster_->AddClient();
  for (int round = 0; round < 10; ++round) ASSERT_TRUE(stale_client.Get(MakeKey(0)));
  const std::uint64_t forward_count_while_new = stale_client.core().GetStats().forwards;
  AppendRecords(1000);
  for (std::size_t index = 0; index < record_count_; index += 100) {
    const ScanResult result = stale_client.Scan({MakeKey(index), MakeKey(index + 1)}).value();
    EXPECT_EQ(result.records.size(), 1U);
    EXPECT_LE(result.stats.forwards, 2U);
  }
  const std::uint64_t forward_count =
      stale_client.core().GetStats().forwards - forward_count_while_new;
  EXPECT_GT(forward_count, 0U);
  EXPECT_EQ(cluster_->world().GetProbeCount("client.scan_redirected"), forward_count);
}

TEST_F(AddressingTest, RepeatedReaderPrefetchesMostIndexPages) {
  StartCluster("index");
  AppendRecords(1500);
  SimClient& reader = cluster_->AddClient();
  std::size_t forwarded_count = 0;
  for (int round = 0; round < 300; ++round) {
    cluster_->world().RunFor(std::chrono::milliseconds(20));
    const std::size_t index = cluster_->world().random()() % record_count_;
    forwarded_count += reader.Scan({MakeKey(index), MakeKey(index + 1)}).value().stats.forwards > 0;
  }
  EXPECT_LE(forwarded_count, GetMembership().page_bounds().size() / 4);
}

TEST_F(AddressingTest, ReachableKeysSurviveTheLossOfEveryHolderOfTheirPage) {
  StartCluster("index");
  AppendRecords(200);
  PageDirectory pages(GetMembership());
  const KeyRange page = pages.FindPage(KeyRange::All());
  std::set<std::size_t> stopped;
  for (const NodeId holder : pages.GetHolders(page)) {
    stopped.insert(cluster_->FindNodeIndex(holder).value_or(0));
  }
  ASSERT_EQ(stopped.size(), PageDirectory::kMinHolderCount);
  std::vector<std::size_t> reachable;
  for (std::size_t index = 0; index < record_count_; ++index) {
    if (index % 10 != 0 && !page.Contains(MakeKey(index))) continue;
    std::size_t lost_count = 0;
    for (const std::size_t node : cluster_->FindReplicaNodes(MakeKey(index)))
      lost_count += stopped.count(node);
    if (lost_count < 2) reachable.push_back(index);
  }
  const auto broadcast_count = cluster_->world().GetProbeCount("index.broadcast");
  for (const std::size_t node : stopped) cluster_->DestroyNode(node);

  // These requests arrive before gossip has named new holders.
  std::size_t success_count = 0;
  for (const std::size_t index : reachable) {
    cluster_->AddClient().StartGet(MakeKey(index), [&](const Result<std::string>& value) {
      ASSERT_TRUE(value) << value.error().ToString();
      ++success_count;
    });
    cluster_->AddClient().StartWrite({{.key = MakeKey(index) + "/early", .value = "v"}},
                                     [&](const std::vector<Status>& statuses) {
                                       ASSERT_TRUE(statuses[0].ok()) << statuses[0].ToString();
                                       ++success_count;
                                     });
  }
  cluster_->world().RunFor(seconds(6));
  EXPECT_EQ(success_count, 2 * reachable.size());
  for (const std::size_t index : reachable) {
    GetWithNewClient(index);
    EXPECT_TRUE(cluster_->AddClient().Put(MakeKey(index), "new").ok());
  }
  EXPECT_GT(cluster_->world().GetProbeCount("index.broadcast"), broadcast_count);
  EXPECT_TRUE(cluster_->CheckHistory().ok());
}

TEST_F(AddressingTest, PublicationThatFailedConnectionsHaveLostIsRepeated) {
  StartCluster("index", /*node_count=*/12);
  AppendRecords(200);
  SimulatedWorld& world = cluster_->world();
  const std::string key = MakeKey(100);
  const GroupId source = cluster_->FindLeader(key)->replica().group();
  const GroupRoute target = std::ranges::find_if(GetMembership().groups(), [&](const auto& entry) {
                              return entry.first != source;
                            })->second;
  world.network().SetFrameFilter([](const auto&, const auto&, const Slice& frame) {
    const MessageType type = DecodeFrame(frame)->header.type;
    return FrameFault{.reset_connection = type == MessageType::kPublishDescriptors};
  });
  ASSERT_TRUE(cluster_->MoveBucket(key, target).ok());
  // The former owner forgets the move, and the holders spend their broadcasts.
  for (int count = 0; count < 4; ++count) std::ignore = cluster_->AddClient().Get(key);
  world.RunFor(seconds(12));
  for (int count = 0; count < 2; ++count) std::ignore = cluster_->AddClient().Get(key);
  world.network().SetFrameFilter(nullptr);
  world.RunFor(seconds(2));
  for (int count = 0; count < 10; ++count) {
    const ClientStats stats = GetWithNewClient(100);
    EXPECT_LE(stats.forwards, 2U);
    EXPECT_EQ(stats.retries, 0U);
  }
}

TEST_F(AddressingTest, PagesMergeAfterTheirBucketsDo) {
  StartCluster("index");
  AppendRecords(800);
  ASSERT_GT(GetMembership().page_bounds().size(), 1U);
  ASSERT_TRUE(cluster_->AddClient().EraseRange(KeyRange::All()).ok());
  EXPECT_TRUE(cluster_->world().RunUntil([&] { return GetMembership().page_bounds().size() == 1; },
                                         seconds(900)));
}

TEST_F(AddressingTest, VariantsDifferInWhenTheyBroadcast) {
  std::map<std::string, std::uint64_t> broadcast_counts;
  for (const std::string addressing : {"broadcast", "image", "index"}) {
    cluster_.reset();
    record_count_ = 0;
    StartCluster(addressing);
    AppendRecords(100);
    SimClient& client = cluster_->AddClient();
    for (std::size_t index = 0; index < 200; ++index) ASSERT_TRUE(client.Get(MakeKey(index / 2)));
    broadcast_counts[addressing] = client.core().GetStats().broadcasts;
    EXPECT_EQ(cluster_->AddClient().Scan().value().records.size(), 100U);
  }
  EXPECT_GT(broadcast_counts["broadcast"], 2 * broadcast_counts["image"]);
  EXPECT_GT(broadcast_counts["image"], 0U);
  EXPECT_EQ(broadcast_counts["index"], 0U);
}

}  // namespace
}  // namespace rpstore
