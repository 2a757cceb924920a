#include "bucket/state/commands.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "bucket/state/change_history.h"
#include "bucket/state/ownership_changes.h"
#include "bucket/state/recovery_commands.h"
#include "bucket/state/repair_commands.h"
#include "bucket/state/retention_commands.h"
#include "bucket/state/source_commands.h"
#include "bucket/state/state_codec.h"
#include "bucket/state/target_commands.h"
#include "bucket/state/untracked_changes.h"
#include "bucket/state/version_commands.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

Status ApplyCreateFirstBucket(ApplyContext& context) {
  GroupState& state = context.state;
  if (state.has_owned_keys) return Status::Ok();
  if (state.retired || !state.sources.empty()) {
    return {StatusCode::kInvalidArgument, "the group is retired, or the file already exists"};
  }
  state.has_owned_keys = true;
  OwnedBucket& bucket = state.buckets.AddBucket({{KeyRange::All(), Epoch{1}, state.group}});
  bucket.writers = WriterFilter::CreateEmpty();
  context.SetEvent(BucketEvent::Kind::kCreated, {bucket.descriptor});
  return Status::Ok();
}

Status ApplySplit(ApplyContext& context, const wire::SplitBucket& split) {
  GroupState& state = context.state;
  OwnedBucket* right = state.buckets.FindBucketAt(split.key());
  if (right == nullptr) return {StatusCode::kMisdirected, "the group does not own the split key"};
  if (right->descriptor.range.low == split.key()) return Status::Ok();
  if (!right->frozen_slots.empty()) {
    return {StatusCode::kUnavailable, "the bucket is frozen by a handoff"};
  }
  if (split.expected_epoch() != 0 && Epoch{split.expected_epoch()} != right->descriptor.epoch) {
    return {StatusCode::kUnavailable, "the bucket changed after its median was found"};
  }
  right->descriptor.epoch = right->descriptor.epoch + 1;
  right->split_time = context.runtime.Now();
  const std::string low = right->descriptor.range.low;
  CutBucket(state, split.key());
  context.SetEvent(BucketEvent::Kind::kSplit,
                   {state.buckets.FindBucketAt(low)->descriptor, right->descriptor});
  ++state.counters.splits;
  context.runtime.HitProbe("bucket.split_applied");
  if (right->attempt != 0) context.runtime.HitProbe("handoff.split_while_streaming");
  return Status::Ok();
}

Status ApplyMerge(ApplyContext& context, const std::string& key) {
  GroupState& state = context.state;
  OwnedBucket* right = state.buckets.FindBucketAt(key);
  const auto lower_buckets = state.buckets.GetOverlapping({"", key});
  if (right == nullptr || lower_buckets.empty() ||
      lower_buckets.back().descriptor.range.high != key) {
    return {StatusCode::kMisdirected, "no two buckets of the group meet at the merge key"};
  }
  const OwnedBucket left = lower_buckets.back();
  if (left.attempt != 0 || right->attempt != 0) {
    return {StatusCode::kUnavailable, "a bucket at the merge key is in a handoff"};
  }
  if (left.descriptor.slots != right->descriptor.slots) {
    return {StatusCode::kInvalidArgument, "the buckets at the merge key have different slots"};
  }
  state.buckets.RemoveBuckets(left.descriptor.range);
  state.buckets.SetLowBound(*right, left.descriptor.range.low);
  right->descriptor.epoch = std::max(left.descriptor.epoch, right->descriptor.epoch) + 1;
  right->removals.AddRemovals(left.removals, left.descriptor.range);
  right->untracked_time = std::max(left.untracked_time, right->untracked_time);
  right->clock_gaps.AddGaps(left.clock_gaps.bounds());
  right->writers.Merge(left.writers);
  right->write_rate.Merge(left.write_rate);
  right->read_rate.Merge(left.read_rate);
  right->sent_byte_rate.Merge(left.sent_byte_rate);
  right->arrival_time = std::max(left.arrival_time, right->arrival_time);
  right->size_check_pending = false;
  state.store->RemoveBoundary(key);
  ++state.counters.merges;
  context.SetEvent(BucketEvent::Kind::kMerged, {right->descriptor});
  context.runtime.HitProbe("bucket.merge_applied");
  return Status::Ok();
}

Status ApplyRetire(ApplyContext& context) {
  GroupState& state = context.state;
  const std::size_t handoff_count = state.outgoing.size() + state.incoming.size();
  if (state.buckets.size() != 0 || handoff_count != 0) {
    return MakeStatus(StatusCode::kUnavailable, "the group has {} buckets and {} open handoffs",
                      state.buckets.size(), handoff_count);
  }
  if (state.NeedsConfirmation()) {
    return {StatusCode::kUnavailable, "the group has not confirmed its ownership yet"};
  }
  if (!std::exchange(state.retired, true)) {
    spdlog::info("group {:016x} is retired", ToInteger(state.group));
  }
  context.runtime.HitProbe("bucket.retire_applied");
  return Status::Ok();
}

Status DispatchCommand(ApplyContext& context, const wire::BucketCommand& command,
                       const Slice& payload) {
  switch (command.command_case()) {
    case wire::BucketCommand::kCreateFirstBucket:
      return ApplyCreateFirstBucket(context);
    case wire::BucketCommand::kSplit:
      return ApplySplit(context, command.split());
    case wire::BucketCommand::kMergeAt:
      return ApplyMerge(context, command.merge_at());
    case wire::BucketCommand::kRetire:
      return ApplyRetire(context);
    case wire::BucketCommand::kBegin:
      return ApplyBegin(context, command.begin());
    case wire::BucketCommand::kFreezeAttempt:
      return ApplyFreeze(context, command.freeze_attempt());
    case wire::BucketCommand::kCommitAttempt:
      return ApplyCommit(context, command.commit_attempt());
    case wire::BucketCommand::kAbortAttempt:
      return ApplyAbort(context, command.abort_attempt());
    case wire::BucketCommand::kFinishAttempt:
      return ApplyFinish(context, command.finish_attempt());
    case wire::BucketCommand::kReclaimAttempt:
      return ApplyReclaim(context, command.reclaim_attempt());
    case wire::BucketCommand::kWithholdAttempt:
      return ApplyWithhold(context, command.withhold_attempt());
    case wire::BucketCommand::kResolution:
      return ApplyResolution(context, command.resolution());
    case wire::BucketCommand::kAdopt:
      return ApplyAdopt(context, FromWire(command.adopt()));
    case wire::BucketCommand::kRelease:
      return ApplyRelease(context, FromWire(command.release()));
    case wire::BucketCommand::kMarkLost:  // For RecordLoss.
      context.received_buckets = {FromWire(command.mark_lost())};
      break;
    case wire::BucketCommand::kChunk:
      return ApplyChunk(context, command.chunk(), payload);
    case wire::BucketCommand::kDecision:
      return ApplyDecision(context, command.decision(), command.history_age_ms());
    case wire::BucketCommand::kDeduplicationFloorUs:
      context.state.RaiseDeduplicationFloor(command.deduplication_floor_us());
      context.runtime.HitProbe("bucket.floor_applied");
      break;
    case wire::BucketCommand::kGroupCutoffUs:
      ApplyRetention(context, {.cutoff_us = command.group_cutoff_us()});
      break;
    case wire::BucketCommand::kRetention:
      ApplyRetention(context, DecodeRetention(command.retention()));
      break;
    case wire::BucketCommand::kCheckedRetention:
      ApplyCheckedRetention(context, DecodeRetention(command.checked_retention()));
      break;
    case wire::BucketCommand::kClusterVersion:
      ApplyClusterVersion(context, ClusterVersion{command.cluster_version()});
      break;
    case wire::BucketCommand::kCommitTime:
      RaiseClock(context, command.commit_time());
      break;
    case wire::BucketCommand::kHashId:  // These change no state.
    case wire::BucketCommand::kRepairId:
    case wire::BucketCommand::COMMAND_NOT_SET:
      break;
  }
  return Status::Ok();
}

}  // namespace

Status ApplyCommand(ApplyContext& context, const wire::BucketCommand& command,
                    const Slice& payload) {
  GroupState& state = context.state;
  const CommitTime previous_time = state.commit_time;
  RP_RETURN_IF_ERROR(DispatchCommand(context, command, payload));
  if (command.recovery_time() != 0) RecordLoss(context, command.recovery_time());
  // Compatibility with 0.7.0: its leaders state the age only with the first clock entry.
  if (previous_time == 0 || (command.has_commit_time() && command.has_history_age_ms())) {
    RecordClockRise(state, KeyRange::All(), previous_time, command.history_age_ms());
  }
  return Status::Ok();
}

}  // namespace rpstore::bucket
