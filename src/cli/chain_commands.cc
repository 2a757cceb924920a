#include "cli/chain_commands.h"

#include <cstdlib>
#include <map>

#include "base/error.h"
#include "cli/command.h"
#include "cli/console.h"
#include "cli/expired_records.h"
#include "cli/local_path.h"
#include "transfer/bulk_writer.h"
#include "transfer/record_output.h"
#include "transfer/store/s3_store.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

std::string FormatUtc(Timestamp time) { return FormatTimestamp(time, absl::UTCTimeZone()); }

std::string DescribePoint(const chain::Point& point) {
  return fmt::format("point {} of cluster {:016x}, taken from {} to {}", point.number,
                     point.runs.begin()->second.cluster_id, FormatUtc(point.GetStartTime()),
                     point.HasUnknownEnd() ? "an unknown time" : FormatUtc(point.GetEndTime()));
}

std::string DescribeUnlistedParts(const ObjectStore& store) {
  return fmt::format(
      "{} also holds a plain backup that is no point of its chain; to use it, move the files "
      "part-*.rpbackup, except {}, into a directory of their own",
      store.GetLocation(""), kChainGuardName);
}

// An earlier release may have written a plain backup beside the chain. Fails if a restore should
// take that one instead of `point`.
Status CheckUnlistedBackup(ObjectStore& store, const chain::Point& point,
                           std::optional<Timestamp> as_of) {
  const Result<std::optional<chain::Run>> backup = chain::ReadPlainBackup(store);
  if (!backup && backup.error().code() != StatusCode::kInvalidArgument) return backup.error();
  if (backup && *backup && (*backup)->name.start_time > point.GetStartTime() &&
      as_of != point.GetEndTime() &&
      (*backup)->name.end->time <= as_of.value_or(Timestamp::max())) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "{}. It is newer than point {}, which --as-of {} selects",
                      DescribeUnlistedParts(store), point.number, FormatUtc(point.GetEndTime()));
  }
  PrintDiagnostic(DescribeUnlistedParts(store));
  return Status::Ok();
}

void ReportSkippedPoints(const chain::Catalog& catalog, const chain::Point& chosen,
                         std::optional<Timestamp> as_of) {
  for (const chain::Point& point : catalog.ListPoints()) {
    if (point.number <= chosen.number || point.IsComplete()) continue;
    if (as_of && (point.runs.empty() || point.GetEndTime() > *as_of)) continue;
    PrintDiagnostic(fmt::format("Skipping point {}, which lacks {}", point.number,
                                point.DescribeMissingShards()));
  }
}

std::string DescribeLostRecords(const chain::LostRecords& lost) {
  return fmt::format(
      "keeps {} records, from {} to {}, that the cluster had lost or expired. Some may also have "
      "been erased or overwritten on purpose, so choose `--lost-records restore` or "
      "`--lost-records skip`",
      lost.count, QuoteText(lost.first_key), QuoteText(lost.last_key));
}

Status ReportLostRecords(const chain::PointRestore& restore) {
  const Result<chain::LostRecords> lost = restore.FindLostRecords();
  if (!lost) return lost.error();
  if (lost->count > 0) PrintDiagnostic("The point " + DescribeLostRecords(*lost));
  return Status::Ok();
}

Status ReportPointRestore(Client& client, const chain::Point& point,
                          const chain::PointRestoreSummary& summary) {
  RestoreSummary writes = summary.writes;
  if (!writes.error.ok()) {
    if (!writes.may_have_stored) return writes.error;
    return writes.error.AddContext(fmt::format(
        "the restore is incomplete; repeat it with --as-of {}", FormatUtc(point.GetEndTime())));
  }
  RP_RETURN_IF_ERROR(WriteChangeSummary(fmt::format(
      "Restored {} records: {} inserted, {} replaced. Kept {} that are equal, {} that differ, "
      "and {} that the point lacks\n",
      writes.stored_count, writes.stored_count - summary.replaced_count, summary.replaced_count,
      summary.unchanged_count, writes.conflict_count, summary.extra_count)));
  // Skipped records are then not all of the backup's.
  writes.is_resumed = summary.unchanged_count + summary.withheld.count > 0;
  RP_RETURN_IF_ERROR(ReportExpiredRecords(client, writes));
  Status conflicts = MakeConflictStatus(writes.conflict_count);
  if (summary.withheld.count == 0) return conflicts;
  if (!conflicts.ok()) PrintDiagnostic(conflicts.message());
  return {StatusCode::kAlreadyExists,
          "the point also " + DescribeLostRecords(summary.withheld) + ", and repeat the command"};
}

// What list-backups prints of a run.
struct RunTotals {
  std::uint64_t record_count = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t lost_count = 0;
  bool is_full = false;
  bool is_damaged = false;  // It or an ancestor has an unreadable manifest, or lacks a part.
};

// Returns the totals by file name.
Result<std::map<std::string, RunTotals>> ReadRunTotals(ObjectStore& store,
                                                       const chain::Catalog& catalog) {
  std::map<std::string, RunTotals> totals;
  for (const chain::RunName& name : catalog.names()) {
    if (!name.end) continue;
    const Result<chain::Run> run = catalog.ReadRun(name);
    if (const Status status = run ? chain::CheckRunFilesExist(store, *run) : run.error();
        !status.ok()) {
      if (status.code() != StatusCode::kInvalidArgument) return MakeError(status);
      PrintDiagnostic(status.message());
      totals[name.Format()].is_damaged = true;
      continue;
    }
    const wire::RunManifest& manifest = run->manifest;
    const bool is_full = manifest.parent_name().empty();
    const auto parent = totals.find(manifest.parent_name());
    totals[name.Format()] = {manifest.record_count(), run->CountBytes(), manifest.lost_count(),
                             is_full,
                             !is_full && (parent == totals.end() || parent->second.is_damaged)};
  }
  return totals;
}

std::string FormatPointRow(const chain::Point& point,
                           const std::map<std::string, RunTotals>& totals) {
  RunTotals sum;
  std::size_t full_count = 0;
  for (const auto& [index, name] : point.runs) {
    const RunTotals& run = totals.at(name.Format());
    sum.record_count += run.record_count;
    sum.size_bytes += run.size_bytes;
    sum.lost_count += run.lost_count;
    sum.is_damaged = sum.is_damaged || run.is_damaged;
    full_count += run.is_full ? 1 : 0;
  }
  std::string state = sum.is_damaged ? "damaged" : "complete";
  if (!point.IsComplete()) state = "incomplete: lacks " + point.DescribeMissingShards();
  if (point.replacement_time) state += ", replaced by a concurrent run";
  if (point.IsComplete() && point.HasUnknownEnd()) state += ", begun at that time";
  if (sum.lost_count > 0) state += fmt::format(", {} lost intervals", sum.lost_count);
  const char* kind = full_count == point.runs.size() ? "full" : "mixed";
  if (full_count == 0) kind = point.runs.empty() ? "-" : "incremental";
  return fmt::format("{:<5}  {:<32}  {:<11}  {:>12}  {:>14}  {}\n", point.number,
                     point.runs.empty() ? "-" : FormatUtc(point.GetEndTime()), kind,
                     sum.record_count, sum.size_bytes, state);
}

Status ListPoints(const std::string& target_name) {
  const Result<BackupTarget> target = OpenBackupTarget(target_name);
  if (!target) return target.error();
  const Result<chain::Catalog> catalog = chain::Catalog::ListWithPlainBackup(*target->store);
  if (!catalog) return catalog.error();
  if (catalog->names().empty()) {
    return MakeStatus(StatusCode::kInvalidArgument, "{} holds no backup", target_name);
  }
  if (catalog->HasUnlistedParts()) PrintDiagnostic(DescribeUnlistedParts(*target->store));
  const auto totals = ReadRunTotals(*target->store, *catalog);
  if (!totals) return totals.error();
  std::string output = fmt::format("{:<5}  {:<32}  {:<11}  {:>12}  {:>14}  {}\n", "POINT", "TIME",
                                   "KIND", "RECORDS", "BYTES", "STATE");
  for (const chain::Point& point : catalog->ListPoints()) output += FormatPointRow(point, *totals);
  return WriteStandardOutput(output);
}

void AddListCommand(Command& root) {
  Command command = root.AddSubcommand("list-backups", "List the points of a backup chain");
  const auto target = std::make_shared<std::string>();
  command.AddRequiredOption("TARGET", target.get(), "A directory, or s3://BUCKET/PREFIX");
  command.SetAction([target] { return ListPoints(*target); });
}

const CommandRegistration kRegistration(AddListCommand);

}  // namespace

Result<BackupTarget> OpenBackupTarget(const std::string& target) {
  if (target.starts_with(kS3Scheme)) {
    Result<S3Options> options = ParseS3Options(target, [](const char* name) {
      const char* value = std::getenv(name);
      return std::string(value == nullptr ? "" : value);
    });
    if (!options) return MakeError(options.error());
    return BackupTarget{MakeS3Store(std::move(*options)), /*has_chain=*/true};
  }
  if (!RefuseUrlAsPath("directory", target).ok()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{0} is a URL, but a target is a local directory or s3://BUCKET/PREFIX; for a "
                     "directory of that name, write ./{0}",
                     target);
  }
  std::unique_ptr<ObjectStore> store = MakeDirectoryStore(target);
  const Result<chain::Catalog> catalog = chain::Catalog::List(*store);
  if (!catalog) return MakeError(catalog.error());
  return BackupTarget{std::move(store), catalog->IsChain()};
}

Status RunChainBackup(Client& client, ObjectStore& store, chain::RunOptions options) {
  const Result<chain::RunSource> source = chain::MakeRunSource(client);
  if (!source) return source.error();
  options.report_note = PrintDiagnostic;
  options.report_progress = ProgressPrinter("copied");
  const Result<chain::RunSummary> summary = chain::AddRun(store, *source, options);
  if (!summary) return summary.error();
  const auto& [run, point] = *summary;
  const bool is_full = run.manifest.parent_name().empty();
  if (run.manifest.lost_count() > 0) {
    PrintDiagnostic(fmt::format(
        "The cluster may have lost writes in {} intervals; {} their older records",
        run.manifest.lost_count(), is_full ? "only the earlier points have" : "the chain keeps"));
  }
  return WriteStandardOutput(fmt::format(
      "Backup complete: {}{}, {} records{} in {} bytes\nPoint {} {}\n",
      is_full ? "full" : "incremental",
      options.shard.count == 1
          ? ""
          : fmt::format(", shard {}/{}", options.shard.index, options.shard.count),
      run.manifest.record_count(),
      is_full ? "" : fmt::format(" and {} erased intervals", run.manifest.erased_count()),
      run.CountBytes(), point.number,
      point.IsComplete() ? "is complete, as of " + FormatUtc(point.GetEndTime())
                         : "still lacks " + point.DescribeMissingShards()));
}

Status RunPointRestore(Client& client, ObjectStore& store, const PointRestoreArguments& arguments) {
  const Result<chain::Catalog> catalog = chain::Catalog::ListWithPlainBackup(store);
  if (!catalog) return catalog.error();
  const Result<chain::Point> point = catalog->FindPoint(arguments.as_of);
  if (!point) return point.error();
  ReportSkippedPoints(*catalog, *point, arguments.as_of);
  if (catalog->HasUnlistedParts()) {
    RP_RETURN_IF_ERROR(CheckUnlistedBackup(store, *point, arguments.as_of));
  }
  const auto restore = chain::PointRestore::Verify(store, *catalog, *point, arguments.selection);
  if (!restore) {
    return restore.error().AddContext(fmt::format("cannot restore point {}", point->number));
  }
  RP_RETURN_IF_ERROR(WriteStandardOutput(fmt::format(
      "{} {}\n", arguments.verify_only ? "Backup intact:" : "Restoring", DescribePoint(*point))));
  if (arguments.verify_only) return ReportLostRecords(*restore);
  chain::PointRestoreOptions options = arguments.options;
  if (restore->MayHaveLostRecords() &&
      options.lost_record_policy == chain::LostRecordPolicy::kWithhold) {
    const Result<Timestamp> cutoff = FetchRetentionCutoff(client);
    if (!cutoff) return cutoff.error();
    options.cutoff = *cutoff;
  }
  const chain::PointRestoreSummary summary =
      restore->Restore(client, options, ProgressPrinter("read"));
  const Status status = ReportPointRestore(client, *point, summary);
  return summary.writes.may_have_stored ? MakePartialWriteStatus(status) : status;
}

}  // namespace rpstore
