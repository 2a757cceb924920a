// Layout of a checked file: checksum (8 bytes), format version (4 bytes), payload. Integers are
// little-endian, and the checksum covers everything after it.

#include "runtime/checked_file.h"

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"
#include "base/error.h"
#include "runtime/file_system.h"

namespace rpstore {
namespace {

constexpr std::size_t kVersionOffset = 8;
constexpr std::size_t kPayloadOffset = 12;

Status WriteContents(FileSystem& file_system, const std::string& path, OpenMode mode,
                     std::uint32_t format_version, std::string_view payload) {
  auto file = file_system.OpenFile(path, mode);
  if (!file) return file.error();
  RP_RETURN_IF_ERROR((*file)->Write(0, EncodeCheckedFile(format_version, payload)));
  return (*file)->Sync();
}

}  // namespace

std::string EncodeCheckedFile(std::uint32_t format_version, std::string_view payload) {
  std::string contents(kPayloadOffset, '\0');
  contents.append(payload);
  auto* header = reinterpret_cast<unsigned char*>(contents.data());
  boost::endian::store_little_u32(header + kVersionOffset, format_version);
  boost::endian::store_little_u64(
      header, ComputeChecksum(std::string_view(contents).substr(kVersionOffset)));
  return contents;
}

Result<std::string_view> DecodeCheckedFile(const std::string& path, std::uint32_t format_version,
                                           std::string_view contents) {
  const auto* header = reinterpret_cast<const unsigned char*>(contents.data());
  if (contents.size() < kPayloadOffset ||
      boost::endian::load_little_u64(header) != ComputeChecksum(contents.substr(kVersionOffset))) {
    return MakeError(StatusCode::kCorruption, "{}: checksum mismatch", path);
  }
  const std::uint32_t stored_version = boost::endian::load_little_u32(header + kVersionOffset);
  if (stored_version != format_version) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has format version {}, but this release reads version {}", path,
                     stored_version, format_version);
  }
  return contents.substr(kPayloadOffset);
}

std::string GetParentDirectory(const std::string& path) {
  const std::size_t separator = path.rfind('/');
  if (separator == std::string::npos) return ".";
  return separator == 0 ? "/" : path.substr(0, separator);
}

Status OverwriteCheckedFile(FileSystem& file_system, const std::string& path,
                            std::uint32_t format_version, std::string_view payload) {
  return WriteContents(file_system, path, OpenMode::kExisting, format_version, payload);
}

Status WriteCheckedFile(FileSystem& file_system, const std::string& path,
                        std::uint32_t format_version, std::string_view payload) {
  const std::string temporary_path = path + ".tmp";
  RP_RETURN_IF_ERROR(WriteContents(file_system, temporary_path, OpenMode::kCreateOrTruncate,
                                   format_version, payload));
  RP_RETURN_IF_ERROR(file_system.Rename(temporary_path, path));
  const Status status = file_system.SyncDirectory(GetParentDirectory(path));
  // Callers take kDiskFull to mean that `path` still has its old contents.
  return status.ok() ? status : Status(StatusCode::kIoError, status.message());
}

Result<std::string> ReadCheckedFile(FileSystem& file_system, const std::string& path,
                                    std::uint32_t format_version, OpenMode mode) {
  auto file = file_system.OpenFile(path, mode);
  if (!file) return MakeError(file.error());
  const auto size_bytes = (*file)->GetSize();
  if (!size_bytes) return MakeError(size_bytes.error());
  const auto contents = (*file)->Read(0, *size_bytes);
  if (!contents) return MakeError(contents.error());
  const auto payload = DecodeCheckedFile(path, format_version, contents->view());
  if (!payload) return MakeError(payload.error());
  return std::string(*payload);
}

}  // namespace rpstore
