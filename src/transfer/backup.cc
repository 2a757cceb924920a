#include "transfer/backup.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "client/changes/change_cursor.h"
#include "runtime/posix_file_system.h"
#include "transfer/chain/catalog.h"
#include "transfer/current_records.h"

namespace rpstore {
namespace {

Status CopyRecords(Client& client, const std::string& from, Timestamp::duration clock_lag,
                   BackupWriter& writer, const BackupOptions& options) {
  const Timestamp start_time = GetCurrentTime();
  Status write_status;
  CurrentRecordsEnd end = StreamCurrentRecords(client, {.from = from}, [&](ScanResult batch) {
    write_status = writer.AddBatch(std::move(batch));
    options.report_progress(writer.summary().record_count);
    return write_status.ok();
  });
  RP_RETURN_IF_ERROR(write_status);
  // The cursor of a resumed backup does not cover the earlier parts.
  if (end.status.ok()) {
    return writer.Finish(from.empty() ? end.cursor : "",
                         GetCurrentTime() + ConfirmClockLag(clock_lag, start_time, end.cursor));
  }
  RP_RETURN_IF_ERROR(writer.Flush(std::move(end.resume_key)));
  return end.status;
}

}  // namespace

Timestamp GetCurrentTime() {
  return std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now());
}

Result<ClusterContact> ContactCluster(Client& client) {
  const std::string arguments = R"({"includes_time":true})";
  Result<std::string> reply = client.Administer("ping", arguments);
  // Administer sends a command to one node, which may fail after it was chosen.
  if (!reply && reply.error().code() == StatusCode::kUnavailable)
    reply = client.Administer("ping", arguments);
  if (!reply) return MakeError(reply.error());
  nlohmann::json result = nlohmann::json::parse(*reply, nullptr, /*allow_exceptions=*/false);
  if (!result.is_object() || !result["cluster_id"].is_string()) {
    return MakeError(StatusCode::kCorruption, "the reply to ping has no cluster_id");
  }
  ClusterContact contact{result["cluster_id"].get<std::string>()};
  if (result["time_us"].is_number_unsigned()) {  // Compatibility with 0.7.0: it states no time.
    const std::chrono::microseconds node_time(result["time_us"].get<std::int64_t>());
    contact.clock_lag = Timestamp(node_time) - GetCurrentTime();
  }
  return contact;
}

Timestamp::duration ConfirmClockLag(Timestamp::duration clock_lag, Timestamp start_time,
                                    std::string_view cursor) {
  constexpr std::chrono::milliseconds kMaxIgnoredLag{100};
  const Result<client::ChangeCursor> decoded = client::DecodeCursor(cursor);
  if (!decoded || clock_lag <= kMaxIgnoredLag) return {};
  const Timestamp logged_time(
      std::chrono::milliseconds(std::min(decoded->min_commit_time, kMaxCommitTime)));
  return logged_time - start_time > kMaxIgnoredLag ? std::min(clock_lag, logged_time - start_time)
                                                   : Timestamp::duration();
}

Result<BackupSummary> CreateBackup(Client& client, const std::string& directory,
                                   const BackupOptions& options) {
  if (Status status = ValidatePartSize(options.part_bytes); !status.ok()) return MakeError(status);
  FileSystem& file_system = GetPosixFileSystem();
  if (Status status = file_system.CreateDirectories(directory); !status.ok()) {
    return MakeError(StatusCode::kInvalidArgument, "{}", status.message());
  }
  const auto lock = file_system.LockFile(fmt::format("{}/{}", directory, kPlainBackupLockName));
  if (!lock) return MakeError(lock.error());
  // A chain's first run writes its marker and then tests the lock, so one of the two gives way.
  const Result<chain::Catalog> catalog = chain::Catalog::List(*MakeDirectoryStore(directory));
  if (!catalog) return MakeError(catalog.error());
  if (catalog->IsChain()) {
    return MakeError(StatusCode::kUnavailable, "a backup chain has just begun in {}", directory);
  }
  Result<BackupPrefix> prefix = VerifyParts(directory);
  if (!prefix) return MakeError(prefix.error());
  if (prefix->IsComplete()) {
    return MakeError(StatusCode::kAlreadyExists,
                     "{} already holds a complete backup; choose another directory", directory);
  }
  const Result<ClusterContact> contact = ContactCluster(client);
  if (!contact) return MakeError(contact.error());
  BackupSummary& summary = prefix->summary;
  if (summary.part_count == 0) {
    summary.start_time = GetCurrentTime();
    summary.cluster_id = contact->cluster_id;
  } else if (summary.cluster_id == contact->cluster_id) {
    options.report_resume(summary);
  } else {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} holds an incomplete backup of {}, but this is cluster {}; choose another directory",
        directory,
        summary.cluster_id.empty() ? "an unrecorded cluster" : "cluster " + summary.cluster_id,
        contact->cluster_id);
  }
  BackupWriter writer(directory, *prefix, options.part_bytes);
  const Status status = CopyRecords(client, prefix->high, contact->clock_lag, writer, options);
  if (!status.ok()) {
    return MakeError(
        status.AddContext("the backup is incomplete; repeat the command to resume it"));
  }
  // The directory may have been replaced meanwhile, as by a rotation.
  const Result<BackupSummary> stored = VerifyBackup(directory);
  if (stored && stored->start_time == summary.start_time) return writer.summary();
  return MakeError(StatusCode::kUnavailable, "the backup cannot be read back from {}: {}",
                   directory, stored ? "it holds another one" : stored.error().message());
}

}  // namespace rpstore
