#pragma once

#include <map>
#include <vector>

#include "client/rpc/leader_clocks.h"
#include "protocol/transport.h"

namespace rpstore::client {

// The credits that leaders have granted this client for large write requests to their groups. See
// docs/internals/load-control.md.
class Throttle {
 public:
  struct Demand {
    std::size_t min_bytes = 0;  // A smaller credit is useless.
    std::size_t requested_bytes = 0;
    TimePoint call_time = TimePoint::max();  // Of the oldest waiting write.
  };

  // `clocks` receives the samples that come with the credits.
  Throttle(Runtime& runtime, Transport& transport, std::uint64_t client_id, LeaderClocks& clocks)
      : runtime_(runtime), transport_(transport), client_id_(client_id), clocks_(clocks) {}

  std::size_t GetCreditBytes(NodeId node, GroupId group) const;
  // Returns whether a credit's reply has stated that the cluster accepts block mutations.
  bool accepts_blocks() const { return accepts_blocks_; }
  void AddCredit(NodeId node, GroupId group, std::size_t size_bytes, Duration lifetime);
  void SpendCredit(NodeId node, GroupId group, std::size_t size_bytes);
  // All callers share one request per node and group, so the credit may be spent again when `done`
  // gets an ok status. `network_timeout` is in addition to the time for which the node may hold the
  // request.
  void RequestCredit(const Peer& node, GroupId group, const Demand& demand,
                     Duration network_timeout, Callback<const Status&> done);

 private:
  struct Credit {
    std::size_t size_bytes = 0;
    TimePoint expiry_time;
  };
  struct CreditRequest {
    Demand demand;
    std::vector<Callback<const Status&>> waiters;
  };

  void SendRequest(const Peer& node, GroupId group, Duration network_timeout);
  void CompleteRequest(const Peer& node, GroupId group, const Result<Incoming>& answer);

  Runtime& runtime_;
  Transport& transport_;
  const std::uint64_t client_id_;
  LeaderClocks& clocks_;
  std::map<std::pair<NodeId, GroupId>, Credit> credits_;
  std::map<std::pair<NodeId, GroupId>, CreditRequest> requests_;
  bool accepts_blocks_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
