#include "group/retained_copy_files.h"

#include <absl/strings/numbers.h>

#include "base/error.h"
#include "group/retained_copy.pb.h"
#include "routing/wire_conversion.h"

namespace rpstore::replication {
namespace {

constexpr std::uint32_t kDescriptionFormatVersion = 1;
constexpr std::size_t kGroupIdLength = 16;
constexpr const char* kTemporarySuffix = ".tmp";

std::string GetCopiesPath(const std::string& data_directory) {
  return data_directory + "/retained";
}
std::string GetDescriptionPath(const std::string& copy_path) { return copy_path + "/description"; }

Status LinkStateFiles(FileSystem& file_system, const CopySource& source, const std::string& path) {
  Result<std::vector<std::string>> names = source.checkpoint.file_names;
  if (names->empty()) names = file_system.ListDirectory(source.state_path);
  if (!names) return names.error().code() == StatusCode::kNotFound ? Status::Ok() : names.error();
  for (const std::string& name : *names) {
    Status status = file_system.CreateLink(fmt::format("{}/{}", source.state_path, name),
                                           fmt::format("{}/{}", path, name));
    if (!status.ok() && status.code() != StatusCode::kNotFound) return status;
  }
  return Status::Ok();
}

Result<std::uint64_t> SumFileSizes(FileSystem& file_system, const std::string& path) {
  const auto names = file_system.ListDirectory(path);
  if (!names) return MakeError(names.error());
  std::uint64_t total_bytes = 0;
  for (const std::string& name : *names) {
    const auto size_bytes =
        file_system.OpenFile(fmt::format("{}/{}", path, name), OpenMode::kReadOnly)
            .and_then([](const std::shared_ptr<File>& file) { return file->GetSize(); });
    if (!size_bytes) return MakeError(size_bytes.error());
    total_bytes += *size_bytes;
  }
  return total_bytes;
}

Status WriteCopyFiles(FileSystem& file_system, const CopySource& source, const std::string& path,
                      wire::RetainedCopy& description) {
  RP_RETURN_IF_ERROR(file_system.CreateDirectories(path));
  RP_RETURN_IF_ERROR(LinkStateFiles(file_system, source, path));
  // This syncs the links too.
  RP_RETURN_IF_ERROR(WriteStoredReplica(file_system, GetCheckpointPath(path), source.stored));
  const Result<std::uint64_t> size_bytes = SumFileSizes(file_system, path);
  if (!size_bytes) return size_bytes.error();
  description.set_size_bytes(*size_bytes);
  return WriteCheckedFile(file_system, GetDescriptionPath(path), kDescriptionFormatVersion,
                          description.SerializeAsString());
}

}  // namespace

wire::RetainedCopy EncodeCopy(const RetainedCopy& copy) {
  wire::RetainedCopy message;
  message.set_name(copy.name);
  message.set_group(ToInteger(copy.group));
  message.set_reason(ToInteger(copy.reason));
  message.set_term(ToInteger(copy.position.term));
  message.set_index(ToInteger(copy.position.index));
  message.set_time_us(
      std::chrono::floor<std::chrono::microseconds>(copy.time.time_since_epoch()).count());
  message.set_size_bytes(copy.size_bytes);
  for (const KeyRange& range : copy.ranges) ToWire(range, *message.add_ranges());
  return message;
}

RetainedCopy DecodeCopy(const wire::RetainedCopy& message) {
  RetainedCopy copy{.name = message.name(),
                    .group = GroupId{message.group()},
                    .reason = static_cast<CopyReason>(message.reason()),
                    .position = {Term{message.term()}, LogIndex{message.index()}},
                    .time = WallTime(std::chrono::microseconds(message.time_us())),
                    .size_bytes = message.size_bytes()};
  for (const wire::Range& range : message.ranges()) copy.ranges.push_back(FromWire(range));
  return copy;
}

std::string GetCopyPath(const std::string& data_directory, std::string_view name) {
  return fmt::format("{}/{}", GetCopiesPath(data_directory), name);
}

GroupId ParseCopyGroup(const std::string& name) {
  std::uint64_t id = 0;
  const bool is_valid =
      name.find('-') == kGroupIdLength && absl::SimpleHexAtoi(name.substr(0, kGroupIdLength), &id);
  return GroupId{is_valid ? id : 0};
}

Result<std::vector<std::string>> ListCopyNames(FileSystem& file_system,
                                               const std::string& data_directory) {
  auto names = file_system.ListDirectory(GetCopiesPath(data_directory));
  if (!names && names.error().code() == StatusCode::kNotFound) return std::vector<std::string>();
  if (names) {
    std::erase_if(*names, [](const std::string& name) {
      return ParseCopyGroup(name) == GroupId{} || name.ends_with(kTemporarySuffix);
    });
  }
  return names;
}

RetainedCopy ReadCopyDescription(FileSystem& file_system, const std::string& data_directory,
                                 const std::string& name) {
  const auto bytes =
      ReadCheckedFile(file_system, GetDescriptionPath(GetCopyPath(data_directory, name)),
                      kDescriptionFormatVersion, OpenMode::kReadOnly);
  wire::RetainedCopy message;
  if (!bytes || !message.ParseFromString(*bytes)) {
    return RetainedCopy{.name = name, .group = ParseCopyGroup(name), .ranges = {KeyRange::All()}};
  }
  message.set_name(name);  // The directory may have been renamed.
  return DecodeCopy(message);
}

Result<StoredReplica> ReadCopyCheckpoint(FileSystem& file_system, const std::string& data_directory,
                                         const std::string& name) {
  return ReadStoredReplica(file_system, GetCheckpointPath(GetCopyPath(data_directory, name)),
                           OpenMode::kReadOnly);
}

Result<std::uint64_t> WriteCopy(FileSystem& file_system, const std::string& data_directory,
                                const CopySource& source) {
  wire::RetainedCopy description = EncodeCopy(source.copy);
  const std::string path = GetCopyPath(data_directory, source.copy.name);
  const std::string temporary_path = path + kTemporarySuffix;
  Status status = WriteCopyFiles(file_system, source, temporary_path, description);
  if (status.ok()) status = file_system.Rename(temporary_path, path);
  if (status.ok()) status = file_system.SyncDirectory(GetCopiesPath(data_directory));
  if (status.ok()) return description.size_bytes();
  std::ignore = file_system.Remove(temporary_path);
  std::ignore = RemoveCopy(file_system, data_directory, source.copy.name);
  return MakeError(status);
}

Status RemoveCopy(FileSystem& file_system, const std::string& data_directory,
                  const std::string& name) {
  const std::string path = GetCopyPath(data_directory, name);
  const std::string temporary_path = path + kTemporarySuffix;
  // A full disk may fail the rename and the sync, and needs the space all the more.
  if (file_system.Rename(path, temporary_path).ok()) {
    std::ignore = file_system.SyncDirectory(GetCopiesPath(data_directory));
  }
  RP_RETURN_IF_ERROR(file_system.Remove(path));
  return file_system.Remove(temporary_path);
}

Status RecoverCopies(FileSystem& file_system, const std::string& data_directory) {
  const auto names = file_system.ListDirectory(GetCopiesPath(data_directory));
  if (!names) return names.error().code() == StatusCode::kNotFound ? Status::Ok() : names.error();
  for (const std::string& name : *names) {
    if (ParseCopyGroup(name) == GroupId{} || !name.ends_with(kTemporarySuffix)) continue;
    RP_RETURN_IF_ERROR(file_system.Remove(GetCopyPath(data_directory, name)));
  }
  return file_system.SyncDirectory(GetCopiesPath(data_directory));
}

}  // namespace rpstore::replication
