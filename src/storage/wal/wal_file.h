#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "runtime/file_inventory.h"
#include "storage/wal/wal_batch.h"

namespace rpstore {

// One file of the WAL. Its name is its random id, which recycling does not change.
struct WalFile {
  std::uint64_t id = 0;
  std::string path;
  std::shared_ptr<File> handle;
  std::uint64_t size_bytes = 0;
  // The end of the newest batch, and that batch's last sequence.
  std::uint64_t write_offset = 0;
  WalSequence last_sequence = 0;
  bool is_purged = false;  // It is deleted instead of recycled, as soon as possible.

  // Accounts for `batch`, which is stored at `offset`.
  void RecordBatch(const WalBatch& batch, std::uint64_t offset);
};

// Both functions block.

// Durably creates and lists a file full of zeros, so that later syncs need no metadata update.
Result<WalFile> CreateWalFile(FileSystem& file_system, FileInventory& inventory,
                              const std::string& directory, std::uint64_t id,
                              std::uint64_t size_bytes);
// Opens every WAL file in `directory` without reading it.
Result<std::vector<WalFile>> OpenWalFiles(FileSystem& file_system, const std::string& directory,
                                          OpenMode mode);

}  // namespace rpstore
