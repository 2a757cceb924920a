#include "placement/decision.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "placement/move_planning.h"

namespace rpstore::placement {
namespace {

using namespace std::chrono_literals;

// A goal that is not urgent must last this long, so that noise and bursts move nothing.
constexpr Duration kSettlingTime = 3s;
// The members' samples show a move of data after about this time.
constexpr Duration kDataSampleDelay = 750ms;
// Just after an election, rates show the outage and its backlog.
constexpr Duration kElectionSettlingTime = 2s;
// A route that is popular again within this time finds its tail still spread.
constexpr Duration kCoolingTime = 2min;
// Just under the interval at which members exchange their loads.
constexpr Duration kTransferInterval = 900ms;
// Several nodes see the same underused peer, so one that is not busy takes one chance in this many.
constexpr std::uint64_t kTransferOdds = 3;
constexpr std::chrono::duration<double> kSustainedLoadTimeConstant = 5s;
constexpr Duration kMinBackoff = 250ms;
constexpr std::size_t kMaxBackoffExponent = 4;
constexpr double kLoadRiseFactor = 1.1;
constexpr std::chrono::duration<double> kBaselineTimeConstant = 20s;
// A smaller rise of the busy fraction per unit of load also occurs on equal machines.
constexpr double kMinSlowdownFactor = 1.3;
constexpr double kMinSlowdownFactorInBusyCluster = 2;
constexpr std::uint32_t kMinSlowdownSeconds = 2;
constexpr std::size_t kSampledTargetCount = 48;
// A group fills its subtree within this time or not at all, and starts no other division meanwhile.
constexpr Duration kDivisionLifetime = 20s;
constexpr double kMinDivisionWritesPerSecond = 3 * kMinPartLoad;
constexpr std::size_t kOffersPerSlice = 3;

// Gives each of `slices` its groups from the end of `subtree`. If the first group of a slice
// refuses, the next one takes its place.
std::vector<PlannedMove> OfferSlices(const std::vector<DivisionSlice>& slices,
                                     const GroupRoute& source, std::vector<GroupId>& subtree) {
  std::vector<PlannedMove> plan;
  for (const DivisionSlice& slice : slices) {
    const auto first = subtree.end() - static_cast<std::ptrdiff_t>(slice.group_count);
    for (const RangeMove& move : slice.moves) {
      plan.push_back({move});
      std::deque<RangeOffer>& offers = plan.back().offers;
      for (auto target = first; target != subtree.end() && offers.size() < kOffersPerSlice;
           ++target) {
        offers.push_back({MoveReason::kDivide, *target, source, move.rates, move.size_bytes});
        offers.back().subtree.assign(target + 1, subtree.end());
      }
    }
    subtree.erase(first, subtree.end());
  }
  return plan;
}

bool HasMostWrites(const ClusterMeans& means, double writes_per_second) {
  return writes_per_second >
         std::max(kMinDivisionWritesPerSecond, means.GetTotalWritesPerSecond() / 2);
}

// Decides for one group.
class GroupPlanner {
 public:
  GroupPlanner(NodeSnapshot& node, const GroupSnapshot& group, GroupHistory& history,
               std::mt19937_64& random, Actions& actions)
      : node_(node), group_(group), history_(history), random_(random), actions_(actions) {}

  // A follower only records its goals, so that a change of leader does not postpone a slot merge.
  void PlanActions() {
    ExpireHistory();
    load_.rotation_age = GetAge({.reason = MoveReason::kRotate});
    const std::vector<ShedGoal> goals = ListGoals();
    const bool has_new_goal = RecordGoals(goals);
    const double node_load = node_.model.GetLoad(node_.self);
    if (has_new_goal || node_load > kLoadRiseFactor * history_.attempted_load + kMinPartLoad) {
      history_.failed_attempt_count = 0;
      history_.next_attempt_time = now_;
    }
    if (!group_.is_leader || now_ < history_.next_attempt_time) return;
    if (!ShouldDivide(load_.rates.writes_per_second) &&
        std::ranges::none_of(goals, [this](const ShedGoal& goal) { return IsDue(goal); })) {
      return;
    }
    history_.attempted_load = node_load;
    const std::size_t max_exponent =
        std::ranges::any_of(goals, &ShedGoal::is_immediate) ? 0 : kMaxBackoffExponent;
    history_.next_attempt_time =
        now_ + kMinBackoff * (1 << std::min(history_.failed_attempt_count, max_exponent));
    GroupProfile profile = group_.build_profile();
    profile.bytes_per_write = load_.bytes_per_write;
    if (!ShouldDivide(GetDivisibleWriteRate(profile.spots)) || !Divide(profile)) {
      PursueFirstFeasibleGoal(profile);
    }
  }

 private:
  void ExpireHistory() {
    if (!group_.is_leader) history_ = {std::move(history_.goal_start_times)};
    std::erase_if(history_.cut_times,
                  [this](const auto& entry) { return now_ - entry.second > kMoveHoldTime; });
    if (history_.division_time < now_ - kDivisionLifetime) history_.division_time.reset();
    // When an idle file gets load, a group may seem to have most of it until gossip catches up.
    if (2.0 * kReplicasPerGroup * load_.size_bytes >= means_.node_data_bytes * means_.node_count) {
      history_.min_division_time = now_;
    } else if (!HasMostWrites(means_, load_.rates.writes_per_second)) {
      history_.min_division_time = now_ + GetSampleLifetime(means_.node_count);
    }
  }

  std::vector<ShedGoal> ListGoals() const {
    std::vector<ShedGoal> goals;
    if (group_.is_leader && node_.topology.surplus_groups.contains(load_.route.group)) {
      return {
          {.reason = MoveReason::kEvacuate, .size_bytes = load_.size_bytes, .continuous = true}};
    }
    if (group_.is_leader && is_policy_balanced_ && load_.size_bytes > 0) {
      goals = DecideShedGoals(node_.model, load_, node_.settings.bucket_capacity_bytes);
    }
    for (const CoolTail& tail : cool_tails_) {
      goals.push_back({.reason = MoveReason::kSlotMerge, .tail_end = tail.range.high});
    }
    return goals;
  }

  // Returns whether one of `goals` is new.
  bool RecordGoals(const std::vector<ShedGoal>& goals) {
    auto previous = std::exchange(history_.goal_start_times, {});
    const std::size_t previous_count = previous.size();
    for (const ShedGoal& goal : goals) {
      history_.goal_start_times.insert(
          *previous.try_emplace({goal.reason, goal.tail_end}, now_).first);
    }
    return previous.size() > previous_count;
  }

  Duration GetAge(const ShedGoal& goal) const {
    const auto found = history_.goal_start_times.find({goal.reason, goal.tail_end});
    return found == history_.goal_start_times.end() ? Duration::zero() : now_ - found->second;
  }

  // A group has one round of moves in progress at a time, but a spread waits for none. During a
  // division, the samples say nothing about where the load is going.
  bool IsDue(const ShedGoal& goal) const {
    if ((IsMoving() && goal.reason != MoveReason::kSpread) ||
        history_.leadership_start_time > now_ - kElectionSettlingTime ||
        (history_.division_time > now_ - kSettlingTime && !goal.is_immediate)) {
      return false;
    }
    if (goal.reason == MoveReason::kSlotMerge) return GetAge(goal) >= kCoolingTime;
    const Duration pause = now_ - history_.last_move_time;
    if (goal.urgent) return goal.reason != MoveReason::kRebalance || pause >= kDataSampleDelay;
    // All groups get their goals at once when a load starts, so their delays differ.
    const auto percent = static_cast<int>(50 + ToInteger(load_.route.group) % 100);
    const Duration delay = std::max(kSettlingTime, goal.tolerated_delay * percent / 100);
    return GetAge(goal) >= delay && (goal.continuous || pause >= delay);
  }

  bool IsMoving() const { return !group_.moving_ranges.empty(); }

  // Returns whether a group with this rate of divisible writes starts or continues a division.
  bool ShouldDivide(double writes_per_second) const {
    if (!is_policy_balanced_ || IsMoving()) return false;
    if (history_.division_time)
      return !history_.subtree.empty() && writes_per_second >= kMinPartLoad;
    return HasMostWrites(means_, writes_per_second) && now_ >= history_.min_division_time;
  }

  // Returns false if no slice can move.
  bool Divide(const GroupProfile& profile) {
    std::vector<GroupId> subtree;
    if (history_.division_time) {
      subtree = history_.subtree;
    } else {
      for (const GroupRoute* target : SampleGroups(MoveReason::kDivide, means_.group_count)) {
        subtree.push_back(target->group);
      }
    }
    if (!HasEnoughSamplesToDivide(profile.spots, subtree.size() + 1)) return true;
    if (!AddMoves(OfferSlices(PlanDivision(profile, subtree.size() + 1), load_.route, subtree))) {
      return false;
    }
    history_.subtree = std::move(subtree);
    history_.division_time = now_;
    return true;
  }

  void PursueFirstFeasibleGoal(const GroupProfile& profile) {
    // The group's smoothed rate still includes the ranges that it has just handed off.
    load_.rates = SumRates(profile.spots);
    const std::vector<ShedGoal> goals = ListGoals();
    // A goal whose offers are always refused must not starve the others.
    const std::size_t first_index = IsMoving() ? 0 : history_.failed_attempt_count++;
    for (std::size_t index = 0; index < goals.size(); ++index) {
      const ShedGoal& goal = goals[(first_index + index) % goals.size()];
      if (IsDue(goal) && PursueGoal(profile, goal)) return;
    }
  }

  // Returns whether it has added an action.
  bool PursueGoal(const GroupProfile& profile, const ShedGoal& goal) {
    const GroupId id = load_.route.group;
    if (goal.reason == MoveReason::kEvacuate && profile.buckets.empty()) {
      actions_.retirements.push_back(id);
      return true;
    }
    if (goal.reason == MoveReason::kSlotMerge) {
      for (const CoolTail& tail : cool_tails_) {
        if (tail.range.high != goal.tail_end) continue;
        actions_.slot_merges.push_back(
            {id, SelectSlotMergeRange(profile, tail.range), tail.target_key});
      }
      return true;
    }
    std::vector<RangeMove> candidates =
        goal.reason == MoveReason::kSpread ? PlanSpreads(profile, means_)
        : goal.load == 0                   ? PlanDataMoves(profile.buckets, goal)
                                           : ListLoadParts(profile, means_, goal, GetAge(goal));
    std::erase_if(candidates, [&](const RangeMove& move) { return IsHeld(move.range, goal); });
    return AddMoves(AssignTargets(node_.model, load_, goal, candidates,
                                  SampleGroups(goal.reason, kSampledTargetCount),
                                  node_.settings.bucket_capacity_bytes));
  }

  // Moving a cool tail would restart the wait for its slot merge.
  bool IsHeld(const KeyRange& range, const ShedGoal& goal) const {
    const auto overlaps = [&range](const KeyRange& other) { return range.Overlaps(other); };
    return history_.cut_times.contains(range.high) ||
           std::ranges::any_of(group_.moving_ranges, overlaps) ||
           (goal.reason != MoveReason::kEvacuate &&
            std::ranges::any_of(cool_tails_, overlaps, &CoolTail::range));
  }

  // Returns whether `plan` has any move.
  bool AddMoves(const std::vector<PlannedMove>& plan) {
    for (const PlannedMove& planned : plan) {
      const RangeOffer& offer = planned.offers.front();
      if (const auto target = node_.routes.find(offer.target); target != node_.routes.end()) {
        node_.model.AddLoad(ComputeLoadChanges(offer.source, target->second, offer.rates));
      }
      actions_.moves.push_back(planned);
    }
    return !plan.empty();
  }

  std::vector<const GroupRoute*> SampleGroups(MoveReason reason, std::size_t count) {
    return SampleTargets(node_.model.nodes(), node_.routes, node_.topology, load_.route, reason,
                         count, random_);
  }

  NodeSnapshot& node_;
  const GroupSnapshot& group_;
  GroupHistory& history_;
  std::mt19937_64& random_;
  Actions& actions_;
  const TimePoint now_ = node_.now;
  const ClusterMeans& means_ = node_.model.means();
  const bool is_policy_balanced_ = node_.settings.placement == PlacementPolicy::kBalanced;
  const std::vector<CoolTail> cool_tails_ = FindCoolTails(group_.spread_tails, means_);
  GroupLoad load_ = group_.load;
};

// Forgets the groups that the node has left, and notes new leaderships.
void RecordChanges(const NodeSnapshot& node, NodeHistory& history) {
  std::map<GroupId, GroupHistory> previous = std::exchange(history.groups, {});
  for (const GroupSnapshot& group : node.groups) {
    const GroupId id = group.load.route.group;
    GroupHistory& entry = history.groups[id] = std::move(previous[id]);
    if (group.is_leader && !entry.leadership_start_time) entry.leadership_start_time = node.now;
  }
}

void RecordSustainedLoad(const NodeSnapshot& node, NodeHistory& history) {
  const Duration elapsed = node.now - std::exchange(history.sustained_load_time, node.now);
  if (node.model.GetCongestionSeconds(node.self) > 0) return;
  const double load = node.model.GetCountedLoad(node.self);
  history.sustained_load =
      std::lerp(load, history.sustained_load, std::exp(-elapsed / kSustainedLoadTimeConstant));
  const double weight = std::exp(-elapsed / kBaselineTimeConstant);
  history.baseline_load = std::lerp(load, history.baseline_load, weight);
  history.baseline_utilization =
      std::lerp(node.model.GetSampledUtilization(node.self), history.baseline_utilization, weight);
}

// A node that a rising load has congested would congest its successor too. So would a closed loop,
// which keeps the load constant and the node always close to saturation.
bool HasLostCapacity(const NodeSnapshot& node, const NodeHistory& history) {
  const LoadModel& model = node.model;
  const double load = model.GetCountedLoad(node.self);
  if (load >= kLoadRiseFactor * history.sustained_load) return false;
  const auto is_slower_by = [&](double factor) {
    return model.GetSampledUtilization(node.self) * history.baseline_load >
           factor * history.baseline_utilization * load;
  };
  if (!model.means().HasSpareCapacity())
    return model.IsSaturated(node.self) && is_slower_by(kMinSlowdownFactorInBusyCluster);
  return (model.IsSaturated(node.self) ||
          model.GetCongestionSeconds(node.self) > kMinSlowdownSeconds) &&
         is_slower_by(kMinSlowdownFactor);
}

std::vector<LeaderTransfer> DecideTransfers(const NodeSnapshot& node, NodeHistory& history,
                                            std::mt19937_64& random) {
  if (node.now < history.next_transfer_time) return {};
  const bool may_lead = MayLead(node.model.nodes(), node.self);
  const bool is_slowed = HasLostCapacity(node, history);
  // A transfer aborts the group's moves, which on a slowed or saturated node may never complete.
  const bool awaits_moves = may_lead && !is_slowed && !IsLastinglySaturated(node.model, node.self);
  std::vector<LeaderTransfer> transfers;
  for (const GroupSnapshot& group : node.groups) {
    if (!group.is_leader || (awaits_moves && !group.moving_ranges.empty())) continue;
    const std::optional<LeaderTransfer> transfer =
        PlanTransfer(node.model, node.topology, group.load, group.successors, is_slowed);
    // It also stalls the many clients of a group's relays.
    if (!transfer || (group.has_relays && transfer->reason == TransferReason::kLeaderCount))
      continue;
    transfers.push_back(*transfer);
  }
  // A node that has just become congested checks in every round whether it is saturated.
  if (!transfers.empty() || node.model.GetCongestionSeconds(node.self) != 1)
    history.next_transfer_time = node.now + kTransferInterval;
  const bool was_imbalanced = std::exchange(history.is_imbalanced, !transfers.empty());
  if (!may_lead || transfers.empty()) return transfers;
  const bool is_busy = node.model.IsBusy(node.self) || node.model.IsSaturated(node.self);
  const bool is_due = is_slowed || (was_imbalanced && (is_busy || random() % kTransferOdds == 0));
  const std::size_t leader_count = std::ranges::count_if(node.groups, &GroupSnapshot::is_leader);
  // Gossip that is wrong about this node is probably wrong about its peers too.
  if (!is_due || leader_count != node.topology.GetLeaderCount(node.self)) return {};
  return {std::ranges::min(transfers, {}, &LeaderTransfer::resulting_load)};
}

}  // namespace

void GroupHistory::RecordMove(const RangeMove& move, TimePoint now) {
  if (move.starts_with_tail_cut) cut_times[move.range.low] = now;
  failed_attempt_count = 0;
  next_attempt_time = last_move_time = now;
}

void GroupHistory::RecordOffer(const RangeOffer& offer, TimePoint now) {
  if (offer.reason != MoveReason::kDivide) return;
  division_time = now;
  subtree = offer.subtree;
}

Actions DecideActions(NodeSnapshot snapshot, NodeHistory& history, std::mt19937_64& random) {
  RecordChanges(snapshot, history);
  RecordSustainedLoad(snapshot, history);
  Actions actions{.transfers = DecideTransfers(snapshot, history, random)};
  for (const LeaderTransfer& transfer : actions.transfers) {
    snapshot.model.AddLoad(transfer.changes);
    std::erase_if(snapshot.groups, [&transfer](const GroupSnapshot& group) {
      return group.load.route.group == transfer.group;
    });
  }
  for (const GroupSnapshot& group : snapshot.groups) {
    GroupPlanner(snapshot, group, history.groups.at(group.load.route.group), random, actions)
        .PlanActions();
  }
  return actions;
}

}  // namespace rpstore::placement
