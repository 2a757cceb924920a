#include "bucket/state/snapshot_chunk.h"

#include "base/error.h"
#include "format/commit_time_column.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {

Result<std::string> EncodeSnapshotRuns(const std::vector<BlockRun>& runs,
                                       wire::HandoffChunk::Snapshot& snapshot) {
  std::string payload;
  std::string columns;
  for (const BlockRun& run : runs) {
    ToWire(run, *snapshot.add_runs());
    for (std::size_t index = 0; index < run.blocks.size(); ++index) {
      const Slice& block = run.blocks[index];
      const Slice column = run.GetCommitTimeColumn(index);
      const auto verified = VerifyBlock(block.view()).and_then([&](const BlockHeader& /*header*/) {
        return VerifyCommitTimes(block, column);
      });
      if (!verified) return MakeError(verified.error());
      payload.append(block.view());
      columns.append(column.view());
      snapshot.add_commit_time_column_sizes(column.size());
    }
  }
  if (columns.empty()) snapshot.clear_commit_time_column_sizes();
  payload.append(columns);
  return payload;
}

std::vector<BlockRun> DecodeSnapshotRuns(const wire::HandoffChunk::Snapshot& snapshot,
                                         const Slice& payload) {
  std::vector<BlockRun> runs;
  std::size_t offset = 0;
  for (const wire::Run& message : snapshot.runs()) {
    runs.push_back(FromWire(message, payload, offset));
  }
  const auto& column_sizes = snapshot.commit_time_column_sizes();
  auto column_size = column_sizes.begin();
  for (BlockRun& run : runs) {
    run.commit_time_columns.resize(run.blocks.size());
    for (Slice& column : run.commit_time_columns) {
      if (column_size == column_sizes.end()) break;
      column = payload.GetSubslice(std::min(offset, payload.size()), *column_size);
      offset += *column_size++;
    }
  }
  return runs;
}

}  // namespace rpstore::bucket
