#include "server/lifecycle/tail_gatherer.h"

#include "placement/slot_planning.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundInterval = 2s;
// A route that is popular again within this time finds its tail still spread.
constexpr Duration kCoolingTime = 2min;

}  // namespace

void TailGatherer::RunRound() {
  const TimePoint now = context_.runtime.Now();
  if (now < next_round_time_) return;
  next_round_time_ = now + kRoundInterval;
  CoolingTimes previous_times = std::exchange(cool_since_, {});
  for (BucketGroup* group : context_.buckets.groups()) {
    GatherCoolTails(*group, previous_times);
  }
}

void TailGatherer::GatherCoolTails(BucketGroup& group, CoolingTimes& previous_times) {
  const TimePoint now = context_.runtime.Now();
  const GroupId id = group.replica().group();
  if (std::ranges::none_of(group.ListBuckets(KeyRange::All(), SIZE_MAX, /*reverse=*/false),
                           placement::IsSpreadTail)) {
    return;
  }
  const placement::GroupProfile profile = mover_.BuildProfile(group);
  // Followers keep the time too, so that a change of leader does not restart it.
  const bool may_move = group.replica().IsLeader() && !mover_.IsMoving(id);
  for (const placement::CoolTail& tail : placement::FindCoolTails(profile, context_.GetMeans())) {
    const auto entry = previous_times.try_emplace({id, tail.range.high}, now).first;
    cool_since_.insert(*entry);
    if (now - entry->second < kCoolingTime || !may_move) continue;
    context_.runtime.HitProbe("placement.gather");
    mover_.MoveToOwner(id, placement::SelectGatheredRange(profile, tail.range), tail.target_key);
  }
}

}  // namespace rpstore
