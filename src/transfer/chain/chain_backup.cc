#include "transfer/chain/chain_backup.h"

#include <absl/strings/numbers.h>

#include <random>

#include "base/error.h"
#include "client/changes/change_cursor.h"
#include "transfer/backup.h"
#include "transfer/chain/run_reader.h"
#include "transfer/chain/run_writer.h"

namespace rpstore::chain {
namespace {

constexpr std::string_view kChainGuardText =
    "This is an rpstore backup chain, which needs its subdirectories and release 0.7.0 or later.\n";

// The run that an incremental one follows.
struct Parent {
  std::vector<RunName> lineage;  // Ends with that run. Empty for a full run.
  std::string cursor;
};

// Returns a cursor whose window has every record, and reports the losses since the shard's last
// run. It is empty if that run has no usable one.
std::string MakeFullRunCursor(const Catalog& catalog, std::uint32_t shard_index) {
  const std::optional<RunName> name = catalog.FindLatestRun(shard_index);
  if (!name) return "";
  const Result<Run> run = catalog.ReadRun(*name);
  Result<client::ChangeCursor> cursor = client::DecodeCursor(run ? run->manifest.cursor() : "");
  if (!cursor || cursor->min_commit_time == kUnloggedClockTime) return "";
  cursor->has_all_records = true;
  return client::EncodeCursor(*cursor);
}

Result<Parent> FindParent(ObjectStore& store, const Catalog& catalog, const RunOptions& options) {
  const auto make_full_parent = [&] {
    return Parent{.cursor = MakeFullRunCursor(catalog, options.shard.index)};
  };
  if (!options.is_incremental) return make_full_parent();
  const auto choose_full_run = [&](std::string_view reason) {
    options.report_note(fmt::format("This backup is full, because {}", reason));
    return make_full_parent();
  };
  const std::optional<RunName> name = catalog.FindLatestRun(options.shard.index);
  if (!name) return choose_full_run("there is no earlier one");
  const Result<Lineage> lineage = catalog.ReadLineageToExtend(*name);
  const Status status = lineage ? VerifyLineageSample(store, *lineage) : lineage.error();
  if (lineage && status.code() == StatusCode::kPermissionDenied) {
    options.report_note("Some earlier parts are not verified: " + status.message());
  } else if (!status.ok()) {
    if (status.code() != StatusCode::kInvalidArgument) return MakeError(status);
    return choose_full_run("an earlier one is damaged: " + status.message());
  }
  const std::string& cursor = lineage->back().manifest.cursor();
  if (cursor.empty())
    return choose_full_run("the earlier one was resumed, or precedes the upgrade");
  if (const auto decoded = client::DecodeCursor(cursor);
      decoded && decoded->min_commit_time == kUnloggedClockTime) {
    return choose_full_run("the earlier one ran while a disk of the cluster was full");
  }
  if (lineage->size() == kMaxLineageRuns) {
    return choose_full_run(fmt::format("the last full one is {} backups ago", kMaxLineageRuns));
  }
  Parent parent{.cursor = cursor};
  for (const Run& run : *lineage) parent.lineage.push_back(run.name);
  return parent;
}

// Returns the cursor that follows the window.
Result<std::string> CopyWindow(const RunSource& source, std::string cursor, RunWriter& writer,
                               const RunOptions& options) {
  Status write_status;
  ChangeEnd end = source.read_changes(
      {.shard = options.shard, .cursor = std::move(cursor), .timeout = options.timeout},
      [&](const ChangeBatch& batch) {
        write_status = writer.AddBatch(batch);
        options.report_progress(writer.record_count());
        return write_status.ok();
      });
  if (!write_status.ok()) return MakeError(std::move(write_status));
  if (!end.status.ok()) return MakeError(std::move(end.status));
  return std::move(end.cursor);
}

// Lists the target, which must still be the one into which the marker `name` was written.
Result<Catalog> ListWithMarker(ObjectStore& store, const RunName& name) {
  Result<Catalog> catalog = Catalog::List(store);
  if (!catalog || catalog->Contains(name)) return catalog;
  return MakeError(
      StatusCode::kUnavailable,
      "a listing lacks the marker {}, which this run has written: the target was moved "
      "or deleted, or its server has changed the name",
      store.GetLocation(name.GetPath()));
}

// The marker exists, so of two backups that do not fit into one target, at least one sees the
// other.
Status CheckConcurrentBackups(ObjectStore& store, const Catalog& start_catalog,
                              const RunName& name) {
  const bool is_first = !start_catalog.HasFinishedRun();
  if (is_first) RP_RETURN_IF_ERROR(store.CheckNoPlainBackupRuns());
  const Result<Catalog> catalog = ListWithMarker(store, name);
  if (!catalog) return catalog.error();
  if (is_first && catalog->HasUnlistedParts()) {
    return MakeStatus(StatusCode::kUnavailable,
                      "a plain backup has just been written into {}; repeat the command",
                      store.GetLocation(""));
  }
  return catalog->CheckRunFits(name);
}

// Writes everything of a run except its manifest.
Result<Run> WriteRunFiles(ObjectStore& store, const RunSource& source, const Catalog& start_catalog,
                          const RunName& name, const Parent& parent, RunWriter& writer,
                          const RunOptions& options) {
  Status status = CheckConcurrentBackups(store, start_catalog, name);
  if (!status.ok()) return MakeError(std::move(status));
  Result<std::string> cursor = CopyWindow(source, parent.cursor, writer, options);
  if (!cursor) return MakeError(cursor.error());
  Result<wire::RunManifest> manifest = writer.Finish();
  if (!manifest) return MakeError(manifest.error());
  Run run{name, std::move(*manifest)};
  if (!parent.lineage.empty()) run.manifest.set_parent_name(parent.lineage.back().Format());
  run.manifest.set_cursor(std::move(*cursor));
  const Result<Catalog> catalog = ListWithMarker(store, name);
  if (!catalog) return MakeError(catalog.error());
  // Only a run that succeeds turns a plain backup into a chain.
  if (start_catalog.plain_backup()) status = WriteManifest(store, *start_catalog.plain_backup());
  if (status.ok() && !catalog->has_chain_guard()) {
    status = store.Write(std::string(kChainGuardName), kChainGuardText);
  }
  if (!status.ok()) return MakeError(std::move(status));
  // The run also joins the points that were begun meanwhile. A shard that once missed a point would
  // otherwise stay one behind the others.
  run.name.end = {std::max(name.first_point, catalog->GetHighestPoint()),
                  source.get_time() +
                      ConfirmClockLag(source.clock_lag, name.start_time, run.manifest.cursor())};
  return run;
}

// Returns the last point of `run`, if a listing shows every manifest that its restore needs.
Result<Point> ConfirmRun(ObjectStore& store, const Run& run, const Parent& parent) {
  const Result<Catalog> catalog = Catalog::List(store);
  if (!catalog) return MakeError(catalog.error());
  std::vector<RunName> names = parent.lineage;
  names.push_back(run.name);
  for (const RunName& name : names) {
    if (catalog->Contains(name)) continue;
    return MakeError(StatusCode::kUnavailable, "{} is missing", store.GetLocation(name.GetPath()));
  }
  if (Status status = CheckRunFilesExist(store, run); !status.ok()) return MakeError(status);
  const std::vector<Point> points = catalog->ListPoints();
  return *std::prev(std::ranges::upper_bound(points, run.name.GetLastPoint(), {}, &Point::number));
}

}  // namespace

Result<RunSource> MakeRunSource(Client& client) {
  const Result<ClusterContact> contact = ContactCluster(client);
  if (!contact) return MakeError(contact.error());
  RunSource source{.read_changes = std::bind_front(&Client::ReadChanges, &client),
                   .get_time = GetCurrentTime,
                   .clock_lag = contact->clock_lag};
  if (absl::SimpleHexAtoi(contact->cluster_id, &source.cluster_id)) return source;
  return MakeError(StatusCode::kCorruption, "the cluster id \"{}\" is malformed",
                   contact->cluster_id);
}

Result<RunSummary> AddRun(ObjectStore& store, const RunSource& source, const RunOptions& options) {
  Status status = ValidatePartSize(options.part_bytes);
  if (!status.ok()) return MakeError(std::move(status));
  const Result<Catalog> catalog = Catalog::ListWithPlainBackup(store);
  if (!catalog) return MakeError(catalog.error());
  const RunName name{catalog->ChoosePoint(options.shard.index), options.shard, source.cluster_id,
                     source.get_time(), std::max(std::random_device()(), 1U)};
  status = catalog->CheckRunFits(name);
  if (!status.ok()) return MakeError(std::move(status));
  const Result<Parent> parent = FindParent(store, *catalog, options);
  if (!parent) return MakeError(parent.error());
  status = store.Write(name.GetPath(), "");
  if (!status.ok()) return MakeError(std::move(status));

  RunWriter writer(store, name, options.part_bytes);
  Result<Run> run = WriteRunFiles(store, source, *catalog, name, *parent, writer, options);
  // After a failed write the manifest may exist, so its files must stay.
  status = run ? WriteManifest(store, *run) : run.error();
  if (!run) writer.Discard();
  if (!run || status.ok()) (void)store.Remove(name.GetPath());
  if (!status.ok()) return MakeError(std::move(status));
  Result<Point> point = ConfirmRun(store, *run, *parent);
  if (point) return RunSummary{std::move(*run), std::move(*point)};
  return MakeError(StatusCode::kUnavailable, "the run cannot be read back; repeat the command: {}",
                   point.error().message());
}

}  // namespace rpstore::chain
