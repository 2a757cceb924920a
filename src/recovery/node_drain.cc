#include "recovery/node_drain.h"

#include <absl/algorithm/container.h>

#include <set>
#include <utility>

#include "placement/topology.h"

namespace rpstore::admin {
namespace {

constexpr std::size_t kMinSavingHosts = 2;

Status MakeRemovedNodeError(NodeId node) {
  return MakeStatus(StatusCode::kInvalidArgument,
                    "node {} was removed: it can rejoin with an empty data directory",
                    FormatHexId(node));
}

// The state of one command between its survey and its reply.
class ModeChange : public std::enable_shared_from_this<ModeChange> {
 public:
  ModeChange(InvocationPointer invocation, const ClusterReport& survey, NodeSet nodes)
      : invocation_(std::move(invocation)), nodes_(std::move(nodes)) {
    for (const auto& [id, report] : survey.reports) up_nodes_.insert(id);
    for (const NodeId node : nodes_) {
      named_hosts_.insert(survey.nodes.at(node).host);
      if (survey.nodes.at(node).mode == NodeMode::kActive) active_nodes_.insert(node);
      const auto report = survey.reports.find(node);
      may_accept_replicas_ |= report != survey.reports.end() && report->second.active();
    }
    may_accept_replicas_ |= !active_nodes_.empty();
  }

  void Drain(const NodeGroups& needed, NodeMode final_mode) {
    const std::size_t group_count = needed.groups.size();
    if (const Status spare = CheckRemainingHosts(); !spare.ok()) {
      if (!needed.completeness.ok()) return Fail(needed.completeness);
      if (group_count > 0) return Fail(spare);
    }
    const auto reply = [self = shared_from_this(), group_count,
                        completeness = needed.completeness] {
      if (group_count == 0 && !completeness.ok()) return self->Fail(completeness);
      self->Reply(/*is_done=*/false, group_count);
    };
    // A report proves that a node stays empty only if the node already refused new replicas.
    if (may_accept_replicas_) return StartDrain(/*needs_spare_hosts=*/group_count > 0, reply);
    if (group_count > 0 || !needed.completeness.ok()) return reply();
    Finish(final_mode);
  }

  void Finish(NodeMode mode) {
    PublishMode(nodes_, mode, [this] { Reply(/*is_done=*/true, /*group_count=*/0); });
  }

 private:
  // Of two concurrent drains, at least one knows of the other once a common host has saved both.
  void StartDrain(bool needs_spare_hosts, Task done) {
    PublishMode(nodes_, NodeMode::kDraining,
                [this, needs_spare_hosts, done = std::move(done)]() mutable {
                  Status spare = CheckRemainingHosts();
                  if (spare.ok()) spare = CheckConcurrentDrainsAreKnown();
                  if (!needs_spare_hosts || spare.ok()) return done();
                  invocation_->context.runtime.HitProbe("admin.drain_reverted");
                  PublishMode(active_nodes_, NodeMode::kActive, [this, spare] { Fail(spare); });
                });
  }

  Status CheckRemainingHosts() const {
    std::set<HostId> hosts;
    for (const auto& [id, node] : membership_.nodes()) {
      if (!nodes_.contains(id) && node.mode == NodeMode::kActive && up_nodes_.contains(id) &&
          node.load.disk_pressure < DiskPressure::kFull) {
        hosts.insert(node.host);
      }
    }
    if (hosts.size() >= placement::kReplicasPerGroup) return Status::Ok();
    return MakeStatus(
        StatusCode::kInvalidArgument,
        "only {} other nodes are up, active and not full, but three replicas need 3: add a node "
        "first{}",
        hosts.size(),
        active_nodes_.size() == nodes_.size() ? "" : ". An earlier drain stays in effect");
  }

  // Three remaining hosts must have saved the mode. If a named host has not, a drain beyond a
  // partition may count on it, so only the side with most hosts may proceed.
  Status CheckConcurrentDrainsAreKnown() const {
    std::set<HostId> remaining_hosts;
    std::set<HostId> silent_hosts;
    bool is_named_host_silent = false;
    for (const auto& [id, node] : membership_.nodes()) {
      if (node.load.disk_pressure >= DiskPressure::kFull) continue;
      const bool has_saved = saving_hosts_.contains(node.host);
      const bool remains = node.mode == NodeMode::kActive;
      if (has_saved && remains) remaining_hosts.insert(node.host);
      if (has_saved || IsNodeSuperseded(membership_.nodes(), node)) continue;
      if (remains || nodes_.contains(id)) silent_hosts.insert(node.host);
      is_named_host_silent |= nodes_.contains(id);
    }
    if (remaining_hosts.size() >= placement::kReplicasPerGroup &&
        (!is_named_host_silent || saving_hosts_.size() > silent_hosts.size())) {
      return Status::Ok();
    }
    return MakeStatus(StatusCode::kUnavailable,
                      "{} nodes have not saved the new mode, and may know of another drain",
                      silent_hosts.size());
  }

  // Runs `done`, while this object exists, once `mode` is durable and no node that answered the
  // survey has a later change. Otherwise replies with an error.
  void PublishMode(const NodeSet& nodes, NodeMode mode, Task done) {
    if (const Status status = invocation_->BeginMutation(); !status.ok()) return Fail(status);
    for (const NodeId node : nodes) membership_.PublishNodeMode(node, mode);
    membership_.ReplicateNodeModes(
        nodes, up_nodes_,
        [this, self = shared_from_this(), nodes, mode,
         done = std::move(done)](const std::set<HostId>& saving_hosts) mutable {
          const auto is_superseded = [&](NodeId node) {
            const NodeMode current = membership_.GetNodeMode(node);
            return current != mode && current < NodeMode::kRemoved;
          };
          if (absl::c_any_of(nodes, is_superseded)) {
            // The other change may be one that the caller issued after it had given up.
            if (invocation_->IsAbandoned()) {
              return Fail({StatusCode::kOutcomeUnknown, "another command has changed the mode"});
            }
            // The next version is above that of the change which this node had missed.
            return PublishMode(nodes, mode, std::move(done));
          }
          saving_hosts_ = saving_hosts;
          const Status status = CheckModeIsInEffect(nodes, mode, saving_hosts);
          status.ok() ? done() : Fail(status);
        });
  }

  Status CheckModeIsInEffect(const NodeSet& nodes, NodeMode mode,
                             std::set<HostId> saving_hosts) const {
    for (const NodeId node : nodes) {
      if (mode != NodeMode::kActive || membership_.GetNodeMode(node) == mode) continue;
      return MakeRemovedNodeError(node);
    }
    // The operator discards the disk of a removed node.
    if (mode == NodeMode::kRemoved) {
      std::erase_if(saving_hosts, [this](HostId host) { return named_hosts_.contains(host); });
    }
    if (saving_hosts.size() >= kMinSavingHosts) return Status::Ok();
    return MakeStatus(StatusCode::kUnavailable,
                      "only {} of the {} required nodes have saved the new mode, which may still "
                      "take effect",
                      saving_hosts.size(), kMinSavingHosts);
  }

  void Reply(bool is_done, std::size_t group_count) const {
    invocation_->reply(FormatJson({{"done", is_done}, {"groups", group_count}}));
  }
  void Fail(const Status& status) const { invocation_->reply(MakeError(status)); }

  const InvocationPointer invocation_;
  Membership& membership_ = invocation_->context.membership;
  const NodeSet nodes_;
  NodeSet active_nodes_;  // Those of `nodes_` that were active at the survey.
  NodeSet up_nodes_;      // All that answered the survey.
  std::set<HostId> named_hosts_;
  std::set<HostId> saving_hosts_;  // Of the last mode that was published.
  bool may_accept_replicas_ = false;
};

}  // namespace

void DrainNodes(const InvocationPointer& invocation, const ClusterReport& survey,
                const Status& completeness, const NodeSet& nodes, NodeMode final_mode) {
  std::make_shared<ModeChange>(invocation, survey, nodes)
      ->Drain(FindGroupsThatNeedNodes(survey, completeness, nodes), final_mode);
}

void CancelDrain(const InvocationPointer& invocation, const ClusterReport& survey,
                 const NodeSet& nodes) {
  for (const NodeId node : nodes) {
    if (survey.nodes.at(node).mode < NodeMode::kRemoved) continue;
    return invocation->reply(MakeError(MakeRemovedNodeError(node)));
  }
  std::make_shared<ModeChange>(invocation, survey, nodes)->Finish(NodeMode::kActive);
}

}  // namespace rpstore::admin
