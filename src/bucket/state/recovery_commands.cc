#include "bucket/state/recovery_commands.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "bucket/state/ownership_changes.h"
#include "bucket/state/source_commands.h"
#include "bucket/state/stored_regions.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

using Phase = OutgoingHandoff::Phase;

// Keeps a reply with the longest keys below the frame limit.
constexpr int kMaxBucketClaims = 512;

void AbortAndWithhold(GroupState& state, AttemptNumber attempt) {
  OutgoingHandoff& handoff = state.outgoing.at(attempt);
  if (handoff.phase == Phase::kCommitted) {
    // With the epochs from before the handoff, so that a copy at the target supersedes this one.
    for (const BucketDescriptor& bucket : handoff.buckets) {
      state.withheld.AddBucket({bucket.range, bucket.epoch - 1, state.group, bucket.slots});
    }
  }
  handoff.buckets.clear();
  SetHandoffPhase(state, attempt, Phase::kAborted);
}

// Adds the claims of owned and withheld buckets on `region`. Returns false if the reply is full;
// the keys that it does not describe are then reported as undecided.
bool AddBucketClaims(const GroupState& state, const KeyRegion& region, wire::ClaimsReply& reply) {
  for (const KeyRegion& owned : state.buckets.ListOwnedRegions(region.range, region.slots)) {
    if (reply.owned_size() < kMaxBucketClaims) ToWire(owned, *reply.add_owned());
  }
  for (const BucketDescriptor& bucket : state.withheld.buckets()) {
    if (!bucket.range.Overlaps(region.range) || !bucket.slots.Overlaps(region.slots)) continue;
    if (reply.withheld_size() < kMaxBucketClaims) ToWire(bucket, *reply.add_withheld());
  }
  if (std::max(reply.owned_size(), reply.withheld_size()) < kMaxBucketClaims) return true;
  ToWire(KeyRange{region.range.low, GetEndKey()}, *reply.add_undecided());
  return false;
}

}  // namespace

void ApplyForcedRecovery(ApplyContext& context) {
  GroupState& state = context.state;
  if (state.retired) return;
  for (const auto& [attempt, handoff] : state.outgoing) AbortAndWithhold(state, attempt);
  for (const OwnedBucket& bucket : state.buckets.GetAll()) {
    state.withheld.AddBucket(bucket.descriptor);
  }
  state.buckets.RemoveBuckets(KeyRange::All());
  while (!state.incoming.empty()) {
    const IncomingHandoff handoff =
        std::move(state.incoming.extract(state.incoming.begin()).mapped());
    if (!handoff.IsPrepared()) DeleteRegion(state, handoff.region, {});
    // With epochs below the source's, which may have aborted the attempt and accepted more writes.
    for (const BucketDescriptor& bucket : handoff.buckets) {
      state.withheld.AddBucket({bucket.range, bucket.epoch - 2, state.group, bucket.slots});
    }
  }
  state.recovering = true;
  state.has_owned_keys = true;  // The lost entries may have created the first bucket.
  ++state.recovery_count;
  state.last_attempt += kRecoveryCounterStep;
  state.recent_handoffs.clear();
  spdlog::warn("group {:016x} may have lost committed entries, and withholds its {} buckets",
               ToInteger(state.group), state.withheld.buckets().size());
  context.runtime.HitProbe("recovery.buckets_withheld");
}

Status ApplyWithhold(ApplyContext& context, AttemptNumber attempt) {
  GroupState& state = context.state;
  const auto position = state.outgoing.find(attempt);
  if (position == state.outgoing.end() || position->second.phase != Phase::kCommitted) {
    return MakeStatus(StatusCode::kInvalidArgument, "handoff {} is not committed", attempt);
  }
  AbortAndWithhold(state, attempt);
  spdlog::warn("group {:016x} withholds its copy of {}, which group {:016x} has lost",
               ToInteger(state.group), position->second.region.ToString(),
               ToInteger(position->second.target.group));
  context.runtime.HitProbe("recovery.copy_withheld");
  return Status::Ok();
}

Status ApplyResolution(ApplyContext& context, const wire::OwnershipResolution& resolution) {
  GroupState& state = context.state;
  if (std::exchange(state.recovering, false)) {
    for (const wire::HandoffId& last : resolution.last_attempts()) {
      state.sources[GroupId{last.source()}].lost_below = last.attempt() + 1;
    }
  }
  for (const wire::Range& range : resolution.released()) {
    for (const BucketDescriptor& part : state.withheld.ExtractRegion(ParseRegion(range))) {
      DeleteRegion(state, part.GetRegion(), {});
    }
    spdlog::warn("group {:016x} deletes its copy of {}, which belongs to another group",
                 ToInteger(state.group), ParseRegion(range).ToString());
    context.runtime.HitProbe("recovery.range_released");
  }
  std::vector<BucketDescriptor> confirmed;
  for (const wire::Range& range : resolution.confirmed()) {
    for (const BucketDescriptor& part : state.withheld.ExtractRegion(ParseRegion(range))) {
      confirmed.push_back({part.range, part.epoch + kRecoveryEpochStep, state.group, part.slots});
    }
  }
  if (confirmed.empty()) return Status::Ok();
  spdlog::info("group {:016x} serves {} withheld buckets again", ToInteger(state.group),
               confirmed.size());
  AddReceivedBuckets(context, confirmed);
  context.runtime.HitProbe("recovery.range_confirmed");
  return Status::Ok();
}

Result<wire::ClaimsReply> ListClaims(const GroupState& state, const wire::ClaimsRequest& request) {
  const std::uint64_t handoff_count = state.GetHandoffCursor() - request.handoff_cursor();
  if (handoff_count > state.recent_handoffs.size()) {
    return MakeError(StatusCode::kUnavailable, "the handoffs since cursor {} are not known",
                     request.handoff_cursor());
  }
  CoverageSet moving;
  std::for_each_n(state.recent_handoffs.rbegin(), handoff_count,
                  [&](const KeyRegion& region) { moving.Add(region.range, region.slots); });
  wire::ClaimsReply reply;
  reply.set_last_attempt(state.last_attempt);
  reply.set_commit_time(state.commit_time);
  for (const auto& [id, handoff] : state.incoming) {
    moving.Add(handoff.region.range, handoff.region.slots);
    if (id.first == GroupId{request.requester()}) reply.add_open_attempts(id.second);
  }
  for (const auto& [attempt, handoff] : state.outgoing) {
    if (handoff.phase == Phase::kCommitted) {
      moving.Add(handoff.region.range, handoff.region.slots);
    }
  }
  for (const wire::Range& message : request.ranges()) {
    const KeyRegion region = ParseRegion(message);
    for (const KeyRegion& part : moving.ListCoveredRegions(region)) {
      ToWire(part, *reply.add_undecided());
    }
    if (!AddBucketClaims(state, region, reply)) break;
  }
  return reply;
}

}  // namespace rpstore::bucket
