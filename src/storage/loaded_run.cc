#include "storage/loaded_run.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

namespace rpstore::storage {
namespace {

// A split or an erasure may have clipped or filtered the table since it was added.
bool IsSmallWholeTable(const TableRef& reference) {
  return reference.raw_bytes < kTableRawBytes && reference.filter.MatchesAll() &&
         !reference.table->is_on_disk() &&
         reference.clip.Covers(reference.table->contents->GetBounds());
}

}  // namespace

void LoadedRun::AddTables(std::vector<TableRef> tables) {
  if (tables.empty()) return;
  const KeyRange range{tables.front().clip.low, tables.back().clip.high};
  if (bounds_.empty()) {
    sequence_ = partitions_.AllocateSequence();
    bounds_ = range;
  }
  bounds_ = {std::min(bounds_.low, range.low), std::max(bounds_.high, range.high)};
  const Run run{sequence_, std::move(tables)};
  for (Partition& partition : partitions_.FindOverlapping(range)) {
    partition.GetMutableRuns().AddRun(run.ClipTo(partition.range));
    ConcatenateTables(partition, kTableRawBytes);
  }
}

std::vector<TableRef> LoadedRun::Seal() {
  const KeyRange bounds = std::exchange(bounds_, {});
  std::vector<TableRef> tables;
  absl::flat_hash_set<const Table*> listed_tables;
  for (Partition& partition : partitions_.FindOverlapping(bounds)) {
    ConcatenateTables(partition, /*min_raw_bytes=*/0);
    const Run* run = FindRun(partition);
    if (run == nullptr) continue;
    for (const TableRef& reference : run->tables) {
      if (listed_tables.insert(reference.table.get()).second) tables.push_back(reference);
    }
  }
  return tables;
}

void LoadedRun::ConcatenateTables(Partition& partition, std::uint64_t min_raw_bytes) {
  const Run* run = FindRun(partition);
  if (run == nullptr) return;
  Run concatenated{sequence_};
  for (std::span<const TableRef> remaining = run->tables; !remaining.empty();) {
    std::size_t count = 0;
    std::uint64_t raw_bytes = 0;
    while (count < remaining.size() && raw_bytes < kTableRawBytes &&
           IsSmallWholeTable(remaining[count])) {
      raw_bytes += remaining[count++].raw_bytes;
    }
    if (count > 1 && raw_bytes >= min_raw_bytes) {
      concatenated.tables.push_back(ConcatenateBlockTables(remaining.first(count)));
    }
    remaining = remaining.subspan(std::max<std::size_t>(count, 1));
  }
  if (concatenated.tables.empty()) return;
  RunList& runs = partition.GetMutableRuns();
  for (const TableRef& table : concatenated.tables) {
    runs.EraseRange(table.clip, {sequence_, sequence_});
  }
  runs.AddRun(std::move(concatenated));
}

const Run* LoadedRun::FindRun(const Partition& partition) const {
  const auto run = std::ranges::find(partition.runs(), sequence_, &Run::sequence);
  return run == partition.runs().end() ? nullptr : &*run;
}

}  // namespace rpstore::storage
