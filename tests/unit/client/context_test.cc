#include "client/context.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

TEST(ClientContextTest, RejectedHandshakesAreFinalOnlyForMostOfAGroup) {
  SimulatedWorld world(/*seed=*/1);
  Context context(world.AddMachine().StartProcess(), {.seeds = {"a1:1"}});
  context.view.MergeRoute(
      {.group = GroupId{1},
       .members = {{NodeId{1}, "a1:1"}, {NodeId{2}, "b1:1"}, {NodeId{3}, "c1:1"}}});
  context.view.MergeRoute(
      {.group = GroupId{2},
       .members = {{NodeId{1}, "a1:1"}, {NodeId{2}, "b1:1"}, {NodeId{4}, "c2:1"}}});
  wire::ReplyHeader reply;
  ASSERT_TRUE(context.ParseReply({NodeId{1}, "a1:1"}, Incoming{}, reply).ok());
  const auto reject_handshake = [&](const std::string& address) {
    const Status error(StatusCode::kPermissionDenied, "rejected", std::errc::permission_denied);
    return context.ParseReply({NodeId{}, address}, MakeError(error), reply).code();
  };
  EXPECT_EQ(reject_handshake("c1:1"), StatusCode::kUnavailable);
  EXPECT_EQ(reject_handshake("c2:1"), StatusCode::kUnavailable);
  EXPECT_EQ(reject_handshake("b1:1"), StatusCode::kPermissionDenied);
}

}  // namespace
}  // namespace rpstore::client
