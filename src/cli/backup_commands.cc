// The commands backup and restore.

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "base/error.h"
#include "cli/chain_commands.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/expired_records.h"
#include "cli/range_flags.h"
#include "salvage/salvage.h"
#include "transfer/backup.h"
#include "transfer/bulk_writer.h"
#include "transfer/change_format.h"
#include "transfer/restore.h"
#include "transfer/salvage_merge.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

// A chain's run and its restore cannot resume, so by default they outlast a longer outage.
std::optional<std::chrono::milliseconds> GetChainTimeout(const Command& command) {
  if (command.HasOption("--timeout")) return std::nullopt;
  return std::chrono::minutes(1);
}

std::string DescribeBackup(const BackupSummary& summary) {
  return fmt::format("{} records in {} parts, begun at {}{}{}", summary.record_count,
                     summary.part_count, FormatTimestamp(summary.start_time, absl::UTCTimeZone()),
                     summary.cluster_id.empty() ? "" : ", of cluster ", summary.cluster_id);
}

struct BackupArguments {
  std::string target;
  std::optional<std::string> shard;
  bool is_incremental = false;
  ByteSize part_size{BackupOptions().part_bytes};
  std::optional<std::chrono::milliseconds> chain_timeout;
};

Status RunBackup(Client& client, const BackupArguments& arguments) {
  const Result<Shard> shard = ParseShard(arguments.shard.value_or("0/1"));
  if (!shard) return shard.error();
  const Result<BackupTarget> target = OpenBackupTarget(arguments.target);
  if (!target) return target.error();
  const chain::RunOptions run_options{*shard, arguments.is_incremental, arguments.part_size.bytes,
                                      arguments.chain_timeout};
  if (target->has_chain || arguments.shard || arguments.is_incremental) {
    return RunChainBackup(client, *target->store, run_options);
  }
  const auto report_resume = [](const BackupSummary& summary) {
    PrintDiagnostic(fmt::format("Resuming a backup of {}", DescribeBackup(summary)));
  };
  const Result<BackupSummary> summary =
      CreateBackup(client, arguments.target,
                   {arguments.part_size.bytes, report_resume, ProgressPrinter("copied")});
  if (!summary) {
    const Result<BackupTarget> reopened = OpenBackupTarget(arguments.target);
    const bool has_chain_begun = reopened && reopened->has_chain;
    return has_chain_begun ? RunChainBackup(client, *target->store, run_options) : summary.error();
  }
  fmt::print("Backup complete: {}\n", DescribeBackup(*summary));
  return Status::Ok();
}

struct RestoreArguments {
  std::string target;
  std::optional<std::string> base_directory;
  std::vector<std::string> fallback_directories;
  GroupOption group;
  ScanQuery query;
  std::optional<std::string> shard;
  std::optional<std::string> as_of;
  Base64Bounds base64_bounds;
  SlotMaskOption slot_mask;
  std::string lost_records;
  std::optional<std::chrono::milliseconds> chain_timeout;
  bool verify_only = false;
  RestoreOptions options;
};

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

Status ReportMerge(Client& client, const MergeSummary& summary, bool skips_possibly_erased) {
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
  if (summary.has_unreadable_keys) {
    remainders.emplace_back(
        "the salvaged copy could not read some keys; add the group's other copies with --fallback");
  }
  if (summary.undetermined_count > 0) {
    remainders.push_back(fmt::format(
        "{} keys were kept, although the salvaged copy lacks them: `retention` changed after the "
        "base, or 0.7.0 salvaged the copy, so they may have expired instead of being erased",
        summary.undetermined_count));
  }
  if (summary.possibly_erased_count > 0 && !skips_possibly_erased) {
    remainders.push_back(fmt::format(
        "{} records were not inserted, because the cluster has erased many keys around them since "
        "the recovery, and possibly these; repeat the command with --lost-records restore or skip. "
        "If 0.7.0 salvaged the base, salvage it again, since older erasures count too",
        summary.possibly_erased_count));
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

Result<VerifiedBackup> OpenBackup(const std::string& directory, const KeyRange& range,
                                  std::vector<std::string> directories = {}) {
  directories.insert(directories.begin(), directory);
  std::vector<VerifiedBackup> backups;
  for (const std::string& path : directories) {
    Result<BackupSummary> summary = VerifyBackup(path);
    if (!summary) return MakeError(summary.error());
    backups.push_back({path, std::move(*summary)});
  }
  Result<VerifiedBackup> backup = backups.size() == 1 ? backups.front() : CombineBackups(backups);
  if (!backup) return backup;
  const std::vector<KeyRegion> regions = ListUnreadableRegions(*backup, range);
  for (const KeyRegion& region : regions) {
    PrintDiagnostic(fmt::format(
        "{} lacks the unreadable keys {}{}", backup->directory, region.ToString(),
        backup->fallbacks.empty() ? "" : ", and so does each fallback that is not outdated"));
  }
  for (const std::string_view name : {kOlderDirectoryName, kUnverifiedDirectoryName}) {
    const std::string path = fmt::format("{}/{}", backup->directory, name);
    if (regions.empty() || !VerifyBackup(path)) continue;
    PrintDiagnostic(
        fmt::format("{} has doubtful records of such keys; restore it afterwards", path));
  }
  return backup;
}

Status CheckGroup(const VerifiedBackup& backup, const GroupOption& option) {
  const Result<GroupId> group = option.Decode();
  if (!group) return group.error();
  const std::optional<SalvageOrigin>& origin = backup.summary.salvage_origin;
  if (*group == GroupId{} || !origin || origin->group == *group) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "--group is {:016x}, but {} is of group {:016x}",
                    ToInteger(*group), backup.directory, ToInteger(origin->group));
}

Status RunRestoreWithFallbacks(Client& client, const VerifiedBackup& backup,
                               const RestoreOptions& options) {
  if (options.first_part > 0) {
    return {StatusCode::kInvalidArgument, "--from-part does not apply to --fallback"};
  }
  const RestoreSummary summary = RestoreWithFallbacks(client, backup, options);
  const Status status = summary.error.ok()
                            ? ReportRestore(client, summary)
                            : summary.error.AddContext("the restore is incomplete; repeat it");
  return summary.may_have_stored ? MakePartialWriteStatus(status) : status;
}

Status RunMerge(Client& client, const VerifiedBackup& backup, const std::string& base_directory,
                RestoreOptions options, std::string_view lost_records) {
  if (options.first_part > 0) {
    return {StatusCode::kInvalidArgument,
            "--from-part does not apply to --base; repeat a failed merge whole"};
  }
  const Result<VerifiedBackup> base = OpenBackup(base_directory, options.range);
  if (!base) return base.error();
  options.restores_possibly_erased = lost_records == "restore";
  const MergeSummary summary =
      MergeSalvagedBackup(client, backup, *base, options, [](std::string_view key) {
        PrintDiagnostic(fmt::format("Conflict: \"{}\"", absl::CHexEscape(std::string(key))));
      });
  const Status status = ReportMerge(client, summary, lost_records == "skip");
  return summary.writes.may_have_stored ? MakePartialWriteStatus(status) : status;
}

Result<Timestamp> ParseAsOf(const std::string& text, const ScanQuery& query, Timestamp now) {
  const Result<absl::TimeZone> zone = ParseTimeZone(query.time_zone);
  if (!zone) return MakeError(zone.error());
  const Result<TimeFormat> format = ParseTimeFormat(query.time_format);
  if (!format) return MakeError(format.error());
  const Result<Timestamp> time =
      ParseTimestamp(text, {.format = *format, .zone = *zone, .now = now});
  if (!time) return MakeError(time.error().AddContext("--as-of"));
  PrintDiagnostic(
      fmt::format("Looking for the last point at or before {}", FormatTimestamp(*time, *zone)));
  return *time;
}

Status ResolveRestoreArguments(const RestoreArguments& arguments, PointRestoreArguments& resolved) {
  ScanQuery query = arguments.query;
  RP_RETURN_IF_ERROR(arguments.base64_bounds.Decode(query.from, query.to));
  if (const KeyRange bounds{query.from.value_or(""), query.to.value_or(GetEndKey())};
      bounds.empty()) {
    return MakeStatus(StatusCode::kInvalidArgument, "--from must precede --to, but the range is {}",
                      bounds.ToString());
  }
  const Timestamp now = GetCurrentTime();
  const Result<ResolvedScanQuery> scan = ResolveScanQuery(query, now);
  if (!scan) return scan.error();
  const Result<Shard> shard = ParseShard(arguments.shard.value_or("0/1"));
  if (!shard) return shard.error();
  const Result<SlotMask> slots = arguments.slot_mask.Decode();
  if (!slots) return slots.error();
  if (arguments.as_of) {
    const Result<Timestamp> time = ParseAsOf(*arguments.as_of, query, now);
    if (!time) return time.error();
    resolved.as_of = *time;
  }
  if (!scan->time_range_description.empty()) {
    PrintDiagnostic(fmt::format("Selecting {}", scan->time_range_description));
  }
  const ScanOptions& options = scan->options;
  resolved.selection = {
      {options.from, options.to.value_or(GetEndKey())}, options.routes, *shard, *slots};
  resolved.options.overwrite = arguments.options.overwrite;
  resolved.options.timeout = arguments.chain_timeout;
  if (!arguments.lost_records.empty()) {
    resolved.options.lost_record_policy = arguments.lost_records == "restore"
                                              ? chain::LostRecordPolicy::kRestore
                                              : chain::LostRecordPolicy::kSkip;
  }
  resolved.verify_only = arguments.verify_only;
  return Status::Ok();
}

Status RestorePlainBackup(Client& client, const RestoreArguments& arguments,
                          const chain::Selection& selection) {
  RestoreOptions options = arguments.options;
  options.range = selection.range;
  options.slots = selection.slots;
  if (!options.slots.IsAll() && arguments.base_directory) {
    return {StatusCode::kInvalidArgument, "--slot-mask cannot be combined with --base"};
  }
  const Result<VerifiedBackup> backup =
      OpenBackup(arguments.target, options.range, arguments.fallback_directories);
  if (!backup) return backup.error();
  RP_RETURN_IF_ERROR(CheckGroup(*backup, arguments.group));
  if (arguments.verify_only) {
    fmt::print("Backup intact: {}\n", DescribeBackup(backup->summary));
    return Status::Ok();
  }
  options.report_progress = ProgressPrinter("restored");
  if (arguments.base_directory)
    return RunMerge(client, *backup, *arguments.base_directory, options, arguments.lost_records);
  if (!backup->fallbacks.empty()) return RunRestoreWithFallbacks(client, *backup, options);
  const Result<RestoreSummary> summary =
      RestoreBackup(client, backup->directory, backup->summary.part_count, options);
  if (!summary) return summary.error();
  const Status status = ReportRestore(client, *summary);
  return summary->may_have_stored ? MakePartialWriteStatus(status) : status;
}

Status RunRestore(Client& client, const RestoreArguments& arguments) {
  PointRestoreArguments resolved;
  RP_RETURN_IF_ERROR(ResolveRestoreArguments(arguments, resolved));
  const Result<BackupTarget> target = OpenBackupTarget(arguments.target);
  if (!target) return target.error();
  if (!target->has_chain && !resolved.selection.routes && !arguments.shard && !arguments.as_of) {
    return RestorePlainBackup(client, arguments, resolved.selection);
  }
  if (arguments.base_directory || !arguments.fallback_directories.empty() ||
      arguments.options.first_part > 0) {
    return {StatusCode::kInvalidArgument,
            "--fallback, --base and --from-part apply only to a plain backup, without routes, "
            "--shard and --as-of"};
  }
  // The options of an unreadable range, whose erasure a later point would take for deliberate.
  if (arguments.group.Decode().value_or(GroupId{}) != GroupId{} && target->has_chain &&
      !arguments.as_of) {
    return {StatusCode::kInvalidArgument,
            "--group needs --as-of with a time before the range was erased"};
  }
  if (!target->has_chain) {  // Names the keys that a salvaged backup lacks.
    const Result<VerifiedBackup> backup = OpenBackup(arguments.target, resolved.selection.range);
    if (!backup) return backup.error();
  }
  return RunPointRestore(client, *target->store, resolved);
}

void AddBackupCommand(Command command) {
  const auto arguments = std::make_shared<BackupArguments>();
  command.AddRequiredOption("TARGET", &arguments->target, "A directory, or s3://BUCKET/PREFIX");
  command.AddFlag("--incremental", &arguments->is_incremental,
                  "Copy only what has changed since the target's last backup");
  command.AddOption("--shard", &arguments->shard,
                    "I/N: only the routes of part I of N, counting from 0");
  command.AddOption("--part-size", &arguments->part_size,
                    "Uncompressed size of each file, up to 1GiB");
  SetClientAction(command, [arguments, command](Client& client) {
    arguments->chain_timeout = GetChainTimeout(command);
    return RunBackup(client, *arguments);
  });
}

void AddRestoreCommand(Command command) {
  const auto arguments = std::make_shared<RestoreArguments>();
  command.AddRequiredOption("TARGET", &arguments->target, "A directory, or s3://BUCKET/PREFIX");
  command.AddOption("--as-of", &arguments->as_of,
                    "Restore the last complete point that ended at or before this time");
  command.AddOption("--shard", &arguments->shard,
                    "I/N: only the routes of part I of N, counting from 0");
  AddRangeOptions(command, arguments->query);
  arguments->base64_bounds.AddTo(command);
  arguments->slot_mask.AddTo(command);
  command.AddOption("--base", &arguments->base_directory,
                    "Restore only how TARGET differs from this salvaged base of a forced recovery");
  command.AddRepeatedOption(
      "--fallback", &arguments->fallback_directories,
      "Another salvaged copy of the group. Each key comes from the newest copy that can read it");
  arguments->group.AddTo(command, "Refuse a salvaged copy of another group");
  command.AddOption("--from-part", &arguments->options.first_part,
                    "Resume a plain backup's restore at this part");
  command.AddFlag("--overwrite", &arguments->options.overwrite,
                  "Replace the values of existing keys");
  command.AddChoice("--lost-records", &arguments->lost_records, {"restore", "skip"},
                    "What to do with a chain's records that the cluster had lost or expired, or "
                    "with a merge's that it may have erased");
  command.AddFlag("--verify-only", &arguments->verify_only,
                  "Check the backup without contacting a cluster");
  SetClientAction(command, [arguments, command](Client& client) {
    arguments->chain_timeout = GetChainTimeout(command);
    return RunRestore(client, *arguments);
  });
}

void AddBackupCommands(Command& root) {
  AddBackupCommand(root.AddSubcommand("backup", "Copy all records, or the changed ones, online"));
  AddRestoreCommand(root.AddSubcommand("restore", "Store the records of a backup"));
}

const CommandRegistration kRegistration(AddBackupCommands);

}  // namespace
}  // namespace rpstore
