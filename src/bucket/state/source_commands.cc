#include "bucket/state/source_commands.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "bucket/state/ownership_changes.h"
#include "bucket/state/stored_regions.h"
#include "bucket/state/untracked_changes.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

using Phase = OutgoingHandoff::Phase;

constexpr std::size_t kMaxOutgoingHandoffs = 1024;
// Attempts addressed to an unreachable group stay open, and must leave room for the others.
constexpr std::ptrdiff_t kMaxHandoffsPerTarget = 64;
constexpr std::size_t kMaxRecentHandoffs = 256;

OutgoingHandoff* FindInPhases(GroupState& state, AttemptNumber attempt, Phase first, Phase last) {
  const auto position = state.outgoing.find(attempt);
  if (position == state.outgoing.end()) return nullptr;
  const Phase phase = position->second.phase;
  return first <= phase && phase <= last ? &position->second : nullptr;
}

Status RefuseStep(ApplyContext& context, std::string_view step, AttemptNumber attempt) {
  context.runtime.HitProbe("handoff.step_out_of_phase");
  return MakeStatus(StatusCode::kInvalidArgument, "handoff {} is not in a phase that allows {}",
                    attempt, step);
}

}  // namespace

void SetHandoffPhase(GroupState& state, AttemptNumber attempt, Phase phase) {
  OutgoingHandoff& handoff = state.outgoing.at(attempt);
  handoff.phase = phase;
  for (OwnedBucket& bucket : state.buckets.GetOverlapping(handoff.region.range)) {
    // A later attempt may include the buckets of an aborted one that is not finished yet.
    if (handoff.IsDecided() && bucket.attempt != attempt) continue;
    bucket.attempt = handoff.IsDecided() ? 0 : attempt;
    bucket.frozen_slots = phase == Phase::kFrozen ? handoff.region.slots : SlotMask::None();
  }
}

Status ValidateBegin(const GroupState& state, const KeyRegion& region, GroupId target) {
  if (target == state.group || target == GroupId{}) {
    return {StatusCode::kInvalidArgument, "the target of a handoff must be another group"};
  }
  const KeyRange& range = region.range;
  const auto buckets = state.buckets.GetOverlapping(range);
  if (!state.buckets.IsOwned(range, region.slots) ||
      buckets.front().descriptor.range.low != range.low ||
      buckets.back().descriptor.range.high != range.high) {
    return MakeStatus(StatusCode::kMisdirected, "{} is not a sequence of this group's buckets",
                      range.ToString());
  }
  if (state.retention.IsExpirySuspended()) {
    return {StatusCode::kUnavailable, "the group may store records that the target would expire"};
  }
  for (const OwnedBucket& bucket : buckets) {
    if (bucket.attempt == 0) continue;
    return MakeStatus(StatusCode::kUnavailable, "{} is already in a handoff", range.ToString());
  }
  const auto count_for_target =
      std::count_if(state.outgoing.begin(), state.outgoing.end(),
                    [&](const auto& entry) { return entry.second.target.group == target; });
  if (state.outgoing.size() >= kMaxOutgoingHandoffs || count_for_target >= kMaxHandoffsPerTarget) {
    return MakeStatus(StatusCode::kOverloaded, "the limit is {} open handoffs, and {} per target",
                      kMaxOutgoingHandoffs, kMaxHandoffsPerTarget);
  }
  return Status::Ok();
}

Status ApplyBegin(ApplyContext& context, const wire::BeginHandoff& begin) {
  GroupState& state = context.state;
  if (begin.attempt() <= state.last_attempt) return RefuseStep(context, "Begin", begin.attempt());
  OutgoingHandoff handoff{ParseRegion(begin.range()), FromWire(begin.target())};
  RP_RETURN_IF_ERROR(ValidateBegin(state, handoff.region, handoff.target.group));
  state.last_attempt = begin.attempt();
  state.outgoing[begin.attempt()] = std::move(handoff);
  SetHandoffPhase(state, begin.attempt(), Phase::kStreaming);
  context.runtime.HitProbe("handoff.begin_applied");
  return Status::Ok();
}

Status ApplyFreeze(ApplyContext& context, AttemptNumber attempt) {
  GroupState& state = context.state;
  OutgoingHandoff* handoff = FindInPhases(state, attempt, Phase::kStreaming, Phase::kStreaming);
  if (handoff == nullptr) return RefuseStep(context, "Freeze", attempt);
  for (const OwnedBucket& bucket : state.buckets.GetOverlapping(handoff->region.range)) {
    handoff->buckets.push_back({bucket.descriptor.range, bucket.descriptor.epoch + 1,
                                handoff->target.group, handoff->region.slots});
  }
  SetHandoffPhase(state, attempt, Phase::kFrozen);
  context.runtime.HitProbe("handoff.freeze_applied");
  return Status::Ok();
}

Status ApplyCommit(ApplyContext& context, AttemptNumber attempt) {
  GroupState& state = context.state;
  OutgoingHandoff* handoff = FindInPhases(state, attempt, Phase::kFrozen, Phase::kFrozen);
  if (handoff == nullptr) return RefuseStep(context, "Commit", attempt);
  CollectClockGaps(state, *handoff);
  RemoveOwnedRegion(state, handoff->region);
  if (!state.buckets.GetOverlapping(handoff->region.range).empty()) {
    context.runtime.HitProbe("handoff.slots_spread");
  }
  SetHandoffPhase(state, attempt, Phase::kCommitted);
  handoff->retention = state.retention;
  handoff->commit_time = state.commit_time;
  ++state.counters.handoffs;
  if (state.recent_handoffs.size() == kMaxRecentHandoffs) state.recent_handoffs.pop_front();
  state.recent_handoffs.push_back(handoff->region);
  // Only a statistic, so replicas may disagree on it.
  state.counters.moved_bytes += state.store->EstimateBytes(handoff->region.range);
  context.SetEvent(BucketEvent::Kind::kHandedOff, handoff->buckets);
  context.runtime.HitProbe("handoff.commit_applied");
  return Status::Ok();
}

Status ApplyAbort(ApplyContext& context, AttemptNumber attempt) {
  if (FindInPhases(context.state, attempt, Phase::kStreaming, Phase::kFrozen) == nullptr) {
    return RefuseStep(context, "Abort", attempt);
  }
  SetHandoffPhase(context.state, attempt, Phase::kAborted);
  context.runtime.HitProbe("handoff.abort_applied");
  return Status::Ok();
}

Status ApplyReclaim(ApplyContext& context, AttemptNumber attempt) {
  GroupState& state = context.state;
  OutgoingHandoff* handoff = FindInPhases(state, attempt, Phase::kCommitted, Phase::kCommitted);
  if (handoff == nullptr) return RefuseStep(context, "Reclaim", attempt);
  SetHandoffPhase(state, attempt, Phase::kAborted);
  std::vector<BucketDescriptor> buckets = std::exchange(handoff->buckets, {});
  for (BucketDescriptor& bucket : buckets) bucket = {bucket.range, bucket.epoch + 1, state.group};
  AddReceivedBuckets(context, buckets);
  spdlog::warn("group {:016x} takes back {}, which group {:016x} has lost", ToInteger(state.group),
               handoff->region.ToString(), ToInteger(handoff->target.group));
  return Status::Ok();
}

Status ApplyFinish(ApplyContext& context, AttemptNumber attempt) {
  GroupState& state = context.state;
  if (FindInPhases(state, attempt, Phase::kCommitted, Phase::kAborted) == nullptr) {
    return RefuseStep(context, "Finish", attempt);
  }
  const OutgoingHandoff handoff = std::move(state.outgoing.extract(attempt).mapped());
  // Offers that overlap the copy were refused until now, so the region has not come back.
  if (handoff.phase == Phase::kCommitted) DeleteRegion(state, handoff.region, handoff.buckets);
  context.runtime.HitProbe("handoff.finish_applied");
  return Status::Ok();
}

}  // namespace rpstore::bucket
