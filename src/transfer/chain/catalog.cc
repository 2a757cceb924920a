#include "transfer/chain/catalog.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "transfer/time_parsing.h"

namespace rpstore::chain {
namespace {

constexpr std::size_t kMaxNamedShards = 16;

// Of two concurrent runs of one shard, the one that began later has more of the writes.
bool IsOlder(const RunName& left, const RunName& right) {
  return std::tie(left.first_point, left.start_time, left.nonce) <
         std::tie(right.first_point, right.start_time, right.nonce);
}

bool HasRunStartedAfter(const Point& point, Timestamp time) {
  return std::ranges::any_of(point.runs,
                             [time](const auto& entry) { return entry.second.start_time > time; });
}

// `points` are complete, ascending and not empty.
Result<Point> SelectPoint(const std::vector<Point>& points, Timestamp as_of,
                          const std::string& location) {
  const auto format_time = [](Timestamp time) {
    return FormatTimestamp(time, absl::UTCTimeZone());
  };
  // A listed time names its point, whatever the times of the others are.
  auto found = std::find_if(points.rbegin(), points.rend(),
                            [as_of](const Point& point) { return point.GetEndTime() == as_of; });
  if (found != points.rend()) return *found;
  found = std::find_if(points.rbegin(), points.rend(),
                       [as_of](const Point& point) { return point.GetEndTime() < as_of; });
  if (found == points.rend()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--as-of is {}, but the first complete point of {} ended at {}",
                     format_time(as_of), location, format_time(points.front().GetEndTime()));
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
      found->number, location, format_time(found->GetEndTime()), earlier->number,
      format_time(earlier->GetEndTime()));
}

}  // namespace

Timestamp Point::GetStartTime() const {
  Timestamp time = Timestamp::max();
  for (const auto& [index, run] : runs) time = std::min(time, run.start_time);
  return time;
}

Timestamp Point::GetEndTime() const {
  Timestamp time = Timestamp::min();
  for (const auto& [index, run] : runs) time = std::max(time, run.end->time);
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
  const auto file_names = store.List(std::string(kRunDirectory));
  if (!file_names) return MakeReadError(file_names.error());
  Catalog catalog(store);
  for (const std::string& file_name : *file_names) {
    if (const auto name = RunName::Parse(file_name)) catalog.names_.push_back(*name);
  }
  std::ranges::sort(catalog.names_, IsOlder);
  return catalog;
}

Result<Catalog> Catalog::ListWithPlainBackup(ObjectStore& store) {
  Result<Catalog> catalog = List(store);
  if (!catalog || !catalog->names_.empty()) return catalog;
  Result<std::optional<Run>> run = ReadPlainBackup(store);
  if (!run) return MakeError(run.error());
  if (*run) catalog->names_.push_back((*run)->name);
  catalog->plain_backup_ = std::move(*run);
  return catalog;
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
  for (const RunName& name : names_) {
    if (!name.end) continue;
    auto entry = points.find(name.first_point);
    for (; entry != points.end() && entry->first <= name.end->last_point; ++entry) {
      entry->second.runs[name.shard.index] = name;
    }
    // An older run that finished later must not take the shard back to its state.
    while (entry != points.end() && entry->second.runs.erase(name.shard.index) > 0) ++entry;
  }
  std::vector<Point> result;
  result.reserve(points.size());
  for (auto& [number, point] : points) result.push_back(std::move(point));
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
  std::erase_if(points, [](const Point& point) { return !point.IsComplete(); });
  if (points.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has no complete point: point {} is incomplete without {}", location,
                     newest.number, newest.DescribeMissingShards());
  }
  return as_of ? SelectPoint(points, *as_of, location) : points.back();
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
  if (plain_backup_) return *plain_backup_;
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
