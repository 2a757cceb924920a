#include "bucket/state/target_commands.h"

#include "base/checksum.h"
#include "base/error.h"
#include "base/planted_bug.h"
#include "bucket/state/block_mutation.h"
#include "bucket/state/change_history.h"
#include "bucket/state/ownership_changes.h"
#include "bucket/state/retention_commands.h"
#include "bucket/state/snapshot_chunk.h"
#include "bucket/state/state_codec.h"
#include "bucket/state/stored_regions.h"
#include "bucket/state/untracked_changes.h"
#include "bucket/state/version_commands.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

constexpr std::size_t kMaxIncomingHandoffs = 1024;

bool IsAttemptKnown(GroupState& state, const wire::HandoffId& id) {
  const SourceHistory& history = state.sources[GroupId{id.source()}];
  return id.attempt() < history.settled_below || history.seen_attempts.contains(id.attempt());
}

// Whether a forced recovery may have made this group forget a step of the attempt.
bool IsAttemptLost(GroupState& state, const wire::HandoffId& id) {
  return state.recovering || id.attempt() < state.sources[GroupId{id.source()}].lost_below;
}

// Records the attempt as seen. Returns false if it was seen or settled before.
bool RegisterAttempt(GroupState& state, const wire::HandoffId& id) {
  SourceHistory& history = state.sources[GroupId{id.source()}];
  history.settled_below = std::max(history.settled_below, id.settled_below());
  auto& seen = history.seen_attempts;
  seen.erase(seen.begin(), seen.lower_bound(history.settled_below));
  return id.attempt() >= history.settled_below && seen.insert(id.attempt()).second;
}

Status AcceptOffer(ApplyContext& context, const wire::HandoffChunk& chunk) {
  GroupState& state = context.state;
  const wire::HandoffId& id = chunk.id();
  const KeyRegion region = ParseRegion(chunk.range());
  if (chunk.index() != 0 || region.empty() || IsAttemptLost(state, id) ||
      !RegisterAttempt(state, id)) {
    context.runtime.HitProbe("handoff.stale_chunk_refused");
    return MakeStatus(StatusCode::kInvalidArgument, "handoff {} is not open", id.attempt());
  }
  if (state.retired) return {StatusCode::kInvalidArgument, "the target group is retired"};
  if (IsAnyKeyStored(state, region.range, region.slots)) {
    context.runtime.HitProbe("handoff.overlapping_offer_refused");
    return MakeStatus(StatusCode::kAlreadyExists, "the target group still stores a part of {}",
                      region.ToString());
  }
  if (state.incoming.size() >= kMaxIncomingHandoffs) {
    return MakeStatus(StatusCode::kOverloaded, "the limit is {} incoming handoffs",
                      kMaxIncomingHandoffs);
  }
  ApplyClusterVersion(context, ClusterVersion{chunk.cluster_version()});
  AdoptSourceRetention(context, DecodeRetention(chunk.retention()));
  state.store->AddBoundary(region.range.low);
  state.store->AddBoundary(region.range.high);
  state.incoming[{GroupId{id.source()}, id.attempt()}] = {.region = region,
                                                          .checksum = ComputeRegionChecksum(region),
                                                          .writers = WriterFilter::CreateEmpty()};
  context.runtime.HitProbe("handoff.offer_applied");
  return Status::Ok();
}

Status StageSnapshot(RecordStore& store, const KeyRange& range,
                     const wire::HandoffChunk::Snapshot& snapshot, const Slice& payload) {
  store.SetCommitTime(0);  // Of the blocks without a commit time column.
  RP_RETURN_IF_ERROR(store.AddRuns(FromWire(snapshot.covered()).Intersect(range),
                                   DecodeSnapshotRuns(snapshot, payload)));
  if (snapshot.needs_filters()) store.FlushReceivedBlocks();
  return Status::Ok();
}

void StageDelta(GroupState& state, const KeyRegion& region, const Slice& payload,
                bool has_commit_times) {
  RecordStore& store = *state.store;
  format::ByteReader reader(payload.view());
  for (MutationView mutation; ReadMutation(reader, mutation);) {
    store.SetCommitTime(has_commit_times ? std::min(mutation.sequence, kMaxCommitTime) : 0);
    if (mutation.kind == wire::Mutation::ERASE_RANGE) {
      const KeyRegion erased = mutation.GetErasedRegion().Intersect(region);
      if (!erased.empty()) EraseRecords(state, erased);
    } else if (mutation.HasBlocks()) {
      StoreBlocks(store, mutation, payload, region);
    } else if (!region.Contains(mutation.key)) {
      continue;
    } else if (mutation.IsStoring()) {
      store.Put(mutation.key, mutation.value);
    } else {
      store.Erase(mutation.key);
    }
  }
}

bool IsTiling(const std::vector<BucketDescriptor>& buckets, const KeyRegion& region,
              GroupId group) {
  std::string_view next_low = region.range.low;
  for (const BucketDescriptor& bucket : buckets) {
    if (bucket.range.low != next_low || bucket.range.empty() || bucket.group != group ||
        bucket.slots != region.slots) {
      return false;
    }
    next_low = bucket.range.high;
  }
  return next_low == region.range.high;
}

// The entries state facts about the past, so they need not be removed if the handoff aborts.
Status MergeDeduplication(GroupState& state, IncomingHandoff& handoff, std::string_view exported) {
  if (IsBugPlanted("gather_drops_deduplication") &&
      !state.buckets.GetOverlapping(handoff.region.range).empty()) {
    return Status::Ok();
  }
  const Result<WriterFilter> writers = state.deduplication.Merge(exported);
  if (!writers) return writers.error();
  handoff.writers.Merge(*writers);
  return Status::Ok();
}

Status Prepare(ApplyContext& context, IncomingHandoff& handoff,
               const wire::HandoffChunk::Preparation& preparation) {
  std::vector<BucketDescriptor> buckets = DecodeBuckets(preparation.buckets());
  if (!IsTiling(buckets, handoff.region, context.state.group)) {
    return MakeStatus(StatusCode::kInvalidArgument, "the buckets of the handoff do not tile {}",
                      handoff.region.ToString());
  }
  RP_RETURN_IF_ERROR(MergeDeduplication(context.state, handoff, preparation.deduplication()));
  handoff.buckets = std::move(buckets);
  handoff.removals = DecodeRemovals(preparation.removals());
  context.runtime.HitProbe("handoff.prepare_applied");
  return Status::Ok();
}

Status StageChunk(ApplyContext& context, const wire::HandoffChunk& chunk, const Slice& payload) {
  GroupState& state = context.state;
  const std::pair key(GroupId{chunk.id().source()}, chunk.id().attempt());
  RP_RETURN_IF_ERROR(ValidateSourceRetention(state, chunk.retention().setting_version()));
  if (!state.incoming.contains(key)) RP_RETURN_IF_ERROR(AcceptOffer(context, chunk));
  IncomingHandoff& handoff = state.incoming.at(key);
  if (chunk.index() + 1 == handoff.chunk_count && chunk.checksum() == handoff.checksum) {
    context.runtime.HitProbe("handoff.duplicate_chunk");
    return Status::Ok();
  }
  if (chunk.index() != handoff.chunk_count || handoff.IsPrepared() ||
      ComputeChecksum(payload.view(), handoff.checksum) != chunk.checksum()) {
    return MakeStatus(StatusCode::kCorruption, "chunk {} does not continue the {} staged chunks",
                      chunk.index(), handoff.chunk_count);
  }
  if (chunk.has_snapshot()) {
    RP_RETURN_IF_ERROR(
        StageSnapshot(*state.store, handoff.region.range, chunk.snapshot(), payload));
  } else {
    StageDelta(state, handoff.region, payload, chunk.has_commit_times());
  }
  if (!chunk.deduplication().empty()) {
    RP_RETURN_IF_ERROR(MergeDeduplication(state, handoff, chunk.deduplication()));
  }
  if (chunk.has_preparation()) RP_RETURN_IF_ERROR(Prepare(context, handoff, chunk.preparation()));
  ++handoff.chunk_count;
  handoff.checksum = chunk.checksum();
  return Status::Ok();
}

}  // namespace

Status ApplyChunk(ApplyContext& context, const wire::HandoffChunk& chunk, const Slice& payload) {
  RP_RETURN_IF_ERROR(StageChunk(context, chunk, payload));
  const RetentionState source = DecodeRetention(chunk.retention());
  // Compatibility with 0.7.0: it sends only the setting's version after chunk 0.
  if (chunk.index() > 0 && source.setting_text.empty() &&
      source.setting_version == context.state.retention.setting_version) {
    return Status::Ok();
  }
  // The chunk is staged first, as in 0.7.0. The error makes the source abort the handoff.
  return CheckSourceHasJumped(context.state, source);
}

Status ApplyDecision(ApplyContext& context, const wire::HandoffDecision& decision,
                     std::uint64_t history_age_ms) {
  GroupState& state = context.state;
  const wire::HandoffId& id = decision.id();
  const auto position = state.incoming.find({GroupId{id.source()}, id.attempt()});
  const bool is_open = position != state.incoming.end();
  if (decision.committed() && !(is_open ? position->second.IsPrepared()
                                        : IsAttemptKnown(state, id) && !IsAttemptLost(state, id))) {
    return MakeStatus(StatusCode::kNotFound, "the target has lost handoff {}", id.attempt());
  }
  if (!is_open) {
    // A repeated decision, or an abort that overtook its offer and must make that offer stale.
    const bool is_new = RegisterAttempt(state, id);
    context.runtime.HitProbe(is_new ? "handoff.abort_before_offer" : "handoff.duplicate_decision");
    return Status::Ok();
  }
  IncomingHandoff handoff = std::move(state.incoming.extract(position).mapped());
  if (decision.committed()) {
    ApplyRetention(context, {.cutoff_us = decision.group_cutoff_us()});
    EraseExpiredAtSource(state, handoff.region, DecodeRetention(decision.retention()));
    RaiseClock(context, decision.commit_time());
    AddReceivedBuckets(context, handoff.buckets, handoff.writers);
    if (!IsBugPlanted("handoff_drops_removals")) AddRemovals(state, handoff.removals);
    AdoptClockGaps(context, handoff.region.range, decision, history_age_ms);
    state.past_cutoff_us = std::max(
        {state.past_cutoff_us, decision.past_cutoff_us(), decision.retention().cutoff_us()});
    context.event->source = GroupId{id.source()};
    context.runtime.HitProbe("handoff.activate_applied");
  } else {
    DeleteRegion(state, handoff.region, {});
    context.runtime.HitProbe("handoff.discard_applied");
  }
  return Status::Ok();
}

}  // namespace rpstore::bucket
