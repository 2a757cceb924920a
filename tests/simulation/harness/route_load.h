#pragma once

#include <cstdint>
#include <memory>
#include <random>
#include <vector>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {

// An open-loop stream of inserts at the tails of routes with Zipf popularity, from its own client.
class RouteLoad {
 public:
  RouteLoad(SimCluster& cluster, int inserts_per_second, int route_count,
            ClientOptions options = {});

  // Starts no more inserts, and runs the world until the pending ones have ended.
  void Stop();

  // A suspended load skips its inserts.
  void SetSuspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // The routes are R<index>, and the most popular one has index 0 until this is called.
  void SetFirstRouteIndex(int index) { first_route_index_ = index; }

  SimClient& client() const { return client_; }
  std::uint64_t acknowledged_count() const { return acknowledged_count_; }
  std::uint64_t failed_count() const { return failed_count_; }
  const Status& last_error() const { return last_error_; }
  // The latest start time of a failed insert, by the client's clock.
  TimePoint last_failed_start_time() const { return last_failed_start_time_; }
  Duration max_latency() const { return max_latency_; }
  void ResetMaxLatency() { max_latency_ = {}; }

 private:
  void StartInsert();

  SimClient& client_;
  std::discrete_distribution<int> route_distribution_;
  int first_route_index_ = 0;
  std::uint64_t started_count_ = 0;
  std::uint64_t acknowledged_count_ = 0;
  std::uint64_t failed_count_ = 0;
  Status last_error_;
  TimePoint last_failed_start_time_;
  Duration max_latency_{};
  bool is_suspended_ = false;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
