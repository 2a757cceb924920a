#pragma once

#include <deque>
#include <future>
#include <string>
#include <vector>

#include "client/changes/removed_interval.h"
#include "transfer/chain/manifest.h"

namespace rpstore::chain {

// Copies, since a batch of a sparse window may hold large buffers for a few records.
struct ChunkRecords {
  std::string bytes;                                       // Each key, followed by its value.
  std::vector<std::pair<std::size_t, std::size_t>> sizes;  // Of each key and value.
  std::string unchanged_bits;  // See wire::BackupPart::unchanged_records.
};

// Writes the batches of one change window as the files of a run. Chunks are compressed, and files
// written, in parallel. Blocks the calling thread.
class RunWriter {
 public:
  // `part_bytes` limits the keys and values of a file, before compression.
  RunWriter(ObjectStore& store, const RunName& name, std::uint64_t part_bytes);

  Status AddBatch(const ChangeBatch& batch);
  // Returns the manifest's chunks and counts, once all files are durable.
  Result<wire::RunManifest> Finish();
  // Removes the files, as far as the store allows.
  void Discard();

  std::uint64_t record_count() const { return manifest_.record_count(); }

 private:
  struct EncodingChunk {
    std::string high;
    std::uint64_t raw_bytes = 0;
    std::future<std::string> payload;
  };

  Status AddRemoval(const RemovedInterval& removal);
  // Starts a new chunk at `key` if the open one is full.
  Status CloseChunkIfFull(std::string_view key);
  Status CloseChunk(std::string high);
  Status AppendOldestChunk();
  Status StartFileWrite();
  Status AwaitOldestFileWrite();

  ObjectStore& store_;
  const RunName name_;
  const std::uint64_t part_bytes_;
  wire::RunManifest manifest_;

  // The open chunk. Its last interval may extend beyond the key at which it is closed.
  std::string low_;
  std::vector<RemovedInterval> removals_;
  ChunkRecords records_;
  std::uint64_t chunk_raw_bytes_ = 0;
  std::deque<EncodingChunk> encoding_chunks_;

  std::uint32_t file_index_ = 0;
  std::string file_;
  std::uint64_t file_raw_bytes_ = 0;
  std::deque<std::future<Status>> file_writes_;
};

}  // namespace rpstore::chain
