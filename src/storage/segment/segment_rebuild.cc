#include "storage/segment/segment_rebuild.h"

#include "base/error.h"
#include "storage/bad_sectors.h"
#include "storage/read_failure.h"
#include "storage/segment/segment_checksum.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_parity.h"

namespace rpstore::storage {
namespace {

// Returns `damage` if the file is too damaged.
Result<std::string> ReadCorrectedBytes(File& file, std::uint64_t size_bytes, const Status& damage) {
  const std::optional<ParityLayout> layout = ParityLayout::ForFile(size_bytes);
  if (!layout) return MakeError(damage);
  Result<std::string> bytes =
      BadSectorReader(file, size_bytes - layout->body_bytes + kBadSectorBytes).Read(0, size_bytes);
  if (bytes && !CorrectSegmentBytes(*bytes)) return MakeError(damage);
  return bytes;
}

Status ReplaceFile(FileSystem& file_system, const std::string& path,
                   absl::FunctionRef<Status(File&)> write_contents) {
  // With this suffix, OpenStore deletes what a crash leaves.
  const std::string temporary_path = fmt::format("{}.rebuilt{}", path, kSegmentSuffix);
  const auto write_and_rename = [&] {
    const auto file = file_system.OpenFile(temporary_path, OpenMode::kCreateOrTruncate);
    if (!file) return file.error();
    RP_RETURN_IF_ERROR(write_contents(**file));
    RP_RETURN_IF_ERROR((*file)->Sync());
    return file_system.Rename(temporary_path, path);
  };
  if (Status status = write_and_rename(); !status.ok()) {
    std::ignore = file_system.Remove(temporary_path);
    return status;
  }
  return file_system.SyncDirectory(GetParentDirectory(path));
}

}  // namespace

Result<bool> RebuildSegmentFile(FileSystem& file_system, const std::string& path, File* open_file) {
  const Status damage = VerifySegmentFile(file_system, path);
  if (damage.ok()) return false;
  if (open_file != nullptr && RestoreSegmentFile(file_system, path, *open_file).ok()) return true;
  const auto file = file_system.OpenFile(path, OpenMode::kReadOnly);
  if (!file) return MakeError(file.error());
  if (RestoreSegmentFile(file_system, path, **file).ok()) return true;
  Status status = RebuildFromParity(file_system, path, **file, ToUnreadableDataStatus(damage));
  if (!status.ok()) return MakeError(std::move(status));
  return true;
}

Status RestoreSegmentFile(FileSystem& file_system, const std::string& path, File& source) {
  const auto size = source.GetSize();
  if (!size) return size.error();
  RP_RETURN_IF_ERROR(VerifySegmentFile(source, path, *size));
  // The copy is verified too, because the kernel may evict intact pages meanwhile.
  return ReplaceFile(file_system, path, [&](File& target) {
    return SegmentVerifier(path, *size)
        .VerifyUpTo(*size, [&](std::uint64_t offset, std::size_t length) -> Result<Slice> {
          Result<Slice> bytes = source.Read(offset, length);
          Status status = bytes ? target.Write(offset, bytes->view()) : bytes.error();
          if (!status.ok()) return MakeError(std::move(status));
          return bytes;
        });
  });
}

Status RebuildFromParity(FileSystem& file_system, const std::string& path, File& source,
                         const Status& damage) {
  const auto bytes = source.GetSize().and_then(
      [&](std::uint64_t size_bytes) { return ReadCorrectedBytes(source, size_bytes, damage); });
  if (!bytes) return bytes.error();
  return ReplaceFile(file_system, path, [&](File& target) { return target.Write(0, *bytes); });
}

}  // namespace rpstore::storage
