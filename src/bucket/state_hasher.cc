#include "bucket/state_hasher.h"

#include "base/checksum.h"
#include "base/error.h"
#include "bucket/state/change_history.h"
#include "bucket/state/stored_regions.h"

namespace rpstore::bucket {
namespace {

Result<std::uint64_t> HashRecords(const ReadResult& read, std::uint64_t hash) {
  const Result<DecodedEntries> decoded = DecodeRuns(read.runs, read.covered);
  if (!decoded) return MakeError(decoded.error());
  for (const Entry& entry : decoded->entries) {
    hash = ComputeChecksum(entry.value, ComputeChecksum(entry.key, hash + entry.commit_time));
  }
  return hash;
}

}  // namespace

StateHasher::StateHasher(Runtime& runtime, const GroupState& state)
    : runtime_(runtime),
      store_(*state.store),
      hash_(state.deduplication.ComputeHash() + state.retention.cutoff_us +
            ToInteger(state.cluster_version)) {
  for (const OwnedBucket& bucket : state.buckets.GetAll()) {
    hash_ =
        ComputeRegionChecksum(bucket.descriptor.GetRegion(),
                              hash_ + ToInteger(bucket.descriptor.epoch) + bucket.untracked_time);
  }
  hash_ = HashChangeHistory(state, hash_);
  for (const KeyRegion& region : state.buckets.ListOwnedRegions(KeyRange::All())) {
    unread_.push_back({region.range, PinRegion(state, region)});
  }
  ReadNextChunk();
}

void StateHasher::ReadNextChunk() {
  if (unread_.empty()) {
    // The reads may have used the page cache, or the descriptor of a deleted file.
    return store_.VerifyFiles(guard_.Wrap([this](const Status& status) {
      result_ = status.ok() ? Result<std::uint64_t>(hash_) : MakeError(status);
    }));
  }
  const PinnedInterval interval = unread_.front();
  interval.snapshot->Read(interval.range, {.includes_commit_times = true},
                          guard_.Wrap([this](Result<ReadResult> read) {
                            read ? HashChunk(std::move(*read)) : Fail(read.error());
                          }));
}

void StateHasher::HashChunk(ReadResult read) {
  auto advance = [this, high = read.covered.high](const Result<std::uint64_t>& hash) {
    if (!hash) return Fail(hash.error());
    hash_ = *hash;
    unread_.front().range.low = high;
    if (unread_.front().range.empty()) unread_.pop_front();
    ReadNextChunk();
  };
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [read = std::move(read), hash = hash_] { return HashRecords(read, hash); },
      guard_.Wrap(std::move(advance)));
}

void StateHasher::Fail(const Status& status) {
  store_.ScrubRange(unread_.front().range);
  unread_.clear();
  result_ = MakeError(status);
}

}  // namespace rpstore::bucket
