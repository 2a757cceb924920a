#include "transfer/chain/chain_backup.h"

#include <absl/strings/numbers.h>

#include <random>

#include "base/error.h"
#include "transfer/backup.h"
#include "transfer/chain/run_writer.h"
#include "transfer/current_records.h"

namespace rpstore::chain {
namespace {

// The run that an incremental one follows. Both are empty for a full run.
struct Parent {
  std::string name;
  std::string cursor;
};

Result<Parent> FindParent(const Catalog& catalog, const RunOptions& options) {
  if (!options.is_incremental) return {};
  const auto choose_full_run = [&](std::string_view reason) {
    options.report_note(fmt::format("This backup is full, because {}", reason));
    return Parent{};
  };
  const std::optional<RunName> name = catalog.FindLatestRun(options.shard.index);
  if (!name) return choose_full_run("there is no earlier one");
  const Result<Lineage> lineage = catalog.ReadLineageToExtend(*name);
  if (!lineage) {
    if (lineage.error().code() != StatusCode::kInvalidArgument) return MakeError(lineage.error());
    return choose_full_run("an earlier one is damaged: " + lineage.error().message());
  }
  const std::string& cursor = lineage->back().manifest.cursor();
  if (cursor.empty())
    return choose_full_run("the earlier one was resumed, or precedes the upgrade");
  if (lineage->size() == kMaxLineageRuns) {
    return choose_full_run(fmt::format("the last full one is {} backups ago", kMaxLineageRuns));
  }
  return Parent{lineage->back().name.Format(), cursor};
}

// Returns the cursor that follows the window.
Result<std::string> CopyWindow(const RunSource& source, std::string cursor, RunWriter& writer,
                               const RunOptions& options) {
  for (StreamRetries retries;;) {
    Status write_status;
    ChangeEnd end = source.read_changes({.shard = options.shard, .cursor = cursor},
                                        [&](const ChangeBatch& batch) {
                                          if (!batch.records.empty() || batch.removals)
                                            retries.NoteProgress();
                                          write_status = writer.AddBatch(batch);
                                          options.report_progress(writer.record_count());
                                          return write_status.ok();
                                        });
    if (!write_status.ok()) return MakeError(std::move(write_status));
    if (end.status.ok()) return std::move(end.cursor);
    if (!retries.WaitToRetry(end.status)) return MakeError(std::move(end.status));
    options.report_note("Retrying after " + end.status.ToString());
    cursor = std::move(end.cursor);
  }
}

// Writes everything of a run except its manifest.
Result<Run> WriteRunFiles(ObjectStore& store, const RunSource& source, const RunName& name,
                          const Parent& parent, RunWriter& writer, const RunOptions& options) {
  // The marker exists, so of two runs that do not fit into one chain, at least one sees the other.
  Result<Catalog> catalog = Catalog::List(store);
  if (!catalog) return MakeError(catalog.error());
  if (Status status = catalog->CheckRunFits(name); !status.ok()) return MakeError(status);
  Result<std::string> cursor = CopyWindow(source, parent.cursor, writer, options);
  if (!cursor) return MakeError(cursor.error());
  const Timestamp end_time = source.get_time();
  Result<wire::RunManifest> manifest = writer.Finish();
  if (!manifest) return MakeError(manifest.error());
  Run run{name, std::move(*manifest)};
  run.manifest.set_parent_name(parent.name);
  run.manifest.set_cursor(std::move(*cursor));
  // The run also joins the points that were begun meanwhile. A shard that once missed a point would
  // otherwise stay one behind the others.
  catalog = Catalog::List(store);
  if (!catalog) return MakeError(catalog.error());
  run.name.end = {std::max(name.first_point, catalog->GetHighestPoint()), end_time};
  return run;
}

Point FindLastPoint(ObjectStore& store, const RunName& name) {
  if (const Result<Catalog> catalog = Catalog::List(store)) {
    for (Point& point : catalog->ListPoints()) {
      if (point.number == name.GetLastPoint()) return std::move(point);
    }
  }
  return {name.GetLastPoint(), name.shard.count, {{name.shard.index, name}}};
}

}  // namespace

Result<RunSource> MakeRunSource(Client& client) {
  const Result<std::string> cluster_id = FetchClusterId(client);
  if (!cluster_id) return MakeError(cluster_id.error());
  RunSource source{.read_changes = std::bind_front(&Client::ReadChanges, &client),
                   .get_time = GetCurrentTime};
  if (absl::SimpleHexAtoi(*cluster_id, &source.cluster_id)) return source;
  return MakeError(StatusCode::kCorruption, "the cluster id \"{}\" is malformed", *cluster_id);
}

Result<RunSummary> AddRun(ObjectStore& store, const RunSource& source, const RunOptions& options) {
  Status status = ValidatePartSize(options.part_bytes);
  if (!status.ok()) return MakeError(std::move(status));
  const Result<Catalog> catalog = Catalog::ListWithPlainBackup(store);
  if (!catalog) return MakeError(catalog.error());
  const RunName name{catalog->ChoosePoint(options.shard.index), options.shard, source.cluster_id,
                     source.get_time(), std::random_device()()};
  status = catalog->CheckRunFits(name);
  if (!status.ok()) return MakeError(std::move(status));
  const Result<Parent> parent = FindParent(*catalog, options);
  if (!parent) return MakeError(parent.error());
  if (catalog->plain_backup()) status = WriteManifest(store, *catalog->plain_backup());
  if (status.ok()) status = store.Write(name.GetPath(), "");
  if (!status.ok()) return MakeError(std::move(status));

  RunWriter writer(store, name, options.part_bytes);
  Result<Run> run = WriteRunFiles(store, source, name, *parent, writer, options);
  // After a failed write the manifest may exist, so its files must stay.
  status = run ? WriteManifest(store, *run) : run.error();
  if (!run) writer.Discard();
  if (!run || status.ok()) (void)store.Remove(name.GetPath());
  if (!status.ok()) return MakeError(std::move(status));
  Point point = FindLastPoint(store, run->name);
  return RunSummary{std::move(*run), std::move(point)};
}

}  // namespace rpstore::chain
