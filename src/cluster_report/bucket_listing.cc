#include "cluster_report/bucket_listing.h"

#include <algorithm>
#include <utility>

#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// The page ends where the first group's list is cut off, so each group may list several times its
// even share.
std::size_t GetBucketQuota(std::size_t max_count, std::size_t group_count) {
  return std::min(max_count, 64 + 4 * max_count / group_count);
}

BucketPage AssemblePage(KeyRange range, std::size_t max_count,
                        const std::map<NodeId, wire::NodeReport>& reports) {
  std::vector<BucketStats> buckets;
  std::size_t group_count = 0;
  for (const auto& [node, report] : reports) {
    group_count += report.replicas_size();
    for (const wire::ReplicaReport& replica : report.replicas()) {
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
  return {std::move(range), std::move(buckets), group_count};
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

void ListBucketPage(const NodeContext& context, const ClusterReport& survey, const KeyRange& range,
                    std::size_t max_count, Callback<BucketPage> done) {
  std::map<NodeId, wire::NodeReportRequest> requests;
  for (const auto& [id, group] : survey.groups) {
    if (group.replicas.empty()) continue;
    wire::NodeReportRequest& request = requests[NodeId{group.GetBestReplica().node()}];
    request.add_groups(ToInteger(id));
    ToWire(range, *request.mutable_bucket_range());
    request.set_max_buckets(GetBucketQuota(max_count, survey.groups.size()));
  }
  CollectReports(context, requests,
                 [range, max_count, done = std::move(done)](const auto& reports) mutable {
                   done(AssemblePage(range, max_count, reports));
                 });
}

}  // namespace rpstore
