#include "server/lifecycle/range_balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using placement::MoveReason;

constexpr Duration kBusyRoundInterval = 250ms;
constexpr double kBusyWritesPerSecond = 200;
// A goal that is not urgent must last this long, so that rates have settled after earlier moves.
constexpr Duration kSettlingTime = 4s;
constexpr std::size_t kMaxBackoffExponent = 5;
constexpr std::size_t kSampledGroupsPerMove = 8;
constexpr std::size_t kOffersPerMove = 4;

// Indexed by MoveReason.
constexpr std::array<std::string_view, 4> kReasonNames = {"spread", "rotate", "rebalance",
                                                          "evacuate"};

}  // namespace

void RangeBalancer::RunRound() {
  std::erase_if(states_, [this](const auto& entry) { return !context_.FindLedGroup(entry.first); });
  const TimePoint now = context_.runtime.Now();
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->replica().IsLeader()) continue;
    const GroupId id = group->replica().group();
    GroupState& state = states_.try_emplace(id, GroupState{now, now}).first->second;
    if (now >= state.next_round_time && !mover_.IsMoving(id)) BalanceGroup(*group, state);
    if (group->GetWritesPerSecond() >= kBusyWritesPerSecond) {
      busy_timer_ = context_.runtime.Schedule(kBusyRoundInterval, [this] { RunRound(); });
    }
  }
}

void RangeBalancer::BalanceGroup(BucketGroup& group, GroupState& state) {
  const TimePoint now = context_.runtime.Now();
  const placement::GroupLoad load = RangeMover::MeasureGroup(group);
  const std::vector<placement::ShedGoal> goals = DecideGoals(group.replica().group(), load);
  if (goals.empty()) {
    state = {now, now};
    return;
  }
  const bool only_urgent = now < state.last_balanced_time + kSettlingTime;
  if (only_urgent && !goals[0].urgent) return;
  const std::size_t failed_round_count = state.failed_round_count++;
  state.next_round_time =
      now + kBusyRoundInterval * (1 << std::min(failed_round_count, kMaxBackoffExponent));
  if (goals[0].reason == MoveReason::kEvacuate && group.GetBucketCount() == 0) {
    return group.Retire([](const Status& /*status*/) {});
  }
  // A goal whose offers are always refused must not starve the others.
  PlanMoves(group, load, only_urgent, /*first_goal_index=*/failed_round_count);
}

std::vector<placement::ShedGoal> RangeBalancer::DecideGoals(GroupId group,
                                                            const placement::GroupLoad& load) {
  if (context_.GetTopology().surplus_groups.contains(group)) {
    return {{.reason = MoveReason::kEvacuate, .size_bytes = load.size_bytes, .continuous = true}};
  }
  const ClusterSettings& settings = context_.membership.settings();
  if (settings.placement != PlacementPolicy::kBalanced || load.size_bytes == 0) return {};
  return placement::DecideShedGoals(context_.membership.nodes(), context_.GetMeans(), load,
                                    settings.bucket_capacity_bytes);
}

void RangeBalancer::PlanMoves(BucketGroup& group, placement::GroupLoad load, bool only_urgent,
                              std::size_t first_goal_index) {
  const std::vector<BucketStats> buckets = group.ListBucketStats(KeyRange::All());
  const std::vector<placement::HotSpot> spots =
      placement::FindHotSpots(buckets, group.SampleRecentKeys(), group.GetWritesPerSecond());
  // The group's smoothed rate still includes the ranges that it has just handed off.
  load.load = 0;
  for (const placement::HotSpot& spot : spots) load.load += spot.load;
  const GroupRoute route = group.replica().GetRoute();
  const std::vector<placement::ShedGoal> goals = DecideGoals(route.group, load);
  for (std::size_t index = 0; index < goals.size(); ++index) {
    const placement::ShedGoal& goal = goals[(first_goal_index + index) % goals.size()];
    if (only_urgent && !goal.urgent) continue;
    const std::vector<placement::RangeMove> moves =
        goal.load == 0
            ? placement::PlanDataMoves(buckets, goal)
            : placement::PlanLoadMoves(
                  buckets, spots, goal, context_.membership.settings().load_split,
                  [&group](const KeyRange& range) { return group.EstimateBytes(range); });
    if (!moves.empty()) return StartMoves(route, load, goal, moves);
  }
}

void RangeBalancer::StartMoves(const GroupRoute& source, placement::GroupLoad load,
                               const placement::ShedGoal& goal,
                               const std::vector<placement::RangeMove>& moves) {
  const std::vector<GroupId> targets =
      placement::RankTargets(context_.membership.nodes(), context_.membership.groups(),
                             context_.GetTopology(), context_.GetMeans(), source, goal.reason,
                             kSampledGroupsPerMove * moves.size(), context_.runtime.random());
  for (std::size_t index = 0; index < moves.size(); ++index) {
    // Each move starts at a different target, and moves share no target if there are enough.
    const std::size_t stride = targets.size() >= kOffersPerMove * moves.size() ? moves.size() : 1;
    std::deque<GroupId> candidates;
    for (std::size_t rank = 0; rank < std::min(kOffersPerMove, targets.size()); ++rank) {
      candidates.push_back(targets[(index + rank * stride) % targets.size()]);
    }
    const placement::RangeMove& move = moves[index];
    mover_.OfferRange(source.group, move.range, {goal.reason, load, move.load, move.size_bytes},
                      std::move(candidates),
                      [this, group = source.group, goal, move](const Status& status) {
                        FinishMove(group, goal, move, status);
                      });
    load.load -= move.load;
    load.size_bytes -= std::min(load.size_bytes, move.size_bytes);
  }
}

void RangeBalancer::FinishMove(GroupId group, const placement::ShedGoal& goal,
                               const placement::RangeMove& move, const Status& status) {
  const std::string_view name = kReasonNames.at(ToInteger(goal.reason));
  spdlog::debug("group {:016x}: {} of {} (load {:.0f}, {} bytes): {}", ToInteger(group), name,
                move.range.ToString(), move.load, move.size_bytes, status.ToString());
  if (!status.ok()) return;
  context_.metrics
      .GetCounter(fmt::format("placement_{}_moves_total", name),
                  fmt::format("Ranges handed off for the reason \"{}\".", name))
      .Increment();
  if (const auto state = states_.find(group); state != states_.end()) {
    state->second.failed_round_count = 0;
    state->second.next_round_time = context_.runtime.Now();
    if (!goal.continuous) state->second.last_balanced_time = context_.runtime.Now();
  }
  context_.runtime.HitProbe(fmt::format("placement.{}", name));
}

}  // namespace rpstore
