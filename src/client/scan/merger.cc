#include "client/scan/merger.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <span>
#include <utility>

#include "client/scan/sibling_merge.h"

namespace rpstore::client {
namespace {

// `records` must have the capacity. Neither array is in the cache.
void AppendRecords(std::span<const Entry> entries, std::vector<Record>& records) {
  constexpr std::size_t kPrefetchDistance = 64;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (index + kPrefetchDistance < entries.size()) {
      __builtin_prefetch(&entries[index + kPrefetchDistance]);
      __builtin_prefetch(records.data() + records.size() + kPrefetchDistance);
    }
    records.push_back({entries[index].key, entries[index].value});
  }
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
  merged.entries = MergeSiblings(std::move(runs), order_);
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
    AppendRecords(decoded.entries, result_.records);
    absl::c_move(decoded.buffers, std::back_inserter(result_.buffers));
  }
}

ScanResult ScanMerger::TakeRecords() {
  AssembleRecords(0);
  added_bytes_ = 0;
  return std::exchange(result_, {});
}

}  // namespace rpstore::client
