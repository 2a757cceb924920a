#include "protocol/client_traffic.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart = TimePoint(1000s);

class MockConnection final : public Connection {
 public:
  MockConnection(std::string name, int port) : name_(std::move(name)), port_(port) {
    traffic.client_key = ComputeClientKey(GetCaller(*this));
  }

  void Start(Callback<Slice> /*on_frame*/, Callback<Status> /*on_close*/) override {}
  void Send(std::string_view /*head*/, std::span<const Slice> /*tail*/) override {}
  std::size_t GetQueuedBytes() const override { return 0; }
  bool IsSendingBacklog() const override { return false; }
  bool IsReceivingFrame() const override { return false; }
  TimePoint GetLastTransferTime() const override { return {}; }
  bool IsUnacknowledged() const override { return false; }
  Role GetPeerRole() const override { return Role::kReader; }
  std::optional<std::string> GetPeerName() const override { return name_; }
  std::string GetPeerCertificateId() const override { return name_; }
  std::string GetPeerAddress() const override { return fmt::format("[::1]:{}", port_); }

  ConnectionTraffic traffic;

 private:
  std::string name_;
  int port_;
};

TEST(ClientTrafficTest, RatesCoverTheCurrentAndThePreviousPeriod) {
  TrafficCounter counter;
  for (int second = 0; second < 12; ++second) {
    counter.AddRequest(kStart + second * 1s, 100);
    counter.AddReply(900);
  }
  EXPECT_DOUBLE_EQ(counter.GetRates(kStart + 12s).requests_per_second, 1);
  EXPECT_DOUBLE_EQ(counter.GetRates(kStart + 12s).bytes_per_second, 1000);
  EXPECT_DOUBLE_EQ(counter.GetRates(kStart + 15s).requests_per_second, 0.4);
  EXPECT_EQ(counter.GetRates(kStart + 20s).GetLoad(), 0);
}

TEST(ClientTrafficTest, RanksByRequestsAndBytesAmongThousandsOfConnections) {
  std::deque<MockConnection> connections;
  for (int index = 0; index < 5000; ++index) {
    connections.emplace_back(index < 10 ? "line\nbreak" : std::to_string(index), index);
    connections.back().traffic.counter.AddRequest(kStart, 0);
  }
  connections[77].traffic.counter.AddReply(5'000'000);
  std::vector<ClientRanking::OpenConnection> open_connections;
  open_connections.reserve(connections.size());
  for (const MockConnection& connection : connections)
    open_connections.push_back({&connection, &connection.traffic});
  const ClientRanking ranking;
  const std::vector<BusyClient> busiest = ranking.ListBusiest(open_connections, 2, kStart);
  ASSERT_EQ(busiest.size(), 2);
  EXPECT_EQ(DescribeBusyClient(busiest[0]), R"("77" at [::1] (0 requests/s, 1000 kB/s))");
  EXPECT_EQ(DescribeBusyClient(busiest[1]), R"("line\nbreak" at [::1] (2 requests/s, 0 kB/s))");
  EXPECT_TRUE(ranking.ListBusiest(open_connections, 2, kStart + 10s).empty());
}

TEST(ClientTrafficTest, BoundedTableKeepsClientThatReconnectsForEachRequest) {
  ClientRanking ranking;
  for (int index = 0; index < 5000; ++index) {
    MockConnection connection(index % 50 == 49 ? "busy" : std::to_string(index), index);
    connection.traffic.counter.AddRequest(kStart, 100);
    ranking.AddClosedConnection(connection, connection.traffic, kStart);
  }
  const std::vector<BusyClient> busiest = ranking.ListBusiest({}, SIZE_MAX, kStart);
  ASSERT_EQ(busiest.size(), ClientRanking::kMaxDisconnectedClients);
  EXPECT_EQ(busiest[0].client.certificate_name, "busy");
  EXPECT_DOUBLE_EQ(busiest[0].rates.requests_per_second, 20);
}

}  // namespace
}  // namespace rpstore
