// Writes that are delayed until their caller has given up and a later write was acknowledged. They
// have no deadline, like those of a 0.6.0 client. write_deadline_test.cc covers the others.

#include <gtest/gtest.h>

#include "protocol/client.pb.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr char kKey[] = "key";

class LateWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    ASSERT_TRUE(client_.Put(kKey, "initial").ok());
    replicas_ = cluster_.FindReplicaNodes(kKey);
    transport_ = &sender_.Own(Transport::Create(sender_.StartProcess(), {}));
  }

  // Sends one attempt of a put with a timeout of 2 s to `node`, and returns whether it was
  // answered.
  bool SendPut(std::size_t node, bool is_relayed) {
    wire::WriteRequest request;
    request.mutable_header()->set_timeout_ms(2000);
    request.set_client_id(++last_client_id_);
    request.set_first_send_time_us(sender_.GetWallTime().time_since_epoch() / 1us);
    if (is_relayed) {
      request.set_relay_leader(ToInteger(cluster_.node_id(replicas_.at(0))));
      request.set_relay_group(ToInteger(cluster_.FindLeader(kKey)->replica().group()));
    }
    wire::Mutation& mutation = *request.add_mutations();
    mutation.set_kind(wire::Mutation::PUT);
    mutation.set_key(kKey);
    mutation.set_value("old");
    mutation.set_sequence(1);
    return AwaitResult<Result<Incoming>>(world_,
                                         [&](auto done) {
                                           transport_->Call(
                                               {NodeId{}, cluster_.machine(node).address()},
                                               MessageType::kWrite, request, {}, 2s, done);
                                         })
        .has_value();
  }

  // Expects that a put through `node` works, but not if `delay_put` holds it back.
  std::string GetValueAfterDelayedPut(std::size_t node, bool is_relayed,
                                      const std::function<void()>& delay_put) {
    EXPECT_TRUE(SendPut(node, is_relayed));
    EXPECT_EQ(client_.Get(kKey), "old");
    delay_put();
    EXPECT_FALSE(SendPut(node, is_relayed));
    EXPECT_TRUE(client_.Put(kKey, "new").ok());
    EXPECT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(3s);
    return client_.Get(kKey).value();
  }

  SimCluster cluster_{{.settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
  SimulatedMachine& sender_ = world_.AddMachine();
  Transport* transport_ = nullptr;
  std::vector<std::size_t> replicas_;
  std::uint64_t last_client_id_ = 0;
};

TEST_F(LateWriteTest, WaitAtAPausedForwarderCountsTowardTheTimeout) {
  const std::size_t follower = replicas_.at(1);
  EXPECT_EQ(GetValueAfterDelayedPut(follower, /*is_relayed=*/false,
                                    [&] { cluster_.machine(follower).Pause(); }),
            "new");
}

TEST_F(LateWriteTest, WaitAtAPausedRelayCountsTowardTheTimeout) {
  const std::size_t follower = replicas_.at(1);
  EXPECT_EQ(GetValueAfterDelayedPut(follower, /*is_relayed=*/true,
                                    [&] { cluster_.machine(follower).Pause(); }),
            "new");
  EXPECT_GE(world_.GetProbeCount("relay.batch_sent"), 2);
}

}  // namespace
}  // namespace rpstore
