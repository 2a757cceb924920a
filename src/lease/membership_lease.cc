#include "lease/membership_lease.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "lease/lease.pb.h"
#include "lease/lease_hosts.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFileFormatVersion = 1;
constexpr Duration kStepInterval = 1s;
constexpr Duration kStepIntervalWithoutLease = 200ms;
// An overloaded host's grant is useful for as long as it would extend the lease.
constexpr Duration kCallTimeout = kLeaseDuration - LeaseHolder::kRoundInterval;
// A start or the end of a pause leaves a node without a lease for less than this.
constexpr Duration kWarningDelay = 2s;

}  // namespace

MembershipLease::MembershipLease(Runtime& runtime, Transport& transport, Metrics& metrics,
                                 Membership& membership, const MembershipLeaseOptions& options)
    : runtime_(runtime),
      transport_(transport),
      membership_(membership),
      is_enabled_(options.is_enabled),
      expired_gauge_(metrics.GetGauge(
          "membership_lease_expired",
          "1 while the node refuses reads and writes because it reaches too few hosts.")),
      file_(runtime, metrics, options.directory + "/lease_hosts", kFileFormatVersion),
      holder_(LoadHosts(), IsEnforced()),
      grantor_(options.is_new_node ? TimePoint::min() : runtime.Now()),
      step_timer_(runtime.Schedule(Duration::zero(), [this] { RunStep(); })) {
  transport_.SetHandler(MessageType::kRenewLease,
                        [this](const Incoming& incoming) { HandleRenewal(incoming); });
  membership.AddListener(guard_.Wrap([this](MembershipChange change) {
    if (change == MembershipChange::kNodes) grantors_.clear();
    if (change != MembershipChange::kPageBounds && change != MembershipChange::kLeaseQuorums) {
      are_hosts_stable_ = false;
    }
  }));
  PublishQuorum();
}

MembershipLease::~MembershipLease() { transport_.SetHandler(MessageType::kRenewLease, nullptr); }

Status MembershipLease::MakeRefusal() const {
  runtime_.HitProbe("lease.request_refused");
  return MakeStatus(StatusCode::kUnavailable,
                    "{} has no membership lease: it reaches fewer than {} other hosts",
                    membership_.self().peer.address, holder_.GetRequiredGrantCount());
}

Status MembershipLease::CheckMoveTarget(NodeId node) const {
  if (!IsRequired()) return Status::Ok();
  if (!IsHeld()) return MakeRefusal();
  const auto entry = membership_.nodes().find(node);
  if (entry != membership_.nodes().end() && GetAdmittedHosts().contains(entry->second.host)) {
    return Status::Ok();
  }
  runtime_.HitProbe("lease.move_target_refused");
  return MakeStatus(StatusCode::kUnavailable,
                    "node {:016x} joined after the last renewal of the membership lease",
                    ToInteger(node));
}

bool MembershipLease::CountsNode(NodeId node) const {
  const auto entry = membership_.nodes().find(node);
  return entry != membership_.nodes().end() && (entry->second.host == membership_.self().host ||
                                                holder_.ListHosts().contains(entry->second.host));
}

const std::set<HostId>& MembershipLease::GetExcludedHosts() const {
  if (!excluded_hosts_) excluded_hosts_ = ListExcludedHosts(membership_, holder_.ListHosts());
  return *excluded_hosts_;
}

Duration MembershipLease::GetDeadLeaseTime() const {
  return grantor_.GetRemainingTime(runtime_.Now(), [this](NodeId node) {
    return membership_.GetNodeMode(node) >= NodeMode::kDead;
  });
}

// The view also has the hosts that joined since the last renewal, and those that were dropped.
std::set<HostId> MembershipLease::LoadHosts() {
  wire::LeaseHosts saved;
  if (const Status status = file_.Read(saved); !status.ok()) {
    spdlog::warn("the membership lease counts all known hosts: {}", status.message());
  }
  for (const std::uint64_t host : saved.hosts()) saved_hosts_.insert(HostId{host});
  return saved_hosts_.empty() ? ListKnownHosts(membership_) : saved_hosts_;
}

// The node once counted the hosts of any older file too, so a failure is not retried.
void MembershipLease::SaveHosts(const std::set<HostId>& hosts) {
  if (hosts == saved_hosts_ || !membership_.version_gate().IsEnabled(ClusterVersion::kRelease07))
    return;
  saved_hosts_ = hosts;
  wire::LeaseHosts message;
  for (const HostId host : hosts) message.add_hosts(ToInteger(host));
  file_.Write(message, [](const Status& status) {
    if (!status.ok()) spdlog::warn("cannot save the hosts of the lease: {}", status.message());
  });
}

// A node without a cluster id may have lost its view, and with it the removals.
void MembershipLease::HandleRenewal(const Incoming& incoming) {
  if (membership_.cluster_id() == ClusterId{} || !membership_.nodes().contains(incoming.sender) ||
      membership_.GetNodeMode(incoming.sender) >= NodeMode::kDead) {
    return transport_.ReplyError(incoming.reply_token,
                                 {StatusCode::kUnavailable, "the caller is unknown or dead"});
  }
  grantor_.RecordGrant(incoming.sender, runtime_.Now());
  transport_.Reply(incoming.reply_token, wire::LeaseGrant(), {});
}

const absl::flat_hash_set<HostId>& MembershipLease::GetAdmittedHosts() const {
  return holder_.IsRoundComplete() ? current_round_hosts_ : completed_round_hosts_;
}

bool MembershipLease::KnowsUnadmittedHost() const {
  return absl::c_any_of(membership_.nodes(), [this](const auto& entry) {
    return !GetAdmittedHosts().contains(entry.second.host);
  });
}

void MembershipLease::StartRound(BootTime now, const std::set<HostId>& hosts) {
  const bool was_complete = holder_.IsRoundComplete();
  if (was_complete) completed_round_hosts_.swap(current_round_hosts_);
  current_round_hosts_.clear();
  bool has_open_suspicion = false;  // Its refutation raises no MembershipChange.
  for (const auto& [id, node] : membership_.nodes()) {
    current_round_hosts_.insert(node.host);
    has_open_suspicion |= node.up && membership_.IsNodeSuspected(id);
  }
  std::set<HostId> next_hosts = SelectNextHosts(membership_, hosts);
  are_hosts_stable_ = was_complete && !has_open_suspicion && next_hosts == hosts &&
                      current_round_hosts_ == completed_round_hosts_;
  needs_early_round_ = false;
  if (!PrepareNextHosts(next_hosts)) next_hosts.insert(hosts.begin(), hosts.end());
  holder_.StartRound(now, std::move(next_hosts));
}

// A forced recovery would otherwise trust the earlier quorum, if its survivors have missed the
// gossip.
bool MembershipLease::PrepareNextHosts(const std::set<HostId>& next_hosts) {
  const std::set<HostId>& hosts = holder_.ListHosts();
  const std::uint32_t grant_count = ComputeLeaseQuorum(membership_, next_hosts).grant_count;
  if (!holder_.IsRequired() || grant_count >= ComputeLeaseQuorum(membership_, hosts).grant_count) {
    next_grant_count_.reset();
    return true;
  }
  if (std::exchange(next_grant_count_, grant_count) != grant_count)
    is_next_grant_count_saved_ = false;
  if (is_next_grant_count_saved_) return true;
  PublishQuorum();
  std::set<NodeId> recipients;
  for (const NodeInfo* node : ListGrantors(membership_)) {
    if (node->up && hosts.contains(node->host)) recipients.insert(node->peer.id);
  }
  const auto record_save = [this, grant_count](const std::set<HostId>& saving_hosts) {
    if (next_grant_count_ != grant_count || saving_hosts.size() < holder_.GetRequiredGrantCount())
      return;
    is_next_grant_count_saved_ = needs_early_round_ = true;
  };
  membership_.ReplicateNodeModes({}, recipients, guard_.Wrap(record_save));
  return false;
}

void MembershipLease::UpdateHosts(BootTime now) {
  const std::set<HostId> hosts = holder_.ListHosts();
  SaveHosts(hosts);
  holder_.SetSpareHosts(ListDrainedHosts(membership_));
  // An early round lets a new host receive replicas and ranges within a step.
  if (holder_.IsRoundDue(now) ||
      (holder_.IsRoundComplete() && (needs_early_round_ || KnowsUnadmittedHost()))) {
    StartRound(now, hosts);
  }
  const std::set<HostId> released = ListReleasedHosts(membership_, hosts);
  holder_.RemoveHosts([&](HostId host) { return released.contains(host); });
  are_hosts_stable_ &= released.empty() && holder_.DependsOnGrants() == holder_.IsRequired();
  excluded_hosts_.reset();
  PublishQuorum();
}

// A forced recovery learns from it whether this node stops by itself behind a partition.
void MembershipLease::PublishQuorum() {
  LeaseQuorum quorum;
  if (holder_.DependsOnGrants() && next_grant_count_ != 0) {
    quorum = ComputeLeaseQuorum(membership_, holder_.ListHosts());
    quorum.grant_count = std::min(quorum.grant_count, next_grant_count_.value_or(UINT32_MAX));
  }
  membership_.PublishLeaseQuorum(quorum);
}

void MembershipLease::RunStep() {
  const BootTime now = runtime_.GetBootTime();
  grantor_.DropExpiredGrants(runtime_.Now());
  if (IsEnforced()) holder_.StartEnforcing(now);
  if (!are_hosts_stable_) {
    UpdateHosts(now);
  } else if (holder_.IsRoundDue(now)) {
    holder_.StartRound(now, std::nullopt);
  }
  if (holder_.NeedsRequests(now)) SendRequests(now);
  ReportState();
  step_timer_ = runtime_.Schedule(IsHeld() ? kStepInterval : kStepIntervalWithoutLease,
                                  [this] { RunStep(); });
}

// A refused connection is no grant, since a firewall refuses too.
void MembershipLease::SendRequests(BootTime now) {
  if (grantors_.empty()) {
    grantor_peers_.clear();
    for (const NodeInfo* node : ListGrantors(membership_)) {
      grantors_.push_back(node->host);
      grantor_peers_[node->host] = node->peer;
    }
  }
  for (const HostId host : holder_.StartRequests(now, grantors_)) {
    transport_.Call(grantor_peers_.at(host), MessageType::kRenewLease, wire::LeaseGrant(), {},
                    kCallTimeout, guard_.Wrap([this, host, now](const Result<Incoming>& reply) {
                      reply ? holder_.RecordGrant(host, now) : holder_.RecordFailure(host, now);
                    }));
  }
}

void MembershipLease::ReportState() {
  const bool is_held = IsHeld();
  expired_gauge_.Set(is_held ? 0 : 1);
  if (is_held) {
    last_held_time_ = runtime_.Now();
    if (std::exchange(has_logged_expiry_, false)) spdlog::info("the membership lease is renewed");
  } else if (runtime_.Now() - last_held_time_ >= kWarningDelay &&
             !std::exchange(has_logged_expiry_, true)) {
    runtime_.HitProbe("lease.expired");
    spdlog::warn(
        "this node has no membership lease, and refuses reads and writes until {} of {} other "
        "hosts answer, or the lost ones are removed with --dead",
        holder_.GetRequiredGrantCount(), holder_.ListHosts().size());
  }
}

}  // namespace rpstore
