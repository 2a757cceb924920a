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

// The seed and the nodes 1 to 18 have left the cluster, and the nodes 19 to 21 run.
class ContactTest : public testing::Test {
 protected:
  ContactTest() {
    for (std::uint64_t group = 1; group <= 7; ++group) AddRoute(group, 3 * group - 2);
  }

  void AddRoute(std::uint64_t group, std::uint64_t first_node) {
    GroupRoute route{.group = GroupId{group}};
    for (std::uint64_t node = first_node; node < first_node + 3; ++node)
      route.members.push_back({NodeId{node}, fmt::format("node{}:1", node)});
    context.view.MergeRoute(route);
  }

  // Fails each chosen contact that is not `node`, after which the suspicion expires.
  bool TryReachNode(NodeId node, int max_attempts = 25) {
    for (int count = 0; count < max_attempts; ++count) {
      const Peer contact = context.view.ChooseNode(GroupId{}, {}, 0);
      if (contact.id == node) return true;
      wire::ReplyHeader reply;
      std::ignore =
          context.ParseReply(contact, MakeError(StatusCode::kUnavailable, "refused"), reply);
      world.RunFor(NodeHealth::kAvoidanceTime);
    }
    return false;
  }

  SimulatedWorld world{/*seed=*/1};
  Context context{world.AddMachine().StartProcess(), {.seeds = {"seed:1"}}};
};

TEST_F(ContactTest, FullListTakesAllMembersOfTheLatestRoute) {
  EXPECT_EQ(std::ranges::count_if(context.view.contacts(),
                                  [](const Peer& contact) { return contact.id >= NodeId{19}; }),
            3);
}

TEST_F(ContactTest, MembersOfOtherRoutesReplaceUnreachableContacts) {
  AddRoute(/*group=*/8, /*first_node=*/16);
  EXPECT_TRUE(TryReachNode(NodeId{19}));
}

TEST_F(ContactTest, NewAddressOfANodeReplacesItsOldOne) {
  for (int port = 2; port <= 5; ++port)
    context.view.AddContact({NodeId{1}, fmt::format("node1:{}", port)});
  std::vector<Peer> contacts = context.view.contacts();
  std::erase_if(contacts, [](const Peer& contact) { return contact.id != NodeId{1}; });
  EXPECT_EQ(contacts, (std::vector<Peer>{{NodeId{1}, "node1:5"}}));
}

TEST(ClientContextTest, ReplacedAddressReturnsIfAllContactsFail) {
  SimulatedWorld world(/*seed=*/1);
  Context context(world.AddMachine().StartProcess(), {.seeds = {"seed:1"}});
  const Peer current{NodeId{1}, "current:1"};
  const Peer outdated{NodeId{1}, "outdated:1"};
  context.view.AddContact(current);
  context.view.AddContact(outdated);
  wire::ReplyHeader reply;
  std::ignore = context.ParseReply(outdated, MakeError(StatusCode::kUnavailable, "refused"), reply);
  EXPECT_EQ(context.view.ChooseNode(GroupId{}, {}, 0), current);
}

TEST_F(ContactTest, NoNodeIsForgottenInAnOutage) {
  for (std::uint64_t node = 1; node <= 21; ++node) {
    ASSERT_FALSE(TryReachNode(NodeId{99}, /*max_attempts=*/50));
    EXPECT_TRUE(TryReachNode(NodeId{node}, /*max_attempts=*/200)) << node;
  }
}

}  // namespace
}  // namespace rpstore::client
