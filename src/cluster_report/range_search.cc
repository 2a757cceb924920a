#include "cluster_report/range_search.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster_report/bucket_listing.h"
#include "protocol/json_bytes.h"
#include "routing/wire_conversion.h"

namespace rpstore::admin {
namespace {

constexpr std::size_t kMaxRanges = 5000;
// A handoff that began after the report leaves a gap for less than this.
constexpr Duration kRecheckDelay = std::chrono::milliseconds(200);
constexpr Duration kMinPageTimeout = std::chrono::milliseconds(250);

bool IsOpenAtSource(const GroupSelection& groups, const wire::HandoffReport& incoming) {
  const auto source = groups.find(GroupId{incoming.source()});
  if (source == groups.end()) return false;
  return absl::c_any_of(source->second->GetBestReplica().open_handoffs(),
                        [&](const auto& outgoing) {
                          return outgoing.source() == incoming.source() &&
                                 outgoing.attempt() == incoming.attempt() && !outgoing.aborted();
                        });
}

class SearchRun : public std::enable_shared_from_this<SearchRun> {
 public:
  SearchRun(InvocationPointer invocation, RangeSearch search, Callback<UnavailableRanges> done)
      : invocation_(std::move(invocation)), search_(std::move(search)), done_(std::move(done)) {}

  void ListPage(const KeyRange& range, bool is_recheck) {
    const Duration timeout = std::clamp(search_.deadline - invocation_->context.runtime.Now(),
                                        kMinPageTimeout, page_timeout_);
    ListBucketPage(invocation_->context, search_.sources, range, kMaxBucketsPerPage, timeout,
                   [self = shared_from_this(), is_recheck](const BucketPage& page) {
                     self->HandlePage(page, is_recheck);
                   });
  }

 private:
  void HandlePage(const BucketPage& page, bool is_recheck) {
    if (search_.replaces_sources && ReplaceSources(page.missing_groups)) {
      invocation_->context.runtime.HitProbe("admin.listing_source_replaced");
      page_timeout_ = std::min(2 * page_timeout_, kReportTimeout);
      return ListPage(page.range, is_recheck);
    }
    UnavailableRanges& found = search_.found;
    if (search_.confirms_gaps && !page.missing_groups.empty()) {
      found.MarkIncomplete(page.range.low);
      return done_(std::move(found));
    }
    for (const BucketStats& bucket : page.buckets) {
      covered_.Add(bucket.descriptor.range, bucket.descriptor.slots);
    }
    const std::vector<KeyRegion> gaps = covered_.ListGapRegions({page.range});
    if (search_.confirms_gaps && !gaps.empty() && !is_recheck) {
      invocation_->context.runtime.HitProbe("admin.gap_rechecked");
      return invocation_->ScheduleStep(kRecheckDelay,
                                       [self = shared_from_this(), range = page.range] {
                                         self->ListPage(range, /*is_recheck=*/true);
                                       });
    }
    AppendRanges(page, gaps);
    if (page.range.high == GetEndKey()) return done_(std::move(found));
    if (!found.complete || invocation_->context.runtime.Now() >= last_page_time_ ||
        (search_.stops_at_first_range && !found.ranges.empty())) {
      found.MarkIncomplete(page.range.high);
      return done_(std::move(found));
    }
    ListPage({page.range.high, GetEndKey()}, /*is_recheck=*/false);
  }

  // Returns whether one of `groups` has a further source.
  bool ReplaceSources(const std::set<GroupId>& groups) {
    bool has_replaced = false;
    for (const GroupId group : groups) {
      std::vector<NodeId>& nodes = search_.sources.at(group);
      if (nodes.size() < 2) continue;
      nodes.erase(nodes.begin());
      has_replaced = true;
    }
    return has_replaced;
  }

  void AppendRanges(const BucketPage& page, const std::vector<KeyRegion>& gaps) {
    // Siblings, and the buckets of an outdated replica, share low bounds with other buckets.
    std::multimap<std::string, UnavailableRange> parts;
    const auto add_part = [&](const KeyRange& range, SlotMask slots, GroupId group) {
      const auto wait = search_.waits.find(group);
      if (wait == search_.waits.end()) return;
      parts.emplace(range.low,
                    UnavailableRange{{range.Intersect(page.range), slots}, group, wait->second});
    };
    CoverageSet moved;
    for (const BucketStats& bucket : page.buckets) {
      if (!search_.omits_moved_ranges || search_.waits.contains(bucket.descriptor.group)) continue;
      moved.Add(bucket.descriptor.range, bucket.descriptor.slots);
    }
    for (const BucketStats& bucket : page.buckets) {
      for (const KeyRegion& part : moved.ListGapRegions(bucket.descriptor.GetRegion())) {
        if (part.range.Overlaps(page.range))
          add_part(part.range, part.slots, bucket.descriptor.group);
      }
    }
    for (const KeyRegion& gap : gaps) add_part(gap.range, gap.slots, GroupId{});
    for (auto& [low, part] : parts) search_.found.Append(std::move(part));
  }

  const InvocationPointer invocation_;
  RangeSearch search_;
  Callback<UnavailableRanges> done_;
  CoverageSet covered_ = search_.expected_gaps;  // And the buckets of every listing so far.
  const TimePoint last_page_time_ =
      std::min(invocation_->context.runtime.Now() + search_.time_limit, search_.deadline);
  // Doubles with each replacement, so that the last of three sources gets the whole timeout.
  Duration page_timeout_ = search_.replaces_sources ? kReportTimeout / 4 : kReportTimeout;
};

}  // namespace

void to_json(nlohmann::json& object, const UnavailableRange& range) {
  object = {{"group", nullptr}, {"waiting_for", range.waiting_for}};
  if (range.group != GroupId{}) object["group"] = FormatHexId(range.group);
  SetRegionFields(object, range.region);
}

void UnavailableRanges::Append(UnavailableRange entry) {
  const auto last_index = last_indexes.find(entry.group);
  KeyRegion* last = last_index == last_indexes.end() ? nullptr : &ranges[last_index->second].region;
  if (last != nullptr && last->slots == entry.region.slots &&
      last->range.high == entry.region.range.low) {
    last->range.high = std::move(entry.region.range.high);
  } else if (ranges.size() == kMaxRanges) {
    MarkIncomplete(entry.region.range.low);
  } else {
    last_indexes[entry.group] = ranges.size();
    ranges.push_back(std::move(entry));
  }
}

void UnavailableRanges::MarkIncomplete(const std::string& key) {
  if (std::exchange(complete, false) || key < first_omitted_key) first_omitted_key = key;
}

CoverageSet CollectMovingRanges(const GroupSelection& groups) {
  CoverageSet ranges;
  for (const auto& [id, group] : groups) {
    for (const wire::HandoffReport& handoff : group->GetBestReplica().open_handoffs()) {
      if (handoff.prepared() && IsOpenAtSource(groups, handoff)) {
        const KeyRegion region = ParseRegion(handoff.range());
        ranges.Add(region.range, region.slots);
      }
    }
  }
  return ranges;
}

void RunRangeSearch(const InvocationPointer& invocation, RangeSearch search,
                    Callback<UnavailableRanges> done) {
  const KeyRange range{search.start_key, GetEndKey()};
  std::make_shared<SearchRun>(invocation, std::move(search), std::move(done))
      ->ListPage(range, /*is_recheck=*/false);
}

}  // namespace rpstore::admin
