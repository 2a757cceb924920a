// The messages that a request causes do not grow when the nodes are slow but alive.

#include <gtest/gtest.h>

#include "index/page_directory.h"
#include "protocol/frame.h"
#include "routing/wire_conversion.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

enum class RequestKind : std::uint8_t {
  kInsert,
  kPut,
  kErase,
  kBatch,
  kGet,
  kScan,
  kStream,
  kEraseRange
};
constexpr std::array kRequestKindNames = {"insert", "put",  "erase",  "batch",
                                          "get",    "scan", "stream", "erase-range"};

enum class ClientState : std::uint8_t {
  kNew,
  kWarm,
  kStale,  // Its buckets have moved since its last request for them.
  kIdle    // Likewise, and it has sent nothing since the cluster became slow.
};

using MessageCountMap = std::map<std::string, int>;  // By the kind of sender and the message type.

class SlowClusterTest : public testing::TestWithParam<ClientState> {
 protected:
  static constexpr int kRecordCount = 2400;
  static constexpr int kClientsPerKind = 6;
  static constexpr int kRequestsPerClient = 3;

  struct Caller {
    SimClient* client = nullptr;
    std::vector<int> key_indexes;  // One for each request.
  };

  static std::string MakeKey(int index) { return fmt::format("key{:06}", index); }

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    SimClient& loader = cluster_.AddClient();
    const std::vector<Mutation> puts =
        MakePuts(world_, {.record_count = kRecordCount, .value_bytes = 500});
    for (auto first = puts.begin(); first != puts.end(); first += 40) {
      ASSERT_TRUE(FindFirstError(loader.Write({first, first + 40})).ok());
      world_.RunFor(200ms);
    }
    world_.RunFor(15s);
    world_.network().SetFrameFilter(
        [this](const SimulatedMachine& from, const SimulatedMachine&, const Slice& bytes) {
          CountFrame(from, DecodeFrame(bytes)->header);
          return FrameFault{};
        });
  }

  void CountFrame(const SimulatedMachine& sender, const FrameHeader& header) {
    if (header.kind != FrameKind::kRequest) return;
    const bool is_client = sender.index() >= cluster_.node_count();
    // Packed pages are fetched once per period of their cache, however many requests need them.
    const std::string_view label = GetMessageTypeLabel(header.type);
    if (is_client || header.type <= MessageType::kPing || header.type == MessageType::kFetchPage ||
        header.type == MessageType::kRelayWrites) {
      ++counts_[fmt::format("{} {}", is_client ? "client" : "node", label)];
    }
  }

  // In steps, since a gap in the heartbeats would start elections.
  void SetRoundTrip(Duration round_trip) {
    for (Duration latency = world_.network().conditions().max_latency; latency != round_trip / 2;) {
      latency = std::min(latency + 50ms, round_trip / 2);
      world_.network().SetConditions({.min_latency = latency * 9 / 10, .max_latency = latency});
      world_.RunFor(200ms);
    }
    world_.RunFor(4s);
  }

  void StartRequest(SimClient& client, RequestKind kind, int index, Task done) {
    auto check = [done = std::move(done)](const Status& status) mutable {
      EXPECT_TRUE(status.ok()) << status.ToString();
      done();
    };
    const auto make_new_key = [&] { return fmt::format("{}/{}", MakeKey(index), ++key_count_); };
    const ScanOptions range{.from = MakeKey(index), .to = MakeKey(index + 1)};
    std::vector<Mutation> mutations{{Mutation::Kind::kInsert, make_new_key(), "v"}};
    switch (kind) {
      case RequestKind::kGet:
        return client.StartGet(MakeKey(index), [check = std::move(check)](auto value) mutable {
          check(value ? Status::Ok() : value.error());
        });
      case RequestKind::kScan:
        return client.StartScan(range, [check = std::move(check)](auto result) mutable {
          check(result ? Status::Ok() : result.error());
        });
      case RequestKind::kStream:
        return client.StartScanStream(
            range, {},
            [check = std::move(check)](const ScanEnd& end) mutable { check(end.status); });
      case RequestKind::kEraseRange:
        return client.StartEraseRange({MakeKey(index) + "/x", MakeKey(index) + "/y"},
                                      std::move(check));
      case RequestKind::kPut:
        mutations[0].kind = Mutation::Kind::kPut;
        break;
      case RequestKind::kErase:
        mutations[0] = {Mutation::Kind::kErase, make_new_key()};
        break;
      case RequestKind::kBatch:
        while (mutations.size() < 8) mutations.push_back({.key = make_new_key()});
        break;
      case RequestKind::kInsert:
        break;
    }
    client.StartWrite(std::move(mutations), [check = std::move(check)](auto statuses) mutable {
      check(FindFirstError(statuses));
    });
  }

  // The callers run concurrently, and each makes one request at a time.
  void RunRequests(std::span<const Caller> callers, RequestKind kind) {
    for (int step = 0; step < kRequestsPerClient; ++step) {
      std::size_t done_count = 0;
      for (const Caller& caller : callers) {
        StartRequest(*caller.client, kind, caller.key_indexes[step], [&] { ++done_count; });
      }
      ASSERT_TRUE(world_.RunUntil([&] { return done_count == callers.size(); }));
    }
  }

  void MoveToAnotherGroup(int index) {
    BucketGroup* owner = cluster_.FindLeader(MakeKey(index));
    ASSERT_NE(owner, nullptr);
    std::vector<GroupRoute> targets;
    for (const auto& [group, route] : cluster_.node(0)->context().membership.groups()) {
      if (group != owner->replica().group()) targets.push_back(route);
    }
    ASSERT_TRUE(cluster_.MoveBucket(MakeKey(index), targets[index % targets.size()]).ok());
  }

  // Returns the number of requests between machines, for each RequestKind.
  std::vector<MessageCountMap> CountMessages(Duration round_trip) {
    const ClientState state = GetParam();
    SetRoundTrip(1ms);
    std::vector<Caller> callers(kClientsPerKind);
    std::vector callers_by_kind(kRequestKindNames.size(), callers);
    std::mt19937 random(1);
    // Before its first reply, a client pings further seeds, of which it cannot know that they run.
    const std::vector seeds{cluster_.machine(0).address(), cluster_.machine(1).address(),
                            cluster_.machine(2).address()};
    std::set<int> indexes;
    for (std::size_t kind = 0; kind < callers_by_kind.size(); ++kind) {
      for (Caller& caller : callers_by_kind[kind]) {
        caller.client = &cluster_.AddClient({.seeds = seeds, .timeout = 20s});
        while (caller.key_indexes.size() < kRequestsPerClient)
          caller.key_indexes.push_back(static_cast<int>(random() % kRecordCount));
        indexes.insert(caller.key_indexes.begin(), caller.key_indexes.end());
      }
      for (int count = 0; count < 4 && state != ClientState::kNew; ++count)
        RunRequests(callers_by_kind[kind], static_cast<RequestKind>(kind));
    }
    // No node pushes the moves to a client that has been idle for this long.
    if (state >= ClientState::kStale) {
      world_.RunFor(40s);
      for (const int index : indexes) MoveToAnotherGroup(index);
    }
    SetRoundTrip(round_trip);
    std::vector<MessageCountMap> counts;
    for (std::size_t kind = 0; kind < callers_by_kind.size(); ++kind) {
      callers = callers_by_kind[kind];
      for (Caller& caller : callers) caller.key_indexes.assign(kRequestsPerClient, 0);
      if (state == ClientState::kWarm || state == ClientState::kStale)
        RunRequests(callers, static_cast<RequestKind>(kind));
      world_.RunFor(2 * round_trip);
      counts_.clear();
      RunRequests(callers_by_kind[kind], static_cast<RequestKind>(kind));
      world_.RunFor(4 * round_trip);
      counts.push_back(counts_);
    }
    return counts;
  }

  SimCluster cluster_{{.node_count = 12,
                       .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}},
                       .configure_node = UseDefaultLimits}};
  SimulatedWorld& world_ = cluster_.world();
  MessageCountMap counts_;
  int key_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, SlowClusterTest,
                         testing::Values(ClientState::kNew, ClientState::kWarm, ClientState::kStale,
                                         ClientState::kIdle));

TEST_P(SlowClusterTest, RequestsCauseNoAdditionalMessages) {
  const auto sum_counts = [](const MessageCountMap& counts) {
    int sum = 0;
    for (const auto& [name, count] : counts) sum += count;
    return sum;
  };
  const std::uint64_t broadcast_count = world_.GetProbeCount("index.broadcast");
  const std::vector<MessageCountMap> prompt_counts = CountMessages(1ms);
  for (const Duration round_trip : {200ms, 800ms}) {
    const std::vector<MessageCountMap> counts = CountMessages(round_trip);
    int total_count = 0;
    int prompt_total_count = 0;
    for (std::size_t kind = 0; kind < counts.size(); ++kind) {
      const int prompt_count = sum_counts(prompt_counts[kind]);
      total_count += sum_counts(counts[kind]);
      prompt_total_count += prompt_count;
      // Until its first late replies, an idle client cannot tell slow nodes from failed ones.
      const int max_additional_count =
          kClientsPerKind * (GetParam() == ClientState::kIdle ? 40 : 4);
      EXPECT_LE(sum_counts(counts[kind]), prompt_count * 6 / 5 + max_additional_count)
          << kRequestKindNames[kind] << " at " << round_trip / 1ms
          << " ms: " << testing::PrintToString(counts[kind])
          << "; at 1 ms: " << testing::PrintToString(prompt_counts[kind]);
    }
    if (GetParam() != ClientState::kIdle) {
      EXPECT_LE(total_count, prompt_total_count * 6 / 5) << round_trip / 1ms << " ms";
    }
  }
  EXPECT_EQ(world_.GetProbeCount("index.broadcast"), broadcast_count);
  EXPECT_TRUE(cluster_.CheckHistory().ok());
}

using SlowWriteTest = SlowClusterTest;

TEST_F(SlowWriteTest, MissThroughASeedCausesNoPoll) {
  // Unlike a slow network, a queue does not delay the opening of a connection.
  world_.network().SetFrameFilter([](const auto&, const auto&, const Slice& frame) {
    const MessageType type = DecodeFrame(frame)->header.type;
    return FrameFault{.extra_delay = type == MessageType::kGroupBatch ? 0ms : 150ms};
  });
  const std::uint64_t poll_count = world_.GetProbeCount("client.leader_polled");
  for (int index = 0; index < kRecordCount; index += 100) {
    EXPECT_TRUE(cluster_.AddClient().Put(MakeKey(index), "v").ok());
  }
  EXPECT_EQ(world_.GetProbeCount("client.leader_polled"), poll_count);
}

using SlowScanTest = SlowClusterTest;

TEST_F(SlowScanTest, WideScanOfANewClientFetchesTheIndex) {
  constexpr Duration kRoundTrip = 200ms;
  SetRoundTrip(kRoundTrip);
  SimClient& client = cluster_.AddClient({.timeout = 1min});
  const auto count_round_trips = [&] {
    const TimePoint start_time = world_.Now();
    EXPECT_TRUE(client.Scan());
    return (world_.Now() - start_time) / kRoundTrip;
  };
  const std::uint64_t fetch_count = world_.GetProbeCount("client.routes_fetched");
  const std::int64_t new_client_count = count_round_trips();
  EXPECT_GT(world_.GetProbeCount("client.routes_fetched"), fetch_count);
  const std::int64_t warm_client_count = count_round_trips();
  // Connecting takes two round trips, the route table one, and the index two.
  EXPECT_KNOWN_BUG("wide-scan-of-new-client-times-out", new_client_count <= warm_client_count + 8);
}

class SlowForwardTest : public SlowClusterTest {
 protected:
  // Returns the index of a node that neither holds the page of `key` nor owns it.
  std::size_t FindUninvolvedNode(const std::string& key) {
    PageDirectory pages(cluster_.node(0)->context().membership);
    std::vector<std::size_t> involved = cluster_.FindReplicaNodes(key);
    for (const NodeId holder : pages.GetHolders(pages.FindPage(KeyRange::ForKey(key))))
      involved.push_back(cluster_.FindNodeIndex(holder).value_or(0));
    std::size_t index = 0;
    while (std::ranges::count(involved, index) > 0) ++index;
    return index;
  }

  // Reads `key_` at the given node, and returns the code of the reply.
  StatusCode SendScan(std::size_t node_index, const wire::RequestHeader& header) {
    wire::ScanRequest request;
    *request.mutable_header() = header;
    ToWire(KeyRange::ForKey(key_), *request.add_intervals());
    const auto answer = AwaitResult<Result<Incoming>>(world_, [&](auto done) {
      transport_->Call({NodeId{}, cluster_.machine(node_index).address()}, MessageType::kScan,
                       request, {}, 5s, std::move(done));
    });
    wire::ScanReply reply;
    RP_CHECK(answer && answer->ParseBody(reply));
    return static_cast<StatusCode>(reply.pieces(0).code());
  }

  const std::string key_ = MakeKey(1000);
  const std::unique_ptr<Transport> transport_ =
      Transport::Create(world_.AddMachine().StartProcess(), {});
};

TEST_F(SlowForwardTest, LateReplyOfAHolderAnswersARepeatedReadWithoutABroadcast) {
  const std::size_t contact = FindUninvolvedNode(key_);
  const std::uint64_t broadcast_count = world_.GetProbeCount("index.broadcast");
  // The holders answer pings, but wait for the owner.
  world_.network().SetFrameFilter([&](const auto&, const SimulatedMachine& to, const Slice& frame) {
    const FrameHeader header = DecodeFrame(frame)->header;
    const bool is_late = &to == &cluster_.machine(contact) && header.type == MessageType::kScan &&
                         header.kind == FrameKind::kReply;
    return FrameFault{.extra_delay = is_late ? 1500ms : 0ms};
  });
  wire::RequestHeader header;
  header.set_timeout_ms(2500);
  header.set_has_unresponsive_seed(true);
  EXPECT_EQ(SendScan(contact, header), StatusCode::kOk);
  EXPECT_GT(world_.GetProbeCount("forwarder.slow_holders_awaited"), 0U);
  EXPECT_EQ(world_.GetProbeCount("index.broadcast"), broadcast_count);
}

TEST_F(SlowForwardTest, ExpiredReadIsNeitherForwardedNorExecuted) {
  wire::RequestHeader header;
  header.set_timeout_ms(1000);
  for (const std::size_t node :
       {FindUninvolvedNode(key_), cluster_.FindReplicaNodes(key_).front()}) {
    header.set_waited_ms(500);
    EXPECT_EQ(SendScan(node, header), StatusCode::kOk);
    counts_.clear();
    header.set_waited_ms(1001);
    EXPECT_EQ(SendScan(node, header), StatusCode::kUnavailable);
    EXPECT_EQ(counts_["node scan"], 0);
  }
}

}  // namespace
}  // namespace rpstore
