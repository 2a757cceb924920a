#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/wal/wal_file.h"

namespace rpstore {

// A restart skips this many sequences, so that it never reuses those of a lost tail.
inline constexpr WalSequence kRestartSequenceGap = WalSequence{1} << 32;

// One group's unbroken run of records after its checkpoint.
struct WalChain {
  WalSequence checkpoint_sequence = 0;
  std::vector<WalSequence> sequences;
  std::vector<Slice> records;
  // The newest batch names a later record of the group than the last one here.
  bool damaged = false;
};

struct WalContents {
  // Ordered by last_sequence, so the last one holds newest_batch.
  std::vector<WalFile> files;
  std::optional<StoredWalBatch> newest_batch;
  std::map<GroupId, WalChain> chains;
  // The groups with a record in any batch, including the records that checkpoints cover.
  std::set<GroupId> logged_groups;
  Status read_error;  // Of the first sector that was skipped.
};

// Reads the WAL in `directory` and returns a chain for each group in `checkpoints`. Blocks, and
// modifies nothing. With kReadOnly, which is for salvage, it skips unreadable sectors and files.
Result<WalContents> ReadWal(FileSystem& file_system, const std::string& directory,
                            const std::map<GroupId, WalSequence>& checkpoints,
                            OpenMode mode = OpenMode::kExisting);

}  // namespace rpstore
