#include "bucket/state/state_codec.h"

#include <algorithm>

#include "base/error.h"
#include "bucket/state/change_history.h"
#include "bucket/state/source_commands.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

// Version 2 only adds fields. Version 3 adds pages of point results to the deduplication table.
// Each logged cluster version adds one, which keeps out the releases that would drop its fields.
constexpr std::uint32_t GetFormatVersion(ClusterVersion version) { return 3 + ToInteger(version); }
constexpr std::uint32_t kCheckpointFormatVersion = GetFormatVersion(kLatestClusterVersion);
constexpr std::size_t kBucketFieldBytes = 40;  // An estimate, without the bounds.

void EncodeHandoffs(const GroupState& state, wire::BucketCheckpoint& checkpoint) {
  checkpoint.set_last_attempt(state.last_attempt);
  for (const auto& [attempt, handoff] : state.outgoing) {
    auto& message = *checkpoint.add_outgoing();
    message.mutable_begin()->set_attempt(attempt);
    ToWire(handoff.region, *message.mutable_begin()->mutable_range());
    ToWire(handoff.target, *message.mutable_begin()->mutable_target());
    message.set_phase(ToInteger(handoff.phase));
    *message.mutable_retention() = EncodeRetention(handoff.retention);
    message.set_commit_time(handoff.commit_time);
    message.set_untracked_time(handoff.untracked_time);
    message.mutable_clock_gaps()->Add(handoff.clock_gaps.bounds().begin(),
                                      handoff.clock_gaps.bounds().end());
    EncodeBuckets(handoff.buckets, *message.mutable_buckets());
  }
  for (const auto& [id, handoff] : state.incoming) {
    auto& message = *checkpoint.add_incoming();
    message.mutable_id()->set_source(ToInteger(id.first));
    message.mutable_id()->set_attempt(id.second);
    ToWire(handoff.region, *message.mutable_range());
    message.set_chunk_count(handoff.chunk_count);
    message.set_checksum(handoff.checksum);
    EncodeRemovals(handoff.removals, *message.mutable_removals());
    EncodeBuckets(handoff.buckets, *message.mutable_buckets());
  }
  for (const auto& [group, history] : state.sources) {
    auto& message = *checkpoint.add_sources();
    message.set_group(ToInteger(group));
    message.set_settled_below(history.settled_below);
    message.set_lost_below(history.lost_below);
    for (const AttemptNumber attempt : history.seen_attempts) message.add_seen_attempts(attempt);
  }
}

void DecodeHandoffs(const wire::BucketCheckpoint& checkpoint, GroupState& state) {
  state.last_attempt = checkpoint.last_attempt();
  for (const auto& message : checkpoint.outgoing()) {
    const wire::BeginHandoff& begin = message.begin();
    state.outgoing[begin.attempt()] = {
        .region = ParseRegion(begin.range()),
        .target = FromWire(begin.target()),
        .buckets = DecodeBuckets(message.buckets()),
        .retention = message.has_retention()
                         ? DecodeRetention(message.retention())
                         : RetentionState{.cutoff_us = checkpoint.retention_cutoff_us()},
        .commit_time = message.commit_time(),
        .untracked_time = message.untracked_time()};
    state.outgoing[begin.attempt()].clock_gaps.AddGaps(message.clock_gaps());
    SetHandoffPhase(state, begin.attempt(), static_cast<OutgoingHandoff::Phase>(message.phase()));
  }
  for (const auto& message : checkpoint.incoming()) {
    state.incoming[{GroupId{message.id().source()}, message.id().attempt()}] = {
        ParseRegion(message.range()), message.chunk_count(), message.checksum(),
        DecodeBuckets(message.buckets()), DecodeRemovals(message.removals())};
  }
  for (const auto& message : checkpoint.sources()) {
    state.sources[GroupId{message.group()}] = {
        message.settled_below(),
        {message.seen_attempts().begin(), message.seen_attempts().end()},
        message.lost_below()};
  }
}

// Appends the gaps of the next bucket. Most neighbors have the same.
void EncodeClockGaps(const OwnedBucket& bucket, wire::BucketCheckpoint& checkpoint) {
  const std::vector<CommitTime>& bounds = bucket.clock_gaps.bounds();
  auto& messages = *checkpoint.mutable_clock_gaps();
  if (messages.empty() || !std::ranges::equal(bounds, messages.rbegin()->bounds()))
    messages.Add()->mutable_bounds()->Add(bounds.begin(), bounds.end());
  messages.rbegin()->set_bucket_count(messages.rbegin()->bucket_count() + 1);
}

void DecodeClockGaps(const wire::BucketCheckpoint& checkpoint, GroupState& state) {
  const BucketTable::Buckets buckets = state.buckets.GetAll();
  auto bucket = buckets.begin();
  for (const auto& message : checkpoint.clock_gaps()) {
    for (std::uint64_t count = 0; count < message.bucket_count() && bucket != buckets.end();
         ++count, ++bucket) {
      bucket->clock_gaps.AddGaps(message.bounds());
    }
  }
}

}  // namespace

void EncodeBuckets(const std::vector<BucketDescriptor>& buckets, WireBuckets& messages) {
  for (const BucketDescriptor& bucket : buckets) ToWire(bucket, *messages.Add());
}

std::vector<BucketDescriptor> DecodeBuckets(const WireBuckets& messages) {
  std::vector<BucketDescriptor> buckets;
  for (const wire::Bucket& message : messages) buckets.push_back(FromWire(message));
  return buckets;
}

wire::Retention EncodeRetention(const RetentionState& retention) {
  wire::Retention message;
  message.set_setting_version(retention.setting_version);
  message.set_cutoff_us(retention.cutoff_us);
  message.set_max_jump_cutoff_us(retention.max_jump_cutoff_us);
  message.set_setting_text(retention.setting_text);
  return message;
}

RetentionState DecodeRetention(const wire::Retention& message) {
  return {message.setting_version(), message.cutoff_us(), message.max_jump_cutoff_us(),
          message.setting_text()};
}

// Concatenated messages parse as their union, so no bucket needs an allocation of its own.
std::string EncodeState(const GroupState& state) {
  std::string bytes;
  bytes.reserve(2 * state.buckets.bound_bytes() + kBucketFieldBytes * state.buckets.size());
  wire::BucketCheckpoint single_bucket;
  wire::Bucket& descriptor = *single_bucket.add_buckets();
  wire::BucketCheckpoint checkpoint;
  checkpoint.set_format_version(GetFormatVersion(state.cluster_version));
  checkpoint.set_cluster_version(ToInteger(state.cluster_version));
  for (const OwnedBucket& bucket : state.buckets.GetAll()) {
    ToWire(bucket.descriptor, descriptor);
    single_bucket.AppendToString(&bytes);
    EncodeRemovals(bucket.removals.removals(), *checkpoint.mutable_removals());
    if (state.commit_time == 0) continue;
    checkpoint.add_untracked_times(bucket.untracked_time);
    EncodeClockGaps(bucket, checkpoint);
  }
  checkpoint.set_commit_time(state.commit_time);
  checkpoint.set_past_cutoff_us(state.past_cutoff_us);
  EncodeBuckets(state.withheld.buckets(), *checkpoint.mutable_withheld());
  checkpoint.set_recovering(state.recovering);
  checkpoint.set_recovery_count(state.recovery_count);
  EncodeHandoffs(state, checkpoint);
  checkpoint.set_deduplication(state.deduplication.Export({KeyRange::All()}));
  checkpoint.set_retention_cutoff_us(state.retention.cutoff_us);
  checkpoint.set_retention_setting_version(state.retention.setting_version);
  checkpoint.set_retention_max_jump_cutoff_us(state.retention.max_jump_cutoff_us);
  checkpoint.set_retention_setting_text(state.retention.setting_text);
  checkpoint.set_retention_unchecked_cutoff_us(state.retention.unchecked_cutoff_us);
  checkpoint.set_source_cutoff_us(state.source_cutoff_us);
  checkpoint.set_has_owned_keys(state.has_owned_keys);
  checkpoint.set_retired(state.retired);
  checkpoint.set_splits(state.counters.splits);
  checkpoint.set_merges(state.counters.merges);
  checkpoint.set_handoffs(state.counters.handoffs);
  checkpoint.set_moved_bytes(state.counters.moved_bytes);
  checkpoint.set_ingested_bytes(state.counters.ingested_bytes);
  checkpoint.AppendToString(&bytes);
  return bytes;
}

std::string AppendStoreManifest(std::string encoded_state, std::string store_manifest) {
  wire::BucketCheckpoint checkpoint;
  checkpoint.set_store_manifest(std::move(store_manifest));
  checkpoint.AppendToString(&encoded_state);
  return encoded_state;
}

Result<std::string> DecodeState(const std::string& manifest, GroupState& state) {
  if (manifest.empty()) return manifest;
  wire::BucketCheckpoint checkpoint;
  if (!checkpoint.ParseFromString(manifest)) {
    return MakeError(StatusCode::kCorruption, "malformed bucket checkpoint");
  }
  if (checkpoint.format_version() == 0 || checkpoint.format_version() > kCheckpointFormatVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "bucket checkpoint has format version {}; this build reads versions 1 to {}",
                     checkpoint.format_version(), kCheckpointFormatVersion);
  }
  if (const auto merged = state.deduplication.Merge(checkpoint.deduplication()); !merged) {
    return MakeError(merged.error());
  }
  for (int index = 0; index < checkpoint.buckets_size(); ++index) {
    const bool has_time = index < checkpoint.untracked_times_size();
    state.buckets.AddBucket({.descriptor = FromWire(checkpoint.buckets(index)),
                             .untracked_time = has_time ? checkpoint.untracked_times(index) : 0});
  }
  AddRemovals(state, DecodeRemovals(checkpoint.removals()));
  DecodeClockGaps(checkpoint, state);
  state.commit_time = checkpoint.commit_time();
  state.past_cutoff_us = std::max(checkpoint.past_cutoff_us(), checkpoint.retention_cutoff_us());
  for (const wire::Bucket& message : checkpoint.withheld()) {
    state.withheld.AddBucket(FromWire(message));
  }
  state.cluster_version = ClusterVersion{checkpoint.cluster_version()};
  state.recovering = checkpoint.recovering();
  state.recovery_count = checkpoint.recovery_count();
  DecodeHandoffs(checkpoint, state);
  state.retention = {checkpoint.retention_setting_version(), checkpoint.retention_cutoff_us(),
                     checkpoint.retention_max_jump_cutoff_us(), checkpoint.retention_setting_text(),
                     checkpoint.retention_unchecked_cutoff_us()};
  state.source_cutoff_us = checkpoint.source_cutoff_us();
  state.has_owned_keys = checkpoint.has_owned_keys();
  state.retired = checkpoint.retired();
  state.counters = {checkpoint.splits(), checkpoint.merges(), checkpoint.handoffs(),
                    checkpoint.moved_bytes(), checkpoint.ingested_bytes()};
  return checkpoint.store_manifest();
}

}  // namespace rpstore::bucket
