#include "bucket/state/write_applier.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/prefetch.h"
#include "bucket/state/block_mutation.h"
#include "bucket/state/change_history.h"
#include "bucket/state/stored_regions.h"
#include "routing/coverage_set.h"
#include "rpstore/key_codec.h"

namespace rpstore::bucket {
namespace {

constexpr int kMaxPrefetchedKeys = 256;

}  // namespace

bool WriteApplier::ApplyEntry(const Slice& entry) {
  format::ByteReader reader(entry.view().substr(suspension_ ? suspension_->offset : 1));
  if (suspension_) {
    const RequestStamp stamp = std::exchange(suspension_, std::nullopt)->stamp;
    if (!ApplyRequest(entry, stamp, reader)) return false;
  } else {
    outcomes_.clear();
    unexamined_bytes_ = entry.size();
    // Parsing an uncached entry would wait for one cache miss after another.
    PrefetchBytes(entry.data(), entry.size());
    PrefetchClients(reader);
  }
  while (!reader.remaining().empty()) {
    if (!ApplyRequest(entry, ReadStamp(reader), reader)) return false;
  }
  return true;
}

void WriteApplier::PrefetchClients(format::ByteReader reader) {
  client_ids_.clear();
  while (!reader.remaining().empty()) {
    client_ids_.push_back(ReadStamp(reader).client_id);
    for (MutationView mutation; ReadMutation(reader, mutation);) continue;
  }
  state_.deduplication.PrefetchClients(client_ids_);
}

bool WriteApplier::ApplyRequest(const Slice& entry, const RequestStamp& stamp,
                                format::ByteReader& reader) {
  ClientResults& client = state_.deduplication.UpdateClient(
      stamp.client_id, stamp.low_water_mark, stamp.newest_send_time_us, stamp.interval_lengths);
  while (true) {
    const std::size_t offset = entry.size() - reader.remaining().size();
    MutationView mutation;
    if (!ReadMutation(reader, mutation)) break;
    if (mutation.HasBlocks()) [[unlikely]] {
      ApplyBlocks(entry, stamp, client, mutation);
      continue;
    }
    const std::optional<MutationOutcome> outcome = ApplyMutation(stamp, client, mutation);
    if (!outcome) [[unlikely]] {
      runtime_.HitProbe("bucket.insert_suspended");
      suspension_ = {offset, stamp};
      PrefetchInserts(reader);
      return false;
    }
    outcomes_.push_back(*outcome);
  }
  // This invalidates `client`.
  if (std::exchange(has_erased_, false)) [[unlikely]] {
    state_.deduplication.UpdateClient(DeduplicationTable::kErasureClientId, /*low_water_mark=*/0,
                                      stamp.newest_send_time_us);
  }
  return true;
}

std::optional<MutationOutcome> WriteApplier::ApplyMutation(const RequestStamp& stamp,
                                                           ClientResults& client,
                                                           const MutationView& mutation) {
  if (client.finished().Contains(mutation.sequence)) [[unlikely]] {
    runtime_.HitProbe("bucket.write_below_low_water_mark");
    return MutationOutcome::kBelowLowWaterMark;
  }
  if (mutation.kind == wire::Mutation::ERASE_RANGE) [[unlikely]] {
    return ApplyRangeErasure(stamp, client, mutation);
  }
  // A recorded result is the right answer whichever group owns the key now.
  const std::optional<StatusCode> result = client.point_results().FindResult(mutation.sequence);
  if (result && !IsBugPlanted("skip_deduplication")) [[unlikely]] {
    runtime_.HitProbe("bucket.write_deduplicated");
    return *result == StatusCode::kOk ? MutationOutcome::kOk : MutationOutcome::kAlreadyExists;
  }
  OwnedBucket* bucket = state_.buckets.FindBucket(mutation.key);
  if (bucket == nullptr || (!bucket->frozen_slots.empty() && !bucket->IsWritable(mutation.key) &&
                            !IsBugPlanted("write_ignores_freeze"))) [[unlikely]] {
    return GetRefusal(mutation);
  }
  if (stamp.oldest_send_time_us < state_.deduplication.floor_us()) [[unlikely]] {
    runtime_.HitProbe("bucket.write_below_floor");
    return MutationOutcome::kBelowFloor;
  }
  if (mutation.IsStoring() && IsExpired(mutation.key)) return MutationOutcome::kExpired;

  std::optional comparison = Comparison::kAbsent;
  if (mutation.kind == wire::Mutation::INSERT && !mutation.is_key_absent) {
    comparison = CompareWithStored(mutation);
  }
  if (!comparison) return std::nullopt;
  if (comparison == Comparison::kAbsent) {
    if (mutation.IsStoring()) {
      state_.store->Put(mutation.key, mutation.value);
      state_.counters.ingested_bytes += mutation.key.size() + mutation.value.size();
    } else {
      state_.store->Erase(mutation.key);
      MarkErasure(*bucket);
      RecordErasure(state_, *bucket, KeyRange::ForKey(mutation.key));
    }
    observer_.OnRecordsChanged(*bucket, mutation);
  }
  bucket->writers.AddClient(stamp.client_id);
  const bool conflicts = comparison == Comparison::kDifferent;
  state_.deduplication.AddResult(client, mutation.sequence, mutation.key, {},
                                 conflicts ? StatusCode::kAlreadyExists : StatusCode::kOk);
  return conflicts ? MutationOutcome::kAlreadyExists : MutationOutcome::kOk;
}

void WriteApplier::ApplyBlocks(const Slice& entry, const RequestStamp& stamp, ClientResults& client,
                               const MutationView& mutation) {
  const ListedBlocks blocks = ListBlocks(mutation);
  const std::size_t record_count = CountListRecords(blocks);
  const std::uint64_t end_sequence = mutation.sequence + record_count;
  const std::optional<Timestamp> cutoff = GetCutoff();
  if (client.finished().Overlaps(mutation.sequence, end_sequence) ||
      client.point_results().HasResults(mutation.sequence, end_sequence) ||
      state_.GetWriteAccess(mutation) != WriteAccess::kAllowed ||
      stamp.oldest_send_time_us < state_.deduplication.floor_us() ||
      (cutoff && HasRecordBefore(blocks, *cutoff))) {
    runtime_.HitProbe("bucket.blocks_applied_by_record");
    return VisitRecordMutations(mutation, [&](MutationView record) {
      record.is_key_absent = true;
      outcomes_.push_back(ApplyMutation(stamp, client, record).value());
    });
  }
  runtime_.HitProbe("bucket.blocks_stored");
  const KeyRange bounds = GetListBounds(blocks);
  StoreBlocks(*state_.store, mutation, entry, {bounds});
  state_.counters.ingested_bytes += CountListRawBytes(blocks);
  for (OwnedBucket& bucket : state_.buckets.GetOverlapping(bounds)) {
    bucket.writers.AddClient(stamp.client_id);
  }
  state_.deduplication.AddResults(client, mutation.sequence, end_sequence);
  outcomes_.insert(outcomes_.end(), record_count, MutationOutcome::kOk);
  observer_.OnBlocksStored(mutation, blocks);
}

MutationOutcome WriteApplier::GetRefusal(const MutationView& mutation) {
  if (state_.GetWriteAccess(mutation) != WriteAccess::kHeld) return MutationOutcome::kMisdirected;
  runtime_.HitProbe("handoff.write_held");
  return MutationOutcome::kHeld;
}

// A client cuts one erasure at the bounds and slots in its image, which differ between retries. So
// each key is deduplicated by itself: only the parts that no earlier attempt covered are erased.
MutationOutcome WriteApplier::ApplyRangeErasure(const RequestStamp& stamp, ClientResults& client,
                                                const MutationView& mutation) {
  if (state_.GetWriteAccess(mutation) != WriteAccess::kAllowed) return GetRefusal(mutation);
  CoverageSet erased;
  for (const auto& result : client.FindResults(mutation.sequence)) {
    runtime_.HitProbe("bucket.write_deduplicated");
    const KeyRegion region = client.GetRegion(result);
    erased.Add(region.range, region.slots);
  }
  const std::vector<KeyRegion> parts = erased.ListGapRegions(mutation.GetErasedRegion());
  if (parts.empty()) return MutationOutcome::kOk;
  if (stamp.oldest_send_time_us < state_.deduplication.floor_us()) {
    return MutationOutcome::kBelowFloor;
  }
  for (const KeyRegion& part : parts) EraseRegion(part, stamp.client_id);
  state_.deduplication.AddResult(client, mutation.sequence, mutation.key, mutation.value,
                                 StatusCode::kOk, mutation.slots);
  return MutationOutcome::kOk;
}

void WriteApplier::EraseRegion(const KeyRegion& region, std::uint64_t client_id) {
  EraseRecords(state_, region);
  for (OwnedBucket& bucket : state_.buckets.GetOverlapping(region.range)) {
    bucket.writers.AddClient(client_id);
    MarkErasure(bucket);
    const KeyRange clipped = region.range.Intersect(bucket.descriptor.range);
    RecordErasure(state_, bucket, clipped);
    observer_.OnRecordsChanged(bucket, {wire::Mutation::ERASE_RANGE, 0, clipped.low, clipped.high,
                                        /*is_key_absent=*/false, region.slots});
  }
}

void WriteApplier::MarkErasure(OwnedBucket& bucket) {
  if (state_.cluster_version < ClusterVersion::kRelease08) return;
  bucket.writers.AddClient(DeduplicationTable::kErasureClientId);
  has_erased_ = true;
}

std::optional<Timestamp> WriteApplier::GetCutoff() const {
  const std::uint64_t cutoff_us =
      std::max(state_.retention.cutoff_us, state_.retention.unchecked_cutoff_us);
  if (cutoff_us == 0) return std::nullopt;
  return Timestamp(std::chrono::microseconds(cutoff_us));
}

bool WriteApplier::IsExpired(std::string_view key) const {
  const std::optional<Timestamp> cutoff = GetCutoff();
  if (!cutoff) return false;
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  return decoded && decoded->time < *cutoff;
}

std::optional<WriteApplier::Comparison> WriteApplier::CompareWithCached(std::string_view key,
                                                                        std::string_view value) {
  const Lookup lookup = state_.store->FindCached(key);
  if (lookup.state == Lookup::State::kAbsent) return Comparison::kAbsent;
  if (lookup.state == Lookup::State::kNotCached) return std::nullopt;
  return lookup.value == value ? Comparison::kEqual : Comparison::kDifferent;
}

std::optional<WriteApplier::Comparison> WriteApplier::CompareWithStored(
    const MutationView& insert) {
  if (insert.comparison_flag != 0) [[unlikely]] {
    runtime_.HitProbe("bucket.logged_comparison_applied");
    return insert.comparison_flag == kValueEqualFlag ? Comparison::kEqual : Comparison::kDifferent;
  }
  if (!loaded_comparison_) [[likely]] {
    if (const auto comparison = CompareWithCached(insert.key, insert.value)) return comparison;
    state_.store->LoadKey(insert.key,
                          guard_.Wrap([this, key = std::string(insert.key),
                                       value = std::string(insert.value)](const Status& status) {
                            if (status.ok()) loaded_comparison_ = CompareWithCached(key, value);
                            // A successful inline completion needs no suspension.
                            if (suspension_ || !status.ok()) observer_.OnKeyLoaded(status);
                          }));
  }
  return std::exchange(loaded_comparison_, std::nullopt);
}

void WriteApplier::PrefetchInserts(format::ByteReader reader) {
  if (reader.remaining().size() > unexamined_bytes_) return;
  for (int count = 0; count < kMaxPrefetchedKeys && !reader.remaining().empty();) {
    MutationView mutation;
    if (!ReadMutation(reader, mutation)) {
      ReadStamp(reader);
    } else if (mutation.kind == wire::Mutation::INSERT && !mutation.is_key_absent &&
               mutation.comparison_flag == 0) {
      const Lookup lookup = state_.store->FindCached(mutation.key);
      if (lookup.is_cache_full) break;
      if (lookup.state != Lookup::State::kNotCached) continue;
      // The insert repeats a failed read, and reports the error.
      state_.store->LoadKey(mutation.key, [](const Status& /*status*/) {});
      ++count;
    }
  }
  unexamined_bytes_ = reader.remaining().size();
}

}  // namespace rpstore::bucket
