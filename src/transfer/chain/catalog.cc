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
    for (auto entry = points.find(name.first_point);
         entry != points.end() && entry->first <= name.end->last_point; ++entry) {
      entry->second.runs[name.shard.index] = name;
    }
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
  const std::vector<Point> points = chain.ListPoints();
  const Point* oldest = nullptr;
  for (auto point = points.rbegin(); point != points.rend(); ++point) {
    if (!point->IsComplete()) continue;
    if (!as_of || point->GetEndTime() <= *as_of) return *point;
    oldest = &*point;
  }
  if (oldest == nullptr) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has no complete point: point {} is incomplete without {}", location,
                     points.back().number, points.back().DescribeMissingShards());
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "--as-of is {}, but the first complete point of {} ended at {}",
                   FormatTimestamp(*as_of, absl::UTCTimeZone()), location,
                   FormatTimestamp(oldest->GetEndTime(), absl::UTCTimeZone()));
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
  std::uint32_t number = std::max(GetHighestPoint(), 1U);
  for (const RunName& name : names_) {
    if (!name.end || name.shard.index != shard_index) continue;
    number = std::max(number, name.end->last_point + 1);
  }
  return number;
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

}  // namespace rpstore::chain
