#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "bucket/state/block_mutation.h"

namespace rpstore::bucket {

// The mutations of one request, with their block lists validated. It points into the
// request.
class ValidatedWrite {
 public:
  // Returns kInvalidArgument if a block list is malformed, or all together exceed their limits.
  static Result<ValidatedWrite> Validate(const wire::WriteRequest& request);

  std::size_t record_count() const { return record_count_; }

  // Calls `emit` with mutations that cover each record once, in order. Blocks stay blocks if the
  // group may write all their keys and their interval has no record, in `state` or according to
  // `has_pending_write`; that includes the mutations emitted so far. Returns whether any did.
  bool PlanMutations(const GroupState& state,
                     absl::FunctionRef<bool(const KeyRange&)> has_pending_write,
                     absl::FunctionRef<void(const MutationView&)> emit) const;

 private:
  struct ValidatedMutation {
    MutationView view;
    ListedBlocks blocks;  // Empty unless it is a block mutation.
  };

  std::vector<ValidatedMutation> mutations_;
  std::size_t record_count_ = 0;
};

}  // namespace rpstore::bucket
