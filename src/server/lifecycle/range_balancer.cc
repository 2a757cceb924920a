#include "server/lifecycle/range_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "placement/move_planning.h"
#include "placement/slot_planning.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using placement::MoveReason;
using placement::ShedGoal;

constexpr Duration kBusyRoundInterval = 250ms;
constexpr double kBusyWritesPerSecond = 100;
// A goal that is not urgent must last this long, so that noise and bursts move nothing.
constexpr Duration kSettlingTime = 3s;
constexpr Duration kElectionSettlingTime = 2s;
constexpr std::size_t kMaxBackoffExponent = 4;
constexpr double kLoadRiseFactor = 1.1;
constexpr std::size_t kSampledTargetCount = 48;
// A group fills its subtree within this time or not at all, and starts no other division meanwhile.
constexpr Duration kDivisionLifetime = 20s;
constexpr double kMinDivisionWritesPerSecond = 3 * placement::kMinPartLoad;
constexpr std::size_t kOffersPerSlice = 3;

// Indexed by MoveReason.
constexpr std::array<std::string_view, 7> kReasonNames = {
    "relieve", "rotate", "rebalance", "evacuate", "scatter", "divide", "spread"};

// Gives each of `slices` its groups from the end of `subtree`. If the first group of a slice
// refuses, the next one takes its place.
std::vector<placement::PlannedMove> OfferSlices(const std::vector<placement::DivisionSlice>& slices,
                                                const GroupRoute& source,
                                                std::vector<GroupId>& subtree) {
  std::vector<placement::PlannedMove> plan;
  for (const placement::DivisionSlice& slice : slices) {
    const auto first = subtree.end() - static_cast<std::ptrdiff_t>(slice.group_count);
    for (const placement::RangeMove& move : slice.moves) {
      plan.push_back({move});
      std::deque<placement::RangeOffer>& offers = plan.back().offers;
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

bool HasMostWrites(const placement::LoadModel& model, double writes_per_second) {
  return writes_per_second >
         std::max(kMinDivisionWritesPerSecond, model.means().GetTotalWritesPerSecond() / 2);
}

std::vector<placement::RangeMove> ListCandidates(const placement::GroupProfile& profile,
                                                 const placement::ClusterMeans& means,
                                                 const ShedGoal& goal, Duration goal_age) {
  if (goal.reason == MoveReason::kSpread) return placement::PlanSpreads(profile, means);
  std::vector<placement::RangeMove> moves =
      goal.load == 0 ? placement::PlanDataMoves(profile.buckets, goal)
                     : placement::ListLoadParts(profile, means, goal, goal_age);
  if (goal.reason == MoveReason::kEvacuate) return moves;
  // A move would restart the wait for the gather.
  for (const placement::CoolTail& tail : placement::FindCoolTails(profile, means)) {
    std::erase_if(moves, [&tail](const auto& move) { return move.range.Overlaps(tail.range); });
  }
  return moves;
}

}  // namespace

RangeBalancer::RangeBalancer(LifecycleContext& context, RangeMover& mover)
    : context_(context), mover_(mover) {
  mover_.SetAcceptanceListener([this](const placement::RangeOffer& offer) {
    GroupState& state = GetState(offer.target);
    state.arrival_deadline = context_.runtime.Now() + kSettlingTime;
    if (!busy_timer_) ScheduleBusyRound();
    if (offer.reason != MoveReason::kDivide) return;
    state.division_time = context_.runtime.Now();
    state.subtree = offer.subtree;
  });
}

void RangeBalancer::RunRound() {
  busy_timer_.reset();
  std::erase_if(states_, [this](const auto& entry) { return !context_.FindLedGroup(entry.first); });
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->replica().IsLeader()) continue;
    const GroupId id = group->replica().group();
    GroupState& state = GetState(id);
    if (state.division_time && context_.runtime.Now() > *state.division_time + kDivisionLifetime) {
      state.division_time.reset();
      state.subtree.clear();
    }
    std::erase_if(state.cut_times, [now = context_.runtime.Now()](const auto& entry) {
      return now - entry.second > placement::kMoveHoldTime;
    });
    state.is_moving = mover_.IsMoving(id);
    BalanceGroup(*group, state);
    if (group->GetWritesPerSecond() >= kBusyWritesPerSecond || !state.subtree.empty() ||
        context_.runtime.Now() < state.arrival_deadline) {
      ScheduleBusyRound();
    }
  }
}

void RangeBalancer::ScheduleBusyRound() {
  busy_timer_ = context_.runtime.Schedule(kBusyRoundInterval, [this] { RunRound(); });
}

RangeBalancer::GroupState& RangeBalancer::GetState(GroupId group) {
  const TimePoint now = context_.runtime.Now();
  return states_.try_emplace(group, GroupState{now, now, now, now}).first->second;
}

void RangeBalancer::BalanceGroup(BucketGroup& group, GroupState& state) {
  const TimePoint now = context_.runtime.Now();
  placement::GroupLoad load = mover_.MeasureGroup(group);
  auto start_times = std::exchange(state.goal_start_times, {});
  load.rotation_age = now - start_times.try_emplace(MoveReason::kRotate, now).first->second;
  const placement::LoadModel model = mover_.BuildLoadModel();
  const std::vector<ShedGoal> goals = DecideGoals(model, load);
  for (const ShedGoal& goal : goals)
    state.goal_start_times.insert(*start_times.try_emplace(goal.reason, now).first);
  if (goals.empty()) state.last_balanced_time = now;
  // When an idle file gets load, a group may seem to have most of it until gossip catches up.
  const placement::ClusterMeans& means = model.means();
  if (2.0 * placement::kReplicasPerGroup * load.size_bytes >=
      means.node_data_bytes * means.node_count) {
    state.min_division_time = now;
  } else if (!HasMostWrites(model, load.rates.writes_per_second)) {
    state.min_division_time = now + GetSampleLifetime(means.node_count);
  }
  const bool may_divide = ShouldDivide(model, state, load.rates.writes_per_second);
  // A load that has risen since the last attempt is a new situation.
  const double leader_load = model.GetLoad(load.route.leader);
  if ((goals.empty() && !may_divide) ||
      leader_load > kLoadRiseFactor * state.attempted_load + placement::kMinPartLoad) {
    state.failed_round_count = 0;
    state.next_round_time = now;
  }
  const bool is_due = may_divide || (!goals.empty() && IsDue(goals[0], state));
  if (!is_due || now < state.next_round_time) return;

  state.attempted_load = leader_load;
  state.next_round_time =
      now + kBusyRoundInterval * (1 << std::min(state.failed_round_count, kMaxBackoffExponent));
  if (!goals.empty() && goals[0].reason == MoveReason::kEvacuate && group.GetBucketCount() == 0) {
    return group.Retire([](const Status& /*status*/) {});
  }
  for (placement::PlannedMove& planned : PlanMoves(group, model, load, state)) {
    auto finish = [this, id = load.route.group, reason = planned.offers.front().reason,
                   move = planned.move](const Status& status) {
      FinishMove(id, reason, move, status);
    };
    mover_.OfferRange({planned.move.range, planned.move.slots}, std::move(planned.offers),
                      std::move(finish));
  }
}

std::vector<ShedGoal> RangeBalancer::DecideGoals(const placement::LoadModel& model,
                                                 const placement::GroupLoad& load) {
  if (context_.GetTopology().surplus_groups.contains(load.route.group)) {
    return {{.reason = MoveReason::kEvacuate, .size_bytes = load.size_bytes, .continuous = true}};
  }
  const ClusterSettings& settings = context_.membership.settings();
  if (settings.placement != PlacementPolicy::kBalanced || load.size_bytes == 0) return {};
  return placement::DecideShedGoals(model, load, settings.bucket_capacity_bytes);
}

// While a division is under way, the samples say nothing about where the load is going. Just after
// an election, they show the outage and its backlog, and a hot tail may look small enough to move.
bool RangeBalancer::IsDue(const ShedGoal& goal, const GroupState& state) const {
  if (state.is_moving && goal.reason != MoveReason::kSpread) return false;
  if (context_.runtime.Now() < state.leadership_start_time + kElectionSettlingTime) return false;
  const TimePoint cutoff = context_.runtime.Now() - kSettlingTime;
  return !(state.division_time > cutoff) && (goal.urgent || state.last_balanced_time <= cutoff);
}

bool RangeBalancer::ShouldDivide(const placement::LoadModel& model, const GroupState& state,
                                 double writes_per_second) const {
  if (context_.membership.settings().placement != PlacementPolicy::kBalanced) return false;
  if (state.is_moving) return false;
  if (state.division_time)
    return !state.subtree.empty() && writes_per_second >= placement::kMinPartLoad;
  return HasMostWrites(model, writes_per_second) &&
         context_.runtime.Now() >= state.min_division_time;
}

RangeBalancer::MovePlan RangeBalancer::PlanMoves(BucketGroup& group,
                                                 const placement::LoadModel& model,
                                                 placement::GroupLoad load, GroupState& state) {
  const ClusterSettings& settings = context_.membership.settings();
  const placement::GroupProfile profile = mover_.BuildProfile(group);
  const std::vector<placement::HotSpot>& spots = profile.spots;
  if (ShouldDivide(model, state, placement::GetDivisibleWriteRate(spots))) {
    std::vector<GroupId> subtree = state.subtree;
    if (!state.division_time) {
      for (const GroupRoute* target : SampleTargets(load.route.group, model.means().group_count)) {
        subtree.push_back(target->group);
      }
    }
    if (!placement::HasEnoughSamplesToDivide(spots, subtree.size() + 1)) return {};
    MovePlan plan =
        OfferSlices(placement::PlanDivision(profile, subtree.size() + 1), load.route, subtree);
    if (!plan.empty()) {
      state.subtree = std::move(subtree);
      state.division_time = context_.runtime.Now();
      return plan;
    }
  }

  // The group's smoothed rate still includes the ranges that it has just handed off.
  load.rates = placement::SumRates(spots);
  const std::vector<ShedGoal> goals = DecideGoals(model, load);
  // A goal whose offers are always refused must not starve the others.
  const std::size_t first_goal_index = state.is_moving ? 0 : state.failed_round_count++;
  for (std::size_t index = 0; index < goals.size(); ++index) {
    const ShedGoal& goal = goals[(first_goal_index + index) % goals.size()];
    if (!IsDue(goal, state)) continue;
    const TimePoint now = context_.runtime.Now();
    const Duration goal_age =
        now - state.goal_start_times.try_emplace(goal.reason, now).first->second;
    std::vector<placement::RangeMove> candidates =
        ListCandidates(profile, model.means(), goal, goal_age);
    std::erase_if(candidates, [&](const placement::RangeMove& move) {
      return state.cut_times.contains(move.range.high) ||
             mover_.IsMoving(load.route.group, move.range);
    });
    MovePlan plan = placement::AssignTargets(model, load, goal, candidates,
                                             SampleTargets(load.route.group, kSampledTargetCount),
                                             settings.bucket_capacity_bytes);
    state.is_continuous = goal.continuous;
    if (!plan.empty()) return plan;
  }
  return {};
}

std::vector<const GroupRoute*> RangeBalancer::SampleTargets(GroupId source, std::size_t count) {
  return placement::SampleTargets(context_.membership.nodes(), context_.membership.groups(),
                                  context_.GetTopology(), source, count, context_.runtime.random());
}

void RangeBalancer::FinishMove(GroupId group, MoveReason reason, const placement::RangeMove& move,
                               const Status& status) {
  const std::string_view name = kReasonNames.at(ToInteger(reason));
  spdlog::debug("group {:016x}: {} of {} (load {:.0f}, {} bytes): {}", ToInteger(group), name,
                KeyRegion{move.range, move.slots}.ToString(), move.rates.GetLeaderLoad(),
                move.size_bytes, status.ToString());
  if (!status.ok()) return;
  context_.metrics
      .GetCounter(fmt::format("placement_{}_moves_total", name),
                  fmt::format("Ranges handed off for the reason \"{}\".", name))
      .Increment();
  if (const auto state = states_.find(group); state != states_.end()) {
    if (move.starts_with_tail_cut) state->second.cut_times[move.range.low] = context_.runtime.Now();
    state->second.failed_round_count = 0;
    state->second.next_round_time = context_.runtime.Now();
    if (!state->second.is_continuous) state->second.last_balanced_time = context_.runtime.Now();
  }
  context_.runtime.HitProbe(fmt::format("placement.{}", name));
}

}  // namespace rpstore
