#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lease/lease_grantor.h"
#include "lease/lease_holder.h"
#include "membership/membership.h"
#include "membership/state_file.h"

namespace rpstore {

struct MembershipLeaseOptions {
  std::string directory;
  // If false, the node serves without a lease, so a forced recovery cannot wait for it to stop. It
  // still grants leases.
  bool is_enabled = true;
  bool is_new_node = false;  // No earlier process has run with this node id.
};

// Keeps a node that was declared dead behind a partition from answering clients: renews this node's
// lease, and grants those of others. See docs/internals/membership.md. Confined to one event loop.
class MembershipLease {
 public:
  // Reads the saved hosts, blocking.
  MembershipLease(Runtime& runtime, Transport& transport, Metrics& metrics, Membership& membership,
                  const MembershipLeaseOptions& options);
  ~MembershipLease();

  bool is_enabled() const { return is_enabled_; }
  bool IsRequired() const { return holder_.IsRequired(); }
  // Whether the node may answer a read or acknowledge a write now.
  bool IsHeld() const { return holder_.IsHeld(runtime_.GetBootTime()); }
  // Returns the kUnavailable with which the node refuses a request while IsHeld() is false.
  Status MakeRefusal() const;
  // Returns ok if this node may move a replica or a range to `node`: it has a lease, and knew the
  // host of `node` before it asked for a renewal that succeeded. A host that joins dead nodes
  // behind their partition can get a lease from them and from other such hosts, and would keep
  // serving.
  Status CheckMoveTarget(NodeId node) const;
  // Whether the host of `node` is this one or a counted one, and so has not joined dead nodes.
  bool CountsNode(NodeId node) const;
  // See LeaseHolder::ListHosts.
  std::set<HostId> ListCountedHosts() const { return holder_.ListHosts(); }
  // Returns the known hosts that were lost or drained, and that the lease has stopped counting. No
  // other majority of hosts may need them either.
  const std::set<HostId>& GetExcludedHosts() const;
  // Returns the time until no node that this one knows to be dead can rely on a grant of this one.
  Duration GetDeadLeaseTime() const;

 private:
  bool IsEnforced() const {
    return is_enabled_ && membership_.version_gate().IsEnabled(ClusterVersion::kRelease07);
  }
  std::set<HostId> LoadHosts();
  void SaveHosts(const std::set<HostId>& hosts);
  void HandleRenewal(const Incoming& incoming);
  const absl::flat_hash_set<HostId>& GetAdmittedHosts() const;
  bool KnowsUnadmittedHost() const;
  void StartRound(BootTime now, const std::set<HostId>& hosts);
  void UpdateHosts(BootTime now);
  void PublishQuorum();
  // Returns whether the node may count `next_hosts` after the next renewal. If they need fewer
  // grants, it first has as many hosts save that as a renewal needs.
  bool PrepareNextHosts(const std::set<HostId>& next_hosts);
  void RunStep();
  void SendRequests(BootTime now);
  void ReportState();

  Runtime& runtime_;
  Transport& transport_;
  Membership& membership_;
  const bool is_enabled_;
  prometheus::Gauge& expired_gauge_;
  StateFile file_;
  std::set<HostId> saved_hosts_;
  LeaseHolder holder_;
  LeaseGrantor grantor_;
  // The hosts that were known at the start of the current round, and of the last earlier one that
  // was completed.
  absl::flat_hash_set<HostId> current_round_hosts_;
  absl::flat_hash_set<HostId> completed_round_hosts_;
  // The last two rounds had the same hosts, and the view has not changed since. A step then takes
  // no time that grows with the cluster.
  bool are_hosts_stable_ = false;
  // The lower number of grants that the next hosts need, and whether enough hosts have saved it.
  std::optional<std::uint32_t> next_grant_count_;
  bool is_next_grant_count_saved_ = false;
  bool needs_early_round_ = false;
  // The result of ListExcludedHosts, until the next step that follows a change.
  mutable std::optional<std::set<HostId>> excluded_hosts_;
  // The result of ListGrantors, or empty if the view has changed since.
  std::vector<HostId> grantors_;
  absl::flat_hash_map<HostId, Peer> grantor_peers_;
  TimePoint last_held_time_ = runtime_.Now();
  bool has_logged_expiry_ = false;
  std::unique_ptr<Timer> step_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
