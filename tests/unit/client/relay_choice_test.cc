// The nodes to which a client sends work that any node can do: its home node and its relays.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "client/rpc/relay_table.h"
#include "routing/wire_conversion.h"
#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

constexpr GroupId kFirstGroup{1};
constexpr GroupId kSecondGroup{2};

class RelayChoiceTest : public testing::Test {
 protected:
  RelayChoiceTest() {
    for (int index = 0; index < 100; ++index) {
      nodes_.push_back({NodeId{runtime_.random()()}, "node" + std::to_string(index) + ":7000"});
    }
  }

  static wire::WriteReply MakeReply(const Peer& relay, bool keeps_relay) {
    wire::WriteReply reply;
    reply.add_codes(ToInteger(StatusCode::kOk));
    ToWire(relay, *reply.add_relays());
    reply.set_keeps_relay(keeps_relay);
    return reply;
  }

  // Answers a direct write to `group`.
  void OfferRelay(GroupId group, const Peer& relay, bool allows_common_relay) {
    relays_.ApplyReply(group, group, /*used_relay=*/nullptr, MakeReply(relay, allows_common_relay));
  }

  Peer GetRelay(GroupId group) const {
    const Peer* relay = relays_.FindRelay(group);
    return relay == nullptr ? Peer{} : *relay;
  }

  Peer GetHomeNode() const { return context_.view.ChooseContact(GroupId{}, {}); }

  SimulatedWorld world_{1};
  Runtime& runtime_ = world_.AddMachine().StartProcess();
  const ClientOptions options_{.seeds = {"seed0:7000", "seed1:7000", "seed2:7000"}};
  Context context_{runtime_, options_};
  RelayTable relays_{context_};
  std::vector<Peer> nodes_;
};

TEST_F(RelayChoiceTest, HomeNodeOutlastsHedgesAndNewRouteTables) {
  context_.view.SampleContacts(nodes_);
  const Peer home = GetHomeNode();
  const Peer second = context_.view.ChooseContact(GroupId{}, {.failed_peers = {home}});
  EXPECT_NE(second, home);
  std::shuffle(nodes_.begin(), nodes_.end(), runtime_.random());
  context_.view.SampleContacts(nodes_);
  EXPECT_EQ(GetHomeNode(), home);
  EXPECT_EQ(context_.view.ChooseContact(GroupId{}, {.failed_peers = {home}}), second);
}

TEST_F(RelayChoiceTest, OtherLoopsOfAFailedProcessAreAvoided) {
  std::vector<Peer> loops = {{NodeId{1}, "healthy:7000"}};
  for (std::uint64_t loop = 1; loop <= 15; ++loop) {
    loops.push_back({NodeId{1 + loop}, "paused:7000/" + std::to_string(loop)});
  }
  context_.view.SampleContacts(loops);
  const Peer failed{NodeId{100}, "paused:7000"};
  EXPECT_EQ(context_.view.ChooseContact(GroupId{}, {.failed_peers = {failed}}), loops[0]);
  context_.health.SuspectNode(failed, Suspicion::kSilent);
  for (int round = 0; round < 20; ++round) {
    EXPECT_FALSE(context_.view.ChooseNode(GroupId{}, {}, round).address.starts_with("paused"));
  }
}

TEST_F(RelayChoiceTest, ClientDoesNotReturnToASilentHomeNode) {
  context_.view.SampleContacts(nodes_);
  const Peer silent_home = GetHomeNode();
  context_.health.SuspectNode(silent_home, Suspicion::kSilent);
  const Peer successor = GetHomeNode();
  EXPECT_NE(successor, silent_home);
  world_.RunFor(std::chrono::seconds(10));
  EXPECT_EQ(GetHomeNode(), successor);
}

TEST_F(RelayChoiceTest, ClientsWithEqualSeedsAndTablesHaveDifferentHomeNodes) {
  std::set<std::string> seeds;
  std::set<std::string> homes;
  for (int index = 0; index < 200; ++index) {
    Context context(runtime_, options_);
    seeds.insert(context.view.ChooseContact(GroupId{}, {}).address);
    context.view.SampleContacts(nodes_);
    homes.insert(context.view.ChooseContact(GroupId{}, {}).address);
  }
  EXPECT_EQ(seeds.size(), options_.seeds.size());
  EXPECT_GT(homes.size(), 70);  // A uniform choice gives 87 on average.
}

TEST_F(RelayChoiceTest, ParallelLookupsGoToManyContacts) {
  context_.view.SampleContacts(nodes_);
  std::set<std::string> contacts;
  for (int index = 0; index < 100; ++index) {
    contacts.insert(context_.view.ChooseNode(GroupId{}, {}, /*rotation=*/0).address);
  }
  EXPECT_GT(contacts.size(), 10);
}

TEST_F(RelayChoiceTest, GroupsShareTheFirstOfferedRelay) {
  OfferRelay(kFirstGroup, nodes_[0], /*allows_common_relay=*/true);
  EXPECT_EQ(relays_.FindRelay(kSecondGroup), nullptr);
  OfferRelay(kSecondGroup, nodes_[1], /*allows_common_relay=*/true);
  EXPECT_EQ(GetRelay(kFirstGroup), nodes_[0]);
  EXPECT_EQ(GetRelay(kSecondGroup), nodes_[0]);
}

TEST_F(RelayChoiceTest, AssignedRelayAppliesToOneGroup) {
  OfferRelay(kFirstGroup, nodes_[0], /*allows_common_relay=*/true);
  OfferRelay(kSecondGroup, nodes_[1], /*allows_common_relay=*/false);
  EXPECT_EQ(GetRelay(kFirstGroup), nodes_[0]);
  EXPECT_EQ(GetRelay(kSecondGroup), nodes_[1]);
}

TEST_F(RelayChoiceTest, LessBusyRelayReplacesTheUsedOneForAllGroups) {
  OfferRelay(kFirstGroup, nodes_[0], /*allows_common_relay=*/true);
  OfferRelay(kSecondGroup, nodes_[0], /*allows_common_relay=*/false);
  const Peer used_relay = nodes_[0];
  relays_.ApplyReply(kFirstGroup, kFirstGroup, &used_relay,
                     MakeReply(nodes_[1], /*keeps_relay=*/true));
  EXPECT_EQ(GetRelay(kFirstGroup), nodes_[1]);
  EXPECT_EQ(GetRelay(kSecondGroup), nodes_[1]);
}

TEST_F(RelayChoiceTest, WorkingRelayServesDuringTheTlsHandshakeOfItsSuccessor) {
  world_.network().SetConditions({.uses_tls = true});
  SimulatedMachine& machine = world_.AddMachine();
  const Peer successor{NodeId{7}, machine.address()};
  Transport& server =
      machine.Own(Transport::Create(machine.StartProcess(), {.self = successor.id}));
  ASSERT_TRUE(server.Listen(successor.address).ok());
  OfferRelay(kFirstGroup, nodes_[0], /*allows_common_relay=*/true);
  for (const Peer& expected : {nodes_[0], successor}) {
    relays_.ApplyReply(kFirstGroup, kFirstGroup, nodes_.data(),
                       MakeReply(successor, /*keeps_relay=*/false));
    EXPECT_EQ(GetRelay(kFirstGroup), expected);
    world_.RunFor(std::chrono::milliseconds(100));
  }
}

TEST_F(RelayChoiceTest, TlsClientConnectsOnlyToALeaderThatHasAskedForNoRelay) {
  world_.network().SetConditions({.uses_tls = true});
  for (std::uint64_t group = 1; group <= 64; ++group) {
    const Peer& leader = nodes_[group];
    context_.view.MergeRoute(
        {.group = GroupId{group}, .version = 1, .members = {leader}, .leader = leader.id});
  }
  const auto is_relayed = [this](GroupId group) {
    relays_.RelayFirstContact(group, nodes_[ToInteger(group)], std::chrono::seconds(1));
    return relays_.FindRelay(group) != nullptr;
  };
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(is_relayed(GroupId{3}));
  wire::WriteReply reply;
  reply.add_codes(ToInteger(StatusCode::kOk));
  for (const GroupId group : {kFirstGroup, kSecondGroup}) {
    ASSERT_TRUE(is_relayed(group));
    const Peer relay = GetRelay(group);
    reply.set_keeps_relay(group == kFirstGroup);
    relays_.ApplyReply(group, group, &relay, reply);
    EXPECT_EQ(is_relayed(group), reply.keeps_relay());
  }
}

TEST_F(RelayChoiceTest, AllClientsReachALeaderThroughAFewNodesAndShareThemEvenly) {
  std::map<NodeId, int> client_counts;  // By relay of the first node.
  for (int index = 0; index < 1000; ++index) {
    NeighborRelays neighbors(runtime_.random()());
    EXPECT_EQ(neighbors.FindRelay(nodes_[0].id), nullptr);
    neighbors.SelectRelays(nodes_);
    std::set<NodeId> relays;
    for (const Peer& leader : nodes_) relays.insert(neighbors.FindRelay(leader.id)->id);
    ASSERT_EQ(relays.size(), nodes_.size() / 16);
    ++client_counts[neighbors.FindRelay(nodes_[0].id)->id];
  }
  EXPECT_GE(client_counts.size(), 8);
  EXPECT_LE(client_counts.size(), 32);
  for (const auto& [relay, count] : client_counts) EXPECT_LT(count, 2000 / client_counts.size());
}

TEST_F(RelayChoiceTest, OnlyATlsClientOfManyLeadersUsesTheirNeighborsAndNoSilentOne) {
  world_.network().SetConditions({.uses_tls = true});
  context_.view.SampleContacts(nodes_);
  for (std::size_t index = 0; index < nodes_.size(); ++index)
    context_.view.MergeRoute({.group = GroupId{index + 1}, .members = {nodes_[index]}});
  const auto get_neighbor = [this](std::size_t index) {
    return *context_.view.neighbor_relays().FindRelay(nodes_[index].id);
  };
  const auto relay_first_write = [this](std::size_t index) {
    relays_.RelayFirstContact(GroupId{index + 1}, nodes_[index], std::chrono::seconds(1));
    return GetRelay(GroupId{index + 1});
  };
  const Peer common_relay = GetHomeNode();
  for (std::size_t index = 0; index < 23; ++index)
    EXPECT_EQ(relay_first_write(index), common_relay);
  for (std::size_t index = 23; index < 50; ++index)
    EXPECT_EQ(relay_first_write(index), get_neighbor(index));
  for (std::size_t index = 50; index < nodes_.size(); ++index) {
    context_.health.SuspectNode(get_neighbor(index), Suspicion::kSilent);
    EXPECT_EQ(relay_first_write(index), common_relay);
  }
}

TEST_F(RelayChoiceTest, BusyRelayIsReplacedOnlyByAConnectedOneAndThenAvoided) {
  std::vector<Peer> nodes;
  for (const Peer& node : nodes_) {
    SimulatedMachine& machine = world_.AddMachine();
    nodes.push_back({node.id, machine.address()});
    Transport& server = machine.Own(Transport::Create(machine.StartProcess(), {.self = node.id}));
    ASSERT_TRUE(server.Listen(machine.address()).ok());
  }
  context_.view.SampleContacts(nodes);
  const Peer busy_relay = *context_.view.neighbor_relays().FindRelay(nodes[0].id);
  const Peer substitute = *context_.view.neighbor_relays().FindRelay(nodes[0].id, 2);
  const auto apply_reply = [this](const Peer& relay, std::uint32_t busy_percent) {
    wire::WriteReply reply;
    reply.add_codes(ToInteger(StatusCode::kOk));
    reply.set_keeps_relay(true);
    reply.mutable_header()->set_busy_percent(busy_percent);
    relays_.ApplyReply(kFirstGroup, kFirstGroup, &relay, reply);
    return GetRelay(kFirstGroup);
  };
  relays_.AssignRelay(kFirstGroup, busy_relay);
  EXPECT_EQ(apply_reply(busy_relay, 95), busy_relay);
  for (const Peer& peer : {busy_relay, substitute}) {
    context_.transport->Call(peer, MessageType::kPing, wire::RequestHeader(), {},
                             std::chrono::seconds(1), [](const Result<Incoming>&) {});
  }
  world_.RunFor(std::chrono::milliseconds(100));
  EXPECT_EQ(apply_reply(busy_relay, 0), busy_relay);
  EXPECT_EQ(apply_reply(busy_relay, 95), substitute);
  EXPECT_EQ(apply_reply(substitute, 95), substitute);
}

TEST_F(RelayChoiceTest, FailingRelaysAreReplacedByEveryContactInTurn) {
  context_.view.SampleContacts(std::span(nodes_).first(5));
  OfferRelay(kFirstGroup, nodes_[50], /*allows_common_relay=*/true);
  OfferRelay(kSecondGroup, nodes_[51], /*allows_common_relay=*/true);
  std::set<std::string> successors;
  for (int index = 0; index < 5; ++index) {
    relays_.ReplaceFailedRelay(kFirstGroup, GetRelay(kFirstGroup));
    EXPECT_EQ(GetRelay(kSecondGroup), GetRelay(kFirstGroup));
    successors.insert(GetRelay(kFirstGroup).address);
  }
  EXPECT_EQ(successors.size(), 5);
}

}  // namespace
}  // namespace rpstore::client
