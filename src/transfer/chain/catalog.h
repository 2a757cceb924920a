#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "transfer/chain/manifest.h"

namespace rpstore::chain {

// A restore holds one chunk of each run of a lineage in memory.
inline constexpr std::size_t kMaxLineageRuns = 1000;

// One run of each shard. Shards tile the key space, so a point that has them all is complete.
struct Point {
  std::uint32_t number = 0;
  std::uint32_t shard_count = 1;
  std::map<std::uint32_t, RunName> runs;  // The finished ones, by shard index.
  // Set in a complete state of a point, if a concurrent run of one of its shards has ended later.
  std::optional<Timestamp> replacement_time;

  bool IsComplete() const { return runs.size() == shard_count; }
  // Both require a run. A complete point has every write that was acknowledged before its start,
  // and none that began after its end. The end time names it: the points that one run completes
  // are a microsecond apart.
  Timestamp GetStartTime() const;
  Timestamp GetEndTime() const;
  bool HasUnknownEnd() const { return runs.begin()->second.HasUnknownEnd(); }
  // Returns text such as "shards 0, 3 of 16".
  std::string DescribeMissingShards() const;
};

// The runs that one listing of a target shows. Files are only ever added under unique names, so
// runs do not exclude each other.
class Catalog {
 public:
  static Result<Catalog> List(ObjectStore& store);
  // Like List, but a target without finished runs has its plain backup, if any, as point 1.
  static Result<Catalog> ListWithPlainBackup(ObjectStore& store);

  // Finished runs, and the markers of those that are running or were interrupted.
  const std::vector<RunName>& names() const { return names_; }
  // Set if it has no manifest yet.
  const std::optional<Run>& plain_backup() const { return plain_backup_; }

  bool HasFinishedRun() const;
  // Whether `backup` must add a run. Markers do not yet turn a plain backup into a chain.
  bool IsChain() const { return HasFinishedRun() || (!names_.empty() && !has_plain_parts_); }
  bool Contains(const RunName& name) const;
  // Whether the root has parts of a plain backup that is not a point of the chain.
  bool HasUnlistedParts() const;
  bool has_chain_guard() const { return has_chain_guard_; }

  // A chain has one cluster and one shard count. Returns kInvalidArgument if `name` has others.
  Status CheckRunFits(const RunName& name) const;
  // Ascending. The replaced states of a point precede it.
  std::vector<Point> ListPoints() const;
  // Returns the point that ended exactly at `as_of`, or else the last one that was complete
  // then. Fails if an earlier point began after `as_of`, which proves a wrong clock.
  Result<Point> FindPoint(std::optional<Timestamp> as_of) const;
  // Returns the newest finished run of a shard.
  std::optional<RunName> FindLatestRun(std::uint32_t shard_index) const;
  std::uint32_t GetHighestPoint() const;
  // Returns the newest point if it lacks the shard, and otherwise the next number.
  std::uint32_t ChoosePoint(std::uint32_t shard_index) const;

  Result<Run> ReadRun(const RunName& name) const;
  // Returns the lineage that ends with the run `name`.
  Result<Lineage> ReadLineage(const RunName& name) const;
  // Returns the lineage of a shard's `latest` run, or a newer full run than that lineage has. Such
  // a run is in no point if an incremental one began while it ran. Fails if a file is missing.
  Result<Lineage> ReadLineageToExtend(const RunName& latest) const;

 private:
  explicit Catalog(ObjectStore& store) : store_(&store) {}

  ObjectStore* store_;
  std::vector<RunName> names_;
  std::optional<Run> plain_backup_;
  bool has_plain_parts_ = false;
  bool has_chain_guard_ = false;
};

}  // namespace rpstore::chain
