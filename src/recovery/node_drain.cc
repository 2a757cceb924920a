#include "recovery/node_drain.h"

#include <absl/algorithm/container.h>

#include <optional>
#include <set>
#include <utility>

#include "recovery/plan/copy_check.h"
#include "recovery/plan/drain_plan.h"
#include "runtime/address.h"

namespace rpstore::admin {
namespace {

constexpr std::size_t kMinSavingHosts = 2;

Status MakeRemovedNodeError(NodeId node) {
  return MakeStatus(StatusCode::kInvalidArgument,
                    "node {} was removed: it can rejoin with an empty data directory",
                    FormatHexId(node));
}

// The state of one command between its report and its reply.
class ModeChange : public std::enable_shared_from_this<ModeChange> {
 public:
  ModeChange(InvocationPointer invocation, ClusterReportPointer cluster, NodeSet nodes)
      : invocation_(std::move(invocation)),
        cluster_(std::move(cluster)),
        nodes_(std::move(nodes)) {}

  void Drain(NodeMode final_mode) {
    const Result<DrainPlan> plan = PlanDrain(*cluster_, nodes_);
    if (!plan) return Fail(plan.error());
    switch (plan->action) {
      case DrainAction::kStart:
        return PublishMode(nodes_, NodeMode::kDraining, [this, plan] { ConfirmDrain(*plan); });
      case DrainAction::kWait:
        return ReplyWithProgress(*plan);
      case DrainAction::kFinish:
        return final_mode == NodeMode::kRemoved ? Remove() : Finish(final_mode);
    }
  }

  void Finish(NodeMode mode) {
    PublishMode(nodes_, mode, [this] { Reply(/*is_done=*/true, /*group_count=*/0); });
  }

 private:
  void Remove() {
    if (const Status status = CheckCopiesRemain(*cluster_, nodes_); !status.ok())
      return Fail(status);
    std::set<std::string> unchecked_hosts;
    for (const NodeId node : nodes_) {
      if (cluster_->reports.contains(node)) continue;
      unchecked_hosts.emplace(GetHostAddress(cluster_->nodes.at(node).peer.address));
    }
    PublishMode(nodes_, NodeMode::kRemoved, [this, unchecked_hosts] {
      nlohmann::json result = {{"done", true}, {"groups", 0}};
      if (!unchecked_hosts.empty()) result["unchecked_nodes"] = unchecked_hosts;
      invocation_->reply(FormatJson(result));
    });
  }

  void ConfirmDrain(const DrainPlan& plan) {
    const Status status = CheckStartedDrain(*cluster_, nodes_, membership_.nodes(), saving_hosts_);
    if (status.ok()) return ReplyWithProgress(plan);
    invocation_->context.runtime.HitProbe("admin.drain_reverted");
    NodeSet active_nodes = nodes_;
    std::erase_if(active_nodes, [this](NodeId node) {
      return cluster_->nodes.at(node).mode != NodeMode::kActive;
    });
    PublishMode(active_nodes, NodeMode::kActive, [this, status] { Fail(status); });
  }

  // Runs `done`, while this object exists, once `mode` is durable and no node that answered in
  // `cluster_` has a later change. Otherwise replies with an error.
  void PublishMode(const NodeSet& nodes, NodeMode mode, Task done) {
    if (!std::exchange(has_read_modes_, true)) {
      return membership_.ReplicateNodeModes(
          nodes, ListResponsiveNodes(),
          [self = shared_from_this(), nodes, mode,
           done = std::move(done)](const auto& /*saving_hosts*/) mutable {
            self->PublishMode(nodes, mode, std::move(done));
          });
    }
    if (const Status status = CheckNoLaterChange(nodes, mode); !status.ok()) return Fail(status);
    if (const Status status = invocation_->BeginMutation(); !status.ok()) return Fail(status);
    for (const NodeId node : nodes) {
      membership_.PublishRequestedMode(node, mode, invocation_->arrival_time);
    }
    published_mode_ = mode;
    membership_.ReplicateNodeModes(
        nodes, ListResponsiveNodes(),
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

  NodeSet ListResponsiveNodes() const {
    NodeSet nodes;
    for (const auto& [id, report] : cluster_->reports) nodes.insert(id);
    return nodes;
  }

  // The caller may have died before another command changed the mode. If not, it repeats this one.
  Status CheckNoLaterChange(const NodeSet& nodes, NodeMode mode) const {
    for (const NodeId node : nodes) {
      const NodeMode current = membership_.GetNodeMode(node);
      if (current == mode || current == published_mode_ || current >= NodeMode::kRemoved ||
          membership_.GetModeChangeTime(node) <= invocation_->arrival_time) {
        continue;
      }
      return MakeStatus(StatusCode::kUnavailable,
                        "another command has set the mode of node {} since this one arrived",
                        FormatHexId(node));
    }
    return Status::Ok();
  }

  Status CheckModeIsInEffect(const NodeSet& nodes, NodeMode mode,
                             std::set<HostId> saving_hosts) const {
    for (const NodeId node : nodes) {
      if (mode != NodeMode::kActive || membership_.GetNodeMode(node) == mode) continue;
      return MakeRemovedNodeError(node);
    }
    // The operator discards the disk of a removed node.
    if (mode == NodeMode::kRemoved) {
      for (const NodeId node : nodes_) saving_hosts.erase(cluster_->nodes.at(node).host);
    }
    if (saving_hosts.size() >= kMinSavingHosts) return Status::Ok();
    return MakeStatus(StatusCode::kUnavailable,
                      "only {} of the {} required nodes have saved the new mode, which may still "
                      "take effect",
                      saving_hosts.size(), kMinSavingHosts);
  }

  void ReplyWithProgress(const DrainPlan& plan) const {
    if (plan.group_count == 0 && !plan.completeness.ok()) return Fail(plan.completeness);
    Reply(/*is_done=*/false, plan.group_count);
  }
  void Reply(bool is_done, std::size_t group_count) const {
    invocation_->reply(FormatJson({{"done", is_done}, {"groups", group_count}}));
  }
  void Fail(const Status& status) const { invocation_->reply(MakeError(status)); }

  const InvocationPointer invocation_;
  Membership& membership_ = invocation_->context.membership;
  const ClusterReportPointer cluster_;
  const NodeSet nodes_;
  bool has_read_modes_ =
      false;  // Those of the other nodes, which may have changed since the report.
  std::optional<NodeMode> published_mode_;  // The last one.
  std::set<HostId> saving_hosts_;           // Of that mode.
};

}  // namespace

void DrainNodes(const InvocationPointer& invocation, const ClusterReportPointer& cluster,
                const NodeSet& nodes, NodeMode final_mode) {
  std::make_shared<ModeChange>(invocation, cluster, nodes)->Drain(final_mode);
}

void CancelDrain(const InvocationPointer& invocation, const ClusterReportPointer& cluster,
                 const NodeSet& nodes) {
  for (const NodeId node : nodes) {
    if (cluster->nodes.at(node).mode < NodeMode::kRemoved) continue;
    return invocation->reply(MakeError(MakeRemovedNodeError(node)));
  }
  std::make_shared<ModeChange>(invocation, cluster, nodes)->Finish(NodeMode::kActive);
}

}  // namespace rpstore::admin
