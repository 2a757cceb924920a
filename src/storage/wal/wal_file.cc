#include "storage/wal/wal_file.h"

#include <algorithm>
#include <charconv>
#include <tuple>

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kPrewriteChunkBytes = 64 << 10;
// Syncing in steps keeps the log's own syncs from queueing behind one long flush.
constexpr std::uint64_t kPrewriteSyncBytes = 4 << 20;

std::string FormatFileName(std::uint64_t id) { return fmt::format("{:016x}.wal", id); }

Result<WalFile> OpenWalFile(FileSystem& file_system, const std::string& directory, std::uint64_t id,
                            OpenMode mode) {
  const std::string path = directory + "/" + FormatFileName(id);
  return file_system.OpenFile(path, mode).map([&](std::shared_ptr<File> handle) {
    return WalFile{id, path, std::move(handle)};
  });
}

Status WriteZeros(File& file, std::uint64_t size_bytes) {
  const std::string zeros(std::min(size_bytes, kPrewriteChunkBytes), '\0');
  for (std::uint64_t offset = 0; offset < size_bytes; offset += zeros.size()) {
    if (offset > 0 && offset % kPrewriteSyncBytes == 0) RP_RETURN_IF_ERROR(file.Sync());
    RP_RETURN_IF_ERROR(file.Write(offset, std::string_view(zeros).substr(0, size_bytes - offset)));
  }
  return file.Sync();
}

}  // namespace

void WalFile::RecordBatch(const WalBatch& batch, std::uint64_t offset) {
  if (batch.last_sequence <= last_sequence) return;
  last_sequence = batch.last_sequence;
  write_offset = offset + batch.GetStoredBytes();
  size_bytes = std::max(size_bytes, write_offset);
}

Result<WalFile> CreateWalFile(FileSystem& file_system, FileInventory& inventory,
                              const std::string& directory, std::uint64_t id,
                              std::uint64_t size_bytes) {
  Result<WalFile> file = OpenWalFile(file_system, directory, id, OpenMode::kCreateOrTruncate);
  if (!file) return file;
  file->size_bytes = size_bytes;
  Status status = WriteZeros(*file->handle, size_bytes);
  if (status.ok()) status = file_system.SyncDirectory(directory);
  if (status.ok()) status = inventory.Add(file->path);
  if (status.ok()) return file;
  std::ignore = inventory.Remove(file->path);  // A leftover is recycled after the next restart.
  return MakeError(std::move(status));
}

Result<std::vector<WalFile>> OpenWalFiles(FileSystem& file_system, const std::string& directory,
                                          OpenMode mode) {
  const Result<std::vector<std::string>> names = file_system.ListDirectory(directory);
  if (!names) return MakeError(names.error());
  std::vector<WalFile> files;
  for (const std::string& name : *names) {
    std::uint64_t id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id, 16);
    if (name != FormatFileName(id)) continue;
    Result<WalFile> file = OpenWalFile(file_system, directory, id, mode);
    if (!file && mode == OpenMode::kReadOnly) continue;  // Salvage reports it from the inventory.
    if (!file) return MakeError(file.error());
    const Result<std::uint64_t> size = file->handle->GetSize();
    if (!size) return MakeError(size.error());
    file->size_bytes = *size;
    files.push_back(std::move(*file));
  }
  return files;
}

}  // namespace rpstore
