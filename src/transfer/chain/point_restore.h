#pragma once

#include <functional>
#include <vector>

#include "base/key_region.h"
#include "client/scan/route_filter.h"
#include "rpstore/client.h"
#include "transfer/chain/catalog.h"
#include "transfer/restore.h"

namespace rpstore::chain {

// The keys to restore.
struct Selection {
  KeyRange range = KeyRange::All();
  std::optional<RouteSelection> routes;
  Shard shard;  // Its count need not be the chain's.
  SlotMask slots;
};

// The selected records that a point keeps although the cluster had lost them. See LineageReader.
struct LostRecords {
  std::uint64_t count = 0;
  std::string first_key;
  std::string last_key;

  void AddKey(std::string_view key);
  void Merge(const LostRecords& other);
};

enum class LostRecordPolicy : std::uint8_t {
  kWithhold,  // Writes neither such a record nor its surviving value.
  kRestore,
  kSkip,  // Writes the surviving value, if there is one.
};

struct PointRestoreOptions {
  bool overwrite = false;
  LostRecordPolicy lost_record_policy = LostRecordPolicy::kWithhold;
  // A withheld record with an earlier time counts as expired, since the cluster would refuse it.
  Timestamp cutoff = Timestamp::min();
  std::optional<std::chrono::milliseconds> timeout;  // Of a read without progress.
};

// The counts add up to the selected records of the point, except `extra_count`.
struct PointRestoreSummary {
  RestoreSummary writes;  // `stored_count` includes `replaced_count`.
  std::uint64_t replaced_count = 0;
  std::uint64_t unchanged_count = 0;
  std::uint64_t extra_count = 0;  // Selected keys that only the cluster has. They are kept.
  LostRecords withheld;           // Without those that the cluster has again.
};

// The part of a complete point that a selection needs. `store` must outlive it.
class PointRestore {
 public:
  // Reads the manifests, and verifies every chunk that Restore will read.
  static Result<PointRestore> Verify(ObjectStore& store, const Catalog& catalog, const Point& point,
                                     Selection selection);

  // Writes the records that the cluster lacks, and with `overwrite` those that differ. It erases
  // nothing. `report_progress` is called from several threads, but never concurrently.
  PointRestoreSummary Restore(Client& client, const PointRestoreOptions& options,
                              const std::function<void(std::uint64_t)>& report_progress) const;

  bool MayHaveLostRecords() const;
  // Reads the selection's chunks again, in the lineages that have a loss.
  Result<LostRecords> FindLostRecords() const;

 private:
  struct Task {
    std::size_t lineage_index = 0;
    KeyRange range;
  };
  class TaskRun;

  PointRestore(ObjectStore& store, Selection selection)
      : store_(&store), selection_(std::move(selection)) {}

  bool IsSelected(std::string_view key) const;
  bool NeedsShard(Shard shard) const;
  void AddTasks(std::size_t lineage_index, const KeyRange& range);
  // Calls `run_task` for each task on several threads, and returns the first error.
  Status RunTasks(const std::function<Status(const Task&)>& run_task) const;

  ObjectStore* store_;
  Selection selection_;
  std::optional<client::RouteFilter> route_filter_;
  std::vector<Lineage> lineages_;
  std::vector<Task> tasks_;  // They hold disjoint keys.
};

}  // namespace rpstore::chain
