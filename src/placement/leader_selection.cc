#include "placement/leader_selection.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace rpstore::placement {
namespace {

using std::chrono::milliseconds;

// Each leadership counts as this much load, so that idle groups are balanced too.
constexpr double kLoadPerLeadership = kMinPartLoad;
// A target must stay below this fraction of the leader's load.
constexpr double kMaxSuccessorLoadFraction = 0.85;
// Every client of a group pays for its transfer with a forward, which a burst does not justify.
constexpr std::uint32_t kMinCongestionSeconds = 4;
// A follower on an equal machine is not this much less busy than its leader, even if the group is
// all their work.
constexpr double kMaxFasterUtilizationFraction = 0.6;
// A longer stall can cost a node its leaderships, and one stall predicts another.
constexpr milliseconds kToleratedStall{200};
constexpr milliseconds kMaxStallAllowance{400};
// A stall is common if one node in this many has had it, and at least two.
constexpr std::size_t kNodesPerCommonStall = 10;

// A congested leader cannot wait for a perfect successor: after an overload, all nodes have
// stalled.
bool IsReliableSuccessor(const NodeLoad& load, TransferReason reason) {
  if (reason != TransferReason::kLeaderCount) return load.congestion_seconds <= 1;
  return load.congestion_seconds == 0 && milliseconds(load.longest_stall_ms) <= kToleratedStall;
}

// A machine that an ordinary load saturates gives away no range, and its queue keeps growing.
bool IsTooSlow(const LoadModel& model, NodeId node) {
  return model.means().HasSpareCapacity() && model.IsSaturated(node) &&
         !model.NeedsLoadTransfer(node);
}

TransferReason SelectReason(const LoadModel& model, NodeId leader, bool is_slowed) {
  if (!MayLead(model.nodes(), leader)) return TransferReason::kIneligible;
  if (is_slowed) return TransferReason::kSlowdown;
  return IsTooSlow(model, leader) || model.GetCongestionSeconds(leader) > kMinCongestionSeconds
             ? TransferReason::kCongestion
             : TransferReason::kLeaderCount;
}

}  // namespace

bool IsLastinglySaturated(const LoadModel& model, NodeId node) {
  return model.means().HasSpareCapacity() && model.IsSaturated(node) &&
         model.GetCongestionSeconds(node) > kMinCongestionSeconds;
}

std::optional<LeaderTransfer> PlanTransfer(const LoadModel& model, const Topology& topology,
                                           const GroupLoad& group,
                                           const std::vector<NodeId>& successors, bool is_slowed) {
  const NodeMap& nodes = model.nodes();
  const NodeId leader = group.route.leader;
  const TransferReason reason = SelectReason(model, leader, is_slowed);
  // A hot group makes any leader hot, and a transfer stalls its many clients.
  const bool is_hot = model.means().IsHot(group.rates);
  if (is_hot && reason != TransferReason::kIneligible && !is_slowed &&
      !IsLastinglySaturated(model, leader))
    return std::nullopt;
  const double moved_load = group.rates.GetLeaderLoad() - group.rates.GetFollowerLoad();
  // A saturated leader completes ever fewer requests, which lowers its load and GetUtilization.
  const bool is_saturated = model.IsSaturated(leader);
  if (IsForCongestion(reason) && moved_load < kMinPartLoad && !is_saturated) return std::nullopt;
  const double utilization = model.GetSampledUtilization(leader);
  const auto get_load = [&](NodeId node) {
    return model.GetLoad(node) + kLoadPerLeadership * topology.GetLeaderCount(node);
  };
  const auto get_rank = [&](NodeId node) {
    return std::pair(!MayLead(nodes, node), get_load(node));
  };
  const auto is_acceptable = [&](NodeId node) {
    if (!IsEligible(nodes, leader)) return IsEligible(nodes, node);
    if (!MayLead(nodes, node)) return false;
    if (reason == TransferReason::kIneligible) return true;
    const bool leads_fewer = topology.GetLeaderCount(node) + 2 <= topology.GetLeaderCount(leader);
    if (reason == TransferReason::kLeaderCount && !leads_fewer) return false;
    if (!IsReliableSuccessor(nodes.at(node).load, reason)) return false;
    const bool is_faster = IsForCongestion(reason) && model.means().HasSpareCapacity() &&
                           model.GetUtilization(node) < kMaxFasterUtilizationFraction * utilization;
    if (nodes.at(node).load.has_shed_leadership &&
        !(is_faster && (leads_fewer || IsTooSlow(model, leader))))
      return false;
    // By counted load, a slow machine would keep a group that is most of its work.
    if (is_faster || (is_slowed && !model.IsBusy(node))) return true;
    if (is_hot && !is_slowed) return false;
    if (IsForCongestion(reason) && model.IsBusy(node) &&
        model.GetUtilization(node) > kMaxTargetUtilizationFraction * utilization) {
      return false;
    }
    return get_load(node) + kLoadPerLeadership + moved_load <
           kMaxSuccessorLoadFraction * get_load(leader);
  };
  std::optional<NodeId> target;
  for (const NodeId node : successors) {
    if (is_acceptable(node) && (!target || get_rank(node) < get_rank(*target))) target = node;
  }
  if (!target) return std::nullopt;
  const double target_load =
      reason == TransferReason::kSlowdown ? 0 : get_load(*target) + moved_load;
  return LeaderTransfer{group.route.group,
                        *target,
                        {{leader, -moved_load}, {*target, moved_load}},
                        std::max(get_load(leader) - moved_load, target_load),
                        reason};
}

Duration ComputeStallAllowance(const NodeMap& nodes) {
  std::vector<milliseconds> stalls;
  for (const auto& [id, node] : nodes) {
    if (IsEligible(node)) stalls.emplace_back(node.load.longest_stall_ms);
  }
  const std::size_t rank = std::max<std::size_t>(2, stalls.size() / kNodesPerCommonStall);
  if (stalls.size() < rank) return {};
  const auto common_stall = stalls.begin() + static_cast<std::ptrdiff_t>(rank - 1);
  std::ranges::nth_element(stalls, common_stall, std::greater());
  // A stall of twice the common length is rare.
  return std::clamp(2 * *common_stall - kToleratedStall, milliseconds(0), kMaxStallAllowance);
}

}  // namespace rpstore::placement
