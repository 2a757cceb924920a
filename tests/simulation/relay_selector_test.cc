// RelaySelector under synthetic traffic. The simulated cluster only supplies time and membership.
#include "server/requests/relay_selector.h"

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <span>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr GroupId kGroup{1};
// 10,000 requests/s of 10 ms each.
constexpr int kHotRequestsPerMillisecond = 10;
constexpr Duration kLatency = milliseconds(10);
constexpr std::size_t kMinRelayCount = 10;
constexpr std::size_t kRequestBytes = 250;
constexpr NodeId kSurplusRelay{1};

class RelaySelectorTest : public testing::Test {
 protected:
  struct ClientState {
    std::uint64_t id = 0;
    NodeId relay{};
  };

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(seconds(5));
    for (ClientState& client : clients_) client.id = cluster_.world().random()() | 1;
  }

  // The clients take turns, and follow the relay fields of each reply.
  void RunTraffic(Duration duration, Duration latency = kLatency,
                  StatusCode code = StatusCode::kOk) {
    for (; duration > Duration{}; duration -= milliseconds(1)) {
      for (int index = 0; index < requests_per_millisecond_; ++index) {
        SendRequest(clients_[next_client_++ % clients_.size()], latency, code);
      }
      cluster_.world().RunFor(milliseconds(1));
    }
  }

  void SendRequest(ClientState& client, Duration latency, StatusCode code) {
    if (client.relay == failed_relay_) client.relay = {};
    wire::WriteReply reply;
    reply.add_codes(ToInteger(code));
    selector_.RecordRequest(kGroup, client.id, {.relay = client.relay, .relay_busy_percent = 100},
                            cluster_.world().Now(), latency, reply);
    if (reply.keeps_relay() && reply.relays().empty()) return;
    client.relay = reply.relays().empty() ? NodeId{} : NodeId{reply.relays(0).node()};
  }

  void RecordSingleRequests(std::uint64_t first_relay, std::uint64_t last_relay) {
    for (std::uint64_t relay = first_relay; relay <= last_relay; ++relay)
      selector_.RecordBatch(NodeId{relay}, /*busy_percent=*/100, kRequestBytes);
  }

  std::map<NodeId, std::size_t> CountClientsByRelay() const {
    std::map<NodeId, std::size_t> counts;
    for (const ClientState& client : clients_) ++counts[client.relay];
    counts.erase(NodeId{});
    return counts;
  }

  SimCluster cluster_{{.node_count = 24}};
  RelaySelector selector_{cluster_.node(0)->context(),
                          [](GroupId /*group*/) { return std::vector<const Peer*>(); }};
  std::vector<ClientState> clients_ = std::vector<ClientState>(1000);
  int requests_per_millisecond_ = kHotRequestsPerMillisecond;
  std::size_t next_client_ = 0;
  NodeId failed_relay_{};
};

TEST_F(RelaySelectorTest, SuddenLoadGetsRelaysBeforeTheWindowEnds) {
  RunTraffic(milliseconds(50));
  EXPECT_GE(CountClientsByRelay().size(), kMinRelayCount);
}

TEST_F(RelaySelectorTest, RelaysOutlastAFallInTrafficByTwoSeconds) {
  RunTraffic(seconds(1));
  RunTraffic(milliseconds(1500), /*latency=*/{});
  EXPECT_GE(CountClientsByRelay().size(), kMinRelayCount);
  RunTraffic(milliseconds(1500), /*latency=*/{});
  EXPECT_EQ(CountClientsByRelay().size(), 0);
}

TEST_F(RelaySelectorTest, RelaysStayWhileRequestsAreRefusedAtOnce) {
  RunTraffic(seconds(1));
  RunTraffic(seconds(5), /*latency=*/{}, StatusCode::kOverloaded);
  EXPECT_GE(CountClientsByRelay().size(), kMinRelayCount);
}

TEST_F(RelaySelectorTest, QuietGroupOfASaturatedNodeLosesItsRelays) {
  RunTraffic(seconds(1));
  for (ClientState& client : clients_) {
    SendRequest(client, kLatency, StatusCode::kOverloaded);
    cluster_.world().RunFor(milliseconds(4));
  }
  EXPECT_FALSE(selector_.HasRelays(kGroup));
}

TEST_F(RelaySelectorTest, RelayCountFollowsTheRate) {
  requests_per_millisecond_ = 1;
  RunTraffic(seconds(4));
  // A client that has no relay, or loses it, is assigned one.
  for (ClientState& client : clients_) client.relay = {};
  RunTraffic(seconds(1));
  EXPECT_LE(CountClientsByRelay().size(), 8);
  EXPECT_GE(CountClientsByRelay().size(), 7);  // The leader is among the candidates.
  requests_per_millisecond_ = kHotRequestsPerMillisecond;
  RunTraffic(seconds(1));
  const auto counts = CountClientsByRelay();
  EXPECT_EQ(counts.size(), cluster_.node_count() - 1);
  for (const auto& [relay, count] : counts) EXPECT_LT(count, 2 * clients_.size() / counts.size());
}

TEST_F(RelaySelectorTest, RelaysGetEqualShares) {
  RunTraffic(seconds(1));
  const auto counts = CountClientsByRelay();
  EXPECT_EQ(counts.size(), cluster_.node_count() - 1);
  for (const auto& [relay, count] : counts) EXPECT_LT(count, 2 * clients_.size() / counts.size());
}

TEST_F(RelaySelectorTest, SilentRelayGetsNoClientsWhileGossipReportsItUp) {
  RunTraffic(seconds(1));
  failed_relay_ = cluster_.node_id(1);
  cluster_.machine(1).CutPower();
  RunTraffic(seconds(1));
  EXPECT_FALSE(CountClientsByRelay().contains(failed_relay_));
}

TEST_F(RelaySelectorTest, ClientsLeaveAWorkingRelayOnlyForRunningNodes) {
  std::set<NodeId> stopped_nodes;
  for (std::size_t index = 2; index < cluster_.node_count(); index += 2) {
    stopped_nodes.insert(cluster_.node_id(index));
    cluster_.machine(index).CutPower();
  }
  for (ClientState& client : clients_) client.relay = cluster_.node_id(1);
  for (int step = 0; step < 200; ++step) {
    RunTraffic(milliseconds(10));
    for (const ClientState& client : clients_) ASSERT_FALSE(stopped_nodes.contains(client.relay));
  }
  EXPECT_GE(CountClientsByRelay().size(), kMinRelayCount / 2);
}

TEST_F(RelaySelectorTest, SaturatedRelayLosesAThirdOfItsClientsWithTheirNextRequest) {
  RunTraffic(seconds(1));
  const NodeId saturated_relay = cluster_.node_id(1);
  for (ClientState& client : clients_) {
    client.relay = saturated_relay;
    SendRequest(client, kLatency, StatusCode::kOk);
  }
  EXPECT_LT(CountClientsByRelay().at(saturated_relay), clients_.size() * 2 / 3);
}

TEST_F(RelaySelectorTest, DirectClientsGetOnlyRelaysThatHaveAnswered) {
  std::set<NodeId> stopped_nodes;
  for (std::size_t index = 2; index < cluster_.node_count(); index += 2) {
    stopped_nodes.insert(cluster_.node_id(index));
    cluster_.machine(index).CutPower();
  }
  RunTraffic(milliseconds(100));
  for (ClientState& client : clients_) client.relay = {};
  RunTraffic(milliseconds(100));
  for (const ClientState& client : clients_) ASSERT_FALSE(stopped_nodes.contains(client.relay));
  EXPECT_GE(CountClientsByRelay().size(), kMinRelayCount);
}

TEST_F(RelaySelectorTest, ClientsLeaveSurplusRelaysAlsoIfTheirDelegateIsDown) {
  for (std::size_t index = 2; index < cluster_.node_count(); index += 3) {
    cluster_.machine(index).CutPower();
  }
  RunTraffic(seconds(1));
  for (ClientState& client : clients_) client.relay = kSurplusRelay;
  for (int step = 0; step < 20; ++step) {
    RecordSingleRequests(/*first_relay=*/1, /*last_relay=*/100);
    RunTraffic(milliseconds(100));
  }
  EXPECT_FALSE(CountClientsByRelay().contains(kSurplusRelay));
}

TEST_F(RelaySelectorTest, BatchIntervalGrowsWithTheActiveRelays) {
  selector_.RecordBatch(cluster_.node_id(1), /*busy_percent=*/0, kRequestBytes);
  const Duration interval = selector_.GetBatchInterval(kGroup);
  selector_.RecordBatch(cluster_.node_id(2), /*busy_percent=*/0, kRequestBytes);
  EXPECT_GT(selector_.GetBatchInterval(kGroup), interval * 3 / 2);
}

TEST_F(RelaySelectorTest, BusyLeaderKeepsRelayedTlsClientsFromConnecting) {
  const auto keeps_relay = [this] {
    cluster_.world().RunFor(milliseconds(300));
    wire::WriteReply reply;
    reply.add_codes(ToInteger(StatusCode::kOk));
    selector_.RecordRequest(kGroup, clients_[0].id, {.relay = cluster_.node_id(1)},
                            cluster_.world().Now(), kLatency, reply);
    return reply.keeps_relay();
  };
  cluster_.world().network().SetConditions({.uses_tls = true});
  EXPECT_FALSE(keeps_relay());
  cluster_.machine(0).cpu().SetCosts({.per_frame = milliseconds(100)});
  cluster_.world().RunFor(seconds(2));
  EXPECT_TRUE(keeps_relay());
  cluster_.world().network().SetConditions({});
  EXPECT_FALSE(keeps_relay());
}

TEST_F(RelaySelectorTest, BusyTlsLeaderLetsBatchesFillAndStillAdmitsSomeConnections) {
  Duration busy_time{};  // Of every 10 ms.
  const auto count_released_clients = [&] {
    return absl::c_count_if(std::span(clients_).first(200), [&](const ClientState& client) {
      cluster_.machine(0).cpu().ChargeTime(busy_time);
      cluster_.world().RunFor(milliseconds(10));
      wire::WriteReply reply;
      reply.add_codes(ToInteger(StatusCode::kOk));
      selector_.RecordRequest(kGroup, client.id, {.relay = kSurplusRelay, .shares_batch = true},
                              cluster_.world().Now(), kLatency, reply);
      return !reply.keeps_relay();
    });
  };
  cluster_.world().network().SetConditions({.uses_tls = true});
  count_released_clients();  // A new group keeps its relays until it is measured.
  EXPECT_EQ(count_released_clients(), 200);
  EXPECT_EQ(selector_.GetBatchInterval(kGroup), Duration{});
  busy_time = std::chrono::microseconds(7500);  // Above 80%, it would defer every connection.
  count_released_clients();
  const std::ptrdiff_t released_count = count_released_clients();
  EXPECT_GT(released_count, 10);
  EXPECT_LT(released_count, 120);
  EXPECT_GT(selector_.GetBatchInterval(kGroup), milliseconds(60));
}

TEST_F(RelaySelectorTest, OnlySendersOfLargeBatchesShrinkTheBatchesOfOthers) {
  const auto record_batches = [this](std::uint64_t first, std::uint64_t last,
                                     std::size_t size_bytes) {
    for (std::uint64_t relay = first; relay <= last; ++relay)
      selector_.RecordBatch(NodeId{relay}, /*busy_percent=*/0, size_bytes);
  };
  record_batches(1, 32, selector_.GetMaxBatchBytes());
  const std::size_t max_bytes = selector_.GetMaxBatchBytes();
  record_batches(33, 400, 10 * kRequestBytes);
  EXPECT_EQ(selector_.GetMaxBatchBytes(), max_bytes);
  record_batches(33, 64, max_bytes);
  EXPECT_EQ(selector_.GetMaxBatchBytes(), max_bytes / 2);
}

TEST_F(RelaySelectorTest, GroupThatStartsWithRelayedRequestsGetsRelaysByItsRate) {
  requests_per_millisecond_ = 1;
  for (ClientState& client : clients_) client.relay = kSurplusRelay;
  for (int step = 0; step < 15; ++step) {
    RecordSingleRequests(/*first_relay=*/1, /*last_relay=*/40);
    RunTraffic(milliseconds(100));
  }
  auto counts = CountClientsByRelay();
  counts.erase(kSurplusRelay);
  EXPECT_LE(counts.size(), 8);
  EXPECT_GE(counts.size(), 7);  // The leader is among the candidates.
}

TEST_F(RelaySelectorTest, BusyDelegateTakesNoClientsFromLessBusyRelays) {
  RunTraffic(seconds(1));
  const NodeId busy_delegate = cluster_.node_id(1);
  RecordSingleRequests(/*first_relay=*/1, /*last_relay=*/100);
  selector_.RecordBatch(busy_delegate, /*busy_percent=*/90, kRequestBytes);
  const auto count_assignments = [&](std::uint32_t relay_busy_percent) {
    return absl::c_count_if(clients_, [&](const ClientState& client) {
      wire::WriteReply reply;
      reply.add_codes(ToInteger(StatusCode::kOk));
      selector_.RecordRequest(kGroup, client.id,
                              {.relay = kSurplusRelay, .relay_busy_percent = relay_busy_percent},
                              cluster_.world().Now(), kLatency, reply);
      return !reply.relays().empty() && NodeId{reply.relays(0).node()} == busy_delegate;
    });
  };
  EXPECT_EQ(count_assignments(/*relay_busy_percent=*/70), 0);
  EXPECT_GT(count_assignments(/*relay_busy_percent=*/95), 0);
}

}  // namespace
}  // namespace rpstore
