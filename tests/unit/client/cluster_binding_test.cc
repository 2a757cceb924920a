#include "client/rpc/cluster_binding.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "protocol/client.pb.h"
#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

constexpr char kClusterA[] = "000000000000000a";
constexpr char kClusterB[] = "000000000000000b";

class ClusterBindingTest : public testing::Test {
 protected:
  void StartSeeds(const std::vector<std::uint64_t>& cluster_ids) {
    for (const std::uint64_t cluster_id : cluster_ids) {
      SimulatedMachine& machine = world_.AddMachine();
      Transport& transport = machine.Own(
          Transport::Create(machine.StartProcess(), {.self = NodeId{machine.index() + 1}}));
      transport.SetClusterId(ClusterId{cluster_id});
      transport.SetHandler(MessageType::kInspect, [=, this, &transport](const Incoming& incoming) {
        wire::AdminReply reply;
        for (std::size_t index = 0; index < cluster_ids.size(); ++index) {
          if (cluster_ids[index] == cluster_id)
            reply.add_addresses(world_.machine(index).address());
        }
        transport.Reply(incoming.reply_token, reply, {});
      });
      RP_CHECK(transport.Listen(machine.address()).ok());
      options_.seeds.push_back(machine.address());
    }
  }

  Status BindNewClient(bool is_command = false) {
    SimulatedMachine& machine = world_.AddMachine();
    Runtime& runtime = machine.StartProcess();
    transport_ = &machine.Own(Transport::Create(runtime, {.adopts_cluster_id = false}));
    binding_ = &machine.Own(std::make_unique<ClusterBinding>(runtime, *transport_, options_));
    return AwaitBinding(is_command);
  }

  Status AwaitBinding(bool is_command) {
    const TimePoint start_time = world_.Now();
    const TimePoint deadline = start_time + options_.timeout;
    std::optional<Status> result;
    if (is_command) {
      binding_->AwaitBindingOrUninitializedSeed(
          deadline, [&](const Result<Peer>& seed) { result = seed ? Status::Ok() : seed.error(); });
    } else {
      binding_->AwaitBinding(deadline, [&](const Status& status) { result = status; });
    }
    RP_CHECK(world_.RunUntil([&] { return result.has_value(); }));
    elapsed_ = world_.Now() - start_time;
    return *result;
  }

  bool CanCallSeed(std::size_t index) {
    std::optional<bool> is_answered;
    transport_->Call({NodeId{}, options_.seeds[index]}, MessageType::kPing, wire::RequestHeader(),
                     {}, 1s, [&](const auto& reply) { is_answered = reply.has_value(); });
    RP_CHECK(world_.RunUntil([&] { return is_answered.has_value(); }));
    return *is_answered;
  }

  SimulatedWorld world_{/*seed=*/1};
  ClientOptions options_;
  Transport* transport_ = nullptr;
  ClusterBinding* binding_ = nullptr;
  Duration elapsed_{};
};

TEST_F(ClusterBindingTest, TwoSeedsOutvoteASeedOfAnotherCluster) {
  StartSeeds({0xb, 0xa, 0xa});
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(BindNewClient().ok());
    EXPECT_LT(elapsed_, 50ms);
    EXPECT_FALSE(CanCallSeed(0));
    EXPECT_TRUE(CanCallSeed(1));
  }
}

TEST_F(ClusterBindingTest, OnlyThreeOfManySeedsArePinged) {
  StartSeeds(std::vector<std::uint64_t>(30, 0xa));
  ASSERT_TRUE(BindNewClient().ok());
  EXPECT_EQ(transport_->GetStats().messages_sent, 3);
}

TEST_F(ClusterBindingTest, SlowTlsHandshakesCauseFewFurtherPings) {
  StartSeeds(std::vector<std::uint64_t>(30, 0xa));
  world_.network().SetConditions({.extra_connect_delay = 2s, .uses_tls = true});
  ASSERT_TRUE(BindNewClient().ok());
  EXPECT_LE(transport_->GetStats().messages_sent, 8);
  EXPECT_EQ(transport_->GetStats().open_connections, 2);
}

TEST_F(ClusterBindingTest, OneOfTwoSeedsIsAcceptedOnlyForCommandsAfter250Milliseconds) {
  StartSeeds({0xa, 0xa});
  world_.machine(0).CutPower();
  options_.seeds.push_back(options_.seeds[0]);
  EXPECT_THAT(BindNewClient().message(), HasSubstr("two must agree"));
  ASSERT_TRUE(BindNewClient(/*is_command=*/true).ok());
  EXPECT_GE(elapsed_, 250ms);
  EXPECT_LT(elapsed_, 300ms);
}

TEST_F(ClusterBindingTest, OneOfThreeSeedsIsAcceptedOnlyForCommandsOrWithTheId) {
  StartSeeds({0xa, 0xa, 0xa});
  world_.machine(0).CutPower();
  world_.machine(1).Pause();
  const Status status = BindNewClient();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), AllOf(HasSubstr("two must agree"), HasSubstr("ID@HOST:PORT")));

  options_.cluster_id = kClusterA;
  ASSERT_TRUE(BindNewClient().ok());
  EXPECT_LT(elapsed_, 50ms);

  options_.cluster_id.clear();
  ASSERT_TRUE(BindNewClient(/*is_command=*/true).ok());
  EXPECT_GE(elapsed_, 250ms);
  EXPECT_LT(elapsed_, 300ms);
  EXPECT_EQ(AwaitBinding(/*is_command=*/false).code(), StatusCode::kUnavailable);
  world_.machine(1).Resume();
  EXPECT_TRUE(AwaitBinding(/*is_command=*/false).ok());
}

TEST_F(ClusterBindingTest, SeedOfAnotherClusterDoesNotWinByAnsweringFirst) {
  StartSeeds({0xa, 0xa, 0xb});
  for (const std::size_t index : {0, 1}) {
    world_.machine(index).Pause();
    world_.ScheduleAction(500ms, [this, index] { world_.machine(index).Resume(); });
  }
  ASSERT_TRUE(BindNewClient().ok());
  EXPECT_TRUE(CanCallSeed(0));
  EXPECT_FALSE(CanCallSeed(2));
}

TEST_F(ClusterBindingTest, SingleAnswerThatKnowsNoOtherSeedIsRefused) {
  StartSeeds({0xa, 0xa, 0xb});
  world_.machine(0).Crash();
  world_.machine(1).Crash();
  const Status status = BindNewClient();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), AllOf(HasSubstr(kClusterB), HasSubstr("none of the other seeds"),
                                      HasSubstr("new addresses"), HasSubstr("--cluster-id")));
}

TEST_F(ClusterBindingTest, SeedsThatAreAllOneNodeNeedNoConfirmation) {
  StartSeeds({0xa});
  options_.seeds.push_back(options_.seeds[0]);
  EXPECT_TRUE(BindNewClient().ok());
}

TEST_F(ClusterBindingTest, TieNamesBothClustersAndARepeatedSeedVotesOnce) {
  StartSeeds({0xa, 0xb, 0xa});
  world_.machine(2).CutPower();
  options_.seeds.push_back(options_.seeds[1]);
  const Status status = BindNewClient();
  EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(status.message(), AllOf(HasSubstr(kClusterA), HasSubstr(kClusterB)));
}

TEST_F(ClusterBindingTest, TieIsDecidedByFurtherSeedsWhileOneIsSilent) {
  StartSeeds({0xb, 0xa, 0xa, 0xa});
  world_.network().SetConditions({.uses_tls = true});
  world_.machine(3).Pause();
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(BindNewClient().ok());
    EXPECT_LT(elapsed_, 1s);
    EXPECT_FALSE(CanCallSeed(0));
  }
}

TEST_F(ClusterBindingTest, PinnedIdOverridesTheMajority) {
  StartSeeds({0xb, 0xb, 0xb, 0xb, 0xa});
  options_.cluster_id = kClusterA;
  ASSERT_TRUE(BindNewClient().ok());
  EXPECT_FALSE(CanCallSeed(0));
  EXPECT_TRUE(CanCallSeed(4));

  options_.seeds.resize(1);
  EXPECT_THAT(BindNewClient().message(), AllOf(HasSubstr(kClusterA), HasSubstr(kClusterB)));
  EXPECT_LT(elapsed_, 50ms);
}

TEST_F(ClusterBindingTest, UninitializedSeedsOutvoteASeedOfAnotherCluster) {
  StartSeeds({0, 0, 0xb});
  EXPECT_THAT(BindNewClient().message(), HasSubstr("not initialized"));
}

TEST(NormalizeSeedsTest, MovesTheIdOfTheSeedsAndRefusesAnotherOne) {
  ClientOptions options{.seeds = {std::string(kClusterA) + "@a:1,b:2"}};
  EXPECT_EQ(NormalizeSeeds(options)->cluster_id, kClusterA);
  EXPECT_THAT(NormalizeSeeds(options)->seeds, testing::ElementsAre("a:1", "b:2"));
  options.cluster_id = "000000000000000A";
  EXPECT_TRUE(NormalizeSeeds(options));
  options.cluster_id = kClusterB;
  EXPECT_THAT(NormalizeSeeds(options).error().message(),
              AllOf(HasSubstr(kClusterA), HasSubstr(kClusterB)));
}

}  // namespace
}  // namespace rpstore::client
