#include "transfer/chain/catalog.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "transfer/backup_format.h"
#include "transfer/time_parsing.h"

namespace rpstore::chain {
namespace {

constexpr std::size_t kMaxNamedShards = 16;

std::string FormatUtc(Timestamp time) { return FormatTimestamp(time, absl::UTCTimeZone()); }

// Unlike a file of a chain, a target that cannot be listed may have a wrong name.
tl::unexpected<Status> MakeListError(const Status& cause) {
  return cause.code() == StatusCode::kInvalidArgument ? MakeUnreadableError(cause)
                                                      : MakeReadError(cause);
}

// Of two concurrent runs of one shard, the one that began later has more of the writes.
bool IsOlder(const RunName& left, const RunName& right) {
  return std::tie(left.first_point, left.start_time, left.nonce) <
         std::tie(right.first_point, right.start_time, right.nonce);
}

bool HasRunStartedAfter(const Point& point, Timestamp time) {
  return std::ranges::any_of(point.runs,
                             [time](const auto& entry) { return entry.second.start_time > time; });
}

// Returns the end of the finished run `name` as a part of point `number`.
Timestamp GetEndTimeInPoint(const RunName& name, std::uint32_t number) {
  const std::uint32_t later_point_count =
      name.end->last_point - std::min(name.end->last_point, number);
  return name.end->time - std::chrono::microseconds(later_point_count);
}

// `points` are complete, ascending and not empty.
Result<Point> SelectPoint(const std::vector<Point>& points, Timestamp as_of,
                          const std::string& location) {
  // A listed time names its point, whatever the times of the others are.
  auto found = std::find_if(points.rbegin(), points.rend(),
                            [as_of](const Point& point) { return point.GetEndTime() == as_of; });
  if (found != points.rend()) return *found;
  found = std::find_if(points.rbegin(), points.rend(), [as_of](const Point& point) {
    return point.GetEndTime() < as_of && as_of < point.replacement_time.value_or(Timestamp::max());
  });
  if (found == points.rend()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--as-of is {}, but the first complete point of {} ended at {}",
                     FormatUtc(as_of), location, FormatUtc(points.front().GetEndTime()));
  }
  const auto earlier = std::find_if(found + 1, points.rend(), [as_of](const Point& point) {
    return HasRunStartedAfter(point, as_of);
  });
  if (earlier == points.rend()) return *found;
  return MakeError(
      StatusCode::kInvalidArgument,
      "--as-of is ambiguous, because a backup machine's clock was wrong: point {} of {} "
      "ended at {}, but the earlier point {} at {}; pass the exact time of a point, as "
      "`list-backups` prints it",
      found->number, location, FormatUtc(found->GetEndTime()), earlier->number,
      FormatUtc(earlier->GetEndTime()));
}

}  // namespace

Timestamp Point::GetStartTime() const {
  Timestamp time = Timestamp::max();
  for (const auto& [index, run] : runs) time = std::min(time, run.start_time);
  return time;
}

Timestamp Point::GetEndTime() const {
  Timestamp time = Timestamp::min();
  for (const auto& [index, run] : runs) time = std::max(time, GetEndTimeInPoint(run, number));
  return time;
}

std::string Point::DescribeMissingShards() const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < shard_count && indexes.size() < kMaxNamedShards; ++index) {
    if (!runs.contains(index)) indexes.push_back(index);
  }
  return fmt::format("shard{} {}{} of {}", indexes.size() == 1 ? "" : "s", fmt::join(indexes, ", "),
                     indexes.size() + runs.size() < shard_count ? ", ..." : "", shard_count);
}

Result<Catalog> Catalog::List(ObjectStore& store) {
  // The root comes first, since its guard is written after the manifest of a plain backup.
  const auto root_names = store.List("");
  if (!root_names) return MakeListError(root_names.error());
  const auto file_names = store.List(std::string(kRunDirectory));
  if (!file_names) return MakeListError(file_names.error());
  Catalog catalog(store);
  for (const std::string& file_name : *root_names) {
    if (file_name == kChainGuardName) catalog.has_chain_guard_ = true;
    if (file_name == GetPartName(0)) catalog.has_plain_parts_ = true;
  }
  for (const std::string& file_name : *file_names) {
    if (const auto name = RunName::Parse(file_name)) catalog.names_.push_back(*name);
  }
  std::ranges::sort(catalog.names_, IsOlder);
  return catalog;
}

Result<Catalog> Catalog::ListWithPlainBackup(ObjectStore& store) {
  Result<Catalog> catalog = List(store);
  if (!catalog || !catalog->has_plain_parts_ || catalog->HasFinishedRun()) return catalog;
  if (catalog->has_chain_guard_) return MakeChainGuardError(store.GetLocation(""));
  Result<std::optional<Run>> run = ReadPlainBackup(store);
  if (!run) return MakeError(run.error());
  if (*run) catalog->names_.push_back((*run)->name);
  std::ranges::sort(catalog->names_, IsOlder);
  catalog->plain_backup_ = std::move(*run);
  return catalog;
}

bool Catalog::HasFinishedRun() const {
  return std::ranges::any_of(names_, [](const RunName& name) { return name.end.has_value(); });
}

bool Catalog::Contains(const RunName& name) const {
  const auto [first, end] = std::equal_range(names_.begin(), names_.end(), name, IsOlder);
  return std::any_of(first, end,
                     [&](const RunName& other) { return other.Format() == name.Format(); });
}

bool Catalog::HasUnlistedParts() const {
  return has_plain_parts_ && std::ranges::none_of(names_, &RunName::IsPlainBackup);
}

Status Catalog::CheckRunFits(const RunName& name) const {
  for (const RunName& other : names_) {
    const bool is_same_cluster = other.cluster_id == name.cluster_id;
    if (is_same_cluster && other.shard.count == name.shard.count) continue;
    return MakeStatus(
        StatusCode::kInvalidArgument, "{} holds a backup {}; choose another target{}",
        store_->GetLocation(""),
        is_same_cluster
            ? fmt::format("with a shard count of {}, not {}", other.shard.count, name.shard.count)
            : fmt::format("of cluster {:016x}, not {:016x}", other.cluster_id, name.cluster_id),
        other.end ? "" : ", or delete the marker " + store_->GetLocation(other.GetPath()));
  }
  return Status::Ok();
}

std::vector<Point> Catalog::ListPoints() const {
  std::map<std::uint32_t, Point> points;
  for (const RunName& name : names_) {
    for (const std::uint32_t number : {name.first_point, name.GetLastPoint()}) {
      points.try_emplace(number, Point{number, name.shard.count});
    }
  }
  // Adding the runs in the order of their ends passes through every state that a run has reported.
  std::vector<RunName> runs;
  std::ranges::copy_if(names_, std::back_inserter(runs),
                       [](const RunName& name) { return name.end.has_value(); });
  std::ranges::stable_sort(runs, {}, [](const RunName& name) { return name.end->time; });
  std::map<std::uint32_t, std::set<RunName, decltype(&IsOlder)>> added_runs;  // By shard index.
  std::vector<Point> result;
  for (const RunName& name : runs) {
    auto& shard_runs = added_runs.try_emplace(name.shard.index, IsOlder).first->second;
    // An older run that finished later must not take the shard back to its state.
    const auto newer = std::next(shard_runs.insert(name).first);
    const auto end = newer == shard_runs.end() ? points.end() : points.find(newer->first_point);
    for (auto entry = points.find(name.first_point); entry != end; ++entry) {
      auto& [number, point] = *entry;
      const bool is_joined = number <= name.end->last_point;
      if (!is_joined && !point.runs.contains(name.shard.index)) break;
      if (point.IsComplete()) {
        result.emplace_back(point).replacement_time = GetEndTimeInPoint(name, number);
      }
      point.runs.erase(name.shard.index);
      if (is_joined) point.runs.emplace(name.shard.index, name);
    }
  }
  for (auto& [number, point] : points) result.push_back(std::move(point));
  std::ranges::stable_sort(result, {}, &Point::number);
  return result;
}

Result<Point> Catalog::FindPoint(std::optional<Timestamp> as_of) const {
  const std::string location = store_->GetLocation("");
  if (names_.empty())
    return MakeError(StatusCode::kInvalidArgument, "{} holds no backup", location);
  // A marker may be that of a refused run, which was killed before it could remove it.
  Catalog chain = Catalog(*store_);
  const auto first_run =
      std::ranges::find_if(names_, [](const RunName& name) { return name.end.has_value(); });
  std::ranges::copy_if(names_, std::back_inserter(chain.names_),
                       [&](const RunName& name) { return name.end || first_run == names_.end(); });
  if (first_run != names_.end() && !chain.CheckRunFits(*first_run).ok()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} mixes the runs of several clusters or shard counts", location);
  }
  std::vector<Point> points = chain.ListPoints();
  const Point newest = points.back();
  std::erase_if(points, [&](const Point& point) {
    return !point.IsComplete() || (point.replacement_time && !as_of);
  });
  if (points.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has no complete point: point {} is incomplete without {}", location,
                     newest.number, newest.DescribeMissingShards());
  }
  if (!as_of) return points.back();
  Result<Point> point = SelectPoint(points, *as_of, location);
  if (!point || !point->HasUnknownEnd() || point->GetEndTime() == *as_of ||
      std::ranges::any_of(names_, [&](const RunName& name) {
        return name.first_point > point->number && name.start_time <= *as_of;
      })) {
    return point;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "point 1 of {} has not recorded its end, and may have writes from after "
                   "--as-of; to restore it anyway, pass its start, --as-of {}",
                   location, FormatUtc(point->GetEndTime()));
}

std::optional<RunName> Catalog::FindLatestRun(std::uint32_t shard_index) const {
  const auto found = std::find_if(names_.rbegin(), names_.rend(), [&](const RunName& name) {
    return name.end && name.shard.index == shard_index;
  });
  return found == names_.rend() ? std::nullopt : std::optional(*found);
}

std::uint32_t Catalog::GetHighestPoint() const {
  std::uint32_t number = 0;
  for (const RunName& name : names_) number = std::max(number, name.GetLastPoint());
  return number;
}

std::uint32_t Catalog::ChoosePoint(std::uint32_t shard_index) const {
  const std::optional<RunName> latest = FindLatestRun(shard_index);
  return std::max(GetHighestPoint(), latest ? latest->GetLastPoint() + 1 : 1);
}

Result<Run> Catalog::ReadRun(const RunName& name) const {
  if (plain_backup_ && name.IsPlainBackup()) return *plain_backup_;
  return chain::ReadRun(*store_, name);
}

Result<Lineage> Catalog::ReadLineage(const RunName& name) const {
  Lineage lineage;
  for (RunName next = name; lineage.size() < kMaxLineageRuns;) {
    Result<Run> run = ReadRun(next);
    if (!run) return MakeError(run.error());
    const std::string& parent_name = lineage.emplace_back(std::move(*run)).manifest.parent_name();
    if (parent_name.empty()) {
      std::ranges::reverse(lineage);
      return lineage;
    }
    const std::optional<RunName> parent = RunName::Parse(parent_name);
    if (!parent || !parent->end || parent->first_point >= next.first_point) break;
    next = *parent;
  }
  return MakeError(StatusCode::kInvalidArgument, "{} does not descend from a full run",
                   store_->GetLocation(name.GetPath()));
}

Result<Lineage> Catalog::ReadLineageToExtend(const RunName& latest) const {
  Result<Lineage> lineage = ReadLineage(latest);
  if (!lineage) return lineage;
  for (auto name = names_.rbegin(); name != names_.rend() && IsOlder(lineage->front().name, *name);
       ++name) {
    if (!name->end || name->shard.index != latest.shard.index ||
        std::ranges::binary_search(*lineage, *name, IsOlder, &Run::name)) {
      continue;
    }
    Result<Run> run = ReadRun(*name);
    if (!run && run.error().code() != StatusCode::kInvalidArgument) return MakeError(run.error());
    if (!run || !run->manifest.parent_name().empty()) continue;
    *lineage = {std::move(*run)};
    break;
  }
  for (const Run& run : *lineage) {
    if (Status status = CheckRunFilesExist(*store_, run); !status.ok()) return MakeError(status);
  }
  return lineage;
}

}  // namespace rpstore::chain
