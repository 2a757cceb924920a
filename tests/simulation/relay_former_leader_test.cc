// A relay's answer to a write that is addressed to a leader which has been replaced.
#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class RelayFormerLeaderTest : public testing::Test {
 protected:
  static constexpr const char* kKey = "key";

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    former_route_ = cluster_.FindLeader(kKey)->replica().GetRoute();
    const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes(kKey);
    leader_index_ = replicas.at(0);
    while (std::ranges::count(replicas, relay_index_) > 0) ++relay_index_;
    transport_ = &sender_.Own(Transport::Create(sender_.StartProcess(), {}));
    ASSERT_EQ(SendRelayedPut().codes(0), ToInteger(StatusCode::kOk));
  }

  void DropRelayFrames(bool (*should_drop)(MessageType)) {
    world_.network().SetFrameFilter(
        [relay = &cluster_.machine(relay_index_), should_drop](
            const SimulatedMachine& from, const SimulatedMachine& to, const Slice& frame) {
          return FrameFault{.drop = (&from == relay || &to == relay) &&
                                    should_drop(DecodeFrame(frame).value().header.type)};
        });
  }

  // Leaves the relay with packets that the former leader has not acknowledged for 3 s.
  void ReplaceLeader() {
    cluster_.machine(leader_index_).CutPower();
    wire::RequestHeader ping;
    cluster_.node(relay_index_)
        ->context()
        .transport.Call({former_route_.leader, cluster_.machine(leader_index_).address()},
                        MessageType::kPing, ping, {}, 10s,
                        [](const Result<Incoming>& /*reply*/) {});
    world_.RunFor(3s);
  }

  NodeId GetCurrentLeader() const { return cluster_.FindLeader(kKey)->replica().GetRoute().leader; }

  NodeId GetLeaderKnownToRelay() const {
    return cluster_.node(relay_index_)
        ->context()
        .membership.groups()
        .at(former_route_.group)
        .leader;
  }

  void StartRelayedPut(NodeId leader, Callback<Result<Incoming>> done) {
    wire::WriteRequest request;
    request.mutable_header()->set_timeout_ms(2000);
    request.set_client_id(++last_client_id_);
    request.set_first_send_time_us(sender_.GetWallTime().time_since_epoch() / 1us);
    request.set_relay_leader(ToInteger(leader));
    request.set_relay_group(ToInteger(former_route_.group));
    wire::Mutation& mutation = *request.add_mutations();
    mutation.set_kind(wire::Mutation::PUT);
    mutation.set_key(kKey);
    mutation.set_sequence(1);
    transport_->Call({NodeId{}, cluster_.machine(relay_index_).address()}, MessageType::kWrite,
                     request, {}, 2s, std::move(done));
  }

  wire::WriteReply SendRelayedPut() {
    const auto answer = AwaitResult<Result<Incoming>>(
        world_, [&](auto done) { StartRelayedPut(former_route_.leader, done); });
    wire::WriteReply reply;
    RP_CHECK(answer && answer->ParseBody(reply));
    return reply;
  }

  void ExpectReplyNamesNewLeader() {
    const wire::WriteReply reply = SendRelayedPut();
    EXPECT_FALSE(reply.is_relay_cut_off());
    ASSERT_EQ(reply.header().adjustment().routes_size(), 1);
    EXPECT_EQ(NodeId{reply.header().adjustment().routes(0).leader()}, GetCurrentLeader());
  }

  SimCluster cluster_{{.node_count = 9, .settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimulatedMachine& sender_ = world_.AddMachine();
  Transport* transport_ = nullptr;
  GroupRoute former_route_;
  std::size_t leader_index_ = 0;
  std::size_t relay_index_ = 0;
  std::uint64_t last_client_id_ = 0;
};

TEST_F(RelayFormerLeaderTest, RefusalHasTheRouteFromGossip) {
  DropRelayFrames([](MessageType type) { return type == MessageType::kLocate; });
  ReplaceLeader();
  ASSERT_TRUE(
      world_.RunUntil([&] { return GetLeaderKnownToRelay() != former_route_.leader; }, 10s));
  ExpectReplyNamesNewLeader();
  EXPECT_EQ(world_.GetProbeCount("relay.cut_off"), 1);
}

TEST_F(RelayFormerLeaderTest, LookupPrecedesTheRefusal) {
  DropRelayFrames([](MessageType type) {
    return type != MessageType::kLocate && type != MessageType::kWrite &&
           type != MessageType::kPing;
  });
  ReplaceLeader();
  ASSERT_EQ(GetLeaderKnownToRelay(), former_route_.leader);
  // A client that knows the new leader makes the relay look up the former one's successor at once.
  StartRelayedPut(GetCurrentLeader(), [](const Result<Incoming>& /*reply*/) {});
  ExpectReplyNamesNewLeader();
  EXPECT_EQ(world_.GetProbeCount("relay.cut_off"), 0);
}

TEST_F(RelayFormerLeaderTest, RelayLeavesAPausedLeaderWhoseGroupHasHandedOffTheKey) {
  const auto& groups = cluster_.node(relay_index_)->context().membership.groups();
  const auto target = std::ranges::find_if(groups, [&](const auto& entry) {
    return CountCommonMembers(entry.second, former_route_) == 0;
  });
  ASSERT_NE(target, groups.end());
  ASSERT_TRUE(cluster_.MoveBucket(kKey, GroupRoute(target->second)).ok());
  world_.RunFor(200ms);
  cluster_.machine(leader_index_).Pause();
  const auto answer = AwaitResult<Result<Incoming>>(
      world_, [&](auto done) { StartRelayedPut(former_route_.leader, done); });
  EXPECT_TRUE(answer.has_value());
  EXPECT_EQ(world_.GetProbeCount("relay.new_leader_found"), 1);
}

}  // namespace
}  // namespace rpstore
