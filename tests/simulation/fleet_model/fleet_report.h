#pragma once

#include <map>
#include <vector>

#include "protocol/message_type.h"
#include "simulation/fleet_model/request_statistics.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore::fleet_model {

// Prints a row for each simulated second, and a summary of the seconds since ResetSummary.
class FleetReport {
 public:
  FleetReport(SimCluster& cluster, std::vector<SimClient*> clients);

  static void PrintHeader();
  // `second` holds the requests that ended since the previous call.
  void PrintSecond(int second_index, const RequestStatistics& second);
  void ResetSummary();
  // Makes PrintMessages possible, at the cost of decoding every frame twice.
  void StartCountingMessages();

  void PrintRequests() const;
  // Lists the `count` busiest servers and the median one.
  void PrintServers(std::size_t count) const;
  void PrintProbes() const;
  void PrintMessages() const;
  bool HasFailedRequests() const { return !summary_.errors.empty(); }

 private:
  struct ServerCounters {
    std::size_t index = 0;
    Duration busy_time{};
    SimulatedNetworkInterface::Counters traffic;
  };
  struct Counters {
    TimePoint time;
    std::vector<ServerCounters> servers;
    ClientStats clients;  // Only the messages, retries, hedges and forwards.
    std::uint64_t leader_change_count = 0;
    std::uint64_t transfer_count = 0;  // The leader changes that the balancer requested.
    std::uint64_t handoff_count = 0;
    std::uint64_t relayed_request_count = 0;
    std::uint64_t relayed_batch_count = 0;
  };
  struct MessageCounters {
    std::uint64_t frame_count = 0;
    std::uint64_t size_bytes = 0;

    void AddFrame(std::size_t frame_bytes) {
      ++frame_count;
      size_bytes += frame_bytes;
    }
  };
  // The type, and whether both ends are servers.
  using MessageKind = std::pair<MessageType, bool>;
  using MessageTable = std::map<MessageKind, MessageCounters>;

  Counters ReadCounters() const;
  // Returns the increase of the counters since `earlier`, with the busiest server first.
  Counters ComputeIncrease(const Counters& earlier) const;
  void PrintServerMessages(std::size_t index);

  SimCluster& cluster_;
  const std::vector<SimClient*> clients_;
  Counters latest_;
  Counters summary_start_;
  SimulatedWorld::ProbeCounts summary_start_probes_;
  RequestStatistics summary_;
  MessageTable messages_;
  std::map<std::size_t, MessageTable> server_messages_;  // Of the current second, by server index.
};

}  // namespace rpstore::fleet_model
