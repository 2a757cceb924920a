#include "storage/read/read_plan.h"

#include <algorithm>
#include <optional>

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxCutKeys = 32;
constexpr std::uint64_t kMaxPlannedCompressionRatio = 8;

bool IsStrictlyInside(std::string_view key, const KeyRange& range) {
  return range.low < key && key < range.high;
}

void SortInScanOrder(std::vector<Extent>& extents, std::string_view Extent::*key, bool reverse) {
  std::stable_sort(extents.begin(), extents.end(), [key](const Extent& left, const Extent& right) {
    return left.*key < right.*key;
  });
  if (reverse) std::reverse(extents.begin(), extents.end());
}

// Returns, in scan order, the first keys of the extents at which stripes of equal size meet.
std::vector<std::string> FindStripeCuts(std::vector<Extent>& extents, const KeyRange& range,
                                        const ReadOptions& options) {
  std::uint64_t total_bytes = 0;
  for (const Extent& extent : extents) total_bytes += extent.size_bytes;
  std::vector<std::string> cuts;
  const bool has_short_head = options.stripe_bytes != 0;
  const std::uint64_t max_stripe_bytes =
      has_short_head ? options.stripe_bytes : std::max<std::uint64_t>(options.max_bytes, 1);
  if (total_bytes <= std::min(options.max_bytes, max_stripe_bytes)) return cuts;
  const std::uint64_t stripe_count = (total_bytes - 1) / max_stripe_bytes + 1;
  const std::uint64_t stripe_bytes = total_bytes / stripe_count;
  const std::uint64_t max_cut_count =
      std::min<std::uint64_t>(stripe_count - (has_short_head ? 0 : 1), kMaxCutKeys + 1);
  SortInScanOrder(extents, &Extent::first_key, options.reverse);
  std::uint64_t bytes = 0;
  for (const Extent& extent : extents) {
    if (options.reverse) bytes += extent.size_bytes;
    const std::uint64_t min_bytes = has_short_head && cuts.empty() ? 1 : stripe_bytes;
    if (bytes >= min_bytes && IsStrictlyInside(extent.first_key, range) &&
        (cuts.empty() || cuts.back() != extent.first_key)) {
      cuts.emplace_back(extent.first_key);
      if (cuts.size() == max_cut_count) break;
      bytes = 0;
    }
    if (!options.reverse) bytes += extent.size_bytes;
  }
  return cuts;
}

// Returns a key before which, in scan order, at least options.limit entries lie.
std::optional<std::string_view> FindLimitCut(std::vector<Extent>& extents, const KeyRange& range,
                                             const ReadOptions& options) {
  const auto far_key = options.reverse ? &Extent::first_key : &Extent::last_key;
  SortInScanOrder(extents, far_key, options.reverse);
  std::uint64_t entry_count = 0;
  for (const Extent& extent : extents) {
    entry_count += extent.entry_count;
    if (entry_count > options.limit && IsStrictlyInside(extent.*far_key, range)) {
      return extent.*far_key;
    }
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t GetPlannedBytes(std::uint64_t encoded_bytes, std::uint64_t raw_bytes) {
  return std::max(encoded_bytes, raw_bytes / kMaxPlannedCompressionRatio);
}

std::vector<Extent> ListBlockExtents(std::span<const ReadSource> sources, const KeyRange& range) {
  std::vector<Extent> extents;
  for (const ReadSource& source : sources) {
    const KeyRange clip = source.clip.Intersect(range);
    for (const BlockInfo& block : source.contents->ListOverlappingBlocks(clip)) {
      extents.push_back({std::max<std::string_view>(block.first_key, source.clip.low),
                         block.last_key, GetPlannedBytes(block.encoded_bytes, block.raw_bytes),
                         block.IsInside(clip) ? block.entry_count : 0});
    }
  }
  return extents;
}

ReadPlan PlanRead(std::vector<Extent> extents, const KeyRange& range, const ReadOptions& options) {
  ReadPlan plan{range, FindStripeCuts(extents, range, options)};
  std::string& far_bound = options.reverse ? plan.covered.low : plan.covered.high;
  if (!plan.cut_keys.empty()) {
    far_bound = std::move(plan.cut_keys.front());
    plan.cut_keys.erase(plan.cut_keys.begin());
    if (options.reverse) std::reverse(plan.cut_keys.begin(), plan.cut_keys.end());
  }
  if (options.limit != 0) {
    if (const auto cut = FindLimitCut(extents, plan.covered, options)) {
      far_bound = *cut;
      plan.cut_keys.clear();
    }
  }
  return plan;
}

}  // namespace rpstore::storage
