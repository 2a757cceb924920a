#pragma once

#include <deque>
#include <memory>
#include <string>

#include "bucket/leader/leader_context.h"

namespace rpstore::bucket {

// Splits each bucket that exceeds the cluster's bucket capacity at its median.
class Splitter {
 public:
  explicit Splitter(LeaderContext& context) : context_(context) {}

  void AddWrittenBytes(OwnedBucket& bucket, std::size_t size_bytes) {
    bucket.bytes_until_size_check -= static_cast<std::int64_t>(size_bytes);
    if (bucket.bytes_until_size_check < 0 && !bucket.size_check_pending) QueueSizeCheck(bucket);
  }
  void QueueSizeCheck(OwnedBucket& bucket);
  // Called at the start of the term and about once a second. Checks every bucket if the capacity
  // has changed or a split has failed.
  void Tick();

 private:
  std::uint64_t GetCapacityBytes() const;
  void DeferSizeChecks();
  void RunSizeChecks();
  void CheckSize(OwnedBucket& bucket);
  void ProposeSplit(const BucketDescriptor& descriptor, const std::optional<std::string>& median);
  void EndSplit(const BucketDescriptor& descriptor);

  LeaderContext& context_;
  std::deque<std::string> queued_low_bounds_;
  bool checks_deferred_ = false;
  int running_split_count_ = 0;
  std::uint64_t searched_bytes_ = 0;    // Of the buckets passed to FindMedian since the last pause.
  std::unique_ptr<Timer> pause_timer_;  // No check runs while it is set.
  std::uint64_t capacity_bytes_ = 0;
  bool split_failed_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
