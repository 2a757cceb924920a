#include "transfer/chain/manifest.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "runtime/checked_file.h"
#include "transfer/backup_format.h"

namespace rpstore::chain {
namespace {

constexpr std::uint32_t kManifestFormatVersion = 1;

bool DoChunksTileKeySpace(const Run& run) {
  const auto& chunks = run.manifest.chunks();
  for (int index = 0; index < chunks.size(); ++index) {
    const wire::BackupChunk& chunk = chunks[index];
    if (chunk.size_bytes() == 0 || run.GetChunkRange(index).empty() ||
        chunk.high().empty() != (index + 1 == chunks.size())) {
      return false;
    }
  }
  return !chunks.empty();
}

Timestamp ToTimestamp(std::uint64_t microseconds) {
  return Timestamp(std::chrono::microseconds(microseconds));
}

// Appends the part `file`, as one chunk, to `run`. Returns whether it is the last.
Result<bool> AddPlainPart(const std::string& location, std::string_view file, Run& run) {
  const auto payload = DecodeCheckedFile(location, kBackupFormatVersion, file);
  if (!payload) return MakeUnreadableError(payload.error());
  wire::RunManifest& manifest = run.manifest;
  const int index = manifest.chunks_size();
  wire::BackupPart part;
  if (!part.ParseFromArray(payload->data(), static_cast<int>(payload->size())) ||
      part.low() >= part.high() ||
      part.low() != (index == 0 ? "" : manifest.chunks(index - 1).high()) ||
      (index > 0 && ToTimestamp(part.start_time_us()) != run.name.start_time)) {
    return MakeError(StatusCode::kInvalidArgument, "{} does not continue the previous part",
                     location);
  }
  run.name.start_time = ToTimestamp(part.start_time_us());
  run.name.end = {1, ToTimestamp(std::max(part.start_time_us(), part.end_time_us()))};
  if (!absl::SimpleHexAtoi(part.cluster_id(), &run.name.cluster_id)) run.name.cluster_id = 0;
  manifest.set_cursor(part.cursor());
  manifest.set_record_count(part.total_record_count());
  wire::BackupChunk& chunk = *manifest.add_chunks();
  chunk.set_file_index(index);
  chunk.set_offset(file.size() - payload->size());
  chunk.set_size_bytes(payload->size());
  chunk.set_checksum(ComputeChecksum(*payload));
  if (part.high() != GetEndKey()) chunk.set_high(part.high());
  return chunk.high().empty();
}

}  // namespace

KeyRange Run::GetChunkRange(int chunk_index) const {
  const std::string& high = manifest.chunks(chunk_index).high();
  return {chunk_index == 0 ? "" : manifest.chunks(chunk_index - 1).high(),
          high.empty() ? GetEndKey() : high};
}

int Run::FindChunk(std::string_view key) const {
  const auto& chunks = manifest.chunks();
  return static_cast<int>(
      std::partition_point(chunks.begin(), chunks.end() - 1,
                           [key](const wire::BackupChunk& chunk) { return chunk.high() <= key; }) -
      chunks.begin());
}

std::string Run::GetFilePath(std::uint32_t file_index) const {
  return manifest.is_plain_backup() ? GetPartName(file_index) : name.GetPartPath(file_index);
}

std::uint64_t Run::CountBytes() const {
  std::uint64_t size_bytes = manifest.ByteSizeLong();
  for (const wire::BackupChunk& chunk : manifest.chunks()) size_bytes += chunk.size_bytes();
  return size_bytes;
}

tl::unexpected<Status> MakeReadError(const Status& cause) {
  switch (cause.code()) {
    case StatusCode::kNotFound:
    case StatusCode::kCorruption:
    case StatusCode::kIoError:
      return MakeUnreadableError(cause);
    case StatusCode::kInvalidArgument:  // A refused request says nothing about the file.
      return MakeError(StatusCode::kUnavailable, "{}", cause.message());
    default:
      return MakeError(cause);
  }
}

Result<Run> ReadRun(ObjectStore& store, const RunName& name) {
  const std::string location = store.GetLocation(name.GetPath());
  const Result<Slice> file = store.Read(name.GetPath(), std::nullopt);
  if (!file) return MakeReadError(file.error());
  const auto payload = DecodeCheckedFile(location, kManifestFormatVersion, file->view());
  if (!payload) return MakeUnreadableError(payload.error());
  Run run{name};
  if (run.manifest.ParseFromArray(payload->data(), static_cast<int>(payload->size())) &&
      run.manifest.name() == name.Format() && DoChunksTileKeySpace(run)) {
    return run;
  }
  return MakeError(StatusCode::kInvalidArgument, "{} is not the manifest of that run", location);
}

Status CheckRunFilesExist(ObjectStore& store, const Run& run) {
  Result<std::vector<std::string>> names =
      store.List(run.manifest.is_plain_backup() ? "" : run.name.GetPartDirectory());
  if (!names) return MakeReadError(names.error()).value();
  std::ranges::sort(*names);
  for (const wire::BackupChunk& chunk : run.manifest.chunks()) {
    if (std::ranges::binary_search(*names, GetPartName(chunk.file_index()))) continue;
    return MakeStatus(StatusCode::kInvalidArgument, "{} is missing",
                      store.GetLocation(run.GetFilePath(chunk.file_index())));
  }
  return Status::Ok();
}

Status WriteManifest(ObjectStore& store, const Run& run) {
  wire::RunManifest manifest = run.manifest;
  manifest.set_name(run.name.Format());
  return store.Write(run.name.GetPath(),
                     EncodeCheckedFile(kManifestFormatVersion, manifest.SerializeAsString()));
}

Result<std::optional<Run>> ReadPlainBackup(ObjectStore& store) {
  Run run{{.first_point = 1}};
  run.manifest.set_is_plain_backup(true);
  for (std::uint64_t index = 0;; ++index) {
    const std::string path = GetPartName(index);
    const Result<Slice> file = store.Read(path, std::nullopt);
    if (!file && file.error().code() == StatusCode::kNotFound) {
      if (index == 0) return std::nullopt;
      return MakeError(StatusCode::kInvalidArgument,
                       "the backup is incomplete: {} is missing; `backup` without --incremental "
                       "and --shard resumes it",
                       store.GetLocation(path));
    }
    if (!file) return MakeReadError(file.error());
    const Result<bool> is_last = AddPlainPart(store.GetLocation(path), file->view(), run);
    if (!is_last) return MakeError(is_last.error());
    if (*is_last) return run;
  }
}

}  // namespace rpstore::chain
