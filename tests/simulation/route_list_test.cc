// The work of a node for scan requests with many intervals.

#include <gtest/gtest.h>

#include "base/key_route.h"
#include "index/adjustment_builder.h"
#include "protocol/interval_counter.h"
#include "protocol/query_coding.h"
#include "routing/wire_conversion.h"
#include "server/admission/execution_limiter.h"
#include "server/requests/scan_extent.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxIntervalCount = IntervalCounter::kMaxIntervalCount;

class RouteListTest : public testing::Test {
 protected:
  static constexpr int kRouteCount = 1000;

  static std::string MakeRoute(int index) { return fmt::format("R{:04}", index); }

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    std::vector<Mutation> batch;
    batch.reserve(kRouteCount);
    for (int index = 0; index < kRouteCount; ++index)
      batch.push_back({Mutation::Kind::kPut, MakeRoute(index) + "/P", R"({"depot":1})"});
    ASSERT_TRUE(FindFirstError(client_.Write(std::move(batch))).ok());
  }

  static wire::ScanRequest MakeRequest(int route_count) {
    wire::ScanRequest request;
    request.mutable_header()->set_epoch(1);
    request.set_query(
        EncodeQuery(*query::RecordQuery::Create({ParseCondition("depot=1").value()}, {}).value()));
    for (int index = 0; index < route_count; ++index)
      ToWire(GetRouteRange(MakeRoute(index)), *request.add_intervals());
    return request;
  }

  void SendRequest(const wire::ScanRequest& request, Callback<Result<Incoming>> done) {
    transport_->Call(cluster_.node(0)->context().membership.self().peer, MessageType::kScan,
                     request, {}, 30s, std::move(done));
  }

  wire::ScanReply AwaitReply(const wire::ScanRequest& request) {
    const auto incoming =
        AwaitResult<Result<Incoming>>(world_, [&](auto done) { SendRequest(request, done); });
    wire::ScanReply reply;
    EXPECT_TRUE(incoming && incoming->ParseBody(reply));
    return reply;
  }

  SimCluster cluster_{{.settings = {{"bucket-capacity", "1MiB"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
  std::unique_ptr<Transport> transport_ = Transport::Create(world_.AddMachine().StartProcess(), {});
};

TEST_F(RouteListTest, FilteredRequestGetsOneReadPositionPerGroup) {
  const wire::ScanReply reply = AwaitReply(MakeRequest(kMaxIntervalCount));
  EXPECT_GT(reply.pieces_size(), 1);
  EXPECT_EQ(reply.read_positions_size(), 1);
}

// A client of 0.7.0 sends such requests. A read position would have to hold for all intervals.
TEST_F(RouteListTest, NodeReadsOnlyTheFirstIntervalsOfAnOversizedRequest) {
  wire::ScanRequest request = MakeRequest(kRouteCount);
  for (const bool reverse : {false, true}) {
    request.set_reverse(reverse);
    const wire::ScanReply reply = AwaitReply(request);
    ASSERT_GT(reply.pieces_size(), 0);
    EXPECT_LE(reply.pieces_size(), kMaxIntervalCount);
    EXPECT_EQ(reply.pieces(0).range().low(), MakeRoute(reverse ? kRouteCount - 1 : 0) + "/");
    EXPECT_EQ(reply.read_positions_size(), 0);
  }
}

TEST_F(RouteListTest, SmallScanOvertakesEarlierRouteLists) {
  constexpr int kListCount = 100;
  wire::ScanRequest list = MakeRequest(kMaxIntervalCount);
  list.clear_query();
  int reply_count = 0;
  for (int count = 0; count < kListCount; ++count)
    SendRequest(list,
                [&](const Result<Incoming>& incoming) { reply_count += incoming.has_value(); });
  wire::ScanRequest small = MakeRequest(1);
  small.clear_query();
  EXPECT_EQ(AwaitReply(small).pieces_size(), 1);
  EXPECT_LT(reply_count, kListCount / 2);
  EXPECT_TRUE(world_.RunUntil([&] { return reply_count == kListCount; }));
}

TEST_F(RouteListTest, ClientDividesAListIntoRequestsThatANodeAnswersWhole) {
  std::vector<std::string> routes(kRouteCount);
  for (int index = 0; index < kRouteCount; ++index) routes[index] = MakeRoute(index);
  const Result<ScanResult> result = client_.Scan({.routes = RouteSelection{routes}});
  ASSERT_TRUE(result) << result.error().ToString();
  EXPECT_EQ(result->records.size(), kRouteCount);
  EXPECT_GE(result->stats.requests, kRouteCount / kMaxIntervalCount);
  EXPECT_EQ(world_.GetProbeCount("client.gap_requested"), 0);
}

TEST_F(RouteListTest, NewClientKeepsFewMissesOfAListPending) {
  std::vector<std::string> routes(kRouteCount);
  for (int index = 0; index < kRouteCount; ++index) routes[index] = MakeRoute(index);
  SimClient& client = cluster_.AddClient();
  const ScanStats stats = client.Scan({.routes = RouteSelection{routes}}).value().stats;
  EXPECT_EQ(stats.records, kRouteCount);
  EXPECT_LT(stats.requests, 100);
}

// The requests wait for a barrier while its quorum is paused.
TEST_F(RouteListTest, FilteredScansLeaveTheExecutionsOfPlainOnes) {
  cluster_.machine(1).Pause();
  cluster_.machine(2).Pause();
  wire::ScanRequest request = MakeRequest(1);
  request.mutable_header()->set_timeout_ms(1000);
  for (int count = 0; count < ExecutionLimiter::kMaxExecutions + 100; ++count)
    SendRequest(request, [](const Result<Incoming>&) {});
  world_.ScheduleAction(100ms, [this] {
    cluster_.machine(1).Resume();
    cluster_.machine(2).Resume();
  });
  request.clear_query();
  EXPECT_EQ(AwaitReply(request).pieces(0).message(), "");
}

TEST(ManyBucketScanTest, RequestPinsAtMostAsManyBucketsAsItsReplyCanDescribe) {
  SimCluster cluster(
      {.settings = {{"bucket-capacity", "4KiB"}}, .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 1min});
  constexpr std::size_t kRecordCount = 1500;
  ASSERT_TRUE(PutRecords(client, {.record_count = kRecordCount, .value_bytes = 2500}).ok());
  std::array<BucketGroup*, 1> groups{};
  ASSERT_TRUE(cluster.world().RunUntil([&] {
    groups[0] = cluster.FindLeader("key");
    return groups[0] != nullptr &&
           groups[0]->ListBuckets(KeyRange::All(), 1200, /*reverse=*/false).size() == 1200;
  }));
  for (const bool reverse : {false, true}) {
    std::vector<KeyRegion> regions = {{{"", "a"}}, {{"b", "x"}}, {{"y", GetEndKey()}}};
    RemoveExcessBuckets(groups, reverse, regions);
    ASSERT_EQ(regions.size(), 2);
    EXPECT_EQ(groups[0]->ListBuckets(regions[reverse ? 0 : 1].range, SIZE_MAX, reverse).size(),
              kMaxDescriptorsPerMessage - 1);
    const std::uint64_t step_count = cluster.world().GetProbeCount("admission.read_step_queued");
    EXPECT_EQ(cluster.AddClient().Scan({.reverse = reverse}).value().records.size(), kRecordCount);
    EXPECT_GT(cluster.world().GetProbeCount("admission.read_step_queued"), step_count);
  }
}

}  // namespace
}  // namespace rpstore
