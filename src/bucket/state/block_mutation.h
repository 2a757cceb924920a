#pragma once

#include <absl/functional/function_ref.h>

#include "bucket/state/group_state.h"
#include "format/block_list.h"

// A block mutation stands for one write of each record of its block list, with consecutive sequence
// numbers. In the log it also states that all its keys are absent at that position, and `slots`
// includes the slots of all of them. Replicas store its blocks as they are. Whenever the records
// would not all have the same outcome, they are applied one by one instead.
namespace rpstore::bucket {

// The functions of this file require a mutation that a leader has validated.
ListedBlocks ListBlocks(const MutationView& mutation);
KeyRegion GetBlockRegion(const MutationView& mutation);
// Returns the number of outcomes of `mutation`, which may be of any kind.
std::size_t CountRecords(const MutationView& mutation);

// Calls `visit` for the write of each record. A mutation without blocks is passed on unchanged.
void VisitRecordMutations(const MutationView& mutation,
                          absl::FunctionRef<void(const MutationView&)> visit);

// Calls `visit` for mutations that together have exactly the records of `mutation` in `range`: one
// for the blocks inside `range`, and one for each such record of a block that crosses a bound.
void VisitClippedMutations(const MutationView& mutation, const KeyRange& range,
                           absl::FunctionRef<void(const MutationView&)> visit);

// Returns whether the key of a record is a codec key whose time is before `cutoff`.
bool HasRecordBefore(std::span<const ListedBlock> blocks, Timestamp cutoff);

// Stores the records of `mutation` that lie in `region`. `mutation` points into the log's `entry`,
// which the store shares until its next flush. The log keeps it about as long.
void StoreBlocks(RecordStore& store, const MutationView& mutation, const Slice& entry,
                 const KeyRegion& region);

}  // namespace rpstore::bucket
