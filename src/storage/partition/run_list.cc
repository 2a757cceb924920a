#include "storage/partition/run_list.h"

#include <algorithm>
#include <iterator>

namespace rpstore::storage {
namespace {

auto FindFirstEndingAfter(const std::vector<TableRef>& tables, std::string_view key) {
  return std::partition_point(tables.begin(), tables.end(),
                              [key](const TableRef& table) { return table.clip.high <= key; });
}

auto MatchExpiredTable(Timestamp cutoff) {
  return [cutoff](const TableRef& table) { return table.table->stats.max_key_time < cutoff; };
}

}  // namespace

const TableRef* Run::FindTable(std::string_view key) const {
  const auto table = FindFirstEndingAfter(tables, key);
  return table != tables.end() && table->clip.low <= key ? &*table : nullptr;
}

std::span<const TableRef> Run::FindOverlappingTables(const KeyRange& range) const {
  if (range.empty()) return {};
  const auto begin = FindFirstEndingAfter(tables, range.low);
  return {begin, std::partition_point(begin, tables.end(), [&](const TableRef& table) {
            return table.clip.low < range.high;
          })};
}

Run Run::ClipTo(const KeyRange& range) const {
  Run clipped{.sequence = sequence};
  for (const TableRef& table : FindOverlappingTables(range)) {
    if (auto part = table.ClipTo(range)) clipped.tables.push_back(std::move(*part));
  }
  return clipped;
}

void Run::EraseRange(const KeyRange& range) {
  const std::span<const TableRef> overlapping = FindOverlappingTables(range);
  if (overlapping.empty()) return;
  auto below = overlapping.front().ClipTo({overlapping.front().clip.low, range.low});
  auto above = overlapping.back().ClipTo({range.high, overlapping.back().clip.high});
  auto position = tables.begin() + (overlapping.data() - tables.data());
  position = tables.erase(position, position + std::ssize(overlapping));
  if (above) position = tables.insert(position, std::move(*above));
  if (below) tables.insert(position, std::move(*below));
}

void Run::ApplyErasure(const Erasure& erasure) {
  std::vector<TableRef> kept_tables;
  if (erasure.kept) kept_tables = ClipTo(erasure.range).tables;
  for (TableRef& table : kept_tables) table.filter = table.filter.Intersect(*erasure.kept);
  EraseRange(erasure.range);
  tables.insert(FindFirstEndingAfter(tables, erasure.range.low),
                std::make_move_iterator(kept_tables.begin()),
                std::make_move_iterator(kept_tables.end()));
}

std::uint64_t Run::CountRawBytes() const {
  std::uint64_t raw_bytes = 0;
  for (const TableRef& table : tables) raw_bytes += table.raw_bytes;
  return raw_bytes;
}

void RunList::AddRun(Run run) {
  if (run.tables.empty()) return;
  raw_bytes_ += run.CountRawBytes();
  for (const TableRef& table : run.tables) {
    max_commit_time_ = std::max(max_commit_time_, table.table->stats.max_commit_time);
  }
  const auto position = std::partition_point(
      runs_.begin(), runs_.end(), [&](const Run& other) { return other.sequence > run.sequence; });
  if (position == runs_.end() || position->sequence != run.sequence) {
    runs_.insert(position, std::move(run));
    return;
  }
  std::vector<TableRef>& tables = position->tables;
  const auto added = tables.insert(tables.end(), std::make_move_iterator(run.tables.begin()),
                                   std::make_move_iterator(run.tables.end()));
  std::inplace_merge(
      tables.begin(), added, tables.end(),
      [](const TableRef& left, const TableRef& right) { return left.clip.low < right.clip.low; });
}

void RunList::EraseRange(const KeyRange& range, SequenceInterval sequences) {
  for (Run& run : runs_) {
    if (sequences.Contains(run.sequence)) run.EraseRange(range);
  }
  RemoveEmptyRuns();
}

void RunList::ApplyErasure(const Erasure& erasure) {
  for (Run& run : runs_) run.ApplyErasure(erasure);
  RemoveEmptyRuns();
}

bool RunList::HasExpiredTables(Timestamp cutoff) const {
  return std::any_of(runs_.begin(), runs_.end(), [cutoff](const Run& run) {
    return std::any_of(run.tables.begin(), run.tables.end(), MatchExpiredTable(cutoff));
  });
}

void RunList::DropExpiredTables(Timestamp cutoff) {
  for (Run& run : runs_) std::erase_if(run.tables, MatchExpiredTable(cutoff));
  RemoveEmptyRuns();
}

std::span<const Run> RunList::GetStoredRuns() const {
  const auto oldest_unflushed = std::find_if(runs_.rbegin(), runs_.rend(), [](const Run& run) {
    return std::any_of(run.tables.begin(), run.tables.end(),
                       [](const TableRef& table) { return !table.table->is_on_disk(); });
  });
  return {oldest_unflushed.base(), runs_.end()};
}

void RunList::RemoveEmptyRuns() {
  raw_bytes_ = 0;
  for (const Run& run : runs_) raw_bytes_ += run.CountRawBytes();
  std::erase_if(runs_, [](const Run& run) { return run.tables.empty(); });
}

RunList RunList::ClipTo(const KeyRange& range) const {
  RunList clipped;
  for (const Run& run : runs_) clipped.AddRun(run.ClipTo(range));
  return clipped;
}

}  // namespace rpstore::storage
