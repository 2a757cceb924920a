// Requests of the real client that reach a node after their call has returned.

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/client.pb.h"
#include "protocol/frame.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using Kind = Mutation::Kind;

constexpr char kKey[] = "key";

class WriteDeadlineTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(20s);
    ASSERT_TRUE(late_client_.Put(kKey, "initial").ok());
    replicas_ = cluster_.FindReplicaNodes(kKey);
    transport_ = &replayer_.Own(Transport::Create(replayer_.StartProcess(), {}));
  }

  // Loses every write request of `late_client_` during `write`, which must time out. Then stores
  // "new" through another client, and returns the last lost request.
  wire::WriteRequest CaptureRequest(const std::function<Status()>& write) {
    wire::WriteRequest request;
    world_.network().SetFrameFilter([&](SimulatedMachine& from, auto& /*to*/, const Slice& bytes) {
      const Frame frame = DecodeFrame(bytes).value();
      if (&from != &late_client_.machine() || frame.header.type != MessageType::kWrite) {
        return FrameFault{};
      }
      EXPECT_TRUE(request.ParseFromString(std::string(frame.body.view())));
      return FrameFault{.drop = true};
    });
    EXPECT_EQ(write().code(), StatusCode::kOutcomeUnknown);
    world_.network().SetFrameFilter(nullptr);
    world_.RunFor(1ms);  // The history checker takes equal times for concurrent.
    EXPECT_TRUE(client_.Put(kKey, "new").ok());
    return request;
  }
  wire::WriteRequest CapturePut() {
    return CaptureRequest([&] { return late_client_.Put(kKey, "old"); });
  }

  wire::WriteReply DeliverRequest(const wire::WriteRequest& request, std::size_t node) {
    const auto incoming = AwaitResult<Result<Incoming>>(world_, [&](auto done) {
      transport_->Call({NodeId{}, cluster_.machine(node).address()}, MessageType::kWrite, request,
                       {}, 5s, done);
    });
    wire::WriteReply reply;
    EXPECT_TRUE(incoming.value().ParseBody(reply));
    return reply;
  }

  // Expects that `node` leaves the key unchanged for `request`, and only because of its deadline.
  void ExpectDeadlineStopsRequest(wire::WriteRequest request, std::size_t node) {
    EXPECT_TRUE(DeliverRequest(request, node).is_deadline_refused());
    EXPECT_EQ(client_.Get(kKey), "new");
    EXPECT_TRUE(cluster_.CheckHistory().ok());

    request.clear_deadline_mode();  // As a client of 0.6.0 sends it.
    request.clear_clock_id();
    const wire::WriteReply reply = DeliverRequest(request, node);
    EXPECT_EQ(reply.codes(0), ToInteger(StatusCode::kOk));
    EXPECT_EQ(reply.clock_id(), 0);
    EXPECT_NE(client_.Get(kKey), "new");
    EXPECT_FALSE(cluster_.CheckHistory().ok());
  }

  GroupRoute GetOwnerRoute() { return cluster_.FindLeader(kKey)->replica().GetRoute(); }
  GroupRoute GetOtherRoute() {
    for (const auto& [group, route] : cluster_.node(0)->context().membership.groups()) {
      if (group != GetOwnerRoute().group) return route;
    }
    ADD_FAILURE() << "the cluster has one group";
    return {};
  }
  std::uint64_t CountClockFetches() const {
    return world_.GetProbeCount("bucket.write_lacks_clock");
  }

  SimCluster cluster_{{.settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
  SimClient& late_client_ = cluster_.AddClient({.timeout = 2s});
  SimulatedMachine& replayer_ = world_.AddMachine();
  Transport* transport_ = nullptr;
  std::vector<std::size_t> replicas_;
};

TEST_F(WriteDeadlineTest, PutThatTheNetworkDelaysIsRefused) {
  for (const std::size_t node : replicas_) {
    world_.network().CutOneWayLink(late_client_.machine(), cluster_.machine(node),
                                   LinkCutMode::kHold);
  }
  EXPECT_EQ(late_client_.Put(kKey, "old").code(), StatusCode::kOutcomeUnknown);
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(3s);
  EXPECT_EQ(client_.Get(kKey), "new");
  EXPECT_GE(world_.GetProbeCount("bucket.write_past_deadline"), 1);
}

TEST_F(WriteDeadlineTest, LateErasureIsRefused) {
  ExpectDeadlineStopsRequest(CaptureRequest([&] { return late_client_.Erase(kKey); }),
                             replicas_.at(0));
}

TEST_F(WriteDeadlineTest, LateRangeErasureIsRefused) {
  ExpectDeadlineStopsRequest(CaptureRequest([&] {
                               return late_client_.EraseRange({"a", "z"});
                             }),
                             replicas_.at(0));
}

TEST_F(WriteDeadlineTest, LatePutIsRefusedThroughAForward) {
  ExpectDeadlineStopsRequest(CapturePut(), replicas_.at(1));
}

TEST_F(WriteDeadlineTest, LatePutIsRefusedThroughARelay) {
  wire::WriteRequest request = CapturePut();
  request.set_relay_leader(ToInteger(GetOwnerRoute().leader));
  request.set_relay_group(ToInteger(GetOwnerRoute().group));
  ExpectDeadlineStopsRequest(request, replicas_.at(1));
  EXPECT_EQ(world_.GetProbeCount("relay.batch_sent"), 2);
}

TEST_F(WriteDeadlineTest, LatePutIsRefusedByTheTargetOfAHandoff) {
  const wire::WriteRequest request = CapturePut();
  ASSERT_TRUE(cluster_.MoveBucket(kKey, GetOtherRoute()).ok());
  world_.RunFor(1s);
  ExpectDeadlineStopsRequest(request, cluster_.FindReplicaNodes(kKey).at(0));
}

TEST_F(WriteDeadlineTest, LatePutIsRefusedByTheNextLeader) {
  const wire::WriteRequest request = CapturePut();
  cluster_.machine(replicas_.at(0)).Crash();
  ASSERT_EQ(client_.Get(kKey), "new");
  ExpectDeadlineStopsRequest(request, cluster_.FindReplicaNodes(kKey).at(0));
}

TEST_F(WriteDeadlineTest, DeadlineIgnoresTheWallClocks) {
  late_client_.machine().JumpWallClock(-30s);
  cluster_.machine(replicas_.at(0)).JumpWallClock(-20s);
  ExpectDeadlineStopsRequest(CapturePut(), replicas_.at(0));
}

// No quorum exists meanwhile, so the leader keeps its term.
TEST_F(WriteDeadlineTest, SuspendedLeaderRefusesALatePut) {
  const Term term = GetOwnerRoute().term;
  for (const std::size_t node : replicas_) cluster_.machine(node).Suspend();
  world_.ScheduleAction(3s, [this] {
    for (const std::size_t node : replicas_) cluster_.machine(node).ResumeFromSuspension();
  });
  const wire::WriteRequest request = CapturePut();
  ASSERT_EQ(GetOwnerRoute().term, term);
  ExpectDeadlineStopsRequest(request, replicas_.at(0));
}

TEST_F(WriteDeadlineTest, SuspensionInvalidatesTheSamplesOnce) {
  const std::uint64_t initial_count = CountClockFetches();
  cluster_.machine(replicas_.at(0)).Suspend();
  world_.RunFor(20ms);
  cluster_.machine(replicas_.at(0)).ResumeFromSuspension();
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(late_client_.Put(kKey, "value").ok());
  EXPECT_EQ(CountClockFetches(), initial_count + 1);
}

TEST_F(WriteDeadlineTest, CallerDeadlinePassesWhileTheClientIsSuspended) {
  SimClient& gateway = cluster_.AddClient();
  ASSERT_TRUE(gateway.Get(kKey));
  std::optional<Status> status;
  gateway.core().Write(
      {{Kind::kPut, kKey, "old"}},
      [&status](const std::vector<Status>& statuses) { status = statuses.at(0); }, {},
      gateway.machine().GetBootTime() + 1s);
  gateway.machine().Suspend();
  world_.RunFor(2s);
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  gateway.machine().ResumeFromSuspension();
  ASSERT_TRUE(world_.RunUntil([&] { return status.has_value(); }));
  EXPECT_EQ(status->code(), StatusCode::kUnavailable);
  EXPECT_EQ(client_.Get(kKey), "new");
}

TEST_F(WriteDeadlineTest, LateInsertOfAClientThatKnowsTheClockRecreatesNoErasedKey) {
  const wire::WriteRequest request =
      CaptureRequest([&] { return late_client_.Insert(kKey, "old"); });
  EXPECT_EQ(request.deadline_mode(), wire::WriteRequest::DEADLINE_REQUIRED_AFTER_ERASURE);
  ASSERT_TRUE(client_.Erase(kKey).ok());
  world_.RunFor(1s);
  DeliverRequest(request, replicas_.at(0));
  EXPECT_FALSE(client_.Get(kKey));
}

TEST_F(WriteDeadlineTest, LateFirstInsertRecreatesNoErasedKey) {
  late_client_.Restart();
  const wire::WriteRequest request =
      CaptureRequest([&] { return late_client_.Insert(kKey, "old"); });
  ASSERT_TRUE(client_.Erase(kKey).ok());
  DeliverRequest(request, replicas_.at(0));
  EXPECT_EQ(client_.Get(kKey).error().code(), StatusCode::kNotFound);
}

TEST_F(WriteDeadlineTest, LateFirstInsertRecreatesNoErasedKeyAtAnyLaterOwnerOrTime) {
  late_client_.Restart();
  const wire::WriteRequest request =
      CaptureRequest([&] { return late_client_.Insert(kKey, "old"); });
  const auto expect_refusal = [&](const char* step) {
    world_.RunFor(3s);
    const wire::WriteReply reply = DeliverRequest(request, cluster_.FindReplicaNodes(kKey).at(0));
    EXPECT_EQ(reply.codes(0), ToInteger(StatusCode::kUnavailable)) << step;
    EXPECT_FALSE(client_.Get(kKey)) << step;
  };
  ASSERT_TRUE(client_.EraseRange({"a", "z"}).ok());
  ASSERT_TRUE(cluster_.MoveBucket(kKey, GetOtherRoute()).ok());
  expect_refusal("handoff");
  for (const std::size_t node : replicas_) cluster_.machine(node).Crash();
  ASSERT_TRUE(cluster_.HealAll().ok());
  for (int count = 0; count < 10; ++count) {
    world_.RunFor(20s);
    expect_refusal("restart");
  }
}

// The target's log has the insert, which it holds, then the handoff's decision, then the erasure.
TEST_F(WriteDeadlineTest, LateInsertThatAHandoffHoldsRecreatesNoErasedKey) {
  for (int count = 0; count < 3; ++count) cluster_.AddNode();
  world_.RunFor(60s);
  wire::WriteRequest erasure = CaptureRequest([&] { return late_client_.Erase(kKey); });
  erasure.clear_deadline_mode();
  erasure.clear_clock_id();
  late_client_.Restart();
  const wire::WriteRequest insert =
      CaptureRequest([&] { return late_client_.Insert(kKey, "old"); });
  GroupRoute target;  // A member of the source would pass the insert to that group.
  for (const auto& [group, route] : cluster_.node(0)->context().membership.groups()) {
    if (std::ranges::count(GetOwnerRoute().members, route.leader, &Peer::id) == 0) target = route;
  }
  SimulatedMachine& leader = cluster_.machine(cluster_.FindNodeIndex(target.leader).value());
  const auto send_request = [&](wire::WriteRequest request) {
    request.mutable_header()->clear_epoch();
    world_.ScheduleAction(0s, [&, request] {
      transport_->Call({NodeId{}, leader.address()}, MessageType::kWrite, request, {}, 5s,
                       [](const Result<Incoming>&) {});
    });
  };
  bool is_prepared = false;
  world_.SetProbeHook([&](SimulatedMachine& machine, std::string_view name) {
    if (&machine != &leader) return;
    if (name == "handoff.prepare_applied" && !std::exchange(is_prepared, true))
      send_request(insert);
    if (name == "handoff.decision_proposed" && is_prepared) send_request(erasure);
  });
  ASSERT_TRUE(cluster_.MoveBucket(kKey, target).ok());
  world_.RunFor(1s);
  world_.SetProbeHook(nullptr);
  ASSERT_GT(world_.GetProbeCount("handoff.write_held"), 0);
  EXPECT_EQ(client_.Get(kKey).value_or("absent"), "absent");
}

TEST_F(WriteDeadlineTest, InsertWithALongTimeoutKeepsItsClockSample) {
  ASSERT_TRUE(late_client_.Erase(kKey).ok());
  SimClient& inserter = cluster_.AddClient({.timeout = 10min});
  const std::uint64_t initial_count = CountClockFetches();
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(inserter.Insert(key, "value").ok());
  EXPECT_EQ(CountClockFetches(), initial_count + 1);
}

TEST_F(WriteDeadlineTest, InsertFetchesTheClockOnlyForAWhileAfterAnErasure) {
  ASSERT_TRUE(late_client_.Erase(kKey).ok());
  const std::uint64_t initial_count = CountClockFetches();
  for (const char* key : {"a", "b"}) ASSERT_TRUE(client_.Insert(key, "value").ok());
  EXPECT_EQ(CountClockFetches(), initial_count + 1);
  world_.RunFor(5min);
  ASSERT_TRUE(cluster_.AddClient().Insert("c", "value").ok());
  EXPECT_EQ(CountClockFetches(), initial_count + 1);
}

TEST_F(WriteDeadlineTest, OnlyTheFirstPutFetchesTheClock) {
  const std::uint64_t initial_count = CountClockFetches();
  SimClient& inserter = cluster_.AddClient();
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(inserter.Insert(std::to_string(index), "value").ok());
    world_.RunFor(index * 20s);
  }
  EXPECT_EQ(world_.GetProbeCount("client.deadline_refused"), initial_count);
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(client_.Put(kKey, "value").ok());
  EXPECT_EQ(CountClockFetches(), initial_count + 1);
  EXPECT_EQ(client_.core().GetStats().retries, 0);
}

TEST_F(WriteDeadlineTest, CreditBringsTheClockForALargePut) {
  const std::uint64_t initial_count = CountClockFetches();
  ASSERT_TRUE(client_.Put(kKey, std::string(100'000, 'v')).ok());
  EXPECT_EQ(CountClockFetches(), initial_count);
}

TEST_F(WriteDeadlineTest, PutSucceedsWithAnOutdatedSample) {
  world_.RunFor(60s);
  EXPECT_TRUE(late_client_.Put(kKey, "after a pause").ok());
  cluster_.machine(cluster_.FindReplicaNodes(kKey).at(0)).JumpClocksForward(1h);
  EXPECT_TRUE(late_client_.Put(kKey, "after a jump").ok());
  EXPECT_GE(world_.GetProbeCount("client.deadline_refused"), 3);
}

TEST_F(WriteDeadlineTest, PutThatGetsTheClockTooLateReportsNoOverload) {
  SimClient& client = cluster_.AddClient({.timeout = 200ms});
  ASSERT_TRUE(client.Get(kKey));
  world_.network().SetConditions({.min_latency = 90ms, .max_latency = 90ms});
  const Status status = client.Put(kKey, "value");
  EXPECT_EQ(status.code(), StatusCode::kUnavailable) << status.ToString();
  EXPECT_NE(status.message().find("the leader's clock"), std::string::npos) << status.ToString();
}

TEST_F(WriteDeadlineTest, CallerDeadlineCoversAFirstInsert) {
  SimClient& inserter = cluster_.AddClient();
  const auto insert = [&](const std::string& key, Duration remaining_time) {
    return AwaitResult<std::vector<Status>>(
               world_,
               [&](auto done) {
                 inserter.core().Write({{Kind::kInsert, key, "value"}}, done, {},
                                       inserter.machine().GetBootTime() + remaining_time);
               })
        .at(0);
  };
  const std::uint64_t initial_count = CountClockFetches();
  EXPECT_TRUE(insert("prompt", 100ms).ok());
  EXPECT_EQ(CountClockFetches(), initial_count + 1);
  EXPECT_EQ(insert("expired", 0ms).code(), StatusCode::kUnavailable);
  world_.network().SetConditions({.min_latency = 60ms, .max_latency = 60ms});
  EXPECT_EQ(insert("delayed", 50ms).code(), StatusCode::kUnavailable);
  world_.RunFor(1s);
  EXPECT_EQ(client_.Scan().value().records.size(), 2);
}

TEST(WriteDeadlineAddressingTest, ClientWithoutAnImagePutsToSeveralGroups) {
  SimCluster cluster(
      {.node_count = 5,
       .settings = {
           {"addressing", "broadcast"}, {"bucket-capacity", "4KiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(20s);
  SimClient& client = cluster.AddClient();
  std::vector<Mutation> mutations;
  for (int index = 100; index < 160; ++index) {
    mutations.push_back({Kind::kPut, std::to_string(index), std::string(300, 'v')});
  }
  for (int round = 0; round < 2; ++round) {
    for (const Status& status : client.Write(mutations)) ASSERT_TRUE(status.ok());
    cluster.world().RunFor(10s);
  }
  EXPECT_NE(cluster.FindLeader("100"), cluster.FindLeader("159"));
  EXPECT_TRUE(cluster.CheckHistory().ok());
}

}  // namespace
}  // namespace rpstore
