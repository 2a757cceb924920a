// `rpstore node confirm-disks`. It repeats its survey until no group can make further progress,
// because a replica that installs a snapshot starts a new run, which needs a new authorization.

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "admin/commands.h"
#include "base/upgrade.h"
#include "cluster_report/cluster_collector.h"
#include "cluster_report/coverage_search.h"
#include "cluster_report/dead_leases.h"
#include "controller/controller.pb.h"
#include "raft/dated_generation.h"
#include "recovery/plan/disk_confirmation_plan.h"

namespace rpstore::admin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

// A little more than an election takes.
constexpr Duration kRoundInterval = 700ms;
constexpr Duration kCallTimeout = 5s;
// An election or a new group can make one search fail.
constexpr int kMaxSearchCount = 4;
// A round that starts later could delay the reply past the caller's timeout.
constexpr Duration kMinRemainingTime = kRoundInterval + kReportTimeout;

class DiskConfirmation : public std::enable_shared_from_this<DiskConfirmation> {
 public:
  explicit DiskConfirmation(InvocationPointer invocation) : invocation_(std::move(invocation)) {}

  void StartRound() {
    wire::NodeReportRequest request;
    request.set_computes_dead_nodes_digest(true);
    request.set_computes_bounds_digest(true);
    request.set_lists_handoffs(true);
    CollectClusterReport(invocation_->context,
                         [self = shared_from_this()](ClusterReportPointer cluster) {
                           self->HandleReport(*IncludeUnlistedGroups(std::move(cluster)));
                         },
                         {.request = request});
  }

 private:
  void HandleReport(const ClusterReport& cluster) {
    const std::map<GroupId, DiskDecision> decisions = PlanDiskConfirmation(cluster);
    RecordServingGroups(cluster, decisions);
    // This node may have been down during a `node remove --dead`, and must not authorize the dead.
    const Status agreement = CheckDeadNodesAgree(cluster, cluster.dead_nodes_digest);
    const bool has_time =
        invocation_->context.runtime.Now() + kMinRemainingTime < invocation_->deadline &&
        !invocation_->IsAbandoned();
    if (!agreement.ok() && !has_time && !invocation_->has_mutated) {
      return invocation_->reply(MakeError(agreement.AddContext("nothing was changed")));
    }
    // The reports are not simultaneous, so a handoff can show a gap once.
    const bool has_gap = cluster.completeness.keys == KeyCoverage::kOwnerlessKeys;
    const bool is_gap_new = !std::exchange(had_gap_, has_gap) && has_gap;
    const bool is_absence_new = RecordAbsentReplicas(cluster);
    has_seen_all_groups_ |= cluster.completeness.status.ok();
    if (!has_time || !(is_gap_new || is_absence_new || MayProgress(cluster, decisions))) {
      return Finish(cluster, DescribeResult(cluster, decisions), has_time);
    }
    if (agreement.ok()) SendAuthorizations(cluster, decisions);
    ScheduleRound();
  }

  void ScheduleRound() {
    invocation_->ScheduleStep(kRoundInterval, [self = shared_from_this()] { self->StartRound(); });
  }

  // An open handoff hides the gap that a group without a running replica leaves.
  void Finish(const ClusterReport& cluster, json result, bool has_time) {
    if (has_seen_all_groups_ || had_gap_ || !result["waiting_groups"].empty()) {
      return invocation_->reply(FormatJson(result));
    }
    CheckAvailableGroupsOwnAllKeys(
        invocation_, cluster,
        [self = shared_from_this(), result, has_time](bool owns_all_keys) mutable {
          if (!owns_all_keys && has_time && ++self->search_count_ < kMaxSearchCount) {
            return self->ScheduleRound();
          }
          result["has_ownerless_keys"] = !owns_all_keys;
          self->invocation_->reply(FormatJson(result));
        });
  }

  // Among hundreds of nodes, one stalls during most rounds, so a group has to be seen serving once.
  void RecordServingGroups(const ClusterReport& cluster,
                           const std::map<GroupId, DiskDecision>& decisions) {
    for (const auto& [id, group] : cluster.groups) {
      if (group.IsAvailable()) {
        if (DescribeServingObstacle(cluster, group).empty()) serving_groups_.insert(id);
      } else if (decisions.at(id).verdict == DiskVerdict::kNeedsAuthorization) {
        serving_groups_.erase(id);
      }
    }
  }

  // Returns whether a waiting group lacks the replica of an answering voter for the first time.
  // A group that was founded after the reports were taken does, and needs no confirmation.
  bool RecordAbsentReplicas(const ClusterReport& cluster) {
    bool is_new = false;
    for (const auto& [id, group] : cluster.groups) {
      const auto lacks_replica = [&cluster, &group = group](NodeId node) {
        return cluster.reports.contains(node) && group.FindReplica(node) == nullptr;
      };
      if (!serving_groups_.contains(id) && absl::c_any_of(group.possible_voters, lacks_replica)) {
        is_new |= groups_with_absent_replica_.insert(id).second;
      }
    }
    return is_new;
  }

  bool MayProgress(const ClusterReport& cluster,
                   const std::map<GroupId, DiskDecision>& decisions) const {
    const auto is_stalled = [&cluster](NodeId node) {
      return !cluster.reports.contains(node) && cluster.nodes.at(node).up;
    };
    return absl::c_any_of(cluster.groups, [&](const auto& entry) {
      const auto& [id, group] = entry;
      return !serving_groups_.contains(id) &&
             (group.IsAvailable() || decisions.at(id).verdict <= DiskVerdict::kElecting ||
              absl::c_any_of(group.possible_voters, is_stalled));
    });
  }

  // A group gets another generation only if its eligible runs have changed.
  void SendAuthorizations(const ClusterReport& cluster,
                          const std::map<GroupId, DiskDecision>& decisions) {
    std::map<NodeId, wire::AuthorizationRequest> requests;
    for (const auto& [id, decision] : decisions) {
      if (decision.verdict != DiskVerdict::kNeedsAuthorization) continue;
      if (!invocation_->BeginMutation().ok()) break;
      raft::Authorization& authorization = authorizations_[id];
      if (authorization.voters != decision.authorization.voters) {
        authorization = decision.authorization;
        authorization.unix_time_s =
            std::chrono::system_clock::to_time_t(invocation_->context.runtime.GetWallTime());
        authorization.highest_term =
            std::max(authorization.highest_term, raft::GetDayStartTerm(authorization.unix_time_s));
      }
      wire::AuthorizationRequest::Group message;
      message.set_group(ToInteger(id));
      message.set_highest_term(ToInteger(authorization.highest_term));
      message.set_unix_time_s(authorization.unix_time_s);
      for (const raft::ReplicaId& voter : authorization.voters) {
        wire::RaftReplicaId& encoded = *message.add_voters();
        encoded.set_node(ToInteger(voter.node));
        encoded.set_incarnation(ToInteger(voter.incarnation));
      }
      for (const raft::ReplicaId& voter : authorization.voters) {
        *requests[voter.node].add_groups() = message;
      }
    }
    for (const auto& [node, request] : requests) {
      const Peer& peer = cluster.nodes.at(node).peer;
      // The next survey shows the outcome.
      invocation_->context.transport.Call(peer, MessageType::kAuthorizeReplicas, request, {},
                                          kCallTimeout, [peer](const Result<Incoming>& reply) {
                                            if (reply) return;
                                            spdlog::info("{} took no authorization: {}",
                                                         DescribeNode(peer),
                                                         reply.error().message());
                                          });
    }
  }

  json DescribeResult(const ClusterReport& cluster,
                      const std::map<GroupId, DiskDecision>& decisions) const {
    json restored = json::array();
    json waiting = json::array();
    for (const auto& [id, group] : cluster.groups) {
      json row = {{"id", FormatHexId(id)}, {"replicas", group.ListAddresses()}};
      if (serving_groups_.contains(id)) {
        if (authorizations_.contains(id)) restored.push_back(std::move(row));
        continue;
      }
      row["state"] =
          group.IsAvailable() ? "starting" : GetDiskVerdictName(decisions.at(id).verdict);
      row["reason"] =
          group.IsAvailable() ? DescribeServingObstacle(cluster, group) : decisions.at(id).reason;
      waiting.push_back(std::move(row));
    }
    return {{"groups", cluster.groups.size()},
            {"restored_groups", std::move(restored)},
            {"waiting_groups", std::move(waiting)},
            {"has_ownerless_keys", had_gap_}};
  }

  const InvocationPointer invocation_;
  std::map<GroupId, raft::Authorization> authorizations_;  // The latest that were sent.
  std::set<GroupId> serving_groups_;
  std::set<GroupId> groups_with_absent_replica_;
  bool had_gap_ = false;
  bool has_seen_all_groups_ = false;
  int search_count_ = 0;
};

}  // namespace

// The verification records of a finalized cluster keep an older run of a voter from counting again.
void RunNodeConfirmDisks(const InvocationPointer& invocation) {
  const Status status =
      CheckUpgradeFinalized(invocation->context.membership.version_gate().version(),
                            ClusterVersion::kRelease07, "`node confirm-disks`");
  if (!status.ok()) return invocation->reply(MakeError(status));
  std::make_shared<DiskConfirmation>(invocation)->StartRound();
}

}  // namespace rpstore::admin
