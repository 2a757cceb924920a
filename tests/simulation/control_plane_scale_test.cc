// Operator commands on a cluster in which some node stalls, and some group elects, at all times.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "lease/lease_grantor.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

class StallingClusterTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t kNodeCount = 30;
  static constexpr std::size_t kZoneCount = 3;
  static constexpr int kKeyCount = 300;

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(20s);
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_TRUE(client_.Put(MakeKey(index), std::string(1000, 'v')).ok());
    }
    world_.RunFor(20s);
    ASSERT_TRUE(cluster_.WaitUntilFullyReplicated().ok());
  }

  static std::string MakeKey(int index) { return fmt::format("key{:03}", index); }

  // Every `interval`, pauses the next node of the last zone from `first_node` on, for `duration`.
  // Each group has one voter in that zone. Node 0 is in another.
  void StartStalls(Duration interval, Duration duration, std::size_t first_node = kZoneCount - 1) {
    next_stalled_node_ = std::max(first_node, next_stalled_node_);
    SimulatedMachine& machine = cluster_.machine(next_stalled_node_);
    machine.Pause();
    world_.ScheduleAction(duration, [&machine] { machine.Resume(); });
    next_stalled_node_ = (next_stalled_node_ + kZoneCount) % kNodeCount;
    world_.ScheduleAction(interval, [=, this] { StartStalls(interval, duration, first_node); });
  }

  // A client could select a node that stalls, so this sends the command to node 0.
  Result<json> RunCommand(const std::string& command, const json& arguments = json::object()) {
    wire::AdminRequest request;
    request.set_command(command);
    request.set_arguments_json(arguments.dump());
    request.set_timeout_ms(15s / 1ms);
    const NodeContext& context = cluster_.node(0)->context();
    const auto incoming = AwaitResult<Result<Incoming>>(world_, [&](auto done) {
      context.transport.Call(context.membership.self().peer, MessageType::kAdminister, request, {},
                             15s, done);
    });
    return incoming.map([](const Incoming& message) {
      wire::AdminReply reply;
      EXPECT_TRUE(message.ParseBody(reply));
      return json::parse(reply.result_json());
    });
  }

  // Reboots all nodes, destroys `count` of the last zone, and returns their addresses.
  std::vector<std::string> LosePower(std::size_t count) {
    std::vector<std::string> addresses;
    for (std::size_t node = 0; node < kNodeCount; ++node) cluster_.machine(node).CutPower();
    for (std::size_t node = kZoneCount - 1; addresses.size() < count; node += kZoneCount) {
      addresses.push_back(cluster_.machine(node).address());
      cluster_.DestroyNode(node);
    }
    EXPECT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(15s);
    return addresses;
  }

  void ForceRecovery(const std::vector<std::string>& addresses) {
    const Result<json> result = RunCommand(
        "node-remove",
        {{"nodes", addresses}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}});
    ASSERT_TRUE(result) << result.error().ToString();
    ASSERT_FALSE(result->contains("recovery_waits_for")) << result->at("recovery_waits_for");
    world_.RunFor(10s);
  }

  std::size_t CountUnconfirmedGroups() const {
    std::set<GroupId> groups;
    for (const Node* node : cluster_.ListRunningNodes()) {
      for (BucketGroup* group : node->context().buckets.groups()) {
        if (group->NeedsConfirmation()) groups.insert(group->replica().group());
      }
    }
    return groups.size();
  }

  void ExpectConfirmationWithin(Duration timeout) {
    const TimePoint deadline = world_.Now() + timeout;
    while (CountUnconfirmedGroups() > 0 && world_.Now() < deadline) world_.RunFor(1s);
    ASSERT_EQ(CountUnconfirmedGroups(), 0);
    for (int index = 0; index < kKeyCount; ++index) ASSERT_TRUE(client_.Get(MakeKey(index)));
    EXPECT_TRUE(cluster_.CheckHistory().ok());
  }

  // Returns the node that every other one asks for a census first.
  std::size_t FindCensusCoordinator() const {
    for (const auto& [id, node] : cluster_.node(0)->context().membership.nodes()) {
      if (node.up && node.mode == NodeMode::kActive) return *cluster_.FindNodeIndex(id);
    }
    return 0;
  }

  SimCluster cluster_{{.seed = GetParam(),
                       .node_count = kNodeCount,
                       .zone_count = kZoneCount,
                       .settings = {{"bucket-capacity", "4KiB"}, {"replace-after", "1h"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
  std::size_t next_stalled_node_ = 0;
};

TEST_P(StallingClusterTest, StatusReportsNoUnavailableRangeAndAnswersWithinTwoSeconds) {
  StartStalls(700ms, 3s);
  for (int call = 0; call < 20; ++call) {
    const TimePoint start_time = world_.Now();
    const json status = RunCommand("status").value();
    EXPECT_LT(world_.Now() - start_time, 2s);
    EXPECT_EQ(status["unavailable_ranges"], json::array());
    EXPECT_EQ(status["groups_unavailable"], 0);
    world_.RunFor(call * 37ms);
  }
  EXPECT_GT(world_.GetProbeCount("admin.partial_report_requested"), 0);
}

TEST_P(StallingClusterTest, RetentionIsSetWithinFiveSecondsOfANodeStalling) {
  std::size_t node = kZoneCount - 1;
  for (const char* period : {"30d", "20d", "10d"}) {
    node += kZoneCount;
    cluster_.machine(node).Pause();
    const TimePoint start_time = world_.Now();
    const Result<json> result = RunCommand("config-set", {{"retention", period}});
    ASSERT_TRUE(result) << result.error().ToString();
    EXPECT_LT(world_.Now() - start_time, 5s);
  }
}

TEST_P(StallingClusterTest, RetentionIsSetWithinFiveSecondsWhileNodesKeepStalling) {
  StartStalls(1s, 2500ms);
  for (int day_count = 30; day_count > 20; --day_count) {
    const TimePoint start_time = world_.Now();
    const Result<json> result =
        RunCommand("config-set", {{"retention", fmt::format("{}d", day_count)}});
    ASSERT_TRUE(result) << result.error().ToString();
    EXPECT_LT(world_.Now() - start_time, 5s);
    world_.RunFor(day_count * 37ms);
  }
}

// During every round of reports, some node does not answer.
TEST_P(StallingClusterTest, ForcedRecoveryFinishesAndItsGroupsShareEachCensus) {
  constexpr std::size_t kLostCount = 3;
  const std::vector<std::string> lost_nodes = LosePower(kLostCount);
  StartStalls(700ms, 3s, /*first_node=*/(kLostCount + 1) * kZoneCount - 1);
  ASSERT_NO_FATAL_FAILURE(ForceRecovery(lost_nodes));
  ASSERT_GE(CountUnconfirmedGroups(), 10);
  ExpectConfirmationWithin(kGrantLifetime + 50s);
  EXPECT_GT(world_.GetProbeCount("recovery.claims_retried"), 0);
  // Each census answers at least a few groups.
  EXPECT_LT(4 * world_.GetProbeCount("recovery.census_started"),
            world_.GetProbeCount("recovery.confirmation_postponed") +
                world_.GetProbeCount("recovery.claims_requested"));
}

// Reports reach the coordinator, and it answers pings, but no request for a census does.
TEST_P(StallingClusterTest, ConfirmationReplacesACoordinatorThatSendsNoCensus) {
  ASSERT_NO_FATAL_FAILURE(ForceRecovery(LosePower(1)));
  ASSERT_GT(CountUnconfirmedGroups(), 0);
  cluster_.node(FindCensusCoordinator())
      ->context()
      .transport.SetHandler(MessageType::kTakeCensus, [](const Incoming& /*incoming*/) {});
  ExpectConfirmationWithin(kGrantLifetime + 10s);
  EXPECT_GT(world_.GetProbeCount("recovery.coordinator_skipped"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StallingClusterTest, testing::Values(1, 2));

}  // namespace
}  // namespace rpstore
