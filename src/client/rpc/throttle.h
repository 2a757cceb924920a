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
  // Small calls have credits of their own, which the same client's bulk writes cannot spend.
  struct Account {
    auto operator<=>(const Account&) const = default;  // NOLINT(modernize-use-nullptr)

    NodeId node{};
    GroupId group{};
    bool is_for_small_calls = false;
  };
  struct Demand {
    std::size_t min_bytes = 0;  // A smaller credit is useless.
    std::size_t requested_bytes = 0;
    TimePoint call_time = TimePoint::max();  // Of the oldest waiting write.
  };

  // `clocks` receives the samples that come with the credits.
  Throttle(Runtime& runtime, Transport& transport, std::uint64_t client_id, LeaderClocks& clocks)
      : runtime_(runtime), transport_(transport), client_id_(client_id), clocks_(clocks) {}

  std::size_t GetCreditBytes(const Account& account) const;
  // Returns whether a credit's reply has stated that the cluster accepts block mutations.
  bool accepts_blocks() const { return accepts_blocks_; }
  void AddCredit(const Account& account, std::size_t size_bytes, Duration lifetime);
  void SpendCredit(const Account& account, std::size_t size_bytes);
  // All callers share one request per account, so the credit may be spent again when `done`
  // gets an ok status. `network_timeout` is in addition to the time for which the node may hold the
  // request.
  void RequestCredit(const Peer& node, const Account& account, const Demand& demand,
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

  void SendRequest(const Peer& node, const Account& account, Duration network_timeout);
  void CompleteRequest(const Peer& node, const Account& account, const Result<Incoming>& answer);

  Runtime& runtime_;
  Transport& transport_;
  const std::uint64_t client_id_;
  LeaderClocks& clocks_;
  std::map<Account, Credit> credits_;
  std::map<Account, CreditRequest> requests_;
  bool accepts_blocks_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
