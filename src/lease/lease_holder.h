#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace rpstore {

// Counts from the time at which the holder sent its request.
inline constexpr Duration kLeaseDuration = std::chrono::seconds(30);

// Decides whether a node holds its membership lease, and which hosts it asks for a renewal.
// Performs no I/O. Its times are those of the boot clock, so that a suspension of the machine uses
// up the lease. spec/membership_lease.pml is the model.
//
// The node *counts* a set of other hosts. A renewal needs grants from kMaxGrantCount of them, or
// from enough to form a majority with the node's own host. Unless the dead hosts are that many, one
// of the grants therefore comes from a host that reports it to a forced recovery.
class LeaseHolder {
 public:
  // A majority of 600 hosts would need 120,000 connections.
  static constexpr std::size_t kMaxGrantCount = 14;
  // Includes the node's own host. Fewer need no grant: two of three must serve without the third,
  // and are a majority anyway.
  static constexpr std::size_t kMinHostCount = 4;
  static constexpr Duration kRoundInterval = std::chrono::seconds(5);

  // An enforced lease starts expired. Otherwise it is held until StartEnforcing.
  LeaseHolder(const std::set<HostId>& hosts, bool is_enforced);

  // `host_count` includes the node's own host.
  static std::size_t CountRequiredGrants(std::size_t host_count) {
    return host_count < kMinHostCount ? 0 : std::min(kMaxGrantCount, host_count / 2);
  }

  // `spare_count` of the hosts can grant, but count as one, and only as the last of kMinHostCount.
  static std::size_t CountRequiredGrants(std::size_t host_count, std::size_t spare_count) {
    const std::size_t other_count = host_count - spare_count;
    return CountRequiredGrants(other_count +
                               (spare_count > 0 && other_count < kMinHostCount ? 1 : 0));
  }

  std::size_t GetRequiredGrantCount() const {
    return is_enforced_ ? CountRequiredGrants(hosts_.size() + 1, spare_count_) : 0;
  }
  bool IsRequired() const { return GetRequiredGrantCount() > 0; }
  bool IsHeld(BootTime now) const { return !IsRequired() || now < expiry_time_; }
  // Whether the lease is required, and all of its remaining time stems from grants.
  bool DependsOnGrants() const { return IsRequired() && !has_ungranted_time_; }
  const std::set<HostId>& ListHosts() const { return hosts_; }

  // Gives a node that counts enough hosts kLeaseDuration for its first renewal, since the whole
  // cluster starts at once, under load. Does nothing if the lease is enforced.
  void StartEnforcing(BootTime now);
  // Stops counting the selected hosts without a renewal. Only an operator's decision justifies it.
  void RemoveHosts(absl::FunctionRef<bool(HostId)> is_selected);
  // Marks hosts that an operator may switch off together, also ones that a later round adds.
  void SetSpareHosts(std::set<HostId> spare_hosts);

  bool IsRoundDue(BootTime now) const {
    return now >= round_start_time_ + kRoundInterval || (is_enforced_ && !IsRequired());
  }
  bool IsRoundComplete() const { return is_round_complete_; }
  // The node counts `next_hosts` once the hosts that it counts now have completed this round. So a
  // minority cannot become a majority by adding hosts, or by dropping those that it cannot reach.
  // Without `next_hosts`, it keeps counting the same ones.
  void StartRound(BootTime now, std::optional<std::set<HostId>> next_hosts);
  // Whether the round needs more grants than the recent requests can bring.
  bool NeedsRequests(BootTime now) const { return CountMissingRequests(now) > 0; }
  // Returns the hosts that the caller must ask now. It prefers those that answered their last
  // request, in the order of `candidates`, and then those that were asked longest ago.
  std::vector<HostId> StartRequests(BootTime now, std::span<const HostId> candidates);
  // `request_time` is the `now` of StartRequests.
  void RecordGrant(HostId host, BootTime request_time);
  void RecordFailure(HostId host, BootTime request_time);

 private:
  struct HostState {
    bool IsUnanswered() const { return request_time > granted_request_time; }

    BootTime request_time = BootTime::min();
    BootTime granted_request_time = BootTime::min();
    bool has_failed = false;  // The request of `request_time`.
  };

  // Whether the host has granted a request of this round, or will probably do so.
  bool IsGrantExpected(const HostState& state, BootTime now) const;
  std::size_t CountMissingRequests(BootTime now) const;
  void CompleteRound();
  void UpdateSpareCount();

  std::set<HostId> hosts_;
  std::map<HostId, HostState> states_;          // Of those `hosts_` that were ever asked.
  std::optional<std::set<HostId>> next_hosts_;  // Until the round is complete.
  std::set<HostId> spare_hosts_;
  std::size_t spare_count_ = 0;  // Among `hosts_`.
  bool is_round_complete_ = true;
  bool is_enforced_;
  BootTime expiry_time_ = BootTime::min();
  bool has_ungranted_time_ = false;
  BootTime round_start_time_ = BootTime::min();
  bool has_round_sent_requests_ = false;
};

}  // namespace rpstore
