#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "transfer/backup.pb.h"
#include "transfer/chain/run_name.h"
#include "transfer/store/object_store.h"

namespace rpstore::chain {

// A finished run. Its chunks tile the key space.
struct Run {
  RunName name;
  wire::RunManifest manifest;

  KeyRange GetChunkRange(int chunk_index) const;
  // Returns the index of the chunk that contains `key`.
  int FindChunk(std::string_view key) const;
  std::string GetFilePath(std::uint32_t file_index) const;
  std::uint64_t CountBytes() const;
};

// A full run and the incremental runs that follow it, oldest first.
using Lineage = std::vector<Run>;

// Errors other than those of the store's connection are kInvalidArgument.
Result<Run> ReadRun(ObjectStore& store, const RunName& name);
// Returns kInvalidArgument if a file of `run` is absent. It lists them, and reads none.
Status CheckRunFilesExist(ObjectStore& store, const Run& run);
// Commits `run`, whose files must be durable.
Status WriteManifest(ObjectStore& store, const Run& run);
// Describes the plain backup at the root of `store` as a full run of point 1, by reading all of it.
// Returns nothing if there is none.
Result<std::optional<Run>> ReadPlainBackup(ObjectStore& store);
// Returns the error for a file of a chain that the store cannot read because of `cause`. It is
// kInvalidArgument only if the file is missing or damaged.
tl::unexpected<Status> MakeReadError(const Status& cause);

}  // namespace rpstore::chain
