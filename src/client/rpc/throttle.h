#pragma once

#include <map>
#include <vector>

#include "protocol/transport.h"

namespace rpstore::client {

// The credits that nodes have granted this client for large write requests. See
// docs/load-control.md.
class Throttle {
 public:
  struct Demand {
    std::size_t min_bytes = 0;  // A smaller credit is useless.
    std::size_t requested_bytes = 0;
    TimePoint call_time = TimePoint::max();  // Of the oldest waiting write.
  };

  Throttle(Runtime& runtime, Transport& transport, std::uint64_t client_id)
      : runtime_(runtime), transport_(transport), client_id_(client_id) {}

  std::size_t GetCreditBytes(NodeId node) const;
  void AddCredit(NodeId node, std::size_t size_bytes, Duration lifetime);
  void SpendCredit(NodeId node, std::size_t size_bytes);
  // All callers share one request per node, so the credit may be spent again when `done` gets an ok
  // status. `network_timeout` is in addition to the time for which the node may hold the request.
  void RequestCredit(const Peer& node, const Demand& demand, Duration network_timeout,
                     Callback<const Status&> done);

 private:
  struct Credit {
    std::size_t size_bytes = 0;
    TimePoint expiry_time;
  };
  struct CreditRequest {
    Demand demand;
    std::vector<Callback<const Status&>> waiters;
  };

  void SendRequest(const Peer& node, Duration network_timeout);
  void CompleteRequest(const Peer& node, const Result<Incoming>& answer);

  Runtime& runtime_;
  Transport& transport_;
  const std::uint64_t client_id_;
  std::map<NodeId, Credit> credits_;
  std::map<NodeId, CreditRequest> requests_;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
