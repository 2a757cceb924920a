// The commands backup and restore.

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "cli/range_flags.h"
#include "membership/cluster_settings.h"
#include "transfer/backup.h"
#include "transfer/bulk_writer.h"
#include "transfer/restore.h"
#include "transfer/salvage_merge.h"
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
  std::optional<std::string> base_directory;
  std::optional<std::string> from;
  std::optional<std::string> to;
  Base64Bounds base64_bounds;
  SlotMaskOption slot_mask;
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

Status ReportMerge(Client& client, const MergeSummary& summary) {
  const RestoreSummary& writes = summary.writes;
  if (!writes.error.ok()) {
    return writes.may_have_stored
               ? writes.error.AddContext("the merge is incomplete; repeat the command")
               : writes.error;
  }
  RP_RETURN_IF_ERROR(WriteChangeSummary(fmt::format("Restored {} records and erased {}\n",
                                                    writes.stored_count, summary.erased_count)));
  RP_RETURN_IF_ERROR(ReportExpiredRecords(client, writes));
  std::vector<std::string> remainders;
  if (writes.conflict_count > 0) {
    remainders.push_back(fmt::format(
        "{} keys were changed on both sides, and kept their live state", writes.conflict_count));
  }
  if (summary.deferred_count > 0) {
    remainders.push_back(
        fmt::format("{} keys were overwritten or erased in the salvaged copy; stop their writers, "
                    "and repeat the command with --overwrite",
                    summary.deferred_count));
  }
  for (const KeyRegion& region : summary.skipped_regions) {
    PrintDiagnostic(fmt::format("No base: {}", region.ToString()));
  }
  if (summary.skipped_count > 0) {
    remainders.push_back(fmt::format(
        "{} records were skipped, because the base did not own or could not read their ranges; "
        "restore the parts that the recovery printed with --from and --to, and without --base",
        summary.skipped_count));
  }
  if (remainders.empty()) return Status::Ok();
  return {StatusCode::kAlreadyExists, absl::StrJoin(remainders, ". ")};
}

Result<VerifiedBackup> OpenBackup(const std::string& directory, const KeyRange& range) {
  Result<BackupSummary> summary = VerifyBackup(directory);
  if (!summary) return MakeError(summary.error());
  if (const std::optional<SalvageOrigin>& origin = summary->salvage_origin) {
    for (const KeyRegion& region : origin->unreadable_regions) {
      if (!region.range.Overlaps(range)) continue;
      PrintDiagnostic(fmt::format("{} lacks the unreadable keys {}", directory, region.ToString()));
    }
  }
  return VerifiedBackup{directory, std::move(*summary)};
}

Status RunMerge(Client& client, const VerifiedBackup& backup, const std::string& base_directory,
                const RestoreOptions& options) {
  if (options.first_part > 0) {
    return {StatusCode::kInvalidArgument,
            "--from-part does not apply to --base; repeat a failed merge whole"};
  }
  const Result<VerifiedBackup> base = OpenBackup(base_directory, options.range);
  if (!base) return base.error();
  const MergeSummary summary =
      MergeSalvagedBackup(client, backup, *base, options, [](std::string_view key) {
        PrintDiagnostic(fmt::format("Conflict: \"{}\"", absl::CHexEscape(std::string(key))));
      });
  const Status status = ReportMerge(client, summary);
  return summary.writes.may_have_stored ? MakePartialWriteStatus(status) : status;
}

Status RunRestore(Client& client, RestoreArguments arguments) {
  RestoreOptions& options = arguments.options;
  RP_RETURN_IF_ERROR(arguments.base64_bounds.Decode(arguments.from, arguments.to));
  options.range = {arguments.from.value_or(""), arguments.to.value_or(GetEndKey())};
  if (options.range.empty()) {
    return MakeStatus(StatusCode::kInvalidArgument, "--from must precede --to, but the range is {}",
                      options.range.ToString());
  }
  const Result<SlotMask> slots = arguments.slot_mask.Decode();
  if (!slots) return slots.error();
  if (!slots->IsAll() && arguments.base_directory) {
    return {StatusCode::kInvalidArgument, "--slot-mask cannot be combined with --base"};
  }
  options.slots = *slots;
  const Result<VerifiedBackup> backup = OpenBackup(arguments.directory, options.range);
  if (!backup) return backup.error();
  if (arguments.verify_only) {
    fmt::print("Backup intact: {}\n", DescribeBackup(backup->summary));
    return Status::Ok();
  }
  options.report_progress = ProgressPrinter("restored");
  if (arguments.base_directory)
    return RunMerge(client, *backup, *arguments.base_directory, options);
  const Result<RestoreSummary> summary =
      RestoreBackup(client, backup->directory, backup->summary.part_count, options);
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
  command.AddOption("--from", &arguments->from, "First key to restore");
  command.AddOption("--to", &arguments->to, "First key after those to restore");
  arguments->base64_bounds.AddTo(command);
  arguments->slot_mask.AddTo(command);
  command.AddOption("--base", &arguments->base_directory,
                    "Restore only how DIR differs from this salvaged base of a forced recovery");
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
