#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// Hashes the logical state of a replica as of construction: its buckets, deduplication table and
// owned records. The hash does not depend on how the records are laid out in runs and blocks, so it
// is equal on all replicas at one log position. The result is an error if a file is damaged.
class StateHasher {
 public:
  StateHasher(Runtime& runtime, const GroupState& state);

  // Not set while the records are being read.
  const std::optional<Result<std::uint64_t>>& result() const { return result_; }

 private:
  void ReadNextChunk();
  void HashChunk(ReadResult read);
  void Fail(const Status& status);

  Runtime& runtime_;
  RecordStore& store_;
  std::deque<PinnedInterval> unread_;
  std::uint64_t hash_ = 0;
  std::optional<Result<std::uint64_t>> result_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
