// The commands backup and restore.

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "membership/cluster_settings.h"
#include "transfer/backup.h"
#include "transfer/bulk_writer.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

std::string DescribeBackup(const BackupSummary& summary) {
  return fmt::format("{} records in {} parts, begun at {}{}{}", summary.record_count,
                     summary.part_count, FormatTimestamp(summary.start_time, absl::UTCTimeZone()),
                     summary.cluster_id.empty() ? "" : ", of cluster ", summary.cluster_id);
}

struct BackupArguments {
  std::string directory;
  ByteSize part_size{BackupOptions().part_bytes};
};

Status RunBackup(Client& client, const BackupArguments& arguments) {
  const auto report_resume = [](const BackupSummary& summary) {
    PrintDiagnostic(fmt::format("Resuming a backup of {}", DescribeBackup(summary)));
  };
  const Result<BackupSummary> summary =
      CreateBackup(client, arguments.directory,
                   {arguments.part_size.bytes, report_resume, ProgressPrinter("copied")});
  if (!summary) return summary.error();
  fmt::print("Backup complete: {}\n", DescribeBackup(*summary));
  return Status::Ok();
}

struct RestoreArguments {
  std::string directory;
  bool verify_only = false;
  RestoreOptions options;
};

Status ReportExpiredRecords(Client& client, const RestoreSummary& summary) {
  if (summary.expired_count == 0) return Status::Ok();
  RP_RETURN_IF_ERROR(WriteChangeSummary(fmt::format(
      "Skipped {} records older than the retention cutoff, with times up to {}\n",
      summary.expired_count, FormatTimestamp(summary.latest_expired_time, absl::UTCTimeZone()))));
  nlohmann::json values;
  if (const Status status = CallAdmin(client, "config-get", {}, values); !status.ok()) {
    return status.AddContext("cannot compare the skipped records with `retention`");
  }
  const std::string period = values.value("retention", "none");
  ClusterSettings settings;
  RP_RETURN_IF_ERROR(settings.SetValue("retention", period));
  RP_RETURN_IF_ERROR(CheckExpiredRecords(
      summary, settings.retention,
      std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now())));
  return WriteChangeSummary(fmt::format(
      "`retention` is {}. To restore them too, lengthen it and repeat the command\n", period));
}

Status ReportRestore(Client& client, const RestoreSummary& summary) {
  if (!summary.failed_part) {
    RP_RETURN_IF_ERROR(
        WriteChangeSummary(fmt::format("Restored {} records\n", summary.stored_count)));
    RP_RETURN_IF_ERROR(ReportExpiredRecords(client, summary));
    return MakeConflictStatus(summary.conflict_count);
  }
  const bool is_expiry_explained = ReportExpiredRecords(client, summary).ok();
  if (summary.conflict_count > 0)
    PrintDiagnostic(MakeConflictStatus(summary.conflict_count).message());
  return summary.error.AddContext(
      fmt::format("the restore is incomplete; resume it with --from-part {}",
                  FindResumePart(summary, is_expiry_explained)));
}

Status RunRestore(Client& client, RestoreArguments arguments) {
  if (arguments.verify_only) {
    const Result<BackupSummary> backup = VerifyBackup(arguments.directory);
    if (!backup) return backup.error();
    fmt::print("Backup intact: {}\n", DescribeBackup(*backup));
    return Status::Ok();
  }
  arguments.options.report_progress = ProgressPrinter("restored");
  const Result<RestoreSummary> summary =
      RestoreBackup(client, arguments.directory, arguments.options);
  if (!summary) return summary.error();
  const Status status = ReportRestore(client, *summary);
  return summary->may_have_stored ? MakePartialWriteStatus(status) : status;
}

void AddBackupCommand(Command command) {
  const auto arguments = std::make_shared<BackupArguments>();
  command.AddRequiredOption("DIR", &arguments->directory,
                            "A new directory, or one with an incomplete backup to resume");
  command.AddOption("--part-size", &arguments->part_size,
                    "Uncompressed size of each file, up to 1GiB");
  SetClientAction(command, [arguments](Client& client) { return RunBackup(client, *arguments); });
}

void AddRestoreCommand(Command command) {
  const auto arguments = std::make_shared<RestoreArguments>();
  command.AddRequiredOption("DIR", &arguments->directory, "The directory of a complete backup");
  command.AddOption("--from-part", &arguments->options.first_part, "Resume at this part");
  command.AddFlag("--overwrite", &arguments->options.overwrite,
                  "Replace the values of existing keys");
  command.AddFlag("--verify-only", &arguments->verify_only,
                  "Check the backup without contacting a cluster");
  SetClientAction(command, [arguments](Client& client) { return RunRestore(client, *arguments); });
}

void AddBackupCommands(Command& root) {
  AddBackupCommand(root.AddSubcommand("backup", "Copy all records into a directory, online"));
  AddRestoreCommand(root.AddSubcommand("restore", "Store the records of a backup"));
}

const CommandRegistration kRegistration(AddBackupCommands);

}  // namespace
}  // namespace rpstore
