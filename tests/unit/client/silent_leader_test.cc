// The recipients and look-ups of a write while its group replaces a silent leader.
#include <gtest/gtest.h>

#include "client/rpc/group_caller.h"
#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

class SilentLeaderTest : public testing::Test {
 protected:
  SilentLeaderTest() {
    context_.view.MergeRoute(route_);
    context_.view.AddContact(non_member_);
    context_.health.SuspectNode({NodeId{}, options_.seeds[0]}, Suspicion::kUnreachable);
  }

  // Returns whether any of many fifth attempts goes to `non_member_`.
  bool IsNonMemberChosen(TimePoint first_failure_time) {
    const RetryState retry{.failure_count = 4,
                           .first_failure_time = first_failure_time,
                           .failed_peers = {route_.members[1], route_.members[2]}};
    for (int rotation = 0; rotation < 100; ++rotation) {
      if (context_.view.ChooseNode(route_.group, retry, rotation) == non_member_) return true;
    }
    return false;
  }

  SimulatedWorld world_{1};
  Runtime& runtime_ = world_.AddMachine().StartProcess();
  const ClientOptions options_{.seeds = {"seed:7000"}};
  Context context_{runtime_, options_};
  const GroupRoute route_{
      .group = GroupId{1},
      .version = 1,
      .members = {{NodeId{1}, "node1:7000"}, {NodeId{2}, "node2:7000"}, {NodeId{3}, "node3:7000"}},
      .leader = NodeId{1},
      .term = Term{1}};
  const Peer non_member_{NodeId{4}, "node4:7000"};
};

TEST_F(SilentLeaderTest, NonMemberIsNotAskedDuringAnElection) {
  context_.health.SuspectNode(route_.members[0], Suspicion::kSilent);
  EXPECT_FALSE(IsNonMemberChosen(runtime_.Now() - 20ms));
  EXPECT_TRUE(IsNonMemberChosen(runtime_.Now() - 300ms));
}

TEST_F(SilentLeaderTest, NonMemberIsAskedAtOnceIfAllMembersAreUnreachable) {
  for (const Peer& member : route_.members)
    context_.health.SuspectNode(member, Suspicion::kUnreachable);
  EXPECT_TRUE(IsNonMemberChosen(runtime_.Now()));
}

TEST_F(SilentLeaderTest, LookupStartsEarlyIfTheLeaderWasSilentInAnotherGroup) {
  CongestionWindow congestion(context_.runtime);
  RequestSlots slots(context_.runtime, congestion);
  SharedCallerState shared(context_, slots);
  GroupCaller caller(context_, shared, route_.group);
  const GroupCaller::Attempt attempt = caller.PlanAttempt(/*is_direct=*/true, runtime_.Now());
  ASSERT_EQ(attempt.target, route_.members[0]);
  EXPECT_EQ(caller.GetFirstLookupTime(attempt), attempt.send_time + 250ms);
  context_.health.SuspectNode(attempt.target, Suspicion::kSilent);
  EXPECT_EQ(caller.GetFirstLookupTime(attempt), attempt.send_time + 50ms);
}

TEST_F(SilentLeaderTest, ClientWhoseOwnThreadIsLateWaitsLongerUntilItHasRecovered) {
  CongestionWindow congestion(runtime_);
  RequestSlots slots(runtime_, congestion);
  SharedCallerState shared(context_, slots);
  GroupCaller caller(context_, shared, route_.group);
  GroupCaller::Attempt attempt = caller.PlanAttempt(/*is_direct=*/true, runtime_.Now());
  world_.RunFor(attempt.timeout);
  shared.RecordOwnDelay(runtime_.Now(), 300ms);
  EXPECT_GT(caller.GetFirstLookupTime(attempt), runtime_.Now());
  EXPECT_FALSE(caller.CheckTimeout(attempt, runtime_.Now()));
  world_.RunFor(250ms + 4 * 300ms);
  EXPECT_EQ(caller.GetFirstLookupTime(attempt), attempt.send_time + 250ms);
  EXPECT_TRUE(caller.CheckTimeout(attempt, runtime_.Now()));
}

}  // namespace
}  // namespace rpstore::client
