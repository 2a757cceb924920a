#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/checkpoint.h"
#include "storage/partition/partition_map.h"

// Conversions between a store's runs and its manifest. Both may run on a worker thread.
namespace rpstore::storage {

struct StoredState {
  std::vector<PartitionRuns> partitions;
  SegmentFiles files;
};

// Every table of `partitions` must be on disk.
Checkpoint EncodeCheckpoint(const PinnedPartitions& partitions);

// Returns a checkpoint that pins `files`.
Checkpoint MakeCheckpoint(std::string manifest, SegmentFiles files);

// Parses the manifest `bytes` (empty for a new store) of the store in `directory`. It opens no
// file.
Result<StoredState> DecodeManifest(const std::string& bytes, const std::string& directory,
                                   const std::shared_ptr<OpenFileCache>& open_files);

// Parses `manifest`, checks that its files are in `directory` with the
// right sizes, and deletes all other segment files there. It reads no table. It blocks.
Result<StoredState> RecoverStoredState(const std::string& manifest, const std::string& directory,
                                       const std::shared_ptr<OpenFileCache>& open_files);

}  // namespace rpstore::storage
