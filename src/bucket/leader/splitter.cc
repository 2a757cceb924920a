#include "bucket/leader/splitter.h"

#include <spdlog/spdlog.h>

#include "base/units.h"

namespace rpstore::bucket {
namespace {

constexpr int kMaxRunningSplits = 64;
// FindMedian may decode a bucket on the event loop, which must keep sending heartbeats.
constexpr std::uint64_t kMaxSearchedBytesPerIteration = std::uint64_t{1} << 20;
constexpr Duration kSearchPause = std::chrono::milliseconds(1);

}  // namespace

void Splitter::QueueSizeCheck(OwnedBucket& bucket) {
  bucket.size_check_pending = true;
  queued_low_bounds_.push_back(bucket.descriptor.range.low);
  DeferSizeChecks();
}

void Splitter::DeferSizeChecks() {
  if (std::exchange(checks_deferred_, true)) return;
  context_.host.runtime.Defer(guard_.Wrap([this] {
    checks_deferred_ = false;
    RunSizeChecks();
  }));
}

std::uint64_t Splitter::GetCapacityBytes() const {
  const Membership& membership = context_.host.membership;
  const BucketMemory& memory = context_.host.bucket_memory;
  const std::uint64_t setting_bytes = membership.settings().bucket_capacity_bytes;
  std::uint64_t capacity_bytes = memory.GetSplitThreshold(setting_bytes);
  for (const Peer& member : context_.replica.GetRoute().members) {
    const auto node = membership.nodes().find(member.id);
    if (member.id == membership.self().peer.id || node == membership.nodes().end()) continue;
    capacity_bytes =
        std::max(capacity_bytes, memory.EstimateSplitThreshold(node->second.load, setting_bytes));
  }
  return capacity_bytes;
}

void Splitter::Tick() {
  const std::uint64_t capacity_bytes = GetCapacityBytes();
  if (capacity_bytes == capacity_bytes_ && !split_failed_) return RunSizeChecks();
  if (capacity_bytes >
      std::max(capacity_bytes_, context_.host.membership.settings().bucket_capacity_bytes)) {
    spdlog::warn(
        "group {:016x} splits only buckets above {}: a member has no memory for more "
        "buckets; raise bucket-capacity or --memory-limit",
        ToInteger(context_.state.group), FormatSize(capacity_bytes));
  }
  capacity_bytes_ = capacity_bytes;
  split_failed_ = false;
  queued_low_bounds_.clear();
  for (OwnedBucket& bucket : context_.state.buckets.GetAll()) QueueSizeCheck(bucket);
}

void Splitter::RunSizeChecks() {
  while (!queued_low_bounds_.empty() && running_split_count_ < kMaxRunningSplits && !pause_timer_) {
    if (searched_bytes_ >= kMaxSearchedBytesPerIteration) {
      pause_timer_ = context_.host.runtime.Schedule(kSearchPause, [this] {
        pause_timer_ = nullptr;
        searched_bytes_ = 0;
        RunSizeChecks();
      });
      return;
    }
    OwnedBucket* bucket = context_.state.buckets.FindBucketAt(queued_low_bounds_.front());
    queued_low_bounds_.pop_front();
    if (bucket != nullptr) CheckSize(*bucket);
  }
}

void Splitter::CheckSize(OwnedBucket& bucket) {
  RecordStore& store = *context_.state.store;
  const std::uint64_t capacity_bytes = GetCapacityBytes();
  const std::uint64_t size_bytes = store.EstimateBytes(bucket.descriptor.range);
  if (size_bytes <= capacity_bytes) {
    bucket.bytes_until_size_check = static_cast<std::int64_t>(capacity_bytes - size_bytes);
    bucket.size_check_pending = false;
    return;
  }
  ++running_split_count_;
  searched_bytes_ += size_bytes;
  store.FindMedian(
      bucket.descriptor.range,
      guard_.Wrap([this, descriptor = bucket.descriptor](const std::optional<std::string>& median) {
        ProposeSplit(descriptor, median);
      }));
}

void Splitter::ProposeSplit(const BucketDescriptor& descriptor,
                            const std::optional<std::string>& median) {
  if (!median) {
    EndSplit(descriptor);
    return DeferSizeChecks();
  }
  wire::BucketCommand command;
  command.mutable_split()->set_key(*median);
  command.mutable_split()->set_expected_epoch(ToInteger(descriptor.epoch));
  context_.proposer.Propose(command, guard_.Wrap([this, descriptor](const Status& status) {
    split_failed_ |= !status.ok();
    EndSplit(descriptor);
    RunSizeChecks();
  }));
  context_.host.runtime.HitProbe("bucket.split_proposed");
}

void Splitter::EndSplit(const BucketDescriptor& descriptor) {
  --running_split_count_;
  // If the bucket was not split, its next write makes another attempt.
  OwnedBucket* bucket = context_.state.buckets.FindBucketAt(descriptor.range.low);
  if (bucket != nullptr && bucket->descriptor == descriptor) bucket->size_check_pending = false;
}

}  // namespace rpstore::bucket
