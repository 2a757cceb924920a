#include "client/scan/merger.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <span>
#include <utility>

namespace rpstore::client {
namespace {

// Each of `runs` is in scan order and not empty.
std::vector<Entry> MergeRuns(std::vector<std::span<const Entry>> runs, ScanOrder order) {
  const auto starts_later = [order](std::span<const Entry> left, std::span<const Entry> right) {
    return order.Precedes(right.front().key, left.front().key);
  };
  std::size_t entry_count = 0;
  for (const std::span<const Entry> run : runs) entry_count += run.size();
  std::vector<Entry> merged;
  merged.reserve(entry_count);
  absl::c_make_heap(runs, starts_later);
  while (!runs.empty()) {
    absl::c_pop_heap(runs, starts_later);
    merged.push_back(runs.back().front());
    runs.back() = runs.back().subspan(1);
    if (runs.back().empty()) {
      runs.pop_back();
    } else {
      absl::c_push_heap(runs, starts_later);
    }
  }
  return merged;
}

}  // namespace

void ScanMerger::AddSegment(DecodedEntries entries, std::size_t raw_bytes,
                            const std::string* frontier) {
  added_bytes_ += raw_bytes;
  if (order_.reverse) absl::c_reverse(entries.entries);
  if (!entries.entries.empty()) sources_.push_back({std::move(entries)});
  DecodedEntries merged = MergeSources(frontier);
  merged.entries.resize(std::min<std::uint64_t>(merged.entries.size(), GetRemainingLimit()));
  released_count_ += merged.entries.size();
  if (!merged.entries.empty()) released_.push_back(std::move(merged));
}

DecodedEntries ScanMerger::MergeSources(const std::string* frontier) {
  const auto is_covered = [&](const Entry& entry) {
    return frontier == nullptr || order_.IsKeyBefore(entry.key, *frontier);
  };
  DecodedEntries merged;
  if (sources_.size() == 1 && sources_.front().released_count == 0 &&
      is_covered(sources_.front().decoded.entries.back())) {
    merged = std::move(sources_.front().decoded);
    sources_.clear();
    return merged;
  }
  std::vector<std::span<const Entry>> runs;
  for (Source& source : sources_) {
    const auto rest = std::span<const Entry>(source.decoded.entries).subspan(source.released_count);
    const std::size_t count = absl::c_partition_point(rest, is_covered) - rest.begin();
    if (count == 0) continue;
    runs.push_back(rest.first(count));
    source.released_count += count;
    absl::c_copy(source.decoded.buffers, std::back_inserter(merged.buffers));
  }
  merged.entries = MergeRuns(std::move(runs), order_);
  std::erase_if(sources_, [](const Source& source) {
    return source.released_count == source.decoded.entries.size();
  });
  return merged;
}

std::size_t ScanMerger::CountHeldRecords() const {
  std::size_t count = 0;
  for (const Source& source : sources_)
    count += source.decoded.entries.size() - source.released_count;
  return count;
}

void ScanMerger::AssembleRecords(std::size_t extra_count) {
  for (const DecodedEntries& decoded : released_) extra_count += decoded.entries.size();
  result_.records.reserve(result_.records.size() + extra_count);
  for (DecodedEntries& decoded : std::exchange(released_, {})) {
    for (const Entry& entry : decoded.entries) result_.records.push_back({entry.key, entry.value});
    absl::c_move(decoded.buffers, std::back_inserter(result_.buffers));
  }
}

ScanResult ScanMerger::TakeRecords() {
  AssembleRecords(0);
  added_bytes_ = 0;
  return std::exchange(result_, {});
}

}  // namespace rpstore::client
