#include "cluster_report/bucket_listing.h"

#include <algorithm>
#include <utility>

#include "cluster_report/report_collection.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// The page ends where the first group's list is cut off, so each group may list several times its
// even share.
std::size_t GetBucketQuota(std::size_t max_count, std::size_t group_count) {
  return std::min(max_count, 64 + 4 * max_count / group_count);
}

BucketPage AssemblePage(KeyRange range, std::size_t max_count, std::set<GroupId> missing_groups,
                        const std::map<NodeId, wire::NodeReport>& reports) {
  std::vector<BucketStats> buckets;

  for (const auto& [node, report] : reports) {
    for (const wire::ReplicaReport& replica : report.replicas()) {
      missing_groups.erase(GroupId{replica.route().group()});
      for (const wire::BucketReport& bucket : replica.buckets()) {
        KeyRegion region = ParseRegion(bucket.range());
        buckets.push_back({.descriptor = {std::move(region.range), Epoch{bucket.epoch()},
                                          GroupId{replica.route().group()}, region.slots},
                           .size_bytes = bucket.size_bytes(),
                           .writes_per_second = bucket.writes_per_second(),
                           .in_handoff = bucket.in_handoff()});
      }
      if (replica.has_more_buckets() && !replica.buckets().empty()) {
        range.high = std::min(range.high, buckets.back().descriptor.range.high);
      }
    }
  }
  const auto is_past_page = [&](const BucketStats& bucket) {
    return bucket.descriptor.range.low >= range.high;
  };
  std::erase_if(buckets, is_past_page);
  std::stable_sort(buckets.begin(), buckets.end(), [](const auto& left, const auto& right) {
    return left.descriptor.range.low < right.descriptor.range.low;
  });
  if (buckets.size() > max_count) {
    range.high = std::min(range.high, buckets[max_count - 1].descriptor.range.high);
    std::erase_if(buckets, is_past_page);
  }
  return {std::move(range), std::move(buckets), std::move(missing_groups)};
}

}  // namespace

std::vector<KeyRegion> BucketPage::FindGaps() const {
  CoverageSet covered;
  for (const BucketStats& bucket : buckets) {
    covered.Add(bucket.descriptor.range, bucket.descriptor.slots);
  }
  return covered.ListGapRegions({range});
}

std::vector<KeyRegion> BucketPage::FindOverlaps() const {
  CoverageSet covered;
  CoverageSet overlaps;
  for (const BucketStats& bucket : buckets) {
    for (const KeyRegion& part : covered.ListCoveredRegions(bucket.descriptor.GetRegion())) {
      overlaps.Add(part.range, part.slots);
    }
    covered.Add(bucket.descriptor.range, bucket.descriptor.slots);
  }
  return overlaps.ListCoveredRegions({range});
}

ListingSources SelectListingSources(const GroupSelection& groups) {
  ListingSources sources;
  for (const auto& [id, group] : groups) {
    std::vector<NodeId>& nodes = sources[id];
    for (const wire::ReplicaReport& replica : group->replicas)
      nodes.push_back(NodeId{replica.node()});
  }
  return sources;
}

void ListBucketPage(const NodeContext& context, const ListingSources& sources,
                    const KeyRange& range, std::size_t max_count, Duration timeout,
                    Callback<BucketPage> done) {
  std::map<NodeId, wire::NodeReportRequest> requests;
  std::set<GroupId> groups;
  for (const auto& [id, nodes] : sources) {
    groups.insert(id);
    if (nodes.empty()) continue;
    wire::NodeReportRequest& request = requests[nodes.front()];
    request.add_groups(ToInteger(id));
    ToWire(range, *request.mutable_bucket_range());
    request.set_max_buckets(GetBucketQuota(max_count, sources.size()));
  }
  auto assemble = [range, max_count, groups = std::move(groups),
                   done = std::move(done)](const auto& reports) mutable {
    done(AssemblePage(range, max_count, std::move(groups), reports));
  };
  CollectReports(context, requests, std::move(assemble), timeout);
}

}  // namespace rpstore
