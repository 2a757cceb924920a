#pragma once

#include <vector>

#include "storage/partition/run_list.h"
#include "storage/segment/segment_writer.h"
#include "storage/table/key_filter.h"

namespace rpstore::storage {

// Replaces, inside `range`, the runs of `sequences` with one run of sequence `sequences.newest`.
// The task names no partition, so it stays valid across splits and merges.
struct CompactionTask {
  KeyRange range;
  SequenceInterval sequences;
  std::vector<ReadSource> sources;  // Every table of those runs in `range`, newest first.
  std::uint64_t raw_bytes = 0;      // The sum over `sources`.
  bool drops_tombstones = false;    // Set if no older run overlaps `range`.
};

// Merges the sources of `task` and writes the result as ascending tables. Blocks whose entries are
// unchanged are copied instead of encoded again. It blocks, and verifies all that it reads.
Result<std::vector<WrittenTable>> ExecuteCompactionTask(CompactionTask task,
                                                        const KeyFilter& filter,
                                                        SegmentWriter& writer);

}  // namespace rpstore::storage
