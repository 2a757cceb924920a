#include "index/page_directory.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/checksum.h"

namespace rpstore {
namespace {

constexpr std::size_t kTargetCopyCount = 512;  // Of all pages together.
constexpr std::size_t kMaxHolderCount = 32;
constexpr std::size_t kMinNodesPerHolder = 8;
constexpr std::uint64_t kMeanPagesPerSummary = 512;
constexpr std::size_t kMinPageCountForSummaries = 32;

}  // namespace

std::vector<KeyRange> ListChangedPages(std::span<const std::string> previous_bounds,
                                       std::span<const std::string> bounds) {
  std::vector<KeyRange> ranges;
  std::string_view common_bound;
  bool differs = false;
  const auto pass_common_bound = [&](const std::string& bound) {
    if (std::exchange(differs, false)) ranges.push_back({std::string(common_bound), bound});
    common_bound = bound;
  };
  while (!previous_bounds.empty() && !bounds.empty()) {
    const int order = previous_bounds.front().compare(bounds.front());
    differs |= order != 0;
    if (order == 0) pass_common_bound(bounds.front());
    if (order <= 0) previous_bounds = previous_bounds.subspan(1);
    if (order >= 0) bounds = bounds.subspan(1);
  }
  differs |= !previous_bounds.empty() || !bounds.empty();
  pass_common_bound(GetEndKey());
  return ranges;
}

bool HasSummaries(const Membership& membership) {
  return membership.settings().addressing == Addressing::kIndex &&
         membership.version_gate().IsEnabled(ClusterVersion::kRelease08) &&
         membership.page_bounds().size() >= kMinPageCountForSummaries;
}

KeyRange PageDirectory::FindPage(const KeyRange& range, bool reverse) const {
  const auto& bounds = membership_.page_bounds();
  const auto next = reverse ? bounds.lower_bound(range.high) : bounds.upper_bound(range.low);
  return {*std::prev(next), next == bounds.end() ? GetEndKey() : *next};
}

std::vector<KeyRange> PageDirectory::ListPages(KeyRange range, std::size_t max_count,
                                               bool reverse) const {
  std::vector<KeyRange> pages;
  while (!range.empty() && pages.size() < max_count) {
    pages.push_back(FindPage(range, reverse));
    if (reverse) {
      range.high = pages.back().low;
    } else {
      range.low = pages.back().high;
    }
  }
  return pages;
}

// A bound's own hash decides whether it starts a summary, so a page split moves no other summary.
const std::vector<KeyRange>& PageDirectory::GetSummaries() {
  if (!summaries_.empty()) return summaries_;
  summaries_ = {KeyRange::All()};
  for (const std::string& bound : membership_.page_bounds()) {
    if (bound.empty() || ComputeChecksum(bound) % kMeanPagesPerSummary != 0) continue;
    summaries_.push_back({bound, std::exchange(summaries_.back().high, bound)});
  }
  return summaries_;
}

const KeyRange& PageDirectory::FindSummary(std::string_view key) {
  return *std::prev(std::ranges::upper_bound(GetSummaries(), key, std::less(), &KeyRange::low));
}

std::span<const NodeId> PageDirectory::GetSummaryHolders(const KeyRange& summary) {
  const std::span holders(GetHolders(summary));
  return holders.first(std::min(holders.size(), kMinHolderCount));
}

// Powers of two keep the count from changing with every page or node.
std::size_t PageDirectory::GetHolderCount() const {
  const std::size_t count =
      std::min(kTargetCopyCount / std::bit_floor(membership_.page_bounds().size()),
               std::bit_floor(membership_.nodes().size()) / kMinNodesPerHolder);
  return std::clamp(count, kMinHolderCount, kMaxHolderCount);
}

const std::vector<NodeId>& PageDirectory::GetHolders(const KeyRange& page) {
  if (holders_.empty()) cached_holder_count_ = GetHolderCount();
  const auto [entry, inserted] = holders_.try_emplace(page.low);
  if (inserted) entry->second = ComputeHolders(page, {});
  return entry->second;
}

void PageDirectory::ClearCache() {
  have_holders_changed_ = true;
  holders_.clear();
}

void PageDirectory::TrimCache() {
  have_bounds_changed_ = true;
  summaries_.clear();
  if (cached_holder_count_ != GetHolderCount() ||
      holders_.size() > 2 * membership_.page_bounds().size()) {
    ClearCache();
  }
}

std::vector<KeyRange> PageDirectory::TakeChangedRanges() {
  std::vector<KeyRange> ranges;
  if (std::exchange(have_bounds_changed_, false)) {
    std::vector<std::string> bounds(membership_.page_bounds().begin(),
                                    membership_.page_bounds().end());
    ranges = ListChangedPages(previous_bounds_, bounds);
    previous_bounds_ = std::move(bounds);
  }
  return std::exchange(have_holders_changed_, false) ? std::vector{KeyRange::All()} : ranges;
}

bool PageDirectory::IsHeldLocally(const KeyRange& page) {
  return absl::c_linear_search(GetHolders(page), membership_.self().peer.id);
}

std::vector<NodeId> PageDirectory::ComputeHolders(const KeyRange& page,
                                                  std::span<const NodeId> excluded) const {
  std::vector<std::pair<std::uint64_t, const NodeInfo*>> scores;
  for (const auto& [id, node] : membership_.nodes()) {
    if (!node.up || node.mode != NodeMode::kActive || absl::c_linear_search(excluded, id)) continue;
    scores.emplace_back(ComputeChecksum(page.low, ToInteger(id)), &node);
  }
  std::vector<NodeId> holders;
  std::set<std::string_view> zones;
  while (holders.size() < GetHolderCount() && !scores.empty()) {
    // A request gives up before it has tried three silent holders, so they must not share a zone.
    const bool needs_other_zone = holders.size() == kMinHolderCount - 1 && zones.size() == 1;
    const auto get_rank = [&](const auto& score) {
      return std::pair(needs_other_zone && !zones.contains(score.second->zone), score.first);
    };
    const NodeInfo* best = std::ranges::max_element(scores, {}, get_rank)->second;
    zones.insert(best->zone);
    holders.push_back(best->peer.id);
    std::erase_if(scores, [best](const auto& score) { return score.second->host == best->host; });
  }
  return holders;
}

}  // namespace rpstore
