// The credits of large writes that their recipient does not execute.

#include <gtest/gtest.h>

#include "server/admission/credit_pool.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kCreditBytes = CreditPool::kMinLimitBytes * 4;

// The parameter is the number of mutations: a follower forwards one, and declines several.
class CreditReleaseTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    follower_ = {NodeId{}, cluster_.machine(cluster_.FindReplicaNodes("key").at(1)).address()};
  }

  // Calls `done` with the size of the follower's credit.
  void RequestCredit(std::uint64_t client_id, Callback<std::uint64_t> done) {
    wire::CreditRequest request;
    request.set_client_id(client_id);
    request.set_group(ToInteger(cluster_.FindLeader("key")->replica().group()));
    request.set_min_bytes(kCreditBytes);
    request.set_max_wait_ms(2000);
    transport_.Call(follower_, MessageType::kRequestCredit, request, {}, 5s,
                    [done = std::move(done)](const Result<Incoming>& incoming) mutable {
                      wire::CreditReply reply;
                      EXPECT_TRUE(incoming && incoming->ParseBody(reply));
                      done(reply.credit_bytes());
                    });
  }

  void SendLargeWrite(std::uint64_t client_id) {
    wire::WriteRequest request;
    request.set_client_id(client_id);
    request.set_first_send_time_us(sender_.GetWallTime().time_since_epoch() / 1us);
    for (int sequence = 1; sequence <= GetParam(); ++sequence) {
      wire::Mutation& mutation = *request.add_mutations();
      mutation.set_key(fmt::format("key{}", sequence));
      mutation.set_value(std::string(kCreditBytes / GetParam(), 'v'));
      mutation.set_sequence(sequence);
    }
    transport_.Call(follower_, MessageType::kWrite, request, {}, 5s, [](const auto&) {});
  }

  SimCluster cluster_{{.settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimulatedMachine& sender_ = world_.AddMachine();
  Transport& transport_ = sender_.Own(Transport::Create(sender_.StartProcess(), {}));
  Peer follower_;
};

TEST_P(CreditReleaseTest, WriteToAFollowerReleasesItsCreditBeforeItExpires) {
  ASSERT_EQ(AwaitResult<std::uint64_t>(world_, [&](auto done) { RequestCredit(1, done); }),
            kCreditBytes);
  std::uint64_t second_credit_bytes = 0;
  RequestCredit(2, [&](std::uint64_t size_bytes) { second_credit_bytes = size_bytes; });
  world_.RunFor(CreditPool::kLifetime / 4);
  ASSERT_EQ(second_credit_bytes, 0);

  SendLargeWrite(1);
  world_.RunFor(CreditPool::kLifetime);  // The node keeps an unspent credit for twice that.
  EXPECT_EQ(second_credit_bytes, kCreditBytes);
}

INSTANTIATE_TEST_SUITE_P(MutationCounts, CreditReleaseTest, testing::Values(1, 2));

}  // namespace
}  // namespace rpstore
