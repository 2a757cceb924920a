#include "transfer/backup.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "runtime/posix_file_system.h"
#include "transfer/current_records.h"

namespace rpstore {
namespace {

Status CopyRecords(Client& client, const std::string& from, BackupWriter& writer,
                   const BackupOptions& options) {
  Status write_status;
  CurrentRecordsEnd end = StreamCurrentRecords(client, {.from = from}, [&](ScanResult batch) {
    write_status = writer.AddBatch(std::move(batch));
    options.report_progress(writer.summary().record_count);
    return write_status.ok();
  });
  RP_RETURN_IF_ERROR(write_status);
  // The cursor of a resumed backup does not cover the earlier parts.
  if (end.status.ok()) return writer.Finish(from.empty() ? end.cursor : "", GetCurrentTime());
  RP_RETURN_IF_ERROR(writer.Flush(std::move(end.resume_key)));
  return end.status;
}

}  // namespace

Timestamp GetCurrentTime() {
  return std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now());
}

Result<std::string> FetchClusterId(Client& client) {
  Result<std::string> reply = client.Administer("ping", "{}");
  // Administer sends a command to one node, which may fail after it was chosen.
  if (!reply && reply.error().code() == StatusCode::kUnavailable)
    reply = client.Administer("ping", "{}");
  if (!reply) return MakeError(reply.error());
  nlohmann::json result = nlohmann::json::parse(*reply, nullptr, /*allow_exceptions=*/false);
  if (result.is_object() && result["cluster_id"].is_string()) {
    return result["cluster_id"].get<std::string>();
  }
  return MakeError(StatusCode::kCorruption, "the reply to ping has no cluster_id");
}

Result<BackupSummary> CreateBackup(Client& client, const std::string& directory,
                                   const BackupOptions& options) {
  if (Status status = ValidatePartSize(options.part_bytes); !status.ok()) return MakeError(status);
  FileSystem& file_system = GetPosixFileSystem();
  if (Status status = file_system.CreateDirectories(directory); !status.ok()) {
    return MakeError(StatusCode::kInvalidArgument, "{}", status.message());
  }
  const auto lock = file_system.LockFile(directory + "/backup.lock");
  if (!lock) return MakeError(lock.error());
  Result<BackupPrefix> prefix = VerifyParts(directory);
  if (!prefix) return MakeError(prefix.error());
  if (prefix->IsComplete()) {
    return MakeError(StatusCode::kAlreadyExists,
                     "{} already holds a complete backup; choose another directory", directory);
  }
  const Result<std::string> cluster_id = FetchClusterId(client);
  if (!cluster_id) return MakeError(cluster_id.error());
  BackupSummary& summary = prefix->summary;
  if (summary.part_count == 0) {
    summary.start_time = GetCurrentTime();
    summary.cluster_id = *cluster_id;
  } else if (summary.cluster_id == *cluster_id) {
    options.report_resume(summary);
  } else {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} holds an incomplete backup of {}, but this is cluster {}; choose another directory",
        directory,
        summary.cluster_id.empty() ? "an unrecorded cluster" : "cluster " + summary.cluster_id,
        *cluster_id);
  }
  BackupWriter writer(directory, *prefix, options.part_bytes);
  const Status status = CopyRecords(client, prefix->high, writer, options);
  if (status.ok()) return writer.summary();
  return MakeError(status.AddContext("the backup is incomplete; repeat the command to resume it"));
}

}  // namespace rpstore
