#pragma once

#include <string>
#include <vector>

#include "bucket/bucket.pb.h"
#include "format/block.h"

// The runs of a handoff's snapshot chunk, with their commit times.
namespace rpstore::bucket {

// Verifies `runs`, describes them in `snapshot`, and returns the payload of the chunk.
Result<std::string> EncodeSnapshotRuns(const std::vector<BlockRun>& runs,
                                       wire::HandoffChunk::Snapshot& snapshot);
// The result is not verified.
std::vector<BlockRun> DecodeSnapshotRuns(const wire::HandoffChunk::Snapshot& snapshot,
                                         const Slice& payload);

}  // namespace rpstore::bucket
