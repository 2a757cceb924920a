#include "bucket/read_gate.h"

#include <algorithm>

#include "base/error.h"
#include "bucket/state/stored_regions.h"

namespace rpstore::bucket {
namespace {

// After this long, or beyond this count, a read is answered for the owned intervals only.
constexpr Duration kDecisionTimeout = std::chrono::milliseconds(100);
constexpr std::size_t kMaxWaitingReads = 4096;

}  // namespace

ReadGate::~ReadGate() {
  for (auto& [read_id, read] : reads_) {
    host_.DeferCallback(std::move(read.done),
                        MakeError(StatusCode::kUnavailable, "the replica was closed"));
  }
}

void ReadGate::PinIntervals(std::vector<KeyRange> intervals, const BarrierOptions& options,
                            Done done, bool counts_as_load) {
  const std::uint64_t read_id = ++last_read_id_;
  reads_[read_id] = {intervals, options.timeout, std::move(done), counts_as_load};
  replica_.StartReadBarrier(
      std::move(intervals), options,
      guard_.Wrap([this, read_id](const Status& status) { OnBarrierEnded(read_id, status); }));
}

void ReadGate::OnBarrierEnded(std::uint64_t read_id, const Status& status) {
  if (!status.ok()) return reads_.extract(read_id).mapped().done(MakeError(status));
  PendingRead& read = reads_.at(read_id);
  if (!IsAnyIntervalPrepared(read) || reads_.size() > kMaxWaitingReads) {
    return CompleteRead(read_id);
  }
  host_.runtime.HitProbe("handoff.read_held");
  read.decision_timer = host_.runtime.Schedule(std::min(read.timeout / 2, kDecisionTimeout),
                                               [this, read_id] { CompleteRead(read_id); });
}

// No second barrier is needed: the applied state only advances after the first.
void ReadGate::OnHandoffDecided() {
  if (reads_.empty()) return;
  host_.runtime.Defer(guard_.Wrap([this] {
    std::vector<std::uint64_t> ready_ids;
    for (const auto& [read_id, read] : reads_) {
      if (read.decision_timer && !IsAnyIntervalPrepared(read)) ready_ids.push_back(read_id);
    }
    for (const std::uint64_t read_id : ready_ids) CompleteRead(read_id);
  }));
}

bool ReadGate::IsAnyIntervalPrepared(const PendingRead& read) const {
  return std::any_of(read.intervals.begin(), read.intervals.end(),
                     [&](const KeyRange& interval) { return state_.IsAnyKeyPrepared(interval); });
}

void ReadGate::CompleteRead(std::uint64_t read_id) {
  PendingRead read = std::move(reads_.extract(read_id).mapped());
  const TimePoint now = host_.runtime.Now();
  std::vector<PinnedInterval> pinned;
  for (const KeyRange& interval : read.intervals) {
    for (KeyRegion& owned : state_.buckets.ListOwnedRegions(interval)) {
      if (read.counts_as_load) {
        read_rate_.AddEvent(now);
        OwnedBucket& bucket = *state_.buckets.FindBucketAt(owned.range.low);
        bucket.read_rate.AddEvent(now);
        state_.buckets.MarkActive(bucket);
      }
      std::shared_ptr<RangeSnapshot> snapshot = PinRegion(state_, owned);
      pinned.push_back({std::move(owned.range), std::move(snapshot), owned.slots});
    }
  }
  read.done(std::move(pinned));
}

}  // namespace rpstore::bucket
