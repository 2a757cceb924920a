#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace rpstore {

struct TrafficRates {
  TrafficRates& operator+=(const TrafficRates& other);
  // The measure by which clients are ranked. A request counts like 4 KiB of transfer.
  double GetLoad() const { return 4096 * requests_per_second + bytes_per_second; }

  double requests_per_second = 0;
  double bytes_per_second = 0;  // Of requests and replies.
};

// The requests and bytes of the current and the previous period. It needs no timer.
class TrafficCounter {
 public:
  static constexpr std::chrono::seconds kPeriod{5};

  void AddRequest(TimePoint now, std::uint64_t size_bytes) {
    AdvanceTo(now.time_since_epoch() / kPeriod);
    ++counts_[0].request_count;
    counts_[0].size_bytes += size_bytes;
  }
  // Counts in the period of the last request.
  void AddReply(std::uint64_t size_bytes) { counts_[0].size_bytes += size_bytes; }
  void Merge(TrafficCounter other);
  // Returns the averages since the start of the previous period.
  TrafficRates GetRates(TimePoint now) const;

 private:
  struct Counts {
    std::uint64_t request_count = 0;
    std::uint64_t size_bytes = 0;
  };

  void AdvanceTo(std::int64_t period_index) {
    if (period_index == period_index_) return;
    counts_ = {Counts(), period_index == period_index_ + 1 ? counts_[0] : Counts()};
    period_index_ = period_index;
  }

  std::int64_t period_index_ = 0;
  std::array<Counts, 2> counts_;  // The current period's come first.
};

// A client is a certificate, if there is one, at a host.
struct BusyClient {
  Caller client;  // Its `address` has no port.
  TrafficRates rates;
};

// What one inbound connection of a client has transferred.
struct ConnectionTraffic {
  std::uint64_t client_key = 0;  // Zero until the first request.
  TrafficCounter counter;
};

Caller GetCaller(const Connection& connection);
// Returns a hash, which is not zero, of the caller's certificate and host.
std::uint64_t ComputeClientKey(const Caller& caller);
// Returns one line with the client and its rates. The name is escaped.
std::string DescribeBusyClient(const BusyClient& entry);

// Finds the busiest clients of one event loop. A request updates only the ConnectionTraffic of its
// connection, and the sums by client are computed on demand.
class ClientRanking {
 public:
  // Of the clients whose closed connections are remembered. Beyond it, a quiet one is forgotten.
  static constexpr std::size_t kMaxDisconnectedClients = 256;

  struct OpenConnection {
    const Connection* connection;
    const ConnectionTraffic* traffic;
  };

  void AddClosedConnection(const Connection& connection, const ConnectionTraffic& traffic,
                           TimePoint now);
  // Returns at most `max_count` clients that have recent requests, the busiest first.
  std::vector<BusyClient> ListBusiest(std::span<const OpenConnection> connections,
                                      std::size_t max_count, TimePoint now) const;

 private:
  struct DisconnectedClient {
    std::uint64_t client_key = 0;
    Caller caller;
    TrafficCounter counter;
  };

  std::vector<DisconnectedClient> disconnected_;
  std::size_t next_eviction_index_ = 0;
};

}  // namespace rpstore
