#include "storage/segment/segment_rebuild.h"

#include <algorithm>

#include "base/error.h"
#include "storage/read_failure.h"
#include "storage/segment/segment_checksum.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_parity.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kReadBytes = std::uint64_t{256} << 10;
// The unit in which the page cache fails.
constexpr std::uint64_t kSectorBytes = 4096;

// Appends `length` bytes of `file` to `bytes`, with zeros for each unreadable sector. A bad sector
// can take seconds, so it fails once those exceed `zero_budget_bytes`, which it reduces.
Status AppendReadableBytes(File& file, std::uint64_t length, std::string& bytes,
                           std::uint64_t& zero_budget_bytes) {
  if (const Result<Slice> whole = file.Read(bytes.size(), length)) {
    bytes.append(whole->view());
    return {};
  }
  for (const std::uint64_t end = bytes.size() + length; bytes.size() < end;) {
    const std::uint64_t sector_bytes = std::min(kSectorBytes, end - bytes.size());
    if (const Result<Slice> sector = file.Read(bytes.size(), sector_bytes)) {
      bytes.append(sector->view());
    } else if (sector_bytes <= zero_budget_bytes) {
      zero_budget_bytes -= sector_bytes;
      bytes.append(sector_bytes, '\0');
    } else {
      return ToUnreadableDataStatus(sector.error());
    }
  }
  return {};
}

// Returns `damage` if the file is too damaged.
Result<std::string> ReadCorrectedBytes(File& file, std::uint64_t size_bytes, const Status& damage) {
  const std::optional<ParityLayout> layout = ParityLayout::ForFile(size_bytes);
  if (!layout) return MakeError(damage);
  file.DisableReadahead();
  std::uint64_t zero_budget_bytes = size_bytes - layout->body_bytes + kSectorBytes;
  std::string bytes;
  bytes.reserve(size_bytes);
  while (bytes.size() < size_bytes) {
    const std::uint64_t length = std::min(kReadBytes, size_bytes - bytes.size());
    if (Status status = AppendReadableBytes(file, length, bytes, zero_budget_bytes); !status.ok()) {
      return MakeError(std::move(status));
    }
  }
  if (!CorrectSegmentBytes(bytes)) return MakeError(damage);
  return bytes;
}

Status ReplaceFile(FileSystem& file_system, const std::string& path, std::string_view bytes) {
  // With this suffix, OpenStore deletes what a crash leaves.
  const std::string temporary_path = fmt::format("{}.rebuilt{}", path, kSegmentSuffix);
  const auto write_and_rename = [&] {
    const auto file = file_system.OpenFile(temporary_path, OpenMode::kCreateOrTruncate);
    if (!file) return file.error();
    RP_RETURN_IF_ERROR((*file)->Write(0, bytes));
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

Result<bool> RebuildSegmentFile(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.OpenFile(path, OpenMode::kReadOnly);
  if (!file) return MakeError(file.error());
  return RebuildSegmentFile(file_system, path, **file);
}

Result<bool> RebuildSegmentFile(FileSystem& file_system, const std::string& path, File& file) {
  const auto size = file.GetSize();
  if (!size) return MakeError(size.error());
  const Status damage = VerifySegmentFile(file, path, *size);
  if (damage.ok()) return false;
  const auto bytes = ReadCorrectedBytes(file, *size, ToUnreadableDataStatus(damage));
  const Status status = bytes ? ReplaceFile(file_system, path, *bytes) : bytes.error();
  if (!status.ok()) return MakeError(status);
  return true;
}

}  // namespace rpstore::storage
