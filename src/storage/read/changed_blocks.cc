#include "storage/read/changed_blocks.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include <iterator>
#include "base/shard_filter.h"

namespace rpstore::storage {
namespace {

bool OverlapsAny(const KeyRange& clip, std::span<const KeyRange* const> others) {
  return std::ranges::any_of(others, [&](const KeyRange* other) { return other->Overlaps(clip); });
}

// Returns a part of `source` for each sequence of consecutive selected blocks in `range`.
std::vector<ReadSource> ListSelectedParts(const ReadSource& source, const KeyRange& range,
                                          absl::FunctionRef<bool(std::size_t)> is_block_selected) {
  std::vector<ReadSource> parts;
  const TableContents& contents = *source.contents;
  const BlockInterval interval = contents.FindOverlappingBlocks(source.clip.Intersect(range));
  for (std::size_t begin = interval.begin, end = 0; begin < interval.end; begin = end + 1) {
    end = begin;
    while (end < interval.end && is_block_selected(end)) ++end;
    if (end == begin) continue;
    parts.emplace_back(source).clip =
        source.clip.Intersect({std::string(contents.GetBlock(begin).first_key),
                               KeyRange::ForKey(contents.GetBlock(end - 1).last_key).high});
  }
  return parts;
}

}  // namespace

void RemoveUnchangedTables(std::vector<const TableRef*>& tables, CommitTime changed_after) {
  std::vector<const KeyRange*> changed_clips;  // Of older tables, and of other partitions.
  for (auto table = tables.rbegin(); table != tables.rend(); ++table) {
    if ((*table)->table->stats.max_commit_time > changed_after) {
      changed_clips.push_back(&(*table)->clip);
    } else if (!OverlapsAny((*table)->clip, changed_clips)) {
      *table = nullptr;
    }
  }
  std::erase(tables, nullptr);
}

std::vector<ReadSource> SelectChangedBlocks(std::span<const ReadSource> sources,
                                            const KeyRange& range, CommitTime changed_after) {
  std::vector<ReadSource> selected;  // In reverse order.
  std::vector<const KeyRange*> changed_clips;
  for (auto source = sources.rbegin(); source != sources.rend(); ++source) {
    std::vector<ReadSource> parts = ListSelectedParts(*source, range, [&](std::size_t index) {
      return source->contents->GetMaxCommitTime(index) > changed_after;
    });
    if (OverlapsAny(source->clip, changed_clips)) {
      selected.push_back(*source);
    } else {
      std::move(parts.rbegin(), parts.rend(), std::back_inserter(selected));
    }
    if (!parts.empty()) changed_clips.push_back(&source->clip);
  }
  std::reverse(selected.begin(), selected.end());
  return selected;
}

std::vector<ReadSource> SelectBlocksByKey(std::span<const ReadSource> sources,
                                          const KeyRange& range, Shard shard,
                                          const std::optional<TimeFilter>& time_filter) {
  std::vector<ReadSource> selected;
  for (const ReadSource& source : sources) {
    std::vector<ReadSource> parts = ListSelectedParts(source, range, [&](std::size_t index) {
      const BlockInfo block = source.contents->GetBlock(index);
      return !IsForeignSpan(block.first_key, block.last_key, shard) &&
             !(time_filter && time_filter->ExcludesKeys(block.first_key, block.last_key));
    });
    std::ranges::move(parts, std::back_inserter(selected));
  }
  return selected;
}

bool IsTableExcluded(const TableRef& table, const TimeFilter& filter) {
  const TableStats& stats = table.table->stats;
  return filter.ExcludesTimes(stats.min_key_time, stats.max_key_time) ||
         filter.ExcludesKeys(table.clip.low, table.clip.high);
}

bool HasSparseMatches(std::span<const ReadSource> sources, const KeyRange& range,
                      const TimeFilter& filter) {
  std::uint64_t total_bytes = 0;
  std::uint64_t matching_bytes = 0;
  for (const ReadSource& source : sources) {
    const KeyRange clip = source.clip.Intersect(range);
    for (const BlockInfo& block : source.contents->ListOverlappingBlocks(clip)) {
      total_bytes += block.raw_bytes;
      if (block.IsInside(clip) && filter.MatchesKey(block.first_key) &&
          filter.MatchesKey(block.last_key)) {
        matching_bytes += block.raw_bytes;
      }
    }
  }
  return 2 * matching_bytes < total_bytes;
}

}  // namespace rpstore::storage
